package compaction

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller/health"
	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

const (
	// jobsPerCompactor bounds the jobs in flight to one compactor. It queues those that its memory does not admit.
	jobsPerCompactor = 8
	// forcedJobsPerCompactor splits a forced compaction, so that one job's reads overlap another's merges.
	forcedJobsPerCompactor = 2
	// plansPerWriterWindow is how often regular work is planned within Schedule.WriterWindow.
	plansPerWriterWindow = 4
	// failedCompactorDelay is how long a compactor gets no job after one failed.
	failedCompactorDelay = time.Second
	// skippedInputDelay is how long an input with no intact copy is left out of plans.
	skippedInputDelay = 10 * time.Minute
)

// Dispatcher plans compaction, runs the jobs on compactors and commits their results. One goroutine owns its state.
//
// Invariant: a segment is an input of at most one job in the queue. That only avoids wasted work. Correctness rests on
// the swap, which replaces live inputs only.
type Dispatcher struct {
	Dependencies
	schedule planner.Schedule
	policy   planner.Policy
	queue    *jobQueue
	// skipped holds the inputs that a compactor could not read.
	skipped map[swap.ItemKey]skippedInput
	// corrupt holds those inputs for as long as they are live, also while they are tried again.
	corrupt map[swap.ItemKey]string
	// lastJobError is the error of the last job that failed.
	lastJobError error
	// avoidUntil maps the name of a compactor that failed to the time of its next job.
	avoidUntil map[string]time.Time
	// writerBoundary is the snapshot at the end of the last writer window.
	writerBoundary int64
	force          forceState
	reclaim        reclaimState

	outcomes       chan jobOutcome
	forceRequests  chan forceWaiter
	repackRequests chan RepackRequest
	jobs           sync.WaitGroup
}

type skippedInput struct {
	reason  string
	retryAt time.Time
}

type jobOutcome struct {
	job     *queuedJob
	skipped []compactorclient.SkippedInput
	err     error
}

// NewDispatcher returns the dispatcher of one term.
func NewDispatcher(schedule planner.Schedule, dependencies Dependencies) *Dispatcher {
	return &Dispatcher{
		Dependencies: dependencies, schedule: schedule, policy: planner.DefaultPolicy(), queue: newJobQueue(),
		skipped: map[swap.ItemKey]skippedInput{}, corrupt: map[swap.ItemKey]string{}, avoidUntil: map[string]time.Time{},
		outcomes: make(chan jobOutcome), forceRequests: make(chan forceWaiter), repackRequests: make(chan RepackRequest, 1),
	}
}

// Run plans and dispatches jobs until ctx ends.
func (d *Dispatcher) Run(ctx context.Context) {
	defer d.jobs.Wait()
	d.writerBoundary = d.Entries.GetVersion().Snapshot // The previous term may have left a whole round undone.
	planTicker := time.NewTicker(d.schedule.WriterWindow / plansPerWriterWindow)
	defer planTicker.Stop()
	for tickCount := 1; ; {
		if d.advanceReclaim(); !d.reclaim.isActive() {
			d.advanceForce(ctx)
		}
		d.startJobs(ctx)
		d.Metrics.QueuedJobs.Set(float64(d.queue.countDue(time.Now())))
		d.reportProblems()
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
		case request := <-d.repackRequests:
			d.planRepack(ctx, request)
		case <-planTicker.C:
			if tickCount++; tickCount%plansPerWriterWindow == 1 {
				d.writerBoundary = d.Entries.GetVersion().Snapshot
			}
			d.planDue(ctx)
		}
	}
}

// reportProblems publishes the corrupt inputs, and a job that still fails after it was split.
func (d *Dispatcher) reportProblems() {
	maps.DeleteFunc(d.corrupt, func(key swap.ItemKey, _ string) bool {
		entry, exists := d.Entries.GetEntry(key.Object)
		return !exists || entry.Removed.Contains(key.Item)
	})
	d.Metrics.SkippedInputs.Set(float64(len(d.corrupt)))
	var problems []api.Problem
	for _, reason := range d.corrupt {
		problems = append(problems, api.NewProblem(health.CodeFilesCorrupt, api.SeverityError, "compaction found %d files with no intact copy, such as: %s", len(d.corrupt), reason))
		break
	}
	if index := slices.IndexFunc(d.queue.jobs, func(job *queuedJob) bool { return job.failureCount > failuresBeforeSplit }); index >= 0 {
		problems = append(problems, health.NewTaskProblem("compaction", d.queue.jobs[index].failureCount, d.lastJobError))
	} else if d.reclaim.failureCount > failuresBeforeSplit {
		problems = append(problems, health.NewTaskProblem("compaction", d.reclaim.failureCount, d.lastJobError))
	}
	d.Health.SetProblems("compaction", problems)
}

