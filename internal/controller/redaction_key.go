package controller

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
)

// setUnhashedTimes sets the times in a new key that bound the rows which were redacted without it.
func (c *Controller) setUnhashedTimes(ctx context.Context, key *clusterview.RedactionKey) error {
	view, err := c.Views.Refresh(ctx)
	if err != nil {
		return err
	}
	isOlder := func(owner *tenant.Tenant) bool { return int64(owner.Incarnation) < key.VersionRevision }
	if !slices.ContainsFunc(slices.Collect(view.Tenants()), isOlder) { // The key of a new cluster must not wait for the index.
		key.CreatedAt = clock.Now().UTC()
		return nil
	}
	if err := c.Entries.Sync(ctx); err != nil {
		return err
	}
	key.CreatedAt, key.FutureRowTimes = clock.Now().UTC(), map[string]int64{}
	for _, tier := range c.Entries.CloneEntries().ByTier[:packmeta.TierManifest+1] {
		for _, entry := range tier {
			for _, stored := range entry.StoredSegments {
				if owner, exists := view.GetTenant(stored.Tenant.ID); exists && isOlder(owner) {
					// A file has the fingerprints of erased rows up to the end of its last bucket.
					maxTime := max(stored.MaxTime, min(segment.GetBucketEnd(stored.MaxTime), owner.MaxDeletedTime))
					if maxTime > key.GetMaxUnhashedTime(owner.Ref()) {
						key.FutureRowTimes[owner.ID] = maxTime
					}
				}
			}
		}
	}
	return nil
}
