package postgres

import (
	"regexp"
	"strings"
)

// catalogTranslation replaces a client's statement that needs more of PostgreSQL than catalogDefinitions has by one with the same result.
type catalogTranslation struct {
	// pattern may capture, as "table", the OID or the LIKE pattern of the only tables whose columns the statement reads.
	pattern *regexp.Regexp
	// template is expanded with the captures of pattern, so $$1 is the statement's first parameter.
	template string
}

func newTranslation(pattern, template string) catalogTranslation {
	return catalogTranslation{regexp.MustCompile(`(?is)` + pattern), template}
}

// newEmptyTranslation is for the objects of which there are none, such as indexes. columns is separated by spaces.
func newEmptyTranslation(pattern, columns string) catalogTranslation {
	return newTranslation(pattern, "SELECT NULL AS "+strings.Join(strings.Fields(columns), ", NULL AS ")+" LIMIT 0")
}

const (
	// driverTypes selects the types of columns that JDBC does not know by itself. It reads one of the kind e as a string.
	driverTypes  = `(SELECT 1186 AS oid, 'interval' AS typname, 'b' AS typtype UNION ALL SELECT 2275, 'cstring', 'e')`
	tableSource  = ` FROM pg_namespace n JOIN pg_class c ON c.relnamespace = n.oid `
	columnSource = tableSource + `JOIN pg_attribute a ON a.attrelid = c.oid JOIN pg_type t ON t.oid = a.atttypid `
)

