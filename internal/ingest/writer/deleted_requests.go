package writer

import (
	"context"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// coveredRequestSet has the request ID of each unreadable pointer that a deletion up to revision covers. It is immutable.
//
// Invariant: only a new deletion covers further records, and that raises the DeletionSnapshot of its tenant above revision.
type coveredRequestSet struct {
	revision int64
	ids      map[[16]byte]bool
}

// deferCoveredResends defers each record that repeats an unreadable pointer that a deletion covers. Such a pointer may hold no claim, so
// its resend would store the deleted events. An exclusive replay applies the deletion to it.
func (w *writer) deferCoveredResends(ctx context.Context, scope *claimScope, view *clusterview.View, records []record) {
	if scope.IsExclusive {
		return
	}
	covered, isRefreshed := w.coveredRequests.Load(), false
	for index := range records {
		r := &records[index]
		owner, exists := view.GetTenant(r.Tenant.ID)
		if r.err != nil || !exists || owner.DeletionSnapshot == 0 {
			continue
		}
		isOutdated := func() bool { return covered == nil || covered.revision < owner.DeletionSnapshot }
		if isOutdated() && !isRefreshed {
			w.refreshCoveredRequests(ctx, scope, view)
			covered, isRefreshed = w.coveredRequests.Load(), true
		}
		if isOutdated() {
			r.err = errClaimDeferred
		} else if covered.ids[r.RequestID] {
			r.deferClaim(dedupclient.VerdictPointerUnreadable)
		}
	}
}

// refreshCoveredRequests replaces w.coveredRequests by a set that includes the deletions in view, unless no catalog answers.
func (w *writer) refreshCoveredRequests(ctx context.Context, scope *claimScope, view *clusterview.View) {
	ctx, cancel := context.WithTimeout(ctx, scope.timeout)
	defer cancel()
	records, err := w.Catalog.ListCoveredRecords(ctx)
	if err != nil {
		w.logger.Warn("deferring the records of tenants with deletions", "error", err)
		return
	}
	covered := &coveredRequestSet{revision: view.Revision, ids: map[[16]byte]bool{}}
	for _, r := range records {
		if payload.IsUnreadableReason(r.Reason) {
			covered.ids[payload.ParseRequestID(r.Reason)] = true
		}
	}
	w.coveredRequests.Store(covered)
}
