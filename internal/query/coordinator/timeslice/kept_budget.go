package timeslice

import (
	"math"
	"time"
)

// Kept rows have the spill file to themselves. A tenant that it cannot hold keeps a shorter range, and scans the row groups at its
// starts more often in proportion.
const (
	// A window may keep initialKeptHorizon ahead of its start, and later twice its age, so a dashboard that is closed has wasted little.
	initialKeptHorizon = 2 * time.Hour
	// A tenant's horizon is computed once in horizonInterval, so that its panels choose equal ranges.
	horizonInterval = 5 * time.Second
	// Horizons divide plannedFraction of the spill file. The rest is for retained rows and errors of estimates, and from maxKeptFraction
	// on for running scans.
	plannedFraction, maxKeptFraction = 0.6, 0.875
)

// keptSize has the size of the rows of a set, and an estimate for those of a running division.
type keptSize struct{ keptBytes, reservedBytes int64 }

// keptAccount is the part of a window that accounts for its rows.
type keptAccount struct {
	createdAt time.Time
	keptSize
	// keptRate is the bytes per nanosecond of the last rows that the window had.
	keptRate float64
	// horizonLimit applies until horizonLimitEnd, after a scan has failed to keep twice as much.
	horizonLimit    int64
	horizonLimitEnd time.Time
}

// tenantHorizon is the duration of rows that fit a tenant's part of the spill file.
type tenantHorizon struct {
	duration   int64
	computedAt time.Time
}

// getKeptHorizonLocked returns how many nanoseconds ahead of its start w may keep rows.
func (s *Store) getKeptHorizonLocked(w *window) int64 {
	t, now := w.owner, time.Now()
	if now.Sub(t.horizon.computedAt) >= horizonInterval {
		t.horizon = tenantHorizon{s.computeHorizonLocked(t), now}
	}
	horizon := min(t.horizon.duration, int64(max(initialKeptHorizon, 2*now.Sub(w.createdAt))))
	if now.Before(w.horizonLimitEnd) {
		return min(horizon, w.horizonLimit)
	}
	return horizon
}

// computeHorizonLocked gives t its share by weight, or three quarters of what the other tenants leave if that is more.
func (s *Store) computeHorizonLocked(t *tenantWindows) int64 {
	var rate float64
	for element := t.byUse.Back(); element != nil && time.Since(element.Value.(*window).usedAt) < idleAge; element = element.Prev() {
		rate += element.Value.(*window).keptRate
	}
	budget, totalWeight := plannedFraction*float64(s.spillFile.GetCapacity()), t.getWeight()
	freeBytes := budget
	for other, sum := range s.sumKeptBytesLocked() {
		if other != t {
			freeBytes, totalWeight = freeBytes-float64(sum.keptBytes+sum.reservedBytes), totalWeight+other.getWeight()
		}
	}
	if budget == 0 {
		return 0
	}
	return int64(min(max(budget*t.getWeight()/totalWeight, freeBytes/4*3)/rate, math.MaxInt64/2))
}

// sumKeptBytesLocked drops the rows of idle windows, and returns the bytes that each tenant still keeps or has reserved.
func (s *Store) sumKeptBytesLocked() map[*tenantWindows]keptSize {
	sums := map[*tenantWindows]keptSize{}
	for w := range s.keepingWindows {
		if time.Since(w.usedAt) > idleAge && len(w.lock) == 0 {
			s.dropRowsLocked(w, math.MinInt64)
		}
		if sum := sums[w.owner]; w.keptSize != (keptSize{}) {
			sums[w.owner] = keptSize{sum.keptBytes + w.keptBytes, sum.reservedBytes + w.reservedBytes}
		}
	}
	return sums
}

func (s *Store) setKeptBytesLocked(w *window, keptBytes, reservedBytes int64) {
	if w.element == nil {
		keptBytes, reservedBytes = 0, 0
	}
	s.keptBytes, w.keptSize = s.keptBytes+keptBytes-w.keptBytes, keptSize{keptBytes, reservedBytes}
	if keptBytes+reservedBytes > 0 {
		s.keepingWindows[w] = struct{}{}
	} else {
		delete(s.keepingWindows, w)
	}
}

// accountRowsLocked measures the rows of w.set.
func (s *Store) accountRowsLocked(w *window) {
	usage := w.set.measureKeptRows()
	if s.setKeptBytesLocked(w, usage.rowBytes, w.reservedBytes); usage.duration > 0 {
		w.keptRate = float64(usage.rowBytes) / usage.duration
	}
}

// dropRowsLocked applies sliceSet.dropRows to w.
func (s *Store) dropRowsLocked(w *window, time int64) {
	w.set = w.set.clone()
	w.set.dropRows(time)
	s.accountRowsLocked(w)
	s.resizeWindowLocked(w, w.set.computeSize()+windowOverhead)
}

// trimKeptRowsLocked drops the last third of the kept ranges of the tenant with the most bytes per unit of weight, until all fit.
func (s *Store) trimKeptRowsLocked() {
	limit := int64(maxKeptFraction * float64(s.spillFile.GetCapacity()))
	for previousBytes := int64(math.MaxInt64); s.keptBytes > limit && s.keptBytes < previousBytes; {
		previousBytes = s.keptBytes
		var largest *tenantWindows
		sums := s.sumKeptBytesLocked()
		for t, sum := range sums {
			if largest == nil || float64(sum.keptBytes)/t.getWeight() > float64(sums[largest].keptBytes)/largest.getWeight() {
				largest = t
			}
		}
		if s.keptBytes <= limit {
			return
		}
		for w := range s.keepingWindows {
			if start := max(w.bounds.Min, math.MinInt64+1); w.owner == largest {
				end := int64(math.MinInt64)
				if kept := w.set.findKeptRange(start); kept.Max >= start {
					end = start + (kept.Max-start)/3*2
				}
				s.dropRowsLocked(w, end)
			}
		}
	}
}

// limitHorizon notes that a scan could not keep duration nanoseconds of rows, in its memory or in the spill file.
func (s *Store) limitHorizon(w *window, duration int64, cause error) {
	s.Logger.Warn("rows at the start of a repeated query could not be kept, so its refreshes scan more", "error", cause)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.horizonLimit, w.horizonLimitEnd = duration/2, time.Now().Add(bypassDuration)
}
