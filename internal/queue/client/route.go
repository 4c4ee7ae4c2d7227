package client

import (
	"context"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

const probeInterval = 100 * time.Millisecond

// route holds the members of a partition and the belief about which one leads.
type route struct {
	partition uint32
	endpoints [queue.ReplicaCount]*endpoint
	leader    atomic.Int32
	// isLeaderless is set when an append found no leader, until a call or a probe finds one.
	isLeaderless atomic.Bool
	// isProbing has a flag per member, so that a frozen one does not delay the probes of the others.
	isProbing [queue.ReplicaCount]atomic.Bool
}

func (c *Client) getRoute(id uint32) (*route, error) {
	c.mutex.RLock()
	r := c.routes[id]
	c.mutex.RUnlock()
	if r != nil {
		return r, nil
	}
	partition, exists := c.topology.GetPartition(id)
	if !exists {
		return nil, fmt.Errorf("%w: it is not in the topology", queue.ErrUnavailable)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.routes) >= c.pruneThreshold {
		maps.DeleteFunc(c.routes, func(id uint32, _ *route) bool {
			_, exists := c.topology.GetPartition(id)
			return !exists
		})
		c.pruneThreshold = 2 * len(c.routes)
	}
	r = &route{partition: id}
	for member, name := range partition.Members {
		key := endpointKey{name: name, class: partition.Class}
		if c.endpoints[key] == nil {
			c.endpoints[key] = &endpoint{endpointKey: key, client: c}
		}
		r.endpoints[member] = c.endpoints[key]
	}
	c.routes[id] = r
	return r, nil
}

func (r *route) getLeader() int { return int(r.leader.Load()) }

func (r *route) markLeader(member int) {
	r.leader.Store(int32(member))
	r.isLeaderless.Store(false)
}

// redirect moves on from a member that failed: to hint, a wire.Reply.Leader, or else to the next one.
func (r *route) redirect(failedMember int, hint uint8) {
	next := (failedMember + 1) % queue.ReplicaCount
	if hint != 0 && hint <= queue.ReplicaCount {
		next = int(hint) - 1
	}
	r.leader.CompareAndSwap(int32(failedMember), int32(next))
}

// GetLeader implements queue.Client. While the answer is unresponsive, calls start background
// probes, so that a caller that avoids the partition still discovers its new leader.
func (c *Client) GetLeader(partition uint32) queue.Leader {
	r, err := c.getRoute(partition)
	if err != nil {
		return queue.Leader{}
	}
	isResponsive := c.checkRoute(r)
	leader := r.endpoints[r.getLeader()]
	return queue.Leader{Name: leader.name, Responsive: isResponsive, Delay: leader.estimateAppendDelay(), IsCutOff: !isResponsive && r.isCutOff()}
}

// checkRoute reports whether the believed leader is responsive, and starts probes if it is not.
func (c *Client) checkRoute(r *route) bool {
	if !r.isLeaderless.Load() && r.endpoints[r.getLeader()].isResponsive() {
		return true
	}
	for member := range r.endpoints {
		if r.isProbing[member].CompareAndSwap(false, true) {
			go c.probeMember(r, member)
		}
	}
	return false
}

func (c *Client) probeMember(r *route, member int) {
	ctx, cancel := context.WithTimeout(c.ctx, attemptTimeout)
	defer cancel()
	reply, err := r.endpoints[member].call(ctx, wire.Request{Operation: wire.OperationProbe, Partition: r.partition})
	if err == nil && reply.Code == wire.CodeOK {
		r.markLeader(member)
	}
	time.AfterFunc(probeInterval, func() { r.isProbing[member].Store(false) })
}
