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
	rowHashSize = 16
	// rowPieceSize keeps the buffer in which rows are encoded in the processor's cache.
	rowPieceSize = 256 << 10
)

// resultRow stands for count identical rows.
type resultRow struct {
	storedRow
	count int64
	// prefix is the start of the key. It spares most comparisons a cache miss.
	prefix int64
}

// rowCollector keeps the first rows of the plan's order.
//
// Invariants:
//  1. The order is total and depends only on a row's content, so the result is
//     the same for every split of the events into files.
//  2. rows[:sortedCount] is sorted and has no repeated key.
//  3. If threshold is set, retainedCount rows have a key of at most threshold,
//     so no row after it is needed.
//  4. After each trimIfDue, rows use at least about half of the store.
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
	store      rowStore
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
	if c.memory.charge(keySize - len(data)); len(data) >= math.MaxUint32 {
		abortOnError(newTextLimitError("the values of one row"))
	}
	data[keySize] = '['
	data = append(data, ']')
	w.text = data
	hash := xxh3.Hash128(data[keySize:]).Bytes()
	if copy(data[len(key):], hash[:]); c.isNeeded(data[:keySize]) {
		// The candidates were chosen so that most are needed. Only ties, which may be any number, call for a trim before the last.
		if c.addRow(resultRow{c.store.copyRow(c.runtime, data, keySize), 1, getPrefix(data)}); int64(len(c.rows))/2 > c.retainedCount {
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

func (c *rowCollector) addRow(row resultRow) {
	c.meter.Charge(10)
	c.rows, c.totalCount = appendCharged(c.runtime, c.rows, row), c.totalCount+row.count
}

func (c *rowCollector) getKey(row *resultRow) []byte { return c.store.getKey(row.storedRow) }

// repackIfDue establishes invariant 4.
func (c *rowCollector) repackIfDue() {
	previous := c.store
	if previous.byteCount <= 2*c.sumRowSizes()+maxRowBlockSize {
		return
	}
	c.store, c.threshold = rowStore{}, slices.Clone(c.threshold)
	for index := range c.rows {
		row := &c.rows[index].storedRow
		*row = c.store.copyRow(c.runtime, previous.getBytes(*row), int(row.keySize))
	}
	previous.release(c.runtime)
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
		if row.prefix == limit && c.compareKeys(c.getKey(&row), c.threshold) > 0 {
			c.threshold = c.getKey(&row)
		}
		kept, c.totalCount = append(kept, row), c.totalCount+row.count
	}
	if c.rows, c.trimmedCount = kept, len(kept); int64(len(kept)) > c.retainedCount+c.retainedCount/8 {
		c.compact()
	}
}

func (c *rowCollector) compareRows(a, b *resultRow) int {
	if a.prefix != b.prefix {
		return cmp.Compare(a.prefix, b.prefix)
	}
	return c.compareKeys(c.getKey(a), c.getKey(b))
}

// sortRows sorts the new rows, and merges them into the sorted ones from the end. It sorts pairs of a prefix and
// an index, which are half of a row's size.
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
		return c.compareRows(&added[a.index], &added[b.index])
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
		isRepeated := len(kept) > 0 && c.compareRows(&row, &kept[len(kept)-1]) == 0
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
	c.rows, c.sortedCount, c.trimmedCount = kept, len(kept), len(kept)
	if c.totalCount >= c.retainedCount && len(kept) > 0 {
		c.threshold = c.getKey(&kept[len(kept)-1])
	}
	c.checkResultSize(c.totalCount - c.countReturnedRows())
}

