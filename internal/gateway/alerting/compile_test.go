package alerting

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/tenant"
)

func compileTestRule(t *testing.T, definition api.AlertRule, keyTables ...tenant.Table) (*Rule, error) {
	e := &Evaluator{guard: &notify.Guard{}, cpuSlots: fairqueue.NewScheduler(1)}
	return e.CompileRule(t.Context(), &tenant.Tenant{ID: "acme", Limits: tenant.DefaultLimits()}, keyTables, definition)
}

func TestLabelsAreTheColumnsThatNoAggregateComputes(t *testing.T) {
	const counts = "(SELECT service, status, count(*) AS n FROM logs GROUP BY 1, 2)"
	checkLabels := func(sql string, expected ...string) {
		t.Helper()
		rule, err := compileTestRule(t, api.AlertRule{SQL: sql})
		require.NoError(t, err)
		compiled, err := plan.Compile(newQuery(&rule.AlertRule, time.Now()))
		require.NoError(t, err)
		var labels []string
		for index, name := range compiled.Columns {
			if !slices.Contains(rule.MeasureColumns, index) {
				labels = append(labels, name)
			}
		}
		require.Equal(t, expected, labels)
	}
	checkLabels("SELECT count(*) AS n FROM logs HAVING n = 0")
	checkLabels("SELECT max(message) AS m, upper(service) AS s, 1.0 * count(*) / 2 AS r, 'page' AS severity FROM logs GROUP BY service", "s", "severity")
	checkLabels("SELECT _time, host FROM logs WHERE level = 'fatal'", "_time", "host")
	checkLabels("SELECT DISTINCT service, status, n FROM "+counts, "service", "status")
	checkLabels("SELECT DISTINCT host FROM logs", "host")
	checkLabels("SELECT n, status, service FROM "+counts+" WHERE n > 1", "status", "service")
	checkLabels("SELECT * FROM "+counts+" WHERE n > 1", "service", "status")
	checkLabels("SELECT service, sum(n) AS total FROM "+counts+" GROUP BY 1", "service")
	checkLabels("SELECT status, n / sum(n) OVER () AS share FROM "+counts, "status")
	checkLabels("SELECT status, count(*) AS n, rank() OVER (ORDER BY count(*)) AS r FROM logs GROUP BY 1", "status")
	checkLabels("SELECT a.n, b.status, b.n AS m, service FROM "+counts+" a JOIN "+counts+" b USING (service)", "status", "service")
	checkLabels("SELECT b.status, b.n, count(*) AS c FROM spans s JOIN "+counts+" b ON s.service = lower(b.service) GROUP BY 1, 2", "status", "n")
	checkLabels("SELECT s.name, count(*) AS c FROM logs l JOIN spans s ON s.trace_id = l.trace_id GROUP BY 1", "name")
	checkLabels("SELECT service, count(*) AS n FROM logs GROUP BY 1 UNION ALL SELECT name, 0 FROM spans", "service")
	checkLabels("SELECT service, (SELECT count(*) FROM spans) AS total FROM logs GROUP BY 1", "service")
	const registered = "CASE WHEN service IN (SELECT service FROM events) THEN service ELSE 'other' END AS s"
	checkLabels("SELECT "+registered+", count(*) AS n FROM logs GROUP BY 1", "s")
	checkLabels("SELECT "+registered+" FROM logs", "s")
	const totals = "(SELECT service, count(*) AS total FROM logs GROUP BY 1)"
	checkLabels("WITH t AS (SELECT count(*) AS total FROM logs) SELECT service, count(*) AS n, total FROM logs CROSS JOIN t GROUP BY service, total HAVING n > total / 2", "service")
	checkLabels("WITH t AS (SELECT count(*) AS total FROM logs) SELECT service, count(*) / total AS share FROM logs CROSS JOIN t GROUP BY service, total", "service")
	checkLabels("SELECT service, count(*) AS n, (SELECT count(*) FROM logs) AS total FROM logs GROUP BY ALL HAVING n > total / 2", "service")
	checkLabels("SELECT service, total FROM "+totals+" GROUP BY service, total", "service")
	checkLabels("SELECT total, count(*) AS n FROM "+totals+" GROUP BY total", "total")
	checkLabels("SELECT l.host, l.service, total, count(*) AS n FROM logs l JOIN "+totals+" t ON l.service = t.service GROUP BY ALL", "host", "service")
	checkLabels("SELECT l.host, l.service, total, count(*) AS n FROM "+totals+" t JOIN logs l ON l.service = t.service GROUP BY ALL", "host", "service")
	checkLabels("SELECT host, service, total, count(*) AS n FROM logs LEFT JOIN "+totals+" t USING (service) GROUP BY ALL", "host", "service")
	checkLabels("SELECT l.host, total, count(*) AS n FROM logs l JOIN "+totals+" t ON l.service = t.service GROUP BY ALL", "host", "total")
	checkLabels("SELECT service, total, sum(n) AS m FROM (SELECT service, n, sum(n) OVER () AS total FROM "+counts+") GROUP BY ALL", "service")
	checkLabels("SELECT service, total, sum(n) AS m FROM (SELECT service, n, sum(n) OVER (PARTITION BY service) AS total FROM "+counts+") GROUP BY ALL", "service")
	checkLabels("SELECT service, r, sum(n) AS m FROM (SELECT service, n, row_number() OVER () AS r FROM "+counts+") GROUP BY ALL", "service", "r")
	checkLabels("SELECT duration > (SELECT avg(duration) FROM logs) AS is_slow, count(*) AS n FROM logs GROUP BY 1", "is_slow")
	checkLabels(simulatedSQL, "service")
	checkLabels("SELECT * FROM ("+simulatedSQL+") WHERE incident > 1 ORDER BY 2 LIMIT 5", "service")
	checkLabels("SELECT unnest(tags) AS tag FROM logs", "tag")
	checkLabels("SELECT min(_time) AS first, service FROM "+"(SELECT _time, service FROM logs ORDER BY _time LIMIT 5) GROUP BY 2", "service")
}

