package exec

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// rowHashSize is the length of the hash that ends every sort key.
	rowHashSize     = 16
	maxRowBlockSize = 32 << 10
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
//  4. The bytes of rows are in blocks and partial results of pinnedBytes in total, which
//     are charged. After each trim, rows use at least about half of them.
type rowCollector struct {
	*runtime
	plan          *plan.Plan
	retainedCount int64
	rows          []resultRow
	// trimmedCount is the number of rows that the last trim or compact kept.
	sortedCount, trimmedCount int
	// totalCount is the sum of the counts of rows.
	totalCount int64
	threshold  []byte
	// block is the unused rest of the last block.
	block       []byte
	pinnedBytes int
}

// addRows adds the selected rows of f. source renders the event objects, if the plan outputs them.
func (c *rowCollector) addRows(f *frame, source *rowGroup) {
	if c.retainedCount == 0 || len(f.selection) == 0 {
		return
	}
	keys := c.selectCandidates(f)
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
	if slices.Contains(outputs, nil) {
		source.renderEvents(f.selection, func(position int, event []byte) { c.renderRow(f.workspace, keys[position], outputs, position, event) })
	} else {
		for position, key := range keys {
			c.renderRow(f.workspace, key, outputs, position, nil)
		}
	}
	c.trimIfDue(f.workspace)
}

// renderRow adds the row at position of outputs, in which event takes the place of a nil element. key lacks the hash.
func (c *rowCollector) renderRow(w *workspace, key []byte, outputs []*vector, position int, event []byte) {
	prefetchRows(c.runtime, outputs, position)
	data := append(append(w.text[:0], key...), make([]byte, rowHashSize)...)
	keySize := len(data)
	for _, output := range outputs {
		size := len(data)
		if data = append(data, ','); output == nil {
			data = append(data, event...)
		} else {
			data = c.normalizeOutput(output.getRow(position)).AppendJSON(data)
		}
		c.memory.charge(len(data) - size)
		c.meter.Charge(50 + len(data) - size)
	}
	c.memory.charge(keySize - len(data))
	data[keySize] = '['
	data = append(data, ']')
	w.text = data
	hash := xxh3.Hash128(data[keySize:]).Bytes()
	if copy(data[len(key):], hash[:]); c.isNeeded(data[:keySize]) {
		// The candidates were chosen so that most are needed. Only ties, which may be any number, call for a trim before the last.
		if c.addRow(c.copyRow(resultRow{key: data[:keySize], json: data[keySize:], count: 1})); int64(len(c.rows))/2 > c.retainedCount {
			c.trimIfDue(w)
		}
	}
}

// normalizeOutput makes values that are equal for DISTINCT render equally.
func (c *rowCollector) normalizeOutput(output value.Value) value.Value {
	if c.plan.Distinct && output.Kind == value.Float && output.Text == "" {
		return output.Normalize()
	}
	return output
}

func (c *rowCollector) compareKeys(a, b []byte) int {
	c.meter.Charge(20 + min(len(a), len(b))/16)
	return bytes.Compare(a, b)
}

// isNeeded reports whether key is between the cursor and the threshold.
func (c *rowCollector) isNeeded(key []byte) bool {
	return (c.plan.Cursor == nil || bytes.Compare(key, c.plan.Cursor.SortKey) >= 0) && (c.threshold == nil || bytes.Compare(key, c.threshold) <= 0)
}

// addRow retains the bytes of row.
func (c *rowCollector) addRow(row resultRow) {
	c.meter.Charge(30)
	row.prefix = getPrefix(row.key)
	c.rows, c.totalCount = appendCharged(c.runtime, c.rows, row), c.totalCount+row.count
}

// copyRow returns row with its bytes in the collector's blocks.
func (c *rowCollector) copyRow(row resultRow) resultRow {
	if row.getSize() > len(c.block) {
		size := max(row.getSize(), min(c.pinnedBytes/4, maxRowBlockSize))
		c.pinBytes(size)
		c.block = make([]byte, size)
	}
	data := append(append(c.block[:0], row.key...), row.json...)
	row.key, row.json, c.block = data[:len(row.key)], data[len(row.key):], c.block[len(data):]
	c.meter.Charge(20 + len(data)/4)
	return row
}

func (c *rowCollector) pinBytes(byteCount int) {
	c.memory.charge(byteCount)
	c.pinnedBytes += byteCount
}

// repackIfDue establishes invariant 4.
func (c *rowCollector) repackIfDue() {
	previousBytes := c.pinnedBytes
	if previousBytes <= 2*c.sumRowSizes()+maxRowBlockSize {
		return
	}
	c.block, c.threshold = nil, slices.Clone(c.threshold)
	for index, row := range c.rows {
		c.rows[index] = c.copyRow(row)
	}
	c.pinBytes(-previousBytes)
}

