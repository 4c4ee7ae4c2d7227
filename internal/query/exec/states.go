package exec

import (
	"encoding/binary"
	"math"
	"slices"
)

const (
	// partitionBits is part of the format of a Partial.
	partitionBits  = 6
	partitionCount = 1 << partitionBits
	// unpartitioned takes the place of the partition number for a section that may hold any key.
	unpartitioned = partitionCount
	// spillBlockSize is the number of groups that are partitioned together. Each partition reads from all of them, so they must stay in the cache.
	spillBlockSize = 24 << 10
)

// spillLimits decides when a stateTable spills. The limits affect speed and memory, and never the result.
type spillLimits struct {
	// maxLiveGroups keeps the hash tables near the size of the processor's L2 cache.
	maxLiveGroups int
	// minDirectGroups is the smallest batch that is spilled without lookups. A smaller one would make tiny sections.
	minDirectGroups int
	// minCompactionBytes is the size of the sections below which repeated keys are left in them.
	minCompactionBytes int
	// minParallelBytes is the size of the sections that pays for one more executor that drains them.
	minParallelBytes int
}

var defaultSpillLimits = spillLimits{maxLiveGroups: 64 << 10, minDirectGroups: 4 << 10, minCompactionBytes: 4 << 20, minParallelBytes: 2 << 20}

// stateTable holds the accumulators' states for each combination of keys.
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
type stateTable struct {
	*runtime
	// number identifies the table among those of a plan.
	number       int
	keys         keyTable
	accumulators []accumulator

	// lookupCount is the number of groups that were looked up since the live table was last empty.
	lookupCount int
	// skipsLookups is set if most lookups find nothing. Large batches are then spilled directly.
	// The first large batch decides, and later each spill and compaction.
	skipsLookups, hasEstimate bool

	// pieces and partitions are nil until the table has spilled. partitions lists the sections within pieces.
	pieces                        Partial
	partitions                    [][][]byte
	spilledBytes, compactionBytes int
}

func newStateTable(r *runtime, number, keyCount int) *stateTable {
	return &stateTable{runtime: r, number: number, keys: newKeyTable(r, keyCount)}
}

// addRows finds the groups of rowCount rows, and calls update to add the rows to the accumulators.
func (t *stateTable) addRows(w *workspace, keys []*vector, rowCount int, update func(*groupedRows)) {
	rows := w.combineRows(keys, rowCount)
	if len(keys) > 0 && !t.hasEstimate && len(rows.keys[0].codes) >= t.spillLimits.minDirectGroups {
		t.skipsLookups, t.hasEstimate = w.hasMostlyNewKeys(rows), true
	}
	t.addGroups(w, rows.keys, func(groups []uint32) {
		rows.groups = groups
		update(rows)
	})
}

// hasMostlyNewKeys reports whether most combinations of rows have keys that occur once. By the Good-Turing estimate,
// most keys of the next batch are then new. It counts the keys whose hashes fall in the first slots of a sparse table.
func (w *workspace) hasMostlyNewKeys(rows *groupedRows) bool {
	const slotsPerKey, sampledSlotCount = 16, 16 << 10
	defer w.stepArena.releaseTo(w.stepArena.getMark())
	hashes, counts := w.hashRows(rows.keys), w.stepArena.newCodes(sampledSlotCount)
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
		singleCount += int(toByte(count == 1))
	}
	return singleCount > sampleCount/2
}

// addGroups calls update with a live group for each row of keys, and spills if that is due.
func (t *stateTable) addGroups(w *workspace, keys []*vector, update func(groups []uint32)) {
	if t.skipsLookups && len(keys[0].codes) >= t.spillLimits.minDirectGroups {
		// The batch borrows the states after those of the live groups.
		liveCount := t.keys.getGroupCount()
		groups := newSequence(&w.stepArena, liveCount, len(keys[0].codes))
		t.extendAccumulators(liveCount + len(groups))
		update(groups)
		t.spillGroups(w, keys, groups)
		t.truncateAccumulators(liveCount)
	} else if t.updateLiveGroups(w, keys, update); len(keys) > 0 && t.keys.getGroupCount() > t.spillLimits.maxLiveGroups {
		t.skipsLookups = t.lookupCount < 2*t.keys.getGroupCount()
		t.spillLiveGroups(w)
	}
	t.compactIfDue(w)
}

