package tenant

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// MaxNamedTables is the number of tables that a tenant can have besides the built-in ones. Each flush of a writer has a file for each table.
	MaxNamedTables = 32
	// MaxTableRetention is the longest retention of a single table.
	MaxTableRetention = Duration(400 * 24 * time.Hour)
	// TablesLimitName is the JSON name of [Limits.Tables].
	TablesLimitName = "tables"
	// reservedTablePrefix starts the names of PostgreSQL's system catalogs.
	reservedTablePrefix = "pg_"
)

// TableLimits holds the limits of one table.
type TableLimits struct {
	// Retention replaces [Limits.Retention]. It is positive in a stored tenant.
	Retention Duration `json:"retention,omitzero"`
}

// DeclaredTables has a tenant's named tables, and the built-in ones that have limits of their own. It is not modified once it is shared.
type DeclaredTables map[Table]TableLimits

// Merge returns d with the declarations of changes. No table is removed, and a table without a retention in changes keeps the one that it
// has in d. A new named table then gets defaultRetention.
func (d DeclaredTables) Merge(changes DeclaredTables, defaultRetention Duration) DeclaredTables {
	merged := DeclaredTables{}
	maps.Copy(merged, d)
	for table, limits := range changes {
		if limits.Retention = cmp.Or(limits.Retention, d[table].Retention); limits.Retention != 0 || !table.IsBuiltin() {
			merged[table] = TableLimits{Retention: cmp.Or(limits.Retention, defaultRetention)}
		}
	}
	if len(merged) == 0 {
		return nil
	}
	return merged
}

// validate accepts a zero retention, which stands for an omitted one.
func (d DeclaredTables) validate() error {
	var errs []error
	namedCount := 0
	for _, table := range slices.SortedFunc(maps.Keys(d), Table.Compare) {
		if !table.IsBuiltin() {
			namedCount++
		}
		if strings.HasPrefix(table.String(), reservedTablePrefix) {
			errs = append(errs, fmt.Errorf("table name %q starts with %s, which is reserved for the catalogs of PostgreSQL", table, reservedTablePrefix))
		}
		if retention := d[table].Retention; retention != 0 {
			errs = append(errs, checkTableRetention(table, retention))
		}
	}
	if namedCount > MaxNamedTables {
		return fmt.Errorf("limit tables has %d tables besides the built-in ones: expected at most %d", namedCount, MaxNamedTables)
	}
	return errors.Join(errs...)
}

func checkTableRetention(table Table, retention Duration) error {
	return checkRange("tables."+table.String()+".retention", retention, Duration(time.Second), MaxTableRetention)
}

// UnmarshalJSON refuses an explicit zero retention, and a null table, which could be taken for its removal.
func (d *DeclaredTables) UnmarshalJSON(data []byte) error {
	var decoded map[Table]*struct {
		Retention *Duration `json:"retention"`
	}
	if err := decodeStrictly(data, &decoded); err != nil || len(decoded) == 0 {
		return err
	}
	*d = DeclaredTables{}
	for table, limits := range decoded {
		switch {
		case limits == nil:
			return fmt.Errorf("tables.%s is null: a table cannot be removed, but a short retention empties it", table)
		case limits.Retention == nil:
			(*d)[table] = TableLimits{}
		case *limits.Retention == 0:
			return checkTableRetention(table, 0)
		default:
			(*d)[table] = TableLimits{Retention: *limits.Retention}
		}
	}
	return nil
}

// HasTable reports whether table is built in or declared.
func (t *Tenant) HasTable(table Table) bool {
	if table.IsBuiltin() {
		return true
	}
	_, isDeclared := t.Limits.Tables[table]
	return isDeclared
}

// ListTables returns the tenant's tables in the order of [Table.Compare].
func (t *Tenant) ListTables() TableSet {
	return NewTableSet(slices.AppendSeq(slices.Clone(BuiltinTables[:]), maps.Keys(t.Limits.Tables))...)
}

// FindTable returns the tenant's table with the given name.
func (t *Tenant) FindTable(name string) (Table, error) {
	table, err := ParseTable(name)
	if err != nil || !t.HasTable(table) {
		return Table{}, fmt.Errorf("unknown table %.100q: the tables are %s", name, t.ListTables())
	}
	return table, nil
}
