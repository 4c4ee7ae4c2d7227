package partitions

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeferredClaimSuspendsExpiryWhileClaimsHaveSpace(t *testing.T) {
	f := newExpiryFixture(t)
	f.appendRecord(f.claimsID, []byte("claim"))
	f.HasDeferredClaims = func(context.Context) (bool, error) { return true, nil }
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
