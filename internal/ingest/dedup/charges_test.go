package dedup

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
)

type chargeTotalsByTenant = map[uint64]dedupclient.ClaimCounts

func newCharges(incarnation uint64, claimCount uint32) []dedupclient.Claim {
	return []dedupclient.Claim{dedupclient.Charge{Incarnation: incarnation, Kind: dedupclient.KindEventID, ClaimCount: claimCount}.NewClaim()}
}

func requireTotals(t *testing.T, replica *shard, charges []dedupclient.Claim, expected chargeTotalsByTenant) {
	t.Helper()
	totals, err := replica.logCharges(t.Context(), charges)
	require.NoError(t, err)
	require.Equal(t, expected, totals)
}

func TestChargeCountsOnceThroughRetriesAndAMoveUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newShardLog(0)
		replica, _ := log.startReplica(t)
		charges := newCharges(7, 100)
		expected := chargeTotalsByTenant{7: {dedupclient.KindEventID: 100}}
		requireTotals(t, replica, charges, expected)
		requireTotals(t, replica, charges, expected)

		log.addPartition(false)
		log.electController(t.Context())
		time.Sleep(time.Minute)
		log.mutex.Lock()
		require.Equal(t, 1, log.deletedCount)
		log.mutex.Unlock()
		requireTotals(t, replica, nil, expected)

		status, err := log.Status(t.Context(), 2)
		require.NoError(t, err)
		requireTotals(t, replica, newCharges(8, 5), chargeTotalsByTenant{7: expected[7], 8: {dedupclient.KindEventID: 5}})
		require.NoError(t, log.Trim(t.Context(), 2, status.End))
		time.Sleep(2 * trimPollInterval)
		requireTotals(t, replica, nil, chargeTotalsByTenant{8: {dedupclient.KindEventID: 5}})
	})
}

func TestRestartedReplicaHasTheChargesOfItsSavedTables(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		log := &countingLog{shardLog: newShardLog(0)}
		for claims := range slices.Chunk(listClaims(1), 1000) {
			_, err := log.Append(t.Context(), 1, "", dedupclient.EncodeClaims(slices.Concat(claims, newCharges(7, 1000))))
			require.NoError(t, err)
		}
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			log.readClaimCount.Store(0)
			replica := newShard(0, log, log, directory, slog.New(slog.DiscardHandler))
			go replica.run(ctx)
			requireTotals(t, replica, nil, chargeTotalsByTenant{7: {dedupclient.KindEventID: savedClaimCount}})
			cancel()
			synctest.Wait()
		}
		require.Less(t, log.readClaimCount.Load(), int64(savedClaimCount), "the second replica must use saved tables")
	})
}
