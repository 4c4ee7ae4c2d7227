package dedup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
)

// The request may have another winner in the second partition, and the unconfirmed claim would precede it in the third.
func TestStaleMoverCopiesNoUnconfirmedClaimOfAnAbandonedPartition(t *testing.T) {
	for name, staleTerm := range map[string]int{"replaced controller": -1, "old view": 0} {
		t.Run(name, func(t *testing.T) {
			log := newShardLog(0)
			newMover := func(term int, isStalled bool) *dedupclient.LogMover {
				return &dedupclient.LogMover{
					Queue: log, Expiry: termSchedule{log, term}, Store: controllerTerm{log: log, term: term}, ReadPrefix: log.readPrefix,
					SyncChangeLog: func(context.Context) error { return nil }, IsStalled: func(uint32) bool { return isStalled },
				}
			}
			_, err := log.Append(t.Context(), log.lastID, "", dedupclient.EncodeClaims([]dedupclient.Claim{{RequestID: newRequestID(1)}}))
			require.NoError(t, err)
			log.addPartition(true)
			firstView := log.GetView()
			log.addPartition(false)
			secondView := log.GetView()
			require.NoError(t, newMover(log.term, true).MoveClaims(t.Context(), firstView.Partitions))

			err = newMover(staleTerm, false).MoveClaims(t.Context(), secondView.Partitions)
			require.Empty(t, log.ListRecords(log.lastID))
			require.Error(t, err)
		})
	}
}
