package segment_test

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/segmenttest"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// generateBatches returns batchCount reference-size requests as the gateway decodes them.
func generateBatches(tb testing.TB, config workload.Config, table tenant.Table, batchCount int) []*batch.Batch {
	tb.Helper()
	generator := workload.NewGenerator(config)
	batches := make([]*batch.Batch, batchCount)
	var body []byte
	for index := range batches {
		body = generator.AppendEvents(body[:0], table, workload.RequestEventCount)
		result, err := json.Decode(body, protocol.Options{ReceiptTime: time.Unix(0, 0)})
		require.NoError(tb, err)
		batches[index] = cloneBatch(result.Batch)
		result.Release()
	}
	return batches
}

func cloneBatch(source *batch.Batch) *batch.Batch {
	clone := &batch.Batch{RowCount: source.RowCount, Times: slices.Clone(source.Times)}
	for _, column := range source.Columns {
		clone.Columns = append(clone.Columns, batch.Column{
			Name: column.Name, Kind: column.Kind, Rows: slices.Clone(column.Rows),
			Ints: slices.Clone(column.Ints), Floats: slices.Clone(column.Floats), Codes: slices.Clone(column.Codes),
			Dictionary: batch.Dictionary{Data: slices.Clone(column.Dictionary.Data), Offsets: slices.Clone(column.Dictionary.Offsets)},
		})
	}
	return clone
}

func collectEvents(batches ...*batch.Batch) (events []batch.Event) {
	for _, source := range batches {
		events = append(events, source.Events()...)
	}
	return events
}

// testFile is a segment with its description.
type testFile struct {
	data []byte
	info segment.Info
}

func (f testFile) parseFooter(tb testing.TB) *segment.Footer {
	tb.Helper()
	footer, err := segment.ParseFooter(f.data[f.info.Size-f.info.FooterSize:], f.info.Size)
	require.NoError(tb, err)
	return footer
}

func writeFile(tb testing.TB, writer *segment.Writer, batches ...*batch.Batch) testFile {
	tb.Helper()
	data, info, err := writer.AppendSegment(nil, batches...)
	require.NoError(tb, err)
	return testFile{data, info}
}

func writeEvents(tb testing.TB, events []batch.Event) testFile {
	tb.Helper()
	return writeFile(tb, new(segment.Writer), batch.FromEvents(events))
}

func listInputs(files ...testFile) (inputs []segment.Input) {
	for _, file := range files {
		inputs = append(inputs, segment.Input{Reader: segment.Bytes(file.data), Size: file.info.Size, FooterSize: file.info.FooterSize})
	}
	return inputs
}

func mergeFiles(tb testing.TB, options segment.MergeOptions, files ...testFile) (testFile, segment.MergeResult) {
	tb.Helper()
	var output bytes.Buffer
	result, err := new(segment.Merger).Merge(tb.Context(), &output, listInputs(files...), options)
	require.NoError(tb, err)
	return testFile{output.Bytes(), result.Output}, result
}

func compactFiles(tb testing.TB, files ...testFile) testFile {
	tb.Helper()
	file, _ := mergeFiles(tb, segment.MergeOptions{}, files...)
	return file
}

// formatEvents returns one line per event, sorted. formatValue renders a field's value.
func formatEvents(events []batch.Event, formatValue func(any) string) []string {
	lines := make([]string, len(events))
	for index, event := range events {
		fields := make([]string, 0, len(event.Fields))
		for name, value := range event.Fields {
			fields = append(fields, name+"="+formatValue(value))
		}
		slices.Sort(fields)
		lines[index] = strconv.FormatInt(event.Time, 10) + " " + strings.Join(fields, "\x1f")
	}
	slices.Sort(lines)
	return lines
}

// formatTypedValue distinguishes kinds, and -0 from 0.
func formatTypedValue(value any) string {
	if text, isString := value.(string); isString {
		return "string:" + text
	}
	return fmt.Sprintf("%T:%[1]v", value)
}

func requireEqualLines(t require.TestingT, expected, actual []string) {
	for index := range min(len(expected), len(actual)) {
		if expected[index] != actual[index] {
			require.Failf(t, "events differ", "line %d:\nexpected %.600q\nactual   %.600q", index, expected[index], actual[index])
		}
	}
	require.Equal(t, len(expected), len(actual), "event count") //nolint:testifylint // Len would print every event.
}

// requireEvents checks that file is valid, matches its description and holds the expected events in any order.
func requireEvents(t require.TestingT, expected []batch.Event, file testFile) {
	info, err := segment.Verify(file.data)
	require.NoError(t, err)
	require.Equal(t, file.info, info)
	actual, err := segmenttest.ReadEvents(file.data)
	require.NoError(t, err)
	requireEqualLines(t, formatEvents(expected, formatTypedValue), formatEvents(actual, formatTypedValue))
	times := make([]int64, len(expected))
	for index, event := range expected {
		times[index] = event.Time
	}
	require.Equal(t, [2]int64{slices.Min(times), slices.Max(times)}, [2]int64{info.MinTime, info.MaxTime})
}

// generateEvents returns count events, a millisecond apart, with the fields that getFields returns.
func generateEvents(count int, getFields func(index int) map[string]any) []batch.Event {
	events := make([]batch.Event, count)
	for index := range events {
		events[index] = batch.Event{Time: 1_800_000_000_000_000_123 + int64(index)*1e6, Fields: getFields(index)}
	}
	return events
}

// generateVariedEvents exercises every kind and encoding, several pages, and the overflow column.
func generateVariedEvents(count int) []batch.Event {
	return generateEvents(count, func(index int) map[string]any {
		hash := uint64(index+1) * 0x9e3779b97f4a7c15
		fields := map[string]any{
			"service":  "service-" + strconv.Itoa(index/7%3),
			"sequence": int64(index),
			"trace_id": strconv.FormatUint(uint64(index/3+1)*0xd1342543de82ef95, 16),
		}
		switch hash >> 61 {
		case 0:
			fields["mixed"], fields["failed"] = int64(hash), hash>>40&1 == 0
		case 1:
			fields["mixed"], fields["status"] = float64(hash>>30)/7, int64(200+hash>>40%3)
		case 2:
			fields["mixed"], fields["ratio"] = batch.Array(`[1,"a"]`), float64(hash>>40%5)/4
		case 3, 4:
			fields["message"] = "Request " + strconv.FormatUint(hash>>40%uint64(count/8+1), 10) + " of the Größe test completed"
		case 5:
			values := []any{int64(index), 0.1 * float64(index), index%2 == 0, "text", batch.Array("[]"), "", strings.Repeat("long ", 20)}
			fields["rare_"+strconv.Itoa(index/32)] = values[hash>>40%7]
			fields["other_"+strconv.Itoa(index)] = values[hash>>50%7]
		}
		return fields
	})
}
