package controller

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/objstore"
)

const (
	// repairConcurrency is the number of objects that are copied at once.
	repairConcurrency = 8
	// ownerPrefix + the cluster's storage ID names an object that marks the bucket as this cluster's.
	ownerPrefix         = "owners/"
	storageIDRecordName = "storage-id"
)

// inventory is the listing of one location.
type inventory struct {
	location string
	err      error
	// nameHashes is sorted. It takes 24 MB for 3 million objects, a tenth of the names.
	nameHashes []uint64
	// unreferenced lists the objects that had no entry when they were listed.
	unreferenced []string
	owners       []string
}

var inventorySeed = maphash.MakeSeed()

func (i *inventory) hasObject(object string) bool {
	_, isFound := slices.BinarySearch(i.nameHashes, maphash.String(inventorySeed, object))
	return isFound
}

// reconcileObjects lists every location, deletes orphans and repairs lost copies.
func (t *term) reconcileObjects(ctx context.Context) error {
	snapshot := t.Entries.GetVersion().Snapshot // The listings must contain every object of this snapshot.
	var inventories []*inventory
	var group sync.WaitGroup
	for _, location := range t.Objects.Locations() {
		listing := &inventory{location: location}
		inventories = append(inventories, listing)
		group.Go(func() { listing.err = t.listLocation(ctx, listing) })
	}
	group.Wait()
	errs := []error{t.repairCopies(ctx, inventories, snapshot), t.deleteOrphans(ctx, inventories)}
	for _, listing := range inventories {
		errs = append(errs, listing.err)
	}
	return errors.Join(errs...)
}

func (t *term) listLocation(ctx context.Context, listing *inventory) error {
	err := t.Objects.List(ctx, listing.location, ownerPrefix, func(info objstore.Info) error {
		listing.owners = append(listing.owners, info.Name)
		return nil
	})
	if err != nil {
		return err
	}
	err = t.Objects.List(ctx, listing.location, metastore.PackObjectPrefix, func(info objstore.Info) error {
		entry, hasEntry := t.Entries.GetEntry(info.Name)
		if !hasEntry {
			listing.unreferenced = append(listing.unreferenced, info.Name)
		}
		if !hasEntry || entry.Size == info.Size { // A truncated copy counts as lost.
			listing.nameHashes = append(listing.nameHashes, maphash.String(inventorySeed, info.Name))
		}
		return nil
	})
	slices.Sort(listing.nameHashes)
	return err
}

