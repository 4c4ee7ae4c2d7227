package segment_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/segmenttest"
)

// generateFullRowGroup returns sparse events that fill a row group, with tokens and names that start with prefix.
func generateFullRowGroup(prefix string) []batch.Event {
	return generateEvents(100_000, func(index int) map[string]any {
		switch {
		case index%400 == 0:
			return map[string]any{prefix + strconv.Itoa(index): int64(index)}
		case index%10 == 1:
			return map[string]any{prefix: prefix + strconv.Itoa(index)}
		default:
			return nil
		}
	})
}

func TestMergeCopiesFullRowGroups(t *testing.T) {
	t.Parallel()
	first, second, small := generateFullRowGroup("first"), generateFullRowGroup("second"), generateVariedEvents(100)
	once, result := mergeFiles(t, segment.MergeOptions{}, writeEvents(t, first), writeEvents(t, small), writeEvents(t, second))
	require.EqualValues(t, 200_000, result.CopiedRowCount)
	twice, result := mergeFiles(t, segment.MergeOptions{}, once)
	require.EqualValues(t, 200_000, result.CopiedRowCount)
	requireEvents(t, slices.Concat(first, second, small), twice)

	footer := twice.parseFooter(t)
	require.Len(t, footer.RowGroups, 3)
	for index := 1; index < 100_000; index += 50 {
		require.Contains(t, findCandidates(t, twice, footer, "first"+strconv.Itoa(index)), 0)
		require.Contains(t, findCandidates(t, twice, footer, "second"+strconv.Itoa(index)), 1)
	}
	rows := queryDuckDB(t, twice, "SELECT concat_ws(' ', count(*), count(first), count(second), count(sequence)) AS counts FROM FILE")
	require.Equal(t, "200100 10000 10000 100", rows[0]["counts"])

	corrupt := testFile{slices.Clone(once.data), once.info}
	corrupt.data[once.parseFooter(t).RowGroups[1].Range.End()-20] ^= 1
	_, err := new(segment.Merger).Merge(t.Context(), io.Discard, listInputs(corrupt), segment.MergeOptions{})
	require.ErrorIs(t, err, segment.ErrCorrupt)
}

func TestMergeGroupsRowsByLearnedKeyAndKeepsTheirOrder(t *testing.T) {
	t.Parallel()
	events := generateVariedEvents(1000)
	for index, event := range events {
		event.Fields["instance"] = fmt.Sprint(event.Fields["service"], index%8)
	}
	file := compactFiles(t, writeEvents(t, events))
	events, err := segmenttest.ReadEvents(file.data)
	require.NoError(t, err)
	runCount := 1
	for index := 1; index < len(events); index++ {
		if events[index].Fields["service"] != events[index-1].Fields["service"] {
			runCount++
		} else {
			require.Greater(t, events[index].Time, events[index-1].Time)
		}
	}
	require.Equal(t, 3, runCount)
}

func TestMergeSeparatesTimeOutliers(t *testing.T) {
	t.Parallel()
	events := generateVariedEvents(2000)
	var typical, outliers []batch.Event
	for index := range events {
		if index%50 == 0 {
			events[index].Time += int64(index-1025) * int64(24*time.Hour)
			outliers = append(outliers, events[index])
		} else {
			typical = append(typical, events[index])
		}
	}
	inputs := []testFile{writeEvents(t, events[:1000]), writeEvents(t, events[1000:])}
	var outlierOutput bytes.Buffer
	file, result := mergeFiles(t, segment.MergeOptions{Outliers: &outlierOutput}, inputs...)
	requireEvents(t, typical, file)
	requireEvents(t, outliers, testFile{outlierOutput.Bytes(), result.Outliers})

	file = compactFiles(t, inputs...)
	requireEvents(t, events, file)
	group := file.parseFooter(t).RowGroups[0]
	require.Equal(t, len(typical), group.RowCount)
	require.Less(t, group.MaxTime-group.MinTime, int64(2*time.Second))
}

func TestEvenlySpreadTimesAreNotOutliers(t *testing.T) {
	t.Parallel()
	events := generateVariedEvents(1000)
	for index := range events {
		events[index].Time += int64(index) * int64(time.Hour)
	}
	var outlierOutput bytes.Buffer
	file, result := mergeFiles(t, segment.MergeOptions{Outliers: &outlierOutput}, writeEvents(t, events))
	requireEvents(t, events, file)
	require.Zero(t, result.Outliers)
	require.Zero(t, outlierOutput.Len())
}

type failingWriter struct{ err error }

func (w failingWriter) Write([]byte) (int, error) { return 0, w.err }

func TestMergerIsReusableAfterErrors(t *testing.T) {
	t.Parallel()
	events := generateVariedEvents(100)
	file := writeEvents(t, events)
	corrupt := testFile{slices.Clone(file.data), file.info}
	corrupt.data[10] ^= 1
	var merger segment.Merger

	_, err := merger.Merge(t.Context(), io.Discard, listInputs(file, corrupt), segment.MergeOptions{})
	var inputError *segment.InputError
	require.ErrorAs(t, err, &inputError)
	require.Equal(t, 1, inputError.Index)
	require.ErrorIs(t, err, segment.ErrCorrupt)

	writeError := errors.New("write failed")
	_, err = merger.Merge(t.Context(), failingWriter{writeError}, listInputs(file), segment.MergeOptions{})
	require.ErrorIs(t, err, writeError)

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = merger.Merge(cancelled, io.Discard, listInputs(file), segment.MergeOptions{})
	require.ErrorIs(t, err, context.Canceled)

	_, err = merger.Merge(t.Context(), io.Discard, nil, segment.MergeOptions{})
	require.ErrorIs(t, err, segment.ErrNoRows)

	var output bytes.Buffer
	result, err := merger.Merge(t.Context(), &output, listInputs(file), segment.MergeOptions{})
	require.NoError(t, err)
	requireEvents(t, events, testFile{output.Bytes(), result.Output})
}