func (t *stateTable) updateLiveGroups(w *workspace, keys []*vector, update func(groups []uint32)) {
	groups := t.keys.internRows(&w.stepArena, keys)
	t.lookupCount += len(groups)
	t.extendAccumulators(t.keys.getGroupCount())
	update(groups)
}

func (t *stateTable) extendAccumulators(groupCount int) {
	for _, state := range t.accumulators {
		state.extend(groupCount)
	}
}

func (t *stateTable) truncateAccumulators(groupCount int) {
	for _, state := range t.accumulators {
		state.truncate(groupCount)
	}
}

// reset removes the live groups.
func (t *stateTable) reset() {
	t.keys.reset()
	t.truncateAccumulators(0)
	t.lookupCount = 0
}

func (t *stateTable) spillLiveGroups(w *workspace) {
	t.keys.visitGroups(&w.stepArena, func(keys []*vector, groups []uint32) { t.spillGroups(w, keys, groups) })
	t.reset()
}

// spillGroups adds the states of groups, whose keys are the rows of keys, to the partitions.
func (t *stateTable) spillGroups(w *workspace, keys []*vector, groups []uint32) {
	defer w.stepArena.releaseTo(w.stepArena.getMark())
	hashes, writer := w.hashRows(keys), newSectionWriter(&w.stepArena, keys, groups, t.accumulators)
	blockSize := len(hashes)/((len(hashes)+spillBlockSize-1)/spillBlockSize) + 1
	for first := 0; first < len(hashes); first += blockSize {
		mark := w.stepArena.getMark()
		blockRows := partitionRows(&w.stepArena, hashes[first:min(first+blockSize, len(hashes))], first)
		t.spillPiece(w, func(out *encoder) {
			for partition, rows := range blockRows {
				if len(rows) > 0 {
					writePartitioned(out, partition, func(out *encoder) { writer.writeSection(out, rows) })
				}
			}
		})
		w.stepArena.releaseTo(mark)
	}
}

// partitionRows returns the ascending rows of each partition. Row firstRow+i has hashes[i].
func partitionRows(temporary *arena, hashes []int64, firstRow int) (rows [partitionCount][]uint32) {
	var counts [partitionCount]int
	for _, hash := range hashes {
		counts[uint64(hash)>>(64-partitionBits)]++
	}
	for partition, count := range counts {
		rows[partition], counts[partition] = temporary.newCodes(count), 0
	}
	for row, hash := range hashes {
		partition := uint64(hash) >> (64 - partitionBits)
		rows[partition][counts[partition]] = uint32(firstRow + row)
		counts[partition]++
	}
	return rows
}

// writePartitioned writes a section after its partition number and its size.
func writePartitioned(out *encoder, partition int, writeSection func(*encoder)) {
	out.writeCount(partition)
	out.reserve(4)
	offset := len(out.data)
	out.data = append(out.data, 0, 0, 0, 0)
	start := out.getSize()
	if writeSection(out); out.getSize()-start > math.MaxUint32 {
		abortOnError(newTextLimitError("the groups of one partition"))
	}
	binary.LittleEndian.PutUint32(out.data[offset:], uint32(out.getSize()-start))
}

func (t *stateTable) encodePiece(w *workspace, write func(*encoder)) []byte {
	return w.encodePiece(func(out *encoder) {
		out.writeCount(t.number)
		write(out)
	})
}

// spillPiece adds the piece of the partitioned sections that write encodes.
func (t *stateTable) spillPiece(w *workspace, write func(*encoder)) {
	piece := t.encodePiece(w, write)
	in := w.openPiece(piece)
	in.readIndex(t.number + 1)
	t.addPiece(in, piece)
}

// addPiece retains piece, whose sections in has not read.
func (t *stateTable) addPiece(in *decoder, piece []byte) {
	t.memory.charge(len(piece))
	t.spilledBytes += len(piece)
	t.pieces, t.partitions = appendCharged(t.runtime, t.pieces, piece), extendSlice(t.runtime, t.partitions, partitionCount)
	for len(in.data) > 0 {
		partition := in.readIndex(partitionCount)
		section := in.readFixed(int(binary.LittleEndian.Uint32(in.readFixed(4))))
		t.partitions[partition] = appendCharged(t.runtime, t.partitions[partition], section)
	}
}

