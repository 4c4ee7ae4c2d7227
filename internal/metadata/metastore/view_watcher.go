package metastore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

// Watcher keeps a [View] current. While the metastore is unavailable it keeps the last one.
type Watcher struct {
	client           *Client
	view             atomic.Pointer[View]
	progressRequests chan struct{}
	// hasLoaded is set by the first read of the metastore. isCatchingUp is set while no other node has vouched for the view's keys.
	hasLoaded, isCatchingUp atomic.Bool
	// appliedAt is when appliedRevision was last set, or nil.
	appliedAt atomic.Pointer[time.Time]
	// initialView is the view before the first save. It is nil if there is no cache.
	initialView *View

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
	w.view.Store(NewView(ViewContents{}))
	if cachePath != "" {
		cache := &viewCache{path: cachePath, logger: c.logger}
		if cached := cache.load(); cached != nil {
			w.view.Store(cached)
		}
		w.initialView = w.GetView()
		c.startBackground(context.Background(), func(ctx context.Context) { cache.saveChanges(ctx, w, w.initialView) })
	}
	c.startBackground(context.Background(), w.run)
	return w
}

// ViewSource supplies the newest known view. [Watcher] implements it.
type ViewSource interface {
	GetView() *View
}

// GetView returns the newest view without blocking. Before the first load it is empty, with revision 0.
func (w *Watcher) GetView() *View {
	return w.view.Load()
}

// WaitUntil returns the first observed view for which condition is true.
func (w *Watcher) WaitUntil(ctx context.Context, condition func(*View) bool) (*View, error) {
	for {
		view := w.GetView()
		if condition(view) {
			return view, nil
		}
		select {
		case <-view.Changed():
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for view: %w: %w", ErrUnavailable, ctx.Err())
		}
	}
}

// Refresh returns a view that includes every change that finished before the call. It costs one linearizable read, so
// a caller that unauthenticated requests can trigger should share and pace its calls.
func (w *Watcher) Refresh(ctx context.Context) (*View, error) {
	revision, err := w.client.ReadRevision(ctx)
	if err != nil {
		return nil, err
	}
	return w.WaitForRevision(ctx, revision)
}

// WaitForRevision returns a view that includes every change up to revision. Its own Revision is lower if nothing in
// the configuration changed in between.
func (w *Watcher) WaitForRevision(ctx context.Context, revision int64) (*View, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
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
		case <-time.After(progressRetryInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for revision %d at %d: %w: %w", revision, appliedRevision, ErrUnavailable, ctx.Err())
		}
	}
}

func (w *Watcher) run(ctx context.Context) {
	var delay retry.Backoff
	for {
		view, err := w.load(ctx)
		if err == nil {
			delay = retry.Backoff{}
			err = w.client.watchPrefix(ctx, configPrefix, view.Revision, view.Restore.Revision != 0, w.progressRequests, w.applyEvents)
		}
		if !delay.Wait(ctx) {
			return
		}
		w.client.logger.Warn("configuration view is stale; reloading", "revision", w.GetView().Revision, "error", err)
	}
}

