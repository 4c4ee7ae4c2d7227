package timeslice

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/plan"
)

// A tenant's divisions that keep rows start together, keepingDelay after the first is due, so that a dashboard's panels share the scan.
const keepingDelay = time.Second

// division replaces a wide cell by narrow ones before the start of the window cuts it, which would make a refresh scan it, or cells
// by ones that keep their rows.
// It runs without the window's lock, so refreshes continue meanwhile. The next of them advances the new leaves.
type division struct {
	bounds    plan.TimeRange
	keepsRows bool
	// set has the steps so far.
	set    *sliceSet
	cancel context.CancelFunc
}

// startDivision starts the next division that is due, unless one is running. finished is the complete update of the window.
func (w *Window) startDivision(ctx context.Context, finished *update) {
	if finished.Plan.TimeOrder != plan.Unordered || finished.start == math.MinInt64 || finished.isFallback {
		return
	}
	s, shared := w.store, w.window
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shared.division != nil || shared.element == nil || shared.owner.divisionCount >= maxDivisionCount {
		return
	}
	cell, keepsRows, exists := chooseDivision(finished)
	if !exists {
		return
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	started := &division{bounds: cell.TimeRange, keepsRows: keepsRows, set: &sliceSet{alignment: finished.set.alignment}, cancel: cancel}
	shared.division = started
	shared.owner.divisionCount++
	u := &update{
		Request: finished.Request, store: s, set: started.set, start: cell.Min, bounds: cell.TimeRange, maxLeafBytes: finished.maxLeafBytes,
		width: cell.Width, isFill: true, isDivision: true,
	}
	if u.Snapshot = 0; !keepsRows {
		// The scanner of finished is still open, so the divisions of a dashboard's panels wait for each other.
		u.scanner = u.OpenScanner()
	} else if now := time.Now(); !now.Before(shared.owner.keepingStart) {
		shared.owner.keepingStart = now.Add(keepingDelay)
	}
	keepingStart := shared.owner.keepingStart
	go func() {
		defer cancel()
		if keepsRows {
			retry.Sleep(ctx, time.Until(keepingStart))
			u.scanner = u.OpenScanner()
		}
		s.metrics.recordUpdate("division", w.runDivision(ctx, started, u))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if shared.owner.divisionCount--; shared.division == started {
			shared.division = nil
			s.setKeptBytesLocked(shared, shared.keptBytes, 0)
		}
	}()
}

// chooseDivision returns the range that is due for a division, with its new cells. If keepsRows is set, prepareKeeping chooses a first
// part of that range, and the width is that of the window's widest cells.
func chooseDivision(finished *update) (cell plan.GridSpan, keepsRows, exists bool) {
	set, start := finished.set, finished.start
	if cell, exists = findSeedToDivide(set, finished.bounds); exists || finished.startMove <= 0 {
		return cell, false, exists
	}
	horizon := finished.getKeptHorizon()
	if allowed, isDue := set.findRowsToKeep(start, horizon); horizon > 0 && isDue {
		width := chooseWidth(plan.TimeRange{Max: clipToPast(finished.resolution.bounds, time.Now())}, minLeafCount)
		return plan.GridSpan{TimeRange: allowed, Width: width}, true, true
	}
	// A cell whose rows can be kept whole needs no narrower cells before that.
	cell, exists = finished.resolution.findCellToDivide(set, horizon)
	return cell, false, exists
}

// prepareKeeping chooses the range of a division that keeps rows, and reserves their space. A leaf that crosses its end is divided too.
func (w *Window) prepareKeeping(ctx context.Context, running *division, u *update) error {
	bounds, err := u.chooseDivisionRange(ctx, u.width)
	if err != nil {
		return err
	}
	s, shared := w.store, w.window
	s.mutex.Lock()
	defer s.mutex.Unlock()
	u.kept, u.bounds, u.width = newKeptSpan(bounds, countKeptLeaves(shared.set, u.maxLeafBytes)), bounds, widths[0]
	if index := shared.set.findCutLeaf(u.kept.Max + 1); index >= 0 {
		u.bounds.Max = shared.set.leaves[index].Bounds.Max
		u.width = chooseWidth(plan.TimeRange{Min: u.kept.Max, Max: u.bounds.Max}, minLeafCount)
	}
	running.bounds = u.bounds
	s.setKeptBytesLocked(shared, shared.keptBytes, int64(shared.keptRate*float64(getDuration(u.kept.TimeRange))))
	return nil
}

// findSeedToDivide returns the span of a first query's slice if the window is likely to slide.
func findSeedToDivide(set *sliceSet, bounds plan.TimeRange) (cell plan.GridSpan, exists bool) {
	if len(set.leaves) == 0 || !isLikelyToSlide(bounds, time.Now()) {
		return cell, false
	}
	cell = set.spans[set.findSpan(set.leaves[0].Bounds.Min)].GridSpan
	return cell, cell.Width == 0
}

func (w *Window) runDivision(ctx context.Context, running *division, u *update) (err error) {
	s, shared := w.store, w.window
	defer s.recoverPanic(&err)
	closeScanner := sync.OnceFunc(u.scanner.Close)
	defer closeScanner()
	if running.keepsRows {
		if err := w.prepareKeeping(ctx, running, u); err != nil {
			return err
		}
	}
	for isComplete := false; !isComplete; {
		if isComplete, err = u.runStep(ctx); err != nil && running.keepsRows {
			if isKeepingError(err) {
				s.limitHorizon(shared, int64(getDuration(u.kept.TimeRange)), err)
			}
			return err // The slices remain valid.
		} else if err != nil {
			return w.classifyError(ctx, err)
		}
		s.mutex.Lock()
		isUsed := shared.element != nil && time.Since(shared.usedAt) < idleAge
		running.set = u.set
		s.mutex.Unlock()
		switch size := u.set.computeSize(); {
		case size > s.capacity/windowSizeDivisor && !running.keepsRows:
			s.bypass(shared)
			return ErrUnavailable
		case !isUsed && !isComplete:
			return context.Canceled
		}
	}
	closeScanner()
	select {
	case shared.lock <- struct{}{}:
		defer func() { <-shared.lock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shared.division == running {
		s.setKeptBytesLocked(shared, shared.keptBytes, 0)
		s.publishLocked(shared, running.applyTo(shared.set))
		shared.owner.noteChange(u.width == 0)
	}
	return nil
}

func (d *division) applyTo(set *sliceSet) *sliceSet {
	set = set.clone()
	set.replaceRange(d.bounds, d.set)
	return set
}

// takeOverDivisionLocked returns the set from which an update with the given start begins. If that start has reached the cell of a
// running division, the update continues its work. One that keeps rows has a single step, so the update scans the start by itself.
func (w *window) takeOverDivisionLocked(start int64) *sliceSet {
	running := w.division
	if running == nil || running.keepsRows || start <= running.bounds.Min {
		return w.set
	}
	running.cancel()
	w.division = nil
	return running.applyTo(w.set)
}
