package compactor

import (
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// ReplayRecord uploads a writer's pack with the rows of the record. Like a job's packs, it is not committed yet.
func (e *Executor) ReplayRecord(ctx context.Context, replay *compactorclient.Replay) (*compactorclient.ReplayResult, error) {
	record, err := replay.ReadRecord(ctx, e.objects)
	if err != nil {
		return nil, err
	}
	outputs, header, err := encodeRecords(record)
	if err != nil {
		return nil, err
	}
	if !replay.Record.Tenant.IsZero() && header.Tenant != replay.Record.Tenant {
		return nil, fmt.Errorf("record belongs to tenant %s: expected %s", header.Tenant, replay.Record.Tenant)
	}
	result, err := e.uploadReplayed(ctx, outputs, replay.Deletions, record)
	if err == nil {
		result.RequestID = header.RequestID
	}
	return result, err
}

// ReplayBatch is [Executor.ReplayRecord] for several records of one stream.
func (e *Executor) ReplayBatch(ctx context.Context, replay *compactorclient.ReplayBatch) (*compactorclient.ReplayResult, error) {
	outputs, _, err := encodeRecords(replay.Records...)
	if err != nil {
		return nil, err
	}
	return e.uploadReplayed(ctx, outputs, replay.Deletions, replay.Records...)
}

// uploadReplayed uploads outputs, the files of the queue records in payloads, without the rows that match deletions.
func (e *Executor) uploadReplayed(ctx context.Context, outputs []Output, deletions catalogclient.Deletions, payloads ...[]byte) (*compactorclient.ReplayResult, error) {
	outputs, err := e.eraseReplayedRows(ctx, outputs, deletions)
	if err != nil || len(outputs) == 0 {
		return &compactorclient.ReplayResult{}, err
	}
	upload := &Upload{Pack: &packmeta.Pack{Tier: packmeta.TierWriter}}
	for _, output := range outputs {
		upload.addOutput(output)
	}
	for _, payload := range payloads {
		header, _ := batch.DecodeHeader(payload) // encodeRecords has decoded it.
		upload.AddIngestedBytes(0, header.GetIngestedBytes())
	}
	packs, err := e.uploadPacks(ctx, []*Upload{upload})
	if err != nil {
		return nil, err
	}
	return &compactorclient.ReplayResult{Pack: packs[0]}, nil
}

// encodeRecords returns the files of the queue records in payloads, and the header of the first. It fails unless all are of one stream.
func encodeRecords(payloads ...[]byte) (outputs []Output, first batch.Header, err error) {
	defer recoverAsError(&err)
	var requestIDs segment.RequestIDSet
	for index, payload := range payloads {
		header, err := batch.DecodeHeader(payload)
		if err != nil {
			return nil, first, err
		}
		if index == 0 {
			first = header
		} else if header.Tenant != first.Tenant || header.Table != first.Table {
			return nil, first, fmt.Errorf("record %d belongs to %s/%s: expected %s/%s", index, header.Tenant, header.Table, first.Tenant, first.Table)
		}
	}
	var record batch.Record
	data, infos, err := new(segment.Writer).AppendRequests(nil, len(payloads), func(index int) (*batch.Batch, int64, error) {
		if err := record.Decode(payloads[index]); err != nil {
			return nil, 0, err
		}
		return requestIDs.AddRecord(&record), record.ReceiptTime, nil
	}, &requestIDs)
	if err == nil && len(infos) == 0 {
		err = segment.ErrNoRows
	}
	for _, info := range infos {
		outputs = append(outputs, newOutput(packmeta.Segment{Tenant: first.Tenant, Table: first.Table}, packmeta.TierWriter, info, [][]byte{data[:info.Size]}))
		data = data[info.Size:]
	}
	return outputs, first, err
}
