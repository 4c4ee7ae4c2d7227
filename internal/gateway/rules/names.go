package rules

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

const maxSuffixBytes = 8

// redactNames returns columns with the names of the selected rows redacted, or nil if none changes. A name and kind may occur several times.
//
// A redacted name that its event already has gets the suffix _2, _3 and so on, in the order of the original names. So the result for a
// row does not depend on the other rows, nor on the order of columns.
func (r *redaction) redactNames(columns []batch.Column) (result []batch.Column) {
	var cells []cell
	newNames := map[*batch.Column]string{}
	for index := range columns {
		column := &columns[index]
		if name := r.redactText(column.Name); name != column.Name && slices.ContainsFunc(column.Rows, r.isRowSelected) {
			newNames[column] = strings.ToValidUTF8(name[:min(len(name), batch.MaxNameBytes-maxSuffixBytes)], "")
			cells = appendCells(cells, column)
		}
	}
	if cells == nil {
		return nil
	}
	slices.SortFunc(cells, func(a, b cell) int {
		if r.meter.Charge(10); a.getRow() != b.getRow() {
			return cmp.Compare(a.getRow(), b.getRow())
		}
		return strings.Compare(a.column.Name, b.column.Name)
	})
	var keys []columnKey
	cellsByKey, names := map[columnKey][]cell{}, nameAssigner{existing: indexRowsByName(columns)}
	for _, c := range cells {
		key := columnKey{c.column.Name, c.column.Kind}
		if r.meter.Charge(150); r.isRowSelected(c.getRow()) {
			key.name = names.assignName(newNames[c.column], c.getRow())
		}
		if cellsByKey[key] == nil {
			keys = append(keys, key)
		}
		cellsByKey[key] = append(cellsByKey[key], c)
	}
	// A value that several rows share is copied into each column that it reaches, so the growth of the text is charged.
	for index := range columns {
		if _, isRenamed := newNames[&columns[index]]; isRenamed {
			*r.remainingBytes += len(columns[index].Dictionary.Data)
		} else {
			result = append(result, columns[index])
		}
	}
	for _, key := range keys {
		column := r.buildColumn(key, cellsByKey[key])
		r.chargeBytes(len(column.Name) + len(column.Dictionary.Data))
		result = append(result, column)
	}
	return result
}

// nameAssigner makes names unique within each row.
type nameAssigner struct {
	existing rowsByName
	row      uint32
	// lastSuffixes has each name that was assigned in row, with the last suffix that was tried for it.
	lastSuffixes map[string]int
}

// assignName returns base, with a suffix if row has that name. The calls for one row must be consecutive.
func (a *nameAssigner) assignName(base string, row uint32) string {
	if a.lastSuffixes == nil || row != a.row {
		a.row, a.lastSuffixes = row, map[string]int{}
	}
	name := base
	for name == batch.TimeName || a.lastSuffixes[name] > 0 || a.existing.hasValue(name, row) {
		a.lastSuffixes[base] = max(a.lastSuffixes[base], 1) + 1
		name = base + "_" + strconv.Itoa(a.lastSuffixes[base])
	}
	a.lastSuffixes[name] = 1
	return name
}
