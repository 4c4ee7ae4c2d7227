package queue

import "github.com/zorvane/zorvane/internal/platform/rpc"

// ReadPrefix reads a known prefix of a claims partition from one member, without a quorum. The member's disk may be old, and it need not
// know that the records are committed: the chained checksum of the prefix's end identifies them. The call fails unless the member's
// log has that position or is trimmed past it.
var ReadPrefix = rpc.Procedure[PrefixRequest, PrefixRecords]("queue/ReadPrefix")

// PrefixRequest asks for the untrimmed records from FromOffset up to End.
type PrefixRequest struct {
	Partition  uint32
	FromOffset uint64
	End        Position
	// MaxBytes limits the payloads, except that the first record is always returned.
	MaxBytes int64
}

// PrefixRecords holds consecutive records that end at NextOffset.
type PrefixRecords struct {
	Payloads   [][]byte
	NextOffset uint64
}
