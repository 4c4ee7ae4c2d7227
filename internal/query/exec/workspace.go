package exec

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/segment"
)

const (
	yieldInterval = time.Millisecond
	// maxSmallWorkspaceSize separates the two pools of workspaces. A budget is charged only for what is in use, so a small
	// operation, of which thousands may wait for reads, must not hold the spare capacity that a large one left.
	maxSmallWorkspaceSize = 1 << 20
	// MaxWorkspaceSize is the capacity above which a workspace or a scratch is left to the garbage collector. It bounds the memory
	// that a waiting call holds beyond what its Budget is charged. One that computes may hold twice as much.
	MaxWorkspaceSize = 32 << 20
	// workspaceBytesPerRow estimates the workspace of a scan.
	workspaceBytesPerRow = 100
)

// abortion carries an error from deep inside a loop, a sort or a regular
// expression to the Executor method, which recovers it. It never leaves the package.
type abortion struct{ err error }

func abortOnError(err error) {
	if err != nil {
		panic(abortion{err})
	}
}

// runtime is the accounting of one executor: all its work goes through meter, and all its memory through memory.
type runtime struct {
	meter  function.Meter
	memory account
	yield  func() error
	// prefetchSum keeps the compiler from removing loads that only fill the cache.
	prefetchSum uint64
	lastYield   time.Time
	spillLimits spillLimits
	// isSourceVerified is Options.IsSourceVerified.
	isSourceVerified bool
}

// yieldIfDue reads the clock, since the meter only estimates time.
func (r *runtime) yieldIfDue() {
	if time.Since(r.lastYield) >= yieldInterval {
		abortOnError(r.yield())
		r.lastYield = time.Now()
	}
}

// workspace holds the buffers of one Executor call. Workspaces and their scratch are pooled across executors and tenants.
type workspace struct {
	*runtime
	*scratch
	// expectedSize selects the pools.
	expectedSize int
	// frameArena lives as long as a frame.
	frameArena arena
	// fields holds the vectors of the current row group, which use usedBuffers.
	fields            map[string]loadedField
	usedBuffers       []*segment.Vector
	chunks, allChunks []segment.Chunk
}

// scratch holds the buffers that a scan does not need while it waits for a read or for a table. Many more scans wait than
// compute, so sharing these keeps them few, and likely to be in the processor's cache.
type scratch struct {
	// owner is the workspace that uses the scratch, or nil.
	owner *workspace
	// stepArena lives as long as one predicate, key or aggregate.
	stepArena        arena
	decoder          segment.Decoder
	spareBuffers     []*segment.Vector
	visited          segment.Vector
	text, memberText []byte
	cells            []cell
}

// sizedPool keeps small and large items apart.
type sizedPool[T any] struct {
	small, large sync.Pool
	create       func() *T
}

func (p *sizedPool[T]) selectPool(size int) *sync.Pool {
	if size > maxSmallWorkspaceSize {
		return &p.large
	}
	return &p.small
}

func (p *sizedPool[T]) get(expectedSize int) *T {
	if item, isPooled := p.selectPool(expectedSize).Get().(*T); isPooled {
		return item
	}
	return p.create()
}

func (p *sizedPool[T]) put(item *T, expectedSize, capacity int) {
	if capacity <= MaxWorkspaceSize {
		p.selectPool(max(expectedSize, capacity)).Put(item)
	}
}

var (
	workspaces = sizedPool[workspace]{create: func() *workspace { return &workspace{fields: map[string]loadedField{}} }}
	scratches  = sizedPool[scratch]{create: func() *scratch {
		s := &scratch{decoder: segment.Decoder{KeepNumberCodes: true}}
		s.decoder.SetBlockHook(func(byteCount int) { s.owner.meter.Charge(byteCount) })
		return s
	}}
)

