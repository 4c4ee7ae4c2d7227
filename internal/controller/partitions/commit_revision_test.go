package partitions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

func TestHorizonHasARevisionFromSoonAfterItsClaims(t *testing.T) {
	f := newExpiryFixture(t)
	f.runTicks(commitMarginTickCount + 2)
	_, revision, err := f.Partitions.ListPositions(t.Context())
	require.NoError(t, err)
	for horizon, err := f.Partitions.ReadClaimHorizon(t.Context()); ; horizon, err = f.Partitions.ReadClaimHorizon(t.Context()) {
		if require.NoError(t, err); horizon.ExpiryRevision > 0 {
			require.Positive(t, horizon.CommitRevision)
			require.LessOrEqual(t, horizon.CommitRevision, revision)
			return
		}
		f.runTicks(1)
	}
}

func TestTickGetsNoCommitRevisionWhileARecordFromBeforeItIsUncommitted(t *testing.T) {
	view := clusterview.NewView(clusterview.ViewContents{Partitions: []clusterview.Partition{{ID: 1, Kind: clusterview.PartitionShared}, {ID: 2, Kind: clusterview.PartitionClaims}}})
	state := expiryState{Ticks: make([]tick, commitMarginTickCount+1), Ends: endPositions{1: {Offset: 5}, 2: {Offset: 9}}}
	for _, step := range []struct{ committedOffset, revision, expected int64 }{{4, 10, 0}, {5, 11, 11}, {6, 12, 11}} {
		state.recordCommits(view, map[uint32]clusterview.Position{1: {Offset: uint64(step.committedOffset)}}, step.revision)
		require.Equal(t, step.expected, state.Ticks[0].CommitRevision)
		require.Zero(t, state.Ticks[1].CommitRevision)
	}
}
