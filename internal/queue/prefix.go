package queue

import (
	"cmp"

	"github.com/zorvane/zorvane/internal/platform/rpc"
)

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

// ReadLogEnd returns the end of one member's log of a claims partition, without a quorum. It fails if the member has lost its disk.
var ReadLogEnd = rpc.Procedure[uint32, LogEnd]("queue/ReadLogEnd")

// LogEnd follows the last record of a member's log, which need not be committed.
type LogEnd struct {
	Position
	// Term is that of the last entry.
	Term uint64
}

// Compare orders logs as an election does. So the greater of two members' logs has every committed record.
func (e LogEnd) Compare(other LogEnd) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Offset, other.Offset))
}
