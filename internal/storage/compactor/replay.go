package compactor

import (
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// ReplayRecord uploads a writer's pack with the rows of the record. Like a job's packs, it is not committed yet.
func (e *Executor) ReplayRecord(ctx context.Context, replay *compactorclient.Replay) (*compactorclient.ReplayResult, error) {
	record, err := replay.ReadRecord(ctx, e.objects)
	if err != nil {
		return nil, err
	}
	output, requestID, err := encodeRecord(record)
	if err != nil {
		return nil, err
	}
	if !replay.Record.Tenant.IsZero() && output.Tenant != replay.Record.Tenant {
		return nil, fmt.Errorf("record belongs to tenant %s: expected %s", output.Tenant, replay.Record.Tenant)
	}
	packs, err := e.uploadPacks(ctx, LayOutPacks([]Output{output}))
	if err != nil {
		return nil, err
	}
	return &compactorclient.ReplayResult{Pack: packs[0], RequestID: requestID}, nil
}

func encodeRecord(payload []byte) (output Output, requestID batch.RequestID, err error) {
	defer recoverAsError(&err)
	var record batch.Record
	if err := record.Decode(payload); err != nil {
		return output, requestID, err
	}
	data, info, err := new(segment.Writer).AppendSegmentFunc(nil, 1, func(int) (*batch.Batch, int64, error) { return &record.Batch, record.ReceiptTime, nil })
	return newOutput(metastore.Segment{Tenant: record.Tenant, Table: record.Table}, metastore.TierWriter, info, [][]byte{data}), record.RequestID, err
}
