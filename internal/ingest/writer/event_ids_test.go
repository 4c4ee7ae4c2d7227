package writer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestEachEventIsStoredOnceThroughHedgesRegroupingAndReassignments(t *testing.T) {
	f := newFixture(t)
	f.startWriter("writer-0")
	f.startWriter("writer-1")
	random, expected := rand.New(rand.NewPCG(2, 2)), map[int]int{}
	for step := range 400 {
		events := make([]batch.Event, 1+random.IntN(6))
		for index := range events {
			number := 2 * (step + random.IntN(8))
			events[index], expected[number] = batch.Event{Time: int64(number), Fields: map[string]any{"id": number}}, 1
		}
		header := batch.Header{Tenant: f.tenants[0], RequestID: batch.RequestID{byte(step), byte(step >> 8)}, EventIDField: "id"}
		for range 1 + random.IntN(3) {
			f.appendRecord(random.IntN(len(f.partitions)), batch.AppendRecord(nil, header, batch.FromEvents(events)))
		}
		time.Sleep(time.Millisecond)
		if step%40 == 0 {
			f.reassignRandomPartition(t, random)
		}
	}
	actual, quarantined := f.readStored()
	require.Equal(t, expected, actual)
	require.Empty(t, quarantined)
}
