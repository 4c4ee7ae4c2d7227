package partitions

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

// replaceClaimsPartition moves the claims to a new partition, and deletes the old one.
func (f *expiryFixture) replaceClaimsPartition(isStalled bool) {
	log := f.addClaimsPartition()
	require.NoError(f.t, f.moveShard(f.t.Context(), f.newMover(isStalled), log))
	f.claimsID = log[1].ID
}

// addClaimsPartition returns the shard's log, in which only the new partition is active.
func (f *expiryFixture) addClaimsPartition() []clusterview.Partition {
	ctx := f.t.Context()
	_, err := f.leadership.CreatePartitions(ctx, clusterview.Partition{Kind: clusterview.PartitionClaims, State: clusterview.PartitionActive})
	require.NoError(f.t, err)
	view, err := f.Views.Refresh(ctx)
	require.NoError(f.t, err)
	log := listClaimLogs(view)[0]
	for index := range len(log) - 1 {
		log[index].State = clusterview.PartitionDraining
	}
	return log
}

// newMover confirms every claim, and returns the mover of a new controller.
func (f *expiryFixture) newMover(isStalled bool) *dedupclient.LogMover {
	ctx, records := f.t.Context(), f.records.ListRecords(f.claimsID)
	require.NoError(f.t, f.leadership.RaiseConfirmedPosition(ctx, f.claimsID, clusterview.Position(records[len(records)-1].Next)))
	return &dedupclient.LogMover{
		Queue: f.Queue, Store: f.leadership, Expiry: f.controller, SyncChangeLog: f.SyncChangeLog, IsStalled: func(uint32) bool { return isStalled },
		ReadPrefix: func(_ context.Context, _ string, request *queue.PrefixRequest) (*queue.PrefixRecords, error) {
			result := &queue.PrefixRecords{NextOffset: request.End.Offset}
			for _, record := range records[request.FromOffset:request.End.Offset] {
				result.Payloads = append(result.Payloads, record.Payload)
			}
			return result, nil
		},
	}
}

func (f *expiryFixture) listClaims() []dedupclient.Claim {
	claims := []dedupclient.Claim{}
	for _, record := range f.records.ListRecords(f.claimsID) {
		var err error
		claims, err = dedupclient.DecodeClaims(claims, record.Payload)
		require.NoError(f.t, err)
	}
	return claims
}

func TestShardsMoveOneAtATimeOnlyToNodesThatAreShortOfSpace(t *testing.T) {
	for usedPercent, expected := range map[int64]bool{0: false, minSerialMovePercent: true} {
		f := newExpiryFixture(t)
		f.appendRecord(f.claimsID, dedupclient.EncodeClaims(make([]dedupclient.Claim, 1)))
		f.records.UsedPercent.Store(usedPercent)
		var exclusions []bool
		f.records.SetAppendHook(func(context.Context, uint32) (bool, error) {
			canStartAnother := f.moveMutex.TryLock()
			if exclusions = append(exclusions, !canStartAnother); canStartAnother {
				f.moveMutex.Unlock()
			}
			return true, nil
		})
		f.replaceClaimsPartition(false)
		require.Equal(t, []bool{expected}, exclusions)
	}
}

func TestMovedClaimsExpireAtTheirOriginalTick(t *testing.T) {
	const tickDistance = 5
	for name, stalls := range map[string][]bool{"not moved": nil, "sealed": {false}, "abandoned": {true}, "moved twice": {false, true}} {
		t.Run(name, func(t *testing.T) {
			f := newExpiryFixture(t)
			claims := []dedupclient.Claim{{RequestID: [16]byte{1}}, {RequestID: [16]byte{2}}, {RequestID: [16]byte{3}}}
			for index := range claims {
				f.appendRecord(f.claimsID, dedupclient.EncodeClaims(claims[index:index+1]))
				f.runTicks(tickDistance)
			}
			for _, isStalled := range stalls {
				f.replaceClaimsPartition(isStalled)
			}
			f.runTicks(lifetimeTickCount - 1 - len(claims)*tickDistance)
			for index := range claims {
				require.Equal(t, claims[index:], f.listClaims())
				f.runTicks(1)
				require.Equal(t, claims[index+1:], f.listClaims())
				f.runTicks(tickDistance - 1)
			}
		})
	}
}