// countReturnedRows returns how many of the first, identical rows an earlier page returned. The rows are sorted.
func (c *rowCollector) countReturnedRows() int64 {
	if cursor := c.plan.Cursor; cursor != nil && len(c.rows) > 0 && bytes.Equal(c.getKey(&c.rows[0]), cursor.SortKey) {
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
	c.meter.Charge(len(c.rows))
	return size
}

// encode returns pieces of about rowPieceSize bytes, each of which is a sequence of rows.
func (c *rowCollector) encode(w *workspace) (partial Partial) {
	c.trim(w)
	for rows := c.rows; len(rows) > 0; {
		partial = append(partial, w.encodePiece(func(out *encoder) {
			for ; len(rows) > 0 && out.getSize() < rowPieceSize; rows = rows[1:] {
				out.writeCount(int(rows[0].count))
				out.writeCount(int(rows[0].keySize))
				out.writeBytes(c.store.getBytes(rows[0].storedRow))
			}
		}))
	}
	return partial
}

// merge retains the pieces of partial, or copies the needed rows if those are few. The pieces may share one buffer, so it
// retains all or none.
func (c *rowCollector) merge(w *workspace, partial Partial) {
	firstAdded, addedSize := len(c.rows), int64(0)
	for index, piece := range partial {
		if len(piece) > math.MaxUint32 {
			abortOnError(newTextLimitError("the rows of one partial result"))
		}
		for in := w.openPiece(piece); len(in.data) > 0; {
			count, keySize, data := in.readIndex(math.MaxInt64>>16), in.readCount(), in.readBytes()
			if in.require(count > 0 && keySize >= rowHashSize && keySize <= len(data)); c.isNeeded(data[:keySize]) {
				offset := len(piece) - len(in.data) - len(data)
				c.addRow(resultRow{storedRow{uint32(index), uint32(offset), uint32(keySize), uint32(len(data) - keySize)}, int64(count), getPrefix(data)})
				addedSize += int64(len(data))
			}
		}
	}
	added, firstBlock := c.rows[firstAdded:], uint32(len(c.store.blocks))
	if addedSize > partial.ComputeSize()/2 {
		for _, piece := range partial {
			c.store.addBlock(c.runtime, piece)
		}
		for index := range added {
			added[index].block += firstBlock
		}
	} else {
		for index, row := range added {
			added[index].storedRow = c.store.copyRow(c.runtime, partial[row.block][row.offset:][:row.getSize()], int(row.keySize))
		}
	}
	c.trimIfDue(w)
}

// visitResultRows applies the cursor, OFFSET and LIMIT to the sorted rows. It calls visit for each row of which the result has
// takenCount copies, after skippedCount that it lacks.
func (c *rowCollector) visitResultRows(visit func(row *resultRow, skippedCount, takenCount int64)) {
	skipCount, remaining := c.countReturnedRows()+c.plan.Offset, c.plan.Limit
	if remaining == plan.NoLimit {
		remaining = plan.MaxResultRows
	}
	for index := 0; index < len(c.rows) && remaining > 0; index++ {
		row := &c.rows[index]
		skipped := min(skipCount, row.count)
		taken := min(row.count-skipped, remaining)
		if c.meter.Charge(5); taken > 0 {
			visit(row, skipped, taken)
		}
		skipCount, remaining = skipCount-skipped, remaining-taken
	}
}

func (c *rowCollector) renderResult() *Result {
	c.compact()
	size := len("[]")
	c.visitResultRows(func(row *resultRow, _, takenCount int64) { size += int(takenCount) * (int(row.jsonSize) + len(",")) })
	c.memory.charge(size)
	result, out := &Result{Columns: c.plan.Columns}, newByteBuilder(c.runtime, size)
	out.text.WriteByte('[')
	c.visitResultRows(func(row *resultRow, skippedCount, takenCount int64) {
		for range takenCount {
			if result.RowCount++; result.RowCount > 1 {
				out.text.WriteByte(',')
			}
			out.write(c.store.getBytes(row.storedRow)[row.keySize:])
		}
		if key := c.getKey(row); int64(result.RowCount) == c.plan.Limit && c.plan.TimeOrder != plan.Unordered {
			cursor := plan.Cursor{TimeOrder: c.plan.TimeOrder, Time: c.getTime(key), SortKey: key, ReturnedCount: skippedCount + takenCount}
			result.NextCursor = cursor.Encode()
		}
	})
	out.text.WriteByte(']')
	result.Rows = out.getBytes()
	return result
}