func (d *Dispatcher) planDue(ctx context.Context) {
	maps.DeleteFunc(d.skipped, func(_ swap.ItemKey, input skippedInput) bool { return time.Now().After(input.retryAt) })
	if d.force.isAwaitingPlan() || d.reclaim.isActive() {
		return
	}
	now := d.GetTime()
	boundaries := planner.Boundaries{
		packmeta.TierWriter: d.writerBoundary,
		packmeta.TierMinute: now.FindWindowBoundary(d.schedule.GetMinuteWindow()),
		packmeta.TierHour:   now.FindWindowBoundary(d.schedule.GetHourWindow()),
	}
	entries := d.Entries.Entries(packmeta.TierWriter, packmeta.TierHour)
	for tier, plan := range d.policy.PlanDue(d.hideUnavailable(entries), boundaries) {
		d.addPlan(ctx, plan, d.schedule.GetPacingPeriods()[tier])
	}
	if d.reclaim.failureCount > 0 && !slices.ContainsFunc(d.queue.jobs, d.hasUncompactedInput) {
		d.reclaim.failureCount = 0
	}
}

// hideUnavailable marks the inputs of queued jobs and the skipped inputs as removed.
func (d *Dispatcher) hideUnavailable(entries iter.Seq[packmeta.Entry]) iter.Seq[packmeta.Entry] {
	hidden := map[string][]int{}
	for key := range d.skipped {
		hidden[key.Object] = append(hidden[key.Object], key.Item)
	}
	for _, job := range d.queue.jobs {
		for _, merge := range job.Merges {
			for _, input := range merge.Inputs {
				object := job.Packs[input.Pack].Name
				hidden[object] = append(hidden[object], input.Item)
			}
		}
	}
	return func(yield func(packmeta.Entry) bool) {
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
func (d *Dispatcher) addPlan(ctx context.Context, plan planner.Plan, period time.Duration) {
	d.queue.addPaced(plan.Jobs, d.Views.GetView(), time.Now(), period)
	d.startJobs(ctx)
	if len(plan.Promotions) == 0 {
		return
	}
	err := swap.CommitEach(ctx, d.Swapper, plan.Promotions, func(builder *swap.Builder, promotion planner.Promotion) {
		builder.UpdatePack(promotion.Object, func(pack *packmeta.Pack) { pack.Tier = max(pack.Tier, promotion.Tier) })
	})
	d.Health.ReportResult(ctx, "promotion", err)
}

// startJobs gives ready jobs to the least loaded compactors.
func (d *Dispatcher) startJobs(ctx context.Context) {
	if !d.queue.hasWaitingJob() {
		return
	}
	compactors := d.listCompactors()
	for len(compactors) > 0 {
		target := slices.MinFunc(compactors, func(a, b clusterview.Node) int {
			return cmp.Compare(d.queue.loads[a.Name].size, d.queue.loads[b.Name].size)
		})
		now := time.Now()
		job := d.queue.findNext(target.Name, now)
		if job == nil || d.queue.loads[target.Name].jobCount >= jobsPerCompactor {
			compactors = slices.DeleteFunc(compactors, func(n clusterview.Node) bool { return n.Name == target.Name })
			continue
		}
		// A reclaim frees its packs only as a whole.
		if !job.hasDeletions && !job.IsReclaim {
			if owners := swap.RefreshJob(d.Entries, job.Job).ListDeletingTenants(); len(owners) > 0 {
				d.queue.isolateTenants(job, owners, d.Views.GetView())
				continue
			}
		}
		job = d.queue.startNext(target.Name, now)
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

// listCompactors leaves out those that have just failed.
func (d *Dispatcher) listCompactors() []clusterview.Node {
	return slices.DeleteFunc(compactorclient.ListAvailableNodes(d.Views.GetView()), func(n clusterview.Node) bool { return time.Now().Before(d.avoidUntil[n.Name]) })
}

// runJob executes and commits job. It runs outside the dispatcher's goroutine.
func (d *Dispatcher) runJob(ctx context.Context, compactorURL string, job *compactorclient.Job) ([]compactorclient.SkippedInput, error) {
	job = swap.RefreshJob(d.Entries, job)
	if len(job.Merges) == 0 {
		return nil, nil
	}
	result, err := d.Compactors.RunJob(ctx, compactorURL, job)
	if err != nil {
		return nil, err
	}
	return result.Skipped, d.Swapper.Commit(ctx, func(builder *swap.Builder) error { return builder.ReplaceInputs(job, result) })
}

func (d *Dispatcher) finishJob(outcome jobOutcome) {
	compactorName := outcome.job.compactor
	for _, input := range outcome.skipped {
		d.Logger.Error("compaction skipped a corrupt segment", "object", input.Object, "segment", input.Item, "error", input.Reason)
		d.skipped[swap.ItemKey{Object: input.Object, Item: input.Item}] = skippedInput{reason: input.Reason, retryAt: time.Now().Add(skippedInputDelay)}
		d.corrupt[swap.ItemKey{Object: input.Object, Item: input.Item}] = input.Reason
	}
	isDropped := d.recordReclaimOutcome(outcome)
	if outcome.err == nil {
		d.Metrics.Jobs.WithLabelValues("committed").Inc()
		d.queue.finish(outcome.job)
		return
	}
	d.Metrics.Jobs.WithLabelValues("failed").Inc()
	d.lastJobError = outcome.err
	if !errors.Is(outcome.err, context.Canceled) {
		d.Logger.Warn("compaction job failed", "compactor", compactorName, "failure_count", outcome.job.failureCount+1, "error", outcome.err)
	}
	d.avoidUntil[compactorName] = time.Now().Add(failedCompactorDelay)
	if isDropped {
		d.queue.finish(outcome.job)
	} else {
		d.queue.retry(outcome.job, outcome.err, time.Now(), d.Views.GetView())
	}
}