func (t *term) deleteOrphans(ctx context.Context, inventories []*inventory) error {
	if err := t.checkOwnership(ctx, inventories); err != nil {
		return err
	}
	inventories = slices.DeleteFunc(slices.Clone(inventories), func(listing *inventory) bool { return listing.err != nil })
	var unreferenced []string
	for _, listing := range inventories {
		unreferenced = append(unreferenced, listing.unreferenced...)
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
	for _, listing := range inventories {
		orphans := slices.DeleteFunc(slices.Clone(listing.unreferenced), func(object string) bool {
			_, isOrphan := slices.BinarySearch(allOrphans, object)
			return !isOrphan
		})
		err := t.deleteObjects(ctx, listing.location, orphans)
		if err == nil {
			t.metrics.deletedObjects.WithLabelValues("orphan").Add(float64(len(orphans)))
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// checkOwnership returns an error if another cluster has used the bucket. To a new or wrong metastore, every object
// of that cluster looks like an orphan.
func (t *term) checkOwnership(ctx context.Context, inventories []*inventory) error {
	record, err := t.Store.GetRecord(ctx, storageIDRecordName)
	if err == nil && record.Revision == 0 {
		record.Value = []byte(rand.Text())
		record, err = t.Store.SwapRecord(ctx, record)
	}
	if err != nil {
		return err
	}
	marker, markerCount := ownerPrefix+string(record.Value), 0
	for _, listing := range inventories {
		for _, owner := range listing.owners {
			if owner != marker {
				return fmt.Errorf("orphans are not deleted: location %s has the marker %s of another cluster, and this cluster's is %s", listing.location, owner, marker)
			}
			markerCount++
		}
	}
	if markerCount < t.Objects.CopyCount() {
		_, err = t.Objects.Put(ctx, marker, record.Value)
	}
	return err
}

// repair is an object with too few copies, or whose entry names the wrong locations.
type repair struct {
	entry metastore.Entry
	// locations lists the intact copies before the repair, and all copies after it.
	locations []string
	err       error
}

// repairCopies restores the copy count of the objects of snapshot. A copy is lost if its location answers without it,
// is no longer configured, or has not answered for Config.RepairDelay.
func (t *term) repairCopies(ctx context.Context, inventories []*inventory, snapshot int64) error {
	var unreachable, delayed []string
	for _, listing := range inventories {
		if listing.err == nil {
			delete(t.unreachableSince, listing.location)
			continue
		}
		if t.unreachableSince[listing.location].IsZero() {
			t.unreachableSince[listing.location] = time.Now()
		}
		unreachable = append(unreachable, listing.location)
		if time.Since(t.unreachableSince[listing.location]) < t.RepairDelay {
			delayed = append(delayed, listing.location)
		}
	}
	repairs, lostCount := t.findRepairs(inventories, delayed, snapshot)
	t.metrics.lostObjects.Set(float64(lostCount))
	t.metrics.degradedObjects.Set(float64(len(repairs)))
	if len(inventories)-len(unreachable) < t.Objects.CopyCount() {
		return nil
	}
	var lastError error
	for batch := range slices.Chunk(repairs, maxSwapEntryCount) {
		var group errgroup.Group
		group.SetLimit(repairConcurrency)
		for _, r := range batch {
			group.Go(func() error {
				r.locations, r.err = t.Objects.Repair(ctx, objstore.Object{Name: r.entry.Object, Locations: r.locations}, listChecksums(r.entry), unreachable...)
				return r.err
			})
		}
		if err := group.Wait(); err != nil {
			lastError = err
		}
		batch = slices.DeleteFunc(batch, func(r *repair) bool { return r.err != nil })
		err := commitEach(ctx, t.swapper, batch, func(builder *swapBuilder, r *repair) {
			builder.updatePack(r.entry.Object, func(pack *metastore.Pack) { pack.Locations = r.locations })
		})
		if err != nil {
			return err
		}
		t.metrics.repairedObjects.Add(float64(len(batch)))
		t.metrics.degradedObjects.Sub(float64(len(batch)))
	}
	return lastError
}

func listChecksums(entry metastore.Entry) (checksums []objstore.RangeChecksum) {
	for _, s := range entry.LiveSegments {
		checksums = append(checksums, objstore.RangeChecksum{Offset: s.Offset, Size: s.Size, Checksum: s.Checksum})
	}
	for _, record := range entry.LiveQuarantined {
		checksums = append(checksums, objstore.RangeChecksum{Offset: record.Offset, Size: record.Size, Checksum: record.Checksum})
	}
	return checksums
}

// findRepairs also counts the objects with no known copy. It leaves alone those with a copy on a delayed location.
func (t *term) findRepairs(inventories []*inventory, delayed []string, snapshot int64) (repairs []*repair, lostCount int) {
	var present []string
	for entry := range t.Entries.Entries(metastore.TierWriter, metastore.TierFinal) {
		if entry.Revision > snapshot || slices.ContainsFunc(entry.Locations, func(location string) bool { return slices.Contains(delayed, location) }) {
			continue
		}
		present = present[:0]
		recordedCount := 0
		for _, listing := range inventories {
			if listing.err == nil && listing.hasObject(entry.Object) {
				present = append(present, listing.location)
				if slices.Contains(entry.Locations, listing.location) {
					recordedCount++
				}
			}
		}
		switch {
		case len(present) == 0:
			lostCount++
		case recordedCount < max(len(entry.Locations), t.Objects.CopyCount()):
			repairs = append(repairs, &repair{entry: entry, locations: slices.Clone(present)})
		}
	}
	return repairs, lostCount
}
