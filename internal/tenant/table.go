package tenant

import (
	"fmt"
	"slices"
)

// Table identifies one of a tenant's tables. The numeric values are part of stored formats.
type Table uint8

// The tables that every tenant has.
const (
	Logs Table = iota
	Spans
	Events
)

// TableCount is the number of tables. Valid values of Table are 0 to TableCount-1.
const TableCount = 3

// Tables lists every table in numeric order.
var Tables = [TableCount]Table{Logs, Spans, Events}

var tableNames = [TableCount]string{"logs", "spans", "events"}

// ParseTable returns the table with the given name.
func ParseTable(name string) (Table, error) {
	index := slices.Index(tableNames[:], name)
	if index < 0 {
		return 0, fmt.Errorf("unknown table %.100q: expected logs, spans or events", name)
	}
	return Tables[index], nil
}

// IsValid reports whether t is a known table.
func (t Table) IsValid() bool {
	return t < TableCount
}

// String returns the name of the table as used in URLs and SQL.
func (t Table) String() string {
	if !t.IsValid() {
		return fmt.Sprintf("table(%d)", uint8(t))
	}
	return tableNames[t]
}
