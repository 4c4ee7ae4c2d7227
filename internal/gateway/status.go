package gateway

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/dedup"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// statusTimeout bounds each round of calls to other nodes. A node that misses it is reported as such.
	statusTimeout = time.Second
	// maxStatusCallCount limits the concurrent calls for node and partition statuses.
	maxStatusCallCount = 512
	writerRole         = "writer"
)

var getUsage = rpc.Procedure[usageRequest, usageResponse]("gateway/GetUsage")

type usageRequest struct {
	// Incarnation selects one tenant. 0 selects all.
	Incarnation uint64
}

type usageResponse struct {
	Usage map[uint64]api.Usage // By incarnation.
}

func (s *Server) serveLocalUsage(_ context.Context, request *usageRequest) (*usageResponse, error) {
	response := &usageResponse{Usage: map[uint64]api.Usage{}}
	if request.Incarnation == 0 {
		for _, state := range s.tenants.list() {
			response.Usage[state.ref.Incarnation] = state.getUsage()
		}
	} else if state := s.tenants.find(request.Incarnation); state != nil {
		response.Usage[request.Incarnation] = state.getUsage()
	}
	return response, nil
}

// collectUsage sums the usage that the live gateways and writers report, and names the gateways that did not answer.
func (s *Server) collectUsage(ctx context.Context, request usageRequest) (usage map[uint64]api.Usage, unreachable []string) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	local, _ := s.serveLocalUsage(ctx, &request)
	usage = local.Usage
	var mutex sync.Mutex
	addUsage := func(incarnation uint64, reported api.Usage) {
		sum := usage[incarnation]
		sum.Add(reported)
		usage[incarnation] = sum
	}
	var calls sync.WaitGroup
	for _, peer := range s.Views.GetView().Nodes {
		switch {
		case !peer.IsLive || peer.Name == s.node.Name:
		case peer.Role == Role:
			calls.Go(func() {
				response, err := getUsage.Call(ctx, s.node.RPC, peer.URL, &request)
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					unreachable = append(unreachable, peer.Name)
					return
				}
				for incarnation, reported := range response.Usage {
					addUsage(incarnation, reported)
				}
			})
		case peer.Role == writerRole:
			calls.Go(func() {
				response, err := dedup.CountDuplicates.Call(ctx, s.node.RPC, peer.URL, &dedup.DuplicatesRequest{Incarnation: request.Incarnation})
				if err != nil {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				for incarnation, count := range response.Counts {
					addUsage(incarnation, api.Usage{DuplicateRequests: count})
				}
			})
		}
	}
	calls.Wait()
	slices.Sort(unreachable)
	return usage, unreachable
}

func (s *Server) buildTenantStatus(owner *tenant.Tenant, usage api.Usage) api.TenantStatus {
	current := s.topology.Load()
	status := api.TenantStatus{ID: owner.ID, Limits: owner.Limits, Shard: api.Shard{Shared: current.GetSharedShard(owner.Ref()), Overflow: []uint32{}}}
	if current.reservationCounts[owner.Ref()] > 0 {
		status.Shard.Overflow = current.GetOverflowOrder(owner.Ref()).GetReserved()
	}
	status.Shard.QueryWorkers = s.Queries.ListWorkers(owner.Ref())
	status.Usage.Add(usage)
	return status
}

func (s *Server) serveUsage(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant) error {
	usage, _ := s.collectUsage(r.Context(), usageRequest{Incarnation: owner.Incarnation})
	status := s.buildTenantStatus(owner, usage[owner.Incarnation])
	partitions := slices.DeleteFunc(slices.Clone(s.Views.GetView().Partitions), func(p metastore.Partition) bool { return !isInUse(status.Shard, p.ID) })
	status.LagBytes = sumLag(status.Shard, s.collectPartitionStatuses(r.Context(), partitions))
	return writeJSON(w, http.StatusOK, status)
}

// isInUse reports whether a tenant with shard sends to a partition while no node has failed.
func isInUse(shard api.Shard, partition uint32) bool {
	return len(shard.Shared) > 0 && shard.Shared[0] == partition || slices.Contains(shard.Overflow, partition)
}

func sumLag(shard api.Shard, partitions []api.PartitionStatus) (byteCount int64) {
	for index := range partitions {
		if isInUse(shard, partitions[index].ID) {
			byteCount += partitions[index].LagBytes
		}
	}
	return byteCount
}

func (s *Server) serveTenantUsage(w http.ResponseWriter, r *http.Request) error {
	owner, err := s.Metastore.GetTenant(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	return s.serveUsage(w, r, &owner)
}

// serveClusterStatus answers with what it can reach, because operators need it most when nodes are down.
func (s *Server) serveClusterStatus(w http.ResponseWriter, r *http.Request) error {
	refreshCtx, cancel := context.WithTimeout(r.Context(), linearizableReadTimeout)
	defer cancel()
	_, err := s.Views.Refresh(refreshCtx)
	view := s.Views.GetView()
	status := api.ClusterStatus{Stale: err != nil, Nodes: s.collectNodeStatuses(r.Context(), view.Nodes), Tenants: []api.TenantStatus{}}
	status.Partitions = s.collectPartitionStatuses(r.Context(), view.Partitions)
	if r.URL.Query().Get("tenants") == "false" {
		return writeJSON(w, http.StatusOK, status)
	}
	var usage map[uint64]api.Usage
	usage, status.UnreachableGateways = s.collectUsage(r.Context(), usageRequest{})
	for owner := range view.Tenants() {
		tenantStatus := s.buildTenantStatus(owner, usage[owner.Incarnation])
		tenantStatus.LagBytes = sumLag(tenantStatus.Shard, status.Partitions)
		status.Tenants = append(status.Tenants, tenantStatus)
	}
	return writeJSON(w, http.StatusOK, status)
}

func (s *Server) collectNodeStatuses(ctx context.Context, nodes []metastore.Node) []api.NodeStatus {
	statuses := make([]api.NodeStatus, len(nodes))
	var calls errgroup.Group
	calls.SetLimit(maxStatusCallCount)
	for index, n := range nodes {
		status := &statuses[index]
		*status = api.NodeStatus{Name: n.Name, Role: n.Role, URL: n.URL, Live: n.IsLive, Draining: n.IsDraining, Reason: "it has no lease in the metastore"}
		if !n.IsLive {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			if err := node.CheckReady(ctx, s.node.RPC, n.URL); err != nil {
				status.Reason = err.Error()
			} else {
				status.Ready, status.Reason = true, ""
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	return statuses
}

func (s *Server) collectPartitionStatuses(ctx context.Context, partitions []metastore.Partition) []api.PartitionStatus {
	statuses := make([]api.PartitionStatus, len(partitions))
	var calls errgroup.Group
	calls.SetLimit(maxStatusCallCount)
	for index, partition := range partitions {
		status := &statuses[index]
		*status = api.PartitionStatus{
			ID:          partition.ID,
			Kind:        string(partition.Kind),
			State:       string(partition.State),
			Members:     partition.Members[:],
			Writer:      partition.Owner,
			ReservedFor: partition.ReservedFor.ID,
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			if reply, err := s.Queue.Status(ctx, partition.ID); err != nil {
				status.Error = err.Error()
			} else {
				status.EndOffset, status.LagRecords, status.LagBytes = reply.End.Offset, reply.End.Offset-reply.Trimmed.Offset, reply.BacklogBytes
			}
			return nil
		})
	}
	_ = calls.Wait()
	return statuses
}
