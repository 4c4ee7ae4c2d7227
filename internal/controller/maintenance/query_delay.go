package maintenance

import (
	"time"

	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// queryDelays decides how long replaced objects are kept for the queries that may still read them.
//
// Invariant: no tenant's query_timeout keeps the deleted or expired data of another. A query that then misses an object starts again
// on a newer snapshot.
type queryDelays struct {
	// tenants has those that exist, by incarnation.
	tenants        map[uint64]*tenant.Tenant
	longestTimeout time.Duration
	getTime        func() clustertime.Reading
}

// newQueryDelays needs a view that is newer than the garbage records.
func newQueryDelays(view *clusterview.View, getTime func() clustertime.Reading) queryDelays {
	delays := queryDelays{tenants: make(map[uint64]*tenant.Tenant, view.GetTenantCount()), getTime: getTime}
	for owner := range view.Tenants() {
		delays.tenants[owner.Incarnation] = owner
		delays.longestTimeout = max(delays.longestTimeout, owner.Limits.QueryTimeout.Duration())
	}
	return delays
}

// listDelays returns the delay of each object of record.
func (d queryDelays) listDelays(record metastore.GarbageRecord) []time.Duration {
	delays, sharedDelay := make([]time.Duration, len(record.Objects)), d.longestTimeout
	if record.Tenants != nil { // It is nil below cluster version 3.
		sharedDelay = d.computeSharedDelay(record.Tenants)
	}
	for index := range delays {
		if record.Tenants == nil || record.Tenants.Owners[index] == 0 {
			delays[index] = sharedDelay
		} else if owner := d.tenants[record.Tenants.Owners[index]]; owner != nil {
			delays[index] = owner.Limits.QueryTimeout.Duration()
		}
	}
	return delays
}

// computeSharedDelay returns the longest timeout of the sharers, or 0 once one of them is deleted or its data may have expired.
// It is at most the timeout of each sharer that has deleted events since the oldest commit of the objects.
func (d queryDelays) computeSharedDelay(tenants *packmeta.GarbageTenants) (delay time.Duration) {
	var shortestRetention time.Duration
	maxDelay := d.longestTimeout
	for index, incarnation := range tenants.Sharers {
		sharer := d.tenants[incarnation]
		if sharer == nil {
			return 0
		}
		limits := &sharer.Limits
		if sharer.DeletionSnapshot > tenants.FirstExpiryRevision {
			maxDelay = min(maxDelay, limits.QueryTimeout.Duration())
		}
		delay = max(delay, limits.QueryTimeout.Duration())
		if retention := limits.GetShortestRetention().Duration(); index == 0 || retention < shortestRetention {
			shortestRetention = retention
		}
	}
	if tenants.FirstExpiryRevision <= d.getTime().FindRevisionOlderThan(shortestRetention) {
		return 0
	}
	return min(delay, maxDelay)
}
