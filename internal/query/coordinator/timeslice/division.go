package timeslice

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/query/plan"
)

// division replaces a wide cell by narrow ones before the start of the window cuts it, which would make a refresh scan it, or narrow
// ones by their rows.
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
	if finished.Plan.TimeOrder != plan.Unordered || finished.bounds.Min == math.MinInt64 {
		return
	}
	s, shared := w.store, w.window
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shared.division != nil || shared.element == nil || shared.owner.divisionCount >= maxDivisionCount {
		return
	}
	cell, exists := chooseDivision(finished)
	if !exists {
		return
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	started := &division{bounds: cell.TimeRange, keepsRows: cell.KeepsRows, set: &sliceSet{alignment: finished.set.alignment}, cancel: cancel}
	shared.division = started
	shared.owner.divisionCount++
	u := &update{
		Request: finished.Request, store: s, set: started.set, bounds: cell.TimeRange, maxLeafBytes: finished.maxLeafBytes,
		width: cell.Width, keepsRows: cell.KeepsRows, isFill: true, isDivision: true, isFallback: finished.isFallback,
	}
	// The scanner of finished is still open, so the divisions of a dashboard's panels wait for each other.
	u.Snapshot, u.scanner = 0, u.OpenScanner()
	go func() {
		defer cancel()
		s.metrics.recordUpdate("division", w.runDivision(ctx, started, u))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if shared.owner.divisionCount--; shared.division == started {
			shared.division = nil
		}
	}()
}

// chooseDivision returns the range that is due for a division, with its new cells.
func chooseDivision(finished *update) (cell plan.GridSpan, exists bool) {
	set, start := finished.set, finished.bounds.Min
	if cell, exists = findSeedToDivide(set, finished.bounds); exists || finished.startMove <= 0 {
		return cell, exists
	}
	keptDuration := finished.getKeptDuration()
	if keptDuration > 0 {
		if cell, exists = set.findRowsToKeep(start, max(finished.getMinKeptDuration(), min(keptDuration/2, checkpointLead)), keptDuration); exists {
			return cell, true
		}
	}
	// A cell whose rows will be kept whole needs no narrower cells before that.
	return finished.resolution.findCellToDivide(set, keptDuration)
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
	for isComplete := false; !isComplete; {
		if isComplete, err = u.runStep(ctx); err != nil && u.keepsRows {
			// The slices remain valid. The rows may have exceeded the query's memory, so the next attempt keeps fewer.
			s.mutex.Lock()
			shared.bytesPerRow = 2 * max(shared.bytesPerRow, minBytesPerRow)
			s.mutex.Unlock()
			return err
		} else if err != nil {
			return w.classifyError(ctx, err)
		}
		s.mutex.Lock()
		isUsed := shared.element != nil && time.Since(shared.usedAt) < idleAge
		if running.set = u.set; u.keepsRows {
			shared.noteKeptRowsLocked(u.set)
		}
		s.mutex.Unlock()
		switch size := u.set.computeSize(); {
		case u.keepsRows && size > 2*s.capacity/rowBudgetDivisor:
			return ErrUnavailable
		case size > s.capacity/windowSizeDivisor:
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
		s.publishLocked(shared, running.applyTo(shared.set))
		shared.owner.noteChange(u.width == 0)
	}
	return nil
}

func (d *division) applyTo(set *sliceSet) *sliceSet {
	set = set.clone()
	if set.replaceRange(d.bounds, d.set); d.keepsRows {
		set.rowsPerSecond = cmp.Or(d.set.rowsPerSecond, set.rowsPerSecond)
	}
	return set
}

// takeOverDivisionLocked returns the set from which an update with the given start begins. If that start has reached the cell of a
// running division, the update continues its work. Kept rows only replace narrow cells, which serve meanwhile.
func (w *window) takeOverDivisionLocked(start int64) *sliceSet {
	running := w.division
	if running == nil || running.keepsRows || start <= running.bounds.Min {
		return w.set
	}
	running.cancel()
	w.division = nil
	return running.applyTo(w.set)
}
