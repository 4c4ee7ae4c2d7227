package compactor

import (
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/objstore"
	"github.com/zorvane/zorvane/internal/segment"
)

// Replay asks for a quarantined record to be encoded, as the writer failed to.
type Replay struct {
	Pack   objstore.Object
	Record metastore.QuarantinedRecord
}

// ReplayResult is a writer's pack with the rows of a replayed record, and the ID of the record's request.
type ReplayResult struct {
	Pack      *metastore.Pack
	RequestID batch.RequestID
}

// ReplayRecord uploads a writer's pack with the rows of the record. Like a job's packs, it is not committed yet.
func (e *Executor) ReplayRecord(ctx context.Context, replay *Replay) (*ReplayResult, error) {
	input := &loadedInput{
		Input: &Input{Offset: replay.Record.Offset, Size: replay.Record.Size, Checksum: replay.Record.Checksum},
		data:  make([]byte, replay.Record.Size),
	}
	if err := readIntactCopy(ctx, e.objects, replay.Pack, input); err != nil {
		return nil, err
	}
	output, requestID, err := encodeRecord(input.data)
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
	return &ReplayResult{Pack: packs[0], RequestID: requestID}, nil
}

func encodeRecord(payload []byte) (output Output, requestID batch.RequestID, err error) {
	defer recoverAsError(&err)
	var record batch.Record
	if err := record.Decode(payload); err != nil {
		return output, requestID, err
	}
	data, info, err := new(segment.Writer).AppendSegment(nil, &record.Batch)
	return newOutput(metastore.Segment{Tenant: record.Tenant, Table: record.Table}, metastore.TierWriter, info, [][]byte{data}), record.RequestID, err
}
