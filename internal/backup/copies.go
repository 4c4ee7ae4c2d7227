package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/backupformat"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// comparisonConcurrency is the number of objects whose copies are read at once.
const comparisonConcurrency = 8

var errLostCopies = errors.New("the newest backup or its change log lacks intact copies")

// CheckCopies reads every copy of the newest backup and of the log after it, and returns an error if one is missing or corrupt.
// It returns nil if there is no such backup: nothing relies on one then.
func CheckCopies(ctx context.Context, client recovery.Store, store *objstore.Store) error {
	var checkedName string
	var checkErr error
	for { // A backup is pruned once there is a newer one.
		log, err := client.ReadLogStatus(ctx)
		if err != nil || log.Suspension != nil {
			return err
		}
		backups, err := client.ListBackups(ctx)
		b, isFound := findBaseBackup(backups, log.LogState)
		if err != nil || !isFound {
			return err
		} else if b.Name == checkedName {
			return fmt.Errorf("%w: %w", errLostCopies, checkErr)
		}
		copies := listCopies(ctx, store, b, log.LogState)
		if checkedName, checkErr = b.Name, copies.checkCounts(store.CopyCount()); checkErr == nil {
			_, readErr := backupformat.ReadSnapshot(ctx, store, b.Name, io.Discard)
			checkErr = cmp.Or(copies.checkZones(ctx, store), copies.compareContents(ctx, store), readErr)
		}
		if checkErr == nil {
			return nil
		}
	}
}

// findBaseBackup returns the newest of backups that log continues.
func findBaseBackup(backups []recovery.Backup, log recovery.LogState) (recovery.Backup, bool) {
	for _, b := range slices.Backward(backups) {
		if b.IsContinuedBy(log) {
			return b, true
		}
	}
	return recovery.Backup{}, false
}

// copyListing has the reachable copies of the objects that a restore from one backup needs.
type copyListing struct {
	backup         recovery.Backup
	log            recovery.LogState
	reachableCount int
	// sizes has the size of each copy, by object and location.
	sizes map[string]map[string]int64
	// snapshotNames lists the manifest and the parts. logObjects has one element for each copy.
	snapshotNames []string
	logObjects    []logObject
}

func listCopies(ctx context.Context, store *objstore.Store, b recovery.Backup, log recovery.LogState) *copyListing {
	l := &copyListing{backup: b, log: log, sizes: map[string]map[string]int64{}, snapshotNames: []string{objectPrefix + b.Name + manifestSuffix, backupformat.FormatPartName(b.Name, 0)}}
	addCopy := func(name, location string, size int64) {
		if l.sizes[name] == nil {
			l.sizes[name] = map[string]int64{}
		}
		l.sizes[name][location] = size
	}
	var mutex sync.Mutex
	_ = forEachLocation(store, func(location string) error { // A location that fails has no copies.
		var parts []objstore.Info
		objects, err := listLogAt(ctx, store, location, log.ID, 0)
		if err == nil {
			err = store.List(ctx, location, objectPrefix+b.Name+"/", func(object objstore.Info) error {
				parts = append(parts, object)
				return nil
			})
		}
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, part := range parts {
			addCopy(part.Name, location, part.Size)
			l.snapshotNames = append(l.snapshotNames, part.Name)
		}
		for _, object := range objects {
			if object.last > b.StartRevision {
				addCopy(object.Name, location, object.sizes[0])
			}
		}
		l.logObjects, l.reachableCount = append(l.logObjects, objects...), l.reachableCount+1
		return nil
	})
	return l
}

func (l *copyListing) checkCounts(copyCount int) error {
	for name, sizes := range l.sizes {
		if distinct := slices.Compact(slices.Sorted(maps.Values(sizes))); len(distinct) > 1 {
			return fmt.Errorf("the copies of object %s have the sizes %v: expected one size", name, distinct)
		}
	}
	for _, name := range l.snapshotNames {
		if count := len(l.sizes[name]); count < copyCount {
			return fmt.Errorf("object %s has %d copies: expected %d", name, count, copyCount)
		}
	}
	if end := findReplicatedEnd(l.logObjects, copyCount, l.backup.StartRevision); end < l.log.Revision {
		return fmt.Errorf("the change log has %d copies up to revision %d: expected revision %d", copyCount, end, l.log.Revision)
	}
	return nil
}

// checkZones returns an error if the snapshot or a part of the log is in one zone alone.
func (l *copyListing) checkZones(ctx context.Context, store *objstore.Store) error {
	for name, sizes := range l.sizes {
		locations := slices.Sorted(maps.Keys(sizes))
		// A log object with fewer copies is from a failed upload, which another replaces. One past l.log is still being uploaded.
		isNeeded := slices.Contains(l.snapshotNames, name) || len(locations) >= store.CopyCount() &&
			slices.ContainsFunc(l.logObjects, func(object logObject) bool { return object.Name == name && object.last <= l.log.Revision })
		if err := store.CheckZones(ctx, locations); err != nil && isNeeded {
			return fmt.Errorf("the copies of object %s: %w", name, err)
		}
	}
	return nil
}

// compareContents returns an error unless all copies of each object are equal, and those of the log decode.
func (l *copyListing) compareContents(ctx context.Context, store *objstore.Store) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(comparisonConcurrency)
	for name, sizes := range l.sizes {
		group.Go(func() error {
			checksums := map[uint32]bool{}
			for location, size := range sizes {
				contents := make([]byte, size)
				if err := store.ReadCopyInto(ctx, location, name, 0, contents); err != nil {
					return err
				}
				if strings.HasPrefix(name, formatLogPrefix(l.log.ID)) {
					if _, err := recovery.DecodeChanges(contents); err != nil {
						return fmt.Errorf("decode object %s at location %s: %w", name, location, err)
					}
				}
				if checksums[crc32c.Checksum(contents)] = true; len(checksums) > 1 {
					return fmt.Errorf("the copies of object %s differ", name)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// findReplicatedEnd returns the revision up to which objects with copyCount copies hold every change after afterRevision.
// copies has one element for each copy.
func findReplicatedEnd(copies []logObject, copyCount int, afterRevision int64) int64 {
	slices.SortFunc(copies, func(a, b logObject) int { return cmp.Compare(a.first, b.first) })
	copyCounts := map[string]int{}
	for _, object := range copies {
		if copyCounts[object.Name]++; copyCounts[object.Name] >= copyCount && object.first <= afterRevision+1 {
			afterRevision = max(afterRevision, object.last)
		}
	}
	return afterRevision
}

// forEachLocation calls visit concurrently, so that an unreachable location delays no other, and joins the errors.
func forEachLocation(store *objstore.Store, visit func(location string) error) error {
	failures := make([]error, len(store.Locations()))
	var group sync.WaitGroup
	for index, location := range store.Locations() {
		group.Go(func() { failures[index] = visit(location) })
	}
	group.Wait()
	return errors.Join(failures...)
}
