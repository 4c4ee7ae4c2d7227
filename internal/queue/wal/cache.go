package wal

import (
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

const (
	maxChunkBytes = 1 << 20
	minChunkCount = 16
	// reserveChunkCount free chunks are kept resident, for the appends that arrive until GrowCache has run.
	reserveChunkCount = 8
	// cacheShrinkInterval is the number of calls of Maintain for which a chunk must stay free to be returned to the kernel.
	cacheShrinkInterval = 256
)

// payloadCache holds recent payloads that will be read, because direct writes leave nothing in the page cache.
//
// Invariants:
//  1. addPayload writes only to resident memory. The first touch of a page can take 40 µs in a virtual machine, so only grow
//     does it. Without a free chunk, the oldest one is evicted.
//  2. The memory is outside the Go heap, where the collector would reserve as much again for garbage.
type payloadCache struct {
	memory     []byte
	chunkBytes int

	mutex sync.Mutex // guards the fields below and all chunks; never held while pages are faulted in
	// usedChunks is in ascending order of number, and the last one receives payloads.
	usedChunks []*cacheChunk
	lastNumber uint64
	// Only freeChunks are resident.
	freeChunks, absentChunks [][]byte
	// minFreeCount is the lowest length of freeChunks since the last shrink.
	minFreeCount int
}

type cacheChunk struct {
	number uint64
	data   []byte
	// payloadCount excludes the released payloads.
	payloadCount, readerCount int
}

func newPayloadCache(capacityBytes int64) (*payloadCache, error) {
	pageBytes := int64(os.Getpagesize())
	chunkBytes := max(min(capacityBytes/minChunkCount, maxChunkBytes)/pageBytes, 1) * pageBytes
	c := &payloadCache{chunkBytes: int(chunkBytes)}
	if capacityBytes < chunkBytes {
		return c, nil
	}
	var err error
	if c.memory, err = mapMemory(int(capacityBytes / chunkBytes * chunkBytes)); err != nil {
		return nil, err
	}
	c.absentChunks = slices.Collect(slices.Chunk(c.memory, c.chunkBytes))
	return c, nil
}

// mapMemory returns page-aligned memory that is not resident yet. Free it with unix.Munmap.
func mapMemory(size int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of memory: %w", size, err)
	}
	return memory, nil
}

func popLast(chunks *[][]byte) (chunk []byte) {
	if last := len(*chunks) - 1; last >= 0 {
		chunk, *chunks = (*chunks)[last], (*chunks)[:last]
	}
	return chunk
}

// addPayload returns the address of a copy of payload, or 0 if there is no room. Addresses are never reused.
func (c *payloadCache) addPayload(payload []byte) (address uint64) {
	if len(payload) == 0 || len(payload) > c.chunkBytes {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if count := len(c.usedChunks); count == 0 || len(c.usedChunks[count-1].data)+len(payload) > c.chunkBytes {
		if len(c.freeChunks) == 0 && count > 0 {
			c.usedChunks[0].payloadCount = 0
			c.freeUnusedChunkLocked(c.usedChunks[0])
		}
		data := popLast(&c.freeChunks)
		if data == nil {
			return 0
		}
		c.lastNumber++
		c.usedChunks = append(c.usedChunks, &cacheChunk{number: c.lastNumber, data: data[:0]})
		c.minFreeCount = min(c.minFreeCount, len(c.freeChunks))
	}
	chunk := c.usedChunks[len(c.usedChunks)-1]
	address = chunk.number*maxChunkBytes + uint64(len(chunk.data))
	chunk.data = append(chunk.data, payload...)
	chunk.payloadCount++
	return address
}

// findChunkLocked returns the index in usedChunks of the chunk that holds address.
func (c *payloadCache) findChunkLocked(address uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(c.usedChunks, address/maxChunkBytes, func(chunk *cacheChunk, number uint64) int { return int(chunk.number - number) })
}

func (c *payloadCache) freeUnusedChunkLocked(chunk *cacheChunk) {
	if chunk.payloadCount <= 0 && chunk.readerCount == 0 {
		index, _ := c.findChunkLocked(chunk.number * maxChunkBytes)
		c.usedChunks = slices.Delete(c.usedChunks, index, index+1)
		c.freeChunks = append(c.freeChunks, chunk.data[:c.chunkBytes])
	}
}

func (c *payloadCache) releasePayload(extent Extent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, exists := c.findChunkLocked(extent.cacheAddress); exists {
		c.usedChunks[index].payloadCount--
		c.freeUnusedChunkLocked(c.usedChunks[index])
	}
}

// copyPayload fills payload, and returns false if the extent is not cached.
func (c *payloadCache) copyPayload(payload []byte, extent Extent) bool {
	c.mutex.Lock()
	index, exists := c.findChunkLocked(extent.cacheAddress)
	if !exists {
		c.mutex.Unlock()
		return false
	}
	chunk := c.usedChunks[index]
	chunk.readerCount++
	source := chunk.data[extent.cacheAddress%maxChunkBytes:]
	c.mutex.Unlock()

	copy(payload, source)

	c.mutex.Lock()
	chunk.readerCount--
	c.freeUnusedChunkLocked(chunk)
	c.mutex.Unlock()
	return crc32c.Checksum(payload) == extent.Checksum
}

// ShouldGrowCache reports that GrowCache has work.
func (l *Log) ShouldGrowCache() bool {
	l.cache.mutex.Lock()
	defer l.cache.mutex.Unlock()
	return len(l.cache.freeChunks) < reserveChunkCount && len(l.cache.absentChunks) > 0
}

// GrowCache makes memory resident until the cache has its reserve or its capacity. Call it from one goroutine that may block.
func (l *Log) GrowCache() {
	for c := l.cache; l.ShouldGrowCache(); {
		c.mutex.Lock()
		data := popLast(&c.absentChunks)
		c.mutex.Unlock()
		populateMemory(data)
		c.mutex.Lock()
		c.freeChunks = append(c.freeChunks, data)
		c.mutex.Unlock()
	}
}

// shrink returns to the kernel the chunks, beyond the reserve, that were free ever since the previous call.
func (c *payloadCache) shrink() {
	c.mutex.Lock()
	surplus := slices.Clone(c.freeChunks[:max(c.minFreeCount-reserveChunkCount, 0)])
	c.freeChunks = slices.Delete(c.freeChunks, 0, len(surplus))
	c.minFreeCount = len(c.freeChunks)
	c.mutex.Unlock()
	for _, data := range surplus {
		_ = unix.Madvise(data, unix.MADV_DONTNEED) // After a failure, the chunk only stays resident.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.absentChunks = append(c.absentChunks, surplus...)
}

// getResidentBytes returns the memory that the cache uses.
func (c *payloadCache) getResidentBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(len(c.memory) - len(c.absentChunks)*c.chunkBytes)
}

func (c *payloadCache) close() error {
	if c.memory == nil {
		return nil
	}
	return unix.Munmap(c.memory)
}
