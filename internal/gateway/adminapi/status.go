package adminapi

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	// statusTimeout bounds each round of calls to other nodes. A node that misses it is reported as such.
	statusTimeout = time.Second
	// maxStatusCallCount limits the concurrent calls for node and partition statuses.
	maxStatusCallCount = 512
)

// serveClusterStatus answers with what it can reach, because operators need it most when nodes are down.
func (a *API) serveClusterStatus(w http.ResponseWriter, r *http.Request) error {
	var health catalogclient.Health
	var calls sync.WaitGroup
	calls.Go(func() { health = a.readControllerHealth(r.Context()) })
	refreshCtx, cancel := context.WithTimeout(r.Context(), statusTimeout)
	defer cancel()
	_, err := a.Views.Refresh(refreshCtx)
	view := a.Views.GetView()
	status := api.ClusterStatus{Stale: err != nil, Tenants: []api.TenantStatus{}}
	calls.Go(func() { status.Nodes = a.collectNodeStatuses(r.Context(), view.Nodes) })
	status.Partitions = a.collectPartitionStatuses(r.Context(), view.Partitions)
	calls.Wait()
	for index := range status.Partitions {
		if partition := &status.Partitions[index]; partition.LagRecords > 0 || partition.Error != "" {
			partition.LagSeconds = health.BacklogAges[partition.ID].Truncate(time.Second).Seconds()
		}
	}
	status.ObjectStores, status.ObjectCopies, status.ObjectStoreZones = health.ObjectStores, health.ObjectCopies, health.ObjectStoreZones
	status.FullObjectStores, status.UnreadyObjectStores = health.FullObjectStores, health.UnreadyObjectStores
	status.StoppedNodes = listStoppedNodes(view.Nodes)
	status.ClusterVersion, status.ObjectStoreReleases = view.ClusterVersion, health.ObjectStoreReleases
	status.Problems = listProblems(&status, view, health.Problems)
	if r.URL.Query().Get("tenants") == "false" {
		return httpapi.WriteJSON(w, http.StatusOK, status)
	}
	var usage map[uint64]api.Usage
	usage, status.UnreachableGateways = a.collectUsage(r.Context(), usageRequest{})
	for owner := range view.Tenants() {
		tenantStatus := a.buildTenantStatus(owner, usage[owner.Incarnation])
		tenantStatus.LagBytes = sumLag(tenantStatus.Shard, status.Partitions)
		status.Tenants = append(status.Tenants, tenantStatus)
	}
	return httpapi.WriteJSON(w, http.StatusOK, status)
}

// describeNode returns what the metastore knows of a node, with the reason for which it is not ready.
func describeNode(n clusterview.Node, reason string) api.NodeStatus {
	return api.NodeStatus{
		Name: n.Name, Role: n.Role, Zone: n.Zone, URL: n.URL, Live: n.IsLive, Draining: n.IsDraining, Reason: reason,
		Release: n.Release, MaxClusterVersion: n.MaxClusterVersion,
	}
}

func listStoppedNodes(nodes []clusterview.Node) (statuses []api.NodeStatus) {
	for _, n := range nodes {
		if n.IsStopped {
			statuses = append(statuses, describeNode(n, "it was stopped"))
		}
	}
	return statuses
}

func (a *API) collectNodeStatuses(ctx context.Context, nodes []clusterview.Node) []api.NodeStatus {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n clusterview.Node) bool { return n.IsStopped })
	statuses := make([]api.NodeStatus, len(nodes))
	var calls errgroup.Group
	calls.SetLimit(maxStatusCallCount)
	for index, n := range nodes {
		status := &statuses[index]
		*status = describeNode(n, "it has no lease in the metastore")
		if !n.IsLive {
			continue
		}
		if n.IsOutdated() {
			status.Reason = "its release is too old for this cluster: stop it, and upgrade it"
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			if err := node.CheckReady(ctx, a.node.RPC, n.URL); err != nil {
				status.Reason = err.Error()
			} else {
				status.Ready, status.Reason = true, ""
			}
			return nil
		})
	}
	listCtx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	members, _ := a.Nodes.ListMembers(listCtx) // Without an answer no node is a voter, which permits no stop.
	_ = calls.Wait()                           // No call returns an error.
	for index := range statuses {
		statuses[index].Voter = slices.ContainsFunc(members, func(m metastore.Member) bool { return m.Name == statuses[index].Name && !m.IsLearner })
	}
	return statuses
}

func (a *API) collectPartitionStatuses(ctx context.Context, partitions []clusterview.Partition) []api.PartitionStatus {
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
			if reply, err := a.Queue.GetBacklog(ctx, partition.ID, queue.Position{}); err != nil {
				status.Error = err.Error()
			} else {
				status.EndOffset, status.LagRecords, status.LagBytes = reply.End.Offset, reply.End.Offset-reply.Trimmed.Offset, reply.BacklogBytes
				status.IsFull = reply.UsedPercent >= 100 && partition.Kind != clusterview.PartitionClaims
			}
			return nil
		})
	}
	_ = calls.Wait()
	return statuses
}
