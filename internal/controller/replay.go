package controller

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/compactor"
	"github.com/zorvane/zorvane/internal/dedup"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/objstore"
)

// replayConcurrency overlaps the round trips of records, each of which takes an upload and a swap.
const replayConcurrency = 8

// replayQuarantined makes visible the quarantined records that a compactor can now encode, as after an upgrade. One
// swap adds the rows and removes the record, so they appear once.
func (t *term) replayQuarantined(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(replayConcurrency)
	for entry := range t.Entries.Entries(metastore.TierWriter, metastore.TierWriter) {
		for item, record := range entry.LiveQuarantined {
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
	replay := &compactor.Replay{Pack: objstore.Object{Name: entry.Object, Locations: entry.Locations}, Record: *record}
	result, err := t.Compactors.ReplayRecord(ctx, compactors[rand.IntN(len(compactors))].URL, replay)
	if err != nil {
		return err
	}
	// The writer claimed the request unless it could not read the header. A copy that loses is only removed.
	isWinner := true
	if record.Tenant.IsZero() {
		location := dedup.Location{Partition: record.Partition, Offset: record.QueueOffset}
		winners, err := t.Claimer.Claim(ctx, []dedup.Claim{{RequestID: result.RequestID, Location: location}})
		if err != nil {
			return err
		}
		isWinner = winners[0] == location
	}
	return t.swapper.commit(ctx, func(builder *swapBuilder) error {
		if builder.removeItem(entry.Object, item) && isWinner {
			builder.staged[result.Pack.Object] = &stagedEntry{Entry: metastore.Entry{Pack: result.Pack}, isAdded: true}
		}
		return nil
	})
}
