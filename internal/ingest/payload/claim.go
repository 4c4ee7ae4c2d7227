package payload

import "github.com/zorvane/zorvane/internal/platform/rpc"

// ClaimRecord has a writer read the record of a quarantined pointer, and claim its request and events. It returns a record of the
// events that won, or nothing. It can be repeated.
var ClaimRecord = rpc.Procedure[QueuedPointer, []byte]("payload/ClaimRecord")

// QueuedPointer is a pointer with its position in the queue. Only that position may claim its record: a writer may have done so
// and crashed before the record became unreadable, after which every other copy loses.
type QueuedPointer struct {
	Pointer     *Pointer
	Partition   uint32
	QueueOffset uint64
}
