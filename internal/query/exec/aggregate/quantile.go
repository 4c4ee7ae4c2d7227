package aggregate

import (
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/sort"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// maxSortedItems is the length up to which items are sorted without a selection first.
	maxSortedItems = 32
	// estimateSize is the number of items from which a quantile is estimated, with a standard error of at most 1.6% of the ranks.
	estimateSize = 1024
)

// quantileAccumulator computes exact quantiles: of the numbers of a group, or of all its values if it has no number.
type quantileAccumulator struct {
	sampleSet
	// prefixes is a buffer of findByRank.
	prefixes []vector.WeightedKey
}

func (q *quantileAccumulator) addRows(temporary *vector.Arena, groups []uint32, arguments []*vector.Vector) {
	argument := arguments[0]
	switch argument.Layout {
	case vector.LayoutInts:
		for row, code := range argument.Codes {
			if int(code) < len(argument.Ints) {
				q.addItem(temporary, groups[row], newSampleItem(argument.Kind, argument.Ints[code], 1))
			}
		}
	case vector.LayoutFloats:
		for row, code := range argument.Codes {
			if int(code) < len(argument.Floats) {
				q.addItem(temporary, groups[row], newSampleItem(value.Float, int64(math.Float64bits(argument.Floats[code])), 1))
			}
		}
	default:
		// A weight of zero marks an entry that was not converted yet.
		bits, weights := temporary.NewInts(argument.EntryCount), temporary.NewInts(argument.EntryCount)
		clear(weights)
		for row, code := range argument.Codes {
			if q.Meter.Charge(10); int(code) >= len(weights) {
				continue
			} else if weights[code] == 0 {
				entry := argument.GetEntry(code)
				if entry.Kind == value.Null {
					continue
				}
				item := q.newItem(temporary, entry, 1)
				bits[code], weights[code] = item.bits, item.weight
			}
			q.addItem(temporary, groups[row], sampleItem{bits[code], weights[code]})
		}
	}
}

// encode writes the items, the number of runs of each group, and the runs.
func (q *quantileAccumulator) encode(out *codec.Encoder, groups []uint32) {
	q.encodeItems(out, groups, func(group uint32) []sampleItem { return q.samples[group].items })
	runCounts := out.Temporary.NewInts(len(groups))
	for index, group := range groups {
		runCounts[index] = int64(len(q.samples[group].runs))
	}
	out.WriteInts(runCounts)
	for _, group := range groups {
		for _, run := range q.samples[group].runs {
			out.AttachBytes(run)
		}
	}
}

func (q *quantileAccumulator) merge(in *codec.Decoder, groups []uint32) {
	q.readItems(in, groups, func(group uint32, remainingCount int, items []sampleItem) {
		s := &q.samples[group]
		q.reserveItems(in.Temporary, s, remainingCount)
		s.items = append(s.items, items...)
	})
	for index, runCount := range in.ReadInts(len(groups)) {
		s := &q.samples[groups[index]]
		for range runCount {
			q.addRun(s, in.ReadBytes())
		}
		if runCount > 0 {
			q.compactIfDue(in.Temporary, s)
		}
	}
}

func (q *quantileAccumulator) getResult(temporary *vector.Arena, aggregate plan.Aggregate, group uint32) value.Value {
	s := &q.samples[group]
	if aggregate.Statistic == plan.ItemList || aggregate.Statistic == plan.JoinedItems {
		return q.concatenateItems(temporary, aggregate, q.listItems(temporary, s))
	}
	s.items = q.preferNumbers(s.items, len(s.runs) > 0)
	return q.computeQuantile(aggregate, q.listItems(temporary, s))
}

// computeQuantile reorders items.
func (q *quantileAccumulator) computeQuantile(aggregate plan.Aggregate, items []sampleItem) value.Value {
	var count int64
	for _, item := range items {
		count += item.getCount()
	}
	total := float64(count)
	if q.Meter.Charge(len(items)); aggregate.Statistic == plan.DiscreteQuantile {
		result, _ := q.findByRank(items, int64(max(1, total-math.Floor(total-total*aggregate.Quantile)))-1, aggregate.Quantile)
		return result
	}
	rank, fraction := math.Modf((total - 1) * aggregate.Quantile)
	low, high := q.findByRank(items, int64(rank), aggregate.Quantile)
	if fraction == 0 {
		high = low
	}
	return interpolateValues(low, high, fraction)
}

