package aggregate

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

const (
	// partitionBits is part of the format of a Partial.
	partitionBits = 6
	// PartitionCount is the number of partitions into which a table spills.
	PartitionCount = 1 << partitionBits
	// unpartitioned takes the place of the partition number for a section that may hold any key.
	unpartitioned = PartitionCount
	// spillBlockSize is the number of groups that are partitioned together. Each partition reads from all of them, so they must stay in the cache.
	spillBlockSize = 24 << 10
)

// SpillLimits decides when a StateTable spills. The limits affect speed and memory, and never the result.
type SpillLimits struct {
	// MaxLiveGroups keeps the hash tables near the size of the processor's L2 cache.
	MaxLiveGroups int
	// MinDirectGroups is the smallest batch that is spilled without lookups. A smaller one would make tiny sections.
	MinDirectGroups int
	// MinCompactionBytes is the size of the sections below which repeated keys are left in them.
	MinCompactionBytes int
	// MinParallelBytes is the size of the sections that pays for one more executor that drains them.
	MinParallelBytes int
}

// DefaultSpillLimits are the limits outside tests.
var DefaultSpillLimits = SpillLimits{MaxLiveGroups: 64 << 10, MinDirectGroups: 4 << 10, MinCompactionBytes: 4 << 20, MinParallelBytes: 2 << 20}

// StateTable holds the accumulators' states for each combination of keys.
//
// A hash table of millions of groups misses the cache on every lookup, and must be copied as it grows. So groups are
// live only while they are few. Then they are spilled: encoded, in memory, as one section for each partition of the keys'
// hashes. The sections of a spill form a piece of a Partial, which no executor copies again. Only drain merges them, one
// partition at a time, in the live table.
//
// After its version, a piece holds the table's number, and then either unpartitioned and one section, or sections that each
// follow their partition number and a size of 4 bytes.
//
// Invariants:
//  1. A group's state is the merge of its live state and its states in the sections of one partition.
//  2. Equal keys have the same partition in every process, whatever their representation.
//  3. The sections are compacted whenever they have doubled, unless at least half of their groups are distinct.
type StateTable struct {
	*vector.Runtime
	limits *SpillLimits
	// Number identifies the table among those of a plan.
	Number       int
	keys         keyTable
	accumulators []accumulator

	// lookupCount is the number of groups that were looked up since the live table was last empty.
	lookupCount int
	// skipsLookups is set if most lookups find nothing. Large batches are then spilled directly.
	// The first large batch decides, and later each spill and compaction.
	skipsLookups, hasEstimate bool

	// pieces and partitions are nil until the table has spilled. partitions lists the sections within pieces.
	pieces                        queryresult.Partial
	Partitions                    [][][]byte
	SpilledBytes, compactionBytes int
}

func newStateTable(r *vector.Runtime, limits *SpillLimits, number, keyCount int) *StateTable {
	return &StateTable{Runtime: r, limits: limits, Number: number, keys: newKeyTable(r, keyCount)}
}

// AddRows finds the groups of rowCount rows, and calls update to add the rows to the accumulators.
func (t *StateTable) addRows(w *vector.Workspace, keys []*vector.Vector, rowCount int, update func(*groupedRows)) {
	rows := combineRows(w, keys, rowCount)
	if len(keys) > 0 && !t.hasEstimate && len(rows.keys[0].Codes) >= t.limits.MinDirectGroups {
		t.skipsLookups, t.hasEstimate = hasMostlyNewKeys(w, rows), true
	}
	t.addGroups(w, rows.keys, func(groups []uint32) {
		rows.groups = groups
		update(rows)
	})
}

// hasMostlyNewKeys reports whether most combinations of rows have keys that occur once. By the Good-Turing estimate,
// most keys of the next batch are then new. It counts the keys whose hashes fall in the first slots of a sparse table.
func hasMostlyNewKeys(w *vector.Workspace, rows *groupedRows) bool {
	const slotsPerKey, sampledSlotCount = 16, 16 << 10
	defer w.StepArena.ReleaseTo(w.StepArena.GetMark())
	hashes, counts := hashRows(w, rows.keys), w.StepArena.NewCodes(sampledSlotCount)
	clear(counts)
	sampleCount, singleCount := 0, 0
	for index, hash := range hashes {
		if slot := uint64(hash) >> 32 * uint64(slotsPerKey*len(hashes)) >> 32; slot < sampledSlotCount {
			if counts[slot]++; rows.rowCounts != nil {
				counts[slot] += rows.rowCounts[index] - 1
			}
			sampleCount++
		}
	}
	for _, count := range counts {
		singleCount += int(vector.ToByte(count == 1))
	}
	return singleCount > sampleCount/2
}

