package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	sealed "github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// maxRecoveredEntryCount fits a transaction in which every entry has soft-deleted items. It is nearly twice the packs of a manifest.
const maxRecoveredEntryCount = metaapi.MaxTransactionOperations/2 - 8

// recoverManifests finds the entries of manifests, which the store restored at revision names, but which have been replaced and
// collected since. Their packs usually still exist, and later manifests name them.
//
// An entry that was committed by revision and sealed in a later manifest was not deleted in between, so the restored store had it.
// If neither that store nor a remaining manifest has it, one of the collected manifests did.
func (f Finisher) recoverManifests(ctx context.Context, manifests []packmeta.Entry, revision int64) (recovered []unsealedManifest, err error) {
	if len(manifests) == 0 {
		return nil, nil
	}
	scan, err := f.Metastore.ScanEntries(ctx)
	if err != nil {
		return nil, err
	}
	candidates, err := f.salvageEntries(ctx, revision, findLastManifestLease(scan))
	if err == nil {
		err = f.dropKnownEntries(ctx, candidates, scan, manifests)
	}
	if err != nil {
		return nil, fmt.Errorf("look for the entries of %d collected manifests: %w", len(manifests), err)
	}
	indexesByStream := map[packmeta.Stream][]int{}
	for index, collected := range manifests {
		recovered = append(recovered, unsealedManifest{manifest: collected})
		for item := range collected.Segments {
			stream := collected.Segments[item].Stream()
			indexesByStream[stream] = append(indexesByStream[stream], index)
		}
	}
	for _, entry := range candidates {
		for _, index := range indexesByStream[entry.Segments[0].Stream()] {
			if matched, isMatch := matchSections(entry, manifests[index]); isMatch && len(recovered[index].entries) < maxRecoveredEntryCount {
				recovered[index].entries = append(recovered[index].entries, matched)
				break
			}
		}
	}
	return recovered, nil
}

// matchSections reports whether the sections of collected cover the files of entry, and gives each the state of its section.
func matchSections(entry, collected packmeta.Entry) (matched packmeta.Entry, isMatch bool) {
	for item := range entry.Segments {
		file := &entry.Segments[item]
		index, exists := slices.BinarySearchFunc(collected.Segments, file.Stream(), func(section packmeta.Segment, stream packmeta.Stream) int {
			return section.Stream().Compare(stream)
		})
		if !exists || file.OldestRevision < collected.Segments[index].OldestRevision || file.NewestRevision > collected.Segments[index].NewestRevision {
			return entry, false
		}
		if collected.SoftDeleted.Contains(index) {
			entry.Removed.Add(item)
			entry.SoftDeleted.Add(item)
		}
	}
	return entry, true
}

// findLastManifestLease returns the newest upload lease of the manifests of scan. The controller may have used it after the scan's revision.
func findLastManifestLease(scan *packmeta.EntryUpdate) (lastLease int64) {
	for entry := range scan.ScannedEntries {
		if lease, err := packmeta.ParseObjectLease(entry.Object); err == nil && entry.Tier == packmeta.TierManifest {
			lastLease = max(lastLease, lease)
		}
	}
	return lastLease
}

// salvageEntries returns the entries up to revision whose objects exist, from the manifests whose upload lease is lastLease or was granted after revision.
func (f Finisher) salvageEntries(ctx context.Context, revision, lastLease int64) (map[string]packmeta.Entry, error) {
	packs, err := listObjectNames(ctx, f.Store, packmeta.PackObjectPrefix)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex // guards entries
	entries := map[string]packmeta.Entry{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(manifestReadConcurrency)
	for _, name := range packs {
		if lease, err := packmeta.ParseObjectLease(name); err != nil || lease <= revision && lease != lastLease { // A lease's ID is the revision that granted it.
			continue
		}
		group.Go(func() error {
			salvaged, err := f.salvageObject(ctx, name)
			mutex.Lock()
			defer mutex.Unlock()
			for _, entry := range salvaged {
				if _, exists := slices.BinarySearch(packs, entry.Object); exists && entry.Revision <= revision {
					entries[entry.Object] = entry
				}
			}
			return err
		})
	}
	return entries, group.Wait()
}

// salvageObject returns the entries of the first copy of name that is a manifest. It reads only the first bytes of another pack.
func (f Finisher) salvageObject(ctx context.Context, name string) ([]packmeta.Entry, error) {
	header, err := f.Store.ReadRange(ctx, objstore.Object{Name: name}, 0, sealed.HeaderSize)
	if errors.Is(err, objstore.ErrInvalidRange) || err == nil && !sealed.HasHeader(header) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	for _, location := range f.Store.Locations() {
		size, err := f.Store.Stat(ctx, location, name)
		if errors.Is(err, objstore.ErrNotFound) {
			continue
		}
		data := make([]byte, size)
		if err = errors.Join(err, f.Store.ReadCopyInto(ctx, location, name, 0, data)); err != nil {
			return nil, err
		}
		if entries := sealed.Salvage(data); entries != nil {
			return entries, nil
		}
	}
	return nil, nil
}

// dropKnownEntries deletes from candidates what the restored store names: in an entry of scan, a garbage record, or a manifest other than collected.
func (f Finisher) dropKnownEntries(ctx context.Context, candidates map[string]packmeta.Entry, scan *packmeta.EntryUpdate, collected []packmeta.Entry) error {
	records, err := f.Metastore.ListGarbage(ctx)
	if err != nil {
		return err
	}
	for _, record := range records {
		for _, replaced := range record.Objects {
			delete(candidates, replaced.Object)
		}
	}
	remaining := map[string]packmeta.Entry{}
	for entry := range scan.ScannedEntries {
		if delete(candidates, entry.Object); entry.Tier == packmeta.TierManifest {
			remaining[entry.Object] = entry
		}
	}
	for _, entry := range collected {
		delete(remaining, entry.Object)
	}
	return f.visitManifests(ctx, slices.Collect(maps.Values(remaining)), func(unsealed unsealedManifest, err error) {
		for _, entry := range unsealed.entries {
			delete(candidates, entry.Object)
		}
		if err != nil { // It may name any entry that its sections cover.
			maps.DeleteFunc(candidates, func(_ string, entry packmeta.Entry) bool {
				_, isMatch := matchSections(entry, unsealed.manifest)
				return isMatch
			})
		}
	})
}
