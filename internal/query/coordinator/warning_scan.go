package coordinator

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// scanWithWarnings is scanFiles, followed by the WarningScans of the plan. Those read only the times that decided the result,
// so a page of the newest events does not scan the whole table.
func (e *execution) scanWithWarnings(ctx context.Context, listing *catalogclient.Listing) (*queryclient.Response, error) {
	if len(e.plan.WarningScans) == 0 {
		return e.scanFiles(ctx, listing)
	}
	files := slices.Clone(listing.Files)
	response, err := e.scanFiles(ctx, listing)
	if err != nil {
		return nil, err
	}
	neededListing := *listing
	files = slices.DeleteFunc(files, func(file catalogclient.File) bool { return !e.neededRange.Overlaps(worker.GetTimeRange(&file)) })
	held := heldPlan{query: e.query}
	defer held.release()
	for index, warningScan := range e.plan.WarningScans {
		request := *e.request
		request.Query.WarningScan, neededListing.Files = &plan.WarningScanRequest{Index: index, TimeRange: e.neededRange}, slices.Clone(files)
		compiled, err := held.compile(ctx, request.Query)
		if err != nil {
			return nil, err
		}
		scanned, err := e.newChild(&request, compiled).scanFiles(ctx, &neededListing)
		if err != nil {
			return nil, err
		}
		e.stats.Add(scanned.Stats)
		response.Stats, response.Result.Warnings = e.stats, append(response.Result.Warnings, warningScan.ListWarnings(scanned.Result.Rows)...)
	}
	return response, nil
}

// newChild returns an execution that shares the ID of e, and so its memory limit.
func (e *execution) newChild(request *queryclient.Request, compiled *plan.Plan) *execution {
	return &execution{
		coordinator: e.coordinator, request: request, plan: compiled, tenant: e.tenant, progress: e.progress, lostWorkers: e.lostWorkers,
		bypassesSlices: e.bypassesSlices, id: e.id, query: e.query, thread: e.thread,
	}
}
