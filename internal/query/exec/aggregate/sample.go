package aggregate

import (
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// runLength is the number of items in a run, and the length from which the repeated values of a sample are joined while it grows.
	runLength = codec.PackedBlockSize
	// compactionFactor is the least growth of a sample between compactions, and the least gain for which one joins a sample.
	compactionFactor = 4
	// A sample of manyDistinctValues or more needs largeSampleGain. Joining them costs more than sending a few times as many, packed.
	manyDistinctValues, largeSampleGain = 16 << 10, 16
	// minProbedLength is the length from which a sample is joined only after an estimate of the gain.
	minProbedLength = 256
)

// sampleItem is a value with its number of occurrences.
type sampleItem struct {
	// bits is value.Value.Bits, or an ID in sampleSet.others if the kind is Null.
	bits int64
	// weight holds the count above 4 bits for the kind.
	weight int64
}

func newSampleItem(kind value.Kind, bits, count int64) sampleItem {
	return sampleItem{bits, count<<4 | int64(kind)}
}

func (i sampleItem) getKind() value.Kind { return value.Kind(i.weight & 15) }
func (i sampleItem) getCount() int64     { return i.weight >> 4 }
func (i sampleItem) isNumber() bool      { return i.getKind()-value.Int <= value.Float-value.Int }

// sample holds the values of one group, in no order.
//
// Invariant: past runLength, it has at most about compactionFactor times largeSampleGain times as many items as distinct values.
type sample struct {
	items []sampleItem
	// Each of runs is an encoded block of runLength numbers, at up to 8 bytes each. It is immutable, and is not decoded by a merge.
	runs             [][]byte
	compactionLength int
}

func (s *sample) getLength() int { return len(s.items) + runLength*len(s.runs) }

// sampleSet keeps all values of each group. Appending a value and selecting by rank cost much less than
// hashing it and sorting, so repeated values are joined only as often as bounds the memory.
type sampleSet struct {
	*vector.Runtime
	samples []sample
	// createsRuns moves the items of a long sample to runs, so that they are not copied as it grows.
	createsRuns bool
	// others holds the values that bits cannot.
	others valueTable
	// Buffers of listItems, compact and setItems.
	unpacked, probe []sampleItem
	index           hashIndex
	encoded         []byte
}

func newSampleSet(r *vector.Runtime, createsRuns bool) sampleSet {
	return sampleSet{Runtime: r, createsRuns: createsRuns, others: valueTable{Runtime: r}}
}

func (q *sampleSet) extend(groupCount int) {
	q.samples = vector.ExtendSlice(q.Runtime, q.samples, groupCount)
}

func (q *sampleSet) truncate(groupCount int) {
	for index := groupCount; index < len(q.samples); index++ {
		q.releaseRuns(&q.samples[index])
		q.Memory.Charge(-cap(q.samples[index].items) * vector.GetSize[sampleItem]())
	}
	if q.samples = vector.TruncateSlice(q.samples, groupCount); groupCount == 0 {
		q.others.reset()
	}
}

func (q *sampleSet) addRun(s *sample, run []byte) {
	q.Memory.Charge(len(run))
	s.runs = vector.AppendCharged(q.Runtime, s.runs, slices.Clone(run))
	q.Meter.Charge(len(run) / 4)
}

func (q *sampleSet) releaseRuns(s *sample) {
	for _, run := range s.runs {
		q.Memory.Charge(-len(run))
	}
	q.Memory.Charge(-cap(s.runs) * vector.GetSize[[]byte]())
	s.runs = nil
}

func (q *sampleSet) addItem(temporary *vector.Arena, group uint32, item sampleItem) {
	s := &q.samples[group]
	if len(s.items) == cap(s.items) {
		q.reserveItems(temporary, s, 1)
	}
	s.items = append(s.items, item)
}

// reserveItems makes room for count more items.
func (q *sampleSet) reserveItems(temporary *vector.Arena, s *sample, count int) {
	if len(s.items)+count > cap(s.items) && len(s.items) >= runLength && !q.compactIfDue(temporary, s) {
		q.setItems(temporary, s, s.items)
	}
	s.items = vector.ExtendSlice(q.Runtime, s.items, len(s.items)+count)[:len(s.items)]
	q.Meter.Charge(50)
}

