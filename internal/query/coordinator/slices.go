package coordinator

import (
	"context"
	"errors"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// maxSlicedAttempts is the number of snapshots on which a statement of several scans is tried with slices.
const maxSlicedAttempts = 4

// KeepCheckpoints writes the checkpoints of the coordinator's slices, and follows those of other workers, until ctx ends.
func (c *Coordinator) KeepCheckpoints(ctx context.Context) { c.slices.Run(ctx) }

// openWindow sets e.window, once. It stays nil if the query bypasses slices. isOnlyScan is set if e.plan is the whole statement.
func (e *execution) openWindow(ctx context.Context, isOnlyScan bool) {
	if request := e.request; !e.bypassesSlices && !request.NoCache && !request.IsTail && request.AfterSnapshot == 0 && request.UntilSnapshot == 0 && e.window == nil {
		isFallback := e.coordinator.isBriefFallback(request)
		e.window = e.coordinator.slices.Open(ctx, request.Tenant, e.plan, timeslice.OpenOptions{MayBePanel: isOnlyScan && !request.IsPaired, IsFallback: isFallback})
	}
}

func (e *execution) hasSlices() bool {
	return e.window != nil && e.window.IsRepeated && !e.window.IsBypassed
}

// listFirstStage lists the files of e.plan. If slices answer the statement's only scan, it returns an empty listing for readSlices
// to complete, since a refresh needs few of the files.
func (e *execution) listFirstStage(ctx context.Context) (*catalogclient.Listing, error) {
	if !e.hasStages() && len(e.plan.WarningScans) == 0 {
		if e.openWindow(ctx, true); e.hasSlices() {
			return &catalogclient.Listing{}, nil
		}
	}
	return e.coordinator.listFiles(ctx, e.request, e.plan)
}

// readSlices is scanFiles for a repeated query. If it returns no response and no error, listing is complete and needs a scan.
func (e *execution) readSlices(ctx context.Context, listing *catalogclient.Listing) (*queryclient.Response, error) {
	if e.openWindow(ctx, false); !e.hasSlices() {
		return nil, nil
	}
	result, err := e.window.Read(ctx, e.newSliceRequest(ctx, listing.Snapshot))
	if err == nil {
		var response *queryclient.Response
		if response, err = e.finalizeSlices(ctx, result); err == nil && listing.Snapshot == 0 {
			*listing = result.Listing
		}
		if errors.Is(err, codec.ErrMalformedPartial) {
			e.window.Discard()
		} else if !isMemoryError(err) { // A scan can divide the groups among the workers.
			return response, err
		}
	} else if !errors.Is(err, timeslice.ErrUnavailable) && !isMemoryError(err) {
		return nil, err
	}
	if e.stats = (queryresult.Stats{}); listing.Snapshot != 0 {
		return nil, nil
	}
	complete, err := e.coordinator.listFiles(ctx, e.request, e.plan)
	if err == nil {
		*listing = *complete
	}
	return nil, err
}

func (e *execution) finalizeSlices(ctx context.Context, result *timeslice.Result) (*queryclient.Response, error) {
	e.stats = result.Stats
	e.query.SetPriority(worker.ComputeDueTime(0), true)
	e.executor = e.thread.NewExecutor(e.plan)
	defer e.executor.Close()
	if err := e.mergePartials(ctx, result.Partials); err != nil {
		return nil, err
	}
	return e.finalizeResult(ctx, &result.Listing, result.HasFiles)
}

func (e *execution) mergePartials(ctx context.Context, partials []queryresult.Partial) error {
	return e.thread.Run(ctx, func() error {
		for _, partial := range partials {
			if err := e.executor.Merge(partial); err != nil {
				return err
			}
		}
		return nil
	})
}

func (e *execution) newSliceRequest(ctx context.Context, snapshot int64) timeslice.Request {
	// A fill outlives e, so it gets a copy without the query's resources.
	template := &execution{coordinator: e.coordinator, request: new(*e.request), plan: e.plan, tenant: e.tenant, progress: e.progress, isRepeated: true}
	limits := e.request.Tenant.Limits
	request := timeslice.Request{
		Tenant: e.request.Tenant, Plan: e.plan, AllowStale: e.request.AllowStale, MinSnapshot: e.request.MinSnapshot, Snapshot: snapshot,
		OpenScanner: template.openScanner, ExpectFiles: e.progress.expectFiles,
		// All queries that fit in the slots and their queue may wait for one update.
		ReleaseSlot: e.tenant.querySlots.lendSlot, MaxWaiterCount: limits.QueryConcurrency + waitingPerSlot*(limits.QueryConcurrency+1),
	}
	if e.publishesPartials() {
		request.Preview = func(covered plan.TimeRange, partials []queryresult.Partial) { e.previewSlices(ctx, covered, partials) }
	}
	return request
}

// previewSlices publishes the answer over covered. An expression may fail over some of the rows only, so it ignores errors.
func (e *execution) previewSlices(ctx context.Context, covered plan.TimeRange, partials []queryresult.Partial) {
	if !e.progress.isPartialDue() {
		return
	}
	e.executor = e.thread.NewExecutor(e.plan)
	defer e.executor.Close()
	if e.mergePartials(ctx, partials) != nil || e.executor.GetMemorySize() > maxPreviewedStateBytes {
		return
	}
	_ = e.thread.Run(ctx, func() error {
		result, err := e.executor.Preview()
		if err == nil {
			e.progress.publishPartial(result, &covered)
		}
		return err
	})
}
