package dedupclient

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
)

type ownerEpochsKey struct{}

// WithOwnerEpochs returns the context for the claims of uncommitted records. ownerEpochs has the epoch in which each partition is read.
func WithOwnerEpochs(ctx context.Context, ownerEpochs map[uint32]uint64) context.Context {
	return context.WithValue(ctx, ownerEpochsKey{}, ownerEpochs)
}

// Claim returns the winning location of each claim's request. A call can be repeated, by any writer, and gives the same
// winners until the claims expire or the winner is lost.
func (c *Client) Claim(ctx context.Context, claims []Claim) ([]Location, error) {
	return c.findWinners(ctx, c.views.GetView(), claims, 0)
}

// findWinners disregards the losses before firstLossIndex.
//
// A winner that was lost before its commit would suppress every retry. So if the winning location is in a loss, all copies compete
// again under a derived ID, even a copy that has that location now. Only a later loss can void the result, or a
// skipped range: a restore can undo several losses, and does not know their order.
func (c *Client) findWinners(ctx context.Context, view *clusterview.View, claims []Claim, firstLossIndex int) ([]Location, error) {
	winners, err := c.findOldestClaims(ctx, claims)
	if err != nil || len(view.Losses) == 0 {
		return winners, err
	}
	indexesByLoss := map[int][]int{}
	for index, winner := range winners {
		winner = winner.RemovePointerFlag()
		if lossIndex, isLost := view.FindLoss(firstLossIndex, winner.Partition, winner.Offset); isLost {
			indexesByLoss[lossIndex] = append(indexesByLoss[lossIndex], index)
		} else if firstLossIndex > 0 && winner != claims[index].Location.RemovePointerFlag() && view.IsRecordSkipped(winner.Partition, winner.Offset) {
			// The comparison of the locations ends the recursion if a rollback of the queue has reused a skipped offset.
			indexesByLoss[firstLossIndex-1] = append(indexesByLoss[firstLossIndex-1], index)
		}
	}
	for lossIndex, indexes := range indexesByLoss {
		if err := checkOwnerEpochs(ctx, view); err != nil {
			return nil, err
		}
		repeated := make([]Claim, len(indexes))
		for position, index := range indexes {
			hash := sha256.Sum256(claims[index].RequestID[:])
			repeated[position] = Claim{RequestID: [16]byte(hash[:]), Location: claims[index].Location}
		}
		successors, err := c.findWinners(ctx, view, repeated, lossIndex+1)
		if err != nil {
			return nil, err
		}
		for position, index := range indexes {
			winners[index] = successors[position]
		}
	}
	return winners, nil
}

// checkOwnerEpochs keeps a writer that has read its records before a loss from claiming them after it. Each loss starts a new epoch.
func checkOwnerEpochs(ctx context.Context, view *clusterview.View) error {
	ownerEpochs, _ := ctx.Value(ownerEpochsKey{}).(map[uint32]uint64)
	for id, ownerEpoch := range ownerEpochs {
		if partition, _ := view.GetPartition(id); partition.OwnerEpoch != ownerEpoch {
			return fmt.Errorf("%w: partition %d has epoch %d: expected %d", metaapi.ErrFenced, id, partition.OwnerEpoch, ownerEpoch)
		}
	}
	return nil
}
