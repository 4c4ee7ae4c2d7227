package payload

import (
	"context"
	"strings"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// ClaimRecord has a writer read the record of a quarantined pointer, and claim its request and events. It returns a record of the
// events that won, or nothing. It can be repeated.
var ClaimRecord = rpc.Procedure[QueuedPointer, []byte]("payload/ClaimRecord")

// ClaimBatch is [ClaimRecord] for several records, which are claimed and looked up together as in a writer's cycle. Its result is
// parallel to them. It requires cluster version 3.
var ClaimBatch = rpc.Procedure[RecordBatch, []ClaimResult]("payload/ClaimBatch")

// RecordBatch holds quarantined records that are no pointers, and have distinct positions in the queue.
type RecordBatch struct {
	Records []QueuedRecord
	// IsLate is that of a [QueuedPointer].
	IsLate bool
}

// QueuedRecord is a record with its position in the queue.
type QueuedRecord struct {
	Partition   uint32
	QueueOffset uint64
	Data        []byte
}

// ClaimResult is the outcome of one record of a [RecordBatch].
type ClaimResult struct {
	// IsDecided is false if the record must stay quarantined. [ClaimRecord] reports the cause.
	IsDecided bool
	// Data is a record of the events that won. It is empty if nothing is left to store.
	Data []byte
}

// ErrWinnerUnreadable is the result of [ClaimRecord] for a record that needs IsExclusive, because it has lost a claim to an unreadable pointer.
var ErrWinnerUnreadable = apierror.New(apierror.Unavailable, "winner_unreadable", "an earlier copy is a pointer whose payload is unreadable")

// ErrKeyRevoked is the result of [ClaimRecord] for a pointer whose record must be withheld. It has claimed nothing.
var ErrKeyRevoked = apierror.New(apierror.Unavailable, "record_withheld", "the payload was sent after the revocation of its API key")

// IsUnreadableReason reports whether reason is that of a record that is quarantined as a pointer.
func IsUnreadableReason(reason string) bool { return strings.HasPrefix(reason, ErrUnreadable.Error()) }

// QueuedPointer is a pointer with its position in the queue. Only that position may claim its record: a writer may have done so
// and crashed before the record became unreadable.
type QueuedPointer struct {
	Pointer     *Pointer
	Partition   uint32
	QueueOffset uint64
	// Data is the record itself if Pointer is nil.
	Data []byte
	// IsLate means that claims have expired without regard to the record, so it is also compared with the stored requests and events.
	IsLate bool
	// IsExclusive promises that no other exclusive replay of the tenant stores rows between the call and the swap of its result. The
	// claims of unreadable pointers are then disregarded, and the record is compared as a late one is.
	IsExclusive bool
}

// ReadRecord returns the record that Pointer names, or Data.
func (q *QueuedPointer) ReadRecord(ctx context.Context, objects *objstore.Store) ([]byte, error) {
	if q.Pointer == nil {
		return q.Data, nil
	}
	return q.Pointer.ReadRecord(ctx, objects)
}