func TestInvalidRulesAreRefusedWithTheirCause(t *testing.T) {
	const sql = "SELECT service, count(*) AS n FROM logs GROUP BY 1"
	checkRefusal := func(expected string, definition api.AlertRule, keyTables ...tenant.Table) {
		t.Helper()
		_, err := compileTestRule(t, definition, keyTables...)
		require.ErrorContains(t, err, expected)
	}
	alertmanager := api.AlertDestination{Alertmanager: "https://b.test"}
	for _, valid := range []api.AlertRule{{SQL: `SELECT 1 AS "4xx", 2 AS "5xx"`, AlertDestination: alertmanager}, {SQL: `SELECT 1 AS "服务", 2 AS "次数"`}} {
		_, err := compileTestRule(t, valid)
		require.NoError(t, err)
	}
	for _, valid := range []string{
		"SELECT count(*) AS n FROM logs WHERE _time >= now() - INTERVAL 5 MINUTE AND _time > '2020-01-01'",
		"SELECT count(*) AS n FROM logs WHERE CAST(created_at AS TIMESTAMP) < now() - INTERVAL 1 DAY",
		"SELECT count(*) AS n FROM logs GROUP BY service ORDER BY n DESC LIMIT 1",
		"SELECT max(n) AS n FROM (SELECT count(*) AS n FROM logs GROUP BY service)",
		"SELECT service FROM logs GROUP BY service, host",
		"SELECT count(*) AS n FROM logs WHERE _time > now() - INTERVAL 1 MINUTE OR hour(_time) BETWEEN 9 AND 17 AND hour(now()) > 8",
		"SELECT count(*) AS n FROM logs WHERE epoch(now()) - epoch(_time) < 300 AND date_diff('minute', _time, now()) < 5 AND _time <= now()",
		"SELECT service FROM logs GROUP BY 1 HAVING now() - max(_time) > INTERVAL 2 MINUTE",
		"SELECT service || host AS source, count(*) AS n FROM logs GROUP BY service, host",
	} {
		_, err := compileTestRule(t, api.AlertRule{SQL: valid})
		require.NoError(t, err, valid)
	}
	checkRefusal("groups by service but does not select it", api.AlertRule{SQL: "SELECT count(*) AS n FROM logs GROUP BY service HAVING n > 2"})
	checkRefusal("groups by host but", api.AlertRule{SQL: "SELECT service, n FROM (SELECT service, host, count(*) AS n FROM logs GROUP BY 1, 2) WHERE n > 2"})
	for _, clauses := range []string{
		"WHERE job = 'backup' AND _time > now() - INTERVAL 24 HOUR HAVING n = 0", "WHERE now() - INTERVAL 1 DAY <= _time OR level = 'fatal'",
		"WHERE _time BETWEEN now() - INTERVAL 1 DAY AND now()", "HAVING max(_time) < now() - INTERVAL 1 DAY",
		"HAVING now() - max(_time) > INTERVAL 1 DAY", "WHERE _time > (SELECT min(last) FROM (SELECT max(_time) AS last FROM spans GROUP BY name) WHERE last < now() - INTERVAL 1 DAY)",
		"WHERE _time + INTERVAL 24 HOUR > now()", "WHERE date_diff('hour', _time, now()) < 24", "WHERE epoch(now()) - epoch(_time) < 86400",
		"WHERE epoch(_time) > epoch(now()) - 86400", "WHERE _time >= current_date", "WHERE _time::date = current_date",
		"WHERE date_trunc('day', _time) = date_trunc('day', now())", "WHERE time_bucket(INTERVAL 1 HOUR, _time) >= now() - INTERVAL 24 HOUR",
		"WHERE CAST(_time AS TIMESTAMP) > now() - INTERVAL 1 DAY", "WHERE strftime(_time, '%Y-%m-%d') = strftime(now(), '%Y-%m-%d')",
		"l JOIN spans s USING (trace_id) WHERE s._time > now() - INTERVAL 1 DAY OR l.level = 'fatal'",
		"HAVING n > count(*) FILTER (WHERE _time > now() - INTERVAL 1 DAY)", "HAVING n > (SELECT count(*) FROM spans WHERE _time > now() - INTERVAL 1 DAY)",
	} {
		definition := api.AlertRule{SQL: "SELECT count(*) AS n FROM logs " + clauses}
		checkRefusal("before now(), but each run reads only the last 5m", definition)
		definition.Range = tenant.Duration(24 * time.Hour)
		_, err := compileTestRule(t, definition)
		require.NoError(t, err, clauses)
	}
	checkRefusal("reads only the last 5m", api.AlertRule{SQL: "SELECT count(*) AS n FROM logs WHERE _time >= date_trunc('day', now())"})
	checkRefusal("up to 24h before", api.AlertRule{SQL: "SELECT count(*) AS n FROM logs WHERE _time > now() - INTERVAL 1 DAY"})
	checkRefusal("up to 48h before", api.AlertRule{SQL: "SELECT count(*) AS n FROM logs WHERE _time::date = current_date - INTERVAL 1 DAY OR _time > now() - INTERVAL 2 DAY"})
	checkRefusal("reads only the last 5m", api.AlertRule{SQL: "SELECT count(*) AS n FROM logs WHERE _time > now() - INTERVAL 301 SECOND"})
	checkRefusal("sql is empty", api.AlertRule{})
	checkRefusal("position 8", api.AlertRule{SQL: "SELECT FROM logs"})
	checkRefusal("region", api.AlertRule{SQL: "SELECT 1 FROM logs WHERE region = $region"})
	checkRefusal("EXPLAIN", api.AlertRule{SQL: "EXPLAIN " + sql})
	checkRefusal("metrics", api.AlertRule{SQL: "SELECT 1 FROM metrics"})
	checkRefusal("the limit is 16384", api.AlertRule{SQL: sql + strings.Repeat(" ", 16<<10)})
	checkRefusal("every is 9s", api.AlertRule{SQL: sql, Every: tenant.Duration(9 * time.Second)})
	checkRefusal("range is -1m", api.AlertRule{SQL: sql, Range: tenant.Duration(-time.Minute)})
	checkRefusal(`"service" conflicts`, api.AlertRule{SQL: sql, Labels: map[string]string{"service": "a"}})
	checkRefusal(`"a_b" conflicts with "a.b"`, api.AlertRule{SQL: `SELECT 1 AS "a.b", 2 AS a_b`, AlertDestination: alertmanager})
	checkRefusal(`"alertname" conflicts`, api.AlertRule{SQL: "SELECT 1 AS alertname"})
	checkRefusal("webhook: host", api.AlertRule{SQL: sql, AlertDestination: api.AlertDestination{Webhook: "http://10.0.0.1/"}})
	checkRefusal("at most one", api.AlertRule{SQL: sql, AlertDestination: api.AlertDestination{Webhook: "https://a.test", Alertmanager: "https://b.test"}})
	checkRefusal(`may not use the table "logs"`, api.AlertRule{SQL: "SELECT name FROM spans WHERE name IN (SELECT message FROM logs)"}, tenant.Spans)
}

