package metastore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// Watcher keeps a [clusterview.View] current. While the metastore is unavailable it keeps the last one.
type Watcher struct {
	client           *Client
	view             atomic.Pointer[clusterview.View]
	progressRequests chan struct{}
	// hasLoaded is set by the first read of the metastore. isCatchingUp is set while no other node has vouched for the view's keys.
	hasLoaded, isCatchingUp atomic.Bool
	// appliedAt is when appliedRevision was last set, or nil.
	appliedAt atomic.Pointer[time.Time]
	// verifiedAt is when the last successful Refresh started, or nil.
	verifiedAt atomic.Pointer[time.Time]
	// initialView is the view before the first save. It is nil if there is no cache.
	initialView *clusterview.View

	// mutex guards the fields below, and changes of view.
	mutex sync.Mutex
	// appliedRevision is the newest revision at which the view is known to be current. It is 0 for a cached view.
	appliedRevision int64
	// advanced is closed and replaced when appliedRevision is set.
	advanced chan struct{}
	// adoptedRevision is the revision of the tenants that were copied from another node since the last load began, or 0.
	adoptedRevision int64
	unsaved         tenantChanges
	// takenRevocations counts the calls of takeUnsavedChanges whose changes may revoke a key, and savedRevocations those that are saved.
	takenRevocations, savedRevocations int
	// regressedAt is when a load last replaced the view by an older one.
	regressedAt time.Time
}

// rollbackDetectionTimeout is the time that a controller gets to find the evidence of a rollback and halt the store.
const rollbackDetectionTimeout = time.Minute

// WatchView starts a watcher that runs until the client is closed. It does not wait for the metastore.
//
// If cachePath is not empty, the view is saved in that file, and the watcher starts from the file's contents, so that
// the node can serve before it reaches the metastore. A missing or damaged file is ignored.
func (c *Client) WatchView(cachePath string) *Watcher {
	w := &Watcher{client: c, progressRequests: make(chan struct{}, 1), advanced: make(chan struct{})}
	w.view.Store(clusterview.NewView(clusterview.ViewContents{}))
	if cachePath != "" {
		cache := &viewCache{path: cachePath, logger: c.logger}
		if cached := cache.load(); cached != nil {
			w.view.Store(cached)
		}
		w.initialView = w.GetView()
		c.etcd.StartBackground(context.Background(), func(ctx context.Context) { cache.saveChanges(ctx, w, w.initialView) })
	}
	c.etcd.StartBackground(context.Background(), w.run)
	return w
}

// GetView returns the newest view without blocking. Before the first load it is empty, with revision 0.
func (w *Watcher) GetView() *clusterview.View {
	return w.view.Load()
}

// WaitUntil returns the first observed view for which condition is true.
func (w *Watcher) WaitUntil(ctx context.Context, condition func(*clusterview.View) bool) (*clusterview.View, error) {
	for {
		view := w.GetView()
		if condition(view) {
			return view, nil
		}
		select {
		case <-view.Changed():
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for view: %w: %w", metaapi.ErrUnavailable, ctx.Err())
		}
	}
}

// Refresh returns a view that includes every change that finished before the call. It costs one linearizable read, so
// a caller that unauthenticated requests can trigger should share and pace its calls.
func (w *Watcher) Refresh(ctx context.Context) (*clusterview.View, error) {
	start := time.Now()
	revision, err := w.client.ReadRevision(ctx)
	if err != nil {
		return nil, err
	}
	view, err := w.WaitForRevision(ctx, revision)
	if err == nil {
		w.verifiedAt.Store(&start)
	}
	return view, err
}

// verifyInterval leaves a Refresh over half of SilenceTimeout.
const verifyInterval = time.Second

// KeepVerified calls Refresh periodically until ctx ends.
func (w *Watcher) KeepVerified(ctx context.Context) {
	for pause := time.Duration(0); retry.Sleep(ctx, pause); pause = verifyInterval {
		_, _ = w.Refresh(ctx) // IsUnverified reports a failure.
	}
}