// catalogTranslations is searched in order.
var catalogTranslations = []catalogTranslation{
	// Grafana's data source.
	newTranslation(`^\s*select current_setting\('server_version_num'\)::int/100 as version\s*$`, "SELECT 1500 AS version"),
	newEmptyTranslation(`^\s*select extversion from pg_extension\s`, "extversion"),
	newTranslation(`\sas "table"\s+from information_schema\.tables\s`,
		`SELECT CASE WHEN relname IN ('logs', 'spans', 'events') THEN relname ELSE '"' || relname || '"' END AS "table" FROM pg_class ORDER BY relname`),
	newTranslation(`\sas "type"\s+from information_schema\.columns\s.*?(?:table_name\)?\s*=\s*|parse_ident\()'(?:public\.)?"?(?P<table>\w+)"?'`,
		`SELECT CASE WHEN a.attnum = 1 THEN a.attname ELSE '"' || replace(a.attname, '"', '""') || '"' END AS "column", t.sql_name AS "type"`+
			columnSource+`WHERE c.relname = '${table}' ORDER BY a.attnum`),

	// JDBC.
	newTranslation(`^SELECT typinput=\S+ as is_array, .* WHERE pg_type\.oid = \$1 `, "SELECT false AS is_array, typtype, typname, oid FROM "+driverTypes+" WHERE oid = $$1"),
	newTranslation(`^SELECT typinput=\S+ as is_array, typtype, typname, pg_type\.oid .* sp\.nspoid = typnamespace\s+ORDER BY`, "SELECT false AS is_array, typtype, typname, oid FROM pg_type"),
	newTranslation(`^SELECT n\.nspname = ANY\(current_schemas\(true\)\), .* WHERE t\.oid = \$1$`, "SELECT true, 'pg_catalog', typname FROM "+driverTypes+" WHERE oid = $$1"),
	newTranslation(`^SELECT nspname AS TABLE_SCHEM, .* 'pg_toast_temp_'\)\)(?P<filter>.*) ORDER BY`, "SELECT nspname AS table_schem, NULL AS table_catalog FROM pg_namespace WHERE true ${filter}"),
	newTranslation(`^SELECT \S+ AS TABLE_CAT, n\.nspname AS TABLE_SCHEM, c\.relname AS TABLE_NAME, .* WHERE c\.relnamespace = n\.oid (?P<filter>.*) ORDER BY`,
		`SELECT NULL AS table_cat, n.nspname AS table_schem, c.relname AS table_name, 'TABLE' AS table_type, NULL AS remarks, '' AS type_cat, '' AS type_schem,
		'' AS type_name, '' AS self_referencing_col_name, '' AS ref_generation`+tableSource+`WHERE true ${filter} ORDER BY c.relname`),
	newTranslation(`^SELECT \* FROM \(SELECT n\.nspname,c\.relname,a\.attname,.* AND NOT a\.attisdropped (?P<filter>.*?(?:c\.relname LIKE '(?P<table>[^']*)')?)\) c WHERE true (?P<rest>.*)`,
		`SELECT * FROM (SELECT n.nspname, c.relname, a.attname, a.atttypid, a.attnotnull, a.atttypmod, t.typlen AS attlen, -1 AS typtypmod, a.attnum, NULL AS attidentity,
		NULL AS attgenerated, NULL AS adsrc, NULL AS description, 0 AS typbasetype, t.typtype`+columnSource+`WHERE true ${filter}) c WHERE true ${rest}`),
	newTranslation(`^SELECT t\.typname,t\.oid FROM pg_catalog\.pg_type t `, "SELECT typname, oid FROM pg_type WHERE typname <> 'interval'"),
	newTranslation(`^SELECT setting FROM pg_catalog\.pg_settings WHERE name='max_index_keys'$`, "SELECT '32' AS setting"),
	newTranslation(`^SELECT t\.typlen FROM pg_catalog\.pg_type t, .* t\.typname='name' `, "SELECT 64 AS typlen"),
	newTranslation(`^select string_agg\(word, ','\) from pg_catalog\.pg_get_keywords\(\)`, "SELECT 'ilike,isnull,limit,notnull,offset,qualify' AS string_agg"),
	newEmptyTranslation(`^SELECT\s+result\.TABLE_CAT,.* i\.indisprimary `, "table_cat table_schem table_name column_name key_seq pk_name"),
	newEmptyTranslation(`^SELECT \S+ AS PKTABLE_CAT, `,
		"pktable_cat pktable_schem pktable_name pkcolumn_name fktable_cat fktable_schem fktable_name fkcolumn_name key_seq update_rule delete_rule fk_name pk_name deferrability"),
	newEmptyTranslation(`^SELECT\s+tmp\.TABLE_CAT,.* JOIN pg_catalog\.pg_index `,
		"table_cat table_schem table_name non_unique index_qualifier index_name type ordinal_position column_name asc_or_desc cardinality pages filter_condition"),
	newEmptyTranslation(`^SELECT \S+ AS FUNCTION_CAT, `, "function_cat function_schem function_name remarks function_type specific_name"),
	newEmptyTranslation(`^SELECT \S+ AS PROCEDURE_CAT, `, "procedure_cat procedure_schem procedure_name reserved_1 reserved_2 reserved_3 remarks procedure_type specific_name"),

	// SQLAlchemy with psycopg2.
	newEmptyTranslation(`^SELECT t\.oid, typarray\sFROM pg_type .* typname = 'hstore'$`, "oid typarray"),
	newTranslation(`^\s*SELECT a\.attname,\s+pg_catalog\.format_type\(a\.atttypid, a\.atttypmod\),.* WHERE a\.attrelid = (?P<table>\d+)\s`,
		`SELECT a.attname, t.sql_name AS format_type, NULL AS "default", a.attnotnull, a.attrelid AS table_oid, NULL AS comment, '' AS generated, NULL AS identity_options`+
			columnSource+`WHERE a.attrelid = ${table} ORDER BY a.attnum`),
	newEmptyTranslation(`^\s*SELECT t\.typname as "name",.* WHERE t\.typtype = '[de]'`, "name"),
	newEmptyTranslation(`^\s*SELECT\s+a\.attname\s+FROM pg_attribute a JOIN \(.* ix\.indisprimary`, "attname"),
	newEmptyTranslation(`^\s*SELECT\s+(r\.|cons\.)?conname\b.*\sFROM\s+pg_catalog\.pg_constraint\s`, "conname"),
	newEmptyTranslation(`^\s*SELECT\s+i\.relname as relname,\s+ix\.indisunique,`, "relname"),
	newTranslation(`^\s*SELECT\s+pgd\.description as table_comment\s`, "SELECT NULL AS table_comment"),

	// The pool of asyncpg.
	newTranslation(`^\s*select pg_advisory_unlock_all\(\)\s*$`, "SELECT '' AS pg_advisory_unlock_all"),

	// The commands \d and \dt of psql, without a pattern.
	newTranslation(`^SELECT n\.nspname as "Schema",\s+c\.relname as "Name",.*\sWHERE c\.relkind IN \('r',.* <> 'information_schema'\s+AND pg_catalog\.pg_table_is_visible\(c\.oid\)\s+ORDER BY`,
		`SELECT schemaname AS "Schema", tablename AS "Name", 'table' AS "Type", tableowner AS "Owner" FROM pg_tables ORDER BY 2`),

	// Every table is in the schema public.
	newTranslation(`^(?P<before>.*)\bpg_catalog\.pg_table_is_visible\(c\.oid\)(?P<after>.*)$`, "${before}true${after}"),
}

// translateCatalogStatement returns the translation of statement and its capture "table", or statement if it has no translation.
func translateCatalogStatement(statement string) (translated, tablePattern string) {
	for _, translation := range catalogTranslations {
		if match := translation.pattern.FindStringSubmatchIndex(statement); match != nil {
			return string(translation.pattern.ExpandString(nil, translation.template, statement, match)), string(translation.pattern.ExpandString(nil, "${table}", statement, match))
		}
	}
	return statement, ""
}
