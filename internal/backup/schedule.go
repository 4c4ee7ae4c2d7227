package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// checksPerInterval sets how often the scheduler looks for a due backup and for lost copies.
	checksPerInterval = 6
	// firstCheckDelay is short, so that controllers that change often still take and prune backups.
	firstCheckDelay = 10 * time.Second
	// attemptTimeout allows for a database of several gigabytes.
	attemptTimeout = 30 * time.Minute
	retryDelay     = 2 * time.Second
)

// takeBackups works until ctx ends.
func (s *Service) takeBackups(ctx context.Context, leadership *metastore.Leadership) {
	ticks := time.Tick(max(s.BackupInterval/checksPerInterval, time.Millisecond))
	defer s.isBackupFailing.Store(false)
	firstCheck, spaceChecks := time.After(firstCheckDelay), time.Tick(spaceCheckInterval)
	for {
		select {
		case <-ctx.Done():
			return
		case <-firstCheck:
		case <-ticks:
		case <-s.backupRequests:
		case <-spaceChecks:
			if !s.isStoreFull() {
				continue
			}
		}
		if err := s.maintainBackups(ctx, leadership); err != nil && ctx.Err() == nil {
			s.Logger.Error("metastore backup failed", "error", err)
			retry.Sleep(ctx, retryDelay)
		}
	}
}

// maintainBackups takes a backup if one is due, or the newest has lost copies or keeps a store full, and deletes those that are no longer needed.
func (s *Service) maintainBackups(ctx context.Context, leadership *metastore.Leadership) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	log, err := s.Metastore.Recovery.ReadLogStatus(ctx)
	if err = cmp.Or(err, log.Suspension); err != nil {
		return err
	}
	backups, err := s.Metastore.Recovery.ListBackups(ctx)
	if err != nil {
		return err
	}
	spaceHolders, err := s.findSpaceHolders(ctx, backups)
	if err != nil {
		return err
	}
	return s.takeAndPrune(ctx, leadership, log, backups, spaceHolders)
}

// takeAndPrune prunes spaceHolders only if the newest backup can be read, or a new one has replaced it.
func (s *Service) takeAndPrune(ctx context.Context, leadership *metastore.Leadership, log recovery.LogStatus, backups []recovery.Backup, spaceHolders map[string]bool) (err error) {
	isDue, isReadable := true, false
	if b, isFound := findBaseBackup(backups, log.LogState); isFound {
		isReadable = len(spaceHolders) == 0 || Download(ctx, s.Store, b.Name, io.Discard) == nil
		isDue = !isReadable || clock.Now().Sub(b.Time).Abs() >= s.BackupInterval || spaceHolders[b.Name] || s.hasLostCopies(ctx, b, log.LogState)
	}
	var failedName string
	if isDue {
		if err := s.newRollbackDetector().CheckStore(ctx); errors.Is(err, metaapi.ErrRolledBack) { // A backup also repairs lost locations.
			return err
		}
		var name string
		if name, err = createWithPartSize(ctx, s.Metastore.Recovery, s.Store, s.temporaryDirectory, defaultPartSize, true); err != nil {
			failedName = name
		} else {
			s.Logger.Info("metastore backup is complete", "backup", name)
		}
	}
	if s.isBackupFailing.Store(err != nil); err != nil && !isReadable {
		spaceHolders = nil
	}
	return errors.Join(err, s.prune(ctx, leadership, log, failedName, spaceHolders))
}

// hasLostCopies reports whether a restore from b and the log after it needs an object that has too few reachable copies,
// while enough locations answer to store a new backup. That backup is the repair: it makes all of those objects unnecessary.
func (s *Service) hasLostCopies(ctx context.Context, b recovery.Backup, log recovery.LogState) bool {
	copies := listCopies(ctx, s.Store, b, log)
	err := copies.checkCounts(s.Store.CopyCount())
	if err == nil || copies.reachableCount < s.Store.CopyCount() {
		return false
	}
	s.Logger.Warn("the newest backup or its change log has lost copies; taking a new backup", "backup", b.Name, "error", err)
	return true
}