// addGroups calls update with a live group for each row of keys, and spills if that is due.
func (t *StateTable) addGroups(w *vector.Workspace, keys []*vector.Vector, update func(groups []uint32)) {
	if t.skipsLookups && len(keys[0].Codes) >= t.limits.MinDirectGroups {
		// The batch borrows the states after those of the live groups.
		liveCount := t.keys.getGroupCount()
		groups := vector.NewSequence(&w.StepArena, liveCount, len(keys[0].Codes))
		t.extendAccumulators(liveCount + len(groups))
		update(groups)
		t.spillGroups(w, keys, groups)
		t.truncateAccumulators(liveCount)
	} else if t.updateLiveGroups(w, keys, update); len(keys) > 0 && t.keys.getGroupCount() > t.limits.MaxLiveGroups {
		t.skipsLookups = t.lookupCount < 2*t.keys.getGroupCount()
		t.SpillLiveGroups(w)
	}
	t.compactIfDue(w)
}

func (t *StateTable) updateLiveGroups(w *vector.Workspace, keys []*vector.Vector, update func(groups []uint32)) {
	groups := t.keys.internRows(&w.StepArena, keys)
	t.lookupCount += len(groups)
	t.extendAccumulators(t.keys.getGroupCount())
	update(groups)
}

func (t *StateTable) extendAccumulators(groupCount int) {
	for _, state := range t.accumulators {
		state.extend(groupCount)
	}
}

func (t *StateTable) truncateAccumulators(groupCount int) {
	for _, state := range t.accumulators {
		state.truncate(groupCount)
	}
}

// reset removes the live groups.
func (t *StateTable) reset() {
	t.keys.reset()
	t.truncateAccumulators(0)
	t.lookupCount = 0
}

// SpillLiveGroups moves the live groups to the partitions.
func (t *StateTable) SpillLiveGroups(w *vector.Workspace) {
	t.keys.visitGroups(&w.StepArena, func(keys []*vector.Vector, groups []uint32) { t.spillGroups(w, keys, groups) })
	t.reset()
}

// spillGroups adds the states of groups, whose keys are the rows of keys, to the partitions.
func (t *StateTable) spillGroups(w *vector.Workspace, keys []*vector.Vector, groups []uint32) {
	defer w.StepArena.ReleaseTo(w.StepArena.GetMark())
	hashes, writer := hashRows(w, keys), newSectionWriter(&w.StepArena, keys, groups, t.accumulators)
	blockSize := len(hashes)/((len(hashes)+spillBlockSize-1)/spillBlockSize) + 1
	for first := 0; first < len(hashes); first += blockSize {
		mark := w.StepArena.GetMark()
		blockRows := partitionRows(&w.StepArena, hashes[first:min(first+blockSize, len(hashes))], first)
		t.spillPiece(w, func(out *codec.Encoder) {
			for partition, rows := range blockRows {
				if len(rows) > 0 {
					writePartitioned(out, partition, func(out *codec.Encoder) { writer.writeSection(out, rows) })
				}
			}
		})
		w.StepArena.ReleaseTo(mark)
	}
}

// partitionRows returns the ascending rows of each partition. Row firstRow+i has hashes[i].
func partitionRows(temporary *vector.Arena, hashes []int64, firstRow int) (rows [PartitionCount][]uint32) {
	var counts [PartitionCount]int
	for _, hash := range hashes {
		counts[uint64(hash)>>(64-partitionBits)]++
	}
	for partition, count := range counts {
		rows[partition], counts[partition] = temporary.NewCodes(count), 0
	}
	for row, hash := range hashes {
		partition := uint64(hash) >> (64 - partitionBits)
		rows[partition][counts[partition]] = uint32(firstRow + row)
		counts[partition]++
	}
	return rows
}

// writePartitioned writes a section after its partition number and its size.
func writePartitioned(out *codec.Encoder, partition int, writeSection func(*codec.Encoder)) {
	out.WriteCount(partition)
	out.Reserve(4)
	offset := len(out.Data)
	out.Data = append(out.Data, 0, 0, 0, 0)
	start := out.GetSize()
	if writeSection(out); out.GetSize()-start > math.MaxUint32 {
		vector.AbortOnError(vector.NewTextLimitError("the groups of one partition"))
	}
	binary.LittleEndian.PutUint32(out.Data[offset:], uint32(out.GetSize()-start))
}

func (t *StateTable) encodePiece(w *vector.Workspace, write func(*codec.Encoder)) []byte {
	return codec.EncodePiece(w, func(out *codec.Encoder) {
		out.WriteCount(t.Number)
		write(out)
	})
}

// spillPiece adds the piece of the partitioned sections that write encodes.
func (t *StateTable) spillPiece(w *vector.Workspace, write func(*codec.Encoder)) {
	piece := t.encodePiece(w, write)
	in := codec.OpenPiece(w, piece)
	in.ReadIndex(t.Number + 1)
	t.addPiece(in, piece)
}

// addPiece retains piece, whose sections in has not read.
func (t *StateTable) addPiece(in *codec.Decoder, piece []byte) {
	t.Memory.Charge(len(piece))
	t.SpilledBytes += len(piece)
	t.pieces, t.Partitions = vector.AppendCharged(t.Runtime, t.pieces, piece), vector.ExtendSlice(t.Runtime, t.Partitions, PartitionCount)
	for len(in.Data) > 0 {
		partition := in.ReadIndex(PartitionCount)
		section := in.ReadFixed(int(binary.LittleEndian.Uint32(in.ReadFixed(4))))
		t.Partitions[partition] = vector.AppendCharged(t.Runtime, t.Partitions[partition], section)
	}
}

