package worker

import (
	"context"
	"sync/atomic"
	"unsafe"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

func newPartialKey(p *plan.Plan, file *catalogclient.File) partialKey {
	return partialKey{file: file.ID(), plan: p.GetCacheKey(GetTimeRange(file))}
}

// isCacheable reports whether a scan within neededRange sees every row of the file that the plan selects.
func isCacheable(p *plan.Plan, file *catalogclient.File, neededRange plan.TimeRange) bool {
	return neededRange.Min <= max(file.MinTime, p.TimeRange.Min) && neededRange.Max >= min(file.MaxTime, p.TimeRange.Max)
}

// computeQueryPartialLimit returns the bytes of partial results that one query may cache for files, and again for row groups.
func (w *Worker) computeQueryPartialLimit() int64 { return w.config.CacheBytes / 32 }

// cachedPartial is an entry of the result cache. That of a row group has no presentFields.
type cachedPartial struct {
	partial       queryresult.Partial
	presentFields plan.FieldSet
	// rowGroupCount is positive for a file whose row groups may have entries too.
	rowGroupCount int
}

func (q *Query) cachePartial(addedBytes *atomic.Int64, key partialKey, entry cachedPartial) {
	size := entry.partial.ComputeSize() + int64(cap(entry.partial))*int64(unsafe.Sizeof(entry.partial[0]))
	if admitToCache(addedBytes, size, q.worker.computeQueryPartialLimit()) {
		q.worker.partials.Put(q.tenant.Ref(), q.tenant.Limits.Weight, key, entry, size)
	}
}

// findFileResult returns the cached result of a file. A hit also counts as a use of its row groups' entries, which are first
// needed when the start of a sliding window reaches the file, and would be evicted as unused before that.
func (q *Query) findFileResult(key partialKey) (_ queryresult.Partial, _ queryresult.Stats, isCached bool) {
	cached, isCached := q.worker.partials.Get(q.tenant.Ref(), key)
	for key.rowGroupNumber = 1; key.rowGroupNumber <= cached.rowGroupCount; key.rowGroupNumber++ {
		q.worker.partials.Get(q.tenant.Ref(), key)
	}
	return cached.partial, queryresult.Stats{FilesCached: 1, PresentFields: cached.presentFields}, isCached
}

// scanFileOnce is scanFile through the result cache. While another query scans for the same entry, it waits for that one.
// Otherwise a dashboard whose cold scan outlasts its refresh interval would add a copy of that scan at each refresh.
func (q *Query) scanFileOnce(ctx context.Context, p *plan.Plan, file *catalogclient.File, task *Task, maxTables int, files *lazyGroup) (queryresult.Partial, queryresult.Stats, error) {
	if task.NoCache || !isCacheable(p, file, task.NeededRange) {
		return q.scanFile(ctx, p, file, task, maxTables, files)
	}
	key, own, activeScans := newPartialKey(p, file), &activeScan{done: make(chan struct{})}, &q.getScanResources().activeScans
	defer close(own.done)
	defer activeScans.CompareAndDelete(key, own)
	// After a cancelled scan, one of its waiters takes over. After any other, each that misses the cache scans by itself.
	for isCancelled := true; isCancelled; {
		stored, isRunning := activeScans.LoadOrStore(key, own)
		if !isRunning {
			break
		}
		files.startGoroutines()
		other := stored.(*activeScan)
		select {
		case <-ctx.Done():
			return nil, queryresult.Stats{}, ctx.Err()
		case <-other.done:
			isCancelled = other.isCancelled
		}
	}
	if partial, stats, isCached := q.findFileResult(key); isCached {
		return partial, stats, nil
	}
	partial, stats, err := q.scanFile(ctx, p, file, task, maxTables, files)
	if err != nil {
		own.isCancelled = ctx.Err() != nil
		return nil, stats, err
	}
	entry := cachedPartial{partial: partial, presentFields: stats.PresentFields}
	if rowGroupCount := stats.Scan.CountRowGroups(); rowGroupCount > 1 && task.cachesRowGroups(p) {
		entry.rowGroupCount = int(rowGroupCount)
	}
	q.cachePartial(&q.cachedPartialBytes, key, entry)
	return partial, stats, nil
}

// activeScan is the scan of a file for an entry of the result cache.
type activeScan struct {
	done        chan struct{}
	isCancelled bool // valid once done is closed
}
