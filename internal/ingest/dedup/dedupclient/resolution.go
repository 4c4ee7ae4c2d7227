package dedupclient

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// Verdict is what a claim means for the copy that made it.
//
// Invariant: a copy is dropped only for a winner whose bytes were in the queue or in a committed pack after that copy was read. The payload of a
// pointer is in neither, and can be lost after its claim.
type Verdict uint8

// The verdicts. Those that defer a copy ascend by precedence.
const (
	VerdictWon Verdict = iota
	VerdictLost
	// VerdictUnknown defers the copy. The winner is in an unavailable partition, is not committed during a replay, or no catalog has said what
	// became of it.
	VerdictUnknown
	// VerdictPointerUncommitted defers the copy, unless it is the same payload.
	VerdictPointerUncommitted
	// VerdictPointerUnreadable defers the copy to an exclusive replay, in which it is VerdictWon.
	VerdictPointerUnreadable
)

// IsDeferred reports whether the copy must be neither dropped nor stored until it has claimed again.
func (v Verdict) IsDeferred() bool { return v >= VerdictUnknown }

// Scope is the situation of the copies that claim.
type Scope struct {
	// OwnerEpochs has the epoch in which each partition with uncommitted copies is read.
	OwnerEpochs map[uint32]uint64
	// HasRecord, unless it is nil, reports whether the caller holds the intact record of a pointer, and commits it no later than the copies.
	HasRecord func(Location) bool
	// IsReplay is set if the copies are quarantined. Waits for ingest take their removal for the commit of their events, so none is dropped
	// for an uncommitted winner.
	IsReplay bool
	// IsExclusive is set in the one replay of a tenant that may take the place of an unreadable pointer.
	IsExclusive bool
}

// Outcome is the result of a resolution. Its slices are parallel to the claims.
type Outcome struct {
	// Winners have no pointer flag.
	Winners  []Location
	Verdicts []Verdict
}

// step is the fact that a resolution needs next. The steps ascend, and only stepClaim repeats.
type step uint8

const (
	// stepClaim needs the oldest claim for each of pendingClaims.
	stepClaim step = iota
	// stepReadRanges needs the claimed ranges of partitions.
	stepReadRanges
	// stepCheckRanges needs to know whether the queue has each of uncheckedRanges.
	stepCheckRanges
	// stepReadLossRevision needs the revision of the last loss.
	stepReadLossRevision
	// stepListUnreadable needs the unreadable pointers of partitions.
	stepListUnreadable
	stepDone
)

// resolution decides claims from facts that [Resolver] supplies in the order of its steps. It does no I/O, and reads no clock. Each fact must be
// read after the previous one. After an error, the caller starts another resolution, which gives the same winners unless one is lost or has expired.
type resolution struct {
	Outcome
	step   step
	view   *clusterview.View
	scope  Scope
	claims []Claim

	// pendingClaims have no winner yet. retries is parallel to it, or nil in the first round, which has all claims.
	pendingClaims []Claim
	retries       []claimRetry
	// partitions is the argument of stepReadRanges and stepListUnreadable.
	partitions []uint32
	// foreignOffsets has the last winning offset in each partition that has no uncommitted copy. [PrepareClaims] has checked the others.
	foreignOffsets  map[uint32]uint64
	uncheckedRanges []metastore.ClaimedRange
	// pointerIndexes are the claims that have lost to a pointer, and are not decided yet.
	pointerIndexes []int
}

// claimRetry is a claim whose winners so far were lost. It disregards the losses before firstLossIndex.
type claimRetry struct{ claimIndex, firstLossIndex int }

func newResolution(view *clusterview.View, scope Scope, claims []Claim) *resolution {
	outcome := Outcome{Winners: make([]Location, len(claims)), Verdicts: make([]Verdict, len(claims))}
	return &resolution{Outcome: outcome, view: view, scope: scope, claims: claims, pendingClaims: claims}
}

// applyOldestClaims completes stepClaim.
//
// A winner that was lost before its commit would suppress every retry. So if the winning location is in a loss, all copies compete
// again under a derived ID, even a copy that has that location now. Only a later loss can void the result, or a
// skipped range: a restore can undo several losses, and does not know their order.
func (r *resolution) applyOldestClaims(oldest []Location) error {
	var repeated []Claim
	var retries []claimRetry
	for position, flagged := range oldest {
		retry := claimRetry{claimIndex: position}
		if r.retries != nil {
			retry = r.retries[position]
		}
		winner, own := flagged.RemovePointerFlag(), r.pendingClaims[position].Location
		isOwn := winner == own.RemovePointerFlag()
		lossIndex, isLost := r.view.FindLoss(retry.firstLossIndex, winner.Partition, winner.Offset)
		if isLost {
			retry.firstLossIndex = lossIndex + 1
		}
		// The comparison of the locations ends the rounds if a rollback of the queue has reused a skipped offset.
		if isLost || retry.firstLossIndex > 0 && !isOwn && r.view.IsRecordSkipped(winner.Partition, winner.Offset) {
			hash := sha256.Sum256(r.pendingClaims[position].RequestID[:])
			repeated, retries = append(repeated, Claim{RequestID: [16]byte(hash[:]), Location: own}), append(retries, retry)
			continue
		}
		if r.Winners[retry.claimIndex] = winner; isOwn {
			continue
		}
		r.Verdicts[retry.claimIndex] = VerdictLost
		if flagged.HasPointerFlag() && (r.scope.HasRecord == nil || !r.scope.HasRecord(winner)) {
			r.pointerIndexes = append(r.pointerIndexes, retry.claimIndex)
		}
	}
	if r.pendingClaims, r.retries = repeated, retries; len(repeated) > 0 {
		return r.checkOwnerEpochs()
	}
	r.selectPartitions()
	return nil
}

