package segment

import (
	"fmt"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
	"github.com/zorvane/zorvane/internal/storage/segment/chunk"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// A row group that reaches either bound is full. It gets the compact encoding
// at once, and merges copy it from then on.
const (
	fullRowCount = MaxRowGroupRows * 3 / 4
	fullSize     = maxRowGroupSize / 2
)

// rowGroupEncoder encodes row groups into a fileWriter.
type rowGroupEncoder struct {
	// isCompressed selects the compressed encoding where the fast one would be used.
	isCompressed bool
	// keys replaces the keys that each row group would learn, if it identifies a source.
	keys sortKeys
	// isClustering is set while a merge writes the parts of a window. Their rows are not encoded again.
	isClustering bool

	chunks                             chunk.Encoder
	learner                            keyLearner
	sorter                             rowSorter
	overflow                           overflowEncoder
	filterBuilder, columnFilterBuilder bloom.Builder
	timeColumn                         batch.Column
	folded                             []*batch.Column
}

// writeRowGroup writes rows, of 1 to MaxRowGroupRows rows, as one row group.
// isIntermediate selects the fast encoding unless the row group is full.
func (e *rowGroupEncoder) writeRowGroup(file *fileWriter, rows *batch.Batch, isIntermediate bool) error {
	size := estimateSize(rows)
	// A chunk takes at most twice the bytes charged for names and values.
	if contentSize := size - columnOverhead*len(rows.Columns); contentSize > chunk.MaxSize/2 {
		return fmt.Errorf("row group has %d bytes of names and values, above the limit of %d", contentSize, chunk.MaxSize/2)
	}
	group := RowGroup{RowCount: rows.RowCount, isFull: rows.RowCount >= fullRowCount || size >= fullSize, isClustered: e.isClustering}
	group.MinTime, group.MaxTime = findBounds(rows.Times)
	group.typicalTimes = estimateTypicalTimes(rows.Times, timeRange{group.MinTime, group.MaxTime})
	file.hasOneRowGroup = file.hasOneRowGroup && !group.isFull // A merge may copy a full row group into another file.
	isCompact := group.isFull || !isIntermediate
	var keys sortKeys
	var text *batch.Column
	if isCompact {
		if keys, text = e.keys, findTextColumn(rows); !keys.identifiesSource {
			keys = e.learner.learnKeys(rows, rows.RowCount, false)
		}
	}
	isSorted := e.sorter.sortRows(rows, keys.names, text)

	times, newRows := rows.Times, []uint32(nil)
	if isSorted {
		times, newRows = e.sorter.permuteTimes(times), e.sorter.newRows
	}
	e.writeTimes(file, &group, times, isCompact)
	e.folded = e.folded[:0]
	options := chunk.Options{IsCompact: isCompact, IsFinal: !isIntermediate}
	if isCompact && size >= minFilteredSize {
		options.Tokens = &e.filterBuilder
	}
	columns := rows.Columns
	if options.Tokens != nil && len(columns) <= maxColumnCount {
		// One read of the object store then fetches _time and any of the small columns.
		columns = slices.SortedStableFunc(slices.Values(columns), func(left, right batch.Column) int { return estimateStoredBits(&left) - estimateStoredBits(&right) })
	}
	for position, columnIndex := range file.schema.assignColumns(columns) {
		column := &columns[position]
		if columnIndex == foldedColumn {
			e.folded = append(e.folded, column)
			e.chunks.AddTokens(options.Tokens, column)
			continue
		}
		if options.IsText = text != nil && column.Name == text.Name && column.Kind == text.Kind; isSorted {
			column = e.sorter.permuteColumn(column)
		}
		data, layout := e.appendChunk(file, column, rows.RowCount, options)
		record := chunkRecord{columnIndex: columnIndex, size: len(data), valueCount: len(column.Rows), checksum: crc32c.Checksum(data)}
		record.minimum, record.maximum, record.hasBounds = findColumnBounds(column)
		if keys.identifiesSource && (group.isClustered || group.isFull) {
			record.filter = e.buildColumnFilter(column, slices.Contains(keys.names, column.Name))
		}
		file.addColumnChunk(&record, layout)
	}
	var filter bloom.Filter
	if options.Tokens != nil {
		filter = e.filterBuilder.BuildFilter(maxFilterBlockCount)
	}
	if len(e.folded) > 0 {
		group.overflow = e.writeOverflow(file, rows.RowCount, newRows, isCompact)
	}
	if size > maxRowGroupSize || len(e.folded) > 4*maxColumnCount {
		*e = rowGroupEncoder{isCompressed: e.isCompressed, keys: e.keys, isClustering: e.isClustering} // Unusual input has enlarged the buffers.
	}
	return file.endRowGroup(group, filter)
}

func estimateStoredBits(column *batch.Column) int {
	const bitsPerNumber, bitsPerTextByte = 8, 2
	if !column.Kind.HasDictionary() {
		return bitsPerNumber * len(column.Rows)
	}
	return len(column.Rows) + bitsPerTextByte*len(column.Dictionary.Data)
}

// appendChunk appends a chunk to the file's buffer and returns its bytes.
func (e *rowGroupEncoder) appendChunk(file *fileWriter, column *batch.Column, rowCount int, options chunk.Options) (data []byte, layout parquet.ChunkLayout) {
	start := len(file.buffer)
	options.IsCompressed, options.RequiresZstd = e.isCompressed, !file.hasOneRowGroup
	file.buffer, layout = e.chunks.AppendChunk(file.buffer, column, rowCount, options)
	return file.buffer[start:], layout
}

func (e *rowGroupEncoder) writeTimes(file *fileWriter, group *RowGroup, times []int64, isCompact bool) {
	e.timeColumn = batch.Column{Kind: batch.KindInt, Rows: parquet.AppendSequence(e.timeColumn.Rows[:0], 0, len(times)), Ints: times}
	data, layout := e.appendChunk(file, &e.timeColumn, len(times), chunk.Options{IsCompact: isCompact, IsTime: true})
	e.timeColumn.Ints = nil
	group.timeSize, group.timeChecksum = len(data), crc32c.Checksum(data)
	file.addTimeChunk(group, layout)
}

func (e *rowGroupEncoder) writeOverflow(file *fileWriter, rowCount int, newRows []uint32, isCompact bool) overflowIndex {
	index, start := overflowIndex{slotCount: e.overflow.buildLeaves(e.folded, rowCount, newRows)}, len(file.buffer)
	options := chunk.Options{IsCompact: isCompact, IsRepeated: true, Repetitions: e.overflow.repetitions}
	for leaf := range overflowLeafCount {
		data, layout := e.appendChunk(file, &e.overflow.leaves[leaf], index.slotCount, options)
		index.leafSizes[leaf] = len(data)
		file.addChunk(leaf-overflowLeafCount, len(data), layout)
	}
	for _, column := range e.folded {
		e.filterBuilder.AddHashes(hashColumn(Column{column.Name, column.Kind}))
	}
	clear(e.folded)
	index.checksum, index.nameFilter = crc32c.Checksum(file.buffer[start:]), e.filterBuilder.BuildFilter(maxNameFilterBlockCount)
	return index
}

// findBounds returns the minimum and maximum of values, or NaN if a value is NaN.
func findBounds[T int64 | float64](values []T) (minimum, maximum T) {
	minimum, maximum = values[0], values[0]
	for _, value := range values {
		minimum, maximum = min(minimum, value), max(maximum, value)
	}
	return minimum, maximum
}

// findColumnBounds returns the bounds in the form of a chunkRecord.
func findColumnBounds(column *batch.Column) (minimum, maximum int64, hasBounds bool) {
	switch {
	case len(column.Rows) == 0 || column.Kind.HasDictionary():
		return 0, 0, false
	case column.Kind == batch.KindFloat:
		low, high := findBounds(column.Floats)
		return int64(math.Float64bits(low)), int64(math.Float64bits(high)), !math.IsNaN(low)
	default:
		minimum, maximum = findBounds(column.Ints)
		return minimum, maximum, true
	}
}
