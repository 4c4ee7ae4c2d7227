package controller

import (
	"context"
	"math"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// maxRepackCount bounds the packs that one sweep hands to compaction.
const maxRepackCount = 256

// revisionOfDeletedTenant is the expiry revision of a tenant all of whose data has expired.
const revisionOfDeletedTenant = math.MaxInt64

// expiryPolicy decides what has expired at one view and one reading of the cluster's clock.
type expiryPolicy struct {
	view      *metastore.View
	time      clusterTime
	revisions map[tenant.Ref]int64
}

// findExpiredRevision returns the newest revision whose rows have expired for a tenant.
func (p *expiryPolicy) findExpiredRevision(ref tenant.Ref) int64 {
	revision, exists := p.revisions[ref]
	if exists {
		return revision
	}
	if current, exists := p.view.GetTenant(ref.ID); exists && current.Incarnation == ref.Incarnation {
		revision = p.time.findRevisionOlderThan(current.Limits.Retention.Duration())
	} else if !ref.IsZero() && p.view.IsTenantDeleted(ref) {
		revision = revisionOfDeletedTenant
	}
	p.revisions[ref] = revision
	return revision
}

// listExpiredItems returns the live items of entry that have expired. A quarantined record was never visible, so only
// the deletion of its tenant removes it.
func (p *expiryPolicy) listExpiredItems(entry metastore.Entry) (items []int) {
	for item, segment := range entry.LiveSegments {
		if segment.NewestRevision <= p.findExpiredRevision(segment.Tenant) {
			items = append(items, item)
		}
	}
	for item, record := range entry.LiveQuarantined {
		if p.findExpiredRevision(record.Tenant) == revisionOfDeletedTenant {
			items = append(items, item)
		}
	}
	return items
}

// shouldRepack reports whether a final pack is mostly removed segments, or still holds bytes of a deleted tenant.
// Packs of the lower tiers are replaced within a day anyway.
func (p *expiryPolicy) shouldRepack(entry metastore.Entry) bool {
	if entry.Tier != metastore.TierFinal || entry.Removed == nil {
		return false
	}
	removedSize := int64(0)
	for item := range entry.Segments {
		if segment := &entry.Segments[item]; entry.Removed.Contains(item) {
			if p.findExpiredRevision(segment.Tenant) == revisionOfDeletedTenant {
				return true
			}
			removedSize += segment.Size
		}
	}
	return 2*removedSize > entry.Size
}

// applyRetention removes the segments that have expired or whose tenant is deleted.
func (t *term) applyRetention(ctx context.Context) error {
	// The clock is read before the view, so a retention that was raised before a segment's expiry applies to it.
	now := t.clock.getTime()
	view, err := t.Views.Refresh(ctx)
	if err != nil {
		return err
	}
	policy := &expiryPolicy{view: view, time: now, revisions: map[tenant.Ref]int64{}}
	var expired, sparse []string
	for entry := range t.Entries.Entries(metastore.TierWriter, metastore.TierFinal) {
		if len(policy.listExpiredItems(entry)) > 0 {
			expired = append(expired, entry.Object)
		} else if len(sparse) < maxRepackCount && policy.shouldRepack(entry) {
			sparse = append(sparse, entry.Object)
		}
	}
	t.dispatcher.requestRepack(sparse)
	return commitEach(ctx, t.swapper, expired, func(builder *swapBuilder, object string) {
		if entry, exists := builder.getEntry(object); exists {
			for _, item := range policy.listExpiredItems(entry) {
				builder.removeItem(object, item)
			}
		}
	})
}
