package timeslice

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/tuning"
	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
)

// CodeSuperseded is the code of a refresh that was dropped in favour of a newer one.
const CodeSuperseded = "query_superseded"

// abandonTimeout is how long an update continues after its last client has left. The next refresh arrives within that time.
const abandonTimeout = time.Minute

// Request is a query of a repeated window. Its first two functions may be called after Read has returned, and concurrently.
type Request struct {
	Tenant      tenant.Tenant
	Plan        *plan.Plan
	AllowStale  bool
	MinSnapshot int64
	// Snapshot, if not 0, is the only acceptable one.
	Snapshot int64
	// OpenScanner is called once by each update, which closes the result.
	OpenScanner func() Scanner
	// ExpectFiles reports the files of a fill when it starts.
	ExpectFiles func([]catalogclient.File)

	// ReleaseSlot lets another query of the tenant run while this one waits for a fill or for another's update.
	ReleaseSlot func() (reacquire func())
	// MaxWaiterCount bounds the tenant's queries that have done so.
	MaxWaiterCount int
	// Preview, unless nil, is called after steps of a fill with the newest times that are covered, and their partial results.
	Preview func(covered plan.TimeRange, partials []queryresult.Partial)
}

// Result holds partial results whose merge by an executor of Request.Plan is that of a scan of the snapshot.
type Result struct {
	// Listing has no Files.
	Listing  catalogclient.Listing
	Partials []queryresult.Partial
	Stats    queryresult.Stats
	// HasFiles reports whether the range may have a file, so that Stats.PresentFields has a meaning.
	HasFiles bool
}

// updateState is the part of a window that lets one update run at a time.
type updateState struct {
	// lock has an element while an update runs, and cancelUpdate then ends it.
	lock         chan struct{}
	cancelUpdate context.CancelFunc
	// supersedeFirstScan is set while the window's first query holds the lock.
	supersedeFirstScan func()
	// firstStart is the start of that query, and firstRowCount the rows of its files.
	firstStart, firstRowCount int64
	// stepped is closed and replaced after each step of a fill.
	stepped chan struct{}
	// startedStepCount numbers the steps. lastStep is the last one that has succeeded.
	startedStepCount int
	lastStep         finishedStep
	// hasNewPreviewer is set if a query that takes previews has arrived since the last step started.
	hasNewPreviewer bool
	clientCount     int
	// abandonTimer runs while an update has no client.
	abandonTimer *time.Timer
	// division is nil unless one is running.
	division *division
}

// finishedStep says which queries may preview the slices that a step has published.
type finishedStep struct {
	number  int
	isStale bool
}

func newUpdateState() updateState {
	return updateState{lock: make(chan struct{}, 1), stepped: make(chan struct{})}
}

// waiter is a query that holds none of its tenant's slots.
type waiter struct {
	window     *window
	addedAt    time.Time
	allowStale bool
	bounds     plan.TimeRange
	// dropped gets the query's error when another query removes it from the tenant's waiters.
	dropped   chan error
	element   *list.Element
	reacquire func()
}

func (w *waiter) dropLocked(err error) {
	w.window.owner.waiters.Remove(w.element)
	w.dropped <- err
}

type outcome struct {
	result *Result
	err    error
}

// Read updates the window, after any update that is running. That work is done once for all queries that wait, and outlives them.
func (w *Window) Read(ctx context.Context, request Request) (*Result, error) {
	s, lock := w.store, w.window.lock
	var waiting *waiter
	earlierStepCount := w.addClient(request.Plan.TimeRange.Min, request.Preview != nil)
	defer func() { w.removeClient(ctx, waiting) }()
	outcomes, startedFill := make(chan outcome, 1), make(chan struct{})
	startUpdate := func() {
		updateCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		s.mutex.Lock()
		w.window.cancelUpdate, lock = cancel, nil
		s.mutex.Unlock()
		go func() {
			defer cancel()
			tuning.GrowStack()
			result, err := w.runUpdate(updateCtx, request, ctx.Done(), func() { close(startedFill) })
			outcomes <- outcome{result, err}
		}()
	}
	select {
	case lock <- struct{}{}:
		startUpdate()
		select {
		case done := <-outcomes:
			return done.result, done.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-startedFill:
		}
	default:
	}
	waiting, err := w.addWaiter(request)
	if err != nil {
		return nil, err
	}
	for {
		s.mutex.Lock()
		stepped := w.window.stepped
		s.mutex.Unlock()
		select {
		case lock <- struct{}{}:
			startUpdate()
		case done := <-outcomes:
			return done.result, done.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case err := <-waiting.dropped:
			return nil, err
		case <-stepped:
			w.preview(request, earlierStepCount)
		}
	}
}