// trimIfDue trims often enough to keep the threshold fresh, and seldom enough to cost a constant per row.
func (c *rowCollector) trimIfDue(w *workspace) {
	if c.totalCount >= c.retainedCount && (c.threshold == nil && !c.plan.Distinct || len(c.rows)-c.trimmedCount > c.trimmedCount/4) {
		c.trim(w)
		c.repackIfDue()
	}
}

// trim drops most rows that cannot be in the result, by their prefixes. It sorts only to find repeated rows, or
// once too many rows have had the same prefix.
func (c *rowCollector) trim(w *workspace) {
	if c.plan.Distinct || c.sortedCount > 0 {
		c.compact()
		return
	} else if c.totalCount < c.retainedCount || len(c.rows) == c.trimmedCount {
		return
	}
	defer w.stepArena.releaseTo(w.stepArena.getMark())
	prefixes := w.stepArena.newWeightedKeys(len(c.rows))
	for index := range c.rows {
		prefixes[index] = weightedKey{c.rows[index].prefix, c.rows[index].count}
		c.meter.Charge(3)
	}
	limit, kept := selectKey(&c.meter, prefixes, c.retainedCount-1), c.rows[:0]
	c.threshold, c.totalCount = nil, 0
	for _, row := range c.rows {
		if c.meter.Charge(10); row.prefix > limit {
			continue
		}
		if row.prefix == limit && c.compareKeys(row.key, c.threshold) > 0 {
			c.threshold = row.key
		}
		kept, c.totalCount = append(kept, row), c.totalCount+row.count
	}
	clear(c.rows[len(kept):])
	if c.rows, c.trimmedCount = kept, len(kept); int64(len(kept)) > c.retainedCount+c.retainedCount/8 {
		c.compact()
	}
}

func (c *rowCollector) compareRows(a, b *resultRow) int {
	if a.prefix != b.prefix {
		return cmp.Compare(a.prefix, b.prefix)
	}
	return c.compareKeys(a.key, b.key)
}

// sortRows sorts the new rows, and merges them into the sorted ones from the end. It sorts pairs of a prefix and
// an index, which are a quarter of a row's size and have no pointers.
func (c *rowCollector) sortRows() {
	type indexedPrefix struct {
		prefix int64
		index  int
	}
	size := (len(c.rows) - c.sortedCount) * (getSize[resultRow]() + getSize[indexedPrefix]())
	c.memory.charge(size)
	added := slices.Clone(c.rows[c.sortedCount:])
	order := make([]indexedPrefix, len(added))
	for index := range added {
		order[index] = indexedPrefix{added[index].prefix, index}
	}
	slices.SortFunc(order, func(a, b indexedPrefix) int {
		if c.meter.Charge(10); a.prefix != b.prefix {
			return int(toByte(a.prefix > b.prefix))*2 - 1
		}
		return c.compareKeys(added[a.index].key, added[b.index].key)
	})
	for oldCount := c.sortedCount; len(order) > 0; {
		last, row := oldCount+len(order)-1, &added[order[len(order)-1].index]
		if c.meter.Charge(20); oldCount > 0 && c.compareRows(&c.rows[oldCount-1], row) > 0 {
			c.rows[last], oldCount = c.rows[oldCount-1], oldCount-1
		} else {
			c.rows[last], order = *row, order[:len(order)-1]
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
			continue
		case isRepeated:
			kept[len(kept)-1].count += row.count
		default:
			kept = append(kept, row)
		}
		c.totalCount += row.count
	}
	clear(c.rows[len(kept):])
	c.rows, c.sortedCount, c.trimmedCount = kept, len(kept), len(kept)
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

func (c *rowCollector) encode(w *workspace, out *encoder) {
	c.trim(w)
	out.reserve(c.sumRowSizes() + 6*len(c.rows) + 32)
	out.writeCount(len(c.rows))
	for _, row := range c.rows {
		out.writeBytes(row.key)
		out.writeBytes(row.json)
		out.writeCount(int(row.count))
	}
}

// merge retains the encoded rows, or copies the needed ones if those are few.
func (c *rowCollector) merge(w *workspace, in *decoder) {
	firstAdded, encodedSize, addedSize := len(c.rows), len(in.data), 0
	for range in.readCount() {
		row := resultRow{key: in.readBytes(), json: in.readBytes(), count: int64(in.readIndex(math.MaxInt64 >> 16))}
		if in.require(len(row.key) >= rowHashSize && row.count > 0); c.isNeeded(row.key) {
			c.addRow(row)
			addedSize += row.getSize()
		}
	}
	if encodedSize -= len(in.data); addedSize > encodedSize/2 {
		c.pinBytes(encodedSize)
	} else {
		for index := firstAdded; index < len(c.rows); index++ {
			c.rows[index] = c.copyRow(c.rows[index])
		}
	}
	c.trimIfDue(w)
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
		out.reserve(c.sumRowSizes() - len(c.rows)*(rowHashSize-1) + 4)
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
