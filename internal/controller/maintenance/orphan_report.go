package maintenance

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// orphanReport describes what one complete inventory has left in the object store without a reference.
type orphanReport struct {
	startTime time.Time
	// oldestLease is the least upload lease of those objects, or math.MaxInt64.
	oldestLease int64
}

// FindOldestOrphanLease returns the least upload lease of the objects that have neither an entry nor a garbage record, as of an inventory
// of every location that started after since. While isKnown is false, it makes the next inventory find that out.
func (r *Reconciler) FindOldestOrphanLease(since time.Time) (lease int64, isKnown bool) {
	r.needsOrphanReport.Store(true)
	if report := r.lastOrphanReport.Load(); report != nil && report.startTime.After(since) {
		return report.oldestLease, true
	}
	return 0, false
}

// reportOrphans stores the report of an inventory that has deleted the objects in deleted, which is sorted, if one is needed.
func (r *Reconciler) reportOrphans(ctx context.Context, startTime time.Time, unreferenced, deleted []string) error {
	if !r.needsOrphanReport.Swap(false) {
		return nil
	}
	remaining := slices.DeleteFunc(slices.Clone(unreferenced), func(object string) bool {
		_, isDeleted := slices.BinarySearch(deleted, object)
		_, hasEntry := r.Entries.GetEntry(object)
		return isDeleted || hasEntry
	})
	replaced, err := findReplacedObjects(ctx, r.Store)
	if err != nil {
		return err
	}
	report := &orphanReport{startTime: startTime, oldestLease: math.MaxInt64}
	for _, object := range remaining {
		_, isReplaced := replaced[object]
		if lease, err := packmeta.ParseObjectLease(object); err == nil && !isReplaced {
			report.oldestLease = min(report.oldestLease, lease)
		}
	}
	r.lastOrphanReport.Store(report)
	return nil
}
