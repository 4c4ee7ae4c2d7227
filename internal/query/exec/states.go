package exec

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
}

var defaultSpillLimits = spillLimits{maxLiveGroups: 64 << 10, minDirectGroups: 4 << 10, minCompactionBytes: 4 << 20}

// stateTable holds the accumulators' states for each combination of keys.
//
// A hash table of millions of groups misses the cache on every lookup, and must be copied as it grows. So groups are
// live only while they are few. Then they are spilled: encoded, in memory, as one section for each partition of the keys'
// hashes. Sections travel in a Partial as they are, and only drain merges them, one partition at a time, in the live table.
//
// Invariants:
//  1. A group's state is the merge of its live state and its states in the sections of one partition.
//  2. Equal keys have the same partition in every process, whatever their representation.
//  3. The sections are compacted whenever they have doubled, unless at least half of their groups are distinct.
type stateTable struct {
	*runtime
	keys         keyTable
	accumulators []accumulator
	// combinations is a buffer of combineRows.
	combinations valueTable

	// lookupCount is the number of groups that were looked up since the live table was last empty.
	lookupCount int
	// skipsLookups is set if most lookups find nothing. Large batches are then spilled directly.
	// The first large batch decides, and later each spill and compaction.
	skipsLookups, hasEstimate bool

	// partitions is nil until the table has spilled. Its sections are immutable.
	partitions                    [][][]byte
	spilledBytes, compactionBytes int
}

func newStateTable(r *runtime, keyCount int) *stateTable {
	return &stateTable{runtime: r, keys: newKeyTable(r, keyCount), combinations: valueTable{runtime: r}}
}

// addRows finds the groups of rowCount rows, and calls update to add the rows to the accumulators.
func (t *stateTable) addRows(w *workspace, keys []*vector, rowCount int, update func(*groupedRows)) {
	rows := w.combineRows(keys, rowCount, &t.combinations)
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
		var ends [partitionCount + 1]int
		data := w.encodeBytes(func(out *encoder) {
			for partition, rows := range blockRows {
				if len(rows) > 0 {
					writer.writeSection(out, rows)
				}
				ends[partition+1] = len(out.data)
			}
		})
		for partition := range partitionCount {
			if section := data[ends[partition]:ends[partition+1]]; len(section) > 0 {
				t.addSection(partition, section)
			}
		}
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

func (t *stateTable) addSection(partition int, section []byte) {
	if t.partitions == nil {
		t.partitions = extendSlice(t.runtime, t.partitions, partitionCount)
	}
	t.memory.charge(len(section))
	t.spilledBytes += len(section)
	t.partitions[partition] = appendCharged(t.runtime, t.partitions[partition], section)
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
	previousBytes, isSample := t.spilledBytes, true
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
		t.encodeLiveGroups(w, func(write func(*encoder)) { t.addSection(partition, w.encodeBytes(write)) })
		t.reset()
	}
	// Old sections share buffers across partitions, so they are freed only now.
	t.memory.charge(-previousBytes)
	t.spilledBytes -= previousBytes
	t.compactionBytes, t.skipsLookups = 2*t.spilledBytes, false
}

// encode writes each section after its partition number plus one, and then zero. The section of a partition has a length, so that merge need not read it.
func (t *stateTable) encode(w *workspace, out *encoder) {
	if t.partitions == nil {
		t.encodeLiveGroups(w, func(write func(*encoder)) {
			out.writeCount(unpartitioned + 1)
			write(out)
		})
	} else {
		t.spillLiveGroups(w)
	}
	for partition, sections := range t.partitions {
		for _, section := range sections {
			out.writeCount(partition + 1)
			out.attachBytes(section)
		}
	}
	out.writeCount(0)
}

// merge adds the output of encode, and retains the sections that belong to a partition.
func (t *stateTable) merge(w *workspace, in *decoder) {
	for {
		switch partition := in.readIndex(unpartitioned+2) - 1; partition {
		case -1:
			t.compactIfDue(w)
			return
		case unpartitioned:
			t.mergeSection(w, in, t.addGroups)
		default:
			in.require(len(t.keys.values) > 0)
			t.addSection(partition, in.readBytes())
		}
	}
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
	t.memory.charge(-t.spilledBytes)
	t.partitions, t.spilledBytes = nil, 0
}
