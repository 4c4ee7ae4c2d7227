package controller

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// minInventoryPause bounds the rate of the inventories that status requests start.
	minInventoryPause = time.Second
)

// inventory is the listing of one location.
type inventory struct {
	location string
	err      error
	// nameHashes is sorted. It takes 24 MB for 3 million objects, a tenth of the names.
	nameHashes []uint64
	// unrecorded lists the objects that had no entry, or one newer than the snapshot, when they were listed.
	unrecorded []string
	// deleted lists objects that a bucket with versioning keeps behind a delete marker.
	deleted []string
	owners  []string
	// startMarkers is listed first, so the other fields describe the disk of the process that created those markers, or of a later one.
	startMarkers []string
}

var inventorySeed = maphash.MakeSeed()

func (i *inventory) hasObject(object string) bool {
	_, isFound := slices.BinarySearch(i.nameHashes, maphash.String(inventorySeed, object))
	return isFound
}

// reconcileObjects lists every location, repairs lost copies, and deletes start markers and orphans. Only
// startInventory calls it, so calls do not overlap.
func (t *term) reconcileObjects(ctx context.Context) error {
	snapshot := t.Entries.GetVersion().Snapshot // The listings must contain every object of this snapshot.
	inventories, listingDuration := t.listLocations(ctx, snapshot)
	pause := min(idleRatio*listingDuration, computeMaxSweepPause(t.Entries.GetCounts()))
	complete, err := t.repairCopies(ctx, inventories, snapshot)
	errs, summary := []error{err}, inventorySummary{}
	for _, listing := range complete {
		err := t.deleteObjects(ctx, listing.location, listing.startMarkers)
		if errs = append(errs, err); err == nil {
			summary.deletedMarkers = append(summary.deletedMarkers, listing.startMarkers...)
		}
	}
	for _, listing := range inventories {
		errs, summary.seenMarkers = append(errs, listing.err), append(summary.seenMarkers, listing.startMarkers...)
	}
	summary.refreshAt = time.Now().Add(max(pause, minInventoryPause))
	t.lastInventory.Store(&summary)
	return errors.Join(append(errs, t.deleteOrphans(ctx, inventories))...)
}

// listLocations returns the inventory of each location, and the time that its requests took.
func (t *term) listLocations(ctx context.Context, snapshot int64) (inventories []*inventory, duration time.Duration) {
	for _, location := range t.Objects.Locations() {
		inventories = append(inventories, &inventory{location: location})
	}
	runStep := func(step func(*inventory) error) {
		start := time.Now()
		var group sync.WaitGroup
		for _, listing := range inventories {
			if listing.err == nil {
				group.Go(func() { listing.err = step(listing) })
			}
		}
		group.Wait()
		duration += time.Since(start)
	}
	runStep(func(listing *inventory) (err error) {
		listing.startMarkers, err = t.Objects.ListStartMarkers(ctx, listing.location)
		return err
	})
	// An upload may have lost its first copy with a restarted store's disk, and not have written its second yet.
	seenMarkers := t.lastInventory.Load().seenMarkers
	if t.Objects.CopyCount() > 1 && slices.ContainsFunc(inventories, func(listing *inventory) bool { return !isSubset(listing.startMarkers, seenMarkers) }) {
		retry.Sleep(ctx, objstore.SlowPutDuration)
	}
	runStep(func(listing *inventory) error { return t.listLocation(ctx, listing, snapshot) })
	return inventories, duration
}

func (t *term) listLocation(ctx context.Context, listing *inventory, snapshot int64) (err error) {
	if listing.owners, err = t.Objects.ListNames(ctx, listing.location, metastore.OwnerPrefix); err != nil {
		return err
	}
	err = t.Objects.List(ctx, listing.location, metastore.PackObjectPrefix, func(info objstore.Info) error {
		entry, hasEntry := t.Entries.GetEntry(info.Name)
		if !hasEntry || entry.Revision > snapshot {
			listing.unrecorded = append(listing.unrecorded, info.Name)
		}
		if !hasEntry || entry.Size == info.Size { // A truncated copy counts as lost.
			listing.nameHashes = append(listing.nameHashes, maphash.String(inventorySeed, info.Name))
		}
		return nil
	})
	if slices.Sort(listing.nameHashes); err == nil {
		listing.deleted = t.listDeleted(ctx, listing.location, metastore.PackObjectPrefix)
	}
	return err
}

// listDeleted only logs an error, because a store need not implement versioning.
func (t *term) listDeleted(ctx context.Context, location, prefix string) []string {
	names, err := t.Objects.ListDeleted(ctx, location, prefix)
	if err != nil && ctx.Err() == nil {
		t.Logger.Warn("the versions of deleted objects cannot be listed", "location", location, "error", err)
	}
	return names
}

func (t *term) deleteOrphans(ctx context.Context, inventories []*inventory) error {
	if err := t.checkOwnership(ctx, inventories); err != nil {
		return err
	}
	inventories = slices.DeleteFunc(slices.Clone(inventories), func(listing *inventory) bool { return listing.err != nil })
	var unreferenced []string
	for _, listing := range inventories {
		unreferenced = append(append(unreferenced, listing.unrecorded...), listing.deleted...)
	}
	// One call serves all locations, because it reads every garbage record.
	allOrphans, err := t.collector.findOrphans(ctx, unreferenced)
	if len(allOrphans) > 0 {
		// This fails if the metastore was rolled back, which makes committed packs look like orphans.
		if err := t.SyncChangeLog(ctx); err != nil {
			return err
		}
	}
	slices.Sort(allOrphans)
	errs := []error{err}
	filterOrphans := func(objects []string) []string {
		return slices.DeleteFunc(slices.Clone(objects), func(object string) bool {
			_, isOrphan := slices.BinarySearch(allOrphans, object)
			return !isOrphan
		})
	}
	for _, listing := range inventories {
		orphans := filterOrphans(listing.unrecorded)
		err := t.deleteObjects(ctx, listing.location, orphans)
		if err == nil {
			t.metrics.deletedObjects.WithLabelValues("orphan").Add(float64(len(orphans)))
		}
		errs = append(errs, err, t.Objects.EraseDeleted(ctx, listing.location, filterOrphans(listing.deleted)))
	}
	return errors.Join(errs...)
}

// checkOwnership returns an error if another cluster has used the bucket. To a new or wrong metastore, every object
// of that cluster looks like an orphan.
func (t *term) checkOwnership(ctx context.Context, inventories []*inventory) error {
	storageID, err := metastore.EnsureStorageID(ctx, t.Store)
	if err != nil {
		return err
	}
	marker, markerCount := metastore.OwnerPrefix+storageID, 0
	for _, listing := range inventories {
		for _, owner := range listing.owners {
			if owner != marker {
				return fmt.Errorf("orphans are not deleted: location %s has the marker %s of another cluster, and this cluster's is %s", listing.location, owner, marker)
			}
			markerCount++
		}
	}
	if markerCount < t.Objects.CopyCount() {
		_, err = t.Objects.Put(ctx, marker, []byte(storageID))
	}
	return err
}
