// Package sort implements ORDER BY, DISTINCT, OFFSET and LIMIT, and renders the rows of a result.
package sort

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	rowHashSize = plan.RowHashSize
	// rowPieceSize keeps the buffer in which rows are encoded in the processor's cache.
	rowPieceSize = 256 << 10
)

// resultRow stands for count identical rows.
type resultRow struct {
	storedRow
	count int64
	// prefix is the start of the key. It avoids a cache miss in most comparisons.
	prefix int64
}

// RowCollector keeps the first rows of the plan's order.
//
// Invariants:
//  1. The order is total and depends only on a row's content, so the result is
//     the same for every split of the events into files.
//  2. rows[:sortedCount] is sorted and has no repeated key.
//  3. If threshold is set, RetainedCount rows have a key of at most threshold,
//     so no row after it is needed.
//  4. After each trimIfDue, rows use at least about half of the store.
type RowCollector struct {
	*vector.Runtime
	plan          *plan.Plan
	RetainedCount int64
	rows          []resultRow
	// trimmedCount is the number of rows that the last trim or compact kept.
	sortedCount, trimmedCount int
	// totalCount is the sum of the counts of rows.
	totalCount int64
	threshold  []byte
	store      rowStore
	// isWindowOutput, unless nil, marks the outputs that the hash of a row omits.
	isWindowOutput []bool
}

// NewRowCollector returns an empty collector that charges r.
func NewRowCollector(p *plan.Plan, r *vector.Runtime) RowCollector {
	return RowCollector{Runtime: r, plan: p, RetainedCount: p.GetRetainedRowCount(), isWindowOutput: markWindowOutputs(p)}
}

// RestrictRange returns the part of needed that the threshold allows.
func (c *RowCollector) RestrictRange(needed plan.TimeRange) plan.TimeRange {
	switch {
	case c.threshold == nil:
	case c.plan.TimeOrder == plan.NewestFirst:
		needed.Min = max(needed.Min, c.getTime(c.threshold))
	case c.plan.TimeOrder == plan.OldestFirst:
		needed.Max = min(needed.Max, c.getTime(c.threshold))
	}
	return needed
}

// FindCutoff returns the exact time of the last row that a plan with a TimeOrder retains, or nil if it has fewer rows.
func (c *RowCollector) FindCutoff() *int64 {
	if c.compact(); c.totalCount < c.RetainedCount || len(c.rows) == 0 {
		return nil
	}
	return new(c.getTime(c.getKey(&c.rows[len(c.rows)-1])))
}

// ReleaseRows drops the rows. It does not change the memory account.
func (c *RowCollector) ReleaseRows() { c.rows, c.threshold, c.store = nil, nil, rowStore{} }

// AddRows adds the selected rows of f. source renders the event objects, if the plan outputs them.
func (c *RowCollector) AddRows(f *vector.Frame, source *scan.RowGroup) {
	if c.RetainedCount == 0 || len(f.Selection) == 0 {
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
		source.FetchOutputs()
	}
	outputs, needsEvents := make([]*vector.Vector, len(c.plan.Outputs)), false
	for index, output := range c.plan.Outputs {
		if output.Operation != plan.Event {
			outputs[index] = f.Evaluate(output).RequireSuccess()
		} else if needsEvents = true; output.Arguments != nil {
			outputs[index] = f.Evaluate(output.Arguments[0])
		}
	}
	if needsEvents {
		source.RenderEvents(f.Selection, func(position int, event []byte) { c.renderRow(f.Workspace, keys[position], outputs, position, event) })
	} else {
		for position, key := range keys {
			c.renderRow(f.Workspace, key, outputs, position, nil)
		}
	}
	c.trimIfDue(f.Workspace)
}

