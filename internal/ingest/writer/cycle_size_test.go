package writer

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestCycleFitsOneCommitIfEveryRecordIsQuarantined(t *testing.T) {
	small := queue.Record{Payload: batch.AppendRecord(nil, batch.Header{}, batch.FromEvents([]batch.Event{{Time: 1}}))}
	source, expectedCounts := &reader{}, map[uint32]int{1: 65536, 2: 3, 3: 20_000}
	for partition := uint32(1); partition <= 3; partition++ {
		source.cursors = append(source.cursors, &cursor{partition: partition, buffered: slices.Repeat([]queue.Record{small}, expectedCounts[partition])})
	}
	largest := packmeta.QuarantinedRecord{
		Tenant: tenant.Ref{ID: strings.Repeat("a", 63), Incarnation: math.MaxInt64}, Partition: math.MaxUint32, QueueOffset: math.MaxInt64,
		Offset: cycleBytes, Size: maxQuantum, Reason: strings.Repeat("a", maxReasonBytes),
	}
	actualCounts := map[uint32]int{}
	for next := source.takeCycle(maxExpansion * maxQuantum); len(next.records) > 0; next = source.takeCycle(maxExpansion * maxQuantum) {
		entry := packmeta.EncodePack(&packmeta.Pack{Quarantined: slices.Repeat([]packmeta.QuarantinedRecord{largest}, len(next.records))})
		require.Less(t, len(entry), metaapi.MaxRequestBytes)
		for _, r := range next.records {
			actualCounts[r.location.Partition]++
		}
		require.Equal(t, 3, actualCounts[2], "the small partition is in the first cycle")
	}
	require.Equal(t, expectedCounts, actualCounts)
}
