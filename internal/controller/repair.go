package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// repairConcurrency is the number of objects that are copied at once.
	repairConcurrency = 8
	// maxZoneRepairCount bounds the copies to a second zone in one inventory, since a lost copy is noticed only by the next.
	maxZoneRepairCount = 2048
	// copiesCheck names the findings of the inventory.
	copiesCheck = "copies"
)

// repair is an object with too few copies or zones, or whose entry names the wrong locations.
type repair struct {
	entry metastore.Entry
	// locations lists the listed copies before the repair, and all copies after it.
	locations []string
	// isDegraded is false if the object lacks only a second zone.
	isDegraded bool
	err        error
}

// damage is the difference between the entries and the listings.
type damage struct {
	repairs []*repair
	// degradedCount counts the objects that need a repair, or that have a copy on a delayed location.
	degradedCount int
	// singleZoneCount counts the other objects that can get a copy in a second zone.
	singleZoneCount int
	// lostCount counts the objects with no reachable copy. lostExample names one, and lostLocations has the locations of all.
	lostCount     int
	lostExample   string
	lostLocations map[string]bool
}

// repairCopies restores the copy count of the objects of snapshot. A copy is lost if its location answers without it,
// is no longer configured, or has not answered for Config.RepairDelay. It returns the listings of the locations whose
// objects have all of their copies afterwards.
func (t *term) repairCopies(ctx context.Context, inventories []*inventory, snapshot int64) ([]*inventory, error) {
	unreachable, delayed := t.classifyFailedLocations(inventories)
	inventories = slices.DeleteFunc(slices.Clone(inventories), func(listing *inventory) bool { return listing.err != nil })
	found := t.findDamage(inventories, unreachable, delayed, snapshot)
	t.metrics.unreachableStores.Set(float64(len(unreachable)))
	t.reportDamage(&found)
	hasMarker := slices.ContainsFunc(inventories, func(listing *inventory) bool { return len(listing.startMarkers) > 0 })
	zones := map[string]string{}
	for _, listing := range inventories {
		zones[listing.location] = t.Objects.GetZone(listing.location)
	}
	if hasMarker || len(found.repairs) > 0 || !maps.Equal(zones, t.repairedZones) {
		t.repairedZones = nil
	}
	if len(inventories) < t.Objects.CopyCount() {
		return nil, nil
	}
	if err := t.repairEntries(ctx, &found, unreachable); err != nil || len(delayed) > 0 {
		return nil, err
	}
	if isDegraded, err := t.hasDegradedBackupPack(ctx, inventories); err != nil {
		return nil, err
	} else if isDegraded {
		t.repairedZones = nil
	}
	if t.repairedZones == nil && t.Objects.CopyCount() > 1 {
		if err := t.repairUnrecorded(ctx, inventories, unreachable); err != nil {
			return nil, err
		}
		t.repairedZones = zones
	}
	return slices.DeleteFunc(inventories, func(listing *inventory) bool { return found.lostLocations[listing.location] }), nil
}

// classifyFailedLocations returns the locations whose listing failed, and those of them that are within Config.RepairDelay.
func (t *term) classifyFailedLocations(inventories []*inventory) (unreachable, delayed []string) {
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
	return unreachable, delayed
}

