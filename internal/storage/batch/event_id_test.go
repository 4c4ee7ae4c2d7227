package batch

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEventKeysAreStable(t *testing.T) {
	const timedKey, untimedKey = "97c7629c5db2b9b531cbbd0df6cf7b3b", "060cc8ca599270d930015543b351b9f5"
	var events []Event
	for index, id := range []any{"a", 7, 7.0, "", true, nil} {
		events = append(events, Event{Time: int64(5 + index), Fields: map[string]any{"id": id}})
	}
	record := Record{Header: goldenHeader, Batch: *FromEvents(events)}
	record.EventIDField, record.UntimedRows = "id", RowSet{0b110}
	actual := map[uint32]string{}
	for _, key := range record.AppendEventKeys(nil) {
		actual[key.Row] = fmt.Sprintf("%x", key.Key)
	}
	require.Equal(t, map[uint32]string{0: timedKey, 1: untimedKey, 2: untimedKey}, actual)
	require.Equal(t, 3, record.Batch.CountEventIDs("id"))
	require.Zero(t, FromEvents(newGoldenEvents()).CountEventIDs(""), "a field can have the empty name")
}

func TestCopyWithoutRowsEncodesToTheRemainingEvents(t *testing.T) {
	random, events := rand.New(rand.NewPCG(5, 6)), newGoldenEvents()
	for percent := range 101 {
		var removed RowSet
		expected := []Event{}
		for row, event := range events {
			if random.IntN(100) < percent {
				removed.Add(row)
			} else {
				expected = append(expected, event)
			}
		}
		var record Record
		require.NoError(t, record.Decode(AppendRecord(nil, goldenHeader, FromEvents(events).CopyWithoutRows(removed))))
		require.Equal(t, expected, record.Batch.Events())
	}
}
