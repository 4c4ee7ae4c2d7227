package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// maxPreviewedStateBytes bounds the merged state from which partial results are computed, each of which finalizes a copy of it.
const maxPreviewedStateBytes = 4 * maxPartialBytes

// scanProgress reports the progress of one execution over its files. Its methods are for the goroutine that merges, and accept nil.
type scanProgress struct {
	execution                             *execution
	remainingFileCount, remainingRowCount int64
	// remainingRanges has the times of each file that is not done. It is nil unless the execution publishes partial results.
	remainingRanges map[catalogclient.FileID]plan.TimeRange
	// hasUnpublishedFiles is set if a file was finished after the last partial result.
	hasUnpublishedFiles bool
}

// trackFiles sets e.scanProgress for files. If the execution publishes partial results, it sorts files so that those cover the
// newest events first.
func (e *execution) trackFiles(files []catalogclient.File) {
	if e.progress == nil {
		return
	}
	for _, progress := range e.listProgress() {
		progress.addFiles(files)
	}
	e.scanProgress = &scanProgress{execution: e, remainingFileCount: int64(len(files)), remainingRowCount: sumRowCounts(files)}
	if !e.publishesPartials() {
		return
	}
	slices.SortStableFunc(files, func(a, b catalogclient.File) int { return cmp.Compare(b.MaxTime, a.MaxTime) })
	e.scanProgress.remainingRanges = make(map[catalogclient.FileID]plan.TimeRange, len(files))
	for index := range files {
		e.scanProgress.remainingRanges[files[index].ID()] = worker.GetTimeRange(&files[index])
	}
}

// listProgress returns the progress of each query for which e scans.
func (e *execution) listProgress() []*queryProgress {
	if e.memberProgress != nil {
		return e.memberProgress
	}
	return []*queryProgress{e.progress}
}

func (s *scanProgress) finishCounts(fileCount, rowCount int64, stats queryresult.Stats) {
	members := s.execution.listProgress()
	for position, progress := range members {
		progress.finishCounts(fileCount, rowCount, divideCosts(stats, len(members), position))
	}
}

func (e *execution) publishesPartials() bool {
	query := &e.request.Query
	return e.progress != nil && e.progress.acceptsPartials && e.plan.Stage == 0 && !e.plan.Explain && !e.plan.FindsSortBound && query.WarningScan == nil && query.Grid == nil
}

// finishFiles marks files as done, except those at deferredIndexes.
func (s *scanProgress) finishFiles(files []catalogclient.File, deferredIndexes []int, stats queryresult.Stats) {
	if s == nil {
		return
	}
	var fileCount, rowCount int64
	for index := range files {
		if !slices.Contains(deferredIndexes, index) {
			fileCount, rowCount = fileCount+1, rowCount+files[index].RowCount
			delete(s.remainingRanges, files[index].ID())
		}
	}
	s.remainingFileCount, s.remainingRowCount = s.remainingFileCount-fileCount, s.remainingRowCount-rowCount
	s.hasUnpublishedFiles = s.remainingRanges != nil
	s.finishCounts(fileCount, rowCount, stats)
}

// finishSkippedFiles marks all remaining files as done.
func (s *scanProgress) finishSkippedFiles() {
	if s != nil {
		s.finishCounts(s.remainingFileCount, s.remainingRowCount, queryresult.Stats{})
		s.remainingFileCount, s.remainingRowCount = 0, 0
	}
}

// publishIfDue publishes a partial result if files were finished since the last. If that is not due yet, it returns a channel that
// delivers when to call again, and otherwise nil.
func (s *scanProgress) publishIfDue(ctx context.Context) <-chan time.Time {
	if s == nil || !s.hasUnpublishedFiles {
		return nil
	}
	e := s.execution
	if !e.progress.isPartialDue() {
		return time.After(partialInterval / 4)
	}
	if s.hasUnpublishedFiles = false; e.executor.GetMemorySize() > maxPreviewedStateBytes || e.exchange.hasOutputs() {
		return nil
	}
	// An expression may fail over some of the rows only, so the failure of a partial result is not the query's.
	_ = e.thread.Run(ctx, func() error {
		result, err := e.executor.Preview()
		if err == nil {
			e.progress.publishPartial(result, s.findCoveredRange())
		}
		return err
	})
	return nil
}

// findCoveredRange returns the part of the plan's range that precedes every remaining file in the order of the scan, or nil.
func (s *scanProgress) findCoveredRange() *plan.TimeRange {
	p := s.execution.plan
	covered := p.TimeRange
	for remaining := range maps.Values(s.remainingRanges) {
		switch {
		case p.TimeOrder == plan.OldestFirst && remaining.Min > covered.Min:
			covered.Max = min(covered.Max, remaining.Min-1)
		case p.TimeOrder != plan.OldestFirst && remaining.Max < covered.Max:
			covered.Min = max(covered.Min, remaining.Max+1)
		default:
			return nil
		}
	}
	return &covered
}
