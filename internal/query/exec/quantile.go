package exec

import (
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// minCompactedItems is the length from which the repeated values of a sample are joined while it grows.
	minCompactedItems = 1024
	// maxSortedItems is the length up to which items are sorted without a selection first.
	maxSortedItems = 32
	// estimateSize is the number of items from which a quantile is estimated, with a standard error of at most 1.6% of the ranks.
	estimateSize = 1024
)

// sampleItem is a value with its number of occurrences.
type sampleItem struct {
	// bits is value.Value.Bits, or an ID in quantileAccumulator.others if the kind is Null.
	bits int64
	// weight holds the count above 4 bits for the kind.
	weight int64
}

func newSampleItem(kind value.Kind, bits, count int64) sampleItem {
	return sampleItem{bits, count<<4 | int64(kind)}
}

func (i sampleItem) getKind() value.Kind { return value.Kind(i.weight & 15) }
func (i sampleItem) getCount() int64     { return i.weight >> 4 }

// sample holds the values of one group, in no order.
//
// Invariant: past minCompactedItems, it has at most about 16 times as many items as distinct values.
type sample struct {
	items []sampleItem
	// compactionLength is zero unless the last compaction joined few items. It is then the length for the next one.
	compactionLength int
}

// quantileAccumulator keeps all values of each group. Appending a value and selecting by rank cost much less than
// hashing it and sorting, so repeated values are joined only as often as bounds the memory.
type quantileAccumulator struct {
	*runtime
	samples []sample
	// others holds the values that bits cannot.
	others valueTable
	// Buffers of compact and findByRank.
	probe    []sampleItem
	index    hashIndex
	prefixes []weightedKey
}

func newQuantileAccumulator(r *runtime) *quantileAccumulator {
	return &quantileAccumulator{runtime: r, others: valueTable{runtime: r}}
}

func (q *quantileAccumulator) extend(groupCount int) {
	q.samples = extendSlice(q.runtime, q.samples, groupCount)
}

func (q *quantileAccumulator) truncate(groupCount int) {
	for index := groupCount; index < len(q.samples); index++ {
		q.memory.charge(-cap(q.samples[index].items) * getSize[sampleItem]())
	}
	if q.samples = truncateSlice(q.samples, groupCount); groupCount == 0 {
		q.others.reset()
	}
}

func (q *quantileAccumulator) addItem(group uint32, item sampleItem) {
	s := &q.samples[group]
	if len(s.items) == cap(s.items) {
		q.reserveItems(s, 1)
	}
	s.items = append(s.items, item)
}

// reserveItems makes room for count more items, by compaction if that is due.
func (q *quantileAccumulator) reserveItems(s *sample, count int) {
	if len(s.items)+count > cap(s.items) && len(s.items) >= max(minCompactedItems, s.compactionLength) {
		q.compact(s)
		count = max(count, len(s.items))
	}
	s.items = extendSlice(q.runtime, s.items, len(s.items)+count)[:len(s.items)]
	q.meter.Charge(50)
}

// compact joins repeated items, unless most are distinct. In a long sample, a share of the distinct values shows that.
func (q *quantileAccumulator) compact(s *sample) {
	const probeShare = 16
	length := len(s.items)
	if length > 4*minCompactedItems {
		q.probe = q.probe[:0]
		for _, item := range s.items {
			if q.meter.Charge(2); hashNumber(item.bits)>>8%probeShare == 0 {
				q.probe = appendCharged(q.runtime, q.probe, item)
			}
		}
		if probeShare*len(q.joinItems(q.probe)) > length/4 {
			s.compactionLength = 2 * length
			return
		}
	}
	if s.items, s.compactionLength = q.joinItems(s.items), 0; len(s.items) > length/4 {
		s.compactionLength = 2 * length
	}
}

