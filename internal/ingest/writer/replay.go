package writer

import (
	"context"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// listUnreadablePointers returns the locations of the records that are quarantined as pointers.
func listUnreadablePointers(records []record) (locations []dedupclient.Location) {
	for index := range records {
		if r := &records[index]; r.err != nil && payload.DecodePointer(r.payload) != nil {
			locations = append(locations, r.location)
		}
	}
	return locations
}

// claimRecord serves [payload.ClaimRecord].
func (w *writer) claimRecord(ctx context.Context, queued *payload.QueuedPointer) (*[]byte, error) {
	location := dedupclient.Location{Partition: queued.Partition, Offset: queued.QueueOffset}
	if queued.Pointer != nil { // The writer that committed it may have stopped before it logged the marker.
		if err := dedupclient.MarkUnreadable(ctx, w.Claimer, []dedupclient.Location{location}); err != nil {
			return nil, err
		}
		ctx = dedupclient.WithPointerReplay(ctx)
	}
	data, err := queued.ReadRecord(ctx, w.Objects)
	if err != nil {
		return nil, err
	}
	header, err := batch.DecodeHeader(data)
	if err != nil {
		return nil, err
	}
	winners, err := w.selectWinners(ctx, []record{{Header: header, location: location, payload: data}}, duplicateCounts{})
	if err == nil {
		err = w.dropDuplicateEvents(ctx, winners, duplicateCounts{})
	}
	if err != nil || len(winners) == 0 {
		return nil, err
	}
	if winners[0].err != nil || winners[0].RowCount == 0 {
		return nil, winners[0].err
	}
	return &winners[0].payload, nil
}
