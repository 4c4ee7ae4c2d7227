package compactor

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const hour, day, firstMidnight = int64(time.Hour), 24 * int64(time.Hour), 20_000 * 24 * int64(time.Hour)

// timeSpan describes a file of rowCount random times in [start, end) after firstMidnight.
type timeSpan struct {
	start, end int64
	rowCount   int
}

// mergeSpans merges a file for each of spans, and checks that the outputs hold each row once.
func mergeSpans(t *testing.T, tier packmeta.Tier, spans ...timeSpan) []Output {
	t.Helper()
	var inputs []loadedInput
	var expected, actual []int64
	random := rand.New(rand.NewPCG(1, 2))
	for _, span := range spans {
		column := batch.Column{Name: "time_copy", Kind: batch.KindInt}
		for row := range uint32(span.rowCount) {
			column.Rows, column.Ints = append(column.Rows, row), append(column.Ints, firstMidnight+span.start+random.Int64N(span.end-span.start))
		}
		data, info, err := new(segment.Writer).AppendSegment(nil, &batch.Batch{RowCount: span.rowCount, Times: column.Ints, Columns: []batch.Column{column}})
		require.NoError(t, err)
		description := newOutput(packmeta.Segment{}, packmeta.TierWriter, info, nil).Segment
		inputs, expected = append(inputs, loadedInput{Input: new(compactorclient.NewInput(0, 0, &description)), data: data}), append(expected, column.Ints...)
	}
	executor := NewExecutor(Config{}, nil, nil, slog.New(slog.DiscardHandler), nil)
	outputs, err := executor.mergeInputs(t.Context(), &arena{pool: &blockPool{}}, &compactorclient.Merge{Tier: tier}, inputs)
	require.NoError(t, err)
	for _, output := range outputs {
		_, err := segment.DecodeFile(slices.Concat(output.parts...), func(rows *batch.Batch) {
			require.True(t, slices.Equal(rows.Times, rows.Columns[0].Ints))
			require.True(t, output.MinTime <= slices.Min(rows.Times) && slices.Max(rows.Times) <= output.MaxTime)
			actual = append(actual, rows.Times...)
		})
		require.NoError(t, err)
	}
	slices.Sort(expected)
	slices.Sort(actual)
	require.True(t, slices.Equal(expected, actual))
	return outputs
}

func TestMergeWritesAFileForEachEventDay(t *testing.T) {
	for name, spans := range map[string][]timeSpan{
		"unordered backfill": {{0, 3 * day, 15_000}, {0, 3 * day, 15_000}},
		"late files":         {{2 * day, 3 * day, 10_000}, {day, day + hour, 10_000}, {-9 * day, -8 * day, 10_000}},
	} {
		outputs := mergeSpans(t, packmeta.TierHour, spans...)
		require.Len(t, outputs, 3, name)
		for _, output := range outputs {
			require.Equal(t, output.MinTime/day, output.MaxTime/day, name)
		}
	}
}

func TestMergeSeparatesTheOutliersOfADay(t *testing.T) {
	outputs := mergeSpans(t, packmeta.TierFinal, timeSpan{0, hour, 10_000}, timeSpan{2 * day, 2*day + hour, 10_000}, timeSpan{0, 3 * day, 300})
	require.Len(t, outputs, 4)
}

func TestMergeDoesNotSplitIntoSmallOrIntermediateFiles(t *testing.T) {
	require.Len(t, mergeSpans(t, packmeta.TierFinal, timeSpan{-hour, hour, 30_000}), 1, "across midnight")
	require.Len(t, mergeSpans(t, packmeta.TierMinute, timeSpan{0, 3 * day, 30_000}), 1)
	require.Len(t, mergeSpans(t, packmeta.TierFinal, timeSpan{0, 1000 * day, 30_000}), 3)
}
