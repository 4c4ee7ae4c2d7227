package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// recentPlanBytes holds 65,000 plans.
	recentPlanBytes = 16 << 20
	// maxRefreshStateBytes bounds the merged state of a plan whose partial results are likely to stay cached.
	maxRefreshStateBytes = 1 << 20
	// A tenant has at most maxWarmups running. warmupTimeout includes the wait for that, and is the least time for which a
	// catalog knows a replacement.
	maxWarmups    = 2
	warmupTimeout = 45 * time.Second
)

// planHistory exists for a plan that its tenant has run, over any time range, with a small result. The next query of that plan is a
// refresh, like that of a dashboard's panel, and is answered mostly from the workers' result caches.
//
// Compaction empties those caches, in effect: a minute of a large tenant's events would be scanned again while the client waits.
// So a refresh uses the cached results of the replaced files, and a warm-up scans the new files afterwards.
//
// Invariant: a history affects only cost. A refresh reads exactly the rows of its snapshot.
type planHistory struct {
	mutex sync.Mutex // guards the fields below
	// The last refresh had lastSnapshot. Every compacted file up to warmSnapshot has been scanned, or has had its chance.
	lastSnapshot, warmSnapshot int64
	isWarming                  bool
}

func (e *execution) getPlanKey() plan.CacheKey { return e.plan.GetCacheKey(e.plan.TimeRange) }

// findHistory returns nil unless the query is a refresh.
func (e *execution) findHistory() *planHistory {
	if e.request.NoCache {
		return nil
	}
	history, _ := e.coordinator.recentPlans.Get(e.request.Tenant.Ref(), e.getPlanKey())
	return history
}

// recordPlan updates the plan's history, and starts a warm-up if one is due. REQUIRES: all partial results are merged.
func (e *execution) recordPlan(history *planHistory, snapshot int64) {
	plans, owner := e.coordinator.recentPlans, e.request.Tenant
	switch isSmall := e.executor.GetMemorySize() <= maxRefreshStateBytes; {
	case history == nil:
		if isSmall && !e.request.NoCache {
			plans.Put(owner.Ref(), owner.Limits.Weight, e.getPlanKey(), &planHistory{lastSnapshot: snapshot, warmSnapshot: snapshot}, 0)
		}
	case !isSmall:
		plans.RemoveMatching(owner.Ref(), func(key plan.CacheKey) bool { return key == e.getPlanKey() })
	default:
		history.mutex.Lock()
		defer history.mutex.Unlock()
		if history.lastSnapshot = max(history.lastSnapshot, snapshot); history.isWarming {
			return
		}
		if history.isWarming = len(e.substitutedFiles) > 0; history.isWarming {
			warmup := &execution{coordinator: e.coordinator, request: e.request, id: worker.NewBackgroundID(), plan: e.plan, tenant: e.tenant}
			go warmup.runWarmup(history, &catalog.Listing{Snapshot: snapshot, Files: e.substitutedFiles})
		} else {
			history.warmSnapshot = max(history.warmSnapshot, snapshot)
		}
	}
}

// runWarmup scans files only to fill the result caches. After a failure, the next refresh scans them itself.
func (e *execution) runWarmup(history *planHistory, listing *catalog.Listing) {
	ctx, cancel := context.WithTimeout(context.Background(), warmupTimeout)
	defer cancel()
	err := e.tenant.warmups.Acquire(ctx, 1)
	if err == nil {
		_, err = e.execute(ctx, listing)
		e.tenant.warmups.Release(1)
	}
	e.coordinator.metrics.recordWarmup(err)
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.warmSnapshot, history.isWarming = max(history.warmSnapshot, listing.Snapshot), false
}

// substituteInputs returns files, with large ones that the plan has not scanned exchanged for those that they replaced. It adds
// the former to e.substitutedFiles.
func (e *execution) substituteInputs(ctx context.Context, history *planHistory, files []catalog.File) []catalog.File {
	if history == nil || e.plan.Shape != plan.Groups || e.plan.Explain || failpoint.IsSet("disable/warmup") {
		return files
	}
	history.mutex.Lock()
	lastSnapshot, warmSnapshot := history.lastSnapshot, history.warmSnapshot
	history.mutex.Unlock()
	table, err := tenant.ParseTable(e.plan.Table)
	if err != nil || !slices.ContainsFunc(files, func(file catalog.File) bool {
		return file.Revision > max(warmSnapshot, file.NewestRevision) && file.RowCount >= catalog.MinReplacementRows
	}) {
		return files
	}
	// Without an answer, the query scans the compacted files.
	replacements, _ := e.coordinator.dependencies.Catalog.ListReplacements(ctx, catalog.ReplacementRequest{
		Stream: metastore.Stream{Tenant: e.request.Tenant.Ref(), Table: table}, AfterSnapshot: warmSnapshot,
	})
	for _, replacement := range replacements {
		inputs, outputs := e.selectOverlapping(replacement.Inputs), e.selectOverlapping(replacement.Outputs)
		if !isMostlyScanned(inputs, lastSnapshot) {
			continue
		}
		// An output that the snapshot lacks is newer than it, has expired, or has been replaced in turn.
		if others, hasAll := removeFiles(files, outputs); hasAll && len(outputs) > 0 {
			files, e.substitutedFiles = slices.Concat(others, inputs), append(e.substitutedFiles, outputs...)
		}
	}
	return files
}

func (e *execution) selectOverlapping(files []catalog.File) []catalog.File {
	return slices.DeleteFunc(slices.Clone(files), func(file catalog.File) bool { return !e.plan.TimeRange.Overlaps(worker.GetTimeRange(&file)) })
}

// isMostlyScanned reports whether a query at snapshot saw the files that have most of the rows.
func isMostlyScanned(files []catalog.File, snapshot int64) bool {
	var balance int64
	for index := range files {
		if file := &files[index]; file.Revision <= snapshot {
			balance += file.RowCount
		} else {
			balance -= file.RowCount
		}
	}
	return balance > 0
}

// removeFiles returns a copy of files without removed, and whether it had all of them.
func removeFiles(files, removed []catalog.File) (others []catalog.File, hasAll bool) {
	others = slices.DeleteFunc(slices.Clone(files), func(file catalog.File) bool {
		return slices.ContainsFunc(removed, func(other catalog.File) bool { return other.ID() == file.ID() })
	})
	return others, len(others) == len(files)-len(removed)
}
