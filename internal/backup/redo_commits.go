package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/clock"
)

// selectUnloggedCommits returns, in commit order, the intents of the writers' commits that follow the end of the change log.
//
// Invariant: each queue offset is still committed at most once. A pack is selected only if all of its ranges follow the committed positions.
func (f Finisher) selectUnloggedCommits(ctx context.Context, found *inspection, intents []packmeta.Intent) ([]packmeta.Intent, error) {
	partitions := found.indexDataPartitions()
	var candidates []packmeta.Intent
	for _, intent := range intents {
		if !mayFollowLog(intent, found.revision, partitions) {
			continue
		} else if isIntact, err := f.hasIntactCopy(ctx, intent.Pack); err != nil {
			return nil, err
		} else if isIntact {
			candidates = append(candidates, intent)
		}
	}
	return selectCommits(candidates), nil
}

// indexDataPartitions returns the partitions that have data records, by ID.
func (i *inspection) indexDataPartitions() map[uint32]*partitionState {
	partitions := map[uint32]*partitionState{}
	for index := range i.partitions {
		if p := &i.partitions[index]; p.hasDataRecords() {
			partitions[p.ID] = p
		}
	}
	return partitions
}

// mayFollowLog reports whether the store that was restored at revision could still have applied intent.
func mayFollowLog(intent packmeta.Intent, revision int64, partitions map[uint32]*partitionState) bool {
	lease, _ := packmeta.ParseObjectLease(intent.Pack.Object) // Decoding has checked the name.
	if intent.Pack.Tier != packmeta.TierWriter || len(intent.Advances) == 0 || clusterview.GetRestoreGeneration(lease) != clusterview.GetRestoreGeneration(revision) {
		return false
	}
	return !slices.ContainsFunc(intent.Advances, func(advance packmeta.IntentAdvance) bool {
		p := partitions[advance.Partition]
		return p == nil || advance.OwnerEpoch < p.OwnerEpoch || advance.Previous.Offset < p.committed.Offset
	})
}

// selectCommits returns, in commit order, the candidates that no other one shows to have lost its commit. A writer reads the committed
// position before it encodes, so a later pack that starts inside the range of an earlier one has replaced it.
func selectCommits(candidates []packmeta.Intent) (selected []packmeta.Intent) {
	firstOffsets := map[uint32]map[uint64]uint64{} // By partition and epoch.
	for _, intent := range candidates {
		for _, advance := range intent.Advances {
			if firstOffsets[advance.Partition] == nil {
				firstOffsets[advance.Partition] = map[uint64]uint64{}
			}
			if first, exists := firstOffsets[advance.Partition][advance.OwnerEpoch]; !exists || advance.Previous.Offset < first {
				firstOffsets[advance.Partition][advance.OwnerEpoch] = advance.Previous.Offset
			}
		}
	}
	nextOffsets := map[uint32]uint64{}
	isReplaced := func(advance packmeta.IntentAdvance) bool {
		for epoch, first := range firstOffsets[advance.Partition] {
			if epoch > advance.OwnerEpoch && first < advance.Next.Offset {
				return true
			}
		}
		next, hasNext := nextOffsets[advance.Partition]
		return hasNext && next < advance.Next.Offset
	}
	slices.SortFunc(candidates, func(a, b packmeta.Intent) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Sequence, b.Sequence))
	})
	for _, intent := range slices.Backward(candidates) {
		if !slices.ContainsFunc(intent.Advances, isReplaced) {
			selected = append(selected, intent)
			for _, advance := range intent.Advances {
				nextOffsets[advance.Partition] = advance.Previous.Offset
			}
		}
	}
	slices.Reverse(selected)
	return selected
}

// findSkippedRanges returns the ranges between committed and intent, whose commits had no pack or a lost one. canApply is false if
// the queue may have records of one, which a writer must commit first.
func findSkippedRanges(intent packmeta.Intent, partitions map[uint32]*partitionState, committed map[uint32]clusterview.Position) (skipped []clusterview.Loss, canApply bool) {
	for _, advance := range intent.Advances {
		switch p, position := partitions[advance.Partition], committed[advance.Partition]; {
		case clusterview.Position(advance.Previous) == position:
		case advance.Previous.Offset > position.Offset && (p.hasDiverged || p.status.End.Offset <= position.Offset):
			skipped = append(skipped, clusterview.Loss{Partition: p.ID, StartOffset: position.Offset, EndOffset: advance.Previous.Offset, Time: clock.Now()})
		default:
			return nil, false
		}
	}
	return skipped, true
}
