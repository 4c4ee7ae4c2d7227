package exec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// rowHashSize is the length of the hash that ends every sort key.
	rowHashSize = 16
	// renderBatchSize and renderBatchBytes bound the events that are rendered at once. A value that many events share is stored
	// once, so their text can be any multiple of the row group's size.
	renderBatchSize  = 32 << 10
	renderBatchBytes = 32 << 20
)

// resultRow stands for count identical rows.
type resultRow struct {
	// key is the encoded sort keys followed by a hash of json.
	key, json []byte
	count     int64
	// prefix is the start of key. It spares most comparisons a cache miss.
	prefix int64
}

func (r resultRow) getSize() int { return len(r.key) + len(r.json) }

// rowCollector keeps the first rows of the plan's order.
//
// Invariants:
//  1. The order is total and depends only on a row's content, so the result is
//     the same for every split of the events into files.
//  2. rows[:sortedCount] is sorted and has no repeated key.
//  3. If threshold is set, retainedCount rows have a key of at most threshold,
//     so no row after it is needed.
type rowCollector struct {
	*runtime
	plan          *plan.Plan
	retainedCount int64
	rows          []resultRow
	sortedCount   int
	// totalCount is the sum of the counts of rows.
	totalCount int64
	threshold  []byte
}

// addRows adds the selected rows of f. source renders the event objects, if the plan outputs them.
func (c *rowCollector) addRows(f *frame, source *rowGroup) {
	if c.retainedCount == 0 || len(f.selection) == 0 {
		return
	}
	keepCount := c.retainedCount
	if len(c.plan.Order) > 0 {
		keepCount = c.selectByPrefix(f)
	}
	if len(f.selection) == 0 {
		return
	}
	keys := c.selectByKey(f, keepCount)
	if len(keys) == 0 {
		return
	}
	if !c.plan.Distinct && c.plan.Cursor == nil {
		c.checkResultSize(c.totalCount + int64(len(keys)))
	}
	if source != nil {
		source.fetchOutputs()
	}
	outputs := make([]*vector, len(c.plan.Outputs))
	for index, output := range c.plan.Outputs {
		if output.Operation != plan.Event {
			outputs[index] = f.evaluate(output).requireSuccess()
		}
	}
	for first, batchSize := 0, renderBatchSize; first < len(keys); {
		last, mark := min(first+batchSize, len(keys)), f.stepArena.getMark()
		var events [][]byte
		if slices.Contains(outputs, nil) {
			if events = source.renderEvents(f.selection[first:last]); events == nil {
				batchSize = max((last-first)/8, 1)
				f.stepArena.releaseTo(mark)
				continue
			}
		}
		for position := first; position < last; position++ {
			data := append(append(f.text[:0], keys[position]...), make([]byte, rowHashSize)...)
			keySize := len(data)
			for _, output := range outputs {
				size := len(data)
				if data = append(data, ','); output == nil {
					data = append(data, events[position-first]...)
				} else {
					data = c.normalizeOutput(output.getRow(position)).AppendJSON(data)
				}
				c.memory.charge(len(data) - size)
				c.meter.Charge(50 + len(data) - size)
			}
			c.memory.charge(keySize - len(data))
			data[keySize] = '['
			data = append(data, ']')
			f.text = data
			hash := xxh3.Hash128(f.text[keySize:]).Bytes()
			copy(f.text[keySize-rowHashSize:], hash[:])
			c.addRow(resultRow{key: f.text[:keySize], json: f.text[keySize:], count: 1})
		}
		f.stepArena.releaseTo(mark)
		c.compactIfDue()
		first = last
	}
}

// normalizeOutput makes values that are equal for DISTINCT render equally.
func (c *rowCollector) normalizeOutput(output value.Value) value.Value {
	if c.plan.Distinct && output.Kind == value.Float && output.Text == "" {
		return output.Normalize()
	}
	return output
}

func getPrefix(key []byte) int64 { return int64(binary.BigEndian.Uint64(key) ^ 1<<63) }

// selectByPrefix drops most rows by the first 8 bytes of their first sort key. It
// returns how many leading rows can be needed, counting those that the cursor may skip.
func (c *rowCollector) selectByPrefix(f *frame) int64 {
	mark, key := f.stepArena.getMark(), c.plan.Order[0]
	defer f.stepArena.releaseTo(mark)
	column := f.evaluate(key.Expression).requireSuccess()
	entryPrefixes := f.stepArena.newInts(column.codeLimit)
	for code := range entryPrefixes {
		entryPrefixes[code] = int64(column.getEntry(uint32(code)).GetSortPrefix(key.SortOrder) ^ 1<<63)
		c.meter.Charge(10)
	}
	prefixes := gather(f.stepArena.newInts(len(column.codes)), entryPrefixes, column.codes)
	keepCount, limit := c.retainedCount, int64(math.MaxInt64)
	if c.plan.Distinct {
		keepCount = maxFrameRows
	}
	if c.threshold != nil {
		limit = getPrefix(c.threshold)
	}
	candidates := f.stepArena.newInts(len(prefixes))[:0]
	for _, prefix := range prefixes {
		if prefix <= limit {
			if candidates = append(candidates, prefix); c.plan.Cursor != nil && prefix <= getPrefix(c.plan.Cursor.SortKey) {
				keepCount++
			}
		}
	}
	if int64(len(candidates)) > keepCount {
		limit = selectNth(candidates, int(keepCount-1), cmp.Compare[int64])
		c.meter.Charge(10 * len(candidates))
	}
	positions := f.stepArena.newCodes(len(candidates))[:0]
	for position, prefix := range prefixes {
		if prefix <= limit {
			positions = append(positions, uint32(position))
		}
	}
	f.keepRows(positions)
	return keepCount
}

