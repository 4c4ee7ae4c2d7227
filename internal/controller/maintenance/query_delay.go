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
	// limits has the tenants that exist, by incarnation.
	limits map[uint64]*tenant.Limits
	// cleanSnapshots has the last revision whose garbage a pending deletion waits for, by the incarnation of its tenant.
	cleanSnapshots map[uint64]int64
	longestTimeout time.Duration
	getTime        func() clustertime.Reading
}

// newQueryDelays needs a view that is newer than the garbage records.
func newQueryDelays(view *clusterview.View, pendingDeletions []metastore.DeletionRecord, getTime func() clustertime.Reading) queryDelays {
	delays := queryDelays{limits: make(map[uint64]*tenant.Limits, view.GetTenantCount()), cleanSnapshots: map[uint64]int64{}, getTime: getTime}
	for _, deletion := range pendingDeletions {
		incarnation := deletion.Tenant.Incarnation
		delays.cleanSnapshots[incarnation] = max(delays.cleanSnapshots[incarnation], deletion.CleanSnapshot)
	}
	for owner := range view.Tenants() {
		delays.limits[owner.Incarnation] = &owner.Limits
		delays.longestTimeout = max(delays.longestTimeout, owner.Limits.QueryTimeout.Duration())
	}
	return delays
}

// listDelays returns the delay of each object of record.
func (d queryDelays) listDelays(record metastore.GarbageRecord) []time.Duration {
	delays, sharedDelay := make([]time.Duration, len(record.Objects)), d.longestTimeout
	if record.Tenants != nil { // It is nil below cluster version 3.
		sharedDelay = d.computeSharedDelay(record.Tenants, record.Revision)
	}
	for index := range delays {
		if record.Tenants == nil || record.Tenants.Owners[index] == 0 {
			delays[index] = sharedDelay
		} else if limits := d.limits[record.Tenants.Owners[index]]; limits != nil {
			delays[index] = limits.QueryTimeout.Duration()
		}
	}
	return delays
}

// computeSharedDelay returns the longest timeout of the sharers, or 0 once one of them is deleted or its data may have expired.
// It is at most the timeout of each sharer whose deletion of events waits for the objects.
func (d queryDelays) computeSharedDelay(tenants *packmeta.GarbageTenants, swapRevision int64) (delay time.Duration) {
	var shortestRetention time.Duration
	maxDelay := d.longestTimeout
	for index, incarnation := range tenants.Sharers {
		limits := d.limits[incarnation]
		if limits == nil {
			return 0
		}
		if swapRevision <= d.cleanSnapshots[incarnation] {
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
