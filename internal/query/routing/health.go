package routing

import (
	"context"
	"math"
	"slices"
	"time"
)

const (
	// minProbeInterval is how long a call runs before its worker is probed, unless the worker has answered another call
	// within that time. The time between further probes doubles up to maxProbeInterval.
	minProbeInterval = 50 * time.Millisecond
	maxProbeInterval = 250 * time.Millisecond
	// A probe is overdue once the worker has answered nothing for overdueMargin plus twice its longest recent round trip, which
	// counts half after each roundTripHalfLife.
	overdueMargin     = 75 * time.Millisecond
	roundTripHalfLife = 5 * time.Second
	// A probe fails after probeTimeout, unless the worker has answered a call meanwhile.
	probeTimeout = 600 * time.Millisecond
)

// nodeHealth is what one router knows of one worker. New calls avoid a worker whose probe is overdue or has failed.
//
// Invariant: a worker that keeps answering calls stays healthy, however slow it is. Its work would meet cold caches elsewhere,
// so moving it would turn an overload into a lasting one.
type nodeHealth struct {
	// isSuspect is the outcome of the last probe that ended.
	isSuspect bool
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

func (r *Router) getHealthLocked(node Node) *nodeHealth {
	health := r.health[node.Name]
	if health == nil {
		health = &nodeHealth{}
		r.health[node.Name] = health
	}
	return health
}

// SortByHealth returns nodes with the healthy ones first, otherwise in the same order, and the number
// of healthy ones. It starts a probe of each suspect, which restores a worker that has recovered.
func (r *Router) SortByHealth(nodes []Node) (sorted []Node, healthyCount int) {
	var unhealthy []Node
	sorted = make([]Node, 0, len(nodes))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, node := range nodes {
		health := r.getHealthLocked(node)
		if health.isSuspect {
			r.startProbeLocked(node, health)
		}
		if health.isSuspect || health.isOverdue() || !node.IsAvailable() {
			unhealthy = append(unhealthy, node)
		} else {
			sorted = append(sorted, node)
		}
	}
	return slices.Concat(sorted, unhealthy), len(sorted)
}

// recordSuccess notes that a call to node succeeded, which makes a probe unnecessary.
func (r *Router) recordSuccess(node Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if health := r.getHealthLocked(node); !health.isSuspect {
		health.checkedAt = time.Now()
	}
}

// startProbeLocked probes the node, unless a probe is in progress or its health has just been checked.
func (r *Router) startProbeLocked(node Node, health *nodeHealth) {
	start, interval := time.Now(), minProbeInterval
	if health.isSuspect {
		interval = maxProbeInterval
	}
	if health.probeDone != nil || start.Sub(health.checkedAt) < interval {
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
		close(health.probeDone)
		health.isSuspect, health.checkedAt, health.probeDone = err != nil && !health.checkedAt.After(start), time.Now(), nil
		if err == nil {
			health.roundTrip = max(health.roundTrip, time.Since(start))
		}
	}()
}

// startProbe probes the node if that is needed, and does not wait for the outcome.
func (r *Router) startProbe(node Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startProbeLocked(node, r.getHealthLocked(node))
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
