package exec

import (
	"cmp"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// multisetAccumulator counts each distinct value of each group, for DISTINCT aggregates and exact quantiles.
//
// An item is a (group, value) pair. All groups share one table of values and
// one of items, so a group has no cost of its own. Without grouping, the value's ID is the item's.
type multisetAccumulator struct {
	*runtime
	values, items valueTable
	isGrouped     bool
	groupCount    int
	counts        []int64
	// Once results are read, group g owns itemsByGroup[starts[g]:starts[g+1]], which omits NULL.
	starts, itemsByGroup []uint32
	sortBuffer           []prefixedItem
}

type prefixedItem struct {
	prefix uint64
	item   uint32
}

func newMultisetAccumulator(r *runtime, isGrouped bool) *multisetAccumulator {
	return &multisetAccumulator{runtime: r, values: valueTable{runtime: r}, items: valueTable{runtime: r}, isGrouped: isGrouped}
}

func (m *multisetAccumulator) extend(groupCount int) { m.groupCount = groupCount }

func (m *multisetAccumulator) extendCounts() {
	m.counts = extendSlice(m.runtime, m.counts, max(m.values.getCount()*int(toByte(!m.isGrouped)), m.items.getCount()))
}

func (m *multisetAccumulator) addRows(temporary *arena, groups []uint32, arguments []*vector) {
	argument := arguments[0]
	// Dropping absent values first spares a sparse column one hash lookup for each of them.
	if rows := argument.keepPresentRows(temporary, identityCodes[:len(groups)]); len(rows) < len(groups) {
		argument = argument.withCodes(gather(temporary.newCodes(len(rows)), argument.codes, rows))
		groups = gather(temporary.newCodes(len(rows)), groups, rows)
	}
	ids := m.values.internVector(temporary, argument)
	if m.isGrouped {
		ids = m.items.internPairs(temporary, groups, ids, m.groupCount, m.values.getCount())
	}
	m.extendCounts()
	for _, id := range ids {
		m.counts[id]++
	}
}

func (m *multisetAccumulator) encode(out *encoder) {
	if m.values.encodeValues(out); m.isGrouped {
		m.items.encodePairs(out)
	}
	out.writeInts(m.counts)
}

func (m *multisetAccumulator) merge(in *decoder, groups []uint32) {
	ids := m.values.mergeValues(in)
	if m.isGrouped {
		ids = m.items.mergePairs(in, groups, ids)
	}
	m.extendCounts()
	in.addCounts(m.counts, ids)
}

func (m *multisetAccumulator) getItem(item uint32) (group, valueID uint32) {
	if m.isGrouped {
		return m.items.getPair(item)
	}
	return 0, item
}

// getGroupItems orders all items by group with a counting sort on its first call.
func (m *multisetAccumulator) getGroupItems(group uint32) []uint32 {
	if m.starts == nil {
		m.starts = extendSlice(m.runtime, m.starts, m.groupCount+2)
		m.itemsByGroup = extendSlice(m.runtime, m.itemsByGroup, len(m.counts))
		nullID := m.values.findNullID()
		for item := range uint32(len(m.counts)) {
			if owner, id := m.getItem(item); id != nullID {
				m.starts[owner+2]++
			}
			m.meter.Charge(3)
		}
		for index := 2; index < len(m.starts); index++ {
			m.starts[index] += m.starts[index-1]
		}
		for item := range uint32(len(m.counts)) {
			if owner, id := m.getItem(item); id != nullID {
				m.itemsByGroup[m.starts[owner+1]] = item
				m.starts[owner+1]++
			}
			m.meter.Charge(5)
		}
	}
	return m.itemsByGroup[m.starts[group]:m.starts[group+1]]
}

func (m *multisetAccumulator) getItemValue(item uint32) value.Value {
	m.meter.Charge(20)
	_, id := m.getItem(item)
	return m.values.getValue(id)
}

func (m *multisetAccumulator) getResult(aggregate plan.Aggregate, group uint32) value.Value {
	items := m.getGroupItems(group)
	switch aggregate.Statistic {
	case plan.Count:
		return value.NewInt(int64(len(items)))
	case plan.Sum, plan.Average:
		var sum numberSum
		for _, item := range items {
			sum.addValue(m.getItemValue(item))
		}
		return sum.getResult(aggregate.Statistic)
	}
	m.sortItems(items)
	var total float64
	for _, item := range items {
		total += float64(m.counts[item])
	}
	if aggregate.Statistic == plan.DiscreteQuantile {
		return m.findByRank(items, max(1, total-math.Floor(total-total*aggregate.Quantile))-1)
	}
	rank := (total - 1) * aggregate.Quantile
	low, high := m.findByRank(items, math.Floor(rank)), m.findByRank(items, math.Ceil(rank))
	if low.Kind.Class() != value.Int || high.Kind.Class() != value.Int {
		return low
	}
	return value.NewFloat(low.Float() + (high.Float()-low.Float())*(rank-math.Floor(rank)))
}

// sortItems sorts by value. Most comparisons need only the sort prefixes, which are contiguous in memory.
func (m *multisetAccumulator) sortItems(items []uint32) {
	m.sortBuffer = extendSlice(m.runtime, m.sortBuffer, len(items))
	prefixed := m.sortBuffer[:len(items)]
	for index, item := range items {
		prefixed[index] = prefixedItem{m.getItemValue(item).GetSortPrefix(value.SortOrder{}), item}
	}
	slices.SortFunc(prefixed, func(a, b prefixedItem) int {
		if m.meter.Charge(10); a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return value.Compare(m.getItemValue(a.item), m.getItemValue(b.item))
	})
	for index := range items {
		items[index] = prefixed[index].item
	}
}

// findByRank returns the value with the zero-based rank among the sorted items, or NULL if there is none.
func (m *multisetAccumulator) findByRank(items []uint32, rank float64) value.Value {
	for _, item := range items {
		if rank -= float64(m.counts[item]); rank < 0 {
			return m.getItemValue(item)
		}
	}
	return value.Value{}
}
