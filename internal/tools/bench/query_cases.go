package bench

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

const tracePathPrefix = "/v1/traces/"

// queryCase is one question, in the language of each system. Its placeholders get new literals for each run.
type queryCase struct {
	name string
	// statements run in sequence, and their rows are concatenated.
	statements []string
	// path and body replace statements for an endpoint other than /v1/query. Without a body the method is GET. Its reply is
	// not compared, except for the number of events in a trace.
	path string
	body map[string]any
	// duckDBStatements replaces statements in DuckDB, unless isUnsupportedByDuckDB is set.
	duckDBStatements      []string
	isUnsupportedByDuckDB bool
	// logsQL is the query for VictoriaLogs, which is not asked if it is empty.
	logsQL string
	// tolerance is the allowed relative difference of numbers from those of DuckDB, in addition to rounding.
	tolerance float64
	// expectedRowCount, if positive, is known from the generator.
	expectedRowCount int
	// returnsOccurrences sets expectedRowCount to the number of times that the literal, an ID, occurs.
	returnsOccurrences bool
}

func newCase(name string, statements ...string) queryCase {
	return queryCase{name: name, statements: statements}
}

func (c queryCase) withLogsQL(query string) queryCase {
	c.logsQL = query
	return c
}

// withDuckDB sets the statement for DuckDB. An empty one excludes DuckDB.
func (c queryCase) withDuckDB(statement string) queryCase {
	c.duckDBStatements, c.isUnsupportedByDuckDB = []string{statement}, statement == ""
	return c
}

func (c queryCase) withTolerance(tolerance float64) queryCase {
	c.tolerance = tolerance
	return c
}

// withSQL replaces the cluster's statement.
func (c queryCase) withSQL(statement string) queryCase {
	c.statements = []string{statement}
	return c
}

func (c queryCase) withOccurrences() queryCase {
	c.returnsOccurrences = true
	return c
}

func (c queryCase) returnsEvents() bool {
	return c.path != "" || strings.HasPrefix(c.statements[0], "SELECT * ")
}

// newWarmupCase reads every column, since its filter leaves a part of each row group.
func newWarmupCase(table tenant.Table) queryCase {
	return queryCase{path: "/v1/fields", body: map[string]any{"table": table.String(), "where": "epoch_ms(_time) % 2 = 0"}}
}

var referencePatterns = []literalPattern{
	{tenant.Spans, regexp.MustCompile(`"trace_id":"(?P<trace_id>[0-9a-f]+)"`)},
	{tenant.Logs, regexp.MustCompile(`"message":"[a-z]+ (?P<number>\d{7}) `)},
	{tenant.Logs, regexp.MustCompile(`"timestamp":"(?P<time>[^"]+)"`)},
}

func newTraceCase() queryCase {
	const predicate = " WHERE trace_id = '{trace_id}'"
	return newCase("one trace", "SELECT * FROM logs"+predicate, "SELECT * FROM spans"+predicate).
		withLogsQL(`{table=~"logs|spans"} trace_id:={trace_id}`).withOccurrences()
}

// newTraceEndpointCase is newTraceCase in one request, as VictoriaLogs gets it.
func newTraceEndpointCase() queryCase {
	c := newTraceCase()
	c.name, c.statements, c.path = "trace endpoint", nil, tracePathPrefix+"{trace_id}"
	return c
}

// listReferenceCases returns the nine queries by which the systems are compared. Each scan has a new start time, which omits under 1% of the events.
func listReferenceCases() []queryCase {
	const (
		logs                  = `{table="logs"} `
		fromLogs, logsInRange = ` FROM logs WHERE _time > TIMESTAMP '{early_time}' `, logs + `_time:>{early_time} `
	)
	return []queryCase{
		newCase("errors by service", `SELECT service, count(*)`+fromLogs+`AND level = 'error' GROUP BY service`).
			withLogsQL(logsInRange + `level:=error | stats by (service) count()`),
		newCase("count by minute and level", `SELECT time_bucket(INTERVAL '1 minute', _time), level, count(*)`+fromLogs+`GROUP BY 1, 2`).
			withLogsQL(logsInRange + `| stats by (_time:1m, level) count()`),
		newCase("p99 by route", `SELECT http.route, approx_quantile(duration_ms, 0.99)`+fromLogs+`AND http.route IS NOT NULL GROUP BY 1`).
			withLogsQL(logsInRange + `http.route:* | stats by (http.route) quantile(0.99, duration_ms)`).withTolerance(0.01),
		newCase("rare token", `SELECT * FROM logs WHERE has_token(message, '{number}')`).
			withDuckDB(`SELECT * FROM logs WHERE contains(message, '{number}') AND regexp_matches(message, '\b{number}\b')`).
			withLogsQL(logs + "{number}"),
		newCase("newest 100 with a phrase", `SELECT *`+fromLogs+`AND message LIKE '%connection reset by peer%' ORDER BY _time DESC LIMIT 100`).
			withLogsQL(logsInRange + `"connection reset by peer" | sort by (_time desc) limit 100`),
		newCase("substring count", `SELECT count(*)`+fromLogs+`AND message LIKE '%eadline exce%'`).
			withLogsQL(logsInRange + `~"eadline exce" | stats count()`),
		newTraceCase(),
		newCase("top 10 users", `SELECT user_id, count(*) AS n`+fromLogs+`AND user_id IS NOT NULL GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10`).
			withLogsQL(logsInRange + `user_id:* | top 10 by (user_id)`),
		newCase("distinct users", `SELECT count(DISTINCT user_id)`+fromLogs).withLogsQL(logsInRange + `| stats count_uniq(user_id)`),
	}
}

