package backup

import (
	"cmp"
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

// readSalvage reads the first and last bytes of each unreferenced pack. With needsEveryLocation, each must answer, since any may have the
// only whole copy. Otherwise a quorum must.
func (f Finisher) readSalvage(ctx context.Context, storageID string, needsEveryLocation bool) (*salvage, error) {
	s := &salvage{copySizes: map[string]map[string]int64{}, sealedEntries: map[string][]packmeta.Entry{}}
	if err := f.listUnreferenced(ctx, s, needsEveryLocation); err != nil {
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
func (f Finisher) listUnreferenced(ctx context.Context, s *salvage, needsEveryLocation bool) error {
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
	type storedCopy struct {
		objstore.Info
		location string
	}
	listAt := func(ctx context.Context, location string) (copies []storedCopy, err error) {
		err = f.Store.ListInParallel(ctx, location, packmeta.PackObjectPrefix, 0, func(info objstore.Info) error {
			if _, err := packmeta.ParseObjectLease(info.Name); err == nil && !isReferenced(info.Name) {
				copies = append(copies, storedCopy{info, location})
			}
			return nil
		})
		return copies, err
	}
	var copies []storedCopy
	if needsEveryLocation {
		copies, err = listEveryLocation(f.Store, func(location string) ([]storedCopy, error) { return listAt(ctx, location) })
	} else {
		copies, err = listQuorum(ctx, f.Store, nil, listAt)
	}
	for _, stored := range copies {
		if s.copySizes[stored.Name] == nil {
			s.copySizes[stored.Name] = map[string]int64{}
		}
		s.copySizes[stored.Name][stored.location] = stored.Size
	}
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
//
// A log that has lost its end looks whole, so deletions are always repeated. Commits are repeated only if nothing shows that the log is
// incomplete: a deletion whose object is already collected may have erased their events.
func (f Finisher) applySalvage(ctx context.Context, view *clusterview.View, found *inspection, storageID string, inspect func() (*inspection, error)) (*inspection, error) {
	if found.hasCurrentEntries && !found.hasWholeLog {
		return found, nil // An earlier attempt has repeated the transactions, and then accepted a loss.
	}
	queueHasEveryRecord := found.hasWholeLog && len(found.problems) == 0
	s, err := f.readSalvage(ctx, storageID, !queueHasEveryRecord)
	if err != nil {
		return nil, err
	}
	deletions, hasEveryDeletion, err := f.selectDeletions(ctx, view, storageID, s.intents)
	if err != nil {
		return nil, err
	}
	var commits []packmeta.Intent
	if found.hasWholeLog && !found.hasLostCommits && hasEveryDeletion {
		candidates := s.intents
		if queueHasEveryRecord { // The writers can repeat the commits that no deletion must follow.
			candidates = slices.DeleteFunc(slices.Clone(candidates), func(intent packmeta.Intent) bool {
				return len(deletions) == 0 || intent.Revision > deletions[len(deletions)-1].Revision
			})
		}
		if commits, err = f.selectUnloggedCommits(ctx, found, candidates); err != nil {
			return nil, err
		}
	}
	result := salvageResult{salvage: s, hasUnloggedDeletion: len(deletions) > 0 || !hasEveryDeletion}
	if err := f.redoTransactions(ctx, found, commits, deletions, &result); err != nil {
		return nil, err
	}
	if problems := found.problems; len(result.redonePacks) > 0 {
		if found, err = inspect(); err != nil {
			return nil, err
		} else if len(found.problems) == 0 {
			found.problems = problems
		}
	}
	found.salvageResult = result
	return found, nil
}

// salvageResult is what [Finisher.applySalvage] has found and done.
type salvageResult struct {
	salvage *salvage
	// redonePacks are the objects of the repeated commits.
	redonePacks           []string
	salvagedRowCount      int64
	repeatedDeletionCount int
	// hasUnloggedDeletion is true if the bucket has the object or the tombstone of a deletion that follows the restored revision.
	hasUnloggedDeletion bool
}

// redoTransactions applies commits and deletions, which both ascend by revision, in that order. A commit precedes a deletion of equal revision.
//
// Invariants:
//  1. A deletion covers each event that was acknowledged before its request: it reads its revision after the commit of those.
//  2. It covers no event that was sent after its reply: the writer of such an event waits for a view with the deletion's record.
//  3. With a tombstone, which every confirmed deletion has, it covers each commit that preceded its entry.
func (f Finisher) redoTransactions(ctx context.Context, found *inspection, commits, deletions []packmeta.Intent, result *salvageResult) error {
	intents := slices.Concat(commits, deletions)
	slices.SortStableFunc(intents, func(a, b packmeta.Intent) int { return cmp.Compare(a.Revision, b.Revision) })
	partitions, committed := found.indexDataPartitions(), map[uint32]clusterview.Position{}
	for id, p := range partitions {
		committed[id] = p.committed
	}
	for _, intent := range intents {
		if intent.Pack.Tier == packmeta.TierDeletion {
			if isAdded, err := f.redoDeletion(ctx, found.revision, intent.Pack, result.redonePacks); err != nil {
				return fmt.Errorf("repeat deletion %s of tenant %s: %w", intent.Pack.Deletion.ID, intent.Pack.Segments[0].Tenant.ID, err)
			} else if isAdded {
				result.repeatedDeletionCount++
			}
		} else if skipped, canApply := findSkippedRanges(intent, partitions, committed); canApply {
			if err := f.Metastore.RedoCommit(ctx, intent, committed, skipped); err != nil {
				return fmt.Errorf("commit pack %s: %w", intent.Pack.Object, err)
			}
			result.redonePacks = append(result.redonePacks, intent.Pack.Object)
			for _, advance := range intent.Advances {
				committed[advance.Partition] = clusterview.Position(advance.Next)
			}
			for _, segment := range intent.Pack.Segments {
				result.salvagedRowCount += segment.RowCount
			}
		}
	}
	return nil
}
