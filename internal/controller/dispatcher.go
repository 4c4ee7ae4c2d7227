package controller

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/compactor"
	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/metastore"
)

const (
	// jobsPerCompactor bounds the jobs in flight to one compactor. It queues those that its memory does not admit.
	jobsPerCompactor = 8
	// forcedJobsPerCompactor splits a forced compaction, so that one job's reads overlap another's merges.
	forcedJobsPerCompactor = 2
	// plansPerWriterWindow is how often regular work is planned within Config.WriterWindow.
	plansPerWriterWindow = 4
	// pacingFraction is the part of Config.WriterWindow over which the jobs of a regular plan start. Started at once, they
	// saturate the object store and invalidate every tenant's cached results in the same seconds.
	pacingFraction = 0.9
	// failedCompactorDelay is how long a compactor gets no job after one failed.
	failedCompactorDelay = time.Second
	// skippedInputDelay is how long an input with no intact copy is left out of plans.
	skippedInputDelay = 10 * time.Minute
)

// dispatcher plans compaction, runs the jobs on compactors and commits their results. One goroutine owns its state.
//
// Invariant: a segment is an input of at most one job in the queue. That only avoids wasted work. Correctness rests on
// the swap, which replaces live inputs only.
type dispatcher struct {
	*term
	policy planner.Policy
	queue  *jobQueue
	// skipped holds the inputs that a compactor could not read.
	skipped map[itemKey]skippedInput
	// avoidUntil maps the name of a compactor that failed to the time of its next job.
	avoidUntil map[string]time.Time
	// writerBoundary is the snapshot at the end of the last writer window.
	writerBoundary int64
	force          forceState

	outcomes       chan jobOutcome
	forceRequests  chan forceWaiter
	repackRequests chan []string
	jobs           sync.WaitGroup
}

type skippedInput struct {
	reason  string
	retryAt time.Time
}

type jobOutcome struct {
	job     *queuedJob
	skipped []compactor.SkippedInput
	err     error
}

func newDispatcher(t *term) *dispatcher {
	return &dispatcher{
		term: t, policy: planner.DefaultPolicy(), queue: newJobQueue(),
		skipped: map[itemKey]skippedInput{}, avoidUntil: map[string]time.Time{},
		outcomes: make(chan jobOutcome), forceRequests: make(chan forceWaiter), repackRequests: make(chan []string, 1),
	}
}

// requestRepack asks for the live segments of objects to be copied to new packs. It drops the request if one is waiting.
func (d *dispatcher) requestRepack(objects []string) {
	if len(objects) > 0 {
		select {
		case d.repackRequests <- objects:
		default:
		}
	}
}

func (d *dispatcher) run(ctx context.Context) {
	defer d.jobs.Wait()
	planTicker := time.NewTicker(d.WriterWindow / plansPerWriterWindow)
	defer planTicker.Stop()
	for tickCount := 1; ; {
		d.advanceForce(ctx)
		d.startJobs(ctx)
		d.metrics.queuedJobs.Set(float64(len(d.queue.jobs)))
		d.metrics.skippedInputs.Set(float64(len(d.skipped)))
		// Without an outcome, a job can become ready only by the passing of a delay or by a new compactor.
		var retry <-chan time.Time
		if d.queue.hasWaitingJob() || d.force.isActive() {
			retry = time.After(retryDelay)
		}
		select {
		case <-ctx.Done():
			return
		case <-retry:
		case outcome := <-d.outcomes:
			d.finishJob(outcome)
		case waiter := <-d.forceRequests:
			d.force.next = append(d.force.next, waiter)
		case objects := <-d.repackRequests:
			d.planRepack(ctx, objects)
		case <-planTicker.C:
			if tickCount++; tickCount%plansPerWriterWindow == 1 {
				d.writerBoundary = d.Entries.GetVersion().Snapshot
			}
			d.planDue(ctx)
		}
	}
}

func (d *dispatcher) planDue(ctx context.Context) {
	maps.DeleteFunc(d.skipped, func(_ itemKey, input skippedInput) bool { return time.Now().After(input.retryAt) })
	if d.force.isAwaitingPlan() {
		return
	}
	now := d.clock.getTime()
	boundaries := planner.Boundaries{
		metastore.TierWriter: d.writerBoundary,
		metastore.TierMinute: now.findRevision(planner.MinuteTierWindow.FindLastEnd(now.now)),
		metastore.TierHour:   now.findRevision(planner.HourTierWindow.FindLastEnd(now.now)),
	}
	entries := d.Entries.Entries(metastore.TierWriter, metastore.TierHour)
	d.addPlan(ctx, d.policy.PlanDue(d.hideUnavailable(entries), boundaries), time.Duration(pacingFraction*float64(d.WriterWindow)))
}

func (d *dispatcher) planRepack(ctx context.Context, objects []string) {
	if d.force.isActive() {
		return
	}
	var entries []metastore.Entry
	for _, object := range objects {
		if entry, exists := d.Entries.GetEntry(object); exists {
			entries = append(entries, entry)
		}
	}
	d.addPlan(ctx, d.policy.PlanRepack(slices.Collect(d.hideUnavailable(slices.Values(entries)))), 0)
}

