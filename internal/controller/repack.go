package controller

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// repackRequest asks for segments to be copied to new packs.
type repackRequest struct {
	// sparse lists objects whose live segments are copied.
	sparse []string
	// restored maps an object to its held items that are copied, in ascending order. The copies are live.
	restored map[string][]int
	// moved is like restored, but the copies are held too.
	moved map[string][]int
}

// isBlockedBy reports whether job has an item of r.restored or r.moved as an ordinary input.
func (r repackRequest) isBlockedBy(job *queuedJob) bool {
	for _, merge := range job.Merges {
		for _, input := range merge.Inputs {
			_, isRestored := slices.BinarySearch(r.restored[job.Packs[input.Pack].Name], input.Item)
			_, isMoved := slices.BinarySearch(r.moved[job.Packs[input.Pack].Name], input.Item)
			if (isRestored || isMoved) && !merge.IsRestore {
				return true
			}
		}
	}
	return false
}

// requestRepack drops request if another is waiting.
func (d *dispatcher) requestRepack(request repackRequest) {
	if len(request.sparse)+len(request.restored)+len(request.moved) > 0 {
		select {
		case d.repackRequests <- request:
		default:
		}
	}
}

func (d *dispatcher) planRepack(ctx context.Context, request repackRequest) {
	if d.force.isActive() {
		return
	}
	var sparse []metastore.Entry
	for _, object := range request.sparse {
		if entry, exists := d.Entries.GetEntry(object); exists {
			sparse = append(sparse, entry)
		}
	}
	// A paced merge can wait for hours, and would hide its held inputs until then. The next plan has its other inputs again.
	d.queue.jobs = slices.DeleteFunc(d.queue.jobs, func(job *queuedJob) bool { return job.compactor == "" && request.isBlockedBy(job) })
	d.addPlan(ctx, d.planCopies(sparse), 0)
	d.addPlan(ctx, d.planHeldCopies(request.restored, false), 0)
	d.addPlan(ctx, d.planHeldCopies(request.moved, true), 0)
}

func (d *dispatcher) planCopies(entries []metastore.Entry) planner.Plan {
	return d.policy.PlanRepack(slices.Collect(d.hideUnavailable(slices.Values(entries))))
}

func (d *dispatcher) planHeldCopies(itemsByObject map[string][]int, isOutputHeld bool) planner.Plan {
	var entries []metastore.Entry
	for object, items := range itemsByObject {
		if entry, exists := d.Entries.GetEntry(object); exists {
			entries = append(entries, selectRestoredItems(entry, items))
		}
	}
	plan := d.planCopies(entries)
	for _, job := range plan.Jobs {
		for index := range job.Merges {
			job.Merges[index].IsRestore, job.Merges[index].IsOutputHeld = true, isOutputHeld
		}
	}
	return plan
}

// selectRestoredItems returns an entry for the planner in which exactly items are live. Its tier is above the writers', whose
// files a tail would deliver as new events.
func selectRestoredItems(entry metastore.Entry, items []int) metastore.Entry {
	pack := *entry.Pack
	pack.Tier = max(pack.Tier, metastore.TierMinute)
	selected := metastore.Entry{Pack: &pack, Revision: entry.Revision}
	for item := range pack.ItemCount() {
		if _, isRestored := slices.BinarySearch(items, item); !isRestored {
			selected.Removed.Add(item)
		}
	}
	return selected
}
