package hedge

import "sync"

// trackedPartitionCount bounds the memory. Of two partitions whose IDs are equal modulo it, the last one used is tracked.
const trackedPartitionCount = 4096

// acknowledgedEnd is the offset after the last record that a partition has acknowledged to this gateway.
//
// Invariant: an append that starts after an acknowledgement gets a higher offset, unless the partition has lost that record.
type acknowledgedEnd struct {
	mutex     sync.Mutex
	partition uint32
	offset    uint64
}

func (e *acknowledgedEnd) getOffset(partition uint32) uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.partition != partition {
		return 0
	}
	return e.offset
}

// recordAppend returns the number of acknowledged records that are known to be lost. startOffset is the result of getOffset before the append.
func (e *acknowledgedEnd) recordAppend(partition uint32, startOffset, recordOffset uint64) (lostCount uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if recordOffset < startOffset && e.offset >= startOffset && e.partition == partition {
		lostCount = startOffset - recordOffset
	}
	if e.partition != partition || lostCount > 0 || recordOffset >= e.offset {
		e.partition, e.offset = partition, recordOffset+1
	}
	return lostCount
}
