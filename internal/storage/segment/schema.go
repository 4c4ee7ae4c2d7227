package segment

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

const (
	// baseColumnCount is the width up to which every field gets a column.
	baseColumnCount = 128
	// maxColumnCount is the width up to which a field gets a column if it has
	// minColumnValueCount values in one row group.
	maxColumnCount      = 1024
	minColumnValueCount = 32
	// foldedColumn is the column index of a field that goes to the overflow column.
	foldedColumn = -1
)

var physicalTypes = [batch.KindCount]parquet.Type{
	batch.KindBool: parquet.TypeBoolean, batch.KindInt: parquet.TypeInt64, batch.KindFloat: parquet.TypeDouble,
	batch.KindString: parquet.TypeByteArray, batch.KindArray: parquet.TypeByteArray,
}

// schemaBuilder collects the columns of a file while its row groups are written.
type schemaBuilder struct {
	columns []Column
	// valueCounts and leafIndexes are parallel to columns. A hidden column has no leaf, and does not count in fieldCount.
	valueCounts, leafIndexes []int
	fieldCount               int
	indexes                  map[Column]int
	hasOverflow              bool

	assigned, candidates []int
	leaves               []parquet.Leaf
	// nameOwners maps a lower-case Parquet column name to its column index.
	nameOwners map[string]int
}

func (s *schemaBuilder) reset() {
	if s.indexes == nil {
		s.indexes, s.nameOwners = map[Column]int{}, map[string]int{}
	}
	clear(s.columns)
	clear(s.leaves)
	s.columns, s.valueCounts, s.hasOverflow = s.columns[:0], s.valueCounts[:0], false
	s.leafIndexes, s.fieldCount = s.leafIndexes[:0], 0
	clear(s.indexes)
}

// assignColumns returns, for each of columns, its column index or foldedColumn.
// New columns are admitted by descending value count.
func (s *schemaBuilder) assignColumns(columns []batch.Column) []int {
	s.assigned, s.candidates = parquet.Resize(s.assigned, len(columns)), s.candidates[:0]
	for position := range columns {
		index, exists := s.indexes[Column{columns[position].Name, columns[position].Kind}]
		if !exists && batch.IsHiddenColumn(columns[position].Name) {
			index = s.addColumn(Column{columns[position].Name, batch.KindInt})
		} else if !exists {
			index, s.candidates = foldedColumn, append(s.candidates, position)
		}
		s.assigned[position] = index
	}
	if s.fieldCount+len(s.candidates) > baseColumnCount {
		slices.SortFunc(s.candidates, func(left, right int) int {
			return cmp.Or(len(columns[right].Rows)-len(columns[left].Rows), left-right)
		})
	}
	for _, position := range s.candidates {
		column := &columns[position]
		if s.fieldCount == maxColumnCount || s.fieldCount >= baseColumnCount && len(column.Rows) < minColumnValueCount {
			break
		}
		s.assigned[position] = s.addColumn(Column{column.Name, column.Kind})
	}
	return s.assigned
}

func (s *schemaBuilder) addColumn(column Column) int {
	s.indexes[column] = len(s.columns)
	s.columns, s.valueCounts = append(s.columns, column), append(s.valueCounts, 0)
	s.fieldCount += convertToBit(!batch.IsHiddenColumn(column.Name))
	s.leafIndexes = append(s.leafIndexes, s.fieldCount)
	return len(s.columns) - 1
}

// admitRowGroup adds all columns of an encoded row group, or reports false and adds none.
func (s *schemaBuilder) admitRowGroup(footer *Footer, group *RowGroup) bool {
	s.candidates = s.candidates[:0]
	for record := range footer.iterateRecords(group) {
		if _, exists := s.indexes[footer.Columns[record.columnIndex]]; !exists {
			s.candidates = append(s.candidates, record.columnIndex)
		}
	}
	if s.fieldCount+len(s.candidates) > maxColumnCount {
		return false
	}
	for _, index := range s.candidates {
		s.addColumn(footer.Columns[index])
	}
	return true
}

// buildSchema returns the Parquet schema: _time, the columns, and the overflow column if it is used.
//
// SQL engines compare column names without regard to case. So of the columns
// whose names are equal in lower case, the one with the most values keeps its
// name, and each other one gets the suffix "~kind", and a number if needed.
func (s *schemaBuilder) buildSchema() parquet.Schema {
	s.leaves = append(s.leaves[:0], parquet.Leaf{Name: batch.TimeName, Type: parquet.TypeInt64, IsTimestamp: true})
	clear(s.nameOwners)
	const reserved = -1
	s.nameOwners[batch.TimeName], s.nameOwners[overflowName], s.nameOwners[""] = reserved, reserved, reserved
	s.candidates = s.candidates[:0]
	for index, column := range s.columns {
		if batch.IsHiddenColumn(column.Name) {
			continue
		}
		s.leaves = append(s.leaves, parquet.Leaf{Name: column.Name, Type: physicalTypes[column.Kind]})
		key := strings.ToLower(column.Name)
		switch owner, exists := s.nameOwners[key]; {
		case !exists:
			s.nameOwners[key] = index
		case owner != reserved && s.valueCounts[index] > s.valueCounts[owner]:
			s.nameOwners[key], s.candidates = index, append(s.candidates, owner)
		default:
			s.candidates = append(s.candidates, index)
		}
	}
	// lastNumbers holds the last number tried for each lower-case base, so that the search is linear in the number of columns.
	lastNumbers := map[string]int{}
	for _, index := range s.candidates {
		base := s.columns[index].Name + "~" + s.columns[index].Kind.String()
		key, suffix := strings.ToLower(base), ""
		for isTaken := true; isTaken; _, isTaken = s.nameOwners[key+suffix] {
			if lastNumbers[key]++; lastNumbers[key] > 1 {
				suffix = strconv.Itoa(lastNumbers[key])
			}
		}
		s.nameOwners[key+suffix], s.leaves[s.leafIndexes[index]].Name = index, base+suffix
	}
	if !s.hasOverflow {
		return parquet.Schema{Leaves: s.leaves}
	}
	return parquet.Schema{Leaves: s.leaves, GroupName: overflowName, GroupLeaves: overflowLeaves}
}