// interpolateValues returns the value at fraction of the way from low to high, or low if their kinds have no such value.
func interpolateValues(low, high value.Value, fraction float64) value.Value {
	switch class := low.Kind.Class(); {
	case class != high.Kind.Class():
	case class == value.Int && low.Float() == high.Float():
		return value.NewFloat(low.Float())
	case class == value.Int && math.IsInf(high.Float()-low.Float(), 0):
		return value.NewFloat(low.Float()*(1-fraction) + high.Float()*fraction)
	case class == value.Int:
		return value.NewFloat(low.Float() + (high.Float()-low.Float())*fraction)
	case class == value.Time:
		low.Kind, low.Bits = class, low.Bits+int64(uint64(math.Round(float64(uint64(high.Bits-low.Bits))*fraction)))
	}
	return low
}

// getNumberPrefix returns a key of a number that does not decrease with it.
func getNumberPrefix(item sampleItem) int64 {
	const infinityBits = 0x7ff << 52
	bits := item.bits
	if item.getKind() == value.Int {
		bits = int64(math.Float64bits(float64(bits)))
	}
	magnitude := bits & math.MaxInt64
	if magnitude > infinityBits {
		return infinityBits + 1
	}
	return (magnitude ^ bits>>63) - bits>>63
}

// getOtherPrefix is getNumberPrefix for a sample without numbers.
func (q *quantileAccumulator) getOtherPrefix(item sampleItem) int64 {
	return sort.GetSortPrefix(q.getValue(item), value.SortOrder{})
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
		q.Meter.Charge(20)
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
		if q.Meter.Charge(20); rank >= 0 {
			low = current
		}
		if rank -= item.getCount(); rank < -1 {
			return low, current
		}
	}
	return low, value.Value{}
}

// collectPrefixes returns the sort prefix and count of every stride-th item in q.prefixes, and the sum of the counts.
func (q *quantileAccumulator) collectPrefixes(items []sampleItem, stride int) (prefixes []vector.WeightedKey, total int64) {
	q.prefixes = vector.ExtendSlice(q.Runtime, q.prefixes[:0], len(items)/stride)
	for index := range q.prefixes {
		item := items[index*stride]
		prefix := getNumberPrefix(item)
		if !item.isNumber() {
			prefix = q.getOtherPrefix(item)
		}
		q.prefixes[index], total = vector.WeightedKey{Key: prefix, Count: item.getCount()}, total+item.getCount()
		q.Meter.Charge(5)
	}
	return q.prefixes, total
}

// narrowByEstimate is narrowItems in one pass, for many items, of which it keeps about a tenth. If the estimate is wrong, it keeps all.
func (q *quantileAccumulator) narrowByEstimate(items []sampleItem, rank int64, quantile float64) ([]sampleItem, int64) {
	const margin = 0.05
	prefixes, total := q.collectPrefixes(items, len(items)/estimateSize)
	first, last := int64(math.MinInt64), int64(math.MaxInt64)
	if quantile > margin {
		first = vector.SelectKey(&q.Meter, prefixes, int64((quantile-margin)*float64(total)))
	}
	if quantile < 1-margin {
		last = vector.SelectKey(&q.Meter, prefixes, int64((quantile+margin)*float64(total)))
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
	first := vector.SelectKey(&q.Meter, prefixes, rank)
	// distance is that to the next larger prefix, minus one. The subtraction makes it larger for every other prefix.
	distance := uint64(math.MaxInt64 - first - 1)
	for _, prefix := range prefixes {
		distance = min(distance, uint64(prefix.Key-first-1))
		q.Meter.Charge(1)
	}
	kept, lowerCount, _ := q.keepRange(items, first, first+int64(distance)+1)
	return kept, rank - lowerCount
}

// keepRange moves the items with a sort prefix in [first, last] to the front and returns them, with the sums of the counts below and in the range.
func (q *quantileAccumulator) keepRange(items []sampleItem, first, last int64) (kept []sampleItem, lowerCount, keptCount int64) {
	length := 0
	for index, item := range items {
		prefix := getNumberPrefix(item)
		if !item.isNumber() {
			prefix = q.getOtherPrefix(item)
		}
		if index%vector.SelectionStepSize == 0 {
			q.Meter.Charge(3 * min(vector.SelectionStepSize, len(items)))
		}
		if uint64(prefix-first) <= uint64(last-first) {
			items[index], items[length] = items[length], item
			length, keptCount = length+1, keptCount+item.getCount()
		}
		lowerCount += item.getCount() & -int64(vector.ToByte(prefix < first))
	}
	return items[:length], lowerCount, keptCount
}
