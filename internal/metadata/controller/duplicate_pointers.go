package controller

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// quarantinedItem identifies a quarantined record.
type quarantinedItem struct {
	object string
	item   int
}

// DropDuplicatePointers removes each quarantined pointer whose request another copy has won. It must precede every expiry of claims:
// the payload may become readable later, and its replay would find no winner. finder must log no claim, since a copy that is
// unreadable must suppress no other. Calls must not overlap. After an error, the next one continues.
func (c *Controller) DropDuplicatePointers(ctx context.Context, finder dedupclient.Claimer) error {
	t := c.current.Load()
	if t == nil {
		return metastore.ErrNotController
	}
	if err := t.Entries.Sync(ctx); err != nil || t.Entries.GetCounts().Quarantined == 0 {
		return err
	}
	isQuarantined, err := t.loadPointerClaims(ctx)
	if err != nil {
		return err
	}
	var items []quarantinedItem
	var claims []dedupclient.Claim
	for item, claim := range t.pointerClaims {
		if claim.RequestID != [16]byte{} {
			items, claims = append(items, item), append(claims, claim)
		}
	}
	if len(claims) == 0 {
		return nil
	}
	winners, err := finder.Claim(dedupclient.WithPointerReplay(ctx), claims)
	if err != nil {
		return err
	}
	duplicatesByObject := map[string][]int{}
	for index, item := range items {
		if !isQuarantined[winners[index]] { // A winner that is quarantined itself may never be stored.
			duplicatesByObject[item.object] = append(duplicatesByObject[item.object], item.item)
		}
	}
	for object, duplicates := range duplicatesByObject {
		if err := t.swapper.commit(ctx, func(builder *swapBuilder) error {
			for _, item := range duplicates {
				builder.removeItem(object, item)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// loadPointerClaims updates t.pointerClaims, and returns the set of the locations of all quarantined records. It skips a record
// whose pack cannot be read, which the replay reports: that may be permanent, and must not stop the expiry of claims.
func (t *term) loadPointerClaims(ctx context.Context) (map[dedupclient.Location]bool, error) {
	var mutex sync.Mutex // guards claims
	claims, locations := map[quarantinedItem]dedupclient.Claim{}, map[dedupclient.Location]bool{}
	var group errgroup.Group
	group.SetLimit(replayConcurrency)
	for entry := range t.Entries.Entries(metastore.TierWriter, metastore.TierWriter) {
		for item, record := range entry.LiveQuarantined {
			key, location := quarantinedItem{object: entry.Object, item: item}, dedupclient.Location{Partition: record.Partition, Offset: record.QueueOffset}
			locations[location] = true
			group.Go(func() error {
				claim, isLoaded := t.pointerClaims[key]
				if !isLoaded {
					pointer, err := t.readPointer(ctx, entry, record)
					if err != nil {
						return ctx.Err()
					}
					if pointer != nil {
						claim = dedupclient.Claim{RequestID: pointer.RequestID, Location: location}
					}
				}
				mutex.Lock()
				defer mutex.Unlock()
				claims[key] = claim
				return nil
			})
		}
	}
	err := group.Wait()
	t.pointerClaims = claims
	return locations, err
}
