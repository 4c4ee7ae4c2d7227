package maintenance

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
)

// garbageBatchSize is the number of garbage records that one transaction deletes.
const garbageBatchSize = 128

// collector decides which replaced objects, those that a garbage record lists, may be deleted. [findOrphans] decides on the
// others, which never had an entry or whose deletion was incomplete.
//
// Invariant: each decision rests only on facts that stay true once they are true. A lease that is gone never returns,
// a deleted entry is never added again, and a backup that starts later cannot name it. A deletion is not fenced, and
// needs no fence: it is still correct if the controller was paused or deposed between deciding and deleting.
type collector struct {
	store   Store
	entries Entries
	views   Views
	// gracePeriod is how long a replaced object is kept beyond its [queryDelays].
	gracePeriod time.Duration
	// readUptime reads a monotonic clock.
	readUptime func() time.Duration
	// getTime is [clustertime.Clock.GetTime].
	getTime func() clustertime.Reading
	// syncLog is [Dependencies.SyncAvailableLog].
	syncLog func(context.Context) (loggedRevision int64, err error)
	// records holds this term's progress with each garbage record, by base revision.
	records map[int64]*recordProgress
}

type recordProgress struct {
	// firstSeen is an uptime after the swap. Counting from it, a new term restarts the grace period, which is safe.
	firstSeen time.Duration
	// isDeleted marks the objects that were handed out for deletion while a backup kept others of the record.
	isDeleted packmeta.ItemSet
}

// garbageBatch is objects to delete, and the records to delete after them.
type garbageBatch struct {
	objects []packmeta.ReplacedObject
	records []metastore.GarbageRecord
}

// findReplaced returns the replaced objects that no running query, no tail and no restore can name.
func (c *collector) findReplaced(ctx context.Context) ([]garbageBatch, error) {
	records, err := c.store.ListGarbage(ctx)
	if err != nil || len(records) == 0 {
		return nil, err
	}
	now := c.readUptime()
	// Backups are read after the records: one that is not listed yet is newer than every one of these swaps.
	backups, err := c.store.ListBackups(ctx)
	if err != nil {
		return nil, err
	}
	view, err := c.views.Refresh(ctx)
	if err != nil || view.IsGarbageCollectionSuspended {
		return nil, err
	}
	pendingDeletions, err := c.store.ListPendingDeletions(ctx)
	if err != nil {
		return nil, err
	}
	delays := newQueryDelays(view, pendingDeletions, c.getTime)

	var syncErr error
	readLoggedRevision := sync.OnceValue(func() (revision int64) {
		if revision, syncErr = c.syncLog(ctx); syncErr != nil {
			return -1
		}
		return revision
	})
	var batches []garbageBatch
	previous, pinnedSnapshot := c.records, c.entries.GetOldestPinnedSnapshot()
	c.records = make(map[int64]*recordProgress, len(records))
	for chunk := range slices.Chunk(records, garbageBatchSize) {
		var batch garbageBatch
		for _, record := range chunk {
			progress := previous[record.BaseRevision]
			if progress == nil {
				progress = &recordProgress{firstSeen: now}
			}
			c.records[record.BaseRevision] = progress
			queryAge := now - progress.firstSeen - c.gracePeriod
			if queryAge < 0 {
				continue
			}
			objectDelays := delays.listDelays(record)
			batch.addRecord(record, progress, backups, pinnedSnapshot, func(index int) bool {
				return queryAge >= objectDelays[index] && record.Revision <= readLoggedRevision()
			})
		}
		if len(batch.objects)+len(batch.records) > 0 {
			batches = append(batches, batch)
		}
	}
	return batches, syncErr
}

// findReplacedObjects returns the objects of all garbage records. A backup, a tail or a running query may need any of them.
func findReplacedObjects(ctx context.Context, store Store) (map[string]packmeta.ReplacedObject, error) {
	records, err := store.ListGarbage(ctx)
	objects := map[string]packmeta.ReplacedObject{}
	for _, record := range records {
		for _, replaced := range record.Objects {
			objects[replaced.Object] = replaced
		}
	}
	return objects, err
}

func (b *garbageBatch) addRecord(record metastore.GarbageRecord, progress *recordProgress, backups []recovery.Backup, pinnedSnapshot int64, isDue func(index int) bool) {
	for index, replaced := range record.Objects {
		if !record.IsInBackup(replaced, backups) && replaced.AddedRevision <= pinnedSnapshot && !progress.isDeleted.Contains(index) && isDue(index) {
			progress.isDeleted.Add(index)
			b.objects = append(b.objects, replaced)
		}
	}
	if progress.isDeleted.Count() == len(record.Objects) {
		b.records = append(b.records, record)
	}
}

func (b *garbageBatch) listObjectsAt(location string) (objects []string) {
	for _, replaced := range b.objects {
		if len(replaced.Locations) == 0 || slices.Contains(replaced.Locations, location) {
			objects = append(objects, replaced.Object)
		}
	}
	return objects
}

// findOrphans returns those of objects that are orphans, unless garbage collection is suspended.
func findOrphans(ctx context.Context, store Store, entries metastore.EntryIndex, views Views, objects []string) ([]string, error) {
	orphans, err := metastore.FindOrphans(ctx, store, entries, objects)
	if err != nil || len(orphans) == 0 {
		return nil, err
	}
	// After a restore, everything that was committed since the backup looks like an orphan.
	view, err := views.Refresh(ctx)
	if err != nil || view.IsGarbageCollectionSuspended {
		return nil, err
	}
	return orphans, nil
}

// GarbageCollector deletes replaced objects during one term.
type GarbageCollector struct {
	Dependencies
	collector *collector
}

// NewGarbageCollector returns a collector that keeps a replaced object for gracePeriod beyond the query timeouts of its tenants.
func NewGarbageCollector(dependencies Dependencies, gracePeriod time.Duration, getTime func() clustertime.Reading) *GarbageCollector {
	start := time.Now()
	return &GarbageCollector{Dependencies: dependencies, collector: &collector{
		store: dependencies.Store, entries: dependencies.Entries, views: dependencies.Views, gracePeriod: gracePeriod, getTime: getTime,
		readUptime: func() time.Duration { return time.Since(start) }, syncLog: dependencies.SyncAvailableLog,
	}}
}

// CollectGarbage deletes replaced objects from their locations, then their records. Copies on a location that fails, and
// those that no entry named, become orphans. So a dead location neither stops collection nor leaks.
func (g *GarbageCollector) CollectGarbage(ctx context.Context) error {
	batches, err := g.collector.findReplaced(ctx)
	if err != nil {
		return err
	}
	locations := g.Objects.Locations()
	locationErrors := make([]error, len(locations))
	for _, batch := range batches {
		var group sync.WaitGroup
		for index, location := range locations {
			if locationErrors[index] == nil {
				group.Go(func() { locationErrors[index] = g.deleteObjects(ctx, location, batch.listObjectsAt(location)) })
			}
		}
		group.Wait()
		g.Metrics.DeletedObjects.WithLabelValues("replaced").Add(float64(len(batch.objects)))
		if err := failpoint.Hit("controller/before-garbage-record-delete"); err != nil {
			return err
		}
		if err := g.Store.DeleteGarbage(ctx, batch.records); err != nil {
			return err
		}
	}
	return errors.Join(locationErrors...)
}
