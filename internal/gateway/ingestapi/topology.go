package ingestapi

import (
	"context"
	"errors"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/ingest/placement"
	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// topology is the immutable part of a view that ingest needs, in the form in which it needs it.
type topology struct {
	*placement.Topology
	queueNodeCount int
	// reservationCounts counts overflow partitions by tenant. reservedWeight sums the weights of those tenants.
	reservationCounts map[tenant.Ref]int
	reservedWeight    float64
}

// ApplyView updates the redaction key, the quota peers and the partitions that requests are routed to. Calls must not overlap.
func (a *API) ApplyView(view *clusterview.View) {
	a.bulk.applyView(view)
	a.redactionKey.Store((*batch.RedactionKey)(view.RedactionKey.Unwrap(a.wrappingKeys...)))

	a.Quotas.SetPeers(listQuotaPeers(view.ListNodes(a.node.Role)))
	var relayURLs []string
	for _, relay := range view.ListNodes(queue.Role) {
		if relay.IsLive {
			relayURLs = append(relayURLs, relay.URL)
		}
	}
	a.Quotas.SetRelays(relayURLs)

	var partitions []placement.Partition
	queueNodes := map[string]bool{}
	for _, partition := range listRoutablePartitions(view) {
		partitions = append(partitions, placement.Partition{
			ID:          partition.ID,
			Leader:      partition.Members[0],
			Writer:      partition.Owner,
			ReplicaSet:  slices.Min(partition.Members[:]),
			IsOverflow:  partition.Kind == clusterview.PartitionOverflow,
			ReservedFor: partition.ReservedFor,
		})
		for _, member := range partition.Members {
			queueNodes[member] = true
		}
	}
	next := &topology{Topology: placement.NewTopology(partitions), queueNodeCount: len(queueNodes)}
	if previous := a.topology.Load(); previous != nil && previous.Equal(next.Topology) {
		next.Topology = previous.Topology // Routers recompute their shard when this pointer changes.
	}
	next.reservationCounts = next.CountReservations()
	for ref := range next.reservationCounts {
		if owner, isFound := view.GetTenant(ref.ID); isFound {
			next.reservedWeight += owner.Limits.Weight
		}
	}
	a.topology.Store(next)
}

// listRoutablePartitions returns the active data partitions. It omits those of which most members have no lease, because all three
// of a tenant's shard can be among them. Such members may only be cut off from the metastore, so none is omitted unless a shared one remains.
func listRoutablePartitions(view *clusterview.View) []clusterview.Partition {
	active := slices.DeleteFunc(slices.Clone(view.Partitions), func(p clusterview.Partition) bool {
		return p.State != clusterview.PartitionActive || p.Kind == clusterview.PartitionClaims
	})
	withQuorum := slices.DeleteFunc(slices.Clone(active), func(p clusterview.Partition) bool {
		downCount := 0
		for _, name := range p.Members {
			if member, exists := view.GetNode(name); exists && !member.IsLive {
				downCount++
			}
		}
		return downCount > queue.ReplicaCount/2
	})
	if slices.ContainsFunc(withQuorum, func(p clusterview.Partition) bool { return p.Kind == clusterview.PartitionShared }) {
		return withQuorum
	}
	return active
}

// listQuotaPeers returns the available gateways. If there is none, it returns those that may be serving without a lease.
func listQuotaPeers(gateways []clusterview.Node) []quota.Peer {
	hasAvailableGateway := slices.ContainsFunc(gateways, clusterview.Node.IsAvailable)
	var peers []quota.Peer
	for _, gateway := range gateways {
		isLeaving := gateway.IsDraining || gateway.IsStopping || gateway.IsStopped
		if gateway.IsAvailable() || (!hasAvailableGateway && !isLeaving) {
			peers = append(peers, quota.Peer{Name: gateway.Name, URL: gateway.URL})
		}
	}
	return peers
}

// getBacklogLimit returns owner's fair share, by weight, of the queue disk that overflow partitions may use. nodeBytes is
// that disk on one queue node, and partitionCount the number of partitions that hold owner's backlog.
func (t *topology) getBacklogLimit(owner *tenant.Tenant, nodeBytes int64, partitionCount int) int64 {
	totalWeight := t.reservedWeight
	if t.reservationCounts[owner.Ref()] == 0 {
		totalWeight += owner.Limits.Weight
	}
	clusterBytes := float64(nodeBytes) * max(float64(t.queueNodeCount)/queue.ReplicaCount, 1)
	share := clusterBytes * owner.Limits.Weight / max(totalWeight, owner.Limits.Weight)
	// A partition is whole on each of its nodes, so a few partitions cannot hold the share of a large cluster.
	return min(int64(share), nodeBytes*int64(partitionCount))
}

// GetShard returns the partitions of owner, without its query workers.
func (a *API) GetShard(owner tenant.Ref) api.Shard {
	current := a.topology.Load()
	shard := api.Shard{Shared: current.GetSharedShard(owner), Overflow: []uint32{}}
	if current.reservationCounts[owner] > 0 {
		shard.Overflow = current.GetOverflowOrder(owner).GetReserved()
	}
	return shard
}

// CheckReady returns nil once any partition of one shuffle shard has a leader with a quorum.
func (a *API) CheckReady(ctx context.Context) error {
	shard := a.topology.Load().GetSharedShard(tenant.Ref{ID: a.node.Name})
	results := make(chan error, len(shard))
	for _, partition := range shard {
		go func() {
			_, err := a.Queue.Status(ctx, partition)
			results <- err
		}()
	}
	err := errors.New("no shared partition is active")
	for range shard {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}