// addClient returns the number of steps that have started before the client.
func (w *Window) addClient(start int64, takesPreviews bool) (earlierStepCount int) {
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	w.window.clientCount++
	w.window.hasNewPreviewer = w.window.hasNewPreviewer || takesPreviews
	if w.window.stopAbandonTimerLocked(); w.window.supersedeFirstScan != nil && start != w.window.firstStart {
		w.window.supersedeFirstScan()
	}
	return w.window.startedStepCount
}

func (w *window) stopAbandonTimerLocked() {
	if w.abandonTimer != nil {
		w.abandonTimer.Stop()
		w.abandonTimer = nil
		w.owner.abandonedCount--
	}
}

// addWaiter releases the query's slot. If the tenant has too many waiters, the window's oldest is dropped, or else this one.
func (w *Window) addWaiter(request Request) (*waiter, error) {
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	waiters := &w.window.owner.waiters
	for element := waiters.Front(); waiters.Len() >= request.MaxWaiterCount; element = element.Next() {
		if element == nil {
			return nil, ErrUnavailable
		} else if oldest := element.Value.(*waiter); oldest.window == w.window {
			oldest.dropLocked(apierror.New(apierror.Throttled, CodeSuperseded, "a newer refresh of the query replaced this one, since %d queries of the tenant are waiting", request.MaxWaiterCount))
			break
		}
	}
	added := &waiter{window: w.window, addedAt: time.Now(), allowStale: request.AllowStale, bounds: request.Plan.TimeRange, dropped: make(chan error, 1), reacquire: request.ReleaseSlot()}
	added.element = waiters.PushBack(added)
	return added, nil
}

// dropStrictWaitersLocked gives err to the queries that need the current snapshot and have waited since updateStart. The update
// failed to establish it, and each of them would hold the lock for as long in its turn.
func (w *window) dropStrictWaitersLocked(updateStart time.Time, err error) {
	for element := w.owner.waiters.Front(); element != nil; {
		waiting := element.Value.(*waiter)
		if element = element.Next(); waiting.window == w && !waiting.allowStale && !waiting.addedAt.After(updateStart) {
			waiting.dropLocked(err)
		}
	}
}

// removeClient lets a running update continue for abandonTimeout after the last client. It ends at once if an operator cancelled
// that client, if it was the window's only query, if the tenant has as many such updates as it may run queries, or if this
// coordinator is the fallback for a slow one, whose fill it would repeat. waiting may be nil.
func (w *Window) removeClient(ctx context.Context, waiting *waiter) {
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	shared, t := w.window, w.window.owner
	if waiting != nil {
		t.waiters.Remove(waiting.element)
		waiting.reacquire()
	}
	if shared.clientCount--; shared.clientCount > 0 || shared.cancelUpdate == nil {
		return
	}
	if !errors.Is(context.Cause(ctx), ctx.Err()) || shared.firstQueryDone != nil || t.abandonedCount >= t.tenant.Limits.QueryConcurrency || t.isFallback {
		shared.cancelUpdate()
		return
	}
	t.abandonedCount++
	shared.abandonTimer = time.AfterFunc(abandonTimeout, shared.cancelUpdate)
}

// preview publishes the window's slices only if their snapshot could be that of request. The first earlierStepCount steps listed their
// files before request arrived, so they can lack a commit or a deletion that precedes it.
func (w *Window) preview(request Request, earlierStepCount int) {
	if request.Preview == nil {
		return
	}
	w.store.mutex.Lock()
	set, step := w.window.set.clone(), w.window.lastStep
	w.store.mutex.Unlock()
	covered := request.Plan.TimeRange
	if oldest, _ := set.getSnapshots(); len(set.spans) == 0 || step.number <= earlierStepCount || step.isStale && !request.AllowStale || oldest < request.MinSnapshot {
		return
	}
	first := len(set.spans) - 1
	for first > 0 && set.spans[first-1].Max+1 == set.spans[first].Min {
		first--
	}
	if covered = covered.Intersect(set.spans[first].Extend(set.spans[len(set.spans)-1].TimeRange)); covered.Min > covered.Max {
		return
	}
	if request.Plan.TimeOrder == plan.Unordered {
		if set.restrictRange(covered); len(set.listGaps(covered)) > 0 {
			return
		}
	}
	request.Preview(covered, set.listPartials(math.MinInt64))
}

// findNextBoundsLocked returns the range of the query that will update w next.
func (w *window) findNextBoundsLocked() plan.TimeRange {
	for element := w.owner.waiters.Front(); element != nil; element = element.Next() {
		if waiting := element.Value.(*waiter); waiting.window == w {
			return waiting.bounds
		}
	}
	return w.bounds
}

