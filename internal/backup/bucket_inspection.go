package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// ErrRestoreGenerationInUse reports a restored store that would issue the revisions and partition IDs of another restore again.
var ErrRestoreGenerationInUse = errors.New("another restore was finished since this file was created: " +
	"create a new file with download-backup, or with update-database from this one, and restore that")

// inspectHistory compares the restored store with the markers and the change log. own is the history that the restore begins.
func (f Finisher) inspectHistory(ctx context.Context, found *inspection, own history, restore clusterview.Restore) error {
	markers, err := listMarkers(ctx, f.Store, own.storageID, nil)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(markers, own.isFencedBy) {
		return ErrRestoreGenerationInUse
	}
	source := newHistory(own.storageID, restore.Revision, restore.LogID)
	if slices.ContainsFunc(markers, source.isSupersededBy) {
		found.addLostCommits("the cluster has continued in another change log than the file's: use a newer backup")
	}
	if restore.LogID == "" {
		return nil
	}
	objects, err := listLog(ctx, f.Store, restore.LogID, 0, nil)
	if err != nil {
		return err
	}
	if len(objects) > 0 {
		if last := slices.MaxFunc(objects, func(a, b logObject) int { return cmp.Compare(a.last, b.last) }).last; last > restore.Revision {
			found.addLostCommits("the file ends at revision %d, but the change log continues to revision %d: run download-backup again", restore.Revision, last)
		} else if restore.HasWholeLog || restore.HadWholeLog {
			isStopped, err := isLogStoppedAfter(ctx, f.Store, restore.LogID, restore.Revision)
			if isStopped {
				found.addLostCommits("the file ends at revision %d, but the cluster has continued with --backup-interval 0: run download-backup again", restore.Revision)
			}
			return err
		}
		return nil
	}
	isLogged, isRestored := slices.Contains(markers, historyMarker{source, markerLogged}), slices.Contains(markers, historyMarker{source, markerRestored})
	if isLogged && (restore.HasWholeLog || restore.HadWholeLog) || !isLogged && !isRestored {
		found.addProblem("the bucket does not have the file's change log %s, so the file may be from another cluster", restore.LogID)
	}
	return nil
}

// inspectPacks looks for entries, in the restored store and in its manifests, whose objects the bucket lacks.
func (f Finisher) inspectPacks(ctx context.Context, found *inspection, storageID string) error {
	// The lost store deleted no object of these entries unless its log has continued, so one check serves both inspections.
	if found.hasFoundEveryPack = found.hasCurrentEntries && f.hasFoundEveryPack; found.hasFoundEveryPack {
		return nil
	}
	scan, err := f.Metastore.ScanEntries(ctx)
	if err != nil {
		return err
	}
	isListed, err := listPacks(ctx, f.Store)
	if err != nil {
		return err
	}
	var manifests []packmeta.Entry
	unlisted := map[string]packmeta.Entry{}
	for entry := range scan.ScannedEntries {
		if !isListed(entry.Object) {
			unlisted[entry.Object] = entry
		} else if entry.Tier == packmeta.TierManifest {
			manifests = append(manifests, entry)
		}
	}
	incomplete, err := f.findIncompleteManifests(ctx, found, manifests, isListed)
	if err != nil {
		return err
	}
	for _, unsealed := range incomplete {
		for _, entry := range unsealed.entries {
			if !isListed(entry.Object) {
				unlisted[entry.Object] = entry
			}
		}
	}
	missing, err := findLostObjects(ctx, f.Store, packmeta.PackObjectPrefix, slices.Sorted(maps.Keys(unlisted)))
	if len(missing) == 0 {
		found.hasFoundEveryPack = len(found.problems) == 0
		return err
	}
	isOwner := false
	for _, location := range f.Store.Locations() {
		if _, err = f.Store.Stat(ctx, location, metaapi.OwnerPrefix+storageID); err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return err
		}
		isOwner = isOwner || err == nil
	}
	found.addProblem("the bucket lacks %d packs that the restored metadata names, such as %s", len(missing), missing[0])
	if isOwner && !found.hasCurrentEntries { // Otherwise garbage collection has not deleted them, and they may return.
		found.hasLostCommits, found.incompleteManifests = true, incomplete
		for _, object := range missing {
			found.deletedPacks = append(found.deletedPacks, packmeta.ReplacedObject{Object: object, AddedRevision: unlisted[object].Revision})
			if unlisted[object].Tier == packmeta.TierManifest {
				found.collectedManifests = append(found.collectedManifests, unlisted[object])
			}
		}
	}
	return nil
}
