package controller

import (
	"context"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// quarantinedItem identifies a quarantined record.
type quarantinedItem struct {
	object string
	item   int
}

// DropDuplicatePointers removes each quarantined pointer whose request another copy has won. It must precede every expiry of claims:
// the payload may become readable later, and its replay would find no winner. finder must log no claim, since a copy that is
// unreadable must suppress no other. After an error, the next call continues.
func (c *Controller) DropDuplicatePointers(ctx context.Context, finder dedupclient.Claimer) error {
	t := c.current.Load()
	if t == nil {
		return metastore.ErrNotController
	}
	if err := t.Entries.Sync(ctx); err != nil || t.Entries.GetCounts().Quarantined == 0 {
		return err
	}
	var items []quarantinedItem
	var claims []dedupclient.Claim
	isQuarantined := map[dedupclient.Location]bool{}
	for entry := range t.Entries.Entries(metastore.TierWriter, metastore.TierWriter) {
		for item, record := range entry.LiveQuarantined {
			location := dedupclient.Location{Partition: record.Partition, Offset: record.QueueOffset}
			isQuarantined[location] = true
			if requestID := payload.ParseRequestID(record.Reason); requestID != [16]byte{} { // The pack may be unreadable too.
				items, claims = append(items, quarantinedItem{object: entry.Object, item: item}), append(claims, dedupclient.Claim{RequestID: requestID, Location: location})
			}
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
