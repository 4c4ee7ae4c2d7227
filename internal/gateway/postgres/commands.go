package postgres

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// settings are the session's parameters, which cannot change.
var settings = map[string]string{
	"server_version": "15.0", "server_version_num": "150000", "server_encoding": "UTF8", "client_encoding": "UTF8", "TimeZone": "UTC",
	"DateStyle": "ISO, MDY", "IntervalStyle": "postgres", "integer_datetimes": "on", "standard_conforming_strings": "on",
	"transaction_isolation": "read committed",
}

// These match the statements with which Grafana's data source reads the catalogs of PostgreSQL.
var (
	catalogTranslations = map[*regexp.Regexp]string{
		regexp.MustCompile(`(?i)^\s*select current_setting\('server_version_num'\)::int/100 as version\s*$`): "SELECT 1500 AS version",
		regexp.MustCompile(`(?i)^\s*select (pg_catalog\.)?version\(\)\s*$`):                                  "SELECT 'PostgreSQL 15.0 (Zorvane)' AS version",
		regexp.MustCompile(`(?i)^\s*select extversion from pg_extension\s`):                                  "SELECT '' AS extversion LIMIT 0",
	}
	tablesPattern  = regexp.MustCompile(`(?is)\sas "table"\s+from information_schema\.tables\s`)
	columnsPattern = regexp.MustCompile(`(?is)\sas "type"\s+from information_schema\.columns\s.*'(logs|spans|events)'`)
)

var (
	// setZonePattern matches the words of a command that sets the time zone, and captures the zone.
	setZonePattern = regexp.MustCompile(`(?is)^set (?:session |local )?(?:time zone|timezone (?:to|=)) (.*)`)
	// optionZonePattern matches a time zone in the startup parameter "options", where a backslash escapes a space, and captures the zone.
	optionZonePattern = regexp.MustCompile(`(?i)(?:^|\s)(?:-c\s*|--)timezone=((?:\\.|\S)*)`)
	// utcPattern matches the names of the zone UTC, with no offset other than zero, and an interval of zero, whose last word sql.Command may omit.
	utcPattern = regexp.MustCompile(`(?i)^(e )?\s*((posix/)?(etc/)?(utc|uct|gmt|greenwich|universal|zulu)|[-+]?0)[-+0:\s]*$|^interval [-+]?0[0:]*( hour( to( minute)?)?)?$`)

	errZoneNotUTC = apierror.New(apierror.Unsupported, "unknown_setting", "the time zone is always UTC; use AT TIME ZONE")
)

// checkStartupZone refuses the parameters of a startup message if they set a time zone other than UTC. It exempts the
// spelling "TimeZone", under which JDBC always sends the zone of its machine.
func checkStartupZone(parameters map[string]string) error {
	for name, zone := range parameters {
		if strings.EqualFold(name, "timezone") && name != "TimeZone" && zone != "" && !utcPattern.MatchString(zone) {
			return errZoneNotUTC
		}
	}
	for _, match := range optionZonePattern.FindAllStringSubmatch(parameters["options"], -1) {
		if !utcPattern.MatchString(strings.Trim(strings.ReplaceAll(match[1], `\`, ""), `'"`)) {
			return errZoneNotUTC
		}
	}
	return nil
}

var typeNamesByKind = map[string]string{"bool": "boolean", "int": "bigint", "float": "double precision", "string": "text", "array": "json"}

func newLocalResult(columns []string, cells ...value.Value) *result {
	return &result{columns: columns, cells: slices.Values(cells), release: func() {}}
}

// runCommand answers the commands of a session itself, and sends any other as request.SQL.
func (c *session) runCommand(ctx context.Context, command sql.Command, request plan.Request) (*result, error) {
	words := append(slices.Clone(command.Words), "", "", "", "")
	switch words[0] {
	case "show":
		for name, setting := range settings {
			if strings.EqualFold(name, words[1]) {
				return newLocalResult([]string{name}, value.NewString(setting)), nil
			}
		}
		return nil, apierror.New(apierror.Unsupported, "unknown_setting", "unknown setting %.60q", words[1])
	case "set":
		if match := setZonePattern.FindStringSubmatch(strings.Join(command.Words, " ")); match != nil && !utcPattern.MatchString(match[1]) {
			return nil, errZoneNotUTC
		}
	case "begin", "start", "commit", "end", "rollback":
		if !request.DescribesColumns {
			c.isInTransaction = words[0] == "begin" || words[0] == "start"
		}
	case "deallocate", "discard":
		for name := range c.statements {
			if !request.DescribesColumns && (words[0] == "deallocate" && name == words[1] || words[1] == "all") {
				c.closeStatement(name)
			}
		}
	case "", "reset":
	default:
		return c.runSelect(ctx, command, request)
	}
	completed := newLocalResult(nil)
	completed.tag = strings.ToUpper(words[0])
	return completed, nil
}

func (c *session) runSelect(ctx context.Context, command sql.Command, request plan.Request) (*result, error) {
	request.SQL = command.Text
	if command.NamesInformationSchema {
		if match := columnsPattern.FindStringSubmatch(command.Text); match != nil {
			return c.listColumns(ctx, match[1])
		} else if tablesPattern.MatchString(command.Text) {
			request.SQL = `SELECT unnest('["events","logs","spans"]') AS "table"`
		}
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
