package dedupclient

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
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
	Views clusterview.ViewSource
	Store metastore.PartitionStore
	Queue queue.Client
	// Outages, unless it is nil, makes Claim return [UnverifiedWinner] in place of an error while a winner's partition stays unavailable.
	Outages *OutageTracker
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

// checkWinnersExist returns an error, or sets the winner to UnverifiedWinner, if it may be in a loss that view lacks. PrepareClaims has
// checked the partitions of claims.
func (c CheckedClaimer) checkWinnersExist(ctx context.Context, view *clusterview.View, claims []Claim, winners []Location) error {
	lastOffsets := map[uint32]uint64{}
	for index, winner := range winners {
		if winner.Partition != claims[index].Location.Partition {
			lastOffsets[winner.Partition] = max(lastOffsets[winner.Partition], winner.RemovePointerFlag().Offset)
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
	var group errgroup.Group
	hasOutage := make([]bool, len(ranges))
	for index, r := range ranges {
		if lastOffsets[r.Partition] >= r.Committed.Offset {
			group.Go(func() (err error) {
				hasOutage[index], err = c.Outages.runCheck(ctx, r, func(ctx context.Context) error { return reconcile.CheckClaimedRange(ctx, c.Store, c.Queue, r) })
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("check the uncommitted winner of a claim: %w", err)
	}
	for rangeIndex, r := range ranges {
		if !hasOutage[rangeIndex] {
			continue
		}
		for index, winner := range winners {
			if winner.Partition == r.Partition && winner.RemovePointerFlag().Offset >= r.Committed.Offset {
				winners[index] = UnverifiedWinner
			}
		}
	}
	revision, err := c.Store.GetLossRevision(ctx)
	if err == nil && revision > view.Revision {
		return fmt.Errorf("the view of revision %d lacks the loss of revision %d", view.Revision, revision)
	}
	return err
}