// listOperatorCases returns a query for each operator and family of functions. DuckDB needs a cast to order the text of numbers as Zorvane does.
func listOperatorCases(shape workload.Shape) []queryCase {
	count := func(name, predicate string) queryCase {
		return newCase(name, "SELECT count(*) FROM logs WHERE "+predicate)
	}
	top := func(name, table, keys string) queryCase {
		return newCase(name, fmt.Sprintf("SELECT count(*) AS n, %[2]s FROM %[1]s GROUP BY %[2]s ORDER BY n DESC, %[2]s LIMIT 10", table, keys))
	}
	cases := append([]queryCase{
		newCase("count", `SELECT count(*) FROM logs`),
		count("number range", `duration_ms BETWEEN 10 AND 100`),
		count("IN", `host IN ('node-001', 'node-017', 'node-150') AND http.status IN (404, 500)`),
		count("OR", `level = 'warn' OR http.status >= 500 OR duration_ms > 500`),
		count("two columns compared", `http.bytes > duration_ms * 100`),
		count("LIKE prefix", `message LIKE 'GET /api/v1/%'`),
		count("LIKE with gaps", `message LIKE '%order%created%account%'`),
		count("ILIKE", `message ILIKE '%Deadline EXCEEDED%'`),
		count("regex with literal", `regexp_matches(message, 'partition [0-9]+ in [0-9]{3}ms')`),
		count("regex alternatives", `regexp_matches(message, '(denied|timeout|refused)$')`),
		count("regex without literal", `regexp_matches(message, '[0-9]{7} [a-c]')`),
		count("common token", `has_token(message, 'expired')`).withDuckDB(`SELECT count(*) FROM logs WHERE regexp_matches(message, '(?i)\bexpired\b')`),
		count("search word", `search('timeout')`).withDuckDB(""),
		count("search wildcard", `search('*imeou*')`).withDuckDB(""),
		count("search fields", `search('service:cart-api -level:debug http.status:>=500')`).
			withDuckDB(`SELECT count(*) FROM logs WHERE service = 'cart-api' AND level != 'debug' AND http.status >= 500`),
		newCase("sum, avg, min, max", `SELECT service, sum(http.bytes), avg(duration_ms), min(duration_ms), max(user_id) FROM logs GROUP BY 1`),
		newCase("min and max of strings", `SELECT level, min(message), max(trace_id) FROM logs GROUP BY 1`),
		newCase("min and max of time", `SELECT min(_time), max(_time) FROM logs`),
		newCase("FILTER", `SELECT region, count(*) FILTER (WHERE level = 'error'), avg(duration_ms) FILTER (WHERE http.status = 200) FROM logs GROUP BY 1`),
		newCase("stddev", `SELECT name, stddev(duration_ms) FROM spans GROUP BY 1`),
		newCase("median", `SELECT service, median(duration_ms) FROM spans GROUP BY 1`),
		newCase("approx_count_distinct", `SELECT approx_count_distinct(trace_id) FROM spans`).withTolerance(0.04),
		newCase("distinct strings", `SELECT count(DISTINCT trace_id) FROM spans`),
		newCase("distinct by group", `SELECT service, count(DISTINCT user_id) FROM logs GROUP BY 1`),
		newCase("arithmetic", `SELECT sum(http.bytes / duration_ms), sum(user_id % 7), avg(round(sqrt(duration_ms))) FROM logs WHERE duration_ms > 0`),
		newCase("CASE", `SELECT CASE WHEN duration_ms < 10 THEN 'fast' WHEN duration_ms < 100 THEN 'medium' ELSE 'slow' END, count(*) FROM spans GROUP BY 1`),
		newCase("casts", `SELECT max(CAST(user_id AS VARCHAR)), sum(TRY_CAST(split_part(client_ip, '.', 3) AS INTEGER)) FROM logs`).
			withDuckDB(`SELECT arg_max(CAST(user_id AS VARCHAR), user_id), sum(TRY_CAST(split_part(client_ip, '.', 3) AS INTEGER)) FROM logs`),
		newCase("string functions", `SELECT upper(left(message, 3)), sum(length(message)) FROM logs GROUP BY 1`),
		top("concatenation", "logs", `host || '/' || level`),
		top("regexp_extract", "logs", `regexp_extract(message, 'partition ([0-9]+)', 1)`).
			withDuckDB(`SELECT count(*) AS n, regexp_extract(message, 'partition ([0-9]+)', 1) AS p FROM logs GROUP BY p ORDER BY n DESC, TRY_CAST(p AS BIGINT), p LIMIT 10`),
		top("regexp_replace", "logs", `regexp_replace(message, '[0-9]+', 'N', 'g')`),
		newCase("time functions", `SELECT minute(_time), second(_time), count(*) FROM logs GROUP BY 1, 2`),
		top("strftime", "logs", `strftime(_time, '%H:%M:%S')`),
		top("group by message", "logs", "message"),
		top("group by unique key", "spans", "span_id"),
		top("group by three keys", "logs", "user_id, http.route, host"),
		newCase("HAVING", `SELECT trace_id, sum(duration_ms) AS total FROM spans GROUP BY 1 HAVING count(*) = 8 ORDER BY total DESC LIMIT 10`),
		newCase("slowest traces", `SELECT trace_id, max(duration_ms) AS d, min(_time), bool_or(failed) FROM spans GROUP BY 1 ORDER BY d DESC, 1 LIMIT 20`),
		newCase("heat map", `SELECT time_bucket(INTERVAL '1 minute', _time), floor(log2(duration_ms + 1)), count(*) FROM spans GROUP BY 1, 2`),
		top("coalesce", "logs", "coalesce(error.type, http.route, logger)"),
		newCase("DISTINCT", `SELECT DISTINCT k8s.pod, level FROM logs`),
		newCase("100,000 groups", `SELECT user_id, count(*) FROM logs GROUP BY 1 ORDER BY 1 LIMIT 100000`),
		newCase("top 100 by number", `SELECT duration_ms, span_id FROM spans ORDER BY 1 DESC, 2 LIMIT 100`),
		newCase("top 100 by string", `SELECT message FROM logs ORDER BY 1 LIMIT 100`),
		newCase("slowest 100 events", `SELECT * FROM spans ORDER BY duration_ms DESC, span_id LIMIT 100`),
		newCase("OFFSET", `SELECT duration_ms, span_id FROM spans ORDER BY 1 DESC, 2 LIMIT 100 OFFSET 50000`),
		newCase("100,000 sorted rows", `SELECT duration_ms, span_id, name FROM spans ORDER BY 1 DESC, 2 LIMIT 100000`),
		newCase("100,000 newest events", `SELECT * FROM logs ORDER BY _time DESC LIMIT 100000`),
		{name: "fields", path: "/v1/fields", body: map[string]any{}},
		{name: "fields with filter", path: "/v1/fields", body: map[string]any{"where": "level = 'error'"}},
		{name: "field values", path: "/v1/fields/values", body: map[string]any{"field": "host"}},
		{name: "export 500,000", path: "/v1/export", body: map[string]any{"limit": 500_000}},
	}, listShapeCases(shape)...)
	// Every event of that shape has a field of its own, which is more than a result can list.
	return slices.DeleteFunc(cases, func(c queryCase) bool { return shape == workload.UniqueKeys && c.path == "/v1/fields" })
}

// listShapeCases returns queries of the fields that shape adds.
func listShapeCases(shape workload.Shape) []queryCase {
	switch shape {
	case workload.WideSparse:
		return []queryCase{newCase("sparse fields", `SELECT label_7, count(*), sum(metric_411) FROM logs GROUP BY 1`)}
	case workload.LongMessages:
		return []queryCase{newCase("long text", `SELECT count(*) FROM logs WHERE detail ILIKE '%Ledger 失敗 merged%'`)}
	case workload.MixedTypes:
		return []queryCase{newCase("mixed kinds", `SELECT value, count(*), sum(value) FROM logs GROUP BY 1`).withDuckDB("")}
	case workload.UniqueKeys:
		return []queryCase{newCase("absent field", `SELECT count(key_0000000000000000) FROM logs`).withDuckDB("")}
	default:
		return nil
	}
}
