package adminapi

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

var getUsage = rpc.Procedure[usageRequest, usageResponse]("gateway/GetUsage")

type usageRequest struct {
	// Incarnation selects one tenant. 0 selects all.
	Incarnation uint64
}

type usageResponse struct {
	Usage map[uint64]api.Usage // By incarnation.
}

func (a *API) serveLocalUsage(_ context.Context, request *usageRequest) (*usageResponse, error) {
	response := &usageResponse{Usage: map[uint64]api.Usage{}}
	if request.Incarnation == 0 {
		for ref, meter := range a.Meters.List() {
			response.Usage[ref.Incarnation] = meter.GetUsage()
		}
	} else if meter := a.Meters.Find(request.Incarnation); meter != nil {
		response.Usage[request.Incarnation] = meter.GetUsage()
	}
	return response, nil
}

// collectUsage sums the usage that the live gateways and writers report, and names the other known gateways.
func (a *API) collectUsage(ctx context.Context, request usageRequest) (usage map[uint64]api.Usage, unreachable []string) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	local, _ := a.serveLocalUsage(ctx, &request)
	usage = local.Usage
	var mutex sync.Mutex
	addUsage := func(incarnation uint64, reported api.Usage) {
		sum := usage[incarnation]
		sum.Add(reported)
		usage[incarnation] = sum
	}
	var calls sync.WaitGroup
	var downGateways []string
	for _, peer := range a.Views.GetView().Nodes {
		switch {
		case peer.Name == a.node.Name:
		case !peer.IsLive:
			if peer.Role == a.node.Role {
				downGateways = append(downGateways, peer.Name)
			}
		case peer.Role == a.node.Role:
			calls.Go(func() {
				response, err := getUsage.Call(ctx, a.node.RPC, peer.URL, &request)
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
		case peer.Role == writerclient.Role:
			calls.Go(func() {
				response, err := writerclient.CountDuplicates.Call(ctx, a.node.RPC, peer.URL, &writerclient.DuplicatesRequest{Incarnation: request.Incarnation})
				if err != nil {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				for incarnation, count := range response.Counts {
					addUsage(incarnation, api.Usage{DuplicateRequests: count.Requests, DuplicateEvents: count.Events})
				}
			})
		}
	}
	calls.Wait()
	unreachable = append(unreachable, downGateways...)
	slices.Sort(unreachable)
	return usage, unreachable
}

func (a *API) buildTenantStatus(owner *tenant.Tenant, usage api.Usage) api.TenantStatus {
	status := api.TenantStatus{ID: owner.ID, Limits: owner.Limits, Shard: a.GetShard(owner.Ref()), IsSuspended: owner.IsSuspended}
	status.Usage.Add(usage)
	return status
}

// ServeUsage reports the caller's limits, shard and usage.
func (a *API) ServeUsage(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	owner := *caller.Tenant
	owner.Limits = caller.GetVisibleLimits()
	if len(caller.AllowedTables) == 0 {
		return a.writeUsage(w, r, &owner)
	}
	status := a.buildTenantStatus(&owner, api.Usage{})
	status.IsUsageWithheld = true
	return httpapi.WriteJSON(w, http.StatusOK, status)
}

func (a *API) writeUsage(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant) error {
	usage, unreachable := a.collectUsage(r.Context(), usageRequest{Incarnation: owner.Incarnation})
	status := a.buildTenantStatus(owner, usage[owner.Incarnation])
	status.UnreachableGateways = unreachable
	partitions := slices.DeleteFunc(slices.Clone(a.Views.GetView().Partitions), func(p clusterview.Partition) bool { return !isInUse(status.Shard, p.ID) })
	status.LagBytes = sumLag(status.Shard, a.collectPartitionStatuses(r.Context(), partitions))
	return httpapi.WriteJSON(w, http.StatusOK, status)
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

func (a *API) serveTenantUsage(w http.ResponseWriter, r *http.Request) error {
	owner, err := a.Tenants.GetTenant(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	return a.writeUsage(w, r, &owner)
}
