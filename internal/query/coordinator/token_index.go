package coordinator

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/query/worker/indexsearch"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
	"github.com/zorvane/zorvane/internal/tenant"
)

// leadingFileCount is the number of compacted files that a query that can stop early, and names no identifier, scans before it
// turns to the indexes. A common word fills its LIMIT from fewer.
const leadingFileCount = 8

// defersIndexes reports whether the query may end within its leading files, so that runSchedules decides on the indexes.
func (e *execution) defersIndexes() bool {
	return e.plan.TimeOrder != plan.Unordered && !scan.IsLookup(e.plan)
}

// excludeFiles returns those of files that the table's token indexes do not exclude. It does not modify files.
func (e *execution) excludeFiles(ctx context.Context, files []catalogclient.File) ([]catalogclient.File, error) {
	if len(e.plan.Filter) == 0 || !indexsearch.IsWorthwhile(files) {
		return files, nil
	}
	var condition tokenindex.Condition
	err := e.thread.Run(ctx, func() error {
		condition = scan.BuildIndexCondition(e.plan)
		return nil
	})
	if err != nil || condition.IsAlwaysTrue() {
		return files, err
	}
	if e.indexSearch == nil {
		table, err := tenant.ParseTable(e.plan.Table)
		if err != nil {
			return nil, err
		}
		e.indexSearch = e.coordinator.indexes.NewSearch(indexsearch.Request{
			Tenant: &e.request.Tenant, Table: table, Query: e.query, Thread: e.thread, BypassesCaches: e.request.NoReadCache,
		})
	}
	if files, err = e.indexSearch.ExcludeFiles(ctx, files, condition); err != nil {
		return nil, err
	}
	return files, e.chargeIndexReads(ctx)
}

// runSchedules scans files, of which it takes ownership, and returns a schedule with the counts of all tasks and skipped files.
func (e *execution) runSchedules(ctx context.Context, files []catalogclient.File, isRefresh bool) (_ *schedule, err error) {
	leading := new(schedule)
	if e.defersIndexes() && len(e.plan.Filter) > 0 && indexsearch.IsWorthwhile(files) {
		sortFiles(files, e.plan.TimeOrder)
		length := countLeadingFiles(files)
		leading = e.createSchedule(files[:length:length], isRefresh)
		if err := e.runTasks(ctx, leading, isRefresh); err != nil {
			return nil, err
		}
		neededRange := e.executor.GetNeededRange()
		needed := slices.DeleteFunc(files[length:], func(file catalogclient.File) bool { return !neededRange.Overlaps(worker.GetTimeRange(&file)) })
		leading.skippedFileCount += len(files) - length - len(needed)
		if files, err = e.excludeFiles(ctx, needed); err != nil {
			return nil, err
		}
	}
	rest := e.createSchedule(files, isRefresh)
	rest.taskCount, rest.skippedFileCount = leading.taskCount, leading.skippedFileCount
	rest.finishedRows, rest.rowWindow = leading.finishedRows, max(rest.rowWindow, leading.rowWindow)
	return rest, e.runTasks(ctx, rest, isRefresh)
}

// countLeadingFiles returns the length of the prefix of files that has leadingFileCount compacted ones.
func countLeadingFiles(files []catalogclient.File) (length int) {
	for count := 0; length < len(files) && count < leadingFileCount; length++ {
		if files[length].NewestRevision < files[length].Revision {
			count++
		}
	}
	return length
}

func (e *execution) chargeIndexReads(ctx context.Context) error {
	readCount, byteCount := e.indexSearch.TakeReadCounts()
	e.stats.ObjectReads += readCount
	e.stats.Scan.BytesRead += byteCount
	return e.chargeReads(ctx, byteCount)
}

func (e *execution) countExcludedFiles() int {
	if e.indexSearch == nil {
		return 0
	}
	return e.indexSearch.CountExcludedFiles()
}

// findExcludedFields adds the named fields that only the excluded files have to the statistics, so that an index changes no warning.
func (e *execution) findExcludedFields(ctx context.Context) error {
	if e.countExcludedFiles() == 0 {
		return nil
	}
	for index, field := range e.plan.NamedFields {
		isNeeded := e.stats.PresentFields>>index&1 == 0 && (!field.IsSearched || e.executor.IsEmpty())
		if isNeeded && e.indexSearch.MayHaveExcluded(ctx, tokenindex.MatchField(field.Name, field.IsSearched)) {
			e.stats.PresentFields |= 1 << index
		}
	}
	return e.chargeIndexReads(ctx)
}
