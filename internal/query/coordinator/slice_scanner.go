package coordinator

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/tuning"
	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/worker"
)

const (
	// fillRetryDelay follows a refusal of the scan queue. A fill waits where a client's scan would get 429.
	fillRetryDelay = time.Second
	// maxFillScans bounds the scans of one tenant's fills that run at once.
	maxFillScans = 8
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
}

// openScanner implements timeslice.Request.OpenScanner. Probes answer a plan that names an identifier from a few row groups, so it
// would gain nothing from the reads of others.
func (e *execution) openScanner() timeslice.Scanner {
	scanner := &sliceScanner{template: e}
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
}

// Scan implements timeslice.Scanner.
func (s *sliceScanner) Scan(ctx context.Context, jobs []timeslice.Job) ([]timeslice.JobResult, error) {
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
	files := job.Files
	if !e.defersIndexes() {
		if files, err = e.excludeFiles(ctx, files); err != nil {
			files = nil
		}
	}
	shared := &sharedJob{ctx: ctx, client: s.client, request: e.request, plan: e.plan, template: s.template, files: files, done: make(chan struct{})}
	if s.client != nil {
		defer e.tenant.gatherer.finishJobs(shared)
		s.client.submitJob(batchKey{epoch: job.Epoch, isRefresh: job.IsRefresh, noReadCache: e.request.NoReadCache}, shared, job.IsFirstStep)
		select {
		case <-shared.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err != nil {
		return err
	}
	if shared.result != nil {
		*result, e.executor = *shared.result, e.thread.NewExecutor(e.plan)
		e.stats.Add(result.Stats)
	} else {
		start := time.Now()
		scanned, err := e.scanSlices(ctx, slices.Clone(files), job.IsRefresh)
		if err != nil {
			return err
		}
		result.Slices, result.Duration = scanned[0], time.Since(start)
	}
	err = e.findExcludedFields(ctx)
	result.Stats = e.stats
	return err
}

// scanSlices scans files, of which it takes ownership, and returns the result of exec.Executor.EncodeSlices.
func (e *execution) scanSlices(ctx context.Context, files []catalogclient.File, isRefresh bool) (scanned [][]queryresult.Slice, err error) {
	rowCount := e.estimateRowCount(files)
	if e.dueTime = worker.ComputeDueTime(rowCount); isRefresh {
		e.dueTime -= int64(refreshLead)
		e.tenant.updateShardSize(refreshShardFactor * sumSizes(files))
	}
	if e.query.SetPriority(e.dueTime, isRefresh); !isRefresh {
		release, err := e.admitFill(ctx, rowCount)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	e.executor = e.thread.NewExecutor(e.plan)
	defer e.executor.Close()
	e.trackFiles(files)
	if _, err = e.runSchedules(ctx, files, isRefresh); err != nil {
		return nil, err
	}
	e.scanProgress.finishSkippedFiles()
	err = e.thread.Run(ctx, func() (err error) {
		scanned, err = e.executor.EncodeSlices()
		return err
	})
	return scanned, err
}

// admitFill waits until a step of a fill over about rowCount rows may start.
func (e *execution) admitFill(ctx context.Context, rowCount int64) (release func(), err error) {
	if err := e.tenant.fillScans.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	endScan := func() {}
	if rowCount >= minScanRows || rowCount == 0 {
		endScan, err = e.query.AdmitScan(ctx)
		for apierror.HasCode(err, worker.CodeScanQueueFull) && retry.Sleep(ctx, fillRetryDelay) {
			endScan, err = e.query.AdmitScan(ctx)
		}
	}
	if err != nil {
		e.tenant.fillScans.Release(1)
		return nil, err
	}
	return func() {
		endScan()
		e.tenant.fillScans.Release(1)
	}, nil
}
