package routing

import (
	"context"
	"slices"
	"time"
)

const (
	// minProbeInterval is how long a call runs before its worker is probed, unless the worker has answered another call
	// within that time. The time between further probes doubles up to maxProbeInterval.
	minProbeInterval = 50 * time.Millisecond
	maxProbeInterval = 250 * time.Millisecond
	// A probe is overdue after overdueMargin plus twice the round trip of the previous one, and fails after probeTimeout.
	overdueMargin = 75 * time.Millisecond
	probeTimeout  = 600 * time.Millisecond
)

// nodeHealth is what one router knows of one worker. New calls avoid a worker whose probe is overdue or has failed.
type nodeHealth struct {
	// isSuspect is the outcome of the last probe that ended.
	isSuspect bool
	// checkedAt is the end of that probe or, unless it failed, of a later successful call.
	checkedAt time.Time
	roundTrip time.Duration
	// probeDone is closed when the probe in progress ends; it is nil if there is none.
	probeDone chan struct{}
	overdueAt time.Time
}

func (h *nodeHealth) isOverdue() bool { return h.probeDone != nil && !time.Now().Before(h.overdueAt) }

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
	health.probeDone, health.overdueAt = make(chan struct{}), start.Add(overdueMargin+2*health.roundTrip)
	go func() {
		// Many calls share the probe, so it does not end with any of them.
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		err := r.ping(ctx, node)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		close(health.probeDone)
		health.isSuspect, health.checkedAt, health.probeDone = err != nil, time.Now(), nil
		if err == nil {
			health.roundTrip = time.Since(start)
		}
	}()
}

// startProbe returns a channel that is closed when the node's probe ends, or nil if no probe is needed.
func (r *Router) startProbe(node Node) (done <-chan struct{}, overdueAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	health := r.getHealthLocked(node)
	r.startProbeLocked(node, health)
	return health.probeDone, health.overdueAt
}

// isResponsive reports whether a current probe of the node succeeds. With rejectsOverdue, it must also not be overdue.
func (r *Router) isResponsive(node Node, rejectsOverdue bool) bool {
	if done, overdueAt := r.startProbe(node); done != nil {
		var overdue <-chan time.Time
		if rejectsOverdue {
			overdue = time.After(time.Until(overdueAt))
		}
		select {
		case <-done:
		case <-overdue:
			return false
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.getHealthLocked(node).isSuspect
}
