package timeslice

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
)

// docs/formats/slices.md describes the format.
const (
	checkpointVersion      = 3
	checksumSize           = 4
	compressionWindowBytes = 256 << 10
)

var errMalformedCheckpoint = errors.New("the checkpoint is malformed")

// storedCheckpoint is the body of a checkpoint. All stored types are CBOR arrays.
type storedCheckpoint struct {
	_        struct{} `cbor:",toarray"`
	Identity string
	Windows  []storedWindow
}

type storedWindow struct {
	_                 struct{} `cbor:",toarray"`
	Key               plan.CacheKey
	Bounds            [2]int64
	UsedAt, UpdatedAt int64
	Cutoff            *int64
	FieldBounds       map[int][2]int64
	Spans             []storedSpan
	Leaves            []storedLeaf
}

type storedSpan struct {
	_                         struct{} `cbor:",toarray"`
	Bounds                    [2]int64
	Width, Snapshot, RowWidth int64
}

type storedLeaf struct {
	_              struct{} `cbor:",toarray"`
	Bounds         [2]int64
	OldestRevision int64
	Pieces, Rows   queryresult.Partial
}

// savedWindow is a window without its place in a store.
type savedWindow struct {
	key    plan.CacheKey
	bounds plan.TimeRange
	usedAt time.Time
	set    *sliceSet
}

// formatIdentity names all that the meaning of a window depends on, besides its key. The nonce tells clusters apart.
func formatIdentity(engineVersion string, owner tenant.Tenant) string {
	return fmt.Sprintf("%s %s %d %s", engineVersion, owner.ID, owner.Incarnation, owner.Nonce)
}

func storeRange(bounds plan.TimeRange) [2]int64 { return [2]int64{bounds.Min, bounds.Max} }

func loadRange(stored [2]int64) plan.TimeRange { return plan.TimeRange{Min: stored[0], Max: stored[1]} }

func encodeCheckpoint(identity string, windows []savedWindow) ([]byte, error) {
	body := storedCheckpoint{Identity: identity}
	for _, w := range windows {
		if w.set = w.set.clone(); w.set.loadRows() != nil {
			w.set.dropRows(math.MinInt64)
		}
		stored := storedWindow{
			Key: w.key, Bounds: storeRange(w.bounds), UsedAt: w.usedAt.UnixNano(), UpdatedAt: w.set.updatedAt, Cutoff: w.set.cutoff, FieldBounds: map[int][2]int64{},
		}
		for index, bounds := range w.set.fieldBounds {
			stored.FieldBounds[index] = storeRange(bounds)
		}
		for _, covered := range w.set.spans {
			stored.Spans = append(stored.Spans, storedSpan{Bounds: storeRange(covered.TimeRange), Width: covered.Width, Snapshot: covered.Snapshot, RowWidth: covered.RowWidth})
		}
		for _, leaf := range w.set.leaves {
			stored.Leaves = append(stored.Leaves, storedLeaf{Bounds: storeRange(leaf.Bounds), OldestRevision: leaf.OldestRevision, Pieces: leaf.Partial, Rows: leaf.Rows})
		}
		body.Windows = append(body.Windows, stored)
	}
	encoded, err := cbor.Marshal(body)
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressionWindowBytes))
	if err != nil {
		return nil, err
	}
	data := compressor.EncodeAll(encoded, []byte{checkpointVersion})
	return binary.LittleEndian.AppendUint32(data, crc32c.Checksum(data)), nil
}

// decodeCheckpoint returns no window if the checkpoint is intact but has another version or identity.
func decodeCheckpoint(data []byte, identity string) (windows []savedWindow, err error) {
	end := len(data) - checksumSize
	if end < 1 || binary.LittleEndian.Uint32(data[end:]) != crc32c.Checksum(data[:end]) {
		return nil, fmt.Errorf("%w: the checksum of its %d bytes does not match", errMalformedCheckpoint, len(data))
	}
	if data[0] != checkpointVersion {
		return nil, nil
	}
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*maxCheckpointBytes))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	var body storedCheckpoint
	if data, err = decompressor.DecodeAll(data[1:end], nil); err == nil {
		err = cbor.Unmarshal(data, &body)
	}
	if err != nil || body.Identity != identity {
		return nil, err
	}
	for _, stored := range body.Windows {
		set := &sliceSet{updatedAt: stored.UpdatedAt, cutoff: stored.Cutoff, fieldBounds: map[int]plan.TimeRange{}}
		for index, bounds := range stored.FieldBounds {
			set.fieldBounds[index] = loadRange(bounds)
		}
		for _, covered := range stored.Spans {
			set.spans = append(set.spans, span{plan.GridSpan{TimeRange: loadRange(covered.Bounds), Width: covered.Width, RowWidth: covered.RowWidth}, covered.Snapshot})
		}
		for _, leaf := range stored.Leaves {
			source := queryresult.Slice{Bounds: loadRange(leaf.Bounds), OldestRevision: leaf.OldestRevision, Partial: clonePieces(leaf.Pieces), Rows: clonePieces(leaf.Rows)}
			set.leaves = append(set.leaves, newSlice(source))
		}
		if !set.isWellFormed() {
			return nil, fmt.Errorf("%w: the spans and leaves of plan %x are inconsistent", errMalformedCheckpoint, stored.Key)
		}
		windows = append(windows, savedWindow{key: stored.Key, bounds: loadRange(stored.Bounds), usedAt: time.Unix(0, stored.UsedAt), set: set})
	}
	return windows, nil
}

