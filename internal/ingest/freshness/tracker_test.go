package freshness

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

func (m *model) newTracker() *Tracker {
	return NewTracker(m.getSources(), func(context.Context) (int64, error) { return m.revision, nil })
}

func TestWatermarkWaitsForTheWinnersOfBothClaims(t *testing.T) {
	m := newModel(3)
	var watermarks history
	isComplete := func() bool {
		taken, err := m.getSources().takeWatermark(t.Context())
		require.NoError(t, err)
		watermarks = watermarks.addWatermark(taken)
		return watermarks.findCompleteWatermark(selectAllTenants) != nil
	}
	m.appendRecord(0, modelRecord{requestID: 1})
	require.False(t, isComplete())
	m.appendRecord(1, modelRecord{requestID: 1})
	m.partitions[1].readCount, m.claimedRequests[1] = 1, true // The hedge has won the request, and has not claimed its event yet.
	m.readAndClaim(0)
	m.commitRecords(0)
	require.False(t, isComplete())
	m.appendRecord(2, modelRecord{requestID: 2})
	m.readAndClaim(2)
	m.commitRecords(1)
	require.False(t, isComplete())
	m.appendRecord(0, modelRecord{requestID: 3, eventID: 3})
	m.commitRecords(2)
	require.True(t, isComplete(), "a later record that no writer has read delays nothing")
}

func TestLagFollowsOnlyTheTenantsOwnBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(1)
		tracker := m.newTracker()
		_, isKnown := tracker.GetLag("stalled", m.revision)
		require.False(t, isKnown)
		tracker.recordWatermark(t.Context())
		for range 1000 {
			time.Sleep(watermarkInterval)
			tracker.recordWatermark(t.Context())
		}
		m.appendRecord(0, modelRecord{tenantID: "stalled"})
		for start := time.Now(); time.Since(start) < time.Hour; {
			time.Sleep(watermarkInterval)
			tracker.recordWatermark(t.Context())
			lag, _ := tracker.GetLag("stalled", m.revision)
			require.GreaterOrEqual(t, lag, time.Since(start))
			require.LessOrEqual(t, lag, time.Since(start)*5/4)
			lag, isKnown = tracker.GetLag("idle", m.revision)
			require.True(t, isKnown)
			require.Zero(t, lag)
		}
		require.Len(t, tracker.state.Load().history, maxWatermarkCount)

		m.readAndClaim(0)
		m.commitRecords(0)
		tracker.recordWatermark(t.Context())
		lag, _ := tracker.GetLag("stalled", m.revision)
		require.Zero(t, lag)
		lag, _ = tracker.GetLag("stalled", m.revision-1)
		require.GreaterOrEqual(t, lag, time.Hour, "an older snapshot lacks the commit")
		_, isKnown = tracker.GetLag("stalled", m.revision+clusterview.RestoreRevisionBump)
		require.False(t, isKnown, "a restore can undo commits")
	})
}

func TestWaitEndsWithTheCommitOrTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, commitTime := newModel(1), time.Now().Add(time.Minute)
		m.appendRecord(0, modelRecord{tenantID: "a"})
		m.beforeRead = func() {
			if time.Now().After(commitTime) {
				m.readAndClaim(0)
				m.commitRecords(0)
			}
		}
		tracker := m.newTracker()
		go tracker.Run(t.Context())
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := tracker.WaitForTenant(ctx, "idle")
		require.NoError(t, err)
		_, err = tracker.WaitForTenant(ctx, "a")
		require.ErrorIs(t, err, errUncommitted)
		snapshot, err := tracker.WaitForTenant(t.Context(), "a")
		require.NoError(t, err)
		require.EqualValues(t, 2, snapshot)
	})
}