// load replaces the view, and returns the new one.
func (w *Watcher) load(ctx context.Context) (*View, error) {
	w.mutex.Lock()
	w.adoptedRevision = 0
	w.mutex.Unlock()
	if err := w.client.checkClusterBinding(ctx); err != nil {
		return nil, err
	}
	// A view that was saved on the disk of a bound node is this cluster's, unless its store was halted.
	previous := w.GetView()
	if previous.RollbackEvidence == "" && w.client.binding.wasBound {
		if err := w.client.checkNotRolledBack(ctx, previous.getFinalRevision()); err != nil && !errors.Is(err, ErrRolledBack) {
			return nil, err
		}
	}
	view, stored, err := w.client.loadConfiguration(ctx)
	if err != nil {
		return nil, err
	}
	evidence := findRevivedKey(previous, view, stored)
	if evidence != "" && w.client.binding.wasBound {
		if err := w.client.haltUnconditionally(ctx, evidence); err != nil {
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
	if view.Revision < w.GetView().getFinalRevision() {
		w.regressedAt = time.Now()
	}
	if evidence != "" { // The saved view of an unbound node may be another cluster's, so a verifier decides.
		w.isCatchingUp.Store(true)
	}
	keepDownTimes(view, w.GetView())
	keepUnrestoredTenants(view, w.GetView())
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
const SilenceTimeout = probeInterval + probeTimeout

// IsSilent reports whether the watcher has heard nothing for SilenceTimeout, or has never reached the metastore.
func (w *Watcher) IsSilent() bool {
	appliedAt := w.appliedAt.Load()
	return appliedAt == nil || time.Since(*appliedAt) > SilenceTimeout
}

// LoadView reads the whole configuration at a linearizable revision. A long-running process uses a [Watcher].
func (c *Client) LoadView(ctx context.Context) (*View, error) {
	view, _, err := c.loadConfiguration(ctx)
	return view, err
}

// loadConfiguration is LoadView, and also returns the stored values.
func (c *Client) loadConfiguration(ctx context.Context) (*View, []*mvccpb.KeyValue, error) {
	results, revision, err := listValues(ctx, c.connection, configPrefix, func(stored *mvccpb.KeyValue) (*mvccpb.KeyValue, error) { return stored, nil })
	if err != nil {
		return nil, nil, err
	}
	builder := newViewBuilder(NewView(ViewContents{Revision: revision}), revision)
	for _, stored := range results {
		if err := builder.apply(stored, false); err != nil {
			return nil, nil, err
		}
	}
	return builder.view, results, nil
}

// keepDownTimes copies DownSince into an unpublished view for the nodes that were already down in the previous one.
func keepDownTimes(view, previous *View) {
	for index, n := range view.Nodes {
		if before, isFound := previous.GetNode(n.Name); isFound && !before.IsLive && !n.IsLive {
			view.Nodes[index].DownSince = before.DownSince
		}
	}
}

// keepUnrestoredTenants sets UnrestoredTenants of an unpublished view. A gateway that finish-restore cannot reach may still accept
// their events, so the other nodes must not forget them when they reach the restored store, or a halted one before it.
func keepUnrestoredTenants(view, previous *View) {
	if view.UnrestoredTenants = nil; view.Restore.Revision == 0 && view.RollbackEvidence == "" {
		return
	}
	refs := slices.Clone(previous.UnrestoredTenants)
	for known := range previous.Tenants() {
		refs = append(refs, known.Ref())
	}
	for _, ref := range refs {
		current, exists := view.GetTenant(ref.ID)
		if ref.Incarnation > uint64(view.Restore.Revision) && (!exists || current.Incarnation != ref.Incarnation) {
			view.UnrestoredTenants = append(view.UnrestoredTenants, ref)
		}
	}
}

func (w *Watcher) applyEvents(events []*mvccpb.Event, revision int64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.adoptedRevision != 0 {
		return errViewAhead
	}
	view := w.GetView()
	if len(events) > 0 {
		builder := newViewBuilder(view, revision)
		for _, event := range events {
			if err := builder.apply(event.Kv, event.Type == mvccpb.DELETE); err != nil {
				return err
			}
		}
		view = builder.view
		w.unsaved.addEvents(events)
	}
	w.publishLocked(view, revision)
	return nil
}

// takeUnsavedChanges returns the view, and how its tenants and keys differ from those of the previous call.
func (w *Watcher) takeUnsavedChanges() (*View, tenantChanges) {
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
			return fmt.Errorf("wait until the view is saved: %w: %w", ErrUnavailable, ctx.Err())
		}
	}
	return nil
}

func (w *Watcher) publishLocked(view *View, appliedRevision int64) {
	if previous := w.view.Swap(view); previous != view {
		close(previous.changed)
	}
	w.appliedRevision = appliedRevision
	w.appliedAt.Store(new(time.Now()))
	close(w.advanced)
	w.advanced = make(chan struct{})
}

var errViewAhead = errors.New("the view has newer tenants from another node")

// adoptTenants replaces the view with source, if that is newer. Some nodes stay as they were (see mergePeerView), so the
// watch cannot continue from it, and the watcher loads a whole view when it next reaches the metastore.
func (w *Watcher) adoptTenants(source *View) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	own := w.GetView()
	if source.getComparableRevision(source.Revision) <= own.getComparableRevision(own.Revision) {
		return
	}
	w.adoptedRevision, w.unsaved = source.Revision, tenantChanges{}
	close(w.view.Swap(mergePeerView(own, source)).changed)
}
