package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// checksPerInterval sets how often the scheduler looks for a due backup and for lost copies.
	checksPerInterval = 6
	// disabledPruneInterval is the time between prunings while backups are disabled.
	disabledPruneInterval = 10 * time.Second
	// attemptTimeout allows for a database of several gigabytes.
	attemptTimeout = 30 * time.Minute
	retryDelay     = 2 * time.Second
)

// takeBackups works until ctx ends.
func (s *Service) takeBackups(ctx context.Context, leadership *metastore.Leadership) {
	ticks := time.Tick(max(cmp.Or(s.BackupInterval/checksPerInterval, disabledPruneInterval), time.Millisecond))
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-s.backupRequests:
		}
		if err := s.maintainBackups(ctx, leadership); err != nil && ctx.Err() == nil {
			s.Logger.Error("metastore backup failed", "error", err)
			retry.Sleep(ctx, retryDelay)
		}
	}
}

// maintainBackups takes a backup if one is due or the newest has lost copies, and deletes those that are no longer needed.
func (s *Service) maintainBackups(ctx context.Context, leadership *metastore.Leadership) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	log, err := s.Metastore.ReadLogStatus(ctx)
	if err = cmp.Or(err, log.Suspension); err != nil {
		return err
	}
	backups, err := s.Metastore.ListBackups(ctx)
	if err != nil {
		return err
	}
	isDue := s.BackupInterval > 0
	for _, b := range slices.Backward(backups) {
		if isDue && isContinuedBy(b, log.LogState) {
			isDue = clock.Now().Sub(b.Time).Abs() >= s.BackupInterval || s.hasLostCopies(ctx, b, log.LogState)
			break
		}
	}
	var failedName string
	if isDue {
		if err := s.newRollbackDetector().CheckStore(ctx); errors.Is(err, metastore.ErrRolledBack) { // A backup also repairs lost locations.
			return err
		}
		var name string
		if name, err = Create(ctx, s.Metastore.RecoveryStore, s.Store, s.temporaryDirectory); err != nil {
			failedName = name
		} else {
			s.Logger.Info("metastore backup is complete", "backup", name)
		}
	}
	return errors.Join(err, s.prune(ctx, leadership, log, failedName))
}

// hasLostCopies reports whether a restore from b and the log after it needs an object that has too few reachable copies,
// while enough locations answer to store a new backup. That backup is the repair: it makes all of those objects unnecessary.
func (s *Service) hasLostCopies(ctx context.Context, b metastore.Backup, log metastore.LogState) bool {
	var mutex sync.Mutex
	var logObjects []logObject
	copyCounts, reachableCount := map[string]int{objectPrefix + b.Name + manifestSuffix: 0}, 0
	_ = s.forEachLocation(func(location string) error { // A location that fails has no copies.
		var names []string
		objects, err := listLogAt(ctx, s.Store, location, log.ID, 0)
		if err == nil {
			err = s.Store.List(ctx, location, objectPrefix+b.Name+"/", func(object objstore.Info) error {
				names = append(names, object.Name)
				return nil
			})
		}
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, name := range names {
			copyCounts[name]++
		}
		logObjects, reachableCount = append(logObjects, objects...), reachableCount+1
		return nil
	})
	copyCount := s.Store.CopyCount()
	lastRevision := findReplicatedEnd(logObjects, copyCount, b.StartRevision)
	if reachableCount < copyCount || lastRevision >= log.Revision && slices.Min(slices.Collect(maps.Values(copyCounts))) >= copyCount {
		return false
	}
	s.Logger.Warn("the newest backup or its change log has lost copies; taking a new backup", "backup", b.Name)
	return true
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
func (s *Service) forEachLocation(visit func(location string) error) error {
	failures := make([]error, len(s.Store.Locations()))
	var group sync.WaitGroup
	for index, location := range s.Store.Locations() {
		group.Go(func() { failures[index] = visit(location) })
	}
	group.Wait()
	return errors.Join(failures...)
}
