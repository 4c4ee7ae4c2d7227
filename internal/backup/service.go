package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// The log is flushed on demand, after a change of tenants or keys, and otherwise at maxFlushInterval.
const (
	// minFlushInterval bounds the number of objects. Each Sync takes up to this much longer.
	minFlushInterval = 200 * time.Millisecond
	// maxFlushInterval must be well below the metastore's history, so that the next controller can continue the log.
	maxFlushInterval = 10 * time.Second
)

var syncProcedure = rpc.Procedure[syncRequest, syncResponse]("catalog/SyncChangeLog")

type syncRequest struct {
	// Interval is [Client.SyncInterval].
	Interval time.Duration `cbor:"1,keyasint,omitempty"`
	// RestoreGeneration is the restore generation of the caller's view. A sync of another generation's store says nothing about the caller's.
	RestoreGeneration int64 `cbor:"2,keyasint,omitempty"`
}

type syncResponse struct {
	// IsLogged is false only from a controller of 0.2.0 that has --backup-interval 0.
	IsLogged bool `cbor:"1,keyasint,omitempty"`
}

// Config holds the flags of backups.
type Config struct {
	BackupInterval time.Duration `default:"1h" help:"Time between backups of the metadata store."`
	BackupCount    uint          `default:"3" help:"Backups to keep, at least one. Objects that they name are not deleted."`
}

// Dependencies are the clients that a [Service] uses.
type Dependencies struct {
	Metastore *metastore.Client
	Views     *metastore.Watcher
	Store     *objstore.Store
}

// Service takes the backups and writes the change log while its catalog is the controller.
type Service struct {
	Config
	Dependencies
	Logger             *slog.Logger
	temporaryDirectory string
	// flushRequests and backupRequests each have room for one signal.
	flushRequests, backupRequests chan struct{}
	failureCount                  prometheus.Counter
	// isBackupFailing is set while a backup is due and this term's last attempt has failed.
	isBackupFailing atomic.Bool

	mutex sync.Mutex
	// nextFlush has not started. It is nil outside a term.
	nextFlush *flushResult
}

type flushResult struct {
	// previousStartTime is when the preceding flush started.
	previousStartTime time.Time
	done              chan struct{}
	err               error
}

func newFlushResult() *flushResult {
	return &flushResult{previousStartTime: time.Now(), done: make(chan struct{})}
}

// NewService returns a service, and registers its procedure and metrics on n.
func NewService(n *node.Node, config Config, dependencies Dependencies) *Service {
	s := &Service{
		Config: config, Dependencies: dependencies, Logger: n.Logger, temporaryDirectory: n.DataDirectory,
		flushRequests: make(chan struct{}, 1), backupRequests: make(chan struct{}, 1),
		failureCount: promauto.With(n.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "zorvane_controller_change_log_failures_total", Help: "Failed attempts to extend the metastore's change log.",
		}),
	}
	options := prometheus.GaugeOpts{Name: "zorvane_controller_backup_failing", Help: "1 if a backup of the metastore is due and the last attempt failed."}
	promauto.With(n.Metrics).NewGaugeFunc(options, func() float64 {
		if s.isBackupFailing.Load() {
			return 1
		}
		return 0
	})
	syncProcedure.Handle(n.Mux, func(ctx context.Context, request *syncRequest) (*syncResponse, error) {
		if request.RestoreGeneration != clusterview.GetRestoreGeneration(s.Views.GetView().Revision) {
			return nil, metaapi.ErrNotController
		}
		return &syncResponse{IsLogged: true}, s.syncAtInterval(ctx, request.Interval)
	})
	return s
}

func (s *Service) newRollbackDetector() RollbackDetector {
	return RollbackDetector{Metastore: s.Metastore, Store: s.Store, Logger: s.Logger}
}

// Sync returns nil once a restore would bring back every change of the metastore that finished before the call.
func (s *Service) Sync(ctx context.Context) error { return s.syncAtInterval(ctx, 0) }

