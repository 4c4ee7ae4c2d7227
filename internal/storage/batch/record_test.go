package batch

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

var updateGolden = flag.Bool("update", false, "rewrite the golden record")

var goldenHeader = Header{Tenant: tenant.Ref{ID: "acme", Incarnation: 300}, Table: tenant.Spans, RequestID: RequestID{1, 2, 15: 16}}

// newGoldenEvents covers every kind, every row encoding, and codes of 0, 1 and 2 bytes.
func newGoldenEvents() []Event {
	events := make([]Event, 300)
	for i := range events {
		fields := map[string]any{"constant": "é", "unique": fmt.Sprint(i), "narrow": fmt.Sprint(i % 3), "wide": fmt.Sprint(i % 280)}
		if i%2 == 0 {
			fields["mixed"] = int64(-i)
		} else if i%3 == 0 {
			fields["mixed"] = i%9 == 0
		}
		if i%100 == 99 {
			fields["float"], fields[""] = float64(i)/8, Array(`[1,"a"]`)
		}
		events[i] = Event{Time: 1_799_380_800_000_000_000 + int64(i^1), Fields: fields}
	}
	events[7].Time, events[8].Time = math.MinInt64, math.MaxInt64
	return events
}

func TestGoldenRecord(t *testing.T) {
	const path = "testdata/record-v2.bin"
	header := goldenHeader
	header.ReceiptTime, header.EventIDField, header.UntimedRows = 1_799_380_801_000_000_002, "unique", RowSet{0, 0b101}
	header.ExpandedBytes, header.KeyTimes = 24467, []KeyTime{{Row: 200, UnixNanos: 1_799_380_800_500_000_000}}
	if *updateGolden {
		require.NoError(t, os.WriteFile(path, AppendRecord(nil, header, FromEvents(newGoldenEvents())), 0o644))
	}
	checkGoldenRecord(t, path, header)
	checkGoldenRecord(t, "testdata/record-v1.bin", goldenHeader)
}

func checkGoldenRecord(t *testing.T, path string, expected Header) {
	events := newGoldenEvents()
	golden, err := os.ReadFile(path)
	require.NoError(t, err)
	var record Record
	require.NoError(t, record.Decode(golden))
	require.Equal(t, events, record.Batch.Events())
	header, stored, err := decodeEnvelope(golden)
	require.NoError(t, err)
	expected.RowCount, expected.BodyBytes, expected.ColumnCount = len(events), len(record.body)+len(stored.packed), len(record.Batch.Columns)
	require.Equal(t, expected, record.Header)
	if golden[0] == 1 {
		expected.ColumnCount = 0
	} else { // The compressed bytes may differ between versions of s2; the body may not.
		require.Equal(t, encodeBody(FromEvents(events)), recordBody{main: record.body, packed: stored.packed})
	}
	require.Equal(t, expected, header)
}

func encodeBody(events *Batch) (body recordBody) {
	body.encode(events)
	return body
}

func TestPackingKeepsEveryValue(t *testing.T) {
	const id = "0123456789abcdef"
	var record Record
	for index, test := range []struct {
		values   []any
		isPacked bool
	}{
		{[]any{id, "", "a", "b" + id}, true}, {[]any{strings.Repeat(id, 1000)}, true},
		{[]any{id, "a"}, false}, {[]any{id, "aB"}, false}, {[]any{id, "ag"}, false},
		{[]any{0.0, 0.001, -12.17, 1e12}, true}, {[]any{1.5, 0.0001}, false}, {[]any{math.Copysign(0, -1)}, false},
		{[]any{math.Nextafter(0.3, 1)}, false}, {[]any{-math.MaxFloat64}, false}, {[]any{math.SmallestNonzeroFloat64}, false},
	} {
		var events []Event
		for row, value := range test.values {
			events = append(events, Event{Time: int64(row-1) * int64(math.Pow10(index)), Fields: map[string]any{"value": value}})
		}
		rows := FromEvents(events)
		require.Equal(t, test.isPacked, len(encodeBody(rows).packed) > len(appendTimes(nil, rows.Times)), test.values)
		require.NoError(t, record.Decode(AppendRecord(nil, goldenHeader, rows)))
		require.Equal(t, fmt.Sprint(events), fmt.Sprint(record.Batch.Events())) // The text distinguishes -0 from 0.
	}
}

