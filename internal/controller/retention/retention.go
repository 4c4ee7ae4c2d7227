package retention

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/controller/compaction"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// maxRepackCount bounds the packs that one sweep hands to compaction.
	maxRepackCount = 256
	// maxExpiredAge is how long a pack may keep expired bytes. It has one day of commits, so the segments of tenants with equal
	// retention all expire within that time, and need no copy.
	maxExpiredAge = tenant.Duration(24 * time.Hour)
)

// expiryPolicy decides what has expired at one view and one reading of the cluster's clock.
//
// Invariant: for gracePeriod after a retention was lowered, no segment is destroyed that the replaced retention would
// keep. Such a segment is soft-deleted: removed from queries, and restored if the retention is raised again.
type expiryPolicy struct {
	view        *clusterview.View
	time        clustertime.Reading
	gracePeriod time.Duration
	// tenants and revisions cache the lookups. A tenant that is not in the view maps to nil, and an age to the newest
	// revision that is older.
	tenants   map[tenant.Ref]*tenant.Tenant
	revisions map[tenant.Duration]int64
}

// segmentState is what retention requires of a segment.
type segmentState int

const (
	// stateUnknown is that of a tenant that is newer than the view, or whose retention a restore may have reverted.
	stateUnknown segmentState = iota
	stateLive
	stateSoftDeleted
	stateDestroyed
)

func (p *expiryPolicy) findTenant(ref tenant.Ref) *tenant.Tenant {
	owner, isCached := p.tenants[ref]
	if !isCached {
		if current, exists := p.view.GetTenant(ref.ID); exists && current.Incarnation == ref.Incarnation {
			owner = current
		}
		p.tenants[ref] = owner
	}
	return owner
}

func (p *expiryPolicy) isOlderThan(revision int64, age tenant.Duration) bool {
	newest, isCached := p.revisions[age]
	if !isCached {
		newest = p.time.FindRevisionOlderThan(age.Duration())
		p.revisions[age] = newest
	}
	return revision <= newest
}

func getRetention(owner *tenant.Tenant, segment *packmeta.Segment) tenant.Duration {
	return owner.GetRetentionPolicy(segment.Table).GetRetention(segment.OldestRevision)
}

func (p *expiryPolicy) isDeleted(ref tenant.Ref) bool {
	return p.findTenant(ref) == nil && !ref.IsZero() && p.view.IsTenantDeleted(ref)
}

func (p *expiryPolicy) chooseState(entry packmeta.Entry, item int) segmentState {
	return p.chooseSegmentState(entry, &entry.Segments[item])
}

func (p *expiryPolicy) chooseSegmentState(entry packmeta.Entry, segment *packmeta.Segment) segmentState {
	owner := p.findTenant(segment.Tenant)
	switch {
	case owner == nil && p.isDeleted(segment.Tenant):
		return stateDestroyed
	case owner == nil:
		return stateUnknown
	case !p.isOlderThan(segment.NewestRevision, getRetention(owner, segment)):
		return stateLive
	case p.view.IsExpirySuspended, p.view.Restore.Revision != 0:
		return stateUnknown
	}
	switch replaced := owner.GetRetentionPolicy(segment.Table).ReplacedRetention; {
	case replaced.Retention == 0, p.isOlderThan(segment.NewestRevision, replaced.Retention), p.isOlderThan(replaced.UntilSnapshot, tenant.Duration(p.gracePeriod)):
		return stateDestroyed
	case entry.Tier == packmeta.TierWriter && entry.Revision > replaced.UntilSnapshot:
		// Compaction moves it first. Otherwise every new pack of a writer that has the tenant would be kept.
		return stateLive
	}
	return stateSoftDeleted
}

// entryExpiry lists the items of one entry by the change that they need.
type entryExpiry struct {
	destroy, softDelete, restore []int
}

// planEntry compares the items of entry with the policy. A quarantined record is destroyed when a segment of the same commit would be.
func (p *expiryPolicy) planEntry(entry packmeta.Entry) (plan entryExpiry) {
	for item := range entry.StoredSegments {
		switch state, isSoftDeleted := p.chooseState(entry, item), entry.SoftDeleted.Contains(item); {
		case state == stateDestroyed:
			plan.destroy = append(plan.destroy, item)
		case state == stateSoftDeleted && !isSoftDeleted:
			plan.softDelete = append(plan.softDelete, item)
		case state == stateLive && isSoftDeleted && !p.time.Now.IsZero(): // Before a term's first clock reading, nothing counts as expired.
			plan.restore = append(plan.restore, item)
		}
	}
	isDestroyedByTenant := map[tenant.Ref]bool{}
	for item, record := range entry.LiveQuarantined {
		if _, isCached := isDestroyedByTenant[record.Tenant]; !isCached {
			isDestroyedByTenant[record.Tenant] = p.isRecordDestroyed(entry, record.Tenant)
		}
		if isDestroyedByTenant[record.Tenant] {
			plan.destroy = append(plan.destroy, item)
		}
	}
	return plan
}

// isRecordDestroyed decides on the quarantined records of owner in entry. A zero owner, from an unreadable header, may be any tenant.
// An entry does not name the table of a record, so the longest retention of the tenant applies.
// Without a tenant there is no retention by which to tell that entry precedes the view.
func (p *expiryPolicy) isRecordDestroyed(entry packmeta.Entry, owner tenant.Ref) bool {
	if !owner.IsZero() {
		tables := tenant.BuiltinTables[:]
		if found := p.findTenant(owner); found != nil {
			tables = found.ListTables()
		}
		return !slices.ContainsFunc(tables, func(table tenant.Table) bool {
			segment := packmeta.Segment{Tenant: owner, Table: table, OldestRevision: entry.Revision, NewestRevision: entry.Revision}
			return p.chooseSegmentState(entry, &segment) != stateDestroyed
		})
	}
	for candidate := range p.view.Tenants() {
		if !p.isRecordDestroyed(entry, candidate.Ref()) {
			return false
		}
	}
	return p.view.GetTenantCount() > 0
}