// runUpdate runs steps until the window covers the range of request or, once queryDone is closed, that of the next query.
// REQUIRES: the caller has taken the lock, which this releases.
func (w *Window) runUpdate(ctx context.Context, request Request, queryDone <-chan struct{}, onFill func()) (result *Result, err error) {
	s, shared, start := w.store, w.window, time.Now()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if apierror.HasCode(err, catalogclient.CodeSnapshotUnavailable) {
			shared.dropStrictWaitersLocked(start, err)
		}
		shared.cancelUpdate = nil
		shared.stopAbandonTimerLocked()
		<-shared.lock
	}()
	defer s.recoverPanic(&err)
	s.mutex.Lock()
	u := &update{
		Request: request, store: s, window: shared, start: request.Plan.TimeRange.Min, set: shared.takeOverDivisionLocked(request.Plan.TimeRange.Min), bounds: request.Plan.TimeRange,
		maxLeafBytes: s.getMaxLeafBytesLocked(shared), keptHorizon: s.getKeptHorizonLocked(shared), startMove: w.startMove, onFill: onFill, isFallback: shared.owner.isFallback,
	}
	isBypassed := time.Now().Before(shared.bypassUntil)
	s.mutex.Unlock()
	if isBypassed {
		return nil, ErrUnavailable
	}
	isComplete := false
	defer func() {
		if isComplete && errors.Is(err, ErrSnapshotPassed) {
			s.metrics.recordUpdate(u.getKind(), nil) // It serves the next query.
		} else if s.metrics.recordUpdate(u.getKind(), err); u.isFill && getResultLabel(err) == "failed" {
			s.Logger.Info("fill of slices failed", "tenant", request.Tenant.ID, "code", apierror.From(err).Code, "is_scanned", errors.Is(err, ErrUnavailable))
		}
	}()
	u.scanner = u.OpenScanner()
	defer u.scanner.Close()
	// After its first slice, a window deserves an early checkpoint even if its fill took one step.
	wasSeed := len(u.set.leaves) <= 1 && u.set.cutoff == nil
	for ; !isComplete; u.Snapshot = 0 { // A fill outlasts any one snapshot.
		s.mutex.Lock()
		select {
		case <-queryDone:
			u.bounds = shared.findNextBoundsLocked()
			u.start = u.bounds.Min
		default:
		}
		shared.startedStepCount++
		u.skipsGaps, shared.hasNewPreviewer = shared.hasNewPreviewer && u.hasRunStep && !u.skipsGaps, false
		s.mutex.Unlock()
		if isComplete, err = u.runStep(ctx); err != nil {
			return nil, w.classifyError(ctx, err)
		}
		s.mutex.Lock()
		isKept := s.publishLocked(shared, u.set)
		if u.stats.FilesScanned > 0 {
			shared.owner.noteChange(u.isFill || wasSeed && len(u.set.leaves) > 2)
		}
		if isComplete {
			shared.owner.replayBytes += u.stats.Scan.BytesRead
		}
		if shared.lastStep = (finishedStep{shared.startedStepCount, u.listing.IsStale}); !isComplete {
			close(shared.stepped)
			shared.stepped = make(chan struct{})
		}
		s.mutex.Unlock()
		if !isKept && !isComplete {
			return nil, ErrUnavailable
		}
	}
	w.startDivision(ctx, u)
	if request.Snapshot != 0 && u.listing.Snapshot != request.Snapshot || (plan.TimeRange{Min: u.start, Max: u.bounds.Max}) != request.Plan.TimeRange {
		return nil, ErrSnapshotPassed
	}
	result = &Result{Listing: u.listing, Partials: append(u.set.listPartials(u.start), u.cutRows), Stats: u.stats}
	result.Stats.PresentFields, result.HasFiles = u.set.findFields(request.Plan.TimeRange)
	return result, nil
}

func (u *update) getKind() string {
	if u.isFill {
		return "fill"
	}
	return "refresh"
}

// classifyError returns ErrUnavailable for a failure that an ordinary scan may not have, or reports better.
func (w *Window) classifyError(ctx context.Context, err error) error {
	switch failure := apierror.From(err); {
	case errors.Is(err, ErrSnapshotPassed), errors.Is(err, ErrUnavailable), ctx.Err() != nil:
		return err
	case errors.Is(err, codec.ErrMalformedPartial):
		w.Discard()
	case failure.Class == apierror.Invalid:
		// The cells together need more memory than one table.
		w.store.bypass(w.window)
	case failure.Class == apierror.Unavailable, failure.Class == apierror.Throttled:
		return err
	}
	return ErrUnavailable
}

// Discard drops the window's slices, after a partial result has turned out to be malformed.
func (w *Window) Discard() {
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	w.store.publishLocked(w.window, &sliceSet{})
}

func (s *Store) recoverPanic(err *error) {
	if value := recover(); value != nil {
		s.Logger.Error("update of slices panicked", "panic", value, "stack", string(debug.Stack()))
		*err = fmt.Errorf("%w: %v", ErrUnavailable, value)
	}
}