// loadPartition merges the sections of a partition into the live table, which does not spill.
func (t *StateTable) loadPartition(w *vector.Workspace, partition int) {
	for _, section := range t.Partitions[partition] {
		in := codec.Decoder{Runtime: w.Runtime, Temporary: &w.StepArena, Data: section}
		t.mergeSection(w, &in, t.updateLiveGroups)
		in.Require(len(in.Data) == 0)
	}
}

func (t *StateTable) mergeSection(w *vector.Workspace, in *codec.Decoder, add func(*vector.Workspace, []*vector.Vector, func(groups []uint32))) {
	defer w.StepArena.ReleaseTo(w.StepArena.GetMark())
	add(w, readSectionKeys(in, len(t.keys.values)), func(groups []uint32) {
		for _, state := range t.accumulators {
			state.merge(in, groups)
		}
	})
}

// encodeLiveGroups calls consume for each section of the live groups, with the function that writes it.
func (t *StateTable) encodeLiveGroups(w *vector.Workspace, consume func(write func(*codec.Encoder))) {
	t.extendAccumulators(t.keys.getGroupCount())
	t.keys.visitGroups(&w.StepArena, func(keys []*vector.Vector, groups []uint32) {
		consume(func(out *codec.Encoder) {
			newSectionWriter(&w.StepArena, keys, groups, t.accumulators).writeSection(out, vector.IdentityCodes[:len(groups)])
		})
	})
}

// compactIfDue merges the sections of each partition. The first one that has any is the sample that shows whether it pays.
func (t *StateTable) compactIfDue(w *vector.Workspace) {
	if t.SpilledBytes < max(t.compactionBytes, t.limits.MinCompactionBytes) {
		return
	}
	t.SpillLiveGroups(w)
	previousBytes, previousPieceCount, isSample := t.SpilledBytes, len(t.pieces), true
	for partition, sections := range t.Partitions {
		if len(sections) == 0 {
			continue
		}
		if t.loadPartition(w, partition); isSample && t.lookupCount < 2*t.keys.getGroupCount() {
			t.reset()
			t.compactionBytes = 2 * t.SpilledBytes
			return
		}
		clear(sections)
		t.Partitions[partition], isSample = sections[:0], false
		t.encodeLiveGroups(w, func(write func(*codec.Encoder)) {
			t.spillPiece(w, func(out *codec.Encoder) { writePartitioned(out, partition, write) })
		})
		t.reset()
	}
	// An old piece has sections of all partitions, so it is freed only now.
	t.pieces = slices.Delete(t.pieces, 0, previousPieceCount)
	t.Memory.Charge(-previousBytes)
	t.SpilledBytes -= previousBytes
	t.compactionBytes, t.skipsLookups = 2*t.SpilledBytes, false
}

// AppendPieces appends the state of the table to partial.
func (t *StateTable) AppendPieces(w *vector.Workspace, partial queryresult.Partial) queryresult.Partial {
	if t.Partitions != nil {
		t.SpillLiveGroups(w)
		return append(partial, t.pieces...)
	}
	t.encodeLiveGroups(w, func(write func(*codec.Encoder)) {
		partial = append(partial, t.encodePiece(w, func(out *codec.Encoder) {
			out.WriteCount(unpartitioned)
			write(out)
		}))
	})
	return partial
}

// merge adds a piece of the output of AppendPieces, and retains it if it is partitioned. in has read the table's number.
func (t *StateTable) merge(w *vector.Workspace, in *codec.Decoder, piece []byte) {
	if in.Require(len(in.Data) > 0); in.Data[0] == unpartitioned {
		in.ReadFixed(1)
		t.mergeSection(w, in, t.addGroups)
		in.Require(len(in.Data) == 0)
		return
	}
	in.Require(len(t.keys.values) > 0)
	t.addPiece(in, piece)
}

// drain calls visit for all groups, as keyTable.visitGroups does. A group's state is complete, and valid only during the call.
func (t *StateTable) drain(w *vector.Workspace, visit func(keys []*vector.Vector, groups []uint32)) {
	if t.Partitions == nil {
		t.extendAccumulators(t.keys.getGroupCount())
		t.keys.visitGroups(&w.StepArena, visit)
		return
	}
	t.SpillLiveGroups(w)
	for partition := range t.Partitions {
		t.loadPartition(w, partition)
		t.keys.visitGroups(&w.StepArena, visit)
		t.reset()
	}
	t.ReleasePartitions()
}

// ReleasePartitions drops the spilled groups.
func (t *StateTable) ReleasePartitions() {
	t.Memory.Charge(-t.SpilledBytes)
	t.pieces, t.Partitions, t.SpilledBytes = nil, nil, 0
}