func TestRoundTripWithReusedRecord(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var record Record
	for _, rowCount := range []int{1, 500, 0, 9, 70_000, 64, 3} {
		events := make([]Event, rowCount)
		for i := range events {
			values := []any{random.Int64() - random.Int64(), random.NormFloat64(), i%2 == 0, fmt.Sprint(random.IntN(1 + i)), Array("[]")}
			events[i] = Event{Time: random.Int64(), Fields: map[string]any{
				"id": fmt.Sprint(i % 66_000), fmt.Sprint("f", random.IntN(1+random.IntN(20))): values[random.IntN(len(values))],
			}}
		}
		encoded := AppendRecord([]byte("prefix"), goldenHeader, FromEvents(events))
		require.NoError(t, record.Decode(bytes.TrimPrefix(encoded, []byte("prefix"))))
		clear(encoded)
		require.Equal(t, events, record.Batch.Events())
	}
}

func TestHeaderHasTheColumnCount(t *testing.T) {
	for _, columnCount := range []int{0, 1, 127, 128, 0x4081} {
		events := make([]Event, columnCount)
		for index := range events {
			events[index].Fields = map[string]any{fmt.Sprint(index): true}
		}
		header, err := DecodeHeader(AppendRecord(nil, goldenHeader, FromEvents(events)))
		require.NoError(t, err)
		require.Equal(t, columnCount, header.ColumnCount)
	}
}

func TestDecodeReusesBuffers(t *testing.T) {
	encoded := AppendRecord(nil, goldenHeader, FromEvents(newGoldenEvents()))
	var record Record
	require.LessOrEqual(t, testing.AllocsPerRun(10, func() { _ = record.Decode(encoded) }), 1.0, "only the tenant ID is allocated")
}

func TestDamagedRecordIsRejected(t *testing.T) {
	encoded := AppendRecord(nil, goldenHeader, FromEvents(newGoldenEvents()))
	var record Record
	for i := range encoded {
		require.ErrorIs(t, record.Decode(encoded[:i]), ErrCorruptRecord)
		encoded[i] ^= 0x10
		require.ErrorIs(t, record.Decode(encoded), ErrCorruptRecord)
		encoded[i] ^= 0x10
	}
	require.Empty(t, record.Batch.Events())
}

// checkBody decodes a body behind a valid checksum. Events panics if a row or a code is out of range.
func checkBody(t *testing.T, record *Record, rowCount, columnCount int, body recordBody) {
	if err := record.Decode(appendEnvelope(nil, Header{RowCount: rowCount, ColumnCount: columnCount}, &body)); err != nil {
		require.ErrorIs(t, err, ErrCorruptRecord)
	}
	record.Batch.Events()
}

func TestInvalidBodyIsSafe(t *testing.T) {
	events := FromEvents(newGoldenEvents())
	body := encodeBody(events)
	var record Record
	for _, section := range []*[]byte{&body.main, &body.packed} {
		whole := *section
		for i, original := range whole {
			*section = whole[:i]
			checkBody(t, &record, events.RowCount, len(events.Columns), body)
			*section, whole[i] = whole, original^1<<(i%8)
			checkBody(t, &record, events.RowCount, len(events.Columns), body)
			whole[i] = original
		}
	}
}

func FuzzDecodeBody(f *testing.F) {
	events := FromEvents(newGoldenEvents()[90:110])
	body := encodeBody(events)
	f.Add(uint16(events.RowCount), uint8(len(events.Columns)), body.main, body.packed)
	f.Fuzz(func(t *testing.T, rowCount uint16, columnCount uint8, main, packed []byte) {
		checkBody(t, &Record{}, int(rowCount), int(columnCount), recordBody{main: main, packed: packed})
	})
}