// setItems replaces s.items by items, which it may modify, or by what remains of them after it has created runs.
func (q *sampleSet) setItems(temporary *vector.Arena, s *sample, items []sampleItem) {
	if q.createsRuns {
		for items = q.preferNumbers(items, len(s.runs) > 0); len(items) >= runLength && items[0].isNumber(); items = items[runLength:] {
			out := codec.Encoder{Runtime: q.Runtime, Temporary: temporary, Data: q.encoded[:0]}
			q.writeBlock(&out, items[:runLength])
			q.encoded = out.Data
			q.addRun(s, out.Data)
		}
	}
	s.items = vector.ExtendSlice(q.Runtime, s.items[:0], len(items))
	copy(s.items, items)
}

// preferNumbers removes the other kinds from items, if there is a number among them or if hasNumber is set.
func (q *sampleSet) preferNumbers(items []sampleItem, hasNumber bool) []sampleItem {
	q.Meter.Charge(len(items))
	if hasNumber || slices.ContainsFunc(items, sampleItem.isNumber) {
		for _, item := range items {
			if !item.isNumber() {
				return slices.DeleteFunc(items, func(item sampleItem) bool { return !item.isNumber() })
			}
		}
	}
	return items
}

// listItems returns all items of s, which may be reordered. The result is valid until the next call.
func (q *sampleSet) listItems(temporary *vector.Arena, s *sample) []sampleItem {
	if len(s.runs) == 0 {
		return s.items
	}
	q.unpacked = vector.ExtendSlice(q.Runtime, q.unpacked[:0], s.getLength())
	for index, run := range s.runs {
		q.readRun(temporary, run, q.unpacked[index*runLength:][:runLength])
	}
	copy(q.unpacked[runLength*len(s.runs):], s.items)
	return q.unpacked
}

func (q *sampleSet) readRun(temporary *vector.Arena, run []byte, block []sampleItem) {
	in := codec.Decoder{Runtime: q.Runtime, Temporary: temporary, Data: run}
	q.readBlock(&in, block)
	in.Require(len(in.Data) == 0)
}

// compactIfDue joins the repeated items of s if it has grown enough, unless most are distinct. It reports whether it did.
func (q *sampleSet) compactIfDue(temporary *vector.Arena, s *sample) (isCompacted bool) {
	length := s.getLength()
	if length < s.compactionLength {
		return false
	}
	minGain, distinctCount := compactionFactor, 0
	if length >= minProbedLength {
		distinctCount = q.estimateDistinctCount(temporary, s)
	}
	if distinctCount >= manyDistinctValues {
		minGain = largeSampleGain
	}
	if isCompacted = distinctCount <= length/minGain; isCompacted {
		items := q.joinItems(q.listItems(temporary, s))
		q.releaseRuns(s)
		q.setItems(temporary, s, items)
	}
	if s.compactionLength = compactionFactor * s.getLength(); minGain == largeSampleGain {
		s.compactionLength = max(s.compactionLength, minGain*distinctCount) // No shorter sample could reach the gain.
	}
	return isCompacted
}

// estimateDistinctCount counts the distinct values whose hashes are in a small range.
func (q *sampleSet) estimateDistinctCount(temporary *vector.Arena, s *sample) int {
	probeShare := uint32(max(16, s.getLength()/runLength))
	q.probe = q.probe[:0]
	addToProbe := func(items []sampleItem) {
		limit := math.MaxUint32 / probeShare
		for _, item := range items {
			// The index takes its buckets from the high bits of the hash of the bits, so the range is one of another hash.
			if hashNumber(^item.bits) <= limit {
				q.probe = vector.AppendCharged(q.Runtime, q.probe, item)
			}
		}
		q.Meter.Charge(2 * len(items))
	}
	q.unpacked = vector.ExtendSlice(q.Runtime, q.unpacked[:0], runLength)
	for _, run := range s.runs {
		q.readRun(temporary, run, q.unpacked)
		addToProbe(q.unpacked)
	}
	for items := range slices.Chunk(s.items, runLength) {
		addToProbe(items)
	}
	return int(probeShare) * len(q.joinItems(q.probe))
}

// joinItems joins the items that have the same kind and bits, in place.
func (q *sampleSet) joinItems(items []sampleItem) []sampleItem {
	q.index.reset(q.Runtime, len(items))
	kept := items[:0]
nextItem:
	for _, item := range items {
		q.Meter.Charge(15)
		hash := hashNumber(item.bits)
		for id := range q.index.listCandidates(hash) {
			if other := &kept[id]; other.bits == item.bits && other.getKind() == item.getKind() {
				other.weight += item.weight &^ 15
				continue nextItem
			}
		}
		q.index.insert(hash, uint32(len(kept)))
		kept = append(kept, item)
	}
	return kept
}

