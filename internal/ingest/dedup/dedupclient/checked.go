package dedupclient

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/reconcile"
	"github.com/zorvane/zorvane/internal/queue"
)

// PrepareClaims raises the claimed positions over advances. It must precede the claims of their records.
func PrepareClaims(ctx context.Context, store metastore.PartitionStore, queueClient queue.Client, advances []metastore.Advance) error {
	startOffsets := make(map[uint32]uint64, len(advances))
	for _, advance := range advances {
		startOffsets[advance.Partition] = advance.Previous.Offset
	}
	ranges, err := store.ListClaimedRanges(ctx, slices.Collect(maps.Keys(startOffsets))...)
	if err != nil {
		return err
	}
	for _, r := range ranges {
		if r.Claimed.Offset > startOffsets[r.Partition] { // An earlier pipeline has read further, possibly in another history.
			if err := reconcile.CheckClaimedRange(ctx, store, queueClient, r); err != nil {
				return err
			}
		}
	}
	return store.RaiseClaimedPositions(ctx, advances)
}

// CheckedClaimer returns only winners that were committed, or in the queue, after the copies were read.
type CheckedClaimer struct {
	Claimer Claimer
	// Views is the source from which Claimer reads the losses.
	Views metastore.ViewSource
	Store metastore.PartitionStore
	Queue queue.Client
}

// Claim implements [Claimer]. If it finds a winner lost, it records that and returns an error, and a later call has a new winner.
func (c CheckedClaimer) Claim(ctx context.Context, claims []Claim) ([]Location, error) {
	view := c.Views.GetView()
	winners, err := c.Claimer.Claim(ctx, claims)
	if err != nil {
		return nil, err
	}
	return winners, c.checkWinnersExist(ctx, view, claims, winners)
}

// checkWinnersExist returns an error if a winner may be in a loss that view lacks. PrepareClaims has checked the partitions of claims.
func (c CheckedClaimer) checkWinnersExist(ctx context.Context, view *metastore.View, claims []Claim, winners []Location) error {
	lastOffsets := map[uint32]uint64{}
	for index, winner := range winners {
		if winner.Partition != claims[index].Location.Partition {
			lastOffsets[winner.Partition] = max(lastOffsets[winner.Partition], winner.Offset)
		}
	}
	for _, claim := range claims {
		delete(lastOffsets, claim.Location.Partition)
	}
	if len(lastOffsets) == 0 {
		return nil
	}
	ranges, err := c.Store.ListClaimedRanges(ctx, slices.Collect(maps.Keys(lastOffsets))...)
	if err != nil {
		return err
	}
	for _, r := range ranges {
		if lastOffsets[r.Partition] >= r.Committed.Offset {
			if err := reconcile.CheckClaimedRange(ctx, c.Store, c.Queue, r); err != nil {
				return fmt.Errorf("check the uncommitted winner of a claim: %w", err)
			}
		}
	}
	revision, err := c.Store.GetLossRevision(ctx)
	if err == nil && revision > view.Revision {
		return fmt.Errorf("the view of revision %d lacks the loss of revision %d", view.Revision, revision)
	}
	return err
}
