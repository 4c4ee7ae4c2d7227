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

// Resolver does the I/O of each step of a resolution. It is safe for concurrent use.
type Resolver struct {
	Claimer Claimer
	Views   clusterview.ViewSource
	Store   metastore.PartitionStore
	Queue   queue.Client
	// Outages, unless it is nil, gives [VerdictUnknown] in place of an error while a winner's partition stays unavailable.
	Outages *OutageTracker
	// ListUnreadable returns the unreadable pointers of partitions at a linearizable snapshot, or false.
	ListUnreadable func(ctx context.Context, partitions []uint32) (unreadable map[Location]bool, isListed bool)
}

// Resolve decides claims. If it finds a winner lost, it records that and returns an error, and a later call has a new winner.
func (r Resolver) Resolve(ctx context.Context, scope Scope, claims []Claim) (Outcome, error) {
	state := newResolution(r.Views.GetView(), scope, claims)
	for state.step != stepDone {
		if err := r.runStep(ctx, state); err != nil {
			return Outcome{}, err
		}
	}
	return state.Outcome, nil
}

// Claim implements [Claimer] with the winners of Resolve, for a caller that finds out itself whether a winning pointer is stored.
func (r Resolver) Claim(ctx context.Context, claims []Claim) ([]Location, error) {
	outcome, err := r.Resolve(ctx, Scope{HasRecord: func(Location) bool { return true }}, claims)
	return outcome.Winners, err
}

func (r Resolver) runStep(ctx context.Context, state *resolution) error {
	switch state.step {
	case stepClaim:
		oldest, err := r.Claimer.Claim(ctx, state.pendingClaims)
		if err != nil {
			return err
		}
		return state.applyOldestClaims(oldest)
	case stepReadRanges:
		ranges, err := r.Store.ListClaimedRanges(ctx, state.partitions...)
		if err != nil {
			return err
		}
		state.applyRanges(ranges)
	case stepCheckRanges:
		hasOutage, err := r.checkRanges(ctx, state.uncheckedRanges)
		if err != nil {
			return fmt.Errorf("check the uncommitted winner of a claim: %w", err)
		}
		state.applyOutages(hasOutage)
	case stepReadLossRevision:
		revision, err := r.Store.GetLossRevision(ctx)
		if err != nil {
			return err
		}
		return state.applyLossRevision(revision)
	case stepListUnreadable:
		state.applyUnreadable(r.ListUnreadable(ctx, state.partitions))
	case stepDone:
	}
	return nil
}

func (r Resolver) checkRanges(ctx context.Context, ranges []metastore.ClaimedRange) (hasOutage []bool, err error) {
	var group errgroup.Group
	hasOutage = make([]bool, len(ranges))
	for index, claimed := range ranges {
		group.Go(func() (err error) {
			hasOutage[index], err = r.Outages.runCheck(ctx, claimed, func(ctx context.Context) error { return reconcile.CheckClaimedRange(ctx, r.Store, r.Queue, claimed) })
			return err
		})
	}
	return hasOutage, group.Wait()
}
