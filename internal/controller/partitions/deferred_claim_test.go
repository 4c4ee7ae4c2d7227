package partitions

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

func TestDeferredClaimSuspendsExpiryWhileClaimsHaveSpace(t *testing.T) {
	f := newExpiryFixture(t)
	f.appendRecord(f.claimsID, []byte("claim"))
	f.ListDeferredClaims = func(context.Context) ([]packmeta.QuarantinedRecord, error) {
		return []packmeta.QuarantinedRecord{{Partition: f.dataID - 1}}, nil // The partition is deleted.
	}
	f.runTicks(2 * lifetimeTickCount)
	require.Len(t, f.records.ListRecords(f.claimsID), 1)

	f.records.usedPercents[f.claimsID] = maxRetainedClaimsPercent
	f.runTicks(2)
	require.Empty(t, f.records.ListRecords(f.claimsID))
}

func TestClaimsExpireOnlyAfterDuplicatePointersAreDropped(t *testing.T) {
	t.Parallel()
	f := newExpiryFixture(t)
	f.appendRecord(f.claimsID, []byte("claim"))
	dropErr := context.DeadlineExceeded
	f.DropDuplicatePointers = func(context.Context) error { return dropErr }
	f.runTicks(2 * lifetimeTickCount)
	require.Len(t, f.records.ListRecords(f.claimsID), 1)

	dropErr = nil
	f.runTicks(1)
	require.Empty(t, f.records.ListRecords(f.claimsID))
}

// A busy cluster may always have some deferred claim.
func TestOnlyADeferredClaimFromWithinTheWindowSuspendsExpiry(t *testing.T) {
	t.Parallel()
	pending := expiry{DataEnds: endPositions{2: {Offset: 5}, 4: {}}}
	for record, expected := range map[packmeta.QuarantinedRecord]bool{
		{Partition: 2, QueueOffset: 4}: true, {Partition: 2, QueueOffset: 5}: false, {Partition: 3, QueueOffset: 9}: true, {Partition: 4}: false, {Partition: 5}: false,
	} {
		require.Equal(t, expected, pending.coversRecord(record), "%+v", record)
	}
}

func TestHorizonCoversEveryExpiredClaim(t *testing.T) {
	t.Parallel()
	f, claimTime := newExpiryFixture(t), time.Now().Truncate(time.Millisecond)
	f.appendRecord(f.claimsID, []byte("claim"))
	for hasExpired := false; !hasExpired; f.runTicks(1) {
		horizon, err := f.Partitions.ReadClaimHorizon(t.Context())
		require.NoError(t, err)
		hasExpired = len(f.records.ListRecords(f.claimsID)) == 0
		require.Equal(t, hasExpired, horizon.MayHaveExpired(claimTime.UnixNano()))
		require.False(t, horizon.MayHaveExpired(time.Now().Add(f.DeduplicationWindow/2).UnixNano()))
	}
}

func TestLossLongBeforeAnUpgradeCausesNoLookups(t *testing.T) {
	t.Parallel()
	f := newExpiryFixture(t)
	for _, age := range []time.Duration{2 * time.Hour, 0} {
		require.NoError(t, f.Partitions.RecordLoss(t.Context(), clusterview.Loss{Partition: f.claimsID, IsClaims: true, Time: time.Now().Add(-age)}))
		require.NoError(t, f.leadership.InitializeClaimHorizon(t.Context(), time.Now(), time.Hour))
		horizon, err := f.Partitions.ReadClaimHorizon(t.Context())
		require.NoError(t, err)
		require.Equal(t, age == 0, horizon.LossRevision > 0)
		require.False(t, horizon.MayHaveExpired(0))
	}
}
