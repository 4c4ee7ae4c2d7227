package metering

import (
	"context"
	"errors"
	"time"

	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// retention is how long a usage object is kept, in cluster time. Any 13 months have at most 397 days.
const retention = 400 * 24 * time.Hour

const hoursPerDay = 24

// CompactUsage merges the objects of each UTC day that has ended into one, and deletes those past retention. It leaves the head to
// [Recorder.UpdateUsage]. Its calls must not overlap.
func (r *Recorder) CompactUsage(ctx context.Context) error {
	entries := r.Entries.ListUsageEntries()
	head, expiredRevision := packmeta.FindUsageHead(entries), r.GetTime().FindRevisionOlderThan(retention)
	var expired []packmeta.Entry
	entriesByDay := map[int64][]packmeta.Entry{}
	for _, entry := range entries {
		switch day := entry.Usage.Hour / hoursPerDay; {
		case entry.Object != head.Object && entry.Revision <= expiredRevision:
			expired = append(expired, entry)
		case day != head.Usage.Hour/hoursPerDay:
			entriesByDay[day] = append(entriesByDay[day], entry)
		}
	}
	err := swap.CommitEach(ctx, r.Swapper, expired, func(builder *swap.Builder, entry packmeta.Entry) { builder.RemoveItem(entry.Object, 0) })
	for _, inputs := range entriesByDay {
		if len(inputs) > 1 {
			err = errors.Join(err, r.mergeObjects(ctx, inputs))
		}
	}
	return err
}

func (r *Recorder) mergeObjects(ctx context.Context, inputs []packmeta.Entry) error {
	var encoder usage.Encoder
	if err := (usage.Reader{Store: r.Objects, Flow: objstore.MaintenanceFlow}).VisitAll(ctx, inputs, func(series usage.Series) error {
		encoder.AddSeries(series)
		return nil
	}); err != nil {
		return err
	}
	merged := *packmeta.FindUsageHead(inputs).Usage
	merged.QueryCursors = nil
	return r.storeObject(ctx, encoder.BuildPack(merged), encoder.Data, inputs, func() bool { return true })
}
