package timeslice

import (
	"context"
	"errors"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// maxSeedBytes bounds the state that a first query encodes, since most are never repeated.
const maxSeedBytes = 1 << 20

// Seed is what an ordinary scan is about to read. Its result becomes the window's first slice, which serves until a start cuts it.
type Seed struct {
	window         *Window
	plan           *plan.Plan
	snapshot       int64
	fileBounds     plan.TimeRange
	oldestRevision int64
	rowCount       int64
	hasLock        bool
}

// NewSeed returns the seed of a scan of p over listing. w may be nil, and the result is then nil too.
func (w *Window) NewSeed(p *plan.Plan, listing *catalogclient.Listing) *Seed {
	if w == nil {
		return nil
	}
	return &Seed{
		window: w, plan: p, snapshot: listing.Snapshot, rowCount: sumRowCounts(listing.Files),
		fileBounds: getFileBounds(listing.Files).Intersect(p.TimeRange), oldestRevision: getOldestRevision(listing.Files),
	}
}

// StartScan returns the context for the scan of a window's first query, and a function that returns its final error. Later queries
// with the same start wait for that scan. One with another start needs a fill, so it makes the first restart and wait for that.
// s may be nil.
func (s *Seed) StartScan(ctx context.Context) (_ context.Context, endScan func(error) error) {
	if s == nil || s.window.IsRepeated {
		return ctx, func(err error) error { return err }
	}
	store, w := s.window.store, s.window.window
	ctx, cancel := context.WithCancelCause(ctx) // It ends with its parent, since a later stage may still read the scan's groups.
	store.mutex.Lock()
	defer store.mutex.Unlock()
	lock := w.lock
	if w.isPanel {
		lock = nil
	}
	select {
	case lock <- struct{}{}:
		w.firstStart, w.firstRowCount = s.plan.TimeRange.Min, s.rowCount
		s.hasLock, w.supersedeFirstScan = true, func() { cancel(ErrSnapshotPassed) }
	default:
		cancel(ErrSnapshotPassed)
	}
	return ctx, func(err error) error {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		if s.hasLock {
			w.supersedeFirstScan = nil
			<-w.lock
		}
		if errors.Is(context.Cause(ctx), ErrSnapshotPassed) {
			return ErrSnapshotPassed
		}
		return err
	}
}

// Bypass makes the next queries of the window ordinary scans. It reports whether this one is repeated. s may be nil.
func (s *Seed) Bypass() (isRepeated bool) {
	if s == nil {
		return false
	}
	s.window.store.bypass(s.window.window)
	s.window.IsBypassed = true
	return s.window.IsRepeated
}

func (s *Store) bypass(w *window) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().After(w.bypassUntil) {
		s.metrics.bypasses.Inc()
	}
	w.bypassUntil = time.Now().Add(bypassDuration)
	s.publishLocked(w, &sliceSet{})
}

// Save keeps the state of executor, which has merged all files and is not finalized. s may be nil.
func (s *Seed) Save(ctx context.Context, thread *worker.Thread, executor *exec.Executor, present plan.FieldSet) error {
	if s == nil {
		return nil
	}
	store, w := s.window.store, s.window.window
	if size := executor.GetMemorySize(); size > store.capacity/windowSizeDivisor {
		s.Bypass()
		return nil
	} else if size > maxSeedBytes || s.window.IsBypassed {
		return nil
	}
	leaf := queryresult.Slice{Bounds: s.fileBounds, OldestRevision: s.oldestRevision}
	set := &sliceSet{spans: []span{{plan.GridSpan{TimeRange: s.plan.TimeRange}, s.snapshot}}, updatedAt: time.Now().UnixNano()}
	err := thread.Run(ctx, func() (err error) {
		if s.plan.TimeOrder == plan.Unordered {
			leaf.Partial, err = executor.EncodePartial()
		} else {
			leaf.Bounds = s.plan.TimeRange
			leaf.Partial, set.cutoff, err = executor.EncodeNewestRows()
		}
		return err
	})
	if err != nil {
		return err
	}
	if s.rowCount > 0 {
		set.recordFields(present, s.fileBounds)
	}
	if len(leaf.Partial) > 0 && leaf.Bounds.Min <= leaf.Bounds.Max {
		set.leaves = []slice{newSlice(leaf)}
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if len(w.set.spans) == 0 && (s.hasLock || len(w.lock) == 0) {
		store.publishLocked(w, set)
		w.owner.noteChange(false)
	}
	return nil
}
