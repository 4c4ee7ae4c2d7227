package vector

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const (
	yieldInterval = time.Millisecond
	// maxSmallWorkspaceSize separates the two pools of each kind of storage. A budget is charged only for what is in use, so a small
	// operation, of which thousands may wait for reads, must not hold the spare capacity that a large one left.
	maxSmallWorkspaceSize = 1 << 20
	// MaxWorkspaceSize is the capacity above which a frame arena is left to the garbage collector. It bounds the memory that a
	// waiting call holds beyond what its Budget is charged. One that computes also holds a scratch, of up to maxScratchSize.
	MaxWorkspaceSize = 8 << 20
	maxScratchSize   = 32 << 20
	// WorkspaceBytesPerRow estimates the workspace of a scan.
	WorkspaceBytesPerRow = 100
)

// abortion carries an error from deep inside a loop, a sort or a regular
// expression to [Runtime.Run], which recovers it.
type abortion struct{ err error }

// AbortOnError makes the enclosing [Runtime.Run] return err, unless err is nil.
func AbortOnError(err error) {
	if err != nil {
		panic(abortion{err})
	}
}

// Runtime is the accounting of one executor: all its work goes through meter, and all its memory through memory.
type Runtime struct {
	Meter  function.Meter
	Memory account
	yield  func() error
	// prefetchSum keeps the compiler from removing loads that only fill the cache.
	prefetchSum uint64
	lastYield   time.Time
	// isSourceVerified is exec.Options.IsSourceVerified.
	isSourceVerified bool
}

// Init applies the fields of exec.Options that have the names of its parameters.
func (r *Runtime) Init(budget Budget, yield func() error, isSourceVerified bool) {
	r.Memory.budget, r.yield, r.lastYield, r.isSourceVerified = budget, yield, time.Now(), isSourceVerified
}

// yieldIfDue reads the clock, since the meter only estimates time.
func (r *Runtime) yieldIfDue() {
	if time.Since(r.lastYield) >= yieldInterval {
		AbortOnError(r.yield())
		r.lastYield = time.Now()
	}
}

// Workspace holds the buffers of one Executor call. Workspaces and their scratch are pooled across executors and tenants.
type Workspace struct {
	*Runtime
	*scratch
	// expectedSize selects the pools.
	expectedSize int
	// FrameArena lives as long as a frame.
	FrameArena Arena
	// pooledSlabs is the emptied element of frameSlabs that FrameArena has taken. It is nil while the workspace has none.
	pooledSlabs *slabs
	// Fields holds the vectors of the current row group, which use usedBuffers.
	Fields            map[string]LoadedField
	usedBuffers       []*segment.Vector
	Chunks, AllChunks []segment.Chunk
}

// scratch holds the buffers that a scan does not need while it waits for a read or for a table. Many more scans wait than
// compute, so sharing these keeps them few, and likely to be in the processor's cache.
type scratch struct {
	// owner is the workspace that uses the scratch, or nil.
	owner *Workspace
	// StepArena lives as long as one predicate, key or aggregate.
	StepArena        Arena
	Decoder          segment.Decoder
	spareBuffers     []*segment.Vector
	Visited          segment.Vector
	Text, MemberText []byte
	Cells            []Cell
}

// sizedPool keeps small and large items apart.
type sizedPool[T any] struct {
	small, large sync.Pool
	maxCapacity  int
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
	if capacity <= p.maxCapacity {
		p.selectPool(max(expectedSize, capacity)).Put(item)
	}
}

var (
	workspaces = sync.Pool{New: func() any { return &Workspace{Fields: map[string]LoadedField{}} }}
	frameSlabs = sizedPool[slabs]{maxCapacity: MaxWorkspaceSize, create: func() *slabs { return new(slabs) }}
	scratches  = sizedPool[scratch]{maxCapacity: maxScratchSize, create: func() *scratch {
		s := &scratch{Decoder: segment.Decoder{KeepNumberCodes: true}}
		s.Decoder.SetBlockHook(func(byteCount int) { s.owner.Meter.Charge(byteCount) })
		s.Decoder.ReserveMemory = func(byteCount int) (release func()) {
			s.owner.Memory.Charge(byteCount)
			return func() { s.owner.Memory.Charge(-byteCount) }
		}
		return s
	}}
)

