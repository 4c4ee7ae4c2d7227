package maintenance

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// repairConcurrency is the number of objects whose copies wait in the [JobDispatcher] or run.
	repairConcurrency = 256
	// maxRepairDuration ends the repairs of an inventory, so that a further failure and a store's restart are noticed during a long repair.
	maxRepairDuration = 5 * time.Minute
	// maxZoneRepairCount bounds the copies to a second zone in one inventory, since a lost copy is noticed only by the next.
	maxZoneRepairCount = 2048
	// copiesCheck names the problems of the inventory.
	copiesCheck = "copies"
)

// repairCopies restores the copy count of the objects of plan. A copy is lost if its location answers without it,
// is no longer configured, or has not answered for repairDelay. It returns the listings of the locations whose
// objects have all of their copies afterwards.
func (r *Reconciler) repairCopies(ctx context.Context, inventories []*inventory, plan *repairPlan) ([]*inventory, error) {
	inventories = selectSuccessful(inventories)
	r.reportRepairPlan(plan)
	hasMarker := slices.ContainsFunc(inventories, func(listing *inventory) bool { return len(listing.startMarkers) > 0 })
	zones := map[string]string{}
	for _, listing := range inventories {
		zones[listing.location] = r.Objects.GetZone(listing.location)
	}
	if hasMarker || len(plan.repairs) > 0 || r.needsBackupScrub.Load() && len(plan.unreachable) == 0 || !maps.Equal(zones, r.repairedZones) {
		r.repairedZones = nil
	}
	if len(inventories) < r.Objects.CopyCount() {
		return nil, nil
	}
	if err := r.repairEntries(ctx, plan); err != nil || len(plan.delayed) > 0 {
		return nil, err
	}
	if isDegraded, err := r.hasDegradedBackupPack(ctx, inventories); err != nil {
		return nil, err
	} else if isDegraded {
		r.repairedZones = nil
	}
	if r.repairedZones == nil && r.Objects.CopyCount() > 1 {
		if err := r.repairUnrecorded(ctx, inventories, plan.unreachable); err != nil {
			return nil, err
		}
		r.repairedZones = zones
	}
	if plan.hasDeferredRepairs || plan.uncheckedCount > 0 {
		return nil, nil
	}
	return slices.DeleteFunc(inventories, func(listing *inventory) bool { return plan.lostLocations[listing.location] }), nil
}

func (r *Reconciler) repairEntries(ctx context.Context, plan *repairPlan) (lastError error) {
	deadline := time.Now().Add(maxRepairDuration)
	for batch := range slices.Chunk(plan.repairs, swap.MaxEntryCount) {
		if plan.hasDeferredRepairs = time.Now().After(deadline); plan.hasDeferredRepairs {
			break
		}
		var group errgroup.Group
		group.SetLimit(repairConcurrency)
		for _, planned := range batch {
			group.Go(func() error {
				planned.locations, planned.err = r.repairObject(ctx, planned.entry, planned.locations, plan.unreachable)
				return planned.err
			})
		}
		if err := group.Wait(); err != nil {
			lastError = err
		}
		batch = slices.DeleteFunc(batch, func(planned *repair) bool { return planned.err != nil })
		relocations := make([]Relocation, len(batch))
		for index, planned := range batch {
			relocations[index] = Relocation{Object: planned.entry.Object, Locations: planned.locations}
		}
		if err := r.References.UpdateLocations(ctx, relocations); err != nil {
			if lastError = err; ctx.Err() != nil {
				break
			}
			continue // The packs of a lost manifest fail in every inventory, and must not keep the later batches from being copied.
		}
		r.Metrics.RepairedObjects.Add(float64(len(batch)))
		for _, planned := range batch {
			if planned.isDegraded {
				plan.degradedCount--
			} else {
				plan.singleZoneCount--
			}
		}
		r.reportRepairPlan(plan)
	}
	return lastError
}

// repairObject returns the locations of the object of entry after its repair. present lists those that have a copy.
func (r *Reconciler) repairObject(ctx context.Context, entry packmeta.Entry, present, unreachable []string) ([]string, error) {
	object, checksums := objstore.Object{Name: entry.Object, Locations: present}, entry.ListChecksums()
	if !isSubset(present, entry.Locations) { // No scrub has covered a copy that the entry does not name.
		if _, err := r.Objects.Scrub(ctx, object, entry.Size, checksums); err != nil {
			return nil, err
		}
	}
	return r.Objects.Repair(ctx, object, checksums, unreachable...)
}

// hasDegradedBackupPack reports whether a pack that only a backup names has a copy in inventories, but too few. That needs no
// failure of a location: a writer that still has a removed location uploads to it, and the pack may be replaced before an inventory.
func (r *Reconciler) hasDegradedBackupPack(ctx context.Context, inventories []*inventory) (bool, error) {
	copyCounts := map[string]int{}
	for _, listing := range inventories {
		for _, name := range listing.unrecorded {
			copyCounts[name]++
		}
	}
	maps.DeleteFunc(copyCounts, func(name string, count int) bool {
		// A pack that was replaced between two listings is unrecorded only in the later one.
		return count >= r.Objects.CopyCount() || countListedCopies(inventories, name) >= r.Objects.CopyCount()
	})
	if len(copyCounts) == 0 {
		return false, nil
	}
	packs, err := listBackupPacks(ctx, r.Store)
	return slices.ContainsFunc(slices.Collect(maps.Keys(packs)), func(name string) bool { return copyCounts[name] > 0 }), err
}

func countListedCopies(inventories []*inventory, object string) (count int) {
	for _, listing := range inventories {
		if listing.hasObject(object) {
			count++
		}
	}
	return count
}
