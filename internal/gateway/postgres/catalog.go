package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// maxTableColumns and maxCatalogColumns bound the listed fields of one table and of all.
	maxTableColumns   = 1000
	maxCatalogColumns = 8000
	// firstTableOID is above the OIDs of PostgreSQL's own objects.
	firstTableOID = 1 << 14
)

// catalogDefinitions defines the system catalogs as items of WITH. Its arguments are the rows of the tables and of the columns, in JSON.
const catalogDefinitions = `WITH
pg_namespace AS (SELECT 2200 AS oid, 'public' AS nspname),
pg_class AS (SELECT r[1]::BIGINT AS oid, r[2]::VARCHAR AS relname, 2200 AS relnamespace, 'r' AS relkind FROM unnest(%s) AS r),
pg_attribute AS (SELECT r[1]::BIGINT AS attrelid, r[2]::BIGINT AS attnum, r[3]::VARCHAR AS attname, r[4]::BIGINT AS atttypid, -1 AS atttypmod,
	r[2]::BIGINT = 1 AS attnotnull, false AS attisdropped FROM unnest(%s) AS r),
pg_type AS (SELECT r[1]::BIGINT AS oid, r[2]::VARCHAR AS typname, r[3]::VARCHAR AS sql_name, r[4]::BIGINT AS typlen, 'b' AS typtype FROM unnest('[
	[16, "bool", "boolean", 1], [20, "int8", "bigint", 8], [25, "text", "text", -1], [114, "json", "json", -1], [701, "float8", "double precision", 8],
	[1082, "date", "date", 4], [1184, "timestamptz", "timestamp with time zone", 8], [1186, "interval", "interval", 16]]') AS r),
pg_tables AS (SELECT 'public' AS schemaname, relname AS tablename, 'zorvane' AS tableowner FROM pg_class),
"information_schema.schemata" AS (SELECT 'zorvane' AS catalog_name, 'public' AS schema_name),
"information_schema.tables" AS (SELECT 'zorvane' AS table_catalog, 'public' AS table_schema, relname AS table_name, 'BASE TABLE' AS table_type FROM pg_class),
"information_schema.columns" AS (SELECT 'zorvane' AS table_catalog, 'public' AS table_schema, c.relname AS table_name, a.attname AS column_name,
	a.attnum AS ordinal_position, NULL AS column_default, CASE WHEN a.attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable, t.sql_name AS data_type,
	t.typname AS udt_name, NULL AS character_maximum_length, NULL AS numeric_precision, NULL AS numeric_scale
	FROM pg_attribute a JOIN pg_class c ON c.oid = a.attrelid JOIN pg_type t ON t.oid = a.atttypid ORDER BY c.relname, a.attnum)`

var (
	leadingWithPattern = regexp.MustCompile(`(?i)^\s*with\s`)
	oidsByFieldKind    = map[string]uint32{"bool": pgtype.BoolOID, "int": pgtype.Int8OID, "float": pgtype.Float8OID, "string": pgtype.TextOID, "array": pgtype.JSONOID}
	likeToGlobReplacer = strings.NewReplacer(`\_`, "_", "_", "?", "%", "*")
)

func isCatalogName(table sql.TableName) bool {
	return strings.HasPrefix(table.Name, "pg_") || strings.HasPrefix(table.Name, "information_schema.")
}

func needsColumns(table sql.TableName) bool {
	return table.Name == "pg_attribute" || table.Name == "information_schema.columns"
}

