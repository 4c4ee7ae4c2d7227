package segment

import (
	"math/bits"
	"slices"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// rowSorter groups the rows of a row group. It is stable, so the rows of one trace, which arrive together, stay together.
type rowSorter struct {
	// oldRows[r] is the source of output row r, and newRows is its inverse.
	oldRows, newRows []uint32

	keys, counts, templates []uint32
	bitmap                  []uint64
	sourceIndexes           []uint32
	column                  batch.Column
	times                   []int64
}

// hashTemplates prepares sortRows for text, and reports whether its templates are few enough to be worth the sort.
func (s *rowSorter) hashTemplates(text *batch.Column) bool {
	s.templates, s.bitmap = parquet.Resize(s.templates, text.Dictionary.Len()), parquet.Resize(s.bitmap, 1<<templateBits/64)
	clear(s.bitmap)
	remainingCount := len(text.Rows) / minRowsPerTemplate
	for code := 0; code < len(s.templates) && remainingCount >= 0; code++ {
		hash := hashTemplate(text.Dictionary.Value(uint32(code)))
		remainingCount -= int(^s.bitmap[hash/64] >> (hash % 64) & 1)
		s.templates[code], s.bitmap[hash/64] = hash, s.bitmap[hash/64]|1<<(hash%64)
	}
	return remainingCount >= 0
}

// sortRows computes the permutation that groups rows by each of keyNames in turn, and then by the template of text, unless that is nil.
// It reports false if there is nothing to sort by.
func (s *rowSorter) sortRows(rows *batch.Batch, keyNames []string, text *batch.Column) bool {
	hasTemplates := text != nil && s.hashTemplates(text)
	if !hasTemplates && len(keyNames) == 0 {
		return false
	}
	s.oldRows, s.newRows = parquet.AppendSequence(s.oldRows[:0], 0, rows.RowCount), parquet.Resize(s.newRows, rows.RowCount)
	if hasTemplates {
		s.sourceIndexes = gatherValues(s.sourceIndexes, s.templates, text.Codes)
		s.sortByCodes(text.Rows, s.sourceIndexes, 1<<templateBits)
	}
	for _, name := range slices.Backward(keyNames) {
		for index := range rows.Columns {
			if column := &rows.Columns[index]; column.Kind == batch.KindString && column.Name == name {
				s.sortByCodes(column.Rows, column.Codes, column.Dictionary.Len())
			}
		}
	}
	for newRow, oldRow := range s.oldRows {
		s.newRows[oldRow] = uint32(newRow)
	}
	return true
}

// sortByCodes is a counting sort of s.oldRows by the codes of rows, which are below codeCount. Other rows come first.
func (s *rowSorter) sortByCodes(rows, codes []uint32, codeCount int) {
	s.keys, s.counts = parquet.Resize(s.keys, len(s.oldRows)), parquet.Resize(s.counts, codeCount+1)
	clear(s.keys)
	clear(s.counts)
	s.counts[0] = uint32(len(s.oldRows) - len(rows))
	for index, row := range rows {
		s.keys[row] = codes[index] + 1
		s.counts[codes[index]+1]++
	}
	total := uint32(0)
	for key, count := range s.counts {
		s.counts[key], total = total, total+count
	}
	for _, row := range s.oldRows {
		s.newRows[s.counts[s.keys[row]]] = row
		s.counts[s.keys[row]]++
	}
	s.oldRows, s.newRows = s.newRows, s.oldRows
}

// permuteTimes returns times in output order, valid until the next call.
func (s *rowSorter) permuteTimes(times []int64) []int64 {
	s.times = gatherValues(s.times, times, s.oldRows)
	return s.times
}

// permuteColumn returns source in output order, valid until the next call.
func (s *rowSorter) permuteColumn(source *batch.Column) *batch.Column {
	column, indexes := &s.column, s.oldRows
	if len(source.Rows) == len(s.oldRows) {
		column.Rows = append(column.Rows[:0], source.Rows...)
	} else {
		indexes = s.permuteSparseRows(source.Rows)
	}
	column.Name, column.Kind, column.Dictionary = source.Name, source.Kind, source.Dictionary
	column.Ints, column.Floats = gatherValues(column.Ints, source.Ints, indexes), gatherValues(column.Floats, source.Floats, indexes)
	column.Codes = gatherValues(column.Codes, source.Codes, indexes)
	return column
}

// permuteSparseRows sets s.column.Rows and returns the source index of each of
// its values. A value's position is the rank of its new row in a bitmap.
func (s *rowSorter) permuteSparseRows(rows []uint32) []uint32 {
	wordCount := (len(s.oldRows) + 63) / 64
	s.bitmap, s.counts = parquet.Resize(s.bitmap, wordCount), parquet.Resize(s.counts, wordCount)
	s.column.Rows, s.sourceIndexes = parquet.Resize(s.column.Rows, len(rows)), parquet.Resize(s.sourceIndexes, len(rows))
	bitmap, ranks, newRows := s.bitmap, s.counts, s.newRows
	clear(bitmap)
	for _, row := range rows {
		bitmap[newRows[row]/64] |= 1 << (newRows[row] % 64)
	}
	total := 0
	for index, word := range bitmap {
		ranks[index], total = uint32(total), total+bits.OnesCount64(word)
	}
	for index, row := range rows {
		newRow := newRows[row]
		position := int(ranks[newRow/64]) + bits.OnesCount64(bitmap[newRow/64]&(1<<(newRow%64)-1))
		s.column.Rows[position], s.sourceIndexes[position] = newRow, uint32(index)
	}
	return s.sourceIndexes
}

// gatherValues returns source[indexes[i]] for each i in buffer, or nothing if source is empty.
func gatherValues[T any](buffer, source []T, indexes []uint32) []T {
	if len(source) == 0 {
		return buffer[:0]
	}
	buffer = parquet.Resize(buffer, len(indexes))
	for position, index := range indexes {
		buffer[position] = source[index]
	}
	return buffer
}
