package writer

import (
	"context"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// claimRecord serves [payload.ClaimRecord].
func (w *writer) claimRecord(ctx context.Context, queued *payload.QueuedPointer) (*[]byte, error) {
	data, err := queued.ReadRecord(ctx, w.Objects)
	if err != nil {
		return nil, err
	}
	header, err := batch.DecodeHeader(data)
	if err != nil {
		return nil, err
	}
	scope := &claimScope{
		hasTaken: func(dedupclient.Location) bool { return false }, timeout: maxLookupDuration, duplicates: duplicateCounts{},
		isLate: queued.IsLate, isExclusive: queued.IsExclusive,
	}
	location := dedupclient.Location{Partition: queued.Partition, Offset: queued.QueueOffset}
	winners, err := w.selectWinners(ctx, scope, []record{{Header: header, location: location, payload: data, isPointer: queued.Pointer != nil}})
	if err == nil {
		winners, err = w.dropStoredCopies(ctx, scope, winners)
	}
	if err == nil {
		err = w.dropDuplicateEvents(ctx, scope, winners)
	}
	if err != nil || len(winners) == 0 {
		return nil, err
	}
	r := &winners[0]
	if r.needsExclusiveReplay {
		return nil, payload.ErrWinnerUnreadable
	}
	if _, isIDStored := r.GetRequestTimes(); r.err != nil || r.RowCount == 0 && !isIDStored {
		return nil, r.err
	}
	return &r.payload, nil
}
