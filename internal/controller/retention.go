package controller

import (
	"context"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// maxRepackCount bounds the packs that one sweep hands to compaction.
const maxRepackCount = 256

// expiryPolicy decides what has expired at one view and one reading of the cluster's clock.
type expiryPolicy struct {
	view *metastore.View
	time clusterTime
	// tenants and revisions cache the lookups. A tenant that is not in the view maps to nil, and a retention to the newest
	// revision that is older.
	tenants   map[tenant.Ref]*tenant.Tenant
	revisions map[tenant.Duration]int64
}

func (p *expiryPolicy) isExpired(segment *metastore.Segment) bool {
	owner, isCached := p.tenants[segment.Tenant]
	if !isCached {
		if current, exists := p.view.GetTenant(segment.Tenant.ID); exists && current.Incarnation == segment.Tenant.Incarnation {
			owner = current
		}
		p.tenants[segment.Tenant] = owner
	}
	if owner == nil {
		return p.isDeleted(segment.Tenant)
	}
	retention := owner.GetRetention(segment.OldestRevision)
	revision, isCached := p.revisions[retention]
	if !isCached {
		revision = p.time.findRevisionOlderThan(retention.Duration())
		p.revisions[retention] = revision
	}
	return segment.NewestRevision <= revision
}

func (p *expiryPolicy) isDeleted(ref tenant.Ref) bool {
	return p.tenants[ref] == nil && !ref.IsZero() && p.view.IsTenantDeleted(ref)
}

// listExpiredItems returns the live items of entry that have expired. A quarantined record was never visible, so only
// the deletion of its tenant removes it.
func (p *expiryPolicy) listExpiredItems(entry metastore.Entry) (items []int) {
	for item, segment := range entry.LiveSegments {
		if p.isExpired(segment) {
			items = append(items, item)
		}
	}
	for item, record := range entry.LiveQuarantined {
		if p.isDeleted(record.Tenant) {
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
			if p.isDeleted(segment.Tenant) {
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
	policy := &expiryPolicy{view: view, time: now, tenants: map[tenant.Ref]*tenant.Tenant{}, revisions: map[tenant.Duration]int64{}}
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