// SyncAvailable is Sync for a caller that can make use of earlier changes alone. A restore would bring back those up to loggedRevision that
// finished before the call. They need no upload, so a bucket that refuses even the log can be freed.
func (s *Service) SyncAvailable(ctx context.Context) (loggedRevision int64, err error) {
	syncErr := s.Sync(ctx)
	if syncErr == nil {
		return math.MaxInt64, nil
	}
	log, err := s.Metastore.Recovery.ReadLogStatus(ctx)
	if err != nil {
		return 0, err
	}
	backups, err := s.Metastore.Recovery.ListBackups(ctx)
	if _, hasBase := findBaseBackup(backups, log.LogState); err != nil || !hasBase || log.IsStopped {
		return 0, errors.Join(syncErr, err)
	}
	return log.Revision, s.newRollbackDetector().CheckStore(ctx)
}

// syncAtInterval is Sync, but requests no flush until interval has passed since the previous one started.
func (s *Service) syncAtInterval(ctx context.Context, interval time.Duration) error {
	for {
		s.mutex.Lock()
		result := s.nextFlush
		s.mutex.Unlock()
		if result == nil {
			return metaapi.ErrNotController
		}
		if err := s.waitForFlush(ctx, result, interval); !errors.Is(err, errNoBaseBackup) {
			return err
		}
	}
}

func (s *Service) waitForFlush(ctx context.Context, result *flushResult, interval time.Duration) error {
	timer := time.AfterFunc(interval-time.Since(result.previousStartTime), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.nextFlush == result {
			notifyReceiver(s.flushRequests)
		}
	})
	defer timer.Stop()
	select {
	case <-result.done:
		return result.err
	case <-ctx.Done():
		return fmt.Errorf("wait for the change log: %w", ctx.Err())
	}
}

// Run works until ctx ends, and logs its failures. It has the signature of a controller task.
func (s *Service) Run(ctx context.Context, leadership *metastore.Leadership) error {
	var group sync.WaitGroup
	group.Go(func() { s.takeBackups(ctx, leadership) })
	group.Go(func() { s.flushOnTenantChanges(ctx) })
	s.writeLog(ctx, &logWriter{Service: s, leadership: leadership})
	group.Wait()
	return nil
}

func (s *Service) writeLog(ctx context.Context, writer *logWriter) {
	s.swapNextFlush(newFlushResult())
	var backoff retry.Backoff
	for ctx.Err() == nil {
		start := time.Now()
		result := s.swapNextFlush(newFlushResult())
		result.err = writer.flush(ctx)
		close(result.done)
		switch {
		case errors.Is(result.err, errNoBaseBackup): // takeBackups logs the cause.
			s.failureCount.Inc()
			backoff.Wait(ctx)
		case result.err == nil:
			backoff = retry.Backoff{}
			select {
			case <-s.flushRequests:
			case <-time.After(maxFlushInterval):
			case <-ctx.Done():
			}
			retry.Sleep(ctx, minFlushInterval-time.Since(start))
		case backoff.Wait(ctx):
			s.failureCount.Inc()
			s.Logger.Warn("the change log cannot be written, so the queue is not trimmed", "error", result.err)
		}
	}
	last := s.swapNextFlush(nil)
	last.err = metaapi.ErrNotController
	close(last.done)
}

// swapNextFlush returns the flush that the callers so far wait for, and consumes their request.
func (s *Service) swapNextFlush(next *flushResult) (previous *flushResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-s.flushRequests:
	default:
	}
	previous, s.nextFlush = s.nextFlush, next
	return previous
}

func (s *Service) flushOnTenantChanges(ctx context.Context) {
	for view, err := s.Views.GetView(), error(nil); err == nil; notifyReceiver(s.flushRequests) {
		previous := view.TenantsRevision
		view, err = s.Views.WaitUntil(ctx, func(view *clusterview.View) bool { return view.TenantsRevision != previous })
	}
}

// notifyReceiver wakes the receiver of a channel with a buffer of one.
func notifyReceiver(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
