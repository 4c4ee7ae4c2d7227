// Package routing chooses the query workers of a tenant, and moves a call to another worker when one
// fails or stops responding. Routing affects only cost and isolation: any worker gives the same answer.
package routing

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/shuffleshard"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Role is the role under which query workers register.
const Role = "query-worker"

// MinShardSize is the number of workers of a tenant with little data.
const MinShardSize = 4

// positionRetention is how long a dead worker keeps its position in shards. Without it, a query that
// crashes workers would move on to every worker of the cluster.
const positionRetention = time.Minute

// Node is a query worker.
type Node = clusterview.Node

// Router tracks the workers and their health. It sends probes only for calls, so it is idle without
// queries. It is safe for concurrent use.
type Router struct {
	getView func() *clusterview.View
	ping    func(context.Context, Node) error

	mutex  sync.Mutex // guards health and its values
	health map[string]*nodeHealth
}

// NewRouter returns a router over the workers in the current view. ping checks that a worker responds, and may fail with ErrUnreachable.
func NewRouter(getView func() *clusterview.View, ping func(context.Context, Node) error) *Router {
	return &Router{getView: getView, ping: ping, health: map[string]*nodeHealth{}}
}

// SelectShard returns up to size workers for a tenant, spread over zones and in order of preference. A larger shard starts
// with the workers of a smaller one.
func (r *Router) SelectShard(owner tenant.Ref, size int) []Node {
	nodes := r.listMembers()
	if failpoint.IsSet("disable/shuffle-sharding") {
		size = len(nodes)
	}
	return shuffleshard.SelectAcrossZones(owner.ID, nodes, Node.GetNameAndZone, size)
}

// GetClusterVersion returns that of the current view.
func (r *Router) GetClusterVersion() int { return r.getView().ClusterVersion }

// listMembers returns the workers that are neither draining nor stopped, and are live or were recently, or all known
// workers if there are none.
func (r *Router) listMembers() []Node {
	nodes := r.getView().ListNodes(Role)
	members := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool {
		return node.IsDraining || node.IsStopped || !node.IsLive && time.Since(node.DownSince) > positionRetention
	})
	if len(members) == 0 {
		return nodes
	}
	return members
}
