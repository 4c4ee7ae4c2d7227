package controller

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// replayConcurrency overlaps the round trips of records, each of which takes an upload and a swap.
const replayConcurrency = 8

// replayQuarantined makes visible the quarantined records that a compactor can now encode, as after an upgrade. One
// swap adds the rows and removes the record, so they appear once.
func (t *term) replayQuarantined(ctx context.Context) error { return t.replayRecords(ctx, false) }

// replayDeferredClaims removes or makes visible the records with a deferred claim, once the partition of the earlier copy answers.
func (t *term) replayDeferredClaims(ctx context.Context) error {
	if t.Entries.GetCounts().DeferredClaims == 0 {
		return nil
	}
	return t.replayRecords(ctx, true)
}

func (t *term) replayRecords(ctx context.Context, isClaimDeferred bool) error {
	var group errgroup.Group
	group.SetLimit(replayConcurrency)
	for entry := range t.Entries.Entries(metastore.TierWriter, metastore.TierWriter) {
		for item, record := range entry.LiveQuarantined {
			if record.IsClaimDeferred() != isClaimDeferred || record.IsWithheld() {
				continue
			}
			group.Go(func() error {
				if err := t.replayRecord(ctx, entry, item, record); err != nil {
					return fmt.Errorf("replay offset %d of partition %d: %w", record.QueueOffset, record.Partition, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

func (t *term) replayRecord(ctx context.Context, entry metastore.Entry, item int, record *metastore.QuarantinedRecord) error {
	compactors := t.listAvailableCompactors()
	if len(compactors) == 0 {
		return errors.New("no compactor is available")
	}
	replay := &compactorclient.Replay{Pack: objstore.Object{Name: entry.Object, Locations: entry.Locations}, Record: *record}
	encoded, err := replay.ReadRecord(ctx, t.Objects)
	if err != nil {
		return err
	}
	// A record has no tenant if its writer could not read the header, and so claimed nothing.
	if pointer := payload.DecodePointer(encoded); pointer != nil || record.IsClaimDeferred() || record.IsWithheld() || record.Tenant.IsZero() {
		queued := &payload.QueuedPointer{Pointer: pointer, Partition: record.Partition, QueueOffset: record.QueueOffset, Data: encoded}
		if replay.Data, err = t.claimRecord(ctx, queued); err != nil {
			return err
		}
		if len(replay.Data) == 0 {
			return t.replaceQuarantined(ctx, entry, item, nil)
		}
	}
	result, err := t.Compactors.ReplayRecord(ctx, compactors[rand.IntN(len(compactors))].URL, replay)
	if err != nil {
		return err
	}
	return t.replaceQuarantined(ctx, entry, item, result.Pack)
}

// replaceQuarantined removes a quarantined record, and adds pack unless that is nil.
func (t *term) replaceQuarantined(ctx context.Context, entry metastore.Entry, item int, pack *metastore.Pack) error {
	return t.swapper.commit(ctx, func(builder *swapBuilder) error {
		if builder.removeItem(entry.Object, item) && pack != nil {
			builder.staged[pack.Object] = &stagedEntry{Entry: metastore.Entry{Pack: pack}, isAdded: true}
		}
		return nil
	})
}
