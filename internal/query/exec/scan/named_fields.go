package scan

import (
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// FindNamedFields returns those of the plan's NamedFields that a file has.
func FindNamedFields(p *plan.Plan, footer *segment.Footer) (present plan.FieldSet) {
	for index, field := range p.NamedFields {
		if hasField(footer, field) {
			present |= 1 << index
		}
	}
	return present
}

func hasField(footer *segment.Footer, field plan.NamedField) bool {
	hasColumn := slices.ContainsFunc(footer.Columns, func(column segment.Column) bool {
		return column.Name == field.Name || field.IsSearched && (isNestedName(column.Name, field.Name) || isNestedName(field.Name, column.Name))
	})
	// A rare field has no column, and is folded into the overflow column of its row groups.
	for rowGroup := 0; !hasColumn && rowGroup < len(footer.RowGroups); rowGroup++ {
		_, hasOverflow := footer.GetOverflowChunk(rowGroup)
		hasColumn = hasOverflow && len(footer.AppendChunks(nil, rowGroup, field.Name)) > 0
	}
	return hasColumn
}

func isNestedName(name, parent string) bool {
	rest, hasPrefix := strings.CutPrefix(name, parent)
	return hasPrefix && strings.HasPrefix(rest, ".")
}
