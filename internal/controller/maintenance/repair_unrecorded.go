package maintenance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/backupformat"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// unrecordedObject is an object that has no entry in the inventory's snapshot.
type unrecordedObject struct {
	// copySizes has the size of each listed copy, by location.
	copySizes map[string]int64
	// size is 0, and checksums is nil, if they are unknown.
	size      int64
	checksums []objstore.RangeChecksum
	// replaced is zero unless a garbage record names the object.
	replaced   packmeta.ReplacedObject
	needsScrub bool
}

// listWholeCopies returns the locations of the copies that have the object's size, or else of the largest ones, and that size.
func (o *unrecordedObject) listWholeCopies() (locations []string, size int64) {
	sizes := slices.Collect(maps.Values(o.copySizes))
	if size = slices.Max(sizes); o.size > 0 && slices.Contains(sizes, o.size) {
		size = o.size
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(o.copySizes)), func(location string) bool { return o.copySizes[location] != size }), size
}

// repairUnrecorded restores the copy count and the second zone of the objects that have no entry in the inventory's snapshot: the metastore's
// backups and change log, the replaced packs that are still kept, the objects of the bulk path, and the packs that were
// uploaded before a disk was lost and are committed after it. A truncated copy counts as lost.
func (r *Reconciler) repairUnrecorded(ctx context.Context, inventories []*inventory, unreachable []string) error {
	objects, err := r.listUnrecorded(ctx, inventories)
	if err != nil {
		return err
	}
	backupSizes, scrubsBackups := map[string]int64{}, r.needsBackupScrub.Load() && len(unreachable) == 0
	for name, object := range objects {
		present, size := object.listWholeCopies()
		if object.needsScrub = scrubsBackups; !object.needsScrub && len(present) >= r.Objects.CopyCount() && !r.Objects.CanAddZone(present, unreachable...) {
			delete(objects, name)
		} else if checksum, hasChecksum := payload.ParseChecksum(name); hasChecksum {
			object.checksums = []objstore.RangeChecksum{{Size: size, Checksum: checksum}}
		} else if strings.HasPrefix(name, objstore.BackupPrefix) {
			backupSizes[name] = size
		}
	}
	reachable := r.Objects
	for _, location := range unreachable {
		reachable = reachable.WithoutLocation(location)
	}
	backupChecksums, err := backupformat.ReadChecksums(ctx, reachable, backupSizes)
	for name := range backupSizes {
		if checksums, canCopy := backupChecksums[name]; canCopy {
			objects[name].checksums = checksums
		} else {
			r.needsBackupScrub.Store(true)
			delete(objects, name)
		}
	}
	var group errgroup.Group
	group.SetLimit(repairConcurrency)
	for name, object := range objects {
		group.Go(func() error {
			if err := r.repairUnrecordedObject(ctx, name, object, unreachable); err != nil && !errors.Is(err, objstore.ErrNotFound) { // It may have been deleted since the listing.
				return fmt.Errorf("copy an object that has no entry: %w", err)
			}
			return nil
		})
	}
	if err = errors.Join(err, group.Wait()); err == nil && scrubsBackups {
		r.needsBackupScrub.Store(false)
	}
	return err
}

// listUnrecorded returns the objects of repairUnrecorded by name, with the checksums that the metastore has.
func (r *Reconciler) listUnrecorded(ctx context.Context, inventories []*inventory) (map[string]*unrecordedObject, error) {
	// As in FindOrphans, the leases are read before the entries.
	leases, err := r.Store.ListUploadLeases(ctx)
	if err != nil {
		return nil, err
	}
	references, err := r.References.LoadReferences(ctx)
	if err != nil {
		return nil, err
	}
	replacedObjects, err := findReplacedObjects(ctx, r.Store)
	if err != nil {
		return nil, err
	}
	objects := map[string]*unrecordedObject{}
	for _, listing := range inventories {
		addCopy := func(info objstore.Info) error {
			if objects[info.Name] == nil {
				objects[info.Name] = &unrecordedObject{copySizes: map[string]int64{}, replaced: replacedObjects[info.Name]}
			}
			objects[info.Name].copySizes[listing.location] = info.Size
			return nil
		}
		for _, prefix := range []string{objstore.BackupPrefix, objstore.PayloadPrefix} {
			if err := r.Objects.List(ctx, listing.location, prefix, addCopy); err != nil {
				return nil, err
			}
		}
		for index, name := range listing.unrecorded {
			lease, err := packmeta.ParseObjectLease(name)
			_, isReplaced := replacedObjects[name]
			if _, hasEntry := references.GetEntry(name); err == nil && (hasEntry || isReplaced || !leases.IsGone(lease)) {
				_ = addCopy(objstore.Info{Name: name, Size: listing.unrecordedSizes[index]}) // It returns no error.
			}
		}
	}
	for name, object := range objects {
		if object.replaced.Size > 0 {
			object.size, object.checksums = object.replaced.Size, object.replaced.ListChecksums()
		} else if entry, exists := references.GetEntry(name); exists {
			object.size, object.checksums = entry.Size, entry.ListChecksums()
		}
	}
	return objects, nil
}

func (r *Reconciler) repairUnrecordedObject(ctx context.Context, name string, object *unrecordedObject, unreachable []string) error {
	present, size := object.listWholeCopies()
	source := objstore.Object{Name: name, Locations: present}
	if object.needsScrub && object.checksums != nil && len(present) > 0 {
		corrupt, err := r.Objects.Scrub(ctx, source, size, object.checksums)
		if r.logCorruptCopies(name, corrupt, err); err != nil && len(corrupt) < len(present) {
			return err
		}
	}
	_, err := r.Objects.Repair(ctx, source, object.checksums, unreachable...)
	switch isEveryCopyListed := len(unreachable) == 0 && isSubset(object.replaced.Locations, r.Objects.Locations()); {
	case err == nil || object.checksums == nil:
	case strings.HasPrefix(name, objstore.BackupPrefix):
		if r.isEveryCopyCorrupt(ctx, source, object.checksums[0]) {
			r.needsBackupScrub.Store(true)
			return nil // No part of it is usable. The next backup is its repair.
		}
	case isEveryCopyListed && (object.replaced.Size > 0 || strings.HasPrefix(name, objstore.PayloadPrefix) && r.isEveryCopyCorrupt(ctx, source, object.checksums[0])):
		// No unlisted copy can be intact. The corruption may spare the files that a backup needs, or other requests of a payload.
		_, err = r.Objects.Repair(ctx, source, nil)
	}
	return err
}

// isEveryCopyCorrupt reports whether each copy of object was read, and fails checksum, which covers the whole object.
func (r *Reconciler) isEveryCopyCorrupt(ctx context.Context, object objstore.Object, checksum objstore.RangeChecksum) bool {
	corrupt, err := r.Objects.Scrub(ctx, object, checksum.Size, []objstore.RangeChecksum{checksum})
	return errors.Is(err, objstore.ErrNoIntactCopy) && len(corrupt) == len(object.Locations)
}
