package retention

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/controller/sealing"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// getSectionBounds returns two segments. No file of section item of manifest expires before the first, or after the last.
func getSectionBounds(manifest packmeta.Entry, item int) (first, last *packmeta.Segment) {
	last = &manifest.Segments[item]
	// A later OldestRevision can only have a shorter retention.
	earliest := *last
	earliest.OldestRevision, earliest.NewestRevision = last.NewestRevision, manifest.Manifest.Sections[item].FirstExpiryRevision
	return &earliest, last
}

// manifestExpiry is what the summary of a manifest shows about its files.
type manifestExpiry struct {
	// softDelete lists the sections whose files must all be soft-deleted. They stay sealed, so a lowered retention cannot fill the metastore.
	softDelete []int
	// mayExpire is true if some other file may have to be soft-deleted or destroyed.
	mayExpire bool
	// restoredFileCount bounds the number of files that must be restored.
	restoredFileCount int
	// isDestroyed is true if every file must be destroyed.
	isDestroyed bool
}

func (p *expiryPolicy) planManifest(manifest packmeta.Entry) manifestExpiry {
	plan := manifestExpiry{isDestroyed: true}
	for item := range manifest.Segments {
		first, last := getSectionBounds(manifest, item)
		firstState, lastState := p.chooseSegmentState(manifest, first), p.chooseSegmentState(manifest, last)
		plan.isDestroyed = plan.isDestroyed && lastState == stateDestroyed
		switch {
		case firstState == stateDestroyed:
			plan.mayExpire = true
		case manifest.SoftDeleted.Contains(item):
			if lastState == stateLive && !p.time.Now.IsZero() {
				plan.restoredFileCount += manifest.CountFiles(item)
			}
		case firstState == stateSoftDeleted && lastState == stateSoftDeleted:
			plan.softDelete = append(plan.softDelete, item)
		case firstState == stateSoftDeleted:
			plan.mayExpire = true
		}
	}
	return plan
}

// clone returns a policy with equal decisions, for another goroutine.
func (p *expiryPolicy) clone() *expiryPolicy {
	return &expiryPolicy{view: p.view, time: p.time, gracePeriod: p.gracePeriod, tenants: map[tenant.Ref]*tenant.Tenant{}, revisions: maps.Clone(p.revisions)}
}

func (p *expiryPolicy) needsChange(entry packmeta.Entry) bool {
	plan := p.planEntry(entry)
	return len(plan.destroy)+len(plan.softDelete)+len(plan.restore) > 0
}

// manifestSweep is the work of one sweep on manifests.
type manifestSweep struct {
	// softDeleted names the manifests with sections to soft-delete, and unsealed those with files that may need a change.
	softDeleted, unsealed []string
}

// planManifests unseals files to restore only while fewer than maxRepackCount wait for that, of which restoredCount do already.
// It adds the soft-deleted rows of each tenant to rowCounts.
func (e *Enforcer) planManifests(policy *expiryPolicy, restoredCount int, rowCounts map[string]int64) (sweep manifestSweep) {
	for manifest := range e.Entries.Entries(packmeta.TierManifest, packmeta.TierManifest) {
		plan := policy.planManifest(manifest)
		if len(plan.softDelete) > 0 {
			sweep.softDeleted = append(sweep.softDeleted, manifest.Object)
		}
		if plan.mayExpire || plan.restoredFileCount > 0 && restoredCount < maxRepackCount {
			sweep.unsealed, restoredCount = append(sweep.unsealed, manifest.Object), restoredCount+plan.restoredFileCount
		}
		for item := range manifest.Segments {
			if _, isDue := slices.BinarySearch(plan.softDelete, item); isDue || manifest.SoftDeleted.Contains(item) {
				rowCounts[manifest.Segments[item].Tenant.ID] += manifest.Segments[item].RowCount
			}
		}
	}
	return sweep
}

// unchangedManifest is a manifest whose summary called for a read, although none of its entries needed a change. That happens
// while its files have two retentions.
type unchangedManifest struct {
	softDeletedCount int
	entries          []packmeta.Entry
}

// expireManifests unseals the entries that policy changes, and changes them like any other.
func (e *Enforcer) expireManifests(ctx context.Context, policy *expiryPolicy, sweep manifestSweep) error {
	if err := swap.CommitEach(ctx, e.Swapper, sweep.softDeleted, func(builder *swap.Builder, object string) {
		if manifest, exists := builder.GetEntry(object); exists {
			for _, item := range policy.planManifest(manifest).softDelete {
				builder.SoftDeleteItem(object, item)
			}
		}
	}); err != nil {
		return err
	}
	var mutex sync.Mutex // guards e.unchangedManifests
	previous := e.unchangedManifests
	e.unchangedManifests = map[string]unchangedManifest{}
	return sealing.RewriteEach(ctx, sweep.unsealed, func(object string) error {
		manifest, exists := e.Entries.GetEntry(object)
		if !exists {
			return nil
		}
		policy := policy.clone()
		read, isRead := previous[object]
		if !isRead || read.softDeletedCount != manifest.SoftDeleted.Count() || slices.ContainsFunc(read.entries, policy.needsChange) {
			read = unchangedManifest{softDeletedCount: manifest.SoftDeleted.Count()}
			unsealed, err := e.Rewriter.Rewrite(ctx, []packmeta.Entry{manifest}, func(entry packmeta.Entry) sealing.Placement {
				read.entries = append(read.entries, entry)
				return sealing.Placement{IsUnsealed: policy.needsChange(entry)}
			})
			if err != nil {
				return e.deleteLostManifest(ctx, policy, manifest, err)
			}
			if len(unsealed) > 0 {
				return e.expireEntries(ctx, policy, unsealed)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		e.unchangedManifests[object] = read
		return nil
	})
}

// deleteLostManifest returns rewriteErr, unless manifest has no intact copy and only files that must be destroyed. It then deletes
// its entry, which lets the deletion of orphans resume, and makes its packs orphans.
func (e *Enforcer) deleteLostManifest(ctx context.Context, policy *expiryPolicy, manifest packmeta.Entry, rewriteErr error) error {
	if errors.Is(rewriteErr, swap.ErrInputChanged) || !policy.planManifest(manifest).isDestroyed || !e.Rewriter.IsLost(ctx, manifest) {
		return rewriteErr
	}
	e.Logger.Warn("deleting the entry of a lost manifest whose files have all expired", "object", manifest.Object)
	return e.Swapper.Commit(ctx, func(builder *swap.Builder) error {
		for item := range manifest.Segments {
			_ = builder.RemoveItem(manifest.Object, item) || builder.PurgeItem(manifest.Object, item)
		}
		return nil
	})
}
