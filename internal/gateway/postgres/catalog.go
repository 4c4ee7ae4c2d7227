package postgres

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// driverTypes selects the types of columns that JDBC does not know by itself. It reads one of the kind e as a string.
const driverTypes = `(SELECT 1186 AS oid, 'interval' AS typname, 'b' AS typtype UNION ALL SELECT 2275, 'cstring', 'e')`

// catalogTranslations maps each statement with which a client reads the catalogs of PostgreSQL to one with its result.
var catalogTranslations = map[*regexp.Regexp]string{
	// Grafana's data source.
	regexp.MustCompile(`(?i)^\s*select current_setting\('server_version_num'\)::int/100 as version\s*$`): "SELECT 1500 AS version",
	regexp.MustCompile(`(?i)^\s*select extversion from pg_extension\s`):                                  "SELECT '' AS extversion LIMIT 0",
	regexp.MustCompile(`(?is)\sas "table"\s+from information_schema\.tables\s`):                          `SELECT unnest('["events","logs","spans"]') AS "table"`,
	// JDBC.
	regexp.MustCompile(`(?s)^SELECT typinput=\S+ as is_array, .* WHERE pg_type\.oid = \$1 `):          "SELECT false AS is_array, typtype, typname, oid FROM " + driverTypes + " WHERE oid = $1",
	regexp.MustCompile(`^SELECT n\.nspname = ANY\(current_schemas\(true\)\), .* WHERE t\.oid = \$1$`): "SELECT true, 'pg_catalog', typname FROM " + driverTypes + " WHERE oid = $1",
	// psycopg2, for SQLAlchemy.
	regexp.MustCompile(`(?s)^SELECT t\.oid, typarray\sFROM pg_type .* typname = 'hstore'$`): "SELECT 0 AS oid, 0 AS typarray LIMIT 0",
	// The pool of asyncpg.
	regexp.MustCompile(`(?i)^\s*select pg_advisory_unlock_all\(\)\s*$`): "SELECT '' AS pg_advisory_unlock_all",
}

// columnsPattern matches the statement with which Grafana lists the columns of a table, and captures the table.
var columnsPattern = regexp.MustCompile(`(?is)\sas "type"\s+from information_schema\.columns\s.*'(logs|spans|events)'`)

var typeNamesByKind = map[string]string{"bool": "boolean", "int": "bigint", "float": "double precision", "string": "text", "array": "json"}

// runSelect runs command as request.SQL, or the translation of a known read of the catalogs.
func (c *session) runSelect(ctx context.Context, command sql.Command, request plan.Request) (*result, error) {
	request.SQL, request.Dialect = command.Text, sql.PostgreSQL
	if !command.NamesCatalog {
		return c.runQuery(ctx, request)
	} else if match := columnsPattern.FindStringSubmatch(command.Text); match != nil {
		return c.listColumns(ctx, match[1])
	}
	for pattern, translation := range catalogTranslations {
		if pattern.MatchString(command.Text) {
			request.SQL = translation
		}
	}
	return c.runQuery(ctx, request)
}

// listColumns returns the most frequent fields of the last day.
func (c *session) listColumns(ctx context.Context, table string) (*result, error) {
	fields, err := c.runQuery(ctx, plan.Request{SQL: "DESCRIBE " + table + " WHERE _time > now() - INTERVAL 1 DAY ORDER BY count DESC LIMIT 1000"})
	if err != nil {
		return nil, err
	}
	defer fields.release()
	cells := []value.Value{value.NewString("_time"), value.NewString("timestamp with time zone")}
	for row := range slices.Chunk(slices.Collect(fields.cells), len(fields.columns)) {
		cells = append(cells, value.NewString(`"`+strings.ReplaceAll(row[0].Text, `"`, `""`)+`"`), value.NewString(typeNamesByKind[row[1].Text]))
	}
	return newLocalResult([]string{"column", "type"}, cells...), nil
}
