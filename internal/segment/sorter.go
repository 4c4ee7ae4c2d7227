package segment

import (
	"math/bits"
	"slices"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/segment/parquet"
)

// sortKeyNames lists the candidates for the sort key, best first. A second key
// would spread the times of neighbouring rows by more than it saves.
var sortKeyNames = []string{
	"service", "service.name", "service_name", "app", "job",
	"k8s.pod", "k8s.pod.name", "kubernetes.pod_name", "pod", "host", "host.name", "hostname",
}

// rowSorter groups the rows of a row group by service, or else by instance.
// It is stable, so the rows of one trace, which arrive together, stay together.
type rowSorter struct {
	// oldRows[r] is the source of output row r, and newRows is its inverse.
	oldRows, newRows []uint32

	keys, counts  []uint32
	bitmap        []uint64
	sourceIndexes []uint32
	column        batch.Column
	times         []int64
}

// sortRows computes the permutation, and reports false if rows has no sort key or a constant one.
// It is a counting sort by code, in which rows without a value come first.
func (s *rowSorter) sortRows(rows *batch.Batch) bool {
	column := findSortColumn(rows)
	if column == nil || column.Dictionary.Len() == 1 && len(column.Rows) == rows.RowCount {
		return false
	}
	s.keys, s.counts = parquet.Resize(s.keys, rows.RowCount), parquet.Resize(s.counts, column.Dictionary.Len()+1)
	clear(s.keys)
	clear(s.counts)
	s.counts[0] = uint32(rows.RowCount - len(column.Rows))
	for index, row := range column.Rows {
		s.keys[row] = column.Codes[index] + 1
		s.counts[column.Codes[index]+1]++
	}
	total := uint32(0)
	for key, count := range s.counts {
		s.counts[key], total = total, total+count
	}
	s.oldRows, s.newRows = parquet.Resize(s.oldRows, rows.RowCount), parquet.Resize(s.newRows, rows.RowCount)
	for row, key := range s.keys {
		s.oldRows[s.counts[key]], s.newRows[row] = uint32(row), s.counts[key]
		s.counts[key]++
	}
	return true
}

func findSortColumn(rows *batch.Batch) (best *batch.Column) {
	names := sortKeyNames
	for index := range rows.Columns {
		column := &rows.Columns[index]
		// A key with few rows per value would scatter rows without forming runs.
		if column.Kind != batch.KindString || column.Dictionary.Len() > rows.RowCount/8 {
			continue
		}
		if rank := slices.Index(names, column.Name); rank >= 0 {
			best, names = column, names[:rank]
		}
	}
	return best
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
