package replica

import (
	"maps"

	"github.com/zorvane/zorvane/internal/queue"
)

// maxTailTenants keeps a queue.Tail within one frame.
const maxTailTenants = 1 << 16

// tailIndex is the source of a queue.Tail.
//
// Invariants:
//  1. tenantEnds covers every untrimmed record from attributedOffset on.
//  2. On a leader that has applied an entry of its term, no member has served a record from readOffset on. Only a leader serves
//     the reads of an unsealed partition, and only up to the entries of its own term.
type tailIndex struct {
	tenantEnds                   map[uint64]uint64
	attributedOffset, readOffset uint64
}

// updateTail follows the application of c.
func (r *recordIndex) updateTail(c command) {
	switch c.kind {
	case commandRecord, commandLastFragment, commandPointer:
		if c.tenantHash == 0 || len(r.tail.tenantEnds) == maxTailTenants {
			r.tail.tenantEnds, r.tail.attributedOffset = nil, r.getEndOffset()
			return
		}
		if r.tail.tenantEnds == nil {
			r.tail.tenantEnds = map[uint64]uint64{}
		}
		r.tail.tenantEnds[c.tenantHash] = r.getEndOffset()
	case commandTrim:
		maps.DeleteFunc(r.tail.tenantEnds, func(_, offset uint64) bool { return offset <= r.trimOffset })
	case commandNoop:
		r.tail.readOffset = r.getEndOffset()
	default:
	}
}

func (r *recordIndex) getTail() queue.Tail {
	tail := queue.Tail{AttributedCount: r.getEndOffset() - r.tail.attributedOffset}
	if !r.isSealed() {
		tail.UnreadCount = r.getEndOffset() - r.tail.readOffset
	}
	for tenantHash, offset := range r.tail.tenantEnds {
		tail.TenantEnds = append(tail.TenantEnds, queue.TenantEnd{TenantHash: tenantHash, Offset: offset})
	}
	return tail
}
