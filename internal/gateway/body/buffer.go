// Package body reads and decompresses request bodies in pooled buffers, within a memory budget that tenants share.
package body

import (
	"math/bits"
	"sync"

	"github.com/zorvane/zorvane/internal/platform/tuning"
)

const (
	minClassShift = 12
	maxClassShift = 27
)

// pools holds one pool per size class. Class n has a capacity of 17/16 * 2^(minClassShift+n) bytes, so that a body whose size
// is a power of two fits together with the byte that detects its end.
var pools [maxClassShift - minClassShift + 1]sync.Pool

// Buffer is a pooled byte slice.
type Buffer struct {
	Bytes []byte
}

// GetBuffer returns an empty buffer with at least the given capacity.
func GetBuffer(capacity int) *Buffer {
	class := getClass(capacity)
	if class >= len(pools) {
		return &Buffer{Bytes: make([]byte, 0, capacity)}
	}
	if buffer, ok := pools[class].Get().(*Buffer); ok {
		return buffer
	}
	memory := make([]byte, getClassCapacity(class))
	tuning.UseHugePages(memory)
	return &Buffer{Bytes: memory[:0]}
}

// Release returns b to its pool. b.Bytes may have been replaced by a larger slice. A nil b is ignored.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	class := getClass(cap(b.Bytes)+1) - 1
	if class >= 0 && class < len(pools) {
		b.Bytes = b.Bytes[:0]
		pools[class].Put(b)
	}
}

// getClass returns the smallest class whose capacity is at least capacity.
func getClass(capacity int) int {
	powerOfTwo := max((capacity*16+16)/17, 1<<minClassShift)
	return bits.Len(uint(powerOfTwo-1)) - minClassShift
}

func getClassCapacity(class int) int {
	return 17 << (minClassShift + class - 4)
}
