package partitions

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

// failAppend makes append number failedNumber, counted from 1, return an error although it is stored.
func (f *expiryFixture) failAppend(failedNumber int) {
	appendCount := 0
	f.records.SetAppendHook(func(context.Context, uint32) (bool, error) {
		if appendCount++; appendCount == failedNumber {
			return true, queue.ErrOutcomeUnknown
		}
		return true, nil
	})
}

// appendAgedClaims appends claimCount claims, tickDistance ticks apart. No tick follows the last.
func (f *expiryFixture) appendAgedClaims(claimCount, tickDistance int) (claims []dedupclient.Claim) {
	for index := range claimCount {
		f.runTicks(min(index, 1) * tickDistance)
		claims = append(claims, dedupclient.Claim{RequestID: [16]byte{byte(index)}})
		f.appendRecord(f.claimsID, dedupclient.EncodeClaims(claims[index:]))
	}
	return claims
}

func (f *expiryFixture) finishMove(mover *dedupclient.LogMover, log []clusterview.Partition) {
	require.NoError(f.t, mover.MoveClaims(f.t.Context(), log))
	f.claimsID = log[len(log)-1].ID
}

func TestClaimsOfAnInterruptedMoveExpireAtTheirOriginalTick(t *testing.T) {
	const claimCount, tickDistance = 4, 3
	for name, test := range map[string]struct {
		failedAppendNumber                                    int
		wasStalled, isStalled, hasNewController, hasNewTarget bool
	}{
		"repeated append":                {failedAppendNumber: 2},
		"new controller at the start":    {failedAppendNumber: 1, hasNewController: true},
		"new controller before the seal": {failedAppendNumber: 3, hasNewController: true},
		"new controller after the seal":  {failedAppendNumber: 4, hasNewController: true},
		"abandoned source":               {failedAppendNumber: 2, hasNewController: true, wasStalled: true, isStalled: true},
		"quorum lost after the seal":     {failedAppendNumber: 4, hasNewController: true, isStalled: true},
		"replaced target":                {failedAppendNumber: 4, hasNewTarget: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newExpiryFixture(t)
			claims := f.appendAgedClaims(claimCount, tickDistance)
			log, mover := f.addClaimsPartition(), f.newMover(test.wasStalled)
			f.failAppend(test.failedAppendNumber)
			require.ErrorIs(t, mover.MoveClaims(t.Context(), log), queue.ErrOutcomeUnknown)
			if test.hasNewController {
				mover = f.newMover(test.isStalled)
			}
			if test.hasNewTarget {
				log = f.addClaimsPartition()
			}
			f.finishMove(mover, log)

			f.runTicks(lifetimeTickCount - 1 - (claimCount-1)*tickDistance)
			for index := range claims {
				require.Equal(t, claims[index:], slices.Compact(f.listClaims()))
				f.runTicks(1)
				require.Equal(t, claims[index+1:], slices.Compact(f.listClaims()))
				f.runTicks(tickDistance - 1)
			}
		})
	}
}

func TestResumedMoveCopiesEveryClaimAfterARollbackOfTheTarget(t *testing.T) {
	t.Parallel()
	f := newExpiryFixture(t)
	claims, log := f.appendAgedClaims(4, 1), f.addClaimsPartition()
	rollBack := f.records.SavePartition(log[1].ID)
	f.failAppend(3)
	require.Error(t, f.newMover(false).MoveClaims(t.Context(), log))
	rollBack()
	f.finishMove(f.newMover(false), log)
	require.Equal(t, claims, f.listClaims())
}

func TestResumedMoveKeepsTheClaimsThatFollowAnEarlySeal(t *testing.T) {
	t.Parallel()
	f := newExpiryFixture(t)
	f.appendAgedClaims(4, 3)
	log := f.addClaimsPartition()
	f.failAppend(2)
	require.Error(t, f.newMover(false).MoveClaims(t.Context(), log))
	_, err := f.Queue.Seal(t.Context(), f.claimsID, nil)
	require.NoError(t, err)
	newClaim := dedupclient.Claim{RequestID: [16]byte{9}}
	f.appendRecord(log[1].ID, dedupclient.EncodeClaims([]dedupclient.Claim{newClaim}))
	f.finishMove(f.newMover(false), log)
	f.runTicks(lifetimeTickCount - 1)
	require.Contains(t, f.listClaims(), newClaim)
}
