package compactor

import (
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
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
	outputs, header, err := encodeRecord(record)
	if err != nil {
		return nil, err
	}
	if !replay.Record.Tenant.IsZero() && header.Tenant != replay.Record.Tenant {
		return nil, fmt.Errorf("record belongs to tenant %s: expected %s", header.Tenant, replay.Record.Tenant)
	}
	upload := &Upload{Pack: &packmeta.Pack{Tier: packmeta.TierWriter}}
	for _, output := range outputs {
		upload.addOutput(output)
	}
	packs, err := e.uploadPacks(ctx, []*Upload{upload})
	if err != nil {
		return nil, err
	}
	return &compactorclient.ReplayResult{Pack: packs[0], RequestID: header.RequestID}, nil
}

func encodeRecord(payload []byte) (outputs []Output, header batch.Header, err error) {
	defer recoverAsError(&err)
	var record batch.Record
	if err := record.Decode(payload); err != nil {
		return nil, header, err
	}
	var requestIDs segment.RequestIDSet
	requestIDs.AddRequest(&record.Header)
	data, infos, err := new(segment.Writer).AppendRequests(nil, 1, func(int) (*batch.Batch, int64, error) { return &record.Batch, record.ReceiptTime, nil }, &requestIDs)
	if err == nil && len(infos) == 0 {
		err = segment.ErrNoRows
	}
	for _, info := range infos {
		outputs = append(outputs, newOutput(packmeta.Segment{Tenant: record.Tenant, Table: record.Table}, packmeta.TierWriter, info, [][]byte{data[:info.Size]}))
		data = data[info.Size:]
	}
	return outputs, record.Header, err
}