// IsUnverified reports whether the view may lack a change that is older than SilenceTimeout. A watch that is not silent does not show
// that, because a member that is cut off with this node answers for some seconds more.
func (w *Watcher) IsUnverified() bool {
	verifiedAt := w.verifiedAt.Load()
	return verifiedAt == nil || time.Since(*verifiedAt) > SilenceTimeout
}

// WaitForRevision returns a view that includes every change up to revision. Its own Revision is lower if nothing in
// the configuration changed in between.
func (w *Watcher) WaitForRevision(ctx context.Context, revision int64) (*clusterview.View, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdclient.CallTimeout)
	defer cancel()
	for {
		w.mutex.Lock()
		appliedRevision, advanced := w.appliedRevision, w.advanced
		w.mutex.Unlock()
		if appliedRevision >= revision {
			return w.GetView(), nil
		}
		select {
		case w.progressRequests <- struct{}{}:
		default:
		}
		select {
		case <-advanced:
		case <-time.After(etcdclient.ProgressRetryInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for revision %d at %d: %w: %w", revision, appliedRevision, metaapi.ErrUnavailable, ctx.Err())
		}
	}
}

func (w *Watcher) run(ctx context.Context) {
	var delay retry.Backoff
	for {
		view, err := w.load(ctx)
		if err == nil {
			delay = retry.Backoff{}
			err = w.client.etcd.WatchPrefix(ctx, schema.ConfigPrefix, view.Revision, view.Restore.Revision != 0, w.progressRequests, w.applyEvents)
		}
		if !delay.Wait(ctx) {
			return
		}
		w.client.logger.Warn("configuration view is stale; reloading", "revision", w.GetView().Revision, "error", err)
	}
}

// load replaces the view, and returns the new one.
func (w *Watcher) load(ctx context.Context) (*clusterview.View, error) {
	w.mutex.Lock()
	w.adoptedRevision = 0
	w.mutex.Unlock()
	if err := w.client.checkClusterBinding(ctx); err != nil {
		return nil, err
	}
	// A view that was saved on the disk of a bound node is this cluster's, unless its store was halted.
	previous := w.GetView()
	if previous.RollbackEvidence == "" && w.client.binding.wasBound {
		if err := w.client.etcd.CheckNotRolledBack(ctx, previous.GetFinalRevision()); err != nil && !errors.Is(err, metaapi.ErrRolledBack) {
			return nil, err
		}
	}
	view, stored, err := w.client.loadConfiguration(ctx)
	if err != nil {
		return nil, err
	}
	evidence := findRevivedKey(previous, view, stored)
	if evidence != "" && w.client.binding.wasBound {
		if err := w.client.etcd.HaltUnconditionally(ctx, evidence); err != nil {
			return nil, err
		}
		if view, err = w.client.LoadView(ctx); err != nil {
			return nil, err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if view.Revision < w.adoptedRevision {
		return nil, errViewAhead
	}
	w.adoptedRevision, w.unsaved = 0, tenantChanges{}
	if view.Revision < w.GetView().GetFinalRevision() {
		w.regressedAt = time.Now()
	}
	if evidence != "" { // The saved view of an unbound node may be another cluster's, so a verifier decides.
		w.isCatchingUp.Store(true)
	}
	clusterview.KeepDownTimes(view, w.GetView())
	clusterview.KeepUnrestoredTenants(view, w.GetView())
	w.publishLocked(view, view.Revision)
	w.hasLoaded.Store(true)
	return view, nil
}

// IsRollbackSuspected reports whether the store was recently found to be older than the view that this node had saved.
func (w *Watcher) IsRollbackSuspected() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Since(w.regressedAt) < rollbackDetectionTimeout
}

// SilenceTimeout is the longest time for which a watcher that reaches the metastore hears nothing from it.
const SilenceTimeout = etcdclient.ProbeInterval + etcdclient.ProbeTimeout

// IsSilent reports whether the watcher has heard nothing for SilenceTimeout, or has never reached the metastore.
func (w *Watcher) IsSilent() bool {
	appliedAt := w.appliedAt.Load()
	return appliedAt == nil || time.Since(*appliedAt) > SilenceTimeout
}

// LoadView reads the whole configuration at a linearizable revision. A long-running process uses a [Watcher].
func (c *Client) LoadView(ctx context.Context) (*clusterview.View, error) {
	view, _, err := c.loadConfiguration(ctx)
	return view, err
}

// loadConfiguration is LoadView, and also returns the stored values.
func (c *Client) loadConfiguration(ctx context.Context) (*clusterview.View, []*mvccpb.KeyValue, error) {
	results, revision, err := etcdclient.ListValues(ctx, c.etcd, schema.ConfigPrefix, func(stored *mvccpb.KeyValue) (*mvccpb.KeyValue, error) { return stored, nil })
	if err != nil {
		return nil, nil, err
	}
	builder := clusterview.NewBuilder(clusterview.NewView(clusterview.ViewContents{Revision: revision}), revision)
	for _, stored := range results {
		if err := applyConfigurationChange(builder, stored, false); err != nil {
			return nil, nil, err
		}
	}
	return builder.View, results, nil
}

func (w *Watcher) applyEvents(events []*mvccpb.Event, revision int64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.adoptedRevision != 0 {
		return errViewAhead
	}
	view := w.GetView()
	if len(events) > 0 {
		builder := clusterview.NewBuilder(view, revision)
		for _, event := range events {
			if err := applyConfigurationChange(builder, event.Kv, event.Type == mvccpb.DELETE); err != nil {
				return err
			}
		}
		view = builder.View
		w.unsaved.addEvents(events)
	}
	w.publishLocked(view, revision)
	return nil
}

// takeUnsavedChanges returns the view, and how its tenants and keys differ from those of the previous call.
func (w *Watcher) takeUnsavedChanges() (*clusterview.View, tenantChanges) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	changes := w.unsaved
	if w.unsaved = (tenantChanges{isComplete: true}); changes.mayRevokeKeys() {
		w.takenRevocations++
	}
	return w.GetView(), changes
}

