package compactorclient

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// Replay asks for a quarantined record to be encoded, as the writer failed to.
type Replay struct {
	Pack   objstore.Object
	Record packmeta.QuarantinedRecord
	// Data, unless it is empty, takes the place of the bytes in Pack, which are a pointer.
	Data []byte
	// Deletions has those that cover the record. Its rows that match one of its table are dropped.
	Deletions catalogclient.Deletions `cbor:",omitempty"`
}

// ReadRecord returns the record's bytes from an intact copy of its pack.
func (r *Replay) ReadRecord(ctx context.Context, objects *objstore.Store) ([]byte, error) {
	if len(r.Data) > 0 {
		return r.Data, nil
	}
	data := make([]byte, r.Record.Size)
	if err := objects.ReadIntactCopy(ctx, r.Pack, r.Record.Offset, data, r.Record.Checksum); err != nil {
		return nil, err
	}
	return data, nil
}

// ReplayBatch asks for queue records of one stream to be encoded as one file.
type ReplayBatch struct {
	Records [][]byte
	// Deletions is as in [Replay].
	Deletions catalogclient.Deletions `cbor:",omitempty"`
}

// ReplayResult is a writer's pack with the rows of the replayed records. Only that of a [Replay] has the ID of the record's request.
type ReplayResult struct {
	// Pack is nil if deletions have left nothing to store.
	Pack *packmeta.Pack
	// RequestID selects the unreadable pointers that the swap of an exclusive replay removes.
	RequestID batch.RequestID
}