// findDamage plans no repair of an object with a copy on a delayed location. REQUIRES: no inventory has failed.
func (t *term) findDamage(inventories []*inventory, unreachable, delayed []string, snapshot int64) damage {
	found := damage{lostLocations: map[string]bool{}}
	var present []string
	var singleZone []*repair
	listings := map[string]*inventory{}
	for _, listing := range inventories {
		listings[listing.location] = listing
	}
	for entry := range t.Entries.Entries(metastore.TierWriter, metastore.TierFinal) {
		if entry.Revision > snapshot {
			continue
		}
		present = slices.DeleteFunc(append(present[:0], entry.Locations...), func(location string) bool {
			return listings[location] == nil || !listings[location].hasObject(entry.Object)
		})
		// Only an object that needs a repair is searched for elsewhere, or the cost would be entries times locations.
		isDegraded := len(present) < max(len(entry.Locations), t.Objects.CopyCount())
		lacksZone := !isDegraded && t.Objects.CanAddZone(entry.Locations, unreachable...)
		for index := 0; (isDegraded || lacksZone) && index < len(inventories); index++ {
			if listing := inventories[index]; listing.hasObject(entry.Object) && !slices.Contains(present, listing.location) {
				present = append(present, listing.location)
			}
		}
		switch {
		case len(present) == 0:
			found.lostCount, found.lostExample = found.lostCount+1, entry.Object
			for _, location := range entry.Locations {
				found.lostLocations[location] = true
			}
		case isDegraded:
			found.degradedCount++
			if !slices.ContainsFunc(entry.Locations, func(location string) bool { return slices.Contains(delayed, location) }) {
				found.repairs = append(found.repairs, &repair{entry: entry, locations: slices.Clone(present), isDegraded: true})
			}
		case lacksZone:
			singleZone = append(singleZone, &repair{entry: entry, locations: slices.Clone(present)})
		}
	}
	found.singleZoneCount, found.repairs = len(singleZone), append(found.repairs, singleZone[:min(len(singleZone), maxZoneRepairCount)]...)
	return found
}

func (t *term) reportDamage(found *damage) {
	t.metrics.lostObjects.Set(float64(found.lostCount))
	t.metrics.degradedObjects.Set(float64(found.degradedCount))
	var problems []api.Problem
	if found.lostCount > 0 {
		problems = append(problems, api.NewProblem("objects_lost", api.SeverityError,
			"%d objects are lost or have no reachable copy, such as %s: `zorvane verify` lists them", found.lostCount, found.lostExample))
	}
	if found.degradedCount > 0 {
		problems = append(problems, api.NewProblem("objects_degraded", api.SeverityError,
			"%d objects are degraded to fewer than %d copies: stop no object store", found.degradedCount, t.Objects.CopyCount()))
	}
	if found.singleZoneCount > 0 {
		problems = append(problems, api.NewProblem("zone_unsafe", api.SeverityWarning, "%d objects have all of their copies in one zone, and are being copied to another", found.singleZoneCount))
	}
	t.findings.setProblems(copiesCheck, problems)
}