// joinItems joins the items that have the same kind and bits, in place.
func (q *quantileAccumulator) joinItems(items []sampleItem) []sampleItem {
	q.index.reset(q.runtime, len(items))
	kept := items[:0]
nextItem:
	for _, item := range items {
		q.meter.Charge(15)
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

func (q *quantileAccumulator) newItem(temporary *arena, v value.Value, count int64) sampleItem {
	if v.Kind != value.String && v.Kind != value.Array && v.Kind != value.Interval {
		return newSampleItem(v.Kind, v.Bits, count)
	}
	defer temporary.releaseTo(temporary.getMark())
	var id [1]uint32
	q.others.internValues(temporary, id[:], func(int) value.Value { return v })
	return newSampleItem(value.Null, int64(id[0]), count)
}

func (q *quantileAccumulator) getValue(item sampleItem) value.Value {
	if item.getKind() == value.Null {
		return q.others.getValue(uint32(item.bits))
	}
	return value.Value{Kind: item.getKind(), Bits: item.bits}
}

func (q *quantileAccumulator) addRows(temporary *arena, groups []uint32, arguments []*vector) {
	argument := arguments[0]
	switch argument.layout {
	case layoutInts:
		for row, code := range argument.codes {
			if int(code) < len(argument.ints) {
				q.addItem(groups[row], newSampleItem(argument.kind, argument.ints[code], 1))
			}
		}
	case layoutFloats:
		for row, code := range argument.codes {
			if int(code) < len(argument.floats) {
				q.addItem(groups[row], newSampleItem(value.Float, int64(math.Float64bits(argument.floats[code])), 1))
			}
		}
	default:
		// A weight of zero marks an entry that was not converted yet.
		bits, weights := temporary.newInts(argument.entryCount), temporary.newInts(argument.entryCount)
		clear(weights)
		for row, code := range argument.codes {
			if q.meter.Charge(10); int(code) >= len(weights) {
				continue
			} else if weights[code] == 0 {
				entry := argument.getEntry(code)
				if entry.Kind == value.Null {
					continue
				}
				item := q.newItem(temporary, entry, 1)
				bits[code], weights[code] = item.bits, item.weight
			}
			q.addItem(groups[row], sampleItem{bits[code], weights[code]})
		}
	}
}

func (q *quantileAccumulator) encode(out *encoder, groups []uint32) {
	q.encodeItems(out, groups, func(group uint32) []sampleItem { return q.samples[group].items })
}

// encodeItems writes the number of items of each group, then the weights and bits of all items in blocks.
// Each block is followed by its other values. The result of listItems is needed only until the next call.
func (q *quantileAccumulator) encodeItems(out *encoder, groups []uint32, listItems func(group uint32) []sampleItem) {
	defer out.temporary.releaseTo(out.temporary.getMark())
	lengths, itemCount := out.temporary.newInts(len(groups)), 0
	for index, group := range groups {
		if s := &q.samples[group]; len(s.items) > maxSortedItems && s.compactionLength == 0 {
			q.compact(s)
		}
		lengths[index] = int64(len(listItems(group)))
		itemCount += int(lengths[index])
	}
	out.reserve(8 * itemCount)
	out.writeInts(lengths)
	weights, bits := out.temporary.newInts(packedBlockSize)[:0], out.temporary.newInts(packedBlockSize)[:0]
	writeBlock := func() {
		out.writeInts(weights)
		out.writeInts(bits)
		for index, weight := range weights {
			if item := (sampleItem{bits[index], weight}); item.getKind() == value.Null {
				out.writeValue(q.getValue(item))
			}
		}
		weights, bits = weights[:0], bits[:0]
	}
	for _, group := range groups {
		for _, item := range listItems(group) {
			if weights, bits = append(weights, item.weight), append(bits, item.bits); len(weights) == packedBlockSize {
				writeBlock()
			}
		}
	}
	writeBlock()
}

// readItems reads the output of encodeItems, and passes runs of items of one group to add.
func (q *quantileAccumulator) readItems(in *decoder, groups []uint32, add func(group uint32, remainingCount int, items []sampleItem)) {
	lengths, unreadCount := in.readInts(len(groups)), 0
	for _, length := range lengths {
		unreadCount += int(length)
		in.require(uint64(length) <= math.MaxUint32 && unreadCount <= len(in.data)*packedBlockSize)
	}
	buffer := make([]sampleItem, min(unreadCount, packedBlockSize))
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

func (q *quantileAccumulator) readBlock(in *decoder, block []sampleItem) {
	defer in.temporary.releaseTo(in.temporary.getMark())
	weights, bits := in.readInts(len(block)), in.readInts(len(block))
	for index := range block {
		item := sampleItem{bits[index], weights[index]}
		if kind := item.getKind(); kind != value.Int && kind != value.Float || item.getCount() <= 0 {
			in.require(item.getCount() > 0 && kind < value.Interval && kind != value.String && kind != value.Array)
			if kind == value.Null {
				other := in.readValue()
				in.require(other.Kind != value.Null)
				item = q.newItem(in.temporary, other, item.getCount())
			}
		}
		block[index] = item
	}
}

func (q *quantileAccumulator) merge(in *decoder, groups []uint32) {
	q.readItems(in, groups, func(group uint32, remainingCount int, items []sampleItem) {
		s := &q.samples[group]
		q.reserveItems(s, remainingCount)
		s.items = append(s.items, items...)
	})
}

func (q *quantileAccumulator) getResult(aggregate plan.Aggregate, group uint32) value.Value {
	return q.computeQuantile(aggregate, q.samples[group].items)
}

// computeQuantile reorders items.
func (q *quantileAccumulator) computeQuantile(aggregate plan.Aggregate, items []sampleItem) value.Value {
	var total float64
	for _, item := range items {
		total += float64(item.getCount())
	}
	if q.meter.Charge(len(items)); aggregate.Statistic == plan.DiscreteQuantile {
		result, _ := q.findByRank(items, int64(max(1, total-math.Floor(total-total*aggregate.Quantile)))-1, aggregate.Quantile)
		return result
	}
	rank, fraction := math.Modf((total - 1) * aggregate.Quantile)
	low, high := q.findByRank(items, int64(rank), aggregate.Quantile)
	if fraction == 0 {
		high = low
	}
	if low.Kind.Class() != value.Int || high.Kind.Class() != value.Int {
		return low
	}
	return value.NewFloat(low.Float() + (high.Float()-low.Float())*fraction)
}

// findByRank returns the values with the zero-based ranks rank and rank+1, or NULL where there is none.
// quantile is the rank's approximate share of the total count. It reorders items.
func (q *quantileAccumulator) findByRank(items []sampleItem, rank int64, quantile float64) (low, high value.Value) {
	if len(items) > 4*estimateSize {
		items, rank = q.narrowByEstimate(items, rank, quantile)
	}
	if len(items) > maxSortedItems {
		items, rank = q.narrowItems(items, rank)
	}
	slices.SortFunc(items, func(a, b sampleItem) int {
		q.meter.Charge(20)
		return compareRepresentations(q.getValue(a), q.getValue(b))
	})
	// Equal values are represented by the first, so that 1 stands for 1.0, as it does in a key.
	var current value.Value
	for _, item := range items {
		if v := q.getValue(item); value.Compare(v, current) != 0 {
			if current = v; v.Kind == value.Float && v.Float() == 0 {
				current.Bits = 0
			}
		}
		if q.meter.Charge(20); rank >= 0 {
			low = current
		}
		if rank -= item.getCount(); rank < -1 {
			return low, current
		}
	}
	return low, value.Value{}
}

// collectPrefixes returns the sort prefix and count of every stride-th item in q.prefixes, and the sum of the counts.
func (q *quantileAccumulator) collectPrefixes(items []sampleItem, stride int) (prefixes []weightedKey, total int64) {
	q.prefixes = extendSlice(q.runtime, q.prefixes[:0], len(items)/stride)
	for index := range q.prefixes {
		item := items[index*stride]
		q.prefixes[index], total = weightedKey{getSortPrefix(q.getValue(item), value.SortOrder{}), item.getCount()}, total+item.getCount()
		q.meter.Charge(5)
	}
	return q.prefixes, total
}

// narrowByEstimate is narrowItems in one pass, for many items, of which it keeps about a tenth. If the estimate is wrong, it keeps all.
func (q *quantileAccumulator) narrowByEstimate(items []sampleItem, rank int64, quantile float64) ([]sampleItem, int64) {
	const margin = 0.05
	prefixes, total := q.collectPrefixes(items, len(items)/estimateSize)
	first, last := int64(math.MinInt64), int64(math.MaxInt64)
	if quantile > margin {
		first = selectKey(&q.meter, prefixes, int64((quantile-margin)*float64(total)))
	}
	if quantile < 1-margin {
		last = selectKey(&q.meter, prefixes, int64((quantile+margin)*float64(total)))
	}
	kept, lowerCount, keptCount := q.keepRange(items, first, last)
	if rank < lowerCount || rank+1 >= lowerCount+keptCount && last != math.MaxInt64 {
		return items, rank
	}
	return kept, rank - lowerCount
}

// narrowItems moves the few items that can have the ranks rank and rank+1 to the front, by their sort prefixes.
// It returns them, and rank among them.
func (q *quantileAccumulator) narrowItems(items []sampleItem, rank int64) ([]sampleItem, int64) {
	prefixes, _ := q.collectPrefixes(items, 1)
	first := selectKey(&q.meter, prefixes, rank)
	// distance is that to the next larger prefix, minus one. The subtraction makes it larger for every other prefix.
	distance := uint64(math.MaxInt64 - first - 1)
	for _, prefix := range prefixes {
		distance = min(distance, uint64(prefix.key-first-1))
		q.meter.Charge(1)
	}
	kept, lowerCount, _ := q.keepRange(items, first, first+int64(distance)+1)
	return kept, rank - lowerCount
}

// keepRange moves the items with a sort prefix in [first, last] to the front and returns them, with the sums of the counts below and in the range.
func (q *quantileAccumulator) keepRange(items []sampleItem, first, last int64) (kept []sampleItem, lowerCount, keptCount int64) {
	length := 0
	for index, item := range items {
		prefix := getSortPrefix(q.getValue(item), value.SortOrder{})
		if q.meter.Charge(5); uint64(prefix-first) <= uint64(last-first) {
			items[index], items[length] = items[length], item
			length, keptCount = length+1, keptCount+item.getCount()
		}
		lowerCount += item.getCount() & -int64(toByte(prefix < first))
	}
	return items[:length], lowerCount, keptCount
}