// clonePieces returns pieces that do not retain the decoded checkpoint.
func clonePieces(partial queryresult.Partial) (cloned queryresult.Partial) {
	for _, piece := range partial {
		cloned = append(cloned, slices.Clone(piece))
	}
	return cloned
}

// selectSavedRows returns copies of windows whose kept rows end minDivisionLead after their starts, and their size. A new worker
// keeps the next ones within that time. If they do not fit in a checkpoint, no window has any, since the panels share their scan.
func selectSavedRows(windows []savedWindow) (_ []savedWindow, size int64) {
	var rowBytes int64
	windows = slices.Clone(windows)
	for index := range windows {
		set, bounds := windows[index].set.clone(), windows[index].bounds
		if windows[index].set = set; set.measureKeptRows().duration > 0 {
			end := addSaturating(bounds.Min, minDivisionLead)
			if index := set.findSpan(end); index < len(set.spans) && set.spans[index].Min <= end {
				end = addSaturating(set.spans[index].GetCell(end).Max, 1)
			}
			set.restrictRange(plan.TimeRange{Min: set.findRetainedStart(bounds.Min, 0), Max: math.MaxInt64})
			set.dropRows(end)
		}
		size, rowBytes = size+set.computeSize(), rowBytes+set.measureKeptRows().rowBytes
	}
	if size+rowBytes <= maxCheckpointBytes/4*3 {
		return windows, size + rowBytes
	}
	for _, w := range windows {
		w.set.dropRows(math.MinInt64)
	}
	return windows, size
}

// loadRows moves all kept rows to memory.
func (s *sliceSet) loadRows() (err error) {
	for index := range s.leaves {
		if s.leaves[index].Rows, err = s.leaves[index].readRows(); err != nil {
			return err
		}
		s.leaves[index].RowBlocks = nil
	}
	return nil
}

// decodeAndSpill is decodeCheckpoint within s.decodedBytes. It moves the kept rows to the spill file, or drops them.
func (s *Store) decodeAndSpill(ctx context.Context, data []byte, identity string) ([]savedWindow, error) {
	var header zstd.Header
	_ = header.Decode(data[min(len(data), 1):]) // decodeCheckpoint reports a malformed frame.
	size := int64(min(header.FrameContentSize, maxCheckpointBytes))
	if err := s.decodedBytes.Acquire(context.WithoutCancel(ctx), size); err != nil {
		return nil, err
	}
	defer s.decodedBytes.Release(size)
	windows, err := decodeCheckpoint(data, identity)
	for _, w := range windows {
		if s.spillLeaves(w.set) != nil {
			w.set.dropRows(math.MinInt64)
		}
	}
	return windows, err
}

// isWellFormed checks the first invariant of sliceSet.
func (s *sliceSet) isWellFormed() bool {
	for index, covered := range s.spans {
		if covered.Min > covered.Max || covered.Snapshot <= 0 || covered.Width != 0 && !slices.Contains(widths, covered.Width) ||
			covered.RowWidth != 0 && !slices.Contains(widths, covered.RowWidth) ||
			index > 0 && s.spans[index-1].Max >= covered.Min {
			return false
		}
	}
	previousEnd := int64(math.MinInt64)
	for index, leaf := range s.leaves {
		bounds, spanIndex := leaf.Bounds, s.findSpan(leaf.Bounds.Min)
		if bounds.Min > bounds.Max || index > 0 && bounds.Min <= previousEnd || spanIndex == len(s.spans) ||
			s.spans[spanIndex].Min > bounds.Min || !s.spans[spanIndex].GetCell(bounds.Min).Contains(bounds) {
			return false
		}
		previousEnd = bounds.Max
	}
	return true
}