// renderRow adds the row at position of outputs, in which event replaces a nil element, and the NULL of a plan.Event. key lacks the hash.
func (c *RowCollector) renderRow(w *vector.Workspace, key []byte, outputs []*vector.Vector, position int, event []byte) {
	vector.PrefetchRows(c.Runtime, outputs, position)
	data := append(append(w.Text[:0], key...), make([]byte, rowHashSize)...)
	keySize := len(data)
	var stableCells []byte
	for index, output := range outputs {
		size := len(data)
		cell := value.Value{Kind: value.Array, Text: value.ViewString(event)}
		if output != nil && (c.plan.Outputs[index].Operation != plan.Event || output.GetRow(position).Kind != value.Null) {
			cell = output.GetRow(position)
		}
		if c.plan.Distinct {
			cell = removeZeroSign(cell)
			stableCells = normalizeCell(cell).AppendEncoded(stableCells)
		}
		if size > rowPieceSize && size+len(cell.Text) > cap(data) {
			data = c.growWideRow(data, outputs[index:], position, event)
		}
		data = AppendCell(append(data, ','), c.plan, cell)
		c.Memory.Charge(len(data) - size)
		c.Meter.Charge(50 + len(data) - size)
		if c.isWindowOutput != nil && !c.isWindowOutput[index] {
			stableCells = append(stableCells, data[size:]...)
		}
	}
	if c.Memory.Charge(keySize - len(data)); len(data) >= math.MaxUint32 {
		vector.AbortOnError(vector.NewTextLimitError("the values of one row"))
	}
	data[keySize] = '['
	data = append(data, ']')
	w.Text = data
	if c.isWindowOutput == nil && !c.plan.Distinct {
		stableCells = data[keySize:]
	}
	hash := xxh3.Hash128(stableCells).Bytes()
	if copy(data[len(key):], hash[:]); c.isNeeded(data[:keySize]) {
		// The candidates were chosen so that most are needed. Only ties, which may be any number, call for a trim before the last.
		if c.addRow(resultRow{c.store.copyRow(c.Runtime, data, keySize), 1, getPrefix(data)}); int64(len(c.rows))/2 > c.RetainedCount {
			c.trimIfDue(w)
		}
	}
}

// growWideRow makes room in data for the remaining outputs in one allocation. It aborts first unless the memory limit admits both
// the buffer and the stored copy of the row.
func (c *RowCollector) growWideRow(data []byte, outputs []*vector.Vector, position int, event []byte) []byte {
	const cellOverhead = 64
	remainingSize := 0
	for _, output := range outputs {
		if remainingSize += cellOverhead; output == nil {
			remainingSize += len(event)
		} else {
			remainingSize += len(output.GetRow(position).Text)
		}
	}
	c.Memory.Charge(len(data) + 2*remainingSize)
	c.Memory.Charge(-len(data) - 2*remainingSize)
	return slices.Grow(data, remainingSize)
}

// AppendCell appends cell in the output encoding of p.
func AppendCell(data []byte, p *plan.Plan, cell value.Value) []byte {
	if p.EncodesValues {
		return cell.AppendEncoded(data)
	}
	return cell.AppendJSON(data)
}

func (c *RowCollector) compareKeys(a, b []byte) int {
	c.Meter.Charge(20 + min(len(a), len(b))/16)
	return bytes.Compare(a, b)
}

// isNeeded reports whether key is between the cursor and the threshold.
func (c *RowCollector) isNeeded(key []byte) bool {
	return (c.plan.Cursor == nil || c.plan.MatchesCursor(key)) && (c.threshold == nil || bytes.Compare(key, c.threshold) <= 0)
}

// isInTimeRange lets a plan with a TimeOrder merge the rows of a wider range.
func (c *RowCollector) isInTimeRange(key []byte) bool {
	if c.plan.TimeOrder == plan.Unordered || c.plan.Input != nil {
		return true
	}
	time := c.getTime(key)
	return c.plan.TimeRange.Min <= time && time <= c.plan.TimeRange.Max
}

func (c *RowCollector) addRow(row resultRow) {
	c.Meter.Charge(10)
	c.rows, c.totalCount = vector.AppendCharged(c.Runtime, c.rows, row), c.totalCount+row.count
}

func (c *RowCollector) getKey(row *resultRow) []byte { return c.store.getKey(row.storedRow) }

// repackIfDue establishes invariant 4.
func (c *RowCollector) repackIfDue() {
	previous := c.store
	if previous.byteCount <= 2*c.sumRowSizes()+maxRowBlockSize {
		return
	}
	c.store, c.threshold = rowStore{}, slices.Clone(c.threshold)
	for index := range c.rows {
		row := &c.rows[index].storedRow
		*row = c.store.copyRow(c.Runtime, previous.getBytes(*row), int(row.keySize))
	}
	previous.release(c.Runtime)
}

// trimIfDue trims often enough to keep the threshold fresh, and seldom enough to cost a constant per row.
func (c *RowCollector) trimIfDue(w *vector.Workspace) {
	if c.totalCount >= c.RetainedCount && (c.threshold == nil && !c.plan.Distinct || len(c.rows)-c.trimmedCount > c.trimmedCount/4) {
		c.trim(w)
		c.repackIfDue()
	}
}

