package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// snapshotReadTimeout covers an election of the metastore, which takes up to about 1.5 s.
	snapshotReadTimeout = 3 * time.Second
	// retryInterval paces attempts while the metastore is unavailable.
	retryInterval = 250 * time.Millisecond
	// commitHistory is the period at which commits are forgotten and pins age.
	commitHistory = 45 * time.Second
	// commitPeriodCount is the number of periods for which ListRequest.AfterSnapshot can name a writer's file without a pin. That
	// covers the interval between a dashboard's checkpoints and the replacement of its query worker.
	commitPeriodCount = 4
)

// Source is the part of the metastore that a [Replica] reads.
type Source interface {
	ReadSnapshot(ctx context.Context) (int64, error)
	ScanEntries(ctx context.Context) (*packmeta.EntryUpdate, error)
	ScanEntriesAt(ctx context.Context, revision int64) (*packmeta.EntryUpdate, error)
	ScanEntriesStale(ctx context.Context) (*packmeta.EntryUpdate, error)
	FindHistoryStart(ctx context.Context, maxRevision int64) (revision, snapshot int64, err error)
	WatchEntries(ctx context.Context, afterRevision int64, apply func(*packmeta.EntryUpdate)) error
	FindCompleteSnapshot(ctx context.Context) (snapshot int64, deferredEnds packmeta.DeferredEnds, err error)
	FindCompleteSnapshotStale(ctx context.Context) (snapshot int64, deferredEnds packmeta.DeferredEnds, err error)
}

// Replica is an [Index] that follows the metastore.
//
// Invariant: a caller of Sync shares only a read that starts after its call. One read is in flight at a time, so the
// metastore's load does not grow with the rate of queries.
type Replica struct {
	*Index
	// CheckStore, if set before Run, is called before a scan is used. It returns metaapi.ErrRolledBack for a store that has lost writes.
	CheckStore func(context.Context) error
	// Manifests must be set before the first listing of a cluster that has sealed history.
	Manifests *ManifestCache
	source    Source
	logger    *slog.Logger
	// loaded is closed after the first linearizable scan. Before it, the index may hold a stale scan, which Sync never accepts.
	loaded       chan struct{}
	hasStaleScan atomic.Bool
	// documentSecrets has the contents of the objects of packmeta.TierKey, by object name.
	documentSecrets sync.Map
	// fetchHistories, once Serve has set it, returns the table histories of another catalog, or nil.
	fetchHistories atomic.Pointer[func(ctx context.Context, minSnapshot int64) *catalogclient.TableHistories]
	// readRequests has room for one signal that nextRead has a waiter.
	readRequests chan struct{}

	readMutex sync.Mutex // guards the fields below
	nextRead  *snapshotRead
	// readStart is the start of the read in flight, or zero.
	readStart time.Time
	// isDisconnected is true if the last read failed.
	isDisconnected bool
}

type snapshotRead struct {
	done     chan struct{}
	snapshot int64
	err      error
}

// NewReplica returns a replica that is empty until [Replica.Run] has loaded it.
func NewReplica(source Source, logger *slog.Logger) *Replica {
	return &Replica{
		Index: NewIndex(), Manifests: NewManifestCache(nil, 0), source: source, logger: logger,
		loaded: make(chan struct{}), readRequests: make(chan struct{}, 1), nextRead: &snapshotRead{done: make(chan struct{})},
	}
}

// Run follows the metastore until ctx ends.
func (r *Replica) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { r.serveReads(ctx) })
	group.Go(func() { r.expireCommits(ctx) })
	group.Go(func() { r.expireEpochs(ctx) })
	for ctx.Err() == nil {
		if err := r.loadAndWatch(ctx); ctx.Err() == nil {
			r.logger.Warn("entry watch ended; scanning again", "error", err)
			retry.Sleep(ctx, retryInterval)
		}
	}
	group.Wait()
}

func (r *Replica) loadAndWatch(ctx context.Context) error {
	start := time.Now()
	scan, err := r.source.ScanEntries(ctx)
	if err == nil && r.completeSnapshot.Load() != packmeta.NoCompleteSnapshot { // A restore can be repeated until it is finished.
		err = checkSnapshotOrder(scan.Snapshot, r.GetVersion().Snapshot)
	}
	var completeSnapshot int64
	var deferredEnds packmeta.DeferredEnds
	if err == nil {
		completeSnapshot, deferredEnds, err = r.source.FindCompleteSnapshot(ctx)
	}
	if err != nil {
		if !r.HasSnapshot() {
			r.loadStaleScan(ctx)
		}
		return err
	}
	if err := r.checkNotRolledBack(ctx); err != nil {
		return err
	}
	revision, snapshot := scan.Revision, scan.Snapshot
	r.setCompleteSnapshot(completeSnapshot, deferredEnds) // Before Reset, so that no listing takes the scan for complete.
	var inherited *catalogclient.TableHistories
	if fetch := r.fetchHistories.Load(); fetch != nil {
		inherited = (*fetch)(ctx, snapshot)
	}
	r.Reset(scan)
	r.inheritHistories(inherited)
	r.logger.Info("loaded entries", "snapshot", scan.Snapshot, "file_count", r.GetCounts().Files, "elapsed", time.Since(start))
	if !r.IsLoaded() {
		close(r.loaded)
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { r.restoreCommits(ctx, snapshot) })
	if completeSnapshot == packmeta.NoCompleteSnapshot {
		group.Go(func() { r.waitForCompleteSnapshot(ctx) })
	}
	group.Go(func() { r.keepFramesPrepared(ctx) })
	return r.source.WatchEntries(ctx, revision, r.Apply)
}

