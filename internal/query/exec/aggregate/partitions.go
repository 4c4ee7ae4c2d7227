package aggregate

import (
	"encoding/binary"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

// sectionStore holds spilled groups, by partition. Its memory is charged to the Runtime of its table.
type sectionStore struct {
	// skippedHashBits is the number of leading bits that the hashes of all groups have in common.
	skippedHashBits int
	// pieces and partitions are nil until the first spill. partitions lists the sections within pieces.
	pieces     queryresult.Partial
	partitions [][][]byte
	byteCount  int
}

// addPiece retains piece, whose sections in has not read.
func (s *sectionStore) addPiece(in *codec.Decoder, piece []byte) {
	in.Memory.Charge(len(piece))
	s.byteCount += len(piece)
	s.pieces, s.partitions = vector.AppendCharged(in.Runtime, s.pieces, piece), vector.ExtendSlice(in.Runtime, s.partitions, PartitionCount)
	for len(in.Data) > 0 {
		partition := in.ReadIndex(PartitionCount)
		section := in.ReadFixed(int(binary.LittleEndian.Uint32(in.ReadFixed(4))))
		s.partitions[partition] = vector.AppendCharged(in.Runtime, s.partitions[partition], section)
	}
}

// computeMemorySize returns the bytes that are charged for s.
func (s *sectionStore) computeMemorySize() int {
	sliceCount := cap(s.pieces) + cap(s.partitions)
	for _, sections := range s.partitions {
		sliceCount += cap(sections)
	}
	return s.byteCount + sliceCount*vector.GetSize[[]byte]()
}

// release empties s.
func (s *sectionStore) release(r *vector.Runtime) {
	r.Memory.Charge(-s.computeMemorySize())
	*s = sectionStore{skippedHashBits: s.skippedHashBits}
}

func sumSectionSizes(sections [][]byte) (byteCount int) {
	for _, section := range sections {
		byteCount += len(section)
	}
	return byteCount
}

// mergeSections adds sections to the live groups, which do not spill.
func (t *StateTable) mergeSections(w *vector.Workspace, sections [][]byte) {
	for _, section := range sections {
		in := codec.Decoder{Runtime: w.Runtime, Temporary: &w.StepArena, Data: section}
		t.mergeSection(w, &in, t.updateLiveGroups)
		in.Require(len(in.Data) == 0)
	}
}

// subdivide partitions the sections of one partition again, by the next bits of the hashes. REQUIRES: no group is live.
func (t *StateTable) subdivide(w *vector.Workspace, sections [][]byte) *sectionStore {
	parts := &sectionStore{skippedHashBits: partitionBits, partitions: vector.ExtendSlice(t.Runtime, [][][]byte(nil), PartitionCount)}
	for index := range sections {
		if t.mergeSections(w, sections[index:index+1]); t.keys.getGroupCount() > t.limits.MaxLiveGroups {
			t.spillLiveGroups(w, parts)
		}
	}
	t.spillLiveGroups(w, parts)
	return parts
}

// loadPartition calls visit, once or several times, with the complete states of some groups of a partition as the live groups.
// REQUIRES: no group is live.
func (t *StateTable) loadPartition(w *vector.Workspace, partition int, visit func()) {
	parts := t.spilled.partitions[partition : partition+1]
	if sumSectionSizes(parts[0]) > t.limits.MaxLoadedBytes {
		store := t.subdivide(w, parts[0])
		defer store.release(t.Runtime)
		parts = store.partitions
	}
	for _, sections := range parts {
		if len(sections) > 0 {
			t.mergeSections(w, sections)
			visit()
			t.reset()
		}
	}
}

// PartitionRange is the partitions from First up to End, which is excluded.
type PartitionRange struct{ First, End int }

// PartitionedGroups holds the spilled groups of some tables of one plan. It is immutable, and is charged to no budget.
type PartitionedGroups struct {
	// tables is indexed by the number of a table.
	tables []sectionStore
}

// ComputeMemorySize returns the bytes that g retains.
func (g *PartitionedGroups) ComputeMemorySize() (byteCount int64) {
	for index := range g.tables {
		byteCount += int64(g.tables[index].computeMemorySize())
	}
	return byteCount
}

// ListSizes returns the bytes of each partition, or nil if there is no group.
func (g *PartitionedGroups) ListSizes() (sizes []int64) {
	for _, table := range g.tables {
		for partition, sections := range table.partitions {
			if sizes == nil {
				sizes = make([]int64, PartitionCount)
			}
			sizes[partition] += int64(sumSectionSizes(sections))
		}
	}
	return sizes
}

// AppendRange appends a copy of the groups in partitions to partial.
func (g *PartitionedGroups) AppendRange(partial queryresult.Partial, partitions PartitionRange) queryresult.Partial {
	const sectionHeaderSize = 5
	for number, table := range g.tables {
		if table.partitions == nil {
			continue
		}
		selected, size := table.partitions[partitions.First:partitions.End], 0
		for _, sections := range selected {
			size += sumSectionSizes(sections) + sectionHeaderSize*len(sections)
		}
		if size == 0 {
			continue
		}
		piece := binary.AppendUvarint(codec.StartPiece(binary.MaxVarintLen16+size), uint64(number))
		for index, sections := range selected {
			for _, section := range sections {
				piece = append(binary.LittleEndian.AppendUint32(append(piece, byte(partitions.First+index)), uint32(len(section))), section...)
			}
		}
		partial = append(partial, piece)
	}
	return partial
}

// TakePartitions removes all groups that have keys, and returns those of the states and those of the sets. The tallies remain.
func (g *GroupTable) TakePartitions(w *vector.Workspace) (states, sets *PartitionedGroups) {
	states, sets = &PartitionedGroups{make([]sectionStore, 1)}, &PartitionedGroups{make([]sectionStore, 1+len(g.distinctSets))}
	for _, table := range g.ListTables() {
		if len(table.keys.values) == 0 {
			continue
		}
		target := sets
		if table == g.States {
			target = states
		}
		table.spillLiveGroups(w, &table.spilled)
		target.tables[table.Number], table.compactionBytes = table.spilled, 0
		table.spilled.release(table.Runtime)
	}
	return states, sets
}

// Compact merges the groups with equal keys in all tables.
func (g *GroupTable) Compact(w *vector.Workspace) {
	for _, table := range g.ListTables() {
		if table.spilled.partitions != nil {
			table.compact(w)
		}
	}
}

// GetSpilledBytes returns the size of the spilled groups of all tables.
func (g *GroupTable) GetSpilledBytes() (byteCount int) {
	for _, table := range g.ListTables() {
		byteCount += table.spilled.byteCount
	}
	return byteCount
}

// KeyBatch is the spilled states of a table whose hashes are in one interval.
type KeyBatch [][]byte

// VisitKeyBatches empties the states of tables, whose sets are empty. It calls visit for consecutive intervals of the hashes, with the
// batch of each table. run calls its argument with the workspace of the table at index.
func VisitKeyBatches(tables []*GroupTable, run func(index int, operation func(*vector.Workspace)) error, visit func([]KeyBatch) error) error {
	stores := make([]*sectionStore, len(tables))
	for index, table := range tables {
		stores[index] = &table.States.spilled
		if err := run(index, func(w *vector.Workspace) { table.States.spillLiveGroups(w, stores[index]) }); err != nil {
			return err
		}
	}
	// The rows of a batch are boxed, which takes many times their encoded size.
	maxBytes := tables[0].States.limits.MaxLoadedBytes / 8
	return visitStores(stores, maxBytes, func(batches []KeyBatch, byteCount int) error {
		if byteCount <= 2*maxBytes {
			return visit(batches)
		}
		parts := make([]*sectionStore, len(tables))
		for index, table := range tables {
			if err := run(index, func(w *vector.Workspace) { parts[index] = table.States.subdivide(w, batches[index]) }); err != nil {
				return err
			}
			defer parts[index].release(table.States.Runtime)
		}
		return visitStores(parts, maxBytes, func(batches []KeyBatch, _ int) error { return visit(batches) })
	})
}

// visitStores calls visit with the sections that each of stores has in a run of partitions, which is one or has at most maxBytes.
func visitStores(stores []*sectionStore, maxBytes int, visit func(batches []KeyBatch, byteCount int) error) error {
	var sizes [PartitionCount]int
	for _, store := range stores {
		for partition, sections := range store.partitions {
			sizes[partition] += sumSectionSizes(sections)
		}
	}
	for first, end := 0, 0; first < PartitionCount; first = end {
		byteCount := sizes[first]
		for end++; end < PartitionCount && byteCount+sizes[end] <= maxBytes; end++ {
			byteCount += sizes[end]
		}
		if byteCount == 0 {
			continue
		}
		batches := make([]KeyBatch, len(stores))
		for index, store := range stores {
			if store.partitions != nil {
				batches[index] = slices.Concat(store.partitions[first:end]...)
			}
		}
		if err := visit(batches, byteCount); err != nil {
			return err
		}
	}
	return nil
}

// VisitBatch calls visit with frames of the groups of batch that satisfy HAVING.
func (g *GroupTable) VisitBatch(w *vector.Workspace, batch KeyBatch, visit func(*vector.Frame)) {
	g.States.mergeSections(w, batch)
	g.States.keys.visitGroups(&w.StepArena, func(keys []*vector.Vector, groups []uint32) { g.visitFrame(w, keys, groups, visit) })
	g.States.reset()
}
