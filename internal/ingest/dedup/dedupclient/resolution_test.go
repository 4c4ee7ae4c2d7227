package dedupclient

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// modelCluster has the facts that a resolution asks for.
type modelCluster struct {
	oldestClaims map[[16]byte]Location
	// committedOffsets lacks the deleted partitions.
	committedOffsets map[uint32]uint64
	unavailable      []uint32
	losses           []clusterview.Loss
	lossRevision     int64
	unreadable       map[Location]bool
	isCatalogDown    bool
	// steps are those of the last resolution.
	steps []step
}

const modelViewRevision = 10

func (m *modelCluster) resolveClaims(scope Scope, claims ...Claim) (outcome Outcome, err error) {
	state := newResolution(clusterview.NewView(clusterview.ViewContents{Revision: modelViewRevision, Losses: m.losses}), scope, claims)
	for m.steps = nil; err == nil && state.step != stepDone; {
		switch m.steps = append(m.steps, state.step); state.step {
		case stepClaim:
			var oldest []Location
			for _, claim := range state.pendingClaims {
				if _, exists := m.oldestClaims[claim.RequestID]; !exists {
					m.oldestClaims[claim.RequestID] = claim.Location
				}
				oldest = append(oldest, m.oldestClaims[claim.RequestID])
			}
			err = state.applyOldestClaims(oldest)
		case stepReadRanges:
			var ranges []metastore.ClaimedRange
			for _, partition := range state.partitions {
				if offset, exists := m.committedOffsets[partition]; exists {
					ranges = append(ranges, metastore.ClaimedRange{Partition: partition, Committed: clusterview.Position{Offset: offset}})
				}
			}
			state.applyRanges(ranges)
		case stepCheckRanges:
			var hasOutage []bool
			for _, claimed := range state.uncheckedRanges {
				hasOutage = append(hasOutage, slices.Contains(m.unavailable, claimed.Partition))
			}
			state.applyOutages(hasOutage)
		case stepReadLossRevision:
			err = state.applyLossRevision(m.lossRevision)
		case stepListUnreadable:
			state.applyUnreadable(m.unreadable, !m.isCatalogDown)
		case stepDone:
		}
	}
	return state.Outcome, err
}

func TestResolutionDropsACopyOnlyForAWinnerThatIsKnownToExist(t *testing.T) {
	t.Parallel()
	// Offsets below 5 are committed. Partition 3 has no quorum, and partition 4 is deleted.
	own, unreadable := Location{1, 9}, Location{2, 1}
	checkedSteps, committedSteps := []step{stepReadRanges, stepCheckRanges, stepReadLossRevision}, []step{stepReadRanges, stepReadLossRevision}
	listedSteps := append(slices.Clone(committedSteps), stepListUnreadable)
	for name, test := range map[string]struct {
		winner          Location
		scope           Scope
		isCatalogDown   bool
		expectedVerdict Verdict
		expectedSteps   []step
	}{
		"own claim":                       {winner: own, expectedVerdict: VerdictWon},
		"own claim as a pointer":          {winner: own.AddPointerFlag(), expectedVerdict: VerdictWon},
		"same partition":                  {winner: Location{1, 8}, expectedVerdict: VerdictLost},
		"committed":                       {winner: Location{2, 4}, expectedVerdict: VerdictLost, expectedSteps: committedSteps},
		"uncommitted":                     {winner: Location{2, 5}, expectedVerdict: VerdictLost, expectedSteps: checkedSteps},
		"committed without quorum":        {winner: Location{3, 4}, expectedVerdict: VerdictLost, expectedSteps: committedSteps},
		"uncommitted without quorum":      {winner: Location{3, 5}, expectedVerdict: VerdictUnknown, expectedSteps: checkedSteps},
		"own claim in a replay":           {winner: own, scope: Scope{IsReplay: true}, expectedVerdict: VerdictWon},
		"committed in a replay":           {winner: Location{1, 4}, scope: Scope{IsReplay: true}, expectedVerdict: VerdictLost, expectedSteps: committedSteps},
		"uncommitted in a replay":         {winner: Location{2, 5}, scope: Scope{IsReplay: true}, expectedVerdict: VerdictUnknown, expectedSteps: checkedSteps},
		"same partition in a replay":      {winner: Location{1, 8}, scope: Scope{IsReplay: true}, expectedVerdict: VerdictUnknown, expectedSteps: checkedSteps},
		"deleted partition":               {winner: Location{4, 7}, expectedVerdict: VerdictLost, expectedSteps: committedSteps},
		"pointer that the caller holds":   {winner: Location{1, 8}.AddPointerFlag(), scope: Scope{HasRecord: func(l Location) bool { return l == Location{1, 8} }}, expectedVerdict: VerdictLost},
		"pointer in the same partition":   {winner: Location{1, 8}.AddPointerFlag(), expectedVerdict: VerdictPointerUncommitted, expectedSteps: []step{stepReadRanges}},
		"uncommitted pointer":             {winner: Location{2, 5}.AddPointerFlag(), expectedVerdict: VerdictPointerUncommitted, expectedSteps: checkedSteps},
		"pointer without quorum":          {winner: Location{3, 5}.AddPointerFlag(), expectedVerdict: VerdictUnknown, expectedSteps: checkedSteps},
		"stored pointer":                  {winner: Location{2, 4}.AddPointerFlag(), expectedVerdict: VerdictLost, expectedSteps: listedSteps},
		"pointer in a deleted partition":  {winner: Location{4, 7}.AddPointerFlag(), expectedVerdict: VerdictLost, expectedSteps: listedSteps},
		"pointer without a catalog":       {winner: Location{2, 4}.AddPointerFlag(), isCatalogDown: true, expectedVerdict: VerdictUnknown, expectedSteps: listedSteps},
		"unreadable pointer":              {winner: unreadable.AddPointerFlag(), expectedVerdict: VerdictPointerUnreadable, expectedSteps: listedSteps},
		"unreadable in exclusive replay":  {winner: unreadable.AddPointerFlag(), scope: Scope{IsExclusive: true}, expectedVerdict: VerdictWon, expectedSteps: listedSteps},
		"exclusive replay and no catalog": {winner: unreadable.AddPointerFlag(), scope: Scope{IsExclusive: true}, isCatalogDown: true, expectedVerdict: VerdictUnknown, expectedSteps: listedSteps},
	} {
		m := modelCluster{
			oldestClaims: map[[16]byte]Location{{}: test.winner}, committedOffsets: map[uint32]uint64{1: 5, 2: 5, 3: 5}, unavailable: []uint32{3},
			lossRevision: modelViewRevision, unreadable: map[Location]bool{unreadable: true}, isCatalogDown: test.isCatalogDown,
		}
		outcome, err := m.resolveClaims(test.scope, Claim{Location: own}, Claim{RequestID: [16]byte{1}, Location: own})
		require.NoError(t, err, name)
		require.Equal(t, Outcome{[]Location{test.winner.RemovePointerFlag(), own}, []Verdict{test.expectedVerdict, VerdictWon}}, outcome, name)
		require.Equal(t, append([]step{stepClaim}, test.expectedSteps...), m.steps, name)
	}
}

