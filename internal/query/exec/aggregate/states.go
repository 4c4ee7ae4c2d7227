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
	// MaxLoadedBytes is the size of a partition's sections above which it is divided again before it is merged.
	MaxLoadedBytes int
}

// DefaultSpillLimits are the limits outside tests.
var DefaultSpillLimits = SpillLimits{MaxLiveGroups: 64 << 10, MinDirectGroups: 4 << 10, MinCompactionBytes: 4 << 20, MaxLoadedBytes: 8 << 20}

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

	// hasJoinHash is that of the plan. The first key then decides the partition, unless it is NULL.
	hasJoinHash     bool
	spilled         sectionStore
	compactionBytes int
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
		t.spillGroups(w, &t.spilled, keys, groups)
		t.truncateAccumulators(liveCount)
	} else if t.updateLiveGroups(w, keys, update); len(keys) > 0 && t.keys.getGroupCount() > t.limits.MaxLiveGroups {
		t.skipsLookups = t.lookupCount < 2*t.keys.getGroupCount()
		t.spillLiveGroups(w, &t.spilled)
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

// spillLiveGroups moves the live groups to the partitions of store.
func (t *StateTable) spillLiveGroups(w *vector.Workspace, store *sectionStore) {
	t.keys.visitGroups(&w.StepArena, func(keys []*vector.Vector, groups []uint32) { t.spillGroups(w, store, keys, groups) })
	t.reset()
}

// spillGroups adds the states of groups, whose keys are the rows of keys, to the partitions of store.
func (t *StateTable) spillGroups(w *vector.Workspace, store *sectionStore, keys []*vector.Vector, groups []uint32) {
	defer w.StepArena.ReleaseTo(w.StepArena.GetMark())
	hashes, writer := t.hashPartitionKeys(w, keys), newSectionWriter(&w.StepArena, keys, groups, t.accumulators)
	if store.skippedHashBits > 0 {
		for row := range hashes {
			hashes[row] <<= store.skippedHashBits
		}
	}
	blockSize := len(hashes)/((len(hashes)+spillBlockSize-1)/spillBlockSize) + 1
	for first := 0; first < len(hashes); first += blockSize {
		mark := w.StepArena.GetMark()
		blockRows := partitionRows(&w.StepArena, hashes[first:min(first+blockSize, len(hashes))], first)
		t.spillPiece(w, store, func(out *codec.Encoder) {
			for partition, rows := range blockRows {
				if len(rows) > 0 {
					writePartitioned(out, partition, func(out *codec.Encoder) { writer.writeSection(out, rows) })
				}
			}
		})
		w.StepArena.ReleaseTo(mark)
	}
}

// hashPartitionKeys returns the hashes that decide the partitions. A row with a NULL join key matches no other, so those are spread.
func (t *StateTable) hashPartitionKeys(w *vector.Workspace, keys []*vector.Vector) []int64 {
	if !t.hasJoinHash {
		return hashRows(w, keys)
	}
	hashes := hashRows(w, keys[:1])
	if slices.Contains(hashes, 0) {
		for row, hash := range hashRows(w, keys) {
			if hashes[row] == 0 {
				hashes[row] = hash
			}
		}
	}
	return hashes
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

// spillPiece adds the piece of the partitioned sections that write encodes to store.
func (t *StateTable) spillPiece(w *vector.Workspace, store *sectionStore, write func(*codec.Encoder)) {
	piece := t.encodePiece(w, write)
	in := codec.OpenPiece(w, piece)
	in.ReadIndex(t.Number + 1)
	store.addPiece(in, piece)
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
	if t.spilled.byteCount < max(t.compactionBytes, t.limits.MinCompactionBytes) {
		return
	}
	t.spillLiveGroups(w, &t.spilled)
	t.mergeSections(w, t.spilled.partitions[slices.IndexFunc(t.spilled.partitions, func(sections [][]byte) bool { return len(sections) > 0 })])
	hasRepeatedKeys := t.lookupCount >= 2*t.keys.getGroupCount()
	if t.reset(); hasRepeatedKeys {
		t.compact(w)
	}
	t.compactionBytes = 2 * t.spilled.byteCount
}

// compact leaves one state for each group. REQUIRES: the table has spilled.
func (t *StateTable) compact(w *vector.Workspace) {
	t.spillLiveGroups(w, &t.spilled)
	var compacted sectionStore
	for partition := range t.spilled.partitions {
		t.loadPartition(w, partition, func() {
			t.encodeLiveGroups(w, func(write func(*codec.Encoder)) {
				t.spillPiece(w, &compacted, func(out *codec.Encoder) { writePartitioned(out, partition, write) })
			})
		})
	}
	// An old piece has sections of all partitions, so it is freed only now.
	t.spilled.release(t.Runtime)
	t.spilled, t.skipsLookups = compacted, false
}

// AppendPieces appends the state of the table to partial.
func (t *StateTable) AppendPieces(w *vector.Workspace, partial queryresult.Partial) queryresult.Partial {
	if t.spilled.partitions != nil {
		t.spillLiveGroups(w, &t.spilled)
		return append(partial, t.spilled.pieces...)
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
	t.spilled.addPiece(in, piece)
}

// drain calls visit for all groups, as keyTable.visitGroups does. A group's state is complete, and valid only during the call.
// The table of a set is empty afterwards.
func (t *StateTable) drain(w *vector.Workspace, visit func(keys []*vector.Vector, groups []uint32)) {
	if t.spilled.partitions == nil {
		t.extendAccumulators(t.keys.getGroupCount())
		if t.keys.visitGroups(&w.StepArena, visit); t.Number > 0 {
			t.reset()
		}
		return
	}
	t.spillLiveGroups(w, &t.spilled)
	for partition := range t.spilled.partitions {
		t.loadPartition(w, partition, func() { t.keys.visitGroups(&w.StepArena, visit) })
	}
	t.spilled.release(t.Runtime)
}
