package controller

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/controller/planner"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// repackRequest asks for segments to be copied to new packs.
type repackRequest struct {
	// sparse lists objects whose live segments are copied.
	sparse []string
	// restored maps an object to its held items that are copied, in ascending order. The copies are live.
	restored map[string][]int
}

// isBlockedBy reports whether job has an item of r.restored as an ordinary input.
func (r repackRequest) isBlockedBy(job *queuedJob) bool {
	for _, merge := range job.Merges {
		for _, input := range merge.Inputs {
			if _, isRestored := slices.BinarySearch(r.restored[job.Packs[input.Pack].Name], input.Item); isRestored && !merge.IsRestore {
				return true
			}
		}
	}
	return false
}

// requestRepack drops request if another is waiting.
func (d *dispatcher) requestRepack(request repackRequest) {
	if len(request.sparse)+len(request.restored) > 0 {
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
	var sparse, restored []metastore.Entry
	for _, object := range request.sparse {
		if entry, exists := d.Entries.GetEntry(object); exists {
			sparse = append(sparse, entry)
		}
	}
	for object, items := range request.restored {
		if entry, exists := d.Entries.GetEntry(object); exists {
			restored = append(restored, selectRestoredItems(entry, items))
		}
	}
	// A paced merge can wait for hours, and would hide its held inputs until then. The next plan has its other inputs again.
	d.queue.jobs = slices.DeleteFunc(d.queue.jobs, func(job *queuedJob) bool { return job.compactor == "" && request.isBlockedBy(job) })
	planCopies := func(entries []metastore.Entry) planner.Plan {
		return d.policy.PlanRepack(slices.Collect(d.hideUnavailable(slices.Values(entries))))
	}
	d.addPlan(ctx, planCopies(sparse), 0)
	plan := planCopies(restored)
	for _, job := range plan.Jobs {
		for index := range job.Merges {
			job.Merges[index].IsRestore = true
		}
	}
	d.addPlan(ctx, plan, 0)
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
