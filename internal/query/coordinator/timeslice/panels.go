package timeslice

import (
	"time"

	"github.com/zorvane/zorvane/internal/query/plan"
)

const (
	// maxPanelDelay is the most time between the arrivals of two panels of one dashboard.
	maxPanelDelay = 250 * time.Millisecond
	// A first scan of fewer than minRestartedRowCount rows has started all its reads, so a restart would only repeat them.
	minRestartedRowCount = 20_000
)

// isLikelyToSlide reports whether bounds ends near the present.
func isLikelyToSlide(bounds plan.TimeRange, now time.Time) bool {
	return addSaturating(bounds.Max, clipToPast(bounds, now)/8) >= now.UnixNano()
}

// findPanelsLocked marks added, a new window, and the windows of the same range whose first queries have just started or are panels, as panels.
// A dashboard will be refreshed, so its first queries fill their slices in place of a scan that a fill would repeat.
func (t *tenantWindows) findPanelsLocked(added *window) {
	// maxSearchCount bounds the time under the mutex.
	const maxSearchCount = 64
	for element, count := added.element.Prev(), 0; element != nil && count < maxSearchCount; element, count = element.Prev(), count+1 {
		other := element.Value.(*window)
		if !other.isPanel && added.usedAt.Sub(other.usedAt) > maxPanelDelay || !other.mayBePanel || !other.isFirstQueryRunning() || !isSameRange(other.bounds, added.bounds) {
			continue
		}
		for _, w := range []*window{other, added} {
			if w.isRepeated, w.isPanel = true, true; w.supersedeFirstScan != nil && w.firstRowCount >= minRestartedRowCount {
				w.supersedeFirstScan()
			}
		}
	}
}

func (w *window) isFirstQueryRunning() bool {
	select {
	case <-w.firstQueryDone:
		return false
	default:
		return w.firstQueryDone != nil
	}
}

// isSameRange allows for bounds that are relative to the arrival of each query.
func isSameRange(a, b plan.TimeRange) bool {
	return max(time.Duration(subtractSaturating(a.Min, b.Min)).Abs(), time.Duration(subtractSaturating(a.Max, b.Max)).Abs()) <= time.Duration(clockTolerance)
}