// runSelect runs command as request.SQL. If it reads the system catalogs, it gets their definitions for the tables that the key may use.
func (c *session) runSelect(ctx context.Context, command sql.Command, request plan.Request) (*result, error) {
	request.SQL, request.Dialect = command.Text, sql.PostgreSQL
	if !command.NamesCatalog {
		return c.runQuery(ctx, request)
	}
	statement, tablePattern := translateCatalogStatement(command.Text)
	request.SQL = statement
	names, _ := sql.ListTableNames(statement, sql.PostgreSQL) // The query reports a syntax error.
	if !slices.ContainsFunc(names, isCatalogName) {
		return c.runQuery(ctx, request)
	}
	tables, err := c.backend.ListTables(ctx, c.key)
	if err != nil {
		return nil, err
	}
	tableRows, columnRows := [][]any{}, [][]any{}
	for _, table := range tables {
		tableRows = append(tableRows, []any{computeTableOID(table), table})
	}
	if slices.ContainsFunc(names, needsColumns) && !request.DescribesColumns {
		if columnRows, err = c.listColumnRows(ctx, selectTables(tables, tablePattern)); err != nil {
			return nil, err
		}
	}
	request.SQL = fmt.Sprintf(catalogDefinitions, formatRows(tableRows), formatRows(columnRows)) + "\n" + leadingWithPattern.ReplaceAllString(statement, ", ")
	catalogResult, err := c.runQuery(ctx, request)
	if err != nil && apierror.From(err).Position > 0 { // The position is not one in the client's text.
		failure := apierror.From(err)
		message, _, _ := strings.Cut(failure.Message, ", at position ")
		return nil, apierror.New(failure.Class, failure.Code, "%s (the system catalogs list only schemas, tables, columns and types)", message)
	}
	return catalogResult, err
}

// computeTableOID depends only on the name, because a client may use the result on another connection.
func computeTableOID(table tenant.Table) uint32 {
	return firstTableOID + crc32.ChecksumIEEE([]byte(table.String()))>>2
}

// selectTables returns the tables whose OID is pattern, or whose name is LIKE it. An empty pattern selects all.
func selectTables(tables []tenant.Table, pattern string) []tenant.Table {
	return slices.DeleteFunc(slices.Clone(tables), func(table tenant.Table) bool {
		isMatch, _ := path.Match(likeToGlobReplacer.Replace(cmp.Or(pattern, "%")), table.String()) // An invalid pattern matches nothing.
		return !isMatch && pattern != strconv.FormatUint(uint64(computeTableOID(table)), 10)
	})
}

// formatRows returns rows as a string literal with JSON.
func formatRows(rows [][]any) string {
	encoded, _ := json.Marshal(rows) // The values are numbers and strings.
	return "'" + strings.ReplaceAll(string(encoded), "'", "''") + "'"
}

// catalogColumn is a column of a table in the system catalogs.
type catalogColumn struct {
	name    string
	typeOID uint32
}

// listColumnRows returns the rows of pg_attribute for tables.
func (c *session) listColumnRows(ctx context.Context, tables []tenant.Table) ([][]any, error) {
	rows := [][]any{}
	for _, table := range tables {
		limit := min(maxTableColumns, maxCatalogColumns/len(tables))
		fields, err := c.describeTable(ctx, table, "_time > now() - INTERVAL 1 DAY", limit)
		if err == nil && len(fields) == 0 {
			fields, err = c.describeTable(ctx, table, "true", limit)
		}
		if err != nil {
			return nil, err
		}
		for index, column := range slices.Insert(fields, 0, catalogColumn{batch.TimeName, pgtype.TimestamptzOID}) {
			rows = append(rows, []any{computeTableOID(table), index + 1, column.name, column.typeOID})
		}
	}
	return rows, nil
}

// describeTable returns the most frequent fields of the events that match predicate. A field with several kinds has the type that a result has.
func (c *session) describeTable(ctx context.Context, table tenant.Table, predicate string, limit int) (columns []catalogColumn, err error) {
	fields, err := c.runQuery(ctx, plan.Request{SQL: fmt.Sprintf("DESCRIBE %s WHERE %s ORDER BY count DESC, name LIMIT %d", table.FormatSQL(), predicate, limit)})
	if err != nil {
		return nil, err
	}
	defer fields.release()
	isNumber := func(oid uint32) bool { return oid == pgtype.Int8OID || oid == pgtype.Float8OID }
	indexesByName := map[string]int{}
	for row := range slices.Chunk(slices.Collect(fields.cells), len(fields.columns)) {
		name, oid := strings.Clone(row[0].Text), oidsByFieldKind[row[1].Text]
		switch index, isListed := indexesByName[name]; {
		case !isListed:
			indexesByName[name], columns = len(columns), append(columns, catalogColumn{name, oid})
		case isNumber(oid) && isNumber(columns[index].typeOID):
			columns[index].typeOID = pgtype.Float8OID
		default:
			columns[index].typeOID = pgtype.TextOID
		}
	}
	return columns, nil
}
