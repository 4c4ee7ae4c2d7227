package maintenance

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// rebuildPauseRatio is the pause after a rebuild that has failed, in multiples of its duration.
const rebuildPauseRatio = 20

// ListedObject is an object with the locations of its whole copies.
type ListedObject struct {
	objstore.Object
	Size int64
}

// listCorruptManifests returns the manifests that the scrub could not repair. A listing does not show those.
func (r *Reconciler) listCorruptManifests(ctx context.Context, references ReferenceSet) ([]string, error) {
	record, err := r.Store.GetRecord(ctx, corruptRecordName)
	return slices.DeleteFunc(strings.Fields(string(record.Value)), func(name string) bool {
		entry, exists := references.GetEntry(name)
		return !exists || entry.Tier != packmeta.TierManifest
	}), err
}

// startRebuild rebuilds the manifests that have no intact copy, unless a rebuild is running or has just failed. It reads their packs, so the
// inventories do not wait for it. REQUIRES: every listing of inventories has succeeded.
func (r *Reconciler) startRebuild(ctx context.Context, inventories []*inventory, corruptManifests []string) {
	if !r.isRebuilding.CompareAndSwap(false, true) {
		return
	}
	go func() {
		start := time.Now()
		unreferenced, err := r.listUnreferenced(ctx, inventories)
		if err == nil {
			var count int
			seemsIntact := func(object string) bool {
				return countListedCopies(inventories, object) > 0 && !slices.Contains(corruptManifests, object)
			}
			if count, err = r.References.RebuildManifests(ctx, seemsIntact, unreferenced); count > 0 {
				r.Logger.Warn("lost manifests were rebuilt from their packs", "count", count)
			}
		}
		if err == nil || ctx.Err() != nil {
			r.isRebuilding.Store(false)
			return
		}
		r.Logger.Error("a lost manifest cannot be rebuilt from its packs", "error", err)
		time.AfterFunc(rebuildPauseRatio*time.Since(start), func() { r.isRebuilding.Store(false) })
	}()
}

// listUnreferenced returns the packs of inventories that had no entry, and that no garbage record names.
func (r *Reconciler) listUnreferenced(ctx context.Context, inventories []*inventory) (unreferenced []ListedObject, err error) {
	replacedObjects, err := findReplacedObjects(ctx, r.Store)
	objects := map[string]*unrecordedObject{}
	for _, listing := range inventories {
		for index, name := range listing.unrecorded {
			if _, isReplaced := replacedObjects[name]; isReplaced {
				continue
			} else if objects[name] == nil {
				objects[name] = &unrecordedObject{copySizes: map[string]int64{}}
			}
			objects[name].copySizes[listing.location] = listing.unrecordedSizes[index]
		}
	}
	for name, object := range objects {
		locations, size := object.listWholeCopies()
		unreferenced = append(unreferenced, ListedObject{objstore.Object{Name: name, Locations: locations}, size})
	}
	return unreferenced, err
}
