package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// codeSnapshotCompacted means that between two listings a compaction has mixed events of the statement's snapshot with newer ones,
// or retention has removed or returned events.
const codeSnapshotCompacted = "snapshot_compacted"

// stagedExecution runs the stages of a statement one after another.
//
// Invariants:
//  1. The files of all stages are listed before any runs, and hold the events of one snapshot.
//  2. All stages share the ID of root, and so one memory limit.
type stagedExecution struct {
	root *execution
	// request is that of root, with the results of the subqueries so far.
	request  queryclient.Request
	listings []*catalogclient.Listing
	warnings []string
	// snapshot is that of the stages after the first. If it is 0, the next listing sets it.
	snapshot int64
}

// executeStages is execute for a plan with an Input or with subqueries. first is the listing of e.plan.
func (e *execution) executeStages(ctx context.Context, first *catalogclient.Listing) (*queryclient.Response, error) {
	s := stagedExecution{root: e, request: *e.request, listings: []*catalogclient.Listing{first}}
	s.request.MinSnapshot, s.request.IsPaired = first.Snapshot, false
	// The subqueries of a tail read whole tables. Compaction may have passed UntilSnapshot, so a later page reads them at the current snapshot.
	s.request.AfterSnapshot, s.request.UntilSnapshot = 0, 0
	if e.request.UntilSnapshot == 0 {
		s.snapshot = first.Snapshot
	}
	for _, stage := range e.plan.Stages[1:] {
		listing, err := s.listFilesAt(ctx, stage)
		if err != nil {
			return nil, err
		}
		s.listings = append(s.listings, listing)
	}
	for _, listing := range s.listings {
		if listing != nil {
			e.progress.expectFiles(listing.Files)
		}
	}
	// A subquery's values are compiled into the plans, so that they prune files as literals do.
	held := heldPlan{query: e.query}
	defer held.release()
	for len(e.plan.PendingSubqueries) > 0 {
		number := e.plan.PendingSubqueries[0]
		result, err := s.runStage(ctx, s.newStageExecution(number))
		if err == nil {
			err = e.query.Budget().Reserve(int64(len(result.Rows)))
		}
		if err != nil {
			return nil, err
		}
		s.request.Query = s.request.Query.WithSubqueryResult(number, result.Rows)
		if e.plan, err = held.compile(ctx, s.request.Query); err != nil {
			return nil, err
		}
	}
	result, err := s.runStage(ctx, s.newStageExecution(0))
	if err != nil {
		return nil, err
	}
	if e.plan.Explain {
		result = exec.Explain(e.plan, e.stats.Scan, []string{fmt.Sprintf("snapshot: %d", first.Snapshot)})
	}
	result.Warnings = slices.Compact(slices.Sorted(slices.Values(s.warnings)))
	return &queryclient.Response{Snapshot: first.Snapshot, IsStale: first.IsStale, Stats: e.stats, Result: *result}, nil
}

// listFilesAt lists the files of stage at a later snapshot, and removes those with only newer events.
func (s *stagedExecution) listFilesAt(ctx context.Context, stage *plan.Plan) (*catalogclient.Listing, error) {
	if stage.Input != nil {
		return nil, nil
	}
	listing, err := s.root.coordinator.listFiles(ctx, &s.request, stage)
	if err != nil {
		return nil, err
	}
	snapshot := cmp.Or(s.snapshot, listing.Snapshot)
	if history := listing.History; listing.Snapshot > snapshot && (history.Epoch > snapshot || history.FindExpiredRevision(snapshot) > 0) {
		return nil, apierror.New(apierror.Unavailable, codeSnapshotCompacted, "events of snapshot %d may have expired or returned while the query listed its files", snapshot)
	}
	s.snapshot, listing.Snapshot = snapshot, snapshot
	listing.Files = slices.DeleteFunc(listing.Files, func(file catalogclient.File) bool { return file.OldestRevision > snapshot })
	if slices.ContainsFunc(listing.Files, func(file catalogclient.File) bool { return file.NewestRevision > snapshot }) {
		return nil, apierror.New(apierror.Unavailable, codeSnapshotCompacted, "the files of snapshot %d were compacted while the query listed them", snapshot)
	}
	return listing, nil
}

// newStageExecution returns the execution of the stage with number, which runStage runs.
func (s *stagedExecution) newStageExecution(number int) *execution {
	request := s.request
	request.Query.Stage = number
	return s.root.newChild(&request, s.root.plan.Stages[number])
}

// runStage returns the result of a stage, which is not charged to the query.
func (s *stagedExecution) runStage(ctx context.Context, run *execution) (*queryresult.Result, error) {
	stage := run.plan
	if stage.Input != nil {
		return s.computeStage(ctx, run)
	}
	listing := s.listings[stage.Stage]
	listing.Files = slices.DeleteFunc(listing.Files, func(file catalogclient.File) bool { return !stage.TimeRange.Overlaps(worker.GetTimeRange(&file)) })
	if err := checkListedRowCount(stage, listing.Files); err != nil {
		return nil, err
	}
	response, err := run.scanWithWarnings(ctx, listing)
	if err != nil {
		return nil, err
	}
	s.root.stats.Add(response.Stats)
	s.warnings = append(s.warnings, response.Result.Warnings...)
	return &response.Result, nil
}

// checkListedRowCount refuses a stage without a scan if it would return all events of files, and those are too many.
func checkListedRowCount(stage *plan.Plan, files []catalogclient.File) error {
	if stage.Shape != plan.Events || len(stage.Filter) > 0 || stage.Distinct || stage.Limit != plan.NoLimit || stage.Cursor != nil {
		return nil
	}
	rowCount := -stage.Offset
	for index := range files {
		if files[index].Deletions == nil && stage.TimeRange.Contains(worker.GetTimeRange(&files[index])) {
			rowCount += files[index].RowCount
		}
	}
	if rowCount <= stage.MaxRowCount {
		return nil
	}
	return apierror.New(apierror.Invalid, rpc.CodeResultTooLarge, "a subquery or a side of a join has at least %d rows, more than the limit of %d rows; add a LIMIT or a filter",
		rowCount, stage.MaxRowCount)
}