func TestScheduleCatchesUpWithoutGapsAndSurvivesAClockThatIsSetBack(t *testing.T) {
	now := time.Date(2027, 1, 8, 4, 0, 3, 0, time.UTC)
	for _, definition := range []struct{ every, window time.Duration }{{10 * time.Second, 10 * time.Second}, {10 * time.Second, 5 * time.Minute}, {time.Minute, 3 * time.Minute}, {15 * time.Second, time.Minute}} {
		rule := Rule{AlertRule: api.AlertRule{ID: "a", Every: tenant.Duration(definition.every), Range: tenant.Duration(definition.window), Delay: tenant.Duration(time.Minute)}}
		s := rule.getSchedule("acme")
		latest := s.findLastDueEnd(now)
		require.WithinRange(t, latest, now.Add(-time.Minute-definition.every), now.Add(-time.Minute))
		oldest := latest.Add(-maxCatchUpSteps * definition.every)
		for end := oldest; end.Before(latest); end = end.Add(definition.every) {
			require.Equal(t, end, s.findCatchUpEnd(end, now))
			require.Equal(t, end.Add(definition.every), s.findNextEnd(end, now))
		}
		end, stepCount := s.findCatchUpEnd(latest.Add(-30*24*time.Hour), now), 0
		for ; end.Before(oldest); stepCount++ {
			next := s.findCatchUpEnd(s.findNextEnd(end, now), now)
			require.WithinRange(t, next, end.Add(definition.every), end.Add(max(definition.every, definition.window/2)))
			end = next
		}
		require.Equal(t, []any{oldest, maxCatchUpSteps}, []any{end, stepCount})
		require.Equal(t, latest.Add(definition.every), s.findNextEnd(latest.Add(24*time.Hour), now))
	}
}