// checkOwnerEpochs keeps a writer that has read its records before a loss from claiming them after it. Each loss starts a new epoch.
func (r *resolution) checkOwnerEpochs() error {
	for id, ownerEpoch := range r.scope.OwnerEpochs {
		if partition, _ := r.view.GetPartition(id); partition.OwnerEpoch != ownerEpoch {
			return fmt.Errorf("%w: partition %d has epoch %d: expected %d", metaapi.ErrFenced, id, partition.OwnerEpoch, ownerEpoch)
		}
	}
	return nil
}

// selectPartitions follows the last round of claims.
func (r *resolution) selectPartitions() {
	r.foreignOffsets = map[uint32]uint64{}
	for index, winner := range r.Winners {
		if winner.Partition != r.claims[index].Location.Partition || r.scope.IsReplay && r.Verdicts[index] == VerdictLost {
			r.foreignOffsets[winner.Partition] = max(r.foreignOffsets[winner.Partition], winner.Offset)
		}
	}
	for index := 0; !r.scope.IsReplay && len(r.foreignOffsets) > 0 && index < len(r.claims); index++ {
		delete(r.foreignOffsets, r.claims[index].Location.Partition)
	}
	r.requestPartitions(stepReadRanges, slices.Collect(maps.Keys(r.foreignOffsets)))
}

// requestPartitions goes to next, with partitions and those of the undecided pointers. Without any, the resolution is done.
func (r *resolution) requestPartitions(next step, partitions []uint32) {
	for _, index := range r.pointerIndexes {
		partitions = append(partitions, r.Winners[index].Partition)
	}
	slices.Sort(partitions)
	if r.step, r.partitions = next, slices.Compact(partitions); len(partitions) == 0 {
		r.step = stepDone
	}
}

// applyRanges completes stepReadRanges. A partition without a range is deleted, and was committed to its end.
func (r *resolution) applyRanges(ranges []metastore.ClaimedRange) {
	committedOffsets := map[uint32]uint64{}
	for _, claimed := range ranges {
		committedOffsets[claimed.Partition] = claimed.Committed.Offset
		if lastOffset, isForeign := r.foreignOffsets[claimed.Partition]; isForeign && lastOffset >= claimed.Committed.Offset {
			r.uncheckedRanges = append(r.uncheckedRanges, claimed)
		}
	}
	isUncommitted := func(winner Location) bool {
		committedOffset, exists := committedOffsets[winner.Partition]
		return exists && winner.Offset >= committedOffset
	}
	for index := 0; r.scope.IsReplay && index < len(r.Winners); index++ {
		if r.Verdicts[index] == VerdictLost && isUncommitted(r.Winners[index]) {
			r.Verdicts[index] = VerdictUnknown
		}
	}
	r.pointerIndexes = slices.DeleteFunc(r.pointerIndexes, func(index int) bool {
		if isUncommitted(r.Winners[index]) {
			r.Verdicts[index] = VerdictPointerUncommitted
		}
		return r.Verdicts[index] == VerdictPointerUncommitted
	})
	switch {
	case len(r.uncheckedRanges) > 0:
		r.step = stepCheckRanges
	case len(r.foreignOffsets) > 0:
		r.step = stepReadLossRevision
	default:
		r.requestPartitions(stepListUnreadable, nil)
	}
}

// applyOutages completes stepCheckRanges. hasOutage is parallel to uncheckedRanges, and the queue has each of the other ranges.
func (r *resolution) applyOutages(hasOutage []bool) {
	for rangeIndex, claimed := range r.uncheckedRanges {
		for index := 0; hasOutage[rangeIndex] && index < len(r.Winners); index++ {
			if winner := r.Winners[index]; winner.Partition == claimed.Partition && winner.Offset >= claimed.Committed.Offset {
				r.Verdicts[index] = VerdictUnknown
			}
		}
	}
	r.step = stepReadLossRevision
}

// applyLossRevision completes stepReadLossRevision. A winner may be in a loss that the view lacks, even if its offset is committed again.
func (r *resolution) applyLossRevision(revision int64) error {
	if revision > r.view.Revision {
		return fmt.Errorf("the view of revision %d lacks the loss of revision %d", r.view.Revision, revision)
	}
	r.requestPartitions(stepListUnreadable, nil)
	return nil
}

// applyUnreadable completes stepListUnreadable. The listing follows the committed positions, so it has each committed pointer that is unreadable.
// isListed is false if no catalog has answered.
func (r *resolution) applyUnreadable(unreadable map[Location]bool, isListed bool) {
	for _, index := range r.pointerIndexes {
		switch {
		case !isListed:
			r.Verdicts[index] = VerdictUnknown
		case unreadable[r.Winners[index]] && r.scope.IsExclusive:
			r.Verdicts[index] = VerdictWon
		case unreadable[r.Winners[index]]:
			r.Verdicts[index] = VerdictPointerUnreadable
		}
	}
	r.step = stepDone
}