// shouldRepack reports whether a pack has overdue bytes, or is final and mostly removed segments. The writers' packs are
// replaced within minutes anyway, and a pack with a soft-deleted segment cannot be freed.
func (p *expiryPolicy) shouldRepack(entry packmeta.Entry) bool {
	if entry.Tier == packmeta.TierWriter || entry.Removed == nil || entry.SoftDeleted != nil {
		return false
	}
	removedSize := int64(0)
	for item := range entry.Segments {
		if segment := &entry.Segments[item]; entry.Removed.Contains(item) {
			removedSize += segment.Size
		}
	}
	return entry.Tier == packmeta.TierFinal && 2*removedSize > entry.Size || p.hasOverdueBytes(entry)
}

// hasOverdueBytes reports whether entry has a removed segment whose tenant is deleted, or which expired over maxExpiredAge ago.
func (p *expiryPolicy) hasOverdueBytes(entry packmeta.Entry) bool {
	for item := range entry.Segments {
		if !entry.Removed.Contains(item) || entry.SoftDeleted.Contains(item) {
			continue
		}
		segment := &entry.Segments[item]
		owner := p.findTenant(segment.Tenant)
		if p.isDeleted(segment.Tenant) || owner != nil && p.isOlderThan(segment.NewestRevision, getRetention(owner, segment)+maxExpiredAge) {
			return true
		}
	}
	return false
}

// listPinningItems returns the soft-deleted items of entry if they keep overdue bytes from being freed.
func (p *expiryPolicy) listPinningItems(entry packmeta.Entry) (items []int) {
	if entry.SoftDeleted == nil || !p.hasOverdueBytes(entry) {
		return nil
	}
	for item := range entry.Segments {
		if entry.SoftDeleted.Contains(item) {
			items = append(items, item)
		}
	}
	return items
}

// ApplyRetention removes the segments that have expired or whose tenant is deleted, and asks compaction to restore the soft-deleted
// ones that no longer have.
func (e *Enforcer) ApplyRetention(ctx context.Context) error {
	// The clock is read before the view, so a retention that was raised before a segment's expiry applies to it.
	now := e.GetTime()
	view, err := e.Views.Refresh(ctx)
	if err != nil {
		return err
	}
	policy := &expiryPolicy{view: view, time: now, gracePeriod: e.GracePeriod, tenants: map[tenant.Ref]*tenant.Tenant{}, revisions: map[tenant.Duration]int64{}}
	var expired []string
	request, softDeletedRowCounts := compaction.RepackRequest{Restored: map[string][]int{}, Moved: map[string][]int{}}, map[string]int64{}
	for entry := range e.Entries.Entries(packmeta.TierWriter, packmeta.TierFinal) {
		plan := policy.planEntry(entry)
		if len(plan.destroy)+len(plan.softDelete) > 0 {
			expired = append(expired, entry.Object)
		} else if len(request.Sparse) < maxRepackCount && policy.shouldRepack(entry) {
			request.Sparse = append(request.Sparse, entry.Object)
		} else if items := policy.listPinningItems(entry); len(items) > 0 && len(plan.restore) == 0 && len(request.Moved) < maxRepackCount {
			request.Moved[entry.Object] = items
		}
		if len(plan.restore) > 0 && len(request.Restored) < maxRepackCount {
			request.Restored[entry.Object] = plan.restore
		}
		for item, segment := range entry.StoredSegments {
			if entry.SoftDeleted.Contains(item) || len(plan.softDelete) > 0 && policy.chooseState(entry, item) == stateSoftDeleted {
				softDeletedRowCounts[segment.Tenant.ID] += segment.RowCount
			}
		}
	}
	sweep := e.planManifests(policy, len(request.Restored), softDeletedRowCounts)
	e.RequestRepack(request)
	e.reportSoftDeletedRows(softDeletedRowCounts)
	e.Health.ReportResult(ctx, "tenant recovery", e.recoverTenants(ctx, policy))
	if err := e.expireEntries(ctx, policy, expired); err != nil {
		return err
	}
	return e.expireManifests(ctx, policy, sweep)
}

// expireEntries soft-deletes and destroys the items of objects, which are not manifests, as policy requires.
func (e *Enforcer) expireEntries(ctx context.Context, policy *expiryPolicy, objects []string) error {
	return swap.CommitEach(ctx, e.Swapper, objects, func(builder *swap.Builder, object string) {
		if entry, exists := builder.GetEntry(object); exists {
			plan := policy.planEntry(entry)
			for _, item := range plan.softDelete {
				builder.SoftDeleteItem(object, item)
			}
			for _, item := range plan.destroy {
				_ = builder.RemoveItem(object, item) || builder.PurgeItem(object, item)
			}
		}
	})
}

func (e *Enforcer) reportSoftDeletedRows(rowCounts map[string]int64) {
	var problems []api.Problem
	for _, id := range slices.Sorted(maps.Keys(rowCounts)) {
		problems = append(problems, api.NewProblem("retention_lowered", api.SeverityWarning,
			"a lowered retention has removed %d events of tenant %s from queries: raising it within %v of that change brings them back",
			rowCounts[id], id, tenant.Duration(e.GracePeriod)))
	}
	e.Health.SetProblems("retention", problems)
}
