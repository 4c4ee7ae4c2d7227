package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/tuning"
	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/worker"
)

const (
	// refreshLead puts a refresh that is too long to be interactive before all fills and scans of its tenant.
	refreshLead = 24 * time.Hour
	// refreshShardFactor gives a refresh, for which a client waits every time, more workers than a scan of as many bytes.
	refreshShardFactor = 16
)

// sliceScanner implements timeslice.Scanner.
type sliceScanner struct {
	// template has none of a query's resources, since a fill outlives its query.
	template *execution
	// client is nil if the plan shares no scan.
	client *gatherClient
	// releasePlan is nil if the plan is not charged, which takes a query that has ended and a tenant without room for it.
	releasePlan func()
}

// openScanner implements timeslice.Request.OpenScanner. Probes answer a plan that names an identifier from a few row groups, so it
// would gain nothing from the reads of others.
func (e *execution) openScanner() timeslice.Scanner {
	scanner, query := &sliceScanner{template: e}, e.coordinator.dependencies.Worker.OpenQuery(e.request.Tenant, worker.NewQueryID(e.progress.getStartTime()))
	defer query.Close()
	scanner.releasePlan, _ = query.HoldPlan(e.plan) // The update can outlive its query.
	if e.plan.Shape == plan.Groups && !scan.NamesIdentifier(e.plan) {
		scanner.client = e.tenant.gatherer.openClient(e.plan.Table)
	}
	return scanner
}

// Close implements timeslice.Scanner.
func (s *sliceScanner) Close() {
	if s.client != nil {
		s.client.close()
	}
	if s.releasePlan != nil {
		s.releasePlan()
	}
}

// ChooseStepStart implements timeslice.Scanner.
func (s *sliceScanner) ChooseStepStart(ctx context.Context, proposal timeslice.StepProposal) (int64, error) {
	if s.client == nil {
		return proposal.Start, nil
	}
	return s.client.chooseStepStart(ctx, proposal)
}

// Scan implements timeslice.Scanner.
func (s *sliceScanner) Scan(ctx context.Context, jobs []timeslice.Job) ([]timeslice.JobResult, error) {
	for _, job := range jobs {
		rowCount := job.RowCount
		if job.CutsStart {
			rowCount = sumRowCounts(job.Files)
		}
		if (!job.IsRefresh || job.CutsStart) && !job.IsDivision {
			if err := s.template.checkRedirect(rowCount); err != nil {
				return nil, err
			}
		}
	}
	if s.client != nil {
		s.client.announceJobs(len(jobs))
	}
	results := make([]timeslice.JobResult, len(jobs))
	if len(jobs) == 1 {
		return results, s.scanJob(ctx, jobs[0], &results[0])
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, job := range jobs {
		group.Go(func() error {
			tuning.GrowStack()
			return s.scanJob(ctx, job, &results[index])
		})
	}
	return results, group.Wait()
}

func (s *sliceScanner) scanJob(ctx context.Context, job timeslice.Job, result *timeslice.JobResult) (err error) {
	e := *s.template
	e.request, e.plan = new(*e.request), e.plan.WithGrid(job.Grid)
	e.request.Query.Grid = job.Grid
	defer e.openQuery()()
	defer e.query.RecoverPanic(&err)
	e.query.SetPriority(worker.ComputeDueTime(0), job.IsRefresh)
	if !e.defersIndexes() {
		if job.Files, err = e.excludeFiles(ctx, job.Files); err != nil {
			job.Files = nil
		}
	}
	shared := &sharedJob{Job: job, ctx: ctx, client: s.client, request: e.request, plan: e.plan, template: s.template, done: make(chan struct{})}
	if s.client != nil {
		defer e.tenant.gatherer.finishJobs(shared)
		s.client.submitJob(shared)
		select {
		case <-shared.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err := cmp.Or(err, shared.err); err != nil {
		return err
	}
	if shared.result != nil {
		*result, e.executor = *shared.result, e.thread.NewExecutor(e.plan)
		e.stats.Add(result.Stats)
	} else {
		release, err := admitJobs(ctx, []*sharedJob{shared})
		if err != nil {
			return err
		}
		defer release()
		start := time.Now()
		scanned, err := e.scanSlices(ctx, slices.Clone(job.Files), job.IsRefresh)
		if err != nil {
			return err
		}
		result.Slices, result.Duration = scanned[0], time.Since(start)
	}
	err = e.findExcludedFields(ctx)
	result.Stats = e.stats
	return err
}

// scanSlices scans files, of which it takes ownership, and returns results of exec.Executor.EncodeSlices, whose kept rows it has spilled.
func (e *execution) scanSlices(ctx context.Context, files []catalogclient.File, isRefresh bool) (scanned [][]queryresult.Slice, err error) {
	if e.dueTime, e.isFill = worker.ComputeDueTime(e.estimateRowCount(files)), !isRefresh; isRefresh {
		e.dueTime -= int64(refreshLead)
		e.tenant.updateShardSize(refreshShardFactor * sumSizes(files))
	}
	e.query.SetPriority(e.dueTime, isRefresh)
	e.trackFiles(files)
	members := e.plan.ListMembers()
	scanned = make([][]queryresult.Slice, len(members))
	for isDone := false; !isDone; isDone = len(files) == 0 {
		count := timeslice.CountBatchFiles(members, files)
		batch, err := e.scanBatch(ctx, files[:count:count], isRefresh)
		if err != nil {
			return nil, err
		}
		for member, results := range batch {
			for index := range results {
				if err := e.coordinator.slices.SpillRows(&results[index]); err != nil {
					return nil, err
				}
			}
			scanned[member] = append(scanned[member], results...)
		}
		files = files[count:]
	}
	e.scanProgress.finishSkippedFiles()
	return scanned, nil
}

// scanBatch is scanSlices for files whose kept rows fit in memory.
func (e *execution) scanBatch(ctx context.Context, files []catalogclient.File, isRefresh bool) (scanned [][]queryresult.Slice, err error) {
	e.executor = e.thread.NewExecutor(e.plan)
	defer e.executor.Close()
	if _, err = e.runSchedules(ctx, files, isRefresh); err != nil {
		return nil, err
	}
	err = e.thread.Run(ctx, func() (err error) {
		scanned, err = e.executor.EncodeSlices()
		return err
	})
	return scanned, err
}

// admitJobs waits until jobs, which run as one scan, may start. Only the steps of a fill wait.
func admitJobs(ctx context.Context, jobs []*sharedJob) (release func(), err error) {
	if jobs[0].IsRefresh {
		return func() {}, nil
	}
	e, rowCount := jobs[0].template, int64(0)
	c := e.coordinator
	wait := func() (err error) {
		cost := float64(rowCount) / cmp.Or(e.request.Tenant.Limits.Weight, 1)
		release, err = c.tenants.fills.admit(ctx, c.dependencies.Worker.GetCPUSlotCount(), e.tenant.fills.selectAccount(rowCount), cost)
		return err
	}
	for _, job := range jobs {
		inner := wait
		wait = func() error { return job.template.progress.measureWait(queued, inner) }
		rowCount = max(rowCount, job.RowCount)
	}
	c.metrics.waitingFills.Inc()
	defer c.metrics.waitingFills.Dec()
	err = wait()
	return release, err
}
