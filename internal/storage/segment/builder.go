package segment

import (
	"hash/maphash"
	"slices"
	"sort"

	"github.com/zorvane/zorvane/internal/platform/simd"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

const (
	// maxRowGroupSize bounds the decoded size of a row group, unless one batch exceeds it.
	maxRowGroupSize = 64 << 20
	// valueOverhead and columnOverhead are the decoded sizes charged besides names and dictionaries.
	valueOverhead  = 12
	columnOverhead = 256
	// A column counts as unique after uniqueEntryCount entries with fewer than
	// maxUniqueHitCount repeats, which implies a cardinality of about a million.
	uniqueEntryCount   = 4096
	maxUniqueHitCount  = 8
	maxUniqueValueSize = 64
	// unmappedCode marks a source code that has no destination code yet.
	unmappedCode = ^uint32(0)
)

// estimateSize returns the approximate memory size of rows.
func estimateSize(rows *batch.Batch) int {
	size := 8 * rows.RowCount
	for index := range rows.Columns {
		column := &rows.Columns[index]
		size += columnOverhead + len(column.Name) + valueOverhead*len(column.Rows) + len(column.Dictionary.Data)
	}
	return size
}

// findValueRange returns the values [first, last) that column, of source, has in the rows [start, end).
func findValueRange(source *batch.Batch, column *batch.Column, start, end int) (first, last int) {
	if end-start == source.RowCount {
		return 0, len(column.Rows)
	}
	first, _ = slices.BinarySearch(column.Rows, uint32(start))
	last, _ = slices.BinarySearch(column.Rows, uint32(end))
	return first, last
}

// countValues returns the number of values in the rows [start, end) of source.
func countValues(source *batch.Batch, start, end int) (count int) {
	for index := range source.Columns {
		first, last := findValueRange(source, &source.Columns[index], start, end)
		count += last - first
	}
	return count
}

func fitsRowGroup(rows *batch.Batch) bool {
	return rows.RowCount <= MaxRowGroupRows && countValues(rows, 0, rows.RowCount) <= batch.MaxRowGroupValues
}

// internSeed is random so that no input collides by construction. Codes follow
// the order of first use, so output does not depend on it.
var internSeed = maphash.MakeSeed()

// interner is an open-addressing index over the entries of one dictionary.
type interner struct {
	// slots holds 32 bits of hash above 1 + code, or zero. It is at most half full.
	slots      []uint64
	spareSlots []uint64
	// hitCount is the number of values that were already in the dictionary.
	hitCount   int
	entryCount int
}

func (t *interner) reset() { t.slots, t.hitCount, t.entryCount = t.slots[:0], 0, 0 }

// internValue returns the code of value, which it appends to dictionary if it
// is new. If the first values of a dictionary are all new and short, as IDs are,
// it appends the rest without a lookup, so entries may then repeat.
func (t *interner) internValue(dictionary *batch.Dictionary, value []byte) uint32 {
	if t.isUnique(dictionary) && len(value) <= maxUniqueValueSize {
		return appendEntry(dictionary, value)
	}
	for 2*t.entryCount >= len(t.slots) {
		t.growSlots()
	}
	hash, mask := maphash.Bytes(internSeed, value)>>32, uint64(len(t.slots)-1)
	for position := hash & mask; ; position = (position + 1) & mask {
		slot := t.slots[position]
		if slot == 0 {
			code := appendEntry(dictionary, value)
			t.entryCount++
			t.slots[position] = hash<<32 | uint64(code+1)
			return code
		}
		if slot>>32 == hash && string(dictionary.Value(uint32(slot)-1)) == string(value) {
			t.hitCount++
			return uint32(slot) - 1
		}
	}
}

func (t *interner) isUnique(dictionary *batch.Dictionary) bool {
	return len(dictionary.Offsets) > uniqueEntryCount && t.hitCount < maxUniqueHitCount
}

// internPrefix sets codes[i] to the code of entry i of source.
func (t *interner) internPrefix(codes []uint32, dictionary, source *batch.Dictionary) {
	ends := source.Offsets[1 : len(codes)+1]
	start, end := source.Offsets[0], ends[len(ends)-1]
	if !t.isUnique(dictionary) || int(end-start) > maxUniqueValueSize*len(codes) {
		for code := range codes {
			codes[code] = t.internValue(dictionary, source.Value(uint32(code)))
		}
		return
	}
	firstCode, shift := uint32(dictionary.Len()), uint32(len(dictionary.Data))-start
	dictionary.Data = append(dictionary.Data, source.Data[start:end]...)
	dictionary.Offsets = parquet.Resize(dictionary.Offsets, len(dictionary.Offsets)+len(ends))
	simd.FillSequence(codes, firstCode)
	simd.AddOffset(dictionary.Offsets[firstCode+1:], ends, shift)
}

func (t *interner) growSlots() {
	t.spareSlots = append(t.spareSlots[:0], t.slots...)
	t.slots = parquet.Resize(t.slots, max(4*len(t.slots), 8))
	clear(t.slots)
	mask := uint64(len(t.slots) - 1)
	for _, slot := range t.spareSlots {
		if slot != 0 {
			position := slot >> 32 & mask
			for t.slots[position] != 0 {
				position = (position + 1) & mask
			}
			t.slots[position] = slot
		}
	}
}

// rowGroupBuilder concatenates batches into row groups.
//
// Invariant: rows satisfies the invariants of [batch.Batch], except that
// dictionary entries may repeat. Unused entries of the appended batches are dropped.
type rowGroupBuilder struct {
	rows batch.Batch
	// size is estimateSize(&rows).
	size          int
	columnIndexes map[Column]int
	// interners is parallel to rows.Columns.
	interners []interner
	// recentIndexes holds the destination of each column of the previous batch,
	// which usually is that of the next batch too.
	recentIndexes []int
	codeMap       []uint32
}

// appendBatch appends all rows of source, and passes each row group that they fill to emit.
func (b *rowGroupBuilder) appendBatch(source *batch.Batch, emit func(*batch.Batch) error) error {
	size := estimateSize(source)
	if size >= fullSize && fitsRowGroup(source) {
		return emit(source)
	}
	if b.size+size > maxRowGroupSize {
		if err := b.flushRows(emit); err != nil {
			return err
		}
	}
	for start := 0; start < source.RowCount; {
		end := min(source.RowCount, start+MaxRowGroupRows-b.rows.RowCount)
		if countValues(source, start, end) > batch.MaxRowGroupValues {
			end = start + max(1, sort.Search(end-start, func(last int) bool { return countValues(source, start, start+last+1) > batch.MaxRowGroupValues }))
		}
		b.appendRows(source, start, end)
		if start = end; end < source.RowCount || b.rows.RowCount == MaxRowGroupRows {
			if err := b.flushRows(emit); err != nil {
				return err
			}
		}
	}
	return nil
}

// flushRows passes the pending rows, if there are any, to emit.
func (b *rowGroupBuilder) flushRows(emit func(*batch.Batch) error) error {
	if b.rows.RowCount == 0 {
		return nil
	}
	defer b.reset()
	return emit(&b.rows)
}

// reset drops the pending rows, and the buffers too if unusual input has enlarged them.
func (b *rowGroupBuilder) reset() {
	if hasExcessCapacity(&b.rows) {
		*b = rowGroupBuilder{}
		return
	}
	for index := range b.rows.Columns {
		b.rows.Columns[index].Name = "" // It is a substring of all names of its request.
	}
	b.rows.RowCount, b.rows.Times, b.rows.Columns, b.size = 0, b.rows.Times[:0], b.rows.Columns[:0], 0
	clear(b.columnIndexes)
}

// appendRows appends the rows [start, end) of source.
func (b *rowGroupBuilder) appendRows(source *batch.Batch, start, end int) {
	rowShift := uint32(b.rows.RowCount - start)
	b.recentIndexes = parquet.Resize(b.recentIndexes, len(source.Columns))
	for index := range source.Columns {
		column := &source.Columns[index]
		if first, last := findValueRange(source, column, start, end); first < last {
			b.recentIndexes[index] = b.findColumn(Column{column.Name, column.Kind}, b.recentIndexes[index])
			b.appendValues(b.recentIndexes[index], column, first, last, rowShift)
		}
	}
	b.rows.Times = append(parquet.Reserve(b.rows.Times, end-start), source.Times[start:end]...)
	b.rows.RowCount += end - start
	b.size += 8 * (end - start)
}

func (b *rowGroupBuilder) findColumn(identity Column, predicted int) int {
	if columns := b.rows.Columns; predicted < len(columns) && columns[predicted].Kind == identity.Kind && columns[predicted].Name == identity.Name {
		return predicted
	}
	index, exists := b.columnIndexes[identity]
	if exists {
		return index
	}
	if b.columnIndexes == nil {
		b.columnIndexes = map[Column]int{}
	}
	index = len(b.rows.Columns)
	b.columnIndexes[identity] = index
	b.rows.Columns, b.interners = appendEmptyColumn(b.rows.Columns, identity), parquet.Resize(b.interners, index+1)
	b.interners[index].reset()
	b.size += columnOverhead + len(identity.Name)
	return index
}

// appendValues appends the values [first, last) of source to a column.
func (b *rowGroupBuilder) appendValues(columnIndex int, source *batch.Column, first, last int, rowShift uint32) {
	column, count := &b.rows.Columns[columnIndex], last-first
	column.Rows = parquet.Resize(column.Rows, len(column.Rows)+count)
	simd.AddOffset(column.Rows[len(column.Rows)-count:], source.Rows[first:last], rowShift)
	b.size += valueOverhead * count
	switch {
	case source.Kind == batch.KindFloat:
		column.Floats = append(parquet.Reserve(column.Floats, count), source.Floats[first:last]...)
	case !source.Kind.HasDictionary():
		column.Ints = append(parquet.Reserve(column.Ints, count), source.Ints[first:last]...)
	default:
		b.size -= len(column.Dictionary.Data)
		column.Codes = parquet.Resize(column.Codes, len(column.Codes)+count)
		b.translateCodes(column.Codes[len(column.Codes)-count:], columnIndex, &source.Dictionary, source.Codes[first:last])
		b.size += len(column.Dictionary.Data)
	}
}

// translateCodes sets codes to those of the column for sourceCodes, and interns the entries of source that they use.
func (b *rowGroupBuilder) translateCodes(codes []uint32, columnIndex int, source *batch.Dictionary, sourceCodes []uint32) {
	dictionary, table := &b.rows.Columns[columnIndex].Dictionary, &b.interners[columnIndex]
	reserveText(b.rows.Columns, columnIndex, len(source.Data))
	dictionary.Offsets = parquet.Reserve(dictionary.Offsets, len(source.Offsets))
	if source.Len() == 1 {
		simd.Fill(codes, table.internValue(dictionary, source.Value(0)))
		return
	}
	b.codeMap = parquet.Resize(b.codeMap, source.Len())
	codeMap := b.codeMap
	// In a fresh dictionary the entries are in order of first use. They are then interned in a loop of their own, since a test
	// for a first use in each row is unpredictable.
	if usedCount, isOrdered := simd.CountOrderedCodes(sourceCodes); isOrdered {
		table.internPrefix(codeMap[:usedCount], dictionary, source)
	} else {
		simd.Fill(codeMap, unmappedCode)
		for _, code := range sourceCodes {
			if codeMap[code] == unmappedCode {
				codeMap[code] = table.internValue(dictionary, source.Value(code))
			}
		}
	}
	simd.Translate(codes, sourceCodes, codeMap)
}
