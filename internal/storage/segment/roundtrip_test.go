package segment_test

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

func TestWorkloadShapesRoundTrip(t *testing.T) {
	t.Parallel()
	var writer segment.Writer
	for index, shape := range workload.Shapes {
		batches := generateBatches(t, workload.Config{Seed: 1, Shape: shape}, workload.GetMixTable(3*index), 6)
		single, several := writeFile(t, &writer, batches[0]), writeFile(t, &writer, batches[1:]...)
		requireEvents(t, batches[0].Events(), single)
		requireEvents(t, collectEvents(batches[1:]...), several)
		intermediate, _ := mergeFiles(t, segment.MergeOptions{IsIntermediate: true}, several, single)
		requireEvents(t, collectEvents(batches...), intermediate)
		requireEvents(t, collectEvents(batches...), compactFiles(t, intermediate))
	}
}

func drawEvents(t *rapid.T) []batch.Event {
	value := rapid.OneOf(
		rapid.Bool().AsAny(), rapid.Int64().AsAny(), rapid.Float64().AsAny(), rapid.String().AsAny(),
		rapid.SampledFrom([]any{
			int64(math.MinInt64), int64(math.MaxInt64), math.Copysign(0, -1), math.Inf(1), math.NaN(), "", batch.Array(`["x"]`),
		}),
	)
	names := []string{"a", "A", "a~int", "service", "host", "_overflow", "_TIME", "", "x.y"}
	templates := rapid.SliceOfN(rapid.MapOf(rapid.SampledFrom(names), value), 1, 8).Draw(t, "templates")
	times := rapid.SliceOfN(rapid.Int64(), 1, 4).Draw(t, "times")
	hasUniqueNames, runLength := rapid.Bool().Draw(t, "hasUniqueNames"), rapid.IntRange(1, 200).Draw(t, "runLength")
	events := make([]batch.Event, rapid.IntRange(1, 600).Draw(t, "count"))
	for index := range events {
		events[index] = batch.Event{Time: times[index%len(times)], Fields: map[string]any{}}
		for name, value := range templates[index/runLength%len(templates)] {
			if hasUniqueNames && name == "x.y" {
				name += strconv.Itoa(index)
			}
			events[index].Fields[name] = value
		}
	}
	return events
}

func TestArbitraryEventsRoundTrip(t *testing.T) {
	t.Parallel()
	var writer segment.Writer
	var merger segment.Merger
	rapid.Check(t, func(rt *rapid.T) {
		first, second := drawEvents(rt), drawEvents(rt)
		both := slices.Concat(first, second)
		files := []testFile{writeFile(t, &writer, batch.FromEvents(first)), writeFile(t, &writer, batch.FromEvents(second))}
		requireEvents(rt, first, files[0])
		requireEvents(rt, both, writeFile(t, &writer, batch.FromEvents(first), &batch.Batch{}, batch.FromEvents(second)))
		var output bytes.Buffer
		options := segment.MergeOptions{IsIntermediate: rapid.Bool().Draw(rt, "isIntermediate")}
		result, err := merger.Merge(t.Context(), &output, listInputs(files...), options)
		require.NoError(rt, err)
		requireEvents(rt, both, testFile{output.Bytes(), result.Output})
	})
}

func TestAppendSegmentKeepsDestinationPrefix(t *testing.T) {
	t.Parallel()
	var writer segment.Writer
	batches := generateBatches(t, workload.Config{}, tenant.Spans, 1)
	data, info, err := writer.AppendSegment([]byte("prefix"), batches...)
	require.NoError(t, err)
	require.Equal(t, "prefix", string(data[:6]))
	requireEvents(t, batches[0].Events(), testFile{data[6:], info})

	data, _, err = writer.AppendSegment([]byte("prefix"), &batch.Batch{})
	require.ErrorIs(t, err, segment.ErrNoRows)
	require.Equal(t, "prefix", string(data))
}

func TestLargeBatchIsSplitIntoRowGroups(t *testing.T) {
	t.Parallel()
	events := generateEvents(segment.MaxRowGroupRows+5, func(index int) map[string]any {
		if index%1000 == 72 {
			return map[string]any{"sparse": strconv.Itoa(index)}
		}
		return nil
	})
	file := writeEvents(t, events)
	require.Len(t, file.parseFooter(t).RowGroups, 2)
	requireEvents(t, events, file)
}

func TestWideEventsHaveBoundedWidthAndLinearSize(t *testing.T) {
	t.Parallel()
	longPrefix := strings.Repeat("n", 200)
	events := generateEvents(4, func(index int) map[string]any {
		fields := map[string]any{}
		for field := range 10_000 {
			fields[longPrefix+strconv.Itoa(field+index/3*10_000)] = int64(field)
		}
		return fields
	})
	fresh := writeEvents(t, events)
	for _, file := range []testFile{fresh, compactFiles(t, fresh)} {
		require.Len(t, file.parseFooter(t).Columns, 128)
		require.Less(t, file.info.FooterSize, int64(40<<10))
		require.Less(t, file.info.Size, int64(20_000*50))
		requireEvents(t, events, file)
	}
}

func TestLargeValueRoundTrips(t *testing.T) {
	t.Parallel()
	events := []batch.Event{{Time: 1, Fields: map[string]any{"message": strings.Repeat("0123456789abcde ", 2<<20)}}, {Time: 2}}
	file := writeEvents(t, events)
	requireEvents(t, events, file)
	_, result := mergeFiles(t, segment.MergeOptions{}, file, file)
	require.EqualValues(t, 4, result.CopiedRowCount)
}
