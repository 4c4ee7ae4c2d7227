package compaction

import (
	"context"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// RepackRequest asks for segments to be copied to new packs.
type RepackRequest struct {
	// Sparse lists objects whose live segments are copied.
	Sparse []string
	// Restored maps an object to its soft-deleted items that are copied, in ascending order. The copies are live.
	Restored map[string][]int
	// Moved is like Restored, but the copies are soft-deleted too.
	Moved map[string][]int
	// Rewritten is like Restored, for live items. Like every merge, a copy drops the rows that deletions hide.
	Rewritten map[string][]int
}

func (r RepackRequest) isEmpty() bool {
	return len(r.Sparse)+len(r.Restored)+len(r.Moved)+len(r.Rewritten) == 0
}

// hasRewrittenInput reports whether job has an item of r.Rewritten as an input.
func (r RepackRequest) hasRewrittenInput(job *queuedJob) bool {
	for _, merge := range job.Merges {
		for _, input := range merge.Inputs {
			if _, isRewritten := slices.BinarySearch(r.Rewritten[job.Packs[input.Pack].Name], input.Item); isRewritten {
				return true
			}
		}
	}
	return false
}

// isBlockedBy reports whether job has an item of r.Restored or r.Moved as an ordinary input.
func (r RepackRequest) isBlockedBy(job *queuedJob) bool {
	for _, merge := range job.Merges {
		for _, input := range merge.Inputs {
			_, isRestored := slices.BinarySearch(r.Restored[job.Packs[input.Pack].Name], input.Item)
			_, isMoved := slices.BinarySearch(r.Moved[job.Packs[input.Pack].Name], input.Item)
			if (isRestored || isMoved) && !merge.IsRestore {
				return true
			}
		}
	}
	return false
}

// RequestRepack drops request if another is waiting.
func (d *Dispatcher) RequestRepack(request RepackRequest) {
	if !request.isEmpty() {
		select {
		case d.repackRequests <- request:
		default:
		}
	}
}

// Repack is RequestRepack, but waits until the dispatcher can take request.
func (d *Dispatcher) Repack(ctx context.Context, request RepackRequest) error {
	if !request.isEmpty() {
		select {
		case d.repackRequests <- request:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (d *Dispatcher) planRepack(ctx context.Context, request RepackRequest) {
	if d.force.isActive() {
		return
	}
	var sparse []packmeta.Entry
	for _, object := range request.Sparse {
		if entry, exists := d.Entries.GetEntry(object); exists {
			sparse = append(sparse, entry)
		}
	}
	// A paced merge can wait for hours, and would hide its soft-deleted inputs until then. The next plan has its other inputs again.
	d.queue.jobs = slices.DeleteFunc(d.queue.jobs, func(job *queuedJob) bool { return job.compactor == "" && request.isBlockedBy(job) })
	d.addPlan(ctx, d.planCopies(sparse), 0)
	d.addPlan(ctx, d.planSoftDeletedCopies(request.Restored, false), 0)
	d.addPlan(ctx, d.planSoftDeletedCopies(request.Moved, true), 0)
	if len(request.Rewritten) > 0 {
		d.planRewrites(ctx, request)
	}
}

// planRewrites plans the copies of request.Rewritten. A paced merge that has one of those items starts at once instead.
func (d *Dispatcher) planRewrites(ctx context.Context, request RepackRequest) {
	for _, job := range d.queue.jobs {
		if now := time.Now(); job.failureCount == 0 && job.readyAt.After(now) && request.hasRewrittenInput(job) {
			job.readyAt = now
		}
	}
	var entries []packmeta.Entry
	for object, items := range request.Rewritten {
		if entry, exists := d.Entries.GetEntry(object); exists {
			entries = append(entries, selectRestoredItems(entry, slices.DeleteFunc(items, entry.Removed.Contains)))
		}
	}
	d.addPlan(ctx, d.planCopies(entries), 0)
}

func (d *Dispatcher) planCopies(entries []packmeta.Entry) planner.Plan {
	return d.policy.PlanRepack(slices.Collect(d.hideUnavailable(slices.Values(entries))))
}

func (d *Dispatcher) planSoftDeletedCopies(itemsByObject map[string][]int, isOutputSoftDeleted bool) planner.Plan {
	var entries []packmeta.Entry
	for object, items := range itemsByObject {
		if entry, exists := d.Entries.GetEntry(object); exists {
			entries = append(entries, selectRestoredItems(entry, items))
		}
	}
	plan := d.planCopies(entries)
	for _, job := range plan.Jobs {
		for index := range job.Merges {
			job.Merges[index].IsRestore, job.Merges[index].IsOutputSoftDeleted = true, isOutputSoftDeleted
		}
	}
	return plan
}

// selectRestoredItems returns an entry for the planner in which exactly items are live. Its tier is above the writers', whose
// files a tail would deliver as new events.
func selectRestoredItems(entry packmeta.Entry, items []int) packmeta.Entry {
	pack := *entry.Pack
	pack.Tier = max(pack.Tier, packmeta.TierMinute)
	selected := packmeta.Entry{Pack: &pack, Revision: entry.Revision}
	for item := range pack.ItemCount() {
		if _, isRestored := slices.BinarySearch(items, item); !isRestored {
			selected.Removed.Add(item)
		}
	}
	return selected
}
