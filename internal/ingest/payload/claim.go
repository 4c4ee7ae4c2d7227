package payload

import (
	"context"

	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// ClaimRecord has a writer read the record of a quarantined pointer, and claim its request and events. It returns a record of the
// events that won, or nothing. It can be repeated.
var ClaimRecord = rpc.Procedure[QueuedPointer, []byte]("payload/ClaimRecord")

// QueuedPointer is a pointer with its position in the queue. Only that position may claim its record: a writer may have done so
// and crashed before the record became unreadable.
type QueuedPointer struct {
	Pointer     *Pointer
	Partition   uint32
	QueueOffset uint64
	// Data is the record itself if Pointer is nil.
	Data []byte
}

// ReadRecord returns the record that Pointer names, or Data.
func (q *QueuedPointer) ReadRecord(ctx context.Context, objects *objstore.Store) ([]byte, error) {
	if q.Pointer == nil {
		return q.Data, nil
	}
	return q.Pointer.ReadRecord(ctx, objects)
}