// trim drops most rows that cannot be in the result, by their prefixes. It sorts only to find repeated rows, or
// once too many rows have had the same prefix.
func (c *RowCollector) trim(w *vector.Workspace) {
	if c.plan.Distinct || c.sortedCount > 0 {
		c.compact()
		return
	} else if c.totalCount < c.RetainedCount || len(c.rows) == c.trimmedCount {
		return
	}
	defer w.StepArena.ReleaseTo(w.StepArena.GetMark())
	prefixes := w.StepArena.NewWeightedKeys(len(c.rows))
	for index := range c.rows {
		prefixes[index] = vector.WeightedKey{Key: c.rows[index].prefix, Count: c.rows[index].count}
		c.Meter.Charge(3)
	}
	limit, kept := vector.SelectKey(&c.Meter, prefixes, c.RetainedCount-1), c.rows[:0]
	c.threshold, c.totalCount = nil, 0
	for _, row := range c.rows {
		if c.Meter.Charge(10); row.prefix > limit {
			continue
		}
		if row.prefix == limit && c.compareKeys(c.getKey(&row), c.threshold) > 0 {
			c.threshold = c.getKey(&row)
		}
		kept, c.totalCount = append(kept, row), c.totalCount+row.count
	}
	if c.rows, c.trimmedCount = kept, len(kept); int64(len(kept)) > c.RetainedCount+c.RetainedCount/8 {
		c.compact()
	}
}

func (c *RowCollector) compareRows(a, b *resultRow) int {
	if a.prefix != b.prefix {
		return cmp.Compare(a.prefix, b.prefix)
	}
	return c.compareKeys(c.getKey(a), c.getKey(b))
}

// sortRows sorts the new rows, and merges them into the sorted ones from the end. It sorts pairs of a prefix and
// an index, which are half of a row's size.
func (c *RowCollector) sortRows() {
	type indexedPrefix struct {
		prefix int64
		index  int
	}
	size := (len(c.rows) - c.sortedCount) * (vector.GetSize[resultRow]() + vector.GetSize[indexedPrefix]())
	c.Memory.Charge(size)
	added := slices.Clone(c.rows[c.sortedCount:])
	order := make([]indexedPrefix, len(added))
	for index := range added {
		order[index] = indexedPrefix{added[index].prefix, index}
	}
	slices.SortFunc(order, func(a, b indexedPrefix) int {
		if c.Meter.Charge(10); a.prefix != b.prefix {
			return int(vector.ToByte(a.prefix > b.prefix))*2 - 1
		}
		return c.compareRows(&added[a.index], &added[b.index])
	})
	for oldCount := c.sortedCount; len(order) > 0; {
		last, row := oldCount+len(order)-1, &added[order[len(order)-1].index]
		if c.Meter.Charge(20); oldCount > 0 && c.compareRows(&c.rows[oldCount-1], row) > 0 {
			c.rows[last], oldCount = c.rows[oldCount-1], oldCount-1
		} else {
			c.rows[last], order = *row, order[:len(order)-1]
		}
	}
	c.Memory.Charge(-size)
}

// compact sorts the rows, joins identical ones, and drops those that cannot be in the result.
func (c *RowCollector) compact() {
	if c.sortedCount == len(c.rows) {
		return
	}
	c.sortRows()
	kept := c.rows[:0]
	c.totalCount = 0
	for _, row := range c.rows {
		c.Meter.Charge(20)
		isRepeated := len(kept) > 0 && c.compareRows(&row, &kept[len(kept)-1]) == 0
		switch {
		case isRepeated && c.plan.Distinct:
			c.mergeEqualRow(&kept[len(kept)-1], &row)
			continue
		case c.totalCount >= c.RetainedCount:
			continue
		case isRepeated:
			kept[len(kept)-1].count += row.count
		default:
			kept = append(kept, row)
		}
		c.totalCount += row.count
	}
	c.rows, c.sortedCount, c.trimmedCount = kept, len(kept), len(kept)
	if c.totalCount >= c.RetainedCount && len(kept) > 0 {
		c.threshold = c.getKey(&kept[len(kept)-1])
	}
	c.checkResultSize(c.totalCount - c.countReturnedRows())
}

// checkResultSize aborts if rowCount matching rows make the result too large.
func (c *RowCollector) checkResultSize(rowCount int64) {
	if rowCount-c.plan.Offset > c.plan.MaxRowCount && (c.plan.Limit == plan.NoLimit || c.plan.Limit > c.plan.MaxRowCount) {
		vector.AbortOnError(apierror.New(apierror.Invalid, "result_too_large", "the result has more than the limit of %d rows; add a LIMIT or a filter", c.plan.MaxRowCount))
	}
}

