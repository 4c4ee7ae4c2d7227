package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	sealed "github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// salvage is what the objects that the restored store does not name say about themselves.
type salvage struct {
	// copySizes has the size of each copy of those objects, by name and location.
	copySizes map[string]map[string]int64
	// intents are those of this cluster. Their packs have the locations of the whole copies.
	intents []packmeta.Intent
	// sealedEntries has the contents of the manifests among the objects, by name.
	sealedEntries map[string][]packmeta.Entry
	// unreadManifests have an entry in the restored store. The objects include their packs.
	unreadManifests []packmeta.Entry
}

// readSalvage reads the first and last bytes of each unreferenced pack. Every location must answer, since any may have the only whole copy.
func (f Finisher) readSalvage(ctx context.Context, storageID string) (*salvage, error) {
	s := &salvage{copySizes: map[string]map[string]int64{}, sealedEntries: map[string][]packmeta.Entry{}}
	if err := f.listUnreferenced(ctx, s); err != nil {
		return nil, fmt.Errorf("look for unreferenced packs; %w", err)
	}
	var mutex sync.Mutex // guards s.intents and s.sealedEntries
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(manifestReadConcurrency)
	for name, sizes := range s.copySizes {
		group.Go(func() error {
			for location, size := range sizes { // Any copy may be corrupt.
				intent, entries, err := f.readDescription(ctx, location, objstore.Info{Name: name, Size: size})
				if err != nil && !errors.Is(err, objstore.ErrNotFound) {
					return fmt.Errorf("read an unreferenced pack: %w", err)
				} else if intent.Pack == nil && entries == nil {
					continue
				}
				mutex.Lock()
				defer mutex.Unlock()
				if entries != nil {
					s.sealedEntries[name] = entries
				} else if intent.StorageID == storageID {
					intent.Pack.Locations = slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(other string) bool { return sizes[other] != size })
					s.intents = append(s.intents, intent)
				}
				break
			}
			return nil
		})
	}
	return s, group.Wait()
}

// listUnreferenced sets s.copySizes and s.unreadManifests.
func (f Finisher) listUnreferenced(ctx context.Context, s *salvage) error {
	scan, err := f.Metastore.ScanEntries(ctx)
	if err != nil {
		return err
	}
	records, err := f.Metastore.ListGarbage(ctx)
	if err != nil {
		return err
	}
	var referenced []uint64
	for _, record := range records {
		for _, replaced := range record.Objects {
			referenced = append(referenced, hashName(replaced.Object))
		}
	}
	var manifests []packmeta.Entry
	for entry := range scan.ScannedEntries {
		if referenced = append(referenced, hashName(entry.Object)); entry.Tier == packmeta.TierManifest {
			manifests = append(manifests, entry)
		}
	}
	if err := f.visitManifests(ctx, manifests, func(unsealed unsealedManifest, err error) {
		for _, entry := range unsealed.entries {
			referenced = append(referenced, hashName(entry.Object))
		}
		if err != nil {
			s.unreadManifests = append(s.unreadManifests, unsealed.manifest)
		}
	}); err != nil {
		return err
	}
	isReferenced := newNameSet(referenced)
	_, err = listEveryLocation(f.Store, func(location string) ([]struct{}, error) {
		return nil, f.Store.ListInParallel(ctx, location, packmeta.PackObjectPrefix, 0, func(info objstore.Info) error {
			if _, err := packmeta.ParseObjectLease(info.Name); err == nil && !isReferenced(info.Name) {
				if s.copySizes[info.Name] == nil {
					s.copySizes[info.Name] = map[string]int64{}
				}
				s.copySizes[info.Name][location] = info.Size
			}
			return nil
		})
	})
	return err
}

// readDescription returns the intent of the copy at location, or its entries if it is a manifest. Both are zero for any other or corrupt copy.
func (f Finisher) readDescription(ctx context.Context, location string, object objstore.Info) (packmeta.Intent, []packmeta.Entry, error) {
	var err error
	readRange := func(offset, size int64) []byte {
		data := make([]byte, size)
		if err == nil {
			err = f.Store.ReadCopyInto(ctx, location, object.Name, offset, data)
		}
		return data
	}
	if object.Size < int64(max(sealed.HeaderSize, packmeta.IntentFooterSize)) {
		return packmeta.Intent{}, nil, nil
	}
	if size := packmeta.ParseIntentSize(readRange(object.Size-int64(packmeta.IntentFooterSize), int64(packmeta.IntentFooterSize))); 0 < size && size <= object.Size {
		if intent, decodeErr := packmeta.DecodeIntent(object.Name, object.Size, readRange(object.Size-size, size)); decodeErr == nil {
			return intent, nil, err
		}
	}
	if !sealed.HasHeader(readRange(0, sealed.HeaderSize)) {
		return packmeta.Intent{}, nil, err
	}
	entries := sealed.Salvage(readRange(0, object.Size))
	return packmeta.Intent{}, entries, err
}

// hasIntactCopy reports whether some copy of pack has every checksum, and replaces the corrupt ones.
func (f Finisher) hasIntactCopy(ctx context.Context, pack *packmeta.Pack) (bool, error) {
	corrupt, err := f.Store.Scrub(ctx, objstore.Object{Name: pack.Object, Locations: pack.Locations}, pack.Size, packmeta.Entry{Pack: pack}.ListChecksums())
	if len(corrupt) == len(pack.Locations) {
		return false, nil
	}
	return err == nil, err
}

// applySalvage repeats the transactions after the restored revision whose objects prove them safe, and returns the inspection after that.
// With the whole change log those are commits, and otherwise deletions: a commit in a gap may have events that a later deletion has erased.
func (f Finisher) applySalvage(ctx context.Context, view *clusterview.View, found *inspection, storageID string, inspect func() (*inspection, error)) (*inspection, error) {
	if found.hasCurrentEntries && (!found.hasWholeLog || len(found.problems) == 0) {
		return found, nil // The queue has every record, or an earlier attempt has repeated the commits.
	}
	s, err := f.readSalvage(ctx, storageID)
	if err != nil {
		return nil, err
	}
	if !found.hasWholeLog {
		found.salvage = s
		found.repeatedDeletionCount, err = f.redoDeletions(ctx, view, s.intents)
		return found, err
	}
	rowCount, isChanged, err := f.redoCommits(ctx, found, s.intents)
	if err == nil && isChanged {
		problems := found.problems
		if found, err = inspect(); err == nil {
			if found.salvage, found.salvagedRowCount = s, rowCount; len(found.problems) == 0 {
				found.problems = problems
			}
		}
	}
	return found, err
}
