package replica

import (
	"sort"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// boundary is the state of a partition between two records.
type boundary struct {
	// entryIndex is the Raft entry that completed the record before the boundary.
	entryIndex uint64
	checksum   uint64
	// These sums of payloads and of references have an arbitrary origin; only differences are meaningful.
	payloadBytes, referencedBytes int64
}

// recordIndex is the applied state of a partition: a deterministic function of its committed entries.
//
// Invariant: firstOffset <= trimOffset <= the end offset. firstOffset is that of the log's base,
// which lags behind the trim while a retained record has fragments among trimmed ones.
type recordIndex struct {
	firstOffset uint64
	// boundaries[i] precedes the record at firstOffset+i. The last one is the end.
	boundaries []boundary
	trimOffset uint64
	// sealIndex is the entry that sealed the partition, or 0.
	sealIndex   uint64
	sealPayload []byte
	// floor is the lowest epoch of a pointer that may be appended, or 0.
	floor uint64
	// tail.readOffset is the only field that differs between members.
	tail tailIndex
}

func newRecordIndex(base logBase) recordIndex {
	records := recordIndex{
		firstOffset: base.position.Offset,
		boundaries:  []boundary{{entryIndex: base.index, checksum: base.position.Checksum}},
		trimOffset:  base.position.Offset,
		floor:       base.floor,
	}
	if base.isSealed {
		records.sealIndex, records.sealPayload = base.index, base.sealPayload
	}
	return records
}

func (r *recordIndex) isSealed() bool { return r.sealIndex != 0 }

func (r *recordIndex) getEndOffset() uint64 { return r.firstOffset + uint64(len(r.boundaries)) - 1 }

func (r *recordIndex) getBoundary(offset uint64) boundary { return r.boundaries[offset-r.firstOffset] }

func (r *recordIndex) getPosition(offset uint64) queue.Position {
	return queue.Position{Offset: offset, Checksum: r.getBoundary(offset).checksum}
}

func (r *recordIndex) countBytes(fromOffset, toOffset uint64) int64 {
	return r.countPayloadBytes(fromOffset, toOffset) + r.countReferencedBytes(fromOffset, toOffset)
}

func (r *recordIndex) countPayloadBytes(fromOffset, toOffset uint64) int64 {
	return r.getBoundary(toOffset).payloadBytes - r.getBoundary(fromOffset).payloadBytes
}

func (r *recordIndex) countReferencedBytes(fromOffset, toOffset uint64) int64 {
	return r.getBoundary(toOffset).referencedBytes - r.getBoundary(fromOffset).referencedBytes
}

func (r *recordIndex) getStatus() queue.Status {
	return queue.Status{
		Trimmed:      r.getPosition(r.trimOffset),
		End:          r.getPosition(r.getEndOffset()),
		BacklogBytes: r.countBytes(r.trimOffset, r.getEndOffset()),
		Sealed:       r.isSealed(),
		SealPayload:  r.sealPayload,
	}
}

func (r *recordIndex) checkPosition(position queue.Position) wire.Code {
	switch {
	case position.Offset < r.trimOffset:
		return wire.CodeTrimmed
	case position.Offset > r.getEndOffset():
		return wire.CodePastEnd
	case position != r.getPosition(position.Offset):
		return wire.CodeDiverged
	default:
		return wire.CodeOK
	}
}

// applyCommand applies the command of an entry whose payload is at extent.
func (r *recordIndex) applyCommand(entry EntryID, c command, extent wal.Extent) wire.Code {
	switch c.kind {
	case commandRecord:
		return r.appendRecord(entry, extent.Size, extent.Checksum, 0)
	case commandPointer:
		if !r.acceptsPayloadEpoch(c.reference.PayloadEpoch) {
			return wire.CodePointerRefused
		}
		return r.appendRecord(entry, extent.Size, extent.Checksum, c.reference.Bytes)
	case commandRaiseFloor:
		r.floor = max(r.floor, c.floor)
	case commandLastFragment:
		return r.appendRecord(entry, c.recordSize, c.recordChecksum, 0)
	case commandTrim:
		r.trimOffset = max(r.trimOffset, c.trimOffset)
	case commandSeal:
		if !r.isSealed() {
			r.sealIndex, r.sealPayload = entry.Index, c.sealPayload
		}
	case commandDelete:
		if !r.isSealed() {
			return wire.CodeNotSealed
		}
	case commandNoop, commandFragment, commandExclusion:
	}
	return wire.CodeOK
}

func (r *recordIndex) appendRecord(entry EntryID, size, checksum, referencedBytes uint32) wire.Code {
	if r.isSealed() {
		return wire.CodeSealed
	}
	end := r.getEndOffset()
	r.boundaries = append(r.boundaries, boundary{
		entryIndex:      entry.Index,
		checksum:        r.getPosition(end).MixLogGeneration(entry.getLogGeneration()).AdvanceByChecksum(int(size), checksum).Checksum,
		payloadBytes:    r.getBoundary(end).payloadBytes + int64(size),
		referencedBytes: r.getBoundary(end).referencedBytes + int64(referencedBytes),
	})
	return wire.CodeOK
}

// compact drops the records completed up to the entry, and returns the state just after it.
func (r *recordIndex) compact(id EntryID) logBase {
	count := sort.Search(len(r.boundaries), func(i int) bool { return r.boundaries[i].entryIndex > id.Index }) - 1
	r.firstOffset += uint64(count)
	r.boundaries = dropPrefix(r.boundaries, count)
	base := logBase{term: id.Term, index: id.Index, position: r.getPosition(r.firstOffset)}
	if r.isSealed() && r.sealIndex <= id.Index {
		base.isSealed, base.sealPayload = true, r.sealPayload
	}
	return base
}

// dropPrefix removes count elements in amortized constant time each, and frees a drained backlog.
func dropPrefix[T any](elements []T, count int) []T {
	if remaining := elements[count:]; len(remaining) > count {
		return remaining
	}
	return append([]T(nil), elements[count:]...)
}