// selectByKey keeps the first keepCount rows and their ties, and returns the sort key of each, without the hash.
func (c *rowCollector) selectByKey(f *frame, keepCount int64) [][]byte {
	columns := make([]*vector, len(c.plan.Order))
	for index, key := range c.plan.Order {
		columns[index] = f.evaluate(key.Expression).requireSuccess()
	}
	keys := make([][]byte, len(f.selection))
	f.stepArena.charge(2 * len(keys) * getSize[[]byte]())
	for position := range keys {
		f.text = f.text[:0]
		for index, column := range columns {
			size := len(f.text)
			f.text = column.getRow(position).AppendSortKey(f.text, c.plan.Order[index].SortOrder)
			f.stepArena.charge(len(f.text) - size)
		}
		f.stepArena.charge(-len(f.text))
		keys[position] = append(f.stepArena.newBytes(len(f.text))[:0], f.text...)
		c.meter.Charge(30*len(columns) + len(f.text))
	}
	limit, hasLimit := c.threshold, c.threshold != nil
	if int64(len(keys)) > keepCount && !c.plan.Distinct {
		if nth := selectNth(slices.Clone(keys), int(keepCount-1), c.compareKeys); !hasLimit || bytes.Compare(nth, limit) < 0 {
			limit, hasLimit = nth, true
		}
	}
	positions, kept := f.stepArena.newCodes(len(keys))[:0], keys[:0]
	for position, key := range keys {
		if !hasLimit || bytes.Compare(key, limit) <= 0 {
			positions, kept = append(positions, uint32(position)), append(kept, key)
		}
	}
	f.keepRows(positions)
	return kept
}

func (c *rowCollector) compareKeys(a, b []byte) int {
	c.meter.Charge(20 + min(len(a), len(b))/16)
	return bytes.Compare(a, b)
}

// selectNth reorders items and returns the one that would have index n if they were sorted.
func selectNth[T any](items []T, n int, compare func(a, b T) int) T {
	for low, high := 0, len(items)-1; low < high; {
		pivot, left, right := items[low+rand.IntN(high-low+1)], low, high
		for left <= right {
			for compare(items[left], pivot) < 0 {
				left++
			}
			for compare(items[right], pivot) > 0 {
				right--
			}
			if left <= right {
				items[left], items[right] = items[right], items[left]
				left, right = left+1, right-1
			}
		}
		switch {
		case n <= right:
			high = right
		case n >= left:
			low = left
		default:
			return items[n]
		}
	}
	return items[n]
}

// addRow copies row unless it is before the cursor or after the threshold.
func (c *rowCollector) addRow(row resultRow) {
	if c.plan.Cursor != nil && bytes.Compare(row.key, c.plan.Cursor.SortKey) < 0 || c.threshold != nil && bytes.Compare(row.key, c.threshold) > 0 {
		return
	}
	c.memory.charge(row.getSize())
	c.meter.Charge(100 + row.getSize()/4)
	data := slices.Concat(row.key, row.json)
	c.rows = appendCharged(c.runtime, c.rows, resultRow{data[:len(row.key)], data[len(row.key):], row.count, getPrefix(data)})
	c.totalCount += row.count
}

// compactIfDue compacts often enough to keep the threshold fresh, and seldom enough to stay O(n log n).
func (c *rowCollector) compactIfDue() {
	if c.totalCount >= c.retainedCount && (c.threshold == nil && !c.plan.Distinct || len(c.rows)-c.sortedCount > c.sortedCount/8) {
		c.compact()
	}
}

func (c *rowCollector) compareRows(a, b resultRow) int {
	if c.meter.Charge(10); a.prefix != b.prefix {
		return cmp.Compare(a.prefix, b.prefix)
	}
	return c.compareKeys(a.key, b.key)
}

