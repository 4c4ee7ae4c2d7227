package exec_test

import (
	"encoding/json"
	osexec "os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
)

// compareExpressions checks that each expression over one event of string fields has DuckDB's value. In DuckDB, the fields whose
// names end in _at are timestamps, as its JSON reader would infer.
func compareExpressions(t *testing.T, event fields, expressions ...string) {
	if _, err := osexec.LookPath("duckdb"); err != nil {
		t.Skip("the duckdb program is not on PATH")
	}
	script := "SET TimeZone = 'UTC'; CREATE TABLE logs AS SELECT TIMESTAMPTZ '2027-01-08 04:00:00' AS _time"
	for name, text := range event {
		if script += ", '" + text.(string) + "'"; strings.HasSuffix(name, "_at") {
			script += "::TIMESTAMPTZ"
		}
		script += " AS " + name
	}
	for _, expression := range expressions {
		script += "; SELECT json_array(json_array(" + expression + ")) FROM logs"
	}
	output, err := osexec.CommandContext(t.Context(), "duckdb", "-no-init", "-list", "-noheader", "-c", script).CombinedOutput()
	require.NoError(t, err, "%s", output)
	results, file := strings.Split(strings.ReplaceAll(string(output), `+00"`, `"`), "\n"), writeFile(t, numberEvents(event))
	for index, expression := range expressions {
		if difference := findDifference(t, []byte(results[index]), []byte(queryRows(t, "SELECT "+expression+" FROM logs", file))); difference != "" {
			t.Errorf("%s: %s", expression, difference)
		}
	}
}

func TestIntervalsAndStoredTimesEqualDuckDB(t *testing.T) {
	compareExpressions(t, fields{"started_at": "2027-01-05T22:15:30.25Z", "ended_at": "2027-01-08 03:00:00+01:00"},
		"extract(hour FROM ended_at - started_at)", "extract(day FROM started_at - _time)", "minute(_time - started_at::TIMESTAMPTZ)",
		"millisecond(ended_at - started_at)", "extract(epoch FROM ended_at - started_at)", "month(INTERVAL 14 MONTH)",
		"ended_at - started_at > '1 hour'", "'3 days' < _time - started_at", "_time - ended_at BETWEEN '1 hour' AND '2 hours'",
		"_time - ended_at IN ('2 hours', '1 hour')", "greatest(_time - ended_at, '3 hours')", "ended_at - '2027-01-08'::TIMESTAMPTZ",
		"hour(started_at)", "date_trunc('hour', started_at)", "time_bucket(INTERVAL 1 DAY, ended_at)", "strftime(started_at, '%Y/%m')",
		"epoch(started_at)", "epoch_ms(started_at)", "epoch_ms(started_at) > 5", "date_diff('hour', started_at, ended_at)", "dayname(started_at)",
		"started_at + INTERVAL 1 DAY", "started_at - INTERVAL 1 DAY", "started_at < _time", "ended_at > _time - INTERVAL 1 HOUR",
		"avg(_time - started_at::TIMESTAMPTZ)", "avg(_time)", "max(_time) - min(_time) < '1 second'", "max(ended_at - started_at) > '1 day'")
}

func TestTimeFunctionOfOtherValuesFails(t *testing.T) {
	file := writeFile(t, numberEvents(fields{"word": "soon", "number": 1799380800, "started_at": "2027-01-05"}))
	for expression, message := range map[string]string{
		"hour(word)":                                     `found the string "soon"`,
		"date_trunc('day', number)":                      "to_timestamp",
		"week(_time - started_at)":                       `an interval has no part "week"`,
		"avg(_time - trim(started_at))":                  "convert it to seconds with epoch",
		"approx_quantile(_time - trim(started_at), 0.5)": "convert it to seconds with epoch",
		"_time - now() > 5":                              "expected an interval",
		"_time AT TIME ZONE 'Mars/Olympus'":              "unknown time zone",
		"json_extract(word, '$.items[*].a')":             "unsupported path",
	} {
		_, _, err := execution{}.run(t, plan.Request{SQL: "SELECT " + expression + " FROM logs"}, []*testFile{file})
		require.ErrorContains(t, err, message, expression)
	}
}

func TestTimeZonesEqualDuckDB(t *testing.T) {
	var expressions []string
	for _, zone := range []string{"Europe/Berlin", "America/New_York", "Asia/Kolkata", "Australia/Lord_Howe"} {
		for _, moment := range []string{"2027-03-28 02:30:00", "2027-10-31 02:30:00", "2027-03-14 02:30:00", "2027-11-07 01:30:00", "2027-07-01 23:10:00"} {
			for _, template := range []string{
				"TIMESTAMPTZ <t> AT TIME ZONE <z>", "TIMESTAMP <t> AT TIME ZONE <z>", "hour(timezone(<z>, _time))",
				"date_trunc('day', _time AT TIME ZONE <z>) AT TIME ZONE <z>", "time_bucket(INTERVAL 1 DAY, TIMESTAMPTZ <t>, <z>)",
				"time_bucket(INTERVAL 30 MINUTE, TIMESTAMPTZ <t>, <z>)", "time_bucket(INTERVAL 1 MONTH, TIMESTAMPTZ <t>, <z>)", "time_bucket(INTERVAL 1 WEEK, _time, <z>)",
			} {
				expressions = append(expressions, strings.NewReplacer("<t>", "'"+moment+"'", "<z>", "'"+zone+"'").Replace(template))
			}
		}
	}
	compareExpressions(t, fields{}, expressions...)
}

func TestJSONFunctionsEqualDuckDB(t *testing.T) {
	expressions := []string{"(j -> 'a' -> 'b') ->> 1", "(j ->> 'status') = 503", "(j ->> 'status')::INT >= 500", "(j ->> 'ok') = true", "json_valid(j)", "json_valid(j || ',')", "json_keys(j::JSON)"}
	for _, path := range []string{"'$'", "'$.a.b[1]'", "'$.a.b[#-1]'", "'$.a.b[-2]'", "'$.a.b[3]'", "'$.a.b'", "'a.b'", `'$."a.b"'`, "'/a/b/0'", "'s'", "'f'", "'n'", "'o'", "'ok'", "'absent'", "'$.s.x'"} {
		for _, name := range []string{"json_extract_string", "json_type", "json_keys", "json_array_length", "json_exists"} {
			expressions = append(expressions, name+"(j, "+path+")")
		}
		expressions = append(expressions, "json_extract(j, "+path+") || ''", "json_value(j, "+path+") || ''")
	}
	compareExpressions(t, fields{"j": `{"a":{"b":[1,"x",{"c":null}]},"s":"h\"é","f":1.5,"a.b":-2,"n":null,"o":{"x": 1, "y": [1, 2]},"status":503,"ok":true}`}, expressions...)
}

func TestFieldsInsideLines(t *testing.T) {
	line, err := json.Marshal(fields{"http": fields{"status": 503}})
	require.NoError(t, err)
	check := newChecker(t, fields{"log": string(line)}, fields{"log": `http.status=404 msg="not found"`}, fields{"log": "plain"})
	check("SELECT log ->> '$.http.status', logfmt_extract(log, 'msg'), line_field(log, 'http.status'), line_field_names(log) FROM logs ORDER BY _time",
		`[["503",null,503,["http.status"]],[null,"not found","404",["http.status","msg"]],[null,null,null,[]]]`)
	check("SELECT count(*) FROM logs WHERE line_field(log, 'http.status') >= 400", `[[2]]`)
}
