package routing

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"
)

const (
	// minProbeInterval is how long a call runs before its worker is probed. The time between further probes doubles up to
	// maxProbeInterval.
	minProbeInterval = 50 * time.Millisecond
	maxProbeInterval = 250 * time.Millisecond
	// A probe is overdue once the worker has answered nothing for overdueMargin plus twice its longest recent round trip, which
	// counts half after each roundTripHalfLife.
	overdueMargin     = 75 * time.Millisecond
	roundTripHalfLife = 5 * time.Second
	// A probe fails after probeTimeout, unless the worker has answered a call meanwhile.
	probeTimeout = 600 * time.Millisecond
	// A probe that takes over overdueMargin is slow. One lost packet makes a probe slow, and so does one pause of a busy worker.
	// A worker is degraded while minSlowProbes of its last recentProbeCount were slow, and for degradedPeriod after the last of them.
	// It is a share, since a busy worker is probed 20 times a second, and any count alone is reached by its pauses.
	minSlowProbes, recentProbeCount = 6, 64
	degradedPeriod                  = 10 * time.Second
	// unreachablePeriod is how long calls skip a worker after ErrUnreachable. The next probe ends within it.
	unreachablePeriod = 1500 * time.Millisecond
)

// ErrUnreachable is the error of a ping for which the worker's host does not answer either. So the worker is not merely paused or
// overloaded, and waiting for it is futile.
var ErrUnreachable = errors.New("the worker's host accepts no connection")

// nodeHealth is one router's state for one worker. New calls avoid a worker that is degraded, or whose probe is overdue or has failed.
//
// Invariant: only probes, which wait in no queue of the worker, make it unhealthy, and never slow calls. Its work would meet cold caches
// elsewhere, so moving it would turn an overload into a lasting one.
type nodeHealth struct {
	// isSuspect is the outcome of the last probe that ended.
	isSuspect bool
	// slowProbeNumbers holds the probeCount of the latest slow probes, newest first, or 0.
	probeCount                      int
	slowProbeNumbers                [minSlowProbes]int
	degradedUntil, unreachableUntil time.Time
	// checkedAt is the end of that probe or, unless it failed, of a later successful call.
	checkedAt time.Time
	// roundTrip is the longest recent one, as of probeStart.
	roundTrip  time.Duration
	probeStart time.Time
	// probeDone is closed when the probe in progress ends; it is nil if there is none.
	probeDone chan struct{}
}

// computeTimeToOverdue returns how long the probe in progress may still take.
func (h *nodeHealth) computeTimeToOverdue() time.Duration {
	return overdueMargin + 2*h.roundTrip - min(time.Since(h.probeStart), time.Since(h.checkedAt))
}

func (h *nodeHealth) isOverdue() bool { return h.probeDone != nil && h.computeTimeToOverdue() <= 0 }

func (h *nodeHealth) isDegraded() bool { return time.Now().Before(h.degradedUntil) }

// recordProbe ends the probe in progress.
func (h *nodeHealth) recordProbe(err error) {
	close(h.probeDone)
	now := time.Now()
	elapsed := now.Sub(h.probeStart)
	h.isSuspect, h.checkedAt, h.probeDone, h.unreachableUntil = err != nil && !h.checkedAt.After(h.probeStart), now, nil, time.Time{}
	if h.probeCount++; err == nil {
		h.roundTrip = max(h.roundTrip, elapsed)
	}
	switch {
	case h.isSuspect && errors.Is(err, ErrUnreachable):
		h.unreachableUntil = now.Add(unreachablePeriod)
	case !h.isSuspect && elapsed > overdueMargin:
		copy(h.slowProbeNumbers[1:], h.slowProbeNumbers[:])
		h.slowProbeNumbers[0] = h.probeCount
		if oldest := h.slowProbeNumbers[minSlowProbes-1]; oldest > 0 && h.probeCount-oldest < recentProbeCount {
			h.degradedUntil = now.Add(degradedPeriod)
		}
	}
}

func (r *Router) isUnreachable(node Node) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Now().Before(r.getHealthLocked(node).unreachableUntil)
}

func (r *Router) getHealthLocked(node Node) *nodeHealth {
	health := r.health[node.Name]
	if health == nil {
		health = &nodeHealth{}
		r.health[node.Name] = health
	}
	return health
}

