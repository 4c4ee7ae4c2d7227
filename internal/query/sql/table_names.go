package sql

import (
	"slices"
	"strings"
)

// TableName is a name in a FROM clause, in lowercase. It names a table or an item of WITH.
type TableName struct {
	Name          string
	Offset        int
	IsCommonTable bool
}

// ListTableNames returns the names in all FROM clauses of a statement, in the order of the text. It needs no parameter values.
func ListTableNames(source string, dialect Dialect) ([]TableName, error) {
	statement, err := Parse(source, dialect)
	if err != nil {
		return nil, err
	}
	return statement.tableNames, nil
}

// isTableQualifier reports whether name, in public.name.field, is a table of the statement. Otherwise all three parts are the field's name.
func (p *parser) isTableQualifier(name string) bool {
	p.needsTableNames = true
	return slices.ContainsFunc(p.knownTableNames, func(table TableName) bool { return strings.EqualFold(table.Name, name) })
}

// parseTableName reads the name of source. The schema is part of it only for information_schema, whose names a tenant's tables may have too.
func (p *parser) parseTableName(source *Source) {
	if p.skipSchema("information_schema") {
		source.Alias = p.parseName("a table name")
		source.Table = "information_schema." + source.Alias
	} else {
		_ = p.skipSchema("public") || p.skipSchema("pg_catalog")
		source.Table = p.parseName("a table name")
	}
	name := strings.ToLower(source.Table)
	p.tableNames = append(p.tableNames, TableName{Name: name, Offset: source.Offset, IsCommonTable: p.commonTableCounts[name] > 0})
}

// countCommonTables adds delta to the count of each of tables: 1 when it enters the scope, and -1 when it leaves.
func (p *parser) countCommonTables(delta int, tables ...CommonTable) {
	for _, table := range tables {
		if p.commonTableCounts == nil {
			p.commonTableCounts = map[string]int{}
		}
		p.commonTableCounts[strings.ToLower(table.Name)] += delta
	}
}