// checkSnapshotOrder returns an error if a linearizable read precedes a snapshot that was applied before it began.
func checkSnapshotOrder(read, applied int64) error {
	if read < applied {
		return fmt.Errorf("%w: its snapshot is %d, but this catalog has applied snapshot %d", metaapi.ErrRolledBack, read, applied)
	}
	return nil
}

// loadStaleScan lets a catalog that starts without a metastore quorum answer listings that allow a stale snapshot.
func (r *Replica) loadStaleScan(ctx context.Context) {
	scan, err := r.source.ScanEntriesStale(ctx)
	if err == nil && clusterview.IsRestoredBetween(0, scan.Snapshot) {
		var completeSnapshot int64
		var deferredEnds packmeta.DeferredEnds
		completeSnapshot, deferredEnds, err = r.source.FindCompleteSnapshotStale(ctx)
		r.setCompleteSnapshot(completeSnapshot, deferredEnds)
	}
	if err != nil {
		r.logger.Warn("stale scan of entries failed", "error", err)
		return
	}
	r.Reset(scan)
	r.hasStaleScan.Store(true)
	r.logger.Info("loaded entries without a quorum", "snapshot", scan.Snapshot, "file_count", r.GetCounts().Files)
}

// HasSnapshot reports whether the index holds a committed snapshot, however old.
func (r *Replica) HasSnapshot() bool { return r.hasStaleScan.Load() || r.IsLoaded() }

func (r *Replica) expireCommits(ctx context.Context) {
	for snapshots := make([]int64, commitPeriodCount); retry.Sleep(ctx, commitHistory); snapshots = append(snapshots[1:], r.GetVersion().Snapshot) {
		r.forgetCommits(snapshots[0])
	}
}

func (r *Replica) serveReads(ctx context.Context) {
	for {
		// While disconnected, reads continue without a waiter, so that stale listings end when the metastore returns.
		if r.IsDisconnected() {
			retry.Sleep(ctx, retryInterval)
		} else {
			select {
			case <-r.readRequests:
			case <-ctx.Done():
			}
		}
		r.readMutex.Lock()
		read := r.nextRead
		r.nextRead, r.readStart = &snapshotRead{done: make(chan struct{})}, time.Now()
		r.readMutex.Unlock()

		readContext, cancel := context.WithTimeout(ctx, snapshotReadTimeout)
		applied := r.GetVersion().Snapshot
		read.snapshot, read.err = r.source.ReadSnapshot(readContext)
		cancel()
		if read.err == nil {
			read.err = checkSnapshotOrder(read.snapshot, applied)
		}
		r.readMutex.Lock()
		r.isDisconnected, r.readStart = read.err != nil, time.Time{}
		r.readMutex.Unlock()
		close(read.done)
		if ctx.Err() != nil {
			return
		}
	}
}

// IsLoaded reports whether the index has been loaded by a linearizable scan.
func (r *Replica) IsLoaded() bool {
	select {
	case <-r.loaded:
		return true
	default:
		return false
	}
}

// IsDisconnected reports whether the last linearizable read failed.
func (r *Replica) IsDisconnected() bool {
	r.readMutex.Lock()
	defer r.readMutex.Unlock()
	return r.isDisconnected
}

// getReadAge returns how long the linearizable read in flight has taken, or 0 if there is none.
func (r *Replica) getReadAge() time.Duration {
	r.readMutex.Lock()
	defer r.readMutex.Unlock()
	if r.readStart.IsZero() {
		return 0
	}
	return time.Since(r.readStart)
}

// Sync waits until the index has applied every transaction that committed before the call.
func (r *Replica) Sync(ctx context.Context) error {
	select {
	case <-r.loaded:
	case <-ctx.Done():
		return fmt.Errorf("wait for the entries to load: %w", ctx.Err())
	}
	r.readMutex.Lock()
	read := r.nextRead
	select {
	case r.readRequests <- struct{}{}:
	default:
	}
	r.readMutex.Unlock()
	select {
	case <-read.done:
	case <-ctx.Done():
		return fmt.Errorf("read the current snapshot: %w", ctx.Err())
	}
	if read.err != nil {
		return fmt.Errorf("read the current snapshot: %w", read.err)
	}
	if err := r.WaitForSnapshot(ctx, read.snapshot); err != nil {
		return fmt.Errorf("wait for snapshot %d: %w", read.snapshot, err)
	}
	return nil
}
