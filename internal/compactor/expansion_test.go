package compactor

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/segmenttest"
)

func encodeInput(t *testing.T, rows *batch.Batch) loadedInput {
	t.Helper()
	data, info, err := new(segment.Writer).AppendSegment(nil, rows)
	require.NoError(t, err)
	description := newOutput(packmeta.Segment{}, packmeta.TierWriter, info, nil).Segment
	return loadedInput{Input: new(compactorclient.NewInput(0, 0, &description)), data: data}
}

// requireBoundedOutputs checks that the outputs of a merge are valid, hold all rows, and take less than margin bytes more than the inputs.
func requireBoundedOutputs(t *testing.T, tier packmeta.Tier, margin int64, inputs ...loadedInput) {
	t.Helper()
	executor := NewExecutor(Config{}, nil, nil, slog.New(slog.DiscardHandler), nil)
	executor.outputMargin = margin
	outputs, err := executor.mergeOrSplit(t.Context(), &arena{pool: &blockPool{}}, &compactorclient.Merge{Tier: tier}, inputs)
	require.NoError(t, err)
	var size, missingRowCount int64
	for _, input := range inputs {
		size, missingRowCount = size-input.Size, missingRowCount+input.RowCount
	}
	for _, output := range outputs {
		info, err := segment.Verify(slices.Concat(output.parts...))
		require.NoError(t, err)
		size, missingRowCount = size+info.Size, missingRowCount-info.RowCount
	}
	require.Zero(t, missingRowCount)
	require.Less(t, size, margin)
}

func TestMergeDoesNotRepeatLongNamesForManyRowGroups(t *testing.T) {
	inputs := slices.Repeat([]loadedInput{encodeInput(t, segmenttest.NewConstantBatch(100_000, 0, "", nil))}, 80)
	wide := encodeInput(t, segmenttest.NewConstantBatch(32, 1024, strings.Repeat("n", 1020), []byte("x")))
	inputs = append(inputs, wide)
	executor := NewExecutor(Config{}, nil, nil, slog.New(slog.DiscardHandler), nil)
	_, err := executor.mergeInputs(t.Context(), nil, &compactorclient.Merge{Tier: packmeta.TierMinute}, inputs)
	require.ErrorIs(t, err, segment.ErrMetadataTooLarge, "the merge stops before it builds the metadata")
	requireBoundedOutputs(t, packmeta.TierMinute, defaultOutputMargin, inputs...)
}

func TestErasureSucceedsIfItsFingerprintsAreLargerThanTheRows(t *testing.T) {
	const rowCount = 100_000
	rows := segmenttest.NewConstantBatch(rowCount, 0, "", nil)
	for row := range rows.Times {
		rows.Times[row] = firstMidnight + int64(row)
	}
	input := encodeInput(t, rows)
	input.erasedRows, input.erasedRowCount = map[int]batch.RowSet{0: batch.RowSet{1}.Invert(rowCount)}, rowCount-1
	executor := NewExecutor(Config{}, nil, nil, slog.New(slog.DiscardHandler), nil)
	executor.outputMargin = 4 << 10
	outputs, err := executor.mergeOrSplit(t.Context(), &arena{pool: &blockPool{}}, &compactorclient.Merge{Tier: packmeta.TierFinal}, []loadedInput{input})
	require.NoError(t, err)
	require.Len(t, outputs, 1)
	require.EqualValues(t, 1, outputs[0].RowCount)
	require.Greater(t, outputs[0].Size, 2*input.Size+executor.outputMargin)
}

func TestMergeDoesNotRepeatALargeValueForManyDays(t *testing.T) {
	const dayCount, rowsPerDay = 24, 8 << 10
	value := make([]byte, 256<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	const alphabet = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ" // One token is quick to index.
	for index := range value {
		value[index] = alphabet[int(value[index])%len(alphabet)]
	}
	rows := segmenttest.NewConstantBatch(dayCount*rowsPerDay, 1, "config", value)
	for row := range rows.Times {
		rows.Times[row] += firstMidnight + int64(row%dayCount)*day
	}
	requireBoundedOutputs(t, packmeta.TierFinal, 1<<20, encodeInput(t, rows))
}
