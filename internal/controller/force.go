package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/retry"
)

const (
	// positionPollInterval paces the reads of committed positions while a forced compaction waits for the writers.
	positionPollInterval = 100 * time.Millisecond
	statusConcurrency    = 64
)

// forceCompaction returns once every record that the queue has acknowledged is in the final tier.
func (t *term) forceCompaction(ctx context.Context) error {
	if err := t.waitForWriters(ctx); err != nil {
		return fmt.Errorf("wait for the writers: %w", err)
	}
	if err := t.Entries.Sync(ctx); err != nil {
		return err
	}
	waiter := forceWaiter{snapshot: t.Entries.GetVersion().Snapshot, abandoned: ctx.Done(), result: make(chan error, 1)}
	select {
	case t.dispatcher.forceRequests <- waiter:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-waiter.result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitForWriters waits until the current end offset of every data partition is committed.
func (t *term) waitForWriters(ctx context.Context) error {
	endOffsets, err := t.readEndOffsets(ctx)
	if err != nil {
		return err
	}
	for {
		positions, _, err := t.Store.ListPositions(ctx)
		if err != nil {
			return err
		}
		view := t.Views.GetView()
		maps.DeleteFunc(endOffsets, func(id uint32, endOffset uint64) bool {
			return positions[id].Offset >= endOffset || view.IsPartitionDeleted(id)
		})
		if len(endOffsets) == 0 {
			return nil
		}
		if !retry.Sleep(ctx, positionPollInterval) {
			return ctx.Err()
		}
	}
}

func (t *term) readEndOffsets(ctx context.Context) (map[uint32]uint64, error) {
	view, err := t.Views.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex // guards endOffsets
	endOffsets := map[uint32]uint64{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(statusConcurrency)
	for _, partition := range view.Partitions {
		if partition.Kind == metastore.PartitionClaims || partition.State == metastore.PartitionCreating {
			continue
		}
		group.Go(func() error {
			status, err := t.Queue.Status(ctx, partition.ID)
			if errors.Is(err, queue.ErrDeleted) {
				return nil // A partition is deleted only after a commit has covered its seal.
			} else if err != nil {
				return fmt.Errorf("read the end offset of partition %d: %w", partition.ID, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			endOffsets[partition.ID] = status.End.Offset
			return nil
		})
	}
	return endOffsets, group.Wait()
}

// forceWaiter is a request that every row of snapshot be in the final tier.
type forceWaiter struct {
	snapshot  int64
	abandoned <-chan struct{}
	result    chan error
}

func (w forceWaiter) isAbandoned() bool {
	select {
	case <-w.abandoned:
		return true
	default:
		return false
	}
}

// forceState serves forced compactions in rounds. Requests that arrive during a round share the next one, so a stream
// of requests starves none of them.
type forceState struct {
	current, next []forceWaiter
	// snapshot is the newest of the current round.
	snapshot  int64
	isPlanned bool
}

func (f *forceState) isActive() bool { return len(f.current)+len(f.next) > 0 }

// isAwaitingPlan reports whether regular planning would take inputs that the round is about to plan.
func (f *forceState) isAwaitingPlan() bool { return len(f.current) > 0 && !f.isPlanned }

// advanceForce plans the current round whenever no job holds rows of its snapshot, until the plan is empty.
func (d *dispatcher) advanceForce(ctx context.Context) {
	f := &d.force
	f.current = slices.DeleteFunc(f.current, forceWaiter.isAbandoned)
	if len(f.current) == 0 {
		if len(f.next) == 0 {
			return
		}
		*f = forceState{current: f.next}
		for _, waiter := range f.current {
			f.snapshot = max(f.snapshot, waiter.snapshot)
		}
		// Their inputs go straight to the final tier instead.
		d.queue.dropWaitingJobs()
		clear(d.skipped)
	}
	if d.queue.hasInputUpTo(f.snapshot) {
		return
	}
	request := planner.ForceRequest{Snapshot: f.snapshot, RecentRevision: f.snapshot, Parallelism: forcedJobsPerCompactor * len(d.listCompactors())}
	if now := d.clock.getTime(); !now.now.IsZero() {
		request.RecentRevision = now.findRevision(now.now.Truncate(planner.HourTierWindow.Length))
	}
	plan := d.policy.PlanForced(d.hideUnavailable(d.Entries.Entries(metastore.TierWriter, metastore.TierFinal)), request)
	if f.isPlanned = true; len(plan.Jobs)+len(plan.Promotions) > 0 {
		d.addPlan(ctx, plan, 0)
		return
	}
	var err error
	for _, input := range d.skipped {
		err = apierror.New(apierror.Corrupt, "corrupt_file", "compaction finished except for %d files with no intact copy, such as: %s", len(d.skipped), input.reason)
		break
	}
	for _, waiter := range f.current {
		waiter.result <- err
	}
	f.current = nil
}