func (w *workspace) acquireScratch() {
	w.scratch = scratches.get(w.expectedSize)
	w.owner, w.stepArena.memory, w.decoder.IsInputVerified = w, &w.memory, w.isSourceVerified
}

// releaseScratch frees the step arena.
func (w *workspace) releaseScratch() {
	w.stepArena.releaseTo(arenaMark{})
	w.owner, w.stepArena.memory = nil, nil
	scratches.put(w.scratch, w.expectedSize, w.computeCapacity())
	w.scratch = nil
}

// waitWithoutScratch calls wait, which may not use the scratch. It frees the step arena.
func (w *workspace) waitWithoutScratch(wait func()) {
	w.releaseScratch()
	defer w.acquireScratch()
	wait()
}

// run calls operation with a workspace that suits about expectedSize bytes, and returns the error with which it aborts.
func (r *runtime) run(expectedSize int, operation func(*workspace)) (err error) {
	if r.yield != nil {
		r.meter.Checkpoint = r.yieldIfDue // A scan that borrowed the executor has replaced it.
	}
	w := workspaces.get(expectedSize)
	w.runtime, w.frameArena.memory, w.expectedSize = r, &r.memory, expectedSize
	w.acquireScratch()
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case abortion:
			err = recovered.err
		default:
			// A defect fails one query, not every tenant's. The workspace may be inconsistent, so it is dropped.
			slog.Error("query engine panicked", "panic", recovered, "stack", string(debug.Stack()))
			err = fmt.Errorf("query engine panicked: %v", recovered)
			return
		}
		w.releaseArenas()
		w.releaseScratch()
		r.memory.releaseUnused()
		w.runtime, w.frameArena.memory = nil, nil
		workspaces.put(w, expectedSize, w.frameArena.getCapacity())
	}()
	operation(w)
	return nil
}

func (s *scratch) computeCapacity() int {
	capacity := s.stepArena.getCapacity() + cap(s.text) + cap(s.memberText) + cap(s.cells)*getSize[cell]() + cap(s.visited.Dictionary.Data)
	for _, buffer := range s.spareBuffers {
		capacity += cap(buffer.Dictionary.Data) + 4*(cap(buffer.Codes)+cap(buffer.Rows)) + 8*(cap(buffer.Ints)+cap(buffer.Floats))
	}
	return capacity
}

// releaseArenas ends the current frame.
func (w *workspace) releaseArenas() {
	w.frameArena.releaseTo(arenaMark{})
	w.stepArena.releaseTo(arenaMark{})
	clear(w.fields)
	// The reversal gives each column of the next row group the buffer that has its size.
	slices.Reverse(w.usedBuffers)
	w.spareBuffers = append(w.spareBuffers, w.usedBuffers...)
	w.usedBuffers = truncateSlice(w.usedBuffers, 0)
}

func (w *workspace) acquireDecodeBuffer() *segment.Vector {
	if len(w.spareBuffers) == 0 {
		w.spareBuffers = append(w.spareBuffers, new(segment.Vector))
	}
	last := len(w.spareBuffers) - 1
	w.usedBuffers = append(w.usedBuffers, w.spareBuffers[last])
	w.spareBuffers = truncateSlice(w.spareBuffers, last)
	return w.usedBuffers[len(w.usedBuffers)-1]
}

// readRanges charges the bytes to the frame before it reads them.
func (w *workspace) readRanges(ctx context.Context, source Source, ranges []segment.Range, stats *Stats) [][]byte {
	size := sumSizes(ranges)
	w.frameArena.charge(int(size))
	contents, err := source.ReadRanges(ctx, ranges)
	abortOnError(err)
	for index, location := range ranges {
		if index >= len(contents) || int64(len(contents[index])) != location.Size {
			abortOnError(fmt.Errorf("%w: short read of %d bytes at offset %d", segment.ErrCorrupt, location.Size, location.Offset))
		}
	}
	stats.BytesRead += size
	return contents[:len(ranges)]
}