func (w *Workspace) acquireScratch() {
	w.scratch = scratches.get(w.expectedSize)
	w.owner, w.StepArena.memory, w.Decoder.IsInputVerified = w, &w.Memory, w.isSourceVerified
	if w.pooledSlabs == nil {
		w.pooledSlabs = frameSlabs.get(w.expectedSize)
		w.FrameArena.slabs, *w.pooledSlabs = *w.pooledSlabs, slabs{}
	}
}

// releaseScratch frees the step arena. It also gives up the storage of the frame arena if that is unused, as it is until a row
// group's first read has ended.
func (w *Workspace) releaseScratch() {
	if w.FrameArena.isUnused() {
		*w.pooledSlabs, w.FrameArena.slabs = w.FrameArena.slabs, slabs{}
		frameSlabs.put(w.pooledSlabs, w.expectedSize, w.pooledSlabs.getCapacity())
		w.pooledSlabs = nil
	}
	w.StepArena.ReleaseTo(ArenaMark{})
	w.owner, w.StepArena.memory = nil, nil
	scratches.put(w.scratch, w.expectedSize, w.computeCapacity())
	w.scratch = nil
}

// WaitWithoutScratch calls wait, which may not use the scratch. It frees the step arena.
func (w *Workspace) WaitWithoutScratch(wait func()) {
	w.releaseScratch()
	defer w.acquireScratch()
	wait()
}

// Run calls operation with a workspace that suits about expectedSize bytes, and returns the error with which it aborts.
func (r *Runtime) Run(expectedSize int, operation func(*Workspace)) (err error) {
	if r.yield != nil {
		r.Meter.Checkpoint = r.yieldIfDue // A scan that borrowed the executor has replaced it.
	}
	w, _ := workspaces.Get().(*Workspace)
	w.Runtime, w.FrameArena.memory, w.expectedSize = r, &r.Memory, expectedSize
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
		w.ReleaseArenas()
		w.releaseScratch()
		r.Memory.ReleaseUnused()
		w.Runtime, w.FrameArena.memory = nil, nil
		workspaces.Put(w)
	}()
	operation(w)
	return nil
}

func (s *scratch) computeCapacity() int {
	capacity := s.StepArena.getCapacity() + cap(s.Text) + cap(s.MemberText) + cap(s.Cells)*GetSize[Cell]() + cap(s.Visited.Dictionary.Data)
	for _, buffer := range s.spareBuffers {
		capacity += cap(buffer.Dictionary.Data) + 4*(cap(buffer.Codes)+cap(buffer.Rows)) + 8*(cap(buffer.Ints)+cap(buffer.Floats))
	}
	return capacity
}

// ReleaseArenas ends the current frame.
func (w *Workspace) ReleaseArenas() { w.ReleaseArenasTo(ArenaMark{}) }

// ReleaseArenasTo is ReleaseArenas, but keeps what the frame arena had at mark.
func (w *Workspace) ReleaseArenasTo(mark ArenaMark) {
	w.FrameArena.ReleaseTo(mark)
	w.StepArena.ReleaseTo(ArenaMark{})
	clear(w.Fields)
	// The reversal gives each column of the next row group the buffer that has its size.
	slices.Reverse(w.usedBuffers)
	w.spareBuffers = append(w.spareBuffers, w.usedBuffers...)
	w.usedBuffers = TruncateSlice(w.usedBuffers, 0)
}

// AcquireDecodeBuffer returns a buffer that is valid until ReleaseArenas.
func (w *Workspace) AcquireDecodeBuffer() *segment.Vector {
	if len(w.spareBuffers) == 0 {
		w.spareBuffers = append(w.spareBuffers, new(segment.Vector))
	}
	last := len(w.spareBuffers) - 1
	w.usedBuffers = append(w.usedBuffers, w.spareBuffers[last])
	w.spareBuffers = TruncateSlice(w.spareBuffers, last)
	return w.usedBuffers[len(w.usedBuffers)-1]
}

// Cell is the JSON member, with a leading comma, of one value of an event. It is a range of scratch.MemberText.
type Cell struct{ Start, Size, Event uint32 }

// LoadedField is a decoded field, with one code for each row of selection.
type LoadedField struct {
	Vector    *Vector
	Selection []uint32
}
