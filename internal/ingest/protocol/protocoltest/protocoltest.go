// Package protocoltest runs ingest decoders in tests.
package protocoltest

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// ReceiptNanos is the time of receipt that Decode uses, in Unix nanoseconds.
const ReceiptNanos = int64(1_800_000_000_123_456_789)

// Decoded is a decoded request in row form.
type Decoded struct {
	Events          []batch.Event
	SelfIdentifying bool
}

// Decode runs decode. On success it checks the invariants of the batch and
// that its queue record decodes to the same events.
func Decode(t require.TestingT, decode protocol.DecodeFunc, body []byte) (Decoded, error) {
	input := slices.Clip(bytes.Clone(body))
	result, err := decode(input, protocol.Options{ReceiptTime: time.Unix(0, ReceiptNanos)})
	require.True(t, bytes.Equal(body, input), "the decoder modified the body")
	if err != nil {
		require.Contains(t, []apierror.Class{apierror.Invalid, apierror.TooLarge}, apierror.From(err).Class)
		return Decoded{}, err
	}
	defer result.Release()
	clear(input) // The batch must not alias the body.
	checkInvariants(t, result.Batch)
	var record batch.Record
	require.NoError(t, record.Decode(batch.AppendRecord(nil, batch.Header{}, result.Batch)))
	events := result.Batch.Events()
	require.Equal(t, events, record.Batch.Events())
	return Decoded{Events: events, SelfIdentifying: result.SelfIdentifying}, nil
}

// MustDecode is Decode for a valid body.
func MustDecode(t require.TestingT, decode protocol.DecodeFunc, body []byte) Decoded {
	decoded, err := Decode(t, decode, body)
	require.NoError(t, err)
	return decoded
}

func checkInvariants(t require.TestingT, events *batch.Batch) {
	type cell struct {
		name string
		row  uint32
	}
	require.Len(t, events.Times, events.RowCount)
	cells := map[cell]bool{}
	for _, column := range events.Columns {
		require.True(t, utf8.ValidString(column.Name) && len(column.Name) <= batch.MaxNameBytes && column.Name != batch.TimeName)
		require.True(t, len(column.Rows) > 0 && slices.IsSorted(column.Rows))
		require.Len(t, column.Rows, len(column.Ints)+len(column.Floats)+len(column.Codes))
		for _, row := range column.Rows {
			require.False(t, cells[cell{column.Name, row}], "row %d has two values for %q", row, column.Name)
			cells[cell{column.Name, row}] = true
		}
		for _, value := range column.Floats {
			require.False(t, math.IsNaN(value) || math.IsInf(value, 0))
		}
		entries := map[string]bool{}
		for _, code := range column.Codes {
			if int(code) >= len(entries) {
				require.Len(t, entries, int(code), "entries are distinct and in order of first use")
				entry := column.Dictionary.Value(code)
				require.True(t, utf8.Valid(entry))
				require.True(t, column.Kind == batch.KindString || json.Valid(entry) && entry[0] == '[', "%s", entry)
				entries[string(entry)] = true
			}
		}
		require.Len(t, entries, column.Dictionary.Len())
	}
}

// CheckDamagedBodies decodes every prefix of body, and body with each byte
// changed. Each must give a valid batch or a client error.
func CheckDamagedBodies(t require.TestingT, decode protocol.DecodeFunc, body []byte) {
	for i := range body {
		_, _ = Decode(t, decode, body[:i])
		for _, bit := range []byte{0x02, 0x80} {
			body[i] ^= bit
			_, _ = Decode(t, decode, body)
			body[i] ^= bit
		}
	}
}

// GroupEvents splits events into groups whose values for names are equal, and
// removes those names from the events. It returns the shared values of each group.
func GroupEvents(events []batch.Event, names ...string) (shared []map[string]any, groups [][]batch.Event) {
	for _, event := range events {
		values := map[string]any{}
		for _, name := range names {
			values[name] = event.Fields[name]
			delete(event.Fields, name)
		}
		index := slices.IndexFunc(shared, func(other map[string]any) bool { return maps.Equal(values, other) })
		if index < 0 {
			index, shared, groups = len(shared), append(shared, values), append(groups, nil)
		}
		groups[index] = append(groups[index], event)
	}
	return shared, groups
}

// Benchmark decodes bodies in turn and reports the mean time per event. It also
// reports best-ns/event from the fastest run of each body, which varies much
// less on a shared machine.
func Benchmark(b *testing.B, decode protocol.DecodeFunc, bodies [][]byte) {
	eventCount := 0
	bestDurations := slices.Repeat([]time.Duration{math.MaxInt64}, len(bodies))
	for i := 0; b.Loop(); i = (i + 1) % len(bodies) {
		start := time.Now()
		result, err := decode(bodies[i], protocol.Options{ReceiptTime: start})
		if err != nil {
			b.Fatal(err)
		}
		eventCount += result.Batch.RowCount
		result.Release()
		bestDurations[i] = min(bestDurations[i], time.Since(start))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(eventCount), "ns/event")
	if b.N >= len(bodies) {
		var total time.Duration
		for _, duration := range bestDurations {
			total += duration
		}
		b.ReportMetric(float64(total)/float64(len(bodies))/(float64(eventCount)/float64(b.N)), "best-ns/event")
	}
}
