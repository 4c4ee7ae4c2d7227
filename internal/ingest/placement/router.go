package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// MaxRouteLength is the number of partitions that one request may try.
	MaxRouteLength = 8
	// overflowAlternativeCount is the number of other overflow partitions that a request tries before the shared ones.
	overflowAlternativeCount = MaxRouteLength - 1 - sharedShardSize
	// backlogLifetime is how long a backlog reading counts. Readings come from append replies, so a refused tenant gets
	// new ones only because old ones expire.
	backlogLifetime = time.Second
)

// Config holds the rates that divide a tenant's traffic, in decoded bytes per second over the whole cluster.
type Config struct {
	// SharedRate is the most that a tenant sends to shared partitions. One second of it may arrive at once.
	SharedRate float64
	// OverflowRate is what a tenant sends to one overflow partition before it uses another.
	OverflowRate float64
}

// GetOverflowWidth returns the number of overflow partitions that a tenant with clusterRate needs.
func (c Config) GetOverflowWidth(clusterRate float64) int {
	return int(math.Ceil(max(clusterRate-c.SharedRate, 0) / c.OverflowRate))
}

// Demand is a tenant's recent rate in decoded bytes per second.
type Demand struct {
	// Local is the rate through this gateway. Cluster includes it.
	Local, Cluster float64
}

// Route lists the partitions for one request in the order in which to try them.
type Route struct {
	ids    [MaxRouteLength]uint32
	length int
	// fallbackCount counts the shared partitions that end an overflow route.
	fallbackCount int
	// IsOverflow reports that the first partition is an overflow partition.
	IsOverflow bool
}

// NewRoute returns a route over the first MaxRouteLength of ids.
func NewRoute(ids ...uint32) Route {
	var route Route
	route.extend(ids)
	return route
}

// GetPartitions returns the partition IDs. The result aliases r.
func (r *Route) GetPartitions() []uint32 {
	return r.ids[:r.length]
}

// CountPeers returns how many partitions, from the first on, are of one kind. Only a failure or a late copy justifies a later one.
func (r *Route) CountPeers() int {
	return r.length - r.fallbackCount
}

func (r *Route) extend(ids []uint32) {
	r.length += copy(r.ids[r.length:], ids)
}

type backlogReading struct {
	byteCount  int64
	readAt     time.Duration
	isNodeFull bool
}

// Router is one gateway's placement state for one tenant. It is not safe for concurrent use.
// In its methods, now is the time since an arbitrary origin on the monotonic clock.
//
// Invariant: while an overflow partition exists, the first partition of a route is a shared one only within this gateway's
// part of Config.SharedRate. So a tenant's spike never builds a backlog in front of other tenants' records.
type Router struct {
	config Config
	owner  tenant.Ref

	topology *Topology
	shared   []uint32
	overflow OverflowOrder // Computed on first use, because most tenants never need it.

	// sharedUsage is the level of a leaky bucket of the bytes routed to shared partitions.
	sharedUsage float64
	drainedAt   time.Duration
	nextIndex   int

	backlogs      map[uint32]backlogReading
	lastByteCount int
}

// NewRouter returns a router for owner's requests.
func NewRouter(config Config, owner tenant.Ref) *Router {
	return &Router{config: config, owner: owner}
}

// ChooseRoute returns the route of a request of byteCount decoded bytes. It is empty if topology has no partition.
func (r *Router) ChooseRoute(now time.Duration, topology *Topology, demand Demand, byteCount int) Route {
	r.setTopology(topology)
	isSharedOnly := len(topology.overflow) == 0 || failpoint.IsSet("disable/shuffle-sharding")
	if isSharedOnly || r.hasSharedCapacity(now, demand, byteCount) && len(r.shared) > 0 {
		r.sharedUsage = min(r.sharedUsage+float64(byteCount), r.config.SharedRate)
		return NewRoute(r.shared...)
	}

	order := r.getOverflowOrder()
	width := max(r.config.GetOverflowWidth(demand.Cluster), 1)
	if ownCount := order.ReservedCount + order.FreeCount; ownCount > 0 {
		width = min(width, ownCount)
	} else {
		width = min(width, len(order.IDs)) // Other heavy tenants' partitions are better to share than quiet tenants'.
	}
	r.nextIndex = (r.nextIndex + 1) % width
	route := Route{IsOverflow: true, fallbackCount: len(r.shared)}
	// The partitions in use come first, starting at nextIndex, then the next ones in the order.
	for step := range min(len(order.IDs), 1+overflowAlternativeCount) {
		index := step
		if step < width {
			index = (r.nextIndex + step) % width
		}
		route.extend(order.IDs[index : index+1])
	}
	route.extend(r.shared)
	return route
}

// RecordBacklog stores the backlog that an append to partition reported, and whether its leader's node has used up
// the space for backlogs. Only overflow partitions count.
func (r *Router) RecordBacklog(now time.Duration, partition uint32, byteCount int64, isNodeFull bool) {
	if slices.Contains(r.shared, partition) {
		return
	}
	if r.backlogs == nil {
		r.backlogs = map[uint32]backlogReading{}
	}
	r.backlogs[partition] = backlogReading{byteCount: byteCount, readAt: now, isNodeFull: isNodeFull}
}

// HasBacklog reports whether GetBacklog can return anything but 0.
func (r *Router) HasBacklog() bool {
	return len(r.backlogs) > 0
}

// GetBacklog returns the bytes queued in the overflow partitions that a request of byteCount decoded bytes would add to,
// and the number of those partitions. Both are 0 if the request would go to a shared partition, or if none of their nodes is
// full: a tenant may use the space that others leave free. A byteCount of 0 stands for the size of the previous request.
func (r *Router) GetBacklog(now time.Duration, demand Demand, byteCount int) (backlogBytes int64, partitionCount int) {
	isNodeFull := false
	for partition, reading := range r.backlogs {
		if now-reading.readAt > backlogLifetime {
			delete(r.backlogs, partition)
		} else {
			backlogBytes += reading.byteCount
			isNodeFull = isNodeFull || reading.isNodeFull
		}
	}
	r.lastByteCount = cmp.Or(byteCount, r.lastByteCount)
	if !isNodeFull || r.hasSharedCapacity(now, demand, r.lastByteCount) {
		return 0, 0
	}
	return backlogBytes, len(r.backlogs)
}

func (r *Router) hasSharedCapacity(now time.Duration, demand Demand, byteCount int) bool {
	rate := r.config.SharedRate
	if demand.Cluster > rate {
		rate *= demand.Local / demand.Cluster
	}
	if now > r.drainedAt {
		r.sharedUsage = max(r.sharedUsage-rate*(now-r.drainedAt).Seconds(), 0)
		r.drainedAt = now
	}
	return r.sharedUsage+float64(byteCount) <= r.config.SharedRate
}

func (r *Router) setTopology(topology *Topology) {
	if topology == r.topology {
		return
	}
	// Most changes are reservations, after which ranking all shared partitions again for each tenant would give the same shard.
	if r.topology == nil || r.topology.sharedIdentity != topology.sharedIdentity {
		r.shared = topology.GetSharedShard(r.owner)
	}
	r.topology, r.overflow = topology, OverflowOrder{}
}

func (r *Router) getOverflowOrder() OverflowOrder {
	if r.overflow.IDs == nil {
		r.overflow = r.topology.GetOverflowOrder(r.owner)
	}
	return r.overflow
}
