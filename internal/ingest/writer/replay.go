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
	location := dedupclient.Location{Partition: queued.Partition, Offset: queued.QueueOffset}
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
