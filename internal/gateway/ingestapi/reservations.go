package ingestapi

import (
	"context"
	"errors"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/placement"
	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	reservationInterval = time.Second
	reservationTimeout  = 3 * time.Second
	// maxReleasedBacklogBytes is the backlog up to which a partition returns to the pool. The next tenant waits behind it.
	maxReleasedBacklogBytes = 32 << 20
)

// manageReservations reserves and releases overflow partitions for the tenants whose quota this gateway owns. Ingest does not
// wait for it: a tenant uses free partitions before they are reserved.
func (a *API) manageReservations(ctx context.Context) {
	planner := placement.NewPlanner(a.placementConfig)
	retry.RepeatUntilDone(ctx, reservationInterval, func() {
		a.tenants.RemoveDeleted(a.Views.GetView())
		current := a.topology.Load()
		ctx, cancel := context.WithTimeout(ctx, reservationTimeout)
		defer cancel()
		for _, change := range planner.PlanChanges(clock.GetUptime(), current.Topology, a.listOwnedRates(current)) {
			if err := a.applyChange(ctx, change); err != nil && !errors.Is(err, metaapi.ErrConflict) {
				a.node.Logger.Debug("cannot change a reservation", "tenant", change.Tenant.ID, "partition", change.Partition, "error", err)
			}
		}
	})
}

// listOwnedRates returns the cluster-wide byte rate of each owned tenant that needs or holds overflow partitions.
func (a *API) listOwnedRates(current *topology) map[tenant.Ref]float64 {
	clusterRates, rates := a.Quotas.ListClusterRates(), map[tenant.Ref]float64{}
	for ref, rate := range clusterRates {
		if rate[quota.PlacementBytes] > a.placementConfig.SharedRate && a.Quotas.IsOwner(ref) {
			rates[ref] = rate[quota.PlacementBytes]
		}
	}
	for ref := range current.reservationCounts {
		if a.Quotas.IsOwner(ref) {
			rates[ref] = clusterRates[ref][quota.PlacementBytes]
		}
	}
	return rates
}

func (a *API) applyChange(ctx context.Context, change placement.Change) error {
	if !change.IsRelease {
		return a.Partitions.ReservePartition(ctx, change.Partition, change.Tenant)
	}
	status, err := a.Queue.Status(ctx, change.Partition)
	if err != nil || status.BacklogBytes > maxReleasedBacklogBytes {
		return err
	}
	return a.Partitions.ReleasePartition(ctx, change.Partition, change.Tenant)
}
