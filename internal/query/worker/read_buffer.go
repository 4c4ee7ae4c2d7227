package worker

import (
	"math/bits"
	"sync"
)

// A scan reads several times the size of the heap each minute. New buffers would be cleared, collected and often mapped again, so
// they are pooled in size classes, of which each power of two has classesPerDoubling (journal/scan-speed.md).
const (
	minPooledBits, maxPooledBits = 14, 23
	classBits                    = 2
	classesPerDoubling           = 1 << classBits
)

// readBufferPools has the buffers of each size class, as *[]byte.
var readBufferPools [(maxPooledBits - minPooledBits) * classesPerDoubling]sync.Pool

// findSizeClass returns the pool for buffers of size bytes and their capacity, or nil if they are not pooled.
func findSizeClass(size int) (pool *sync.Pool, capacity int) {
	if size <= 1<<minPooledBits || size > 1<<maxPooledBits {
		return nil, size
	}
	exponent := bits.Len(uint(size-1)) - 1
	stepCount := (size-1)>>(exponent-classBits) + 1
	return &readBufferPools[(exponent-minPooledBits-1)*classesPerDoubling+stepCount-1], stepCount << (exponent - classBits)
}

// allocateReadBuffer returns size bytes with arbitrary contents, which may be another tenant's.
func allocateReadBuffer(size int64) []byte {
	pool, capacity := findSizeClass(int(size))
	if pool != nil {
		if buffer, isPooled := pool.Get().(*[]byte); isPooled {
			return (*buffer)[:size]
		}
	}
	return make([]byte, size, capacity)
}

// releaseReadBuffer makes a result of allocateReadBuffer available to other reads. REQUIRES: nothing refers to any part of it.
func releaseReadBuffer(buffer []byte) {
	if pool, _ := findSizeClass(cap(buffer)); pool != nil {
		pool.Put(&buffer)
	}
}