// loadPartition merges the sections of a partition into the live table, which does not spill.
func (t *stateTable) loadPartition(w *workspace, partition int) {
	for _, section := range t.partitions[partition] {
		in := decoder{runtime: w.runtime, temporary: &w.stepArena, data: section}
		t.mergeSection(w, &in, t.updateLiveGroups)
		in.require(len(in.data) == 0)
	}
}

func (t *stateTable) mergeSection(w *workspace, in *decoder, add func(*workspace, []*vector, func(groups []uint32))) {
	defer w.stepArena.releaseTo(w.stepArena.getMark())
	add(w, in.readSectionKeys(len(t.keys.values)), func(groups []uint32) {
		for _, state := range t.accumulators {
			state.merge(in, groups)
		}
	})
}

// encodeLiveGroups calls consume for each section of the live groups, with the function that writes it.
func (t *stateTable) encodeLiveGroups(w *workspace, consume func(write func(*encoder))) {
	t.extendAccumulators(t.keys.getGroupCount())
	t.keys.visitGroups(&w.stepArena, func(keys []*vector, groups []uint32) {
		consume(func(out *encoder) {
			newSectionWriter(&w.stepArena, keys, groups, t.accumulators).writeSection(out, identityCodes[:len(groups)])
		})
	})
}

// compactIfDue merges the sections of each partition. The first one that has any is the sample that shows whether it pays.
func (t *stateTable) compactIfDue(w *workspace) {
	if t.spilledBytes < max(t.compactionBytes, t.spillLimits.minCompactionBytes) {
		return
	}
	t.spillLiveGroups(w)
	previousBytes, previousPieceCount, isSample := t.spilledBytes, len(t.pieces), true
	for partition, sections := range t.partitions {
		if len(sections) == 0 {
			continue
		}
		if t.loadPartition(w, partition); isSample && t.lookupCount < 2*t.keys.getGroupCount() {
			t.reset()
			t.compactionBytes = 2 * t.spilledBytes
			return
		}
		clear(sections)
		t.partitions[partition], isSample = sections[:0], false
		t.encodeLiveGroups(w, func(write func(*encoder)) {
			t.spillPiece(w, func(out *encoder) { writePartitioned(out, partition, write) })
		})
		t.reset()
	}
	// An old piece has sections of all partitions, so it is freed only now.
	t.pieces = slices.Delete(t.pieces, 0, previousPieceCount)
	t.memory.charge(-previousBytes)
	t.spilledBytes -= previousBytes
	t.compactionBytes, t.skipsLookups = 2*t.spilledBytes, false
}

// appendPieces appends the state of the table to partial.
func (t *stateTable) appendPieces(w *workspace, partial Partial) Partial {
	if t.partitions != nil {
		t.spillLiveGroups(w)
		return append(partial, t.pieces...)
	}
	t.encodeLiveGroups(w, func(write func(*encoder)) {
		partial = append(partial, t.encodePiece(w, func(out *encoder) {
			out.writeCount(unpartitioned)
			write(out)
		}))
	})
	return partial
}

// merge adds a piece of the output of appendPieces, and retains it if it is partitioned. in has read the table's number.
func (t *stateTable) merge(w *workspace, in *decoder, piece []byte) {
	if in.require(len(in.data) > 0); in.data[0] == unpartitioned {
		in.readFixed(1)
		t.mergeSection(w, in, t.addGroups)
		in.require(len(in.data) == 0)
		return
	}
	in.require(len(t.keys.values) > 0)
	t.addPiece(in, piece)
}

// drain calls visit for all groups, as keyTable.visitGroups does. A group's state is complete, and valid only during the call.
func (t *stateTable) drain(w *workspace, visit func(keys []*vector, groups []uint32)) {
	if t.partitions == nil {
		t.extendAccumulators(t.keys.getGroupCount())
		t.keys.visitGroups(&w.stepArena, visit)
		return
	}
	t.spillLiveGroups(w)
	for partition := range t.partitions {
		t.loadPartition(w, partition)
		t.keys.visitGroups(&w.stepArena, visit)
		t.reset()
	}
	t.releasePartitions()
}

func (t *stateTable) releasePartitions() {
	t.memory.charge(-t.spilledBytes)
	t.pieces, t.partitions, t.spilledBytes = nil, nil, 0
}
