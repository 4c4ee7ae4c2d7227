package compactor

import (
	"slices"
	"sync"
	"time"
)

const (
	arenaBlockSize = 2 * maxReadSize
	// blockIdleTimeout is longer than the time between two rounds of jobs.
	blockIdleTimeout = 3 * time.Minute
)

// blockPool keeps the memory of finished jobs. The runtime would return it to the system between jobs, and the page faults of
// taking it again were up to a quarter of a compactor's CPU (journal/ingest-speed.md).
type blockPool struct {
	maxIdleCount int

	mutex sync.Mutex // guards idle
	// idle is a stack, so its bottom has been unused longest.
	idle []idleBlock
}

type idleBlock struct {
	data       []byte
	releasedAt time.Time
}

// takeBlock returns an empty slice with a capacity of arenaBlockSize.
func (p *blockPool) takeBlock() []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return make([]byte, 0, arenaBlockSize)
	}
	last := len(p.idle) - 1
	block := p.idle[last].data
	p.idle = slices.Delete(p.idle, last, last+1)
	return block
}

func (p *blockPool) releaseBlocks(blocks [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, block := range blocks[:min(len(blocks), p.maxIdleCount-len(p.idle))] {
		p.idle = append(p.idle, idleBlock{block[:0], time.Now()})
	}
	time.AfterFunc(blockIdleTimeout, p.dropIdleBlocks)
}

func (p *blockPool) dropIdleBlocks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(block idleBlock) bool { return time.Since(block.releasedAt) >= blockIdleTimeout })
}

// arena allocates the inputs and outputs of one job. It is safe for concurrent use. A nil arena allocates from the heap.
//
// Invariant: a buffer starts with the bytes of earlier jobs, and so of other tenants. Only bytes that were written to it are
// uploaded: an output's, or those of an input whose checksum matches.
type arena struct {
	pool *blockPool

	mutex  sync.Mutex // guards blocks
	blocks [][]byte
}

// allocateBuffer returns size bytes of unspecified content, which are valid until release.
func (a *arena) allocateBuffer(size int) []byte {
	if a == nil || size > arenaBlockSize {
		return make([]byte, size)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index := slices.IndexFunc(a.blocks, func(block []byte) bool { return len(block)+size <= cap(block) })
	if index < 0 {
		index, a.blocks = len(a.blocks), append(a.blocks, a.pool.takeBlock())
	}
	start := len(a.blocks[index])
	a.blocks[index] = a.blocks[index][:start+size]
	return a.blocks[index][start : start+size : start+size]
}

func (a *arena) release() { a.pool.releaseBlocks(a.blocks) }

// arenaWriter collects what is written to it in parts.
type arenaWriter struct {
	memory *arena
	parts  [][]byte
}

// Write implements io.Writer.
func (w *arenaWriter) Write(data []byte) (int, error) {
	for source := range slices.Chunk(data, maxReadSize) {
		part := w.memory.allocateBuffer(len(source))
		copy(part, source)
		w.parts = append(w.parts, part)
	}
	return len(data), nil
}
