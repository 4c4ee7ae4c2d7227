package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/clock"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/retry"
)

const (
	// checksPerInterval sets how often the scheduler looks for a due backup.
	checksPerInterval = 6
	// attemptTimeout allows for a database of several gigabytes.
	attemptTimeout = 30 * time.Minute
	retryDelay     = 2 * time.Second
)

// takeBackups works until ctx ends.
func (s *Service) takeBackups(ctx context.Context) {
	ticks := time.Tick(max(s.BackupInterval/checksPerInterval, time.Millisecond))
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-s.backupRequests:
		}
		if err := s.step(ctx); err != nil && ctx.Err() == nil {
			s.Logger.Error("metastore backup failed", "error", err)
			retry.Sleep(ctx, retryDelay)
		}
	}
}

// step takes a backup if one is due, and deletes those that are no longer needed.
func (s *Service) step(ctx context.Context) error {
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
	isRecent := func(b metastore.Backup) bool {
		return isContinuedBy(b, log.LogState) && clock.Now().Sub(b.Time).Abs() < s.BackupInterval
	}
	if !slices.ContainsFunc(backups, isRecent) {
		var name string
		if name, err = Create(ctx, s.Metastore, s.Store, s.temporaryDirectory); err == nil {
			s.Logger.Info("metastore backup is complete", "backup", name)
		}
	}
	return errors.Join(err, s.prune(ctx, log.ID))
}

// prune deletes the complete backups beyond BackupCount, and every incomplete one but the newest backup, which may be in
// progress, and the change log before those that remain.
// It does nothing while garbage collection is suspended: a restored cluster sees its own source as incomplete.
func (s *Service) prune(ctx context.Context, logID string) error {
	view, err := s.Metastore.LoadView(ctx)
	if err != nil || view.IsGarbageCollectionSuspended {
		return err
	}
	backups, err := s.Metastore.ListBackups(ctx)
	if err != nil {
		return err
	}
	var completeCount uint
	var oldestRevision int64
	for index, b := range slices.Backward(backups) {
		if b.IsComplete {
			completeCount++
		}
		if b.IsComplete && completeCount <= max(s.BackupCount, 1) || index == len(backups)-1 {
			if b.IsComplete {
				oldestRevision = b.StartRevision
			}
			continue
		}
		if err := deleteObjects(ctx, s.Store, b.Name); err != nil {
			return fmt.Errorf("delete backup %s: %w", b.Name, err)
		}
		if err := s.Metastore.DeleteBackup(ctx, b.Name); err != nil {
			return fmt.Errorf("delete the record of backup %s: %w", b.Name, err)
		}
	}
	return pruneLog(ctx, s.Store, logID, oldestRevision)
}
