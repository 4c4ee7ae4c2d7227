package worker

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

// maxRowGroupPartialBytes is the size from which merging a row group's partial result is not much cheaper than a scan.
const maxRowGroupPartialBytes = 128 << 10

// rowGroupCache keeps a partial result for each row group of one file. The start of a sliding window lies inside a compacted
// file, whose own partial result is then new at each refresh. With these, only the row groups that the start cuts are scanned.
//
// Invariant: a row group is either in partials or added to the executors of the fileScan, never both.
type rowGroupCache struct {
	mutex     sync.Mutex // guards the fields below
	isEnabled bool
	partials  []queryresult.Partial
	stats     queryresult.ScanStats
}

// cachesRowGroups reports whether a later query is likely to cut the task's files at another time.
func (t *Task) cachesRowGroups(p *plan.Plan) bool {
	return t.IsRepeated && !t.NoCache && !t.LowMemory && p.Shape == plan.Groups && p.TimeRange.Min > math.MinInt64 && t.NeededRange.Contains(p.TimeRange)
}

func (s *fileScan) newRowGroupKey(index int) partialKey {
	rowGroup := &s.reader.footer.RowGroups[index]
	timeRange := plan.TimeRange{Min: rowGroup.MinTime, Max: rowGroup.MaxTime}
	return partialKey{file: s.reader.file.ID(), rowGroupNumber: index + 1, plan: s.plan.GetCacheKey(timeRange)}
}

// takeCachedRowGroups returns those of indexes that need a scan. REQUIRES: no scan is in progress.
func (s *fileScan) takeCachedRowGroups(indexes []int) []int {
	cache, query := &s.rowGroupCache, s.reader.query
	if cache.isEnabled = cache.isEnabled && len(s.reader.footer.RowGroups) > 1; !cache.isEnabled {
		return indexes
	}
	return slices.DeleteFunc(indexes, func(index int) bool {
		cached, isCached := query.worker.partials.Get(query.tenant.Ref(), s.newRowGroupKey(index))
		if len(cached.partial) > 0 {
			cache.partials = append(cache.partials, cached.partial)
		}
		if isCached {
			cache.stats.RowGroupsCached++
		}
		return isCached
	})
}

// scanRowGroup scans a row group to a partial result of its own while those are small and the query may cache more, and
// otherwise with the scanner's executor. REQUIRES: called inside scanner.thread.Run.
func (s *fileScan) scanRowGroup(ctx context.Context, scanner *scanner, index int) error {
	cache, query := &s.rowGroupCache, s.reader.query
	cache.mutex.Lock()
	isEnabled := cache.isEnabled
	cache.mutex.Unlock()
	if !isEnabled || query.cachedRowGroupBytes.Load() >= query.worker.computeQueryPartialLimit() {
		return scanner.executor.ScanRowGroup(ctx, s.reader.footer, scanner.source, index)
	}
	executor := scanner.thread.NewExecutor(s.plan)
	defer executor.Close()
	if err := executor.ScanRowGroup(ctx, s.reader.footer, scanner.source, index); err != nil {
		return err
	}
	partial, err := executor.EncodePartial()
	if err != nil {
		return err
	}
	isSmall := partial.ComputeSize() <= maxRowGroupPartialBytes
	if isSmall {
		query.cachePartial(&query.cachedRowGroupBytes, s.newRowGroupKey(index), cachedPartial{partial: partial})
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.isEnabled = cache.isEnabled && isSmall
	cache.stats.Add(executor.GetStats())
	if len(partial) > 0 {
		cache.partials = append(cache.partials, partial)
	}
	return nil
}
