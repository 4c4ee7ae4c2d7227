package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/clock"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/objstore"
)

const (
	// checksPerInterval sets how often the scheduler looks for a due backup, and so how soon it retries a failed one.
	checksPerInterval = 6
	// attemptTimeout allows for a database of several gigabytes.
	attemptTimeout = 30 * time.Minute
)

// Config holds the flags of periodic backups.
type Config struct {
	BackupInterval time.Duration `default:"1h" help:"Time between backups of the metadata store. 0 disables them."`
	BackupCount    uint          `default:"3" help:"Backups to keep, at least one. Objects that they name are not deleted."`
}

// Scheduler takes periodic backups and deletes old ones. The elected controller runs it, but two at once are harmless.
type Scheduler struct {
	Config
	Metastore          *metastore.Client
	Store              *objstore.Store
	TemporaryDirectory string
	Logger             *slog.Logger
}

// Run works until ctx ends, and logs its failures. It has the signature of a controller task.
func (s *Scheduler) Run(ctx context.Context, _ *metastore.Leadership) error {
	var ticks <-chan time.Time
	if s.BackupInterval > 0 {
		ticks = time.Tick(max(s.BackupInterval/checksPerInterval, time.Millisecond))
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			if err := s.step(ctx); err != nil && ctx.Err() == nil {
				s.Logger.Error("metastore backup failed", "error", err)
			}
		}
	}
}

// step takes a backup if one is due, and deletes those that are no longer needed.
func (s *Scheduler) step(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	backups, err := s.Metastore.ListBackups(ctx)
	if err != nil {
		return err
	}
	isRecent := func(b metastore.Backup) bool { return b.IsComplete && clock.Now().Sub(b.Time).Abs() < s.BackupInterval }
	if !slices.ContainsFunc(backups, isRecent) {
		var name string
		if name, err = Create(ctx, s.Metastore, s.Store, s.TemporaryDirectory); err == nil {
			s.Logger.Info("metastore backup is complete", "backup", name)
		}
	}
	return errors.Join(err, s.prune(ctx))
}

// prune deletes the complete backups beyond BackupCount, and every incomplete one but the newest backup, which may be in
// progress. It does nothing while garbage collection is suspended: a restored cluster sees its own source as incomplete.
func (s *Scheduler) prune(ctx context.Context) error {
	view, err := s.Metastore.LoadView(ctx)
	if err != nil || view.IsGarbageCollectionSuspended {
		return err
	}
	backups, err := s.Metastore.ListBackups(ctx)
	if err != nil {
		return err
	}
	var completeCount uint
	for index, b := range slices.Backward(backups) {
		if b.IsComplete {
			completeCount++
		}
		if b.IsComplete && completeCount <= max(s.BackupCount, 1) || index == len(backups)-1 {
			continue
		}
		if err := deleteObjects(ctx, s.Store, b.Name); err != nil {
			return fmt.Errorf("delete backup %s: %w", b.Name, err)
		}
		if err := s.Metastore.DeleteBackup(ctx, b.Name); err != nil {
			return fmt.Errorf("delete the record of backup %s: %w", b.Name, err)
		}
	}
	return nil
}
