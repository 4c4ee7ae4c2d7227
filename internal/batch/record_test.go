package batch

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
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
	const path = "testdata/record-v1.bin"
	events := newGoldenEvents()
	if *updateGolden {
		require.NoError(t, os.WriteFile(path, AppendRecord(nil, goldenHeader, FromEvents(events)), 0o644))
	}
	golden, err := os.ReadFile(path)
	require.NoError(t, err)
	var record Record
	require.NoError(t, record.Decode(golden))
	require.Equal(t, events, record.Batch.Events())
	// The compressed bytes may differ between versions of s2; the body may not.
	require.Equal(t, appendBody(nil, FromEvents(events)), record.body)

	expected := goldenHeader
	expected.RowCount, expected.BodyBytes, expected.ColumnCount = len(events), len(record.body), len(record.Batch.Columns)
	header, err := DecodeHeader(golden)
	require.NoError(t, err)
	require.Equal(t, expected, header)
	require.Equal(t, expected, record.Header)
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
	random := rand.New(rand.NewPCG(3, 4))
	// The counts cover each length of the varint, and the names each length of the first literal.
	for _, columnCount := range []int{0, 1, 127, 128, 0x4081} {
		for _, nameBytes := range []int{0, 8, 100, MaxNameBytes - 8} {
			events := make([]Event, columnCount)
			for index := range events {
				name := make([]byte, nameBytes/(1+index/100))
				for position := range name {
					name[position] = byte(' ' + random.IntN(95))
				}
				events[index].Fields = map[string]any{fmt.Sprint(string(name), " ", index): true}
			}
			header, err := DecodeHeader(AppendRecord(nil, goldenHeader, FromEvents(events)))
			require.NoError(t, err)
			require.Equal(t, columnCount, header.ColumnCount)
		}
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
func checkBody(t *testing.T, record *Record, rowCount int, body []byte) {
	if err := record.Decode(appendEnvelope(nil, goldenHeader, rowCount, body)); err != nil {
		require.ErrorIs(t, err, ErrCorruptRecord)
	}
	record.Batch.Events()
}

func TestInvalidBodyIsSafe(t *testing.T) {
	events := FromEvents(newGoldenEvents())
	body := appendBody(nil, events)
	var record Record
	for i, original := range body {
		checkBody(t, &record, events.RowCount, body[:i])
		body[i] ^= 1 << (i % 8)
		checkBody(t, &record, events.RowCount, body)
		body[i] = original
	}
}

func FuzzDecodeBody(f *testing.F) {
	f.Add(uint16(20), appendBody(nil, FromEvents(newGoldenEvents()[90:110])))
	f.Fuzz(func(t *testing.T, rowCount uint16, body []byte) { checkBody(t, &Record{}, int(rowCount), body) })
}
