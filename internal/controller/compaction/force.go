package compaction

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// ForceCompaction returns once every row of the index's current snapshot is in the final tier.
func (d *Dispatcher) ForceCompaction(ctx context.Context) error {
	waiter := forceWaiter{snapshot: d.Entries.GetVersion().Snapshot, abandoned: ctx.Done(), result: make(chan error, 1)}
	select {
	case d.forceRequests <- waiter:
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
func (d *Dispatcher) advanceForce(ctx context.Context) {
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
	if now := d.GetTime(); !now.Now.IsZero() {
		request.RecentRevision = now.FindWindowBoundary(planner.Window{Length: d.schedule.HourTierWindow})
	}
	plan := d.policy.PlanForced(d.hideUnavailable(d.Entries.Entries(packmeta.TierWriter, packmeta.TierFinal)), request)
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
