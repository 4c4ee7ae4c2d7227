package writer

import (
	"context"
	"fmt"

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
	records := []record{{Header: header, location: location, payload: data, isPointer: queued.Pointer != nil}}
	if queued.Pointer != nil { // Its header was unreadable at its commit, so its key is not checked yet.
		if err := w.withholdRevokedRecords(ctx, records); err != nil {
			return nil, err
		} else if records[0].err != nil {
			return nil, payload.ErrKeyRevoked
		}
	}
	winners, err := w.claimQuarantined(ctx, claimScope{isLate: queued.IsLate, Scope: dedupclient.Scope{IsExclusive: queued.IsExclusive}}, records)
	if err != nil || len(winners) == 0 {
		return nil, err
	}
	r := &winners[0]
	if r.needsExclusiveReplay {
		return nil, payload.ErrWinnerUnreadable
	}
	if r.err != nil || !r.hasContent() {
		return nil, r.err
	}
	return &r.payload, nil
}

// claimBatch serves [payload.ClaimBatch].
func (w *writer) claimBatch(ctx context.Context, request *payload.RecordBatch) (*[]payload.ClaimResult, error) {
	records, results := make([]record, len(request.Records)), make([]payload.ClaimResult, len(request.Records))
	indexes := make(map[dedupclient.Location]int, len(records))
	for index, queued := range request.Records {
		r := record{location: dedupclient.Location{Partition: queued.Partition, Offset: queued.QueueOffset}, payload: queued.Data}
		if _, exists := indexes[r.location]; exists {
			return nil, fmt.Errorf("the batch has offset %d of partition %d twice", queued.QueueOffset, queued.Partition)
		}
		r.Header, r.err = batch.DecodeHeader(queued.Data)
		records[index], indexes[r.location], results[index].IsDecided = r, index, true
	}
	winners, err := w.claimQuarantined(ctx, claimScope{isLate: request.IsLate}, records)
	if err != nil {
		return nil, err
	}
	for _, r := range winners {
		result := &results[indexes[r.location]]
		if result.IsDecided = r.err == nil; result.IsDecided && r.hasContent() {
			result.Data = r.payload
		}
	}
	return &results, nil
}

// claimQuarantined takes records through the claims and lookups of a cycle, and returns those that are not dropped. It uses only
// isLate and IsExclusive of scope.
func (w *writer) claimQuarantined(ctx context.Context, scope claimScope, records []record) ([]record, error) {
	scope.IsReplay, scope.timeout, scope.duplicates = true, maxLookupDuration, duplicateCounts{}
	winners, err := w.selectWinners(ctx, &scope, records)
	if err == nil {
		winners, err = w.dropStoredCopies(ctx, &scope, winners)
	}
	if err == nil {
		err = w.dropDuplicateEvents(ctx, &scope, winners)
	}
	return winners, err
}

// hasContent reports whether r has rows or a request ID to store.
func (r *record) hasContent() bool {
	_, isIDStored := r.GetRequestTimes()
	return r.RowCount > 0 || isIDStored
}
