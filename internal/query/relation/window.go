package relation

import (
	"cmp"
	"slices"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// partition is the rows with equal partition keys, in the window's order. A position is an index into rows.
type partition struct {
	*builder
	*plan.Window
	arguments, sortKeys [][]value.Value
	rows                []int32
	// position is the current one. Its peers, which have equal sort keys, are [firstPeer, peerEnd), and denseRank numbers them from 1.
	position, firstPeer, peerEnd, denseRank int
	aggregator                              slidingAggregator
}

// computeWindow returns the value of call in each row of table.
func (b *builder) computeWindow(table Table, call *plan.Expression) []value.Value {
	window, operands := call.Window, b.evaluateColumns(table, call.Arguments)
	b.warnAboutSkippedValues(call, operands)
	partitionKeys, sortKeys := operands[window.ArgumentCount:][:window.PartitionKeyCount], operands[window.ArgumentCount+window.PartitionKeyCount:]
	rows, partitionSizes := b.sortWindowRows(table, partitionKeys, sortKeys, window)
	results, aggregator := allocate[value.Value](b, table.RowCount), b.newSlidingAggregator(call, table.RowCount)
	for _, rowCount := range partitionSizes {
		p := partition{builder: b, Window: window, arguments: operands[:window.ArgumentCount], sortKeys: sortKeys, rows: rows[:rowCount], aggregator: aggregator}
		for ; p.position < rowCount; p.position++ {
			if p.position == p.peerEnd {
				p.firstPeer, p.peerEnd, p.denseRank = p.position, p.position+b.countEqualRows(sortKeys, window.Orders, p.rows[p.position:]), p.denseRank+1
			}
			b.meter.Charge(50)
			results[rows[p.position]] = requireSuccess(p.computeFunction(call.Name))
		}
		rows = rows[rowCount:]
	}
	return results
}

// sortWindowRows returns the rows in the window's order, one partition after another. It sorts by partition numbers and key prefixes,
// which avoids the cache misses of boxed values in most comparisons.
func (b *builder) sortWindowRows(table Table, partitionKeys, sortKeys [][]value.Value, window *plan.Window) (rows []int32, partitionSizes []int) {
	type entry struct {
		prefix         uint64
		partition, row int32
	}
	entries, numbers := allocate[entry](b, table.RowCount), map[string]int32{}
	sortKeys, orders := slices.Clone(sortKeys), slices.Clone(window.Orders)
	for _, key := range window.TieKeys {
		sortKeys, orders = append(sortKeys, table.Columns[key.Expression.Index]), append(orders, key.SortOrder)
	}
	var key []byte
	for row := range entries {
		key = key[:0]
		for _, column := range partitionKeys {
			key = column[row].AppendSortKey(key, value.SortOrder{})
		}
		number, exists := numbers[string(key)]
		if b.meter.Charge(50 + len(key)); !exists {
			abortOnError(b.reserve(int64(len(key) + hashEntryBytes)))
			number, partitionSizes = int32(len(partitionSizes)), appendRow(b, partitionSizes, 0)
			numbers[string(key)] = number
		}
		partitionSizes[number]++
		if entries[row] = (entry{partition: number, row: int32(row)}); len(orders) > 0 {
			entries[row].prefix = sortKeys[0][row].GetSortPrefix(orders[0])
		}
	}
	tieSign := 1
	if window.ReversesTies {
		tieSign = -1
	}
	slices.SortFunc(entries, func(x, y entry) int {
		if b.meter.Charge(8); x.partition != y.partition || x.prefix != y.prefix {
			return cmp.Or(int(x.partition-y.partition), cmp.Compare(x.prefix, y.prefix))
		}
		return cmp.Or(b.compareRows(sortKeys, orders, x.row, y.row), tieSign*int(x.row-y.row))
	})
	rows = allocate[int32](b, table.RowCount)
	for index := range rows {
		rows[index] = entries[index].row
	}
	return rows, partitionSizes
}

func (b *builder) compareRows(keys [][]value.Value, orders []value.SortOrder, x, y int32) int {
	for index, key := range keys {
		b.meter.Charge(30 + len(key[x].Text)/16)
		if order := value.CompareInOrder(key[x], key[y], orders[index]); order != 0 {
			return order
		}
	}
	return 0
}

// countEqualRows returns how many of the first rows have the keys of rows[0].
func (b *builder) countEqualRows(keys [][]value.Value, orders []value.SortOrder, rows []int32) int {
	count := 1
	for count < len(rows) && b.compareRows(keys, orders, rows[0], rows[count]) == 0 {
		count++
	}
	return count
}

func (p *partition) computeFunction(name string) value.Value {
	rowCount := len(p.rows)
	switch name {
	case "row_number":
		return value.NewInt(int64(p.position + 1))
	case "rank":
		return value.NewInt(int64(p.firstPeer + 1))
	case "dense_rank":
		return value.NewInt(int64(p.denseRank))
	case "percent_rank":
		return value.NewFloat(float64(p.firstPeer) / float64(max(rowCount-1, 1)))
	case "cume_dist":
		return value.NewFloat(float64(p.peerEnd) / float64(rowCount))
	case "ntile":
		return p.computeTile()
	case "lag":
		return p.getNeighbor(-1)
	case "lead":
		return p.getNeighbor(1)
	}
	start := p.findFrameBound(p.Start, false)
	end := max(start, p.findFrameBound(p.End, true))
	switch {
	case p.aggregator.combine != nil:
		return p.aggregateFrame(name, start, end)
	case name == "last_value":
		start = max(start, end-1)
	case name == "nth_value":
		number, isPresent := p.getCountArgument(1)
		if start += number - 1; !isPresent || number < 1 {
			return value.Value{}
		}
	}
	if start >= end {
		return value.Value{}
	}
	return p.getArgument(0, start)
}

func (p *partition) getArgument(index, position int) value.Value {
	return p.arguments[index][p.rows[position]]
}

// getCountArgument returns an argument of the current row, clamped so that sums with positions cannot overflow.
func (p *partition) getCountArgument(index int) (count int, isPresent bool) {
	argument := p.getArgument(index, p.position).AsNumber().Normalize()
	if argument.Kind != value.Int && argument.Kind != value.Null {
		requireSuccess(value.Errorf("argument %d of a window function is %.40q; expected a whole number", index+1, argument))
	}
	return int(max(-1<<30, min(argument.Bits, 1<<30))), argument.Kind == value.Int
}

// computeTile implements ntile. The first tiles each take one of the remaining rows.
func (p *partition) computeTile() value.Value {
	tileCount, isPresent := p.getCountArgument(0)
	if !isPresent {
		return value.Value{}
	} else if tileCount < 1 {
		return value.Errorf("the argument of ntile is %d; expected a positive number", tileCount)
	}
	size, largeCount := len(p.rows)/tileCount, len(p.rows)%tileCount
	if p.position < largeCount*(size+1) {
		return value.NewInt(int64(p.position/(size+1) + 1))
	}
	return value.NewInt(int64((p.position-largeCount)/size + 1))
}

// getNeighbor implements lag (direction is -1) and lead.
func (p *partition) getNeighbor(direction int) value.Value {
	distance, isPresent := 1, true
	if len(p.arguments) > 1 {
		distance, isPresent = p.getCountArgument(1)
	}
	switch position := p.position + direction*distance; {
	case isPresent && position >= 0 && position < len(p.rows):
		return p.getArgument(0, position)
	case isPresent && len(p.arguments) > 2:
		return p.getArgument(2, p.position)
	}
	return value.Value{}
}