// SortByHealth returns nodes with the healthy ones first, otherwise in the same order, and the number
// of healthy ones. It starts a probe of each suspect or degraded worker, to check whether it has recovered. If most nodes are
// degraded, the cause is this node or the load, and they count as healthy.
func (r *Router) SortByHealth(nodes []Node) (sorted []Node, healthyCount int) {
	return r.sortNodes(nodes, true)
}

// SortByResponse is SortByHealth for work that needs the capacity of every worker. It counts one as healthy unless its last probe
// has failed, since such work itself makes probes slow.
func (r *Router) SortByResponse(nodes []Node) (sorted []Node, respondingCount int) {
	return r.sortNodes(nodes, false)
}

func (r *Router) sortNodes(nodes []Node, avoidsSlowNodes bool) (sorted []Node, healthyCount int) {
	var degraded, unhealthy []Node
	sorted = make([]Node, 0, len(nodes))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	degradedCount := 0
	for _, node := range nodes {
		if r.getHealthLocked(node).isDegraded() {
			degradedCount++
		}
	}
	for _, node := range nodes {
		health := r.getHealthLocked(node)
		if health.isSuspect || health.isDegraded() {
			r.startProbeLocked(node, health)
		}
		switch {
		case health.isSuspect || avoidsSlowNodes && health.isOverdue() || !node.IsAvailable():
			unhealthy = append(unhealthy, node)
		case avoidsSlowNodes && health.isDegraded() && 2*degradedCount <= len(nodes):
			degraded = append(degraded, node)
		default:
			sorted = append(sorted, node)
		}
	}
	return slices.Concat(sorted, degraded, unhealthy), len(sorted)
}

// recordSuccess notes that a call to node succeeded, which outweighs a probe that is overdue or fails.
func (r *Router) recordSuccess(node Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if health := r.getHealthLocked(node); !health.isSuspect {
		health.checkedAt = time.Now()
	}
}

// startProbeLocked probes the node, unless a probe is in progress or has just started.
func (r *Router) startProbeLocked(node Node, health *nodeHealth) {
	start, interval := time.Now(), minProbeInterval
	if health.isSuspect {
		interval = maxProbeInterval
	}
	if health.probeDone != nil || start.Sub(health.probeStart) < interval {
		return
	}
	health.roundTrip = time.Duration(float64(health.roundTrip) * math.Exp2(-float64(start.Sub(health.probeStart))/float64(roundTripHalfLife)))
	health.probeDone, health.probeStart = make(chan struct{}), start
	go func() {
		// Many calls share the probe, so it does not end with any of them.
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		err := r.ping(ctx, node)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		health.recordProbe(err)
	}()
}

// startProbe probes the node if that is needed. It does not wait for the outcome, and returns a copy of the health before it.
func (r *Router) startProbe(node Node) nodeHealth {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	health := r.getHealthLocked(node)
	r.startProbeLocked(node, health)
	return *health
}

// IsResponding reports whether node answers a probe, however late. It does not wait for a node whose last probe has failed.
func (r *Router) IsResponding(node Node) bool {
	return !r.startProbe(node).isSuspect && r.isResponsive(node, false)
}

// IsDegraded reports whether many of node's recent probes were slow.
func (r *Router) IsDegraded(node Node) bool {
	health := r.startProbe(node)
	return health.isDegraded()
}

// IsHealthy reports whether node is not degraded, and answers a probe before that is overdue.
func (r *Router) IsHealthy(node Node) bool {
	health := r.startProbe(node)
	return !health.isSuspect && !health.isDegraded() && r.isResponsive(node, true)
}

// isResponsive reports whether a current probe of the node succeeds. With rejectsOverdue, it must also not be overdue.
func (r *Router) isResponsive(node Node, rejectsOverdue bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	health := r.getHealthLocked(node)
	r.startProbeLocked(node, health)
	for done := health.probeDone; done != nil && done == health.probeDone; {
		var overdue <-chan time.Time
		if rejectsOverdue {
			if health.isOverdue() {
				return false
			}
			overdue = time.After(health.computeTimeToOverdue())
		}
		r.mutex.Unlock()
		select {
		case <-done:
		case <-overdue:
		}
		r.mutex.Lock()
	}
	return !health.isSuspect
}