// markChangesSaved reports that the view of the last takeUnsavedChanges is durable.
func (w *Watcher) markChangesSaved() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.savedRevocations = w.takenRevocations
}

// waitUntilRevocationsSaved returns nil once no restart can bring back a key that the current view lacks.
func (w *Watcher) waitUntilRevocationsSaved(ctx context.Context) error {
	if w.initialView == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	requiredCount := w.takenRevocations
	if w.unsaved.mayRevokeKeys() && w.GetView() != w.initialView {
		requiredCount++
	}
	for w.savedRevocations < requiredCount {
		w.mutex.Unlock()
		isRunning := retry.Sleep(ctx, savePollInterval)
		if w.mutex.Lock(); !isRunning {
			return fmt.Errorf("wait until the view is saved: %w: %w", metaapi.ErrUnavailable, ctx.Err())
		}
	}
	return nil
}

func (w *Watcher) publishLocked(view *clusterview.View, appliedRevision int64) {
	if previous := w.view.Swap(view); previous != view {
		previous.MarkReplaced()
	}
	w.appliedRevision = appliedRevision
	w.appliedAt.Store(new(time.Now()))
	close(w.advanced)
	w.advanced = make(chan struct{})
}

var errViewAhead = errors.New("the view has newer tenants from another node")

// adoptTenants replaces the view with source, if that is newer. Some nodes stay as they were (see clusterview.MergePeerView), so the
// watch cannot continue from it, and the watcher loads a whole view when it next reaches the metastore.
func (w *Watcher) adoptTenants(source *clusterview.View) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	own := w.GetView()
	if source.GetComparableRevision(source.Revision) <= own.GetComparableRevision(own.Revision) {
		return
	}
	w.adoptedRevision, w.unsaved = source.Revision, tenantChanges{}
	w.view.Swap(clusterview.MergePeerView(own, source)).MarkReplaced()
}
