package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/zorvane/zorvane/internal/admission"
	"github.com/zorvane/zorvane/internal/gateway/placement"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	reservationInterval = time.Second
	reservationTimeout  = 3 * time.Second
	// maxReleasedBacklogBytes is the backlog up to which a partition returns to the pool. The next tenant waits behind it.
	maxReleasedBacklogBytes = 32 << 20
)

// topology is the immutable part of a view that ingest needs, in the form in which it needs it.
type topology struct {
	*placement.Topology
	queueNodeCount int
	// reservationCounts counts overflow partitions by tenant. reservedWeight sums the weights of those tenants.
	reservationCounts map[tenant.Ref]int
	reservedWeight    float64
}

// followView applies each new view until ctx ends.
func (s *Server) followView(ctx context.Context) {
	for {
		view := s.Views.GetView()
		s.applyView(view)
		select {
		case <-view.Changed():
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) applyView(view *metastore.View) {
	var peers []admission.Peer
	for _, gateway := range view.ListNodes(Role) {
		if gateway.IsAvailable() {
			peers = append(peers, admission.Peer{Name: gateway.Name, URL: gateway.URL})
		}
	}
	s.limiter.SetPeers(peers)

	var partitions []placement.Partition
	queueNodes := map[string]bool{}
	for _, partition := range view.Partitions {
		if partition.State != metastore.PartitionActive || partition.Kind == metastore.PartitionClaims {
			continue
		}
		partitions = append(partitions, placement.Partition{
			ID:          partition.ID,
			Leader:      partition.Members[0],
			Writer:      partition.Owner,
			IsOverflow:  partition.Kind == metastore.PartitionOverflow,
			ReservedFor: partition.ReservedFor,
		})
		for _, member := range partition.Members {
			queueNodes[member] = true
		}
	}
	next := &topology{Topology: placement.NewTopology(partitions), queueNodeCount: len(queueNodes)}
	if previous := s.topology.Load(); previous != nil && previous.Equal(next.Topology) {
		next.Topology = previous.Topology // Routers recompute their shard when this pointer changes.
	}
	next.reservationCounts = next.CountReservations()
	for ref := range next.reservationCounts {
		if owner, isFound := view.GetTenant(ref.ID); isFound {
			next.reservedWeight += owner.Limits.Weight
		}
	}
	s.topology.Store(next)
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

// manageReservations reserves and releases overflow partitions for the tenants whose quota this gateway owns. Ingest does not
// wait for it: a tenant uses free partitions before they are reserved.
func (s *Server) manageReservations(ctx context.Context) {
	planner := placement.NewPlanner(s.placementConfig)
	var tenantsRevision int64
	repeatUntilDone(ctx, reservationInterval, func() {
		if view := s.Views.GetView(); view.TenantsRevision != tenantsRevision {
			tenantsRevision = view.TenantsRevision
			s.tenants.removeDeleted(view)
		}
		current := s.topology.Load()
		ctx, cancel := context.WithTimeout(ctx, reservationTimeout)
		defer cancel()
		for _, change := range planner.PlanChanges(getUptime(), current.Topology, s.listOwnedRates(current)) {
			if err := s.applyChange(ctx, change); err != nil && !errors.Is(err, metastore.ErrConflict) {
				s.node.Logger.Debug("cannot change a reservation", "tenant", change.Tenant.ID, "partition", change.Partition, "error", err)
			}
		}
	})
}

// listOwnedRates returns the cluster-wide byte rate of each owned tenant that needs or holds overflow partitions.
func (s *Server) listOwnedRates(current *topology) map[tenant.Ref]float64 {
	clusterRates, rates := s.limiter.ListClusterRates(), map[tenant.Ref]float64{}
	for ref, rate := range clusterRates {
		if rate[admission.Bytes] > s.placementConfig.SharedRate && s.limiter.IsOwner(ref) {
			rates[ref] = rate[admission.Bytes]
		}
	}
	for ref := range current.reservationCounts {
		if s.limiter.IsOwner(ref) {
			rates[ref] = clusterRates[ref][admission.Bytes]
		}
	}
	return rates
}

func (s *Server) applyChange(ctx context.Context, change placement.Change) error {
	if !change.IsRelease {
		return s.Metastore.ReservePartition(ctx, change.Partition, change.Tenant)
	}
	status, err := s.Queue.Status(ctx, change.Partition)
	if err != nil || status.BacklogBytes > maxReleasedBacklogBytes {
		return err
	}
	return s.Metastore.ReleasePartition(ctx, change.Partition, change.Tenant)
}
