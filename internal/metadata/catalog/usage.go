package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// usageSlotCount bounds the pages of usage that a catalog reads at once, and so the CPU and the memory that they take from listings.
const usageSlotCount = 2

// ListUsageEntries returns the entries of [packmeta.TierUsage] at the current snapshot.
func (x *Index) ListUsageEntries() []packmeta.Entry {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Collect(maps.Values(x.entries[packmeta.TierUsage]))
}

// checkUsageIsCounted fails if the usage of an hour of selection is due to be final at now, and the next update could still add commits
// to it. So it does until the commits up to completeSnapshot are counted, since a restore can undo an update that was listed.
func (x *Index) checkUsageIsCounted(selection *usage.Selection, now time.Time, completeSnapshot int64) error {
	head := packmeta.FindUsageHead(x.ListUsageEntries()).Usage
	if head.CountedRevision >= completeSnapshot && max(head.Hour, selection.FirstHour) > min(usage.GetHour(now.Add(-usage.FinalityDelay))-1, selection.LastHour) {
		return nil
	}
	for entry := range x.Entries(packmeta.TierWriter, packmeta.TierFinal) {
		if entry.HasUncountedUsage(head.CountedRevision) {
			return apierror.New(apierror.Unavailable, catalogclient.CodeUsageNotCounted, "the commits after snapshot %d are not counted yet, after an outage or a restore", head.CountedRevision)
		}
	}
	return nil
}

// serveUsage serves [catalogclient.UsageProcedure].
func (s *server) serveUsage(ctx context.Context, selection *usage.Selection) (*usage.Page, error) {
	if _, err := s.establishSnapshot(ctx, false); err != nil {
		return nil, err
	}
	completeSnapshot := s.replica.completeSnapshot.Load()
	if snapshot := s.replica.GetVersion().Snapshot; snapshot < completeSnapshot {
		return nil, newIncompleteSnapshotError(snapshot)
	}
	if err := s.replica.checkUsageIsCounted(selection, clock.Now(), completeSnapshot); err != nil {
		return nil, err
	}
	flow := objstore.MaintenanceFlow
	if selection.Incarnation != 0 { // The tenant itself asks.
		flow = objstore.Flow{Name: selection.TenantID, Weight: 1}
	}
	slot, err := s.usageScheduler.NewJob(flow.Name, 1).Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	for {
		entries := s.replica.ListUsageEntries()
		page, err := usage.Reader{Store: s.replica.Manifests.store, Flow: flow}.ReadPage(ctx, entries, *selection)
		if err == nil {
			return page, nil
		}
		if ctx.Err() != nil || !slices.ContainsFunc(entries, func(entry packmeta.Entry) bool {
			_, exists := s.replica.GetEntry(entry.Object)
			return !exists // Garbage collection may have deleted the object.
		}) {
			return nil, apierror.New(apierror.Unavailable, "usage_unreadable", "%v", err)
		}
	}
}