func (t *term) repairEntries(ctx context.Context, found *damage, unreachable []string) (lastError error) {
	for batch := range slices.Chunk(found.repairs, maxSwapEntryCount) {
		var group errgroup.Group
		group.SetLimit(repairConcurrency)
		for _, r := range batch {
			group.Go(func() error {
				r.locations, r.err = t.repairObject(ctx, r.entry, r.locations, unreachable)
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
		for _, r := range batch {
			if r.isDegraded {
				found.degradedCount--
			} else {
				found.singleZoneCount--
			}
		}
		t.reportDamage(found)
	}
	return lastError
}

// repairObject returns the locations of the object of entry after its repair. present lists those that have a copy.
func (t *term) repairObject(ctx context.Context, entry metastore.Entry, present, unreachable []string) ([]string, error) {
	object, checksums := objstore.Object{Name: entry.Object, Locations: present}, entry.ListChecksums()
	if !isSubset(present, entry.Locations) { // No scrub has covered a copy that the entry does not name.
		if _, err := t.Objects.Scrub(ctx, object, entry.Size, checksums); err != nil {
			return nil, err
		}
	}
	return t.Objects.Repair(ctx, object, checksums, unreachable...)
}

// hasDegradedBackupPack reports whether a pack that only a backup names has a copy in inventories, but too few. That needs no
// failure of a location: a writer that still has a removed location uploads to it, and the pack may be replaced before an inventory.
func (t *term) hasDegradedBackupPack(ctx context.Context, inventories []*inventory) (bool, error) {
	copyCounts := map[string]int{}
	for _, listing := range inventories {
		for _, name := range listing.unrecorded {
			copyCounts[name]++
		}
	}
	maps.DeleteFunc(copyCounts, func(name string, count int) bool {
		// A pack that was replaced between two listings is unrecorded only in the later one.
		return count >= t.Objects.CopyCount() || countListedCopies(inventories, name) >= t.Objects.CopyCount()
	})
	if len(copyCounts) == 0 {
		return false, nil
	}
	packs, err := t.listBackupPacks(ctx)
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

// repairUnrecorded restores the copy count and the second zone of the objects that have no entry in the inventory's snapshot: the metastore's
// backups and change log, the replaced packs that are still kept, the objects of the bulk path, and the packs that were
// uploaded before a disk was lost and are committed after it.
func (t *term) repairUnrecorded(ctx context.Context, inventories []*inventory, unreachable []string) error {
	// As in FindOrphans, the leases are read before the entries.
	leases, err := t.Store.ListUploadLeases(ctx)
	if err == nil {
		err = t.Entries.Sync(ctx)
	}
	if err != nil {
		return err
	}
	replacedObjects, err := findReplacedObjects(ctx, t.Store)
	if err != nil {
		return err
	}
	locations, payloadSizes := map[string][]string{}, map[string]int64{}
	for _, listing := range inventories {
		names, err := t.Objects.ListNames(ctx, listing.location, objstore.BackupPrefix)
		if err != nil {
			return err
		}
		err = t.Objects.List(ctx, listing.location, objstore.PayloadPrefix, func(info objstore.Info) error {
			names, payloadSizes[info.Name] = append(names, info.Name), max(payloadSizes[info.Name], info.Size)
			return nil
		})
		if err != nil {
			return err
		}
		for _, name := range listing.unrecorded {
			lease, err := metastore.ParseObjectLease(name)
			_, isReplaced := replacedObjects[name]
			if _, hasEntry := t.Entries.GetEntry(name); err == nil && (hasEntry || isReplaced || !leases.IsGone(lease)) {
				names = append(names, name)
			}
		}
		for _, name := range names {
			locations[name] = append(locations[name], listing.location)
		}
	}
	var group errgroup.Group
	group.SetLimit(repairConcurrency)
	for name, present := range locations {
		if len(present) >= t.Objects.CopyCount() && !t.Objects.CanAddZone(present, unreachable...) {
			continue
		}
		group.Go(func() error {
			var checksums []objstore.RangeChecksum
			object, replaced := objstore.Object{Name: name, Locations: present}, replacedObjects[name]
			if replaced.Size > 0 {
				checksums = replaced.ListChecksums()
			} else if entry, exists := t.Entries.GetEntry(name); exists {
				checksums = entry.ListChecksums()
			}
			checksum, hasPayloadChecksum := payload.ParseChecksum(name)
			if hasPayloadChecksum {
				checksums = []objstore.RangeChecksum{{Size: payloadSizes[name], Checksum: checksum}}
			}
			_, err := t.Objects.Repair(ctx, object, checksums, unreachable...)
			if err != nil && len(unreachable) == 0 && isSubset(replaced.Locations, t.Objects.Locations()) &&
				(replaced.Size > 0 || hasPayloadChecksum && t.isEveryCopyCorrupt(ctx, object, checksums[0])) {
				// No unlisted copy can be intact. The damage may spare the files that a backup needs, or other requests of a payload.
				_, err = t.Objects.Repair(ctx, object, nil)
			}
			if err != nil && !errors.Is(err, objstore.ErrNotFound) { // It may have been deleted since the listing.
				return fmt.Errorf("copy an object that has no entry: %w", err)
			}
			return nil
		})
	}
	return group.Wait()
}

// isEveryCopyCorrupt reports whether each copy of object was read, and fails checksum, which covers the whole object.
func (t *term) isEveryCopyCorrupt(ctx context.Context, object objstore.Object, checksum objstore.RangeChecksum) bool {
	corrupt, err := t.Objects.Scrub(ctx, object, checksum.Size, []objstore.RangeChecksum{checksum})
	return errors.Is(err, objstore.ErrNoIntactCopy) && len(corrupt) == len(object.Locations)
}
