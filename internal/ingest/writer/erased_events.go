package writer

import (
	"math"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// planErasureLookup returns the bounds within which r can repeat a deleted event, and the revision that follows the commits of those
// events. maxRevision is 0 if r can repeat none.
func planErasureLookup(r *record, view *clusterview.View, horizon metastore.ClaimHorizon) (bounds batch.ErasureBounds, maxRevision int64) {
	owner, exists := view.GetTenant(r.Tenant.ID)
	if r.err != nil || !exists || owner.DeletionSnapshot == 0 || !r.MayRepeatEvents() {
		return bounds, 0
	}
	minTime, err := batch.FindMinTime(r.payload)
	if r.err = err; err != nil {
		return bounds, 0
	}
	bounds.MaxTime = owner.MaxDeletedTime
	// Within the window, the claim of an ID outlives its row. After it, only the age of the request tells a retry from a reuse of that ID.
	if times, _ := r.GetRequestTimes(); r.EventIDField != "" && horizon.MayHaveExpired(times.SentTime) {
		sentTime := max(times.SentTime, math.MinInt64+int64(horizon.Window))
		bounds.MinIDTime, bounds.MaxIDTime, bounds.HasIDTimes = sentTime-int64(horizon.Window), sentTime+int64(horizon.Window), true
		minTime = min(minTime, bounds.MinIDTime)
	}
	switch {
	case minTime > owner.MaxDeletedTime:
		return bounds, 0
	case minTime > owner.LastDeletionTime: // A deletion ends in the future. New events must not each search the files since then.
		return bounds, owner.DeletionSnapshot
	}
	return bounds, math.MaxInt64 // The replay of a quarantined record erases rows in a later commit than the deletion.
}

// listErasureQueries is [batch.Record.ListErasureQueries] for an encoded record.
func listErasureQueries(payload []byte, bounds batch.ErasureBounds) (_ []batch.FingerprintQuery, rows []int, err error) {
	defer recoverAsError(&err)
	var decoded batch.Record
	if err := decoded.Decode(payload); err != nil {
		return nil, nil, err
	}
	queries, rows := decoded.ListErasureQueries(bounds)
	return queries, rows, nil
}
