package exec

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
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
	// MaxWorkspaceSize is the capacity above which a workspace is left to the garbage collector. It bounds the memory that
	// a call holds beyond what its Budget is charged.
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
}

// yieldIfDue reads the clock, since the meter only estimates time.
func (r *runtime) yieldIfDue() {
	if time.Since(r.lastYield) >= yieldInterval {
		abortOnError(r.yield())
		r.lastYield = time.Now()
	}
}

// workspace holds the buffers of one Executor call. Workspaces are pooled across executors and tenants.
type workspace struct {
	*runtime
	// frameArena lives as long as a frame, and stepArena as long as one predicate, key or aggregate.
	frameArena, stepArena arena

	decoder segment.Decoder
	// fields holds the vectors of the current row group, which use the first usedBufferCount decodeBuffers.
	fields          map[string]loadedField
	decodeBuffers   []*segment.Vector
	usedBufferCount int
	visited         segment.Vector

	chunks, allChunks []segment.Chunk
	text, memberText  []byte
	cells             []cell
}

var smallWorkspaces, largeWorkspaces = sync.Pool{New: newWorkspace}, sync.Pool{New: newWorkspace}

func newWorkspace() any {
	w := &workspace{fields: map[string]loadedField{}, decoder: segment.Decoder{KeepNumberCodes: true}}
	w.decoder.SetBlockHook(func(byteCount int) { w.meter.Charge(byteCount) })
	return w
}

func selectPool(workspaceSize int) *sync.Pool {
	if workspaceSize > maxSmallWorkspaceSize {
		return &largeWorkspaces
	}
	return &smallWorkspaces
}

// run calls operation with a workspace that suits about expectedSize bytes, and returns the error with which it aborts.
func (r *runtime) run(expectedSize int, operation func(*workspace)) (err error) {
	if r.yield != nil {
		r.meter.Checkpoint = r.yieldIfDue // A scan that borrowed the executor has replaced it.
	}
	w, _ := selectPool(expectedSize).Get().(*workspace)
	w.runtime, w.frameArena.memory, w.stepArena.memory = r, &r.memory, &r.memory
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
		r.memory.releaseUnused()
		if w.runtime, w.frameArena.memory, w.stepArena.memory = nil, nil, nil; w.getCapacity() <= MaxWorkspaceSize {
			selectPool(max(expectedSize, w.getCapacity())).Put(w)
		}
	}()
	operation(w)
	return nil
}

func (w *workspace) getCapacity() int {
	capacity := w.frameArena.getCapacity() + w.stepArena.getCapacity() + cap(w.text) + cap(w.memberText) + cap(w.cells)*getSize[cell]() + cap(w.visited.Dictionary.Data)
	for _, buffer := range w.decodeBuffers {
		capacity += cap(buffer.Dictionary.Data) + 4*(cap(buffer.Codes)+cap(buffer.Rows)) + 8*(cap(buffer.Ints)+cap(buffer.Floats))
	}
	return capacity
}

// releaseArenas ends the current frame.
func (w *workspace) releaseArenas() {
	w.frameArena.releaseTo(arenaMark{})
	w.stepArena.releaseTo(arenaMark{})
	clear(w.fields)
	w.usedBufferCount = 0
}

func (w *workspace) acquireDecodeBuffer() *segment.Vector {
	if w.usedBufferCount++; w.usedBufferCount > len(w.decodeBuffers) {
		w.decodeBuffers = append(w.decodeBuffers, new(segment.Vector))
	}
	return w.decodeBuffers[w.usedBufferCount-1]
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
