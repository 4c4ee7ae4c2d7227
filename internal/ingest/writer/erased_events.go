package writer

import (
	"cmp"
	"math"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// planCopyLookup returns the bounds within which r can repeat a deleted event, or a stored one with an ID whose claim has expired. maxRevision
// follows the commits of those events, and is 0 if r can repeat none.
func planCopyLookup(r *record, view *clusterview.View, horizon metastore.ClaimHorizon) (bounds batch.CopyBounds, maxRevision int64) {
	owner, exists := view.GetTenant(r.Tenant.ID)
	mayBeErased := exists && owner.DeletionSnapshot != 0 && (r.MayRepeatEvents() || r.isSoftDeleted)
	mayBeExpired := horizon.ExpiryRevision > 0 && r.HasIDs()
	if r.err != nil || !mayBeErased && !mayBeExpired {
		return bounds, 0
	}
	minTime, maxTime, err := batch.FindTimeRange(r.payload)
	if r.err = err; err != nil {
		return bounds, 0
	}
	bounds = batch.CopyBounds{
		MaxErasedTime: math.MinInt64, MaxExpiredTime: math.MinInt64, MaxCurrentTime: math.MaxInt64, MaxUnhashedTime: math.MinInt64, IsRetry: r.isSoftDeleted,
	}
	if mayBeExpired {
		if bounds.MaxExpiredTime = horizon.GetLastExpiredTime(); horizon.MayHaveExpired(r.GetFirstAttemptTime()) {
			bounds.MaxExpiredTime = math.MaxInt64
		}
		if bounds.MaxCurrentTime = horizon.GetLastCurrentTime(r.ReceiptTime); bounds.MayHaveExpiredID(minTime, maxTime) {
			maxRevision = cmp.Or(horizon.CommitRevision, horizon.ExpiryRevision) // A backfill must not search the files that it has just written.
		}
	}
	if !mayBeErased {
		return bounds, maxRevision
	}
	bounds.MaxErasedTime, bounds.MaxUnhashedTime = owner.MaxDeletedTime, view.RedactionKey.GetMaxUnhashedTime(owner.Ref())
	// Within the window, the claim of an ID outlives its row. After it, only the age of the request tells a retry from a reuse of that ID.
	if times, _ := r.GetRequestTimes(); r.EventIDField != "" && horizon.MayHaveExpired(times.SentTime) {
		sentTime := max(times.SentTime, math.MinInt64+int64(horizon.Window))
		bounds.MinIDTime, bounds.MaxIDTime, bounds.HasIDTimes = sentTime-int64(horizon.Window), sentTime+int64(horizon.Window), true
		minTime = min(minTime, bounds.MinIDTime)
	}
	switch {
	case minTime > owner.MaxDeletedTime:
		return bounds, maxRevision
	case minTime > owner.LastDeletionTime: // A deletion has covered future times. New events must not each search the files since then.
		return bounds, max(maxRevision, owner.DeletionSnapshot)
	}
	return bounds, math.MaxInt64 // The replay of a quarantined record erases rows in a later commit than the deletion.
}

// listCopyQueries is [batch.Record.ListCopyQueries] for the payload of r.
func listCopyQueries(r *record, bounds batch.CopyBounds) (_ []batch.CopyQuery, err error) {
	defer recoverAsError(&err)
	var decoded batch.Record
	if err := r.decodePayload(&decoded); err != nil {
		return nil, err
	}
	return decoded.ListCopyQueries(bounds), nil
}
