package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
)

const (
	// deleteConcurrency is the number of deletions in flight per location.
	deleteConcurrency = 16
	// garbageBatchSize is the number of garbage records that one transaction deletes.
	garbageBatchSize = 128
)

// collector decides which objects may be deleted. There are two kinds: replaced objects, which a garbage record lists,
// and orphans, which never had an entry or whose deletion was incomplete.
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
	// getTime is [clusterClock.getTime].
	getTime func() clusterTime
	// records holds this term's progress with each garbage record, by base revision.
	records map[int64]*recordProgress
}

type recordProgress struct {
	// firstSeen is an uptime after the swap. Counting from it, a new term restarts the grace period, which is safe.
	firstSeen time.Duration
	// isDeleted marks the objects that were handed out for deletion while a backup kept others of the record.
	isDeleted metastore.ItemSet
}

// garbageBatch is objects to delete, and the records to delete after them.
type garbageBatch struct {
	objects []metastore.ReplacedObject
	records []metastore.GarbageRecord
}

// findReplaced returns the replaced objects that no running query, no tail and no backup can name.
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
	delays := newQueryDelays(view, c.getTime)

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
			batch.addRecord(record, progress, backups, pinnedSnapshot, func(index int) bool { return queryAge >= objectDelays[index] })
		}
		if len(batch.objects)+len(batch.records) > 0 {
			batches = append(batches, batch)
		}
	}
	return batches, nil
}

// findReplacedObjects returns the objects of all garbage records. A backup, a tail or a running query may need any of them.
func findReplacedObjects(ctx context.Context, store Store) (map[string]metastore.ReplacedObject, error) {
	records, err := store.ListGarbage(ctx)
	objects := map[string]metastore.ReplacedObject{}
	for _, record := range records {
		for _, replaced := range record.Objects {
			objects[replaced.Object] = replaced
		}
	}
	return objects, err
}

func (b *garbageBatch) addRecord(record metastore.GarbageRecord, progress *recordProgress, backups []metastore.Backup, pinnedSnapshot int64, haveQueriesEnded func(index int) bool) {
	for index, replaced := range record.Objects {
		if haveQueriesEnded(index) && !record.IsInBackup(replaced, backups) && replaced.AddedRevision <= pinnedSnapshot && !progress.isDeleted.Contains(index) {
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
func (c *collector) findOrphans(ctx context.Context, objects []string) ([]string, error) {
	orphans, err := metastore.FindOrphans(ctx, c.store, c.entries, objects)
	if err != nil || len(orphans) == 0 {
		return nil, err
	}
	// After a restore, everything that was committed since the backup looks like an orphan.
	view, err := c.views.Refresh(ctx)
	if err != nil || view.IsGarbageCollectionSuspended {
		return nil, err
	}
	return orphans, nil
}

// collectGarbage deletes replaced objects from their locations, then their records. Copies on a location that fails, and
// those that no entry named, become orphans. So a dead location neither stops collection nor leaks.
func (t *term) collectGarbage(ctx context.Context) error {
	batches, err := t.collector.findReplaced(ctx)
	if err == nil && len(batches) > 0 {
		err = t.SyncChangeLog(ctx)
	}
	if err != nil {
		return err
	}
	locations := t.Objects.Locations()
	locationErrors := make([]error, len(locations))
	for _, batch := range batches {
		var group sync.WaitGroup
		for index, location := range locations {
			if locationErrors[index] == nil {
				group.Go(func() { locationErrors[index] = t.deleteObjects(ctx, location, batch.listObjectsAt(location)) })
			}
		}
		group.Wait()
		t.metrics.deletedObjects.WithLabelValues("replaced").Add(float64(len(batch.objects)))
		if err := failpoint.Hit("controller/before-garbage-record-delete"); err != nil {
			return err
		}
		if err := t.Store.DeleteGarbage(ctx, batch.records); err != nil {
			return err
		}
	}
	return errors.Join(locationErrors...)
}

// deleteObjects stops at the first error.
func (t *term) deleteObjects(ctx context.Context, location string, objects []string) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(deleteConcurrency)
	for _, object := range objects {
		group.Go(func() error {
			if err := errors.Join(groupCtx.Err(), failpoint.Hit("controller/before-object-delete")); err != nil {
				return err
			}
			return t.Objects.Delete(groupCtx, object, location)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("delete %d objects: %w", len(objects), err)
	}
	// While versioning is suspended, the reply to a deletion may not show that it left a delete marker.
	if len(objects) > 0 && len(t.listDeleted(ctx, location, objects[0])) > 0 {
		return t.Objects.EraseDeleted(ctx, location, objects)
	}
	return nil
}
