package exec_test

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// addBindingFields adds JSON text, times that are stored as strings and as numbers, and a code that is numeric only in events with a duration.
func (g generator) addBindingFields(events []batch.Event) {
	for index, event := range events {
		if index%7 > 0 {
			event.Fields["payload"] = fmt.Sprintf(`{"n":%d,"ok":%t}`, index%4, index%3 == 0)
		}
		start := time.Unix(0, baseTime).UTC().Add(time.Duration(g.IntN(7200)) * time.Second)
		event.Fields["started_at"], event.Fields["started_us"], event.Fields["code"] = start.Format(time.RFC3339), start.UnixMicro(), "E_DISK"
		if g.IntN(3) > 0 {
			event.Fields["ended_at"] = start.Add(time.Duration(g.IntN(900)) * time.Second).Format(time.RFC3339)
			event.Fields["duration"], event.Fields["code"] = pick(g, 0.00005, 0.25, 2, 1500.5), fmt.Sprint(g.IntN(600))
		}
	}
}

// computedTimes replace <time>, and guardedCasts <guarded>, in bindingTemplates.
var (
	computedTimes = []string{
		"<T>", "epoch_ms(started_us // 1000)", "(started_at + <v>)", "(ended_at - <v>)", "coalesce(ended_at, _time)", "greatest(ended_at, _time)",
		"CASE WHEN <b> THEN _time ELSE started_at END", "CASE WHEN <b> THEN _time ELSE '2027-01-08 04:10:00' END", "if(<b>, ended_at, <T>)",
		"(_time + INTERVAL (duration) SECOND)", "(_time + (ended_at - started_at))",
	}
	guardedCasts = []string{
		"duration * 1000 > <n> AND CAST(code AS INTEGER) <c> <n>", "duration > <n> AND code::INT <c> <n>", "(abs(duration) > <n> AND code::INT + 1 <c> <n>) OR <b>",
	}
)

// bindingTemplates have the columns a, b and c, and one defined order.
var bindingTemplates = []string{
	// Aliases.
	"SELECT <I> AS a, a + 1 AS b, b * a AS c FROM logs WHERE b <c> <n> ORDER BY ALL",
	"SELECT '#' || <S> AS a, length(a) AS b, <A> AS c FROM logs WHERE a <c> '#' || <w> GROUP BY a, b HAVING c IS NOT NULL ORDER BY b, a",
	"SELECT a, small AS b, c FROM (SELECT small AS a, id AS small, small + 1 AS c FROM logs) ORDER BY ALL",
	"SELECT id AS a, b, level AS c FROM (SELECT *, <I> + small AS b FROM logs WHERE b <c> <n>) ORDER BY ALL",
	"SELECT n + 1 AS a, a AS b, b + n AS c FROM (SELECT <I> AS n FROM logs) ORDER BY ALL",
	// GROUP BY ALL.
	"SELECT <k> AS a, count(*) AS b, b * 2 AS c FROM logs GROUP BY ALL ORDER BY ALL",
	"SELECT count_if(id % 3 = 0) AS a, count(*) AS b, a / b AS c FROM logs GROUP BY ALL HAVING c > 0.1",
	"SELECT sum(id) AS a, a + 1 AS b, CASE WHEN b > <n> THEN 'alert' END AS c FROM logs GROUP BY ALL",
	"SELECT lower(level) LIKE <p> AS a, contains(lower(level), <w>) AS b, count(*) AS c FROM logs GROUP BY lower(level) ORDER BY ALL",
	// Qualifiers.
	"SELECT logs.level AS a, small AS b, <A> AS c FROM logs GROUP BY level, logs.small HAVING logs.small <c> <n> ORDER BY 1, 2",
	"SELECT id AS a, -id AS b, l.b AS c FROM (SELECT id, small AS b FROM logs) l ORDER BY l.b, l.id",
	"SELECT DISTINCT level AS a, logs.small AS b, failed AS c FROM logs ORDER BY logs.level, small, logs.failed",
	// Computed times.
	"SELECT <time> AS a, a <c> <l> AS b, minute(a) AS c FROM logs ORDER BY id",
	"SELECT <time> <c> <l> AS a, <time> <c> ended_at AS b, started_at BETWEEN <time> AND <time> AS c FROM logs ORDER BY id",
	"SELECT level AS a, max(<time>) AS b, quantile_disc(<time>, 0.5) <c> <l> AS c FROM logs GROUP BY ALL HAVING b > '2027-01-08' ORDER BY 1",
	"SELECT _time::DATE - DATE '2026-06-01' <c> <n> AS a, sum(_time::DATE - started_at::DATE) AS b, count(*) AS c FROM logs GROUP BY ALL ORDER BY 1",
	"SELECT DATE '2027-01-11' - started_at::DATE <c> small AS a, abs(started_at::DATE - DATE '2027-01-11') AS b, ended_at - started_at <c> <v> AS c FROM logs ORDER BY id",
	"SELECT _time::DATE <c> '2027-01-08T00:00:00.000+01:00' AS a, _time::DATE IN ('2027-01-08 12:00:00') AS b, _time::DATE = '2027-01-08 +01' AS c FROM logs ORDER BY id",
	"SELECT '2027-01-08T23:00:00-05:00'::DATE AS a, '2027-01-08 -03:30'::DATE AS b, _time::DATE + (ended_at - started_at) > '2027-01-08 00:05:00' AS c FROM logs ORDER BY id",
	// Extracted text.
	"SELECT (payload ->> 'n') IN (1, '2', 3.0) AS a, (payload ->> 'n') NOT IN ('1', 2) AS b, (payload ->> 'n') IN (3, NULL) AS c FROM logs ORDER BY id",
	"SELECT (payload ->> 'n') = small AS a, (payload ->> 'n') != id % 5 + 1 AS b, (payload ->> 'n') IN (small, 2) AS c FROM logs ORDER BY id",
	"SELECT 2 IN (small, payload ->> 'n') AS a, small IS DISTINCT FROM (payload ->> 'n') AS b, (payload ->> 'ok') = failed AS c FROM logs ORDER BY id",
	// Conditions.
	"SELECT (<I>) IS TRUE AS a, (<I>) IS FALSE AS b, <f> IS NOT TRUE AS c FROM logs ORDER BY id",
	"SELECT level AS a, sum(<i> <c> <n>) AS b, sum(<s> LIKE <p> OR failed) AS c FROM logs GROUP BY ALL ORDER BY 1",
	"SELECT count(*) AS a, min(id) AS b, max(id) AS c FROM logs WHERE <guarded>",
	"SELECT id AS a, CASE WHEN <guarded> THEN 1 ELSE 0 END AS b, level AS c FROM logs ORDER BY 1",
}

// generateBindingQueries returns queries whose results depend on how names, aliases and types are resolved.
func (g generator) generateBindingQueries() (queries []string) {
	for _, template := range slices.Repeat(bindingTemplates, 4) {
		for strings.Contains(template, "<time>") {
			template = strings.Replace(template, "<time>", pick(g, computedTimes...), 1)
		}
		queries = append(queries, g.expand(strings.Replace(template, "<guarded>", pick(g, guardedCasts...), 1), 1))
	}
	return queries
}
