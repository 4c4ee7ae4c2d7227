package tenant

import (
	"fmt"
	"slices"
	"strings"
)

// ListTables returns the tenant's tables in the order of [Table.Compare].
func (t *Tenant) ListTables() []Table {
	return slices.Clone(BuiltinTables[:])
}

// FindTable returns the tenant's table with the given name.
func (t *Tenant) FindTable(name string) (Table, error) {
	var names []string
	for _, table := range t.ListTables() {
		if table.String() == name {
			return table, nil
		}
		names = append(names, table.String())
	}
	return Table{}, fmt.Errorf("unknown table %.100q: the tables are %s", name, strings.Join(names, ", "))
}
