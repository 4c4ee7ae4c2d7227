package batch

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildSharedRows returns rowCount rows that share fieldCount strings of valueSize bytes. The first row has extraCount other fields before them.
func buildSharedRows(t *testing.T, rowCount, fieldCount, valueSize, extraCount int) (*Batch, error) {
	t.Helper()
	builder, shared := NewBuilder(), make([]Assignment, fieldCount)
	for index := range extraCount {
		builder.SetBool(builder.MustField("extra"+strconv.Itoa(index)), true)
	}
	for index := range shared {
		shared[index] = Assignment{builder.MustField(strconv.Itoa(index)), Value{Kind: KindString, Text: bytes.Repeat([]byte("x"), valueSize)}}
	}
	for range rowCount {
		builder.SetAll(shared)
		if err := builder.EndRow(0); err != nil {
			t.Fatal(err)
		}
	}
	return builder.Finish()
}

func TestRecordKeepsBoundedBuffers(t *testing.T) {
	const rowCount, fieldCount = 20_000, 100
	var record Record
	for index := range 8 {
		rows, err := buildSharedRows(t, rowCount, fieldCount, 1, index*fieldCount)
		require.NoError(t, err)
		require.NoError(t, record.Decode(AppendRecord(nil, Header{}, rows)))
		capacity := 0
		for _, column := range record.Batch.Columns[:cap(record.Batch.Columns)] {
			capacity += 4 * (cap(column.Rows) + cap(column.Codes))
		}
		require.Less(t, capacity, 96<<20)
	}
}

func TestCostCountsSharedValues(t *testing.T) {
	const rowCount, fieldCount = 2000, 100
	rows, err := buildSharedRows(t, rowCount, fieldCount, 1, 0)
	require.NoError(t, err)
	header, err := DecodeHeader(AppendRecord(nil, Header{}, rows))
	require.NoError(t, err)
	require.Greater(t, header.EstimateCost(), 4*rowCount*fieldCount)
}

func TestStringCountsOncePerRowGroup(t *testing.T) {
	_, err := buildSharedRows(t, 2*(128<<10), 1, 30<<20, 0)
	require.NoError(t, err)
	_, err = buildSharedRows(t, 10*(128<<10), 1, 30<<20, 0)
	require.ErrorIs(t, err, ErrTooLarge)
}