func TestResolutionFailsWithAViewOrAnEpochFromBeforeALoss(t *testing.T) {
	t.Parallel()
	m := modelCluster{oldestClaims: map[[16]byte]Location{{}: {2, 0}}, lossRevision: modelViewRevision + 1}
	_, err := m.resolveClaims(Scope{}, Claim{Location: Location{1, 0}})
	require.ErrorContains(t, err, "lacks the loss")

	m.losses = []clusterview.Loss{{Partition: 2, EndOffset: clusterview.UnboundedOffset}}
	_, err = m.resolveClaims(Scope{OwnerEpochs: map[uint32]uint64{2: 7}}, Claim{Location: Location{2, 0}})
	require.ErrorIs(t, err, metaapi.ErrFenced)
	require.Len(t, m.oldestClaims, 1, "the stale copy has not claimed the derived ID")
}

// Partitions lose their uncommitted records, and reuse those offsets. Copies claim in any order and grouping.
func TestOneSurvivingCopyOfEachRequestWinsAfterAnyLosses(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const partitionCount = 3
		m := modelCluster{oldestClaims: map[[16]byte]Location{}, committedOffsets: map[uint32]uint64{0: 0, 1: 0, 2: 0}}
		var partitions [partitionCount][]Claim
		partitionIDs := rapid.Uint32Range(0, partitionCount-1)
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				id := partitionIDs.Draw(t, "partition")
				partitions[id] = append(partitions[id], Claim{[16]byte{rapid.ByteMax(2).Draw(t, "request")}, Location{id, uint64(len(partitions[id]))}})
			},
			"claim": func(t *rapid.T) {
				copies := rapid.Permutation(slices.Concat(partitions[:]...)).Draw(t, "copies")
				_, err := m.resolveClaims(Scope{}, copies[:rapid.IntRange(0, len(copies)).Draw(t, "count")]...)
				require.NoError(t, err)
			},
			"lose": func(t *rapid.T) {
				id := partitionIDs.Draw(t, "partition")
				partitions[id] = partitions[id][:rapid.IntRange(0, len(partitions[id])).Draw(t, "surviving count")]
				m.losses = append(m.losses, clusterview.Loss{Partition: id, EndOffset: clusterview.UnboundedOffset})
			},
		})
		winnerCounts := map[[16]byte]int{}
		for _, claim := range slices.Concat(partitions[:]...) {
			outcome, err := m.resolveClaims(Scope{}, claim)
			require.NoError(t, err)
			winner := outcome.Winners[0]
			require.Less(t, int(winner.Offset), len(partitions[winner.Partition]))
			require.Equal(t, claim.RequestID, partitions[winner.Partition][winner.Offset].RequestID)
			if winnerCounts[claim.RequestID] += 0; outcome.Verdicts[0] == VerdictWon {
				winnerCounts[claim.RequestID]++
			}
		}
		for id, count := range winnerCounts {
			require.Equal(t, 1, count, "request %d", id[0])
		}
	})
}