// sortRows sorts the new rows, and merges them into the sorted ones from the end.
func (c *rowCollector) sortRows() {
	added := c.rows[c.sortedCount:]
	if slices.SortFunc(added, c.compareRows); c.sortedCount == 0 {
		return
	}
	size := len(added) * getSize[resultRow]()
	c.memory.charge(size)
	added = slices.Clone(added)
	for oldCount := c.sortedCount; len(added) > 0; {
		if last := oldCount + len(added) - 1; oldCount > 0 && c.compareRows(c.rows[oldCount-1], added[len(added)-1]) > 0 {
			c.rows[last], oldCount = c.rows[oldCount-1], oldCount-1
		} else {
			c.rows[last], added = added[len(added)-1], added[:len(added)-1]
		}
	}
	c.memory.charge(-size)
}

// compact sorts the rows, joins identical ones, and drops those that cannot be in the result.
func (c *rowCollector) compact() {
	if c.sortedCount == len(c.rows) {
		return
	}
	c.sortRows()
	kept := c.rows[:0]
	c.totalCount = 0
	for _, row := range c.rows {
		c.meter.Charge(20)
		isRepeated := len(kept) > 0 && row.prefix == kept[len(kept)-1].prefix && bytes.Equal(row.key, kept[len(kept)-1].key)
		switch {
		case c.totalCount >= c.retainedCount || isRepeated && c.plan.Distinct:
			c.memory.charge(-row.getSize())
			continue
		case isRepeated:
			c.memory.charge(-row.getSize())
			kept[len(kept)-1].count += row.count
		default:
			kept = append(kept, row)
		}
		c.totalCount += row.count
	}
	clear(c.rows[len(kept):])
	c.rows, c.sortedCount = kept, len(kept)
	if c.totalCount >= c.retainedCount && len(kept) > 0 {
		c.threshold = kept[len(kept)-1].key
	}
	c.checkResultSize(c.totalCount - c.countReturnedRows())
}

// countReturnedRows returns how many of the first, identical rows an earlier page returned. The rows are sorted.
func (c *rowCollector) countReturnedRows() int64 {
	if cursor := c.plan.Cursor; cursor != nil && len(c.rows) > 0 && bytes.Equal(c.rows[0].key, cursor.SortKey) {
		return min(cursor.ReturnedCount, c.rows[0].count)
	}
	return 0
}

// checkResultSize aborts if rowCount matching rows make the result too large.
func (c *rowCollector) checkResultSize(rowCount int64) {
	if rowCount-c.plan.Offset > plan.MaxResultRows && (c.plan.Limit == plan.NoLimit || c.plan.Limit > plan.MaxResultRows) {
		abortOnError(apierror.New(apierror.Invalid, "result_too_large", "the result has more than the limit of %d rows; add a LIMIT or a filter", plan.MaxResultRows))
	}
}

// getTime returns the _time of a row of a plan with a TimeOrder.
func (c *rowCollector) getTime(key []byte) int64 {
	if c.plan.TimeOrder == plan.NewestFirst {
		return ^getPrefix(key[1:])
	}
	return getPrefix(key[1:])
}

func (c *rowCollector) sumRowSizes() (size int) {
	for _, row := range c.rows {
		size += row.getSize()
	}
	return size
}

func (c *rowCollector) encode(out *encoder) {
	c.compact()
	out.reserve(c.sumRowSizes() + 16*len(c.rows))
	out.writeCount(len(c.rows))
	for _, row := range c.rows {
		out.writeBytes(row.key)
		out.writeBytes(row.json)
		out.writeCount(int(row.count))
	}
}

func (c *rowCollector) merge(in *decoder) {
	for range in.readCount() {
		row := resultRow{key: in.readBytes(), json: in.readBytes(), count: int64(in.readIndex(math.MaxInt64 >> 16))}
		in.require(len(row.key) >= rowHashSize)
		c.addRow(row)
	}
	c.compactIfDue()
}

// renderResult applies the cursor, OFFSET and LIMIT.
func (c *rowCollector) renderResult() *Result {
	c.compact()
	result, out := &Result{Columns: c.plan.Columns}, encoder{runtime: c.runtime, data: []byte{'['}}
	skipCount, remaining := c.countReturnedRows()+c.plan.Offset, c.plan.Limit
	if remaining == plan.NoLimit {
		remaining = plan.MaxResultRows
	}
	if skipCount == 0 {
		out.reserve(c.sumRowSizes())
	}
	for _, row := range c.rows {
		skipped := min(skipCount, row.count)
		taken := min(row.count-skipped, remaining)
		skipCount, remaining = skipCount-skipped, remaining-taken
		for range taken {
			if out.reserve(len(row.json) + 2); result.RowCount > 0 {
				out.data = append(out.data, ',')
			}
			out.data = append(out.data, row.json...)
			result.RowCount++
		}
		if taken > 0 && remaining == 0 && c.plan.TimeOrder != plan.Unordered {
			cursor := plan.Cursor{TimeOrder: c.plan.TimeOrder, Time: c.getTime(row.key), SortKey: row.key, ReturnedCount: skipped + taken}
			result.NextCursor = cursor.Encode()
		}
	}
	out.data = append(out.data, ']')
	result.Rows = out.data
	return result
}