// getTime returns the _time of a row of a plan with a TimeOrder.
func (c *RowCollector) getTime(key []byte) int64 {
	if c.plan.TimeOrder == plan.NewestFirst {
		return ^getPrefix(key[1:])
	}
	return getPrefix(key[1:])
}

func (c *RowCollector) sumRowSizes() (size int) {
	for _, row := range c.rows {
		size += row.getSize()
	}
	c.Meter.Charge(len(c.rows))
	return size
}

// Encode returns pieces of about rowPieceSize bytes, each of which is a sequence of rows.
func (c *RowCollector) Encode(w *vector.Workspace) (partial queryresult.Partial) {
	c.trim(w)
	for rows := c.rows; len(rows) > 0; {
		partial = append(partial, codec.EncodePiece(w, func(out *codec.Encoder) {
			for ; len(rows) > 0 && out.GetSize() < rowPieceSize; rows = rows[1:] {
				out.WriteCount(int(rows[0].count))
				out.WriteCount(int(rows[0].keySize))
				out.WriteBytes(c.store.getBytes(rows[0].storedRow))
			}
		}))
	}
	return partial
}

// Merge retains the pieces of partial, or copies the needed rows if those are few. The pieces may share one buffer, so it
// retains all or none.
func (c *RowCollector) Merge(w *vector.Workspace, partial queryresult.Partial) {
	firstAdded, addedSize := len(c.rows), int64(0)
	for index, piece := range partial {
		if len(piece) > math.MaxUint32 {
			vector.AbortOnError(vector.NewTextLimitError("the rows of one partial result"))
		}
		for in := codec.OpenPiece(w, piece); len(in.Data) > 0; {
			count, keySize, data := in.ReadIndex(math.MaxInt64>>16), in.ReadCount(), in.ReadBytes()
			if in.Require(count > 0 && keySize >= rowHashSize && keySize <= len(data)); c.isNeeded(data[:keySize]) && c.isInTimeRange(data[:keySize]) {
				offset := len(piece) - len(in.Data) - len(data)
				c.addRow(resultRow{storedRow{uint32(index), uint32(offset), uint32(keySize), uint32(len(data) - keySize)}, int64(count), getPrefix(data)})
				addedSize += int64(len(data))
			}
		}
	}
	added, firstBlock := c.rows[firstAdded:], uint32(len(c.store.blocks))
	if addedSize > partial.ComputeSize()/2 {
		for _, piece := range partial {
			c.store.addBlock(c.Runtime, piece)
		}
		for index := range added {
			added[index].block += firstBlock
		}
	} else {
		for index, row := range added {
			added[index].storedRow = c.store.copyRow(c.Runtime, partial[row.block][row.offset:][:row.getSize()], int(row.keySize))
		}
	}
	c.trimIfDue(w)
}

// visitResultRows applies the cursor, OFFSET and LIMIT to the sorted rows. It calls visit for each row of which the result has
// takenCount copies, after skippedCount that it lacks.
func (c *RowCollector) visitResultRows(visit func(row *resultRow, skippedCount, takenCount int64)) {
	skipCount, remaining := c.countReturnedRows()+c.plan.Offset, c.plan.Limit
	if remaining == plan.NoLimit {
		remaining = c.plan.MaxRowCount
	}
	for index := 0; index < len(c.rows) && remaining > 0; index++ {
		row := &c.rows[index]
		skipped := min(skipCount, row.count)
		taken := min(row.count-skipped, remaining)
		if c.Meter.Charge(5); taken > 0 {
			visit(row, skipped, taken)
		}
		skipCount, remaining = skipCount-skipped, remaining-taken
	}
}

// RenderResult applies OFFSET and LIMIT, and returns the rows.
func (c *RowCollector) RenderResult() *queryresult.Result {
	c.compact()
	size := len("[]")
	c.visitResultRows(func(row *resultRow, _, takenCount int64) { size += int(takenCount) * (int(row.jsonSize) + len(",")) })
	c.Memory.Charge(size)
	result, out := &queryresult.Result{Columns: c.plan.Columns}, codec.NewByteBuilder(c.Runtime, size)
	out.Text.WriteByte('[')
	c.visitResultRows(func(row *resultRow, skippedCount, takenCount int64) {
		for range takenCount {
			if result.RowCount++; result.RowCount > 1 {
				out.Text.WriteByte(',')
			}
			out.Write(c.store.getBytes(row.storedRow)[row.keySize:])
		}
		if int64(result.RowCount) == c.plan.Limit && c.plan.IsPageable() {
			result.NextCursor = c.encodeCursor(row, skippedCount+takenCount)
		}
	})
	out.Text.WriteByte(']')
	result.Rows = out.GetBytes()
	return result
}
