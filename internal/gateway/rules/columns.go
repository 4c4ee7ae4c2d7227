package rules

import (
	"cmp"
	"slices"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

type columnKey struct {
	name string
	kind batch.Kind
}

// cell is the value of column at index.
type cell struct {
	column *batch.Column
	index  int
}

func (c cell) getRow() uint32 { return c.column.Rows[c.index] }

func appendCells(cells []cell, column *batch.Column) []cell {
	for index := range column.Rows {
		cells = append(cells, cell{column, index})
	}
	return cells
}

// rowsByName holds the rows of each column of a name.
type rowsByName map[string][][]uint32

func indexRowsByName(columns []batch.Column) rowsByName {
	index := make(rowsByName, len(columns))
	for _, column := range columns {
		index[column.Name] = append(index[column.Name], column.Rows)
	}
	return index
}

func (n rowsByName) hasValue(name string, row uint32) bool {
	return slices.ContainsFunc(n[name], func(rows []uint32) bool {
		_, isFound := slices.BinarySearch(rows, row)
		return isFound
	})
}

// buildColumn returns the column with the values of cells, which have key.kind and distinct rows. It sorts cells.
func (r *redaction) buildColumn(key columnKey, cells []cell) batch.Column {
	if first := cells[0].column; len(cells) == len(first.Rows) && !slices.ContainsFunc(cells, func(c cell) bool { return c.column != first }) {
		column := *first
		column.Name = key.name
		return column
	}
	r.meter.Charge(50 * len(cells))
	slices.SortFunc(cells, func(a, b cell) int { return cmp.Compare(a.getRow(), b.getRow()) })
	if key.kind.HasDictionary() {
		builder := batch.NewTextColumnBuilder(key.name, key.kind)
		for _, c := range cells {
			text := value.ViewString(c.column.Dictionary.Value(c.column.Codes[c.index]))
			r.meter.Charge(30 + len(text)/8)
			builder.AddValue(c.getRow(), text)
		}
		return builder.Column
	}
	column := batch.Column{Name: key.name, Kind: key.kind}
	for _, c := range cells {
		if column.Rows = append(column.Rows, c.getRow()); key.kind == batch.KindFloat {
			column.Floats = append(column.Floats, c.column.Floats[c.index])
		} else {
			column.Ints = append(column.Ints, c.column.Ints[c.index])
		}
	}
	return column
}

// mergeColumns returns one column for each name and kind in columns, whose rows must be disjoint within a name.
func (r *redaction) mergeColumns(columns []batch.Column) (merged []batch.Column) {
	r.meter.Charge(100 * len(columns))
	parts := make(map[columnKey][]*batch.Column, len(columns))
	for index := range columns {
		key := columnKey{columns[index].Name, columns[index].Kind}
		parts[key] = append(parts[key], &columns[index])
	}
	for index := range columns {
		switch key := (columnKey{columns[index].Name, columns[index].Kind}); {
		case len(parts[key]) == 1:
			merged = append(merged, columns[index])
		case parts[key][0] == &columns[index]:
			var cells []cell
			for _, part := range parts[key] {
				cells = appendCells(cells, part)
			}
			merged = append(merged, r.buildColumn(key, cells))
		}
	}
	return merged
}
