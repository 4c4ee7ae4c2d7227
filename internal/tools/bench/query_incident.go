package bench

import (
	"regexp"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// logSchema says how the incident queries apply to a corpus of logs.
type logSchema struct {
	// These name fields. A group has applications, and an application has sources, each on one host.
	line, source, application, group, host string
	// errorField has errorValue in the events that report an error.
	errorField, errorValue string
	// durationPrefix precedes a number in many lines.
	durationPrefix string
	// patterns define the placeholders that incidentPatterns do not.
	patterns []string
}

var logSchemas = map[workload.Shape]logSchema{
	workload.Kubernetes: {
		line: "log", source: "kubernetes.pod_name", application: "kubernetes.container_name", group: "kubernetes.namespace_name", host: "kubernetes.host",
		errorField: "stream", errorValue: "stderr", durationPrefix: "took ",
		patterns: []string{
			`"timestamp":"(?P<source_time>[^"]+)".* (?P<source_text>[a-z]+ed (?:by|for|from) [a-z]+).*"pod_name":"(?P<source>(?P<source_prefix>[^"]+-)\w+)","namespace_name":"(?P<group>[^"]+)"`,
			`(?:component=|example\.)(?P<word>[a-z]{8}) `,
			` (?P<phrase>[a-z]+ was [a-z]+ed) for`,
			`"host":"(?P<host>[^"]+)"`,
			`"log":"\{.*"pod_name":"(?P<json_source>[^"]+)"`,
		},
	},
	workload.Journald: {
		line: "MESSAGE", source: "_SYSTEMD_UNIT", application: "SYSLOG_IDENTIFIER", group: "site", host: "_HOSTNAME",
		errorField: "PRIORITY", errorValue: "err", durationPrefix: "elapsed=",
		patterns: []string{
			`"timestamp":"(?P<source_time>[^"]+)".*(?:/|UPDATE )(?P<source_text>[a-z]+s) .*UNIT":"(?P<source>(?P<source_prefix>[^"]+)\d)".*"site":"(?P<group>\w+)"`,
			`user=(?P<word>[a-z]{8}) `,
			`the (?P<phrase>[a-z]+ got [a-z]+) `,
			`"_HOSTNAME":"(?P<host>[^"]+)"`,
			`"(?P<json_source>billing@[^"]+)"`,
		},
	},
	workload.Loki: {
		line: "line", source: "instance", application: "job", group: "cluster", host: "node",
		errorField: "detected_level", errorValue: "error", durationPrefix: "latency=",
		patterns: []string{
			`"timestamp":"(?P<source_time>[^"]+)".* each (?P<source_text>[a-z]+ is) .*"instance":"(?P<source>(?P<source_prefix>[^"]+)\d)".*"cluster":"(?P<group>[^"]+)"`,
			`customer=(?P<word>[a-z]{8}) `,
			`each (?P<phrase>[a-z]+ is [a-z]+) `,
			`"node":"(?P<host>[^"]+)"`,
			`"(?P<json_source>checkout-\d+)"`,
		},
	},
}

var incidentPatterns = []string{
	`"timestamp":"(?P<time>[^"]+)"`,
	`(?:[ =\[]|\\")(?P<uuid>(?P<uuid1>[0-9a-f]{8})-(?P<uuid2>\w{4})-(?P<uuid3>\w{4})-(?P<uuid4>\w{4})-(?P<uuid5>\w{12}))`,
	` (?P<address>\d+\.\d+\.\d+\.\d+)[: ]`,
}

func (s logSchema) listPatterns() (patterns []literalPattern) {
	for _, expression := range append(s.patterns, incidentPatterns...) {
		patterns = append(patterns, literalPattern{tenant.Logs, regexp.MustCompile(expression)})
	}
	return patterns
}

// listCases returns what an engineer asks during an incident. Fields are in capitals.
func (s logSchema) listCases() []queryCase {
	const (
		lines, events, count = `SELECT _time, "LINE" FROM logs WHERE `, `SELECT * FROM logs WHERE `, `count(*) FROM logs WHERE `
		perMinute, newest    = `SELECT time_bucket(INTERVAL '1 minute', _time), `, ` ORDER BY _time DESC LIMIT `
		ofSource, inStream   = `"SOURCE" = '{source}'`, `{SOURCE="{source}"} `
		lineFields           = ` | fields _time, _msg`
	)
	between := func(start, end string) string {
		return `_time > TIMESTAMP '` + start + `' AND _time <= TIMESTAMP '` + end + `'`
	}
	withToken := func(name, prefix, token, suffix string) queryCase {
		return newCase(name, prefix+`has_token("LINE", '`+token+`')`+suffix).
			withDuckDB(prefix + `contains("LINE", '` + token + `') AND regexp_matches("LINE", '\b` + token + `\b')` + suffix)
	}
	cases := []queryCase{
		newCase("source, substring", `SELECT `+count+ofSource+` AND "LINE" LIKE '%{source_text}%'`).withLogsQL(inStream + `~"{source_text}" | stats count()`),
		newCase("group, substring, by source", `SELECT "SOURCE", `+count+`"GROUP" = '{group}' AND "LINE" LIKE '%{source_text}%' GROUP BY 1`).
			withLogsQL(`{"GROUP"="{group}"} ~"{source_text}" | stats by (SOURCE) count()`),
		newCase("source's 5 minutes, whole events", events+ofSource+` AND `+between("{source_time-5m}", "{source_time}")+newest+`1000`).
			withLogsQL(inStream + `_time:({source_time-5m}, {source_time}] | sort by (_time desc) limit 1000`),
		newCase("source's newest 200", lines+ofSource+newest+`200`).withLogsQL(inStream + `| sort by (_time desc) limit 200` + lineFields),
		newCase("50 lines of context", lines+ofSource+` AND _time <= TIMESTAMP '{source_time}'`+newest+`50`).
			withLogsQL(inStream + `_time:<={source_time} | sort by (_time desc) limit 50` + lineFields),
		newCase("source's JSON levels", `SELECT json_extract_string("LINE", '$.level'), `+count+`"SOURCE" = '{json_source}' GROUP BY 1`).
			withLogsQL(`{SOURCE="{json_source}"} | unpack_json fields (level) | stats by (level) count()`),
		newCase("UUID by LIKE", lines+`"LINE" LIKE '%{uuid}%'`).withLogsQL(`"{uuid}"` + lineFields).withOccurrences(),
		withToken("UUID by token, whole events", events, "{uuid}", "").withLogsQL(`"{uuid}"`).withOccurrences(),
		withToken("absent UUID", lines, "{uuid1}-{uuid4}-{uuid2}-{uuid3}-{uuid2}{uuid1}", "").withLogsQL(`"{uuid1}-{uuid4}-{uuid2}-{uuid3}-{uuid2}{uuid1}"` + lineFields),
		withToken("address by group", `SELECT "GROUP", `+count, "{address}", ` GROUP BY 1`).withLogsQL(`"{address}" | stats by ("GROUP") count()`),
		withToken("word in all fields", `SELECT `+count, "{word}", "").withSQL(`SELECT ` + count + `search('{word}')`).withLogsQL(`*:{word} | stats count()`),
		withToken("word per minute", perMinute+count, "{word}", ` GROUP BY 1`).withLogsQL(`{word} | stats by (_time:1m) count()`),
		withToken("newest 100 with a word", events, "{word}", newest+`100`).withLogsQL(`{word} | sort by (_time desc) limit 100`),
		withToken("sources with a phrase", `SELECT count(DISTINCT "SOURCE") FROM logs WHERE `, "{phrase}", "").withLogsQL(`"{phrase}" | stats count_uniq(SOURCE)`),
		newCase("ILIKE by application", `SELECT "APPLICATION", `+count+`"LINE" ILIKE '%{phrase}%' GROUP BY 1`).withLogsQL(`i("{phrase}") | stats by (APPLICATION) count()`),
		newCase("extracted maximum", `SELECT "APPLICATION", max(TRY_CAST(regexp_extract("LINE", 'DURATION([0-9]+)', 1) AS BIGINT)) FROM logs `+
			`WHERE "SOURCE" != '{source}' AND "LINE" LIKE '% DURATION%' GROUP BY 1`).
			withLogsQL(`{SOURCE!="{source}"} " DURATION" | extract_regexp "DURATION(?P<n>[0-9]+)" | stats by (APPLICATION) max(n)`),
		newCase("top sources of errors", `SELECT "SOURCE", `+count+`"ERROR_FIELD" = 'ERROR_VALUE' AND `+between("{time-15m}", "{time}")+` GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1000`).
			withLogsQL(`_time:({time-15m}, {time}] ERROR_FIELD:=ERROR_VALUE | top 1000 by (SOURCE)`),
		newCase("host's lines by source", `SELECT "SOURCE", `+count+`"HOST" = '{host}' GROUP BY 1`).withLogsQL(`HOST:="{host}" | stats by (SOURCE) count()`),
		newCase("source prefix per minute", perMinute+count+`"SOURCE" LIKE '{source_prefix}%' GROUP BY 1`).
			withLogsQL(`{SOURCE=~"{source_prefix}.*"} | stats by (_time:1m) count()`),
		newCase("bytes by group", `SELECT "GROUP", sum(length("LINE")) FROM logs WHERE `+between("{time-5m}", "{time}")+` GROUP BY 1`).
			withLogsQL(`_time:({time-5m}, {time}] | stats by ("GROUP") sum_len(_msg)`),
	}
	for index := range cases {
		cases[index] = cases[index].replaceText("LINE", s.line, "SOURCE", s.source, "APPLICATION", s.application, `"GROUP"`, `"`+s.group+`"`, "HOST", s.host,
			"ERROR_FIELD", s.errorField, "ERROR_VALUE", s.errorValue, "DURATION", s.durationPrefix)
	}
	return cases
}