// hideUnavailable marks the inputs of queued jobs and the skipped inputs as removed.
func (d *dispatcher) hideUnavailable(entries iter.Seq[metastore.Entry]) iter.Seq[metastore.Entry] {
	hidden := map[string][]int{}
	for key := range d.skipped {
		hidden[key.object] = append(hidden[key.object], key.item)
	}
	for _, job := range d.queue.jobs {
		for _, merge := range job.Merges {
			for _, input := range merge.Inputs {
				object := job.Packs[input.Pack].Name
				hidden[object] = append(hidden[object], input.Item)
			}
		}
	}
	return func(yield func(metastore.Entry) bool) {
		for entry := range entries {
			if items := hidden[entry.Object]; len(items) > 0 {
				entry.Removed = slices.Clone(entry.Removed)
				for _, item := range items {
					entry.Removed.Add(item)
				}
			}
			if !yield(entry) {
				return
			}
		}
	}
}

// addPlan queues the jobs to start evenly over period, and commits the promotions. The next plan repeats promotions that failed.
func (d *dispatcher) addPlan(ctx context.Context, plan planner.Plan, period time.Duration) {
	d.queue.addPaced(plan.Jobs, d.Views.GetView(), time.Now(), period)
	d.startJobs(ctx)
	err := commitEach(ctx, d.swapper, plan.Promotions, func(builder *swapBuilder, promotion planner.Promotion) {
		builder.updatePack(promotion.Object, func(pack *metastore.Pack) { pack.Tier = max(pack.Tier, promotion.Tier) })
	})
	d.reportError(ctx, "promotion", err)
}

// startJobs gives ready jobs to the least loaded compactors.
func (d *dispatcher) startJobs(ctx context.Context) {
	if !d.queue.hasWaitingJob() {
		return
	}
	compactors := d.listCompactors()
	for len(compactors) > 0 {
		target := slices.MinFunc(compactors, func(a, b metastore.Node) int {
			return cmp.Compare(d.queue.loads[a.Name].size, d.queue.loads[b.Name].size)
		})
		if d.queue.loads[target.Name].jobCount >= jobsPerCompactor {
			compactors = slices.DeleteFunc(compactors, func(n metastore.Node) bool { return n.Name == target.Name })
			continue
		}
		job := d.queue.startNext(target.Name, time.Now())
		if job == nil {
			return
		}
		d.jobs.Go(func() {
			outcome := jobOutcome{job: job}
			outcome.skipped, outcome.err = d.runJob(ctx, target.URL, job.Job)
			select {
			case d.outcomes <- outcome:
			case <-ctx.Done():
			}
		})
	}
}

func (c *Controller) listAvailableCompactors() []metastore.Node {
	return slices.DeleteFunc(c.Views.GetView().ListNodes(compactor.Role), func(n metastore.Node) bool { return !n.IsAvailable() })
}

// listCompactors leaves out those that have just failed.
func (d *dispatcher) listCompactors() []metastore.Node {
	return slices.DeleteFunc(d.listAvailableCompactors(), func(n metastore.Node) bool { return time.Now().Before(d.avoidUntil[n.Name]) })
}

// runJob executes and commits job. It runs outside the dispatcher's goroutine.
func (t *term) runJob(ctx context.Context, compactorURL string, job *compactor.Job) ([]compactor.SkippedInput, error) {
	job = (&swapBuilder{entries: t.Entries}).refreshJob(job)
	if len(job.Merges) == 0 {
		return nil, nil
	}
	result, err := t.Compactors.RunJob(ctx, compactorURL, job)
	if err != nil {
		return nil, err
	}
	return result.Skipped, t.swapper.commit(ctx, func(builder *swapBuilder) error { return builder.replaceInputs(job, result) })
}

func (d *dispatcher) finishJob(outcome jobOutcome) {
	compactorName := outcome.job.compactor
	for _, input := range outcome.skipped {
		d.Logger.Error("compaction skipped a corrupt segment", "object", input.Object, "segment", input.Item, "error", input.Reason)
		d.skipped[itemKey{input.Object, input.Item}] = skippedInput{reason: input.Reason, retryAt: time.Now().Add(skippedInputDelay)}
	}
	if outcome.err == nil {
		d.metrics.jobs.WithLabelValues("committed").Inc()
		d.queue.finish(outcome.job)
		return
	}
	d.metrics.jobs.WithLabelValues("failed").Inc()
	if !errors.Is(outcome.err, context.Canceled) {
		d.Logger.Warn("compaction job failed", "compactor", compactorName, "failure_count", outcome.job.failureCount+1, "error", outcome.err)
	}
	d.avoidUntil[compactorName] = time.Now().Add(failedCompactorDelay)
	d.queue.retry(outcome.job, time.Now(), d.Views.GetView())
}
