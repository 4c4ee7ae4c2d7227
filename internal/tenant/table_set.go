package tenant

import (
	"slices"
	"strings"
)

// TableSet lists tables. As the tables that a key may use, the empty set stands for all tables, including those that are declared later.
type TableSet []Table

// NewTableSet sorts tables by [Table.Compare] and removes duplicates, in place.
func NewTableSet(tables ...Table) TableSet {
	slices.SortFunc(tables, Table.Compare)
	return slices.Compact(tables)
}

// Allows reports whether a key with the tables s may use table.
func (s TableSet) Allows(table Table) bool {
	return len(s) == 0 || slices.Contains(s, table)
}

// Covers reports whether a key with the tables s may use every table that a key with the tables other may.
func (s TableSet) Covers(other TableSet) bool {
	return len(s) == 0 || len(other) > 0 && !slices.ContainsFunc(other, func(table Table) bool { return !s.Allows(table) })
}

// ListNames returns the names of the tables.
func (s TableSet) ListNames() []string {
	names := make([]string, len(s))
	for index, table := range s {
		names[index] = table.String()
	}
	return names
}

// String returns the names of the tables, separated by commas.
func (s TableSet) String() string {
	return strings.Join(s.ListNames(), ", ")
}