func (q *sampleSet) newItem(temporary *vector.Arena, v value.Value, count int64) sampleItem {
	if v.Kind != value.String && v.Kind != value.Array && v.Kind != value.Interval {
		return newSampleItem(v.Kind, v.Bits, count)
	}
	defer temporary.ReleaseTo(temporary.GetMark())
	var id [1]uint32
	q.others.internValues(temporary, id[:], func(int) value.Value { return v })
	return newSampleItem(value.Null, int64(id[0]), count)
}

func (q *sampleSet) getValue(item sampleItem) value.Value {
	if item.getKind() == value.Null {
		return q.others.getValue(uint32(item.bits))
	}
	return value.Value{Kind: item.getKind(), Bits: item.bits}
}

// encodeItems writes the number of items of each group, and then the items of all groups in blocks. It omits runs.
// The result of listItems is needed only until the next call.
func (q *sampleSet) encodeItems(out *codec.Encoder, groups []uint32, listItems func(group uint32) []sampleItem) {
	defer out.Temporary.ReleaseTo(out.Temporary.GetMark())
	lengths := out.Temporary.NewInts(len(groups))
	for index, group := range groups {
		if s := &q.samples[group]; len(s.items) > maxSortedItems {
			q.compactIfDue(out.Temporary, s)
		}
		lengths[index] = int64(len(listItems(group)))
	}
	out.WriteInts(lengths)
	q.probe = q.probe[:0]
	for _, group := range groups {
		for _, item := range listItems(group) {
			if q.probe = vector.AppendCharged(q.Runtime, q.probe, item); len(q.probe) == codec.PackedBlockSize {
				q.writeBlock(out, q.probe)
				q.probe = q.probe[:0]
			}
		}
	}
	q.writeBlock(out, q.probe)
}

// writeBlock writes the weights and the bits of up to PackedBlockSize items, and then their other values.
func (q *sampleSet) writeBlock(out *codec.Encoder, block []sampleItem) {
	defer out.Temporary.ReleaseTo(out.Temporary.GetMark())
	weights, bits := out.Temporary.NewInts(len(block)), out.Temporary.NewInts(len(block))
	for index, item := range block {
		weights[index], bits[index] = item.weight, item.bits
	}
	out.WriteInts(weights)
	out.WriteInts(bits)
	for _, item := range block {
		if item.getKind() == value.Null {
			out.WriteValue(q.getValue(item))
		}
	}
}

// readItems reads the output of encodeItems, and passes runs of items of one group to add.
func (q *sampleSet) readItems(in *codec.Decoder, groups []uint32, add func(group uint32, remainingCount int, items []sampleItem)) {
	lengths, unreadCount := in.ReadInts(len(groups)), 0
	for _, length := range lengths {
		unreadCount += int(length)
		in.Require(uint64(length) <= math.MaxUint32 && unreadCount <= len(in.Data)*codec.PackedBlockSize)
	}
	buffer := make([]sampleItem, min(unreadCount, codec.PackedBlockSize))
	var block []sampleItem
	for index, group := range groups {
		for remainingCount := int(lengths[index]); remainingCount > 0; {
			if len(block) == 0 {
				block = buffer[:min(unreadCount, len(buffer))]
				unreadCount -= len(block)
				q.readBlock(in, block)
			}
			count := min(remainingCount, len(block))
			add(group, remainingCount, block[:count])
			block, remainingCount = block[count:], remainingCount-count
		}
	}
}

func (q *sampleSet) readBlock(in *codec.Decoder, block []sampleItem) {
	defer in.Temporary.ReleaseTo(in.Temporary.GetMark())
	weights, bits := in.ReadInts(len(block)), in.ReadInts(len(block))
	for index := range block {
		item := sampleItem{bits[index], weights[index]}
		if kind := item.getKind(); !item.isNumber() || item.getCount() <= 0 {
			in.Require(item.getCount() > 0 && kind < value.Interval && kind != value.String && kind != value.Array)
			if kind == value.Null {
				other := in.ReadValue()
				in.Require(other.Kind != value.Null)
				item = q.newItem(in.Temporary, other, item.getCount())
			}
		}
		block[index] = item
	}
}
