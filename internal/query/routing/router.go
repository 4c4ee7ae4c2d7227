// Package routing chooses the query workers of a tenant, and moves a call to another worker when one
// fails or stops responding. Routing affects only cost and isolation: any worker gives the same answer.
package routing

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/shuffleshard"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Role is the role under which query workers register.
const Role = "query-worker"

// MinShardSize is the number of workers of a tenant with little data.
const MinShardSize = 4

const (
	// positionRetention is how long a dead worker keeps its position in shards. Without it, a query that
	// crashes workers would move on to every worker of the cluster.
	positionRetention = time.Minute
	// probeInterval is how long a call runs before its worker is probed, and the time between probes.
	probeInterval = 250 * time.Millisecond
	probeTimeout  = 600 * time.Millisecond
)

// Node is a query worker.
type Node = metastore.Node

// Router tracks the workers and their health. It sends probes only for calls, so it is idle without
// queries. It is safe for concurrent use.
type Router struct {
	getView func() *metastore.View
	ping    func(context.Context, Node) error

	mutex  sync.Mutex // guards health and its values
	health map[string]*nodeHealth
}

type nodeHealth struct {
	// isSuspect is the outcome of the probe that ended at lastProbe.
	isSuspect bool
	lastProbe time.Time
	// probeDone is closed when the probe in progress ends; it is nil if there is none.
	probeDone chan struct{}
}

// NewRouter returns a router over the workers in the current view. ping checks that a worker responds.
func NewRouter(getView func() *metastore.View, ping func(context.Context, Node) error) *Router {
	return &Router{getView: getView, ping: ping, health: map[string]*nodeHealth{}}
}

// SelectShard returns up to size workers for a tenant, in order of preference. A larger shard starts
// with the workers of a smaller one.
func (r *Router) SelectShard(owner tenant.Ref, size int) []Node {
	nodes := r.listMembers()
	if failpoint.IsSet("disable/shuffle-sharding") {
		size = len(nodes)
	}
	return shuffleshard.Select(owner.ID, nodes, func(node Node) string { return node.Name }, size)
}

// listMembers returns the workers that are not draining and are live or were recently, or all known
// workers if there are none.
func (r *Router) listMembers() []Node {
	nodes := r.getView().ListNodes(Role)
	members := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool {
		return node.IsDraining || !node.IsLive && time.Since(node.DownSince) > positionRetention
	})
	if len(members) == 0 {
		return nodes
	}
	return members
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
		if health.isSuspect || !node.IsAvailable() {
			unhealthy = append(unhealthy, node)
		} else {
			sorted = append(sorted, node)
		}
	}
	return slices.Concat(sorted, unhealthy), len(sorted)
}

// startProbeLocked probes the node, unless a probe is in progress or has just ended.
func (r *Router) startProbeLocked(node Node, health *nodeHealth) {
	if health.probeDone != nil || time.Since(health.lastProbe) < probeInterval {
		return
	}
	health.probeDone = make(chan struct{})
	go func() {
		// Many calls share the probe, so it does not end with any of them.
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		err := r.ping(ctx, node)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		close(health.probeDone)
		health.isSuspect, health.lastProbe, health.probeDone = err != nil, time.Now(), nil
	}()
}

// startProbe returns a channel that is closed when the node's probe ends, or nil if one has just ended.
func (r *Router) startProbe(node Node) <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	health := r.getHealthLocked(node)
	r.startProbeLocked(node, health)
	return health.probeDone
}

// isResponsive reports whether a current probe of the node succeeds.
func (r *Router) isResponsive(node Node) bool {
	if done := r.startProbe(node); done != nil {
		<-done
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.getHealthLocked(node).isSuspect
}
