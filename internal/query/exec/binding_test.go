package exec_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func requireQueryError(t *testing.T, sql, message string, rows ...fields) {
	t.Helper()
	_, _, err := execution{}.run(t, plan.Request{SQL: sql}, []*testFile{writeFile(t, numberEvents(rows...))})
	require.ErrorContains(t, err, message, sql)
}

func TestGroupByAllResolvesAggregateAliases(t *testing.T) {
	check := newChecker(t, fields{"level": "error", "n": 4}, fields{"n": 4}, fields{"n": 6}, fields{"n": 6})
	check("SELECT count(*) AS total, count(level) AS errors, errors / total AS rate, rate * 100 FROM logs GROUP BY ALL HAVING rate > 0", `[[4,1,0.25,25.0]]`)
	check("SELECT sum(n) AS n, n // 2 FROM logs GROUP BY ALL", `[[8,2],[12,3]]`)
	check("SELECT n // 2, count(*) AS n FROM logs GROUP BY ALL", `[[2,2],[3,2]]`)
}

func TestOnlySelectedFieldsHideAliases(t *testing.T) {
	check := newChecker(t, fields{"a": 1, "b": 10})
	check("SELECT a AS b, b AS a, a + 1 FROM logs", `[[1,10,2]]`)
	check("SELECT c FROM (SELECT *, a + 1 AS c FROM logs WHERE c > 1)", `[[2]]`)
}

func TestLowerOfGroupKeyInPattern(t *testing.T) {
	check := newChecker(t, fields{"level": "ERROR"}, fields{"level": "error"}, fields{"level": "info"})
	check("SELECT contains(lower(level), 'rr'), count(*) FROM logs GROUP BY lower(level) HAVING lower(level) LIKE 'err%'", `[[true,2]]`)
}

func TestQualifiedNamesAreFields(t *testing.T) {
	check := newChecker(t, fields{"a": 1, "b": 2}, fields{"a": 2, "b": 1})
	check("SELECT logs.a, b FROM logs GROUP BY a, logs.b HAVING logs.a > 1", `[[2,1]]`)
	check("SELECT a AS b FROM logs l ORDER BY l.b", `[[2],[1]]`)
}

func TestTruthTestsConvertLikeWhere(t *testing.T) {
	check := newChecker(t, fields{"x": 0, "j": `{"ok":true}`}, fields{"x": 1.5, "j": `{"ok":false}`}, fields{})
	check("SELECT x IS TRUE, x IS FALSE, x IS NOT TRUE, (j ->> 'ok') IS FALSE FROM logs ORDER BY _time",
		`[[false,true,true,false],[true,false,false,true],[false,false,true,false]]`)
	check("SELECT x FROM logs WHERE j ->> 'ok'", `[[0]]`)
}

func TestNullConditionGuardsCast(t *testing.T) {
	rows := []fields{{"duration": 2, "code": "503"}, {"code": "E_DISK"}}
	check := newChecker(t, rows...)
	check("SELECT count(*) FROM logs WHERE duration * 1000 > 500 AND code::INT >= 500", `[[1]]`)
	check("SELECT count(*) FROM logs WHERE (duration > 1 AND code::INT >= 500) OR code = ''", `[[1]]`)
	check("SELECT count(*) FILTER (duration > 1 AND code::INT > 0), count_if(code::INT > 0 AND duration > 1) FROM logs", `[[1,1]]`)
	requireQueryError(t, "SELECT count(*) FROM logs WHERE duration > 1 OR code::INT > 0", "cannot cast", rows...)
	requireQueryError(t, "SELECT count(*) FROM logs WHERE code || '' != '' AND code::INT > 0", "cannot cast", rows...)
}

func TestComputedTimesCompareWithStrings(t *testing.T) {
	event := fields{"us": 1799380800000000, "started_at": "2027-01-08T03:00:00Z", "ended_at": "2027-01-08T03:30:00Z"}
	check := newChecker(t, event)
	for _, condition := range []string{
		"epoch_ms(us // 1000) > '2020-01-01'", "median(_time) > '2020-01-01'", "epoch_ms(us / 1000) = '2027-01-08 04:00'", "epoch_ms(us // 1000) > ended_at",
		"started_at + INTERVAL 1 HOUR > ended_at", "coalesce(ended_at, now()) < '2027-01-08 04:00'", "hour(if(us < 0, _time, ended_at)) = 3",
		"has_value(_time, '2027-01-08T04:00:00Z')", `search('_time:"2027-01-08T04:00:00Z" _time:="2027-01-08T04:00:00Z"')`,
		"avg(_time::DATE - DATE '2027-01-01') = 7",
	} {
		check("SELECT "+condition+" FROM logs", `[[true]]`)
	}
	check("SELECT _time AT TIME ZONE 'Asia/Tokyo' AS t, t AT TIME ZONE 'Asia/Tokyo' FROM logs", `[["2027-01-08T13:00:00Z","2027-01-08T04:00:00Z"]]`)
	for _, expression := range []string{"_time LIKE '2027%'", "round(now() - _time)", "stddev(_time)"} {
		requireQueryError(t, "SELECT "+expression+" FROM logs", "a timestamp or an interval", event)
	}
}

func TestIntervalsKeepSmallAmounts(t *testing.T) {
	check := newChecker(t, fields{"x": 0.00005}, fields{"x": -2e-9}, fields{"x": -1e-9}, fields{"x": 1e-300}, fields{"x": 1e-9})
	check("SELECT INTERVAL (x) SECOND AS i, i > INTERVAL 0 SECOND FROM logs ORDER BY i",
		`[["-00:00:00.000000002",false],["-00:00:00.000000001",false],["00:00:00",false],["00:00:00.000000001",true],["00:00:00.00005",true]]`)
}

func TestCastsAtTheLimitsOfTheirTypes(t *testing.T) {
	event := fields{"zero": "0001-01-01T00:00:00Z", "never": "9999-12-31"}
	check := newChecker(t, event)
	check("SELECT TRY_CAST('9007199254740993.0' AS BIGINT), '-9007199254740994.5'::BIGINT, TRY_CAST('-9223372036854775809' AS BIGINT) FROM logs",
		`[[9007199254740993,-9007199254740995,null]]`)
	check("SELECT TRY_CAST(zero AS TIMESTAMP), TRY_CAST(zero AS DATE), DATE '0001-01-01' < _time, never > _time, _time < TIMESTAMP '9999-12-31' FROM logs", `[[null,null,true,true,true]]`)
	check("SELECT TRY_CAST('1677-09-22' AS DATE), TRY_CAST('9999-12-31' AS DATE) > _time FROM logs", `[["1677-09-22",true]]`)
	requireQueryError(t, "SELECT TRY_CAST('0001-01-01' AS DATE) FROM logs", "the earliest DATE is 1677-09-22", event)
	requireQueryError(t, "SELECT year(zero) FROM logs", "outside the years", event)
	requireQueryError(t, "SELECT never - _time FROM logs", "overflow", event)
}

func TestNumericAggregatesCountPredicates(t *testing.T) {
	check := newChecker(t, fields{"status": 503}, fields{"status": 200}, fields{"x": 0.5})
	check("SELECT sum(status >= 500), avg(status IN (500, 503)), sum(coalesce(status > 0, x)) FROM logs", `[[1,0.5,2.5]]`)
}

func TestApproximateQuantileCountsNonFiniteNumbers(t *testing.T) {
	check := newChecker(t, fields{"a": -1, "b": 0}, fields{"a": 0, "b": 1}, fields{"a": 1, "b": 0}, fields{"a": 0, "b": 0})
	check("SELECT concat_ws(' ', approx_quantile(a / b, 0), approx_quantile(a / b, 0.5), approx_quantile(a / b, 0.75), approx_quantile(a / b, 1)) FROM logs",
		`[["-inf 0.0 inf nan"]]`)
}

func TestArraysIgnoreTheSpellingOfEscapes(t *testing.T) {
	check := newChecker(t, fields{"tags": batch.Array(`["é😀","a/b","\r\"\\u0041"]`)}, fields{"tags": batch.Array(`["\u00e9\ud83d\uDE00","a\/b","\u000d\u0022\u005cu0041"]`)},
		fields{"lone": batch.Array(`["\ud83d\u0041"]`), "line": `{"tags":["a\/b"]}`})
	const expected = `[[["é😀","a/b","\r\"\\u0041"],2]]`
	check("SELECT tags, count(*) FROM logs WHERE tags IS NOT NULL GROUP BY tags", expected)
	check("SELECT count(DISTINCT tags), approx_count_distinct(tags), max(lone) FROM logs", `[[1,1,["\ud83dA"]]]`)
	check("SELECT count(*) FROM logs WHERE line_field(line, 'tags') = string_split('a/b', ',')", `[[1]]`)
}

func TestKindOfGroupKeyDependsOnlyOnItsGroup(t *testing.T) {
	events := generateEvents(300, func(index int) fields {
		if group := index % 3; group == 0 || group == 2 && index > 200 {
			return fields{"g": group, "x": 1}
		}
		return fields{"g": index % 3, "x": 1.0}
	})
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		for sql, expected := range map[string]string{
			"SELECT g, x, x // 2 FROM logs GROUP BY g, x":    `[[0,1,0],[1,1.0,0.5],[2,1,0]]`,
			"SELECT g, sum(DISTINCT x) FROM logs GROUP BY g": `[[0,1],[1,1.0],[2,1]]`,
		} {
			result, _, err := drawExecution(random).run(t, plan.Request{SQL: sql}, splitIntoFiles(t, random, events, 1+random.IntN(5)))
			require.NoError(t, err)
			require.Equal(t, expected, string(result.Rows), sql)
		}
	}
}

func TestSearchNegatesInsideFieldGroup(t *testing.T) {
	rows := []fields{
		{"id": 1, "message": "timeout, giving up", "service": "cart-api", "delta": -5, "r": 0.75},
		{"id": 2, "message": "timeout, auto-retry scheduled", "service": "cart-canary", "delta": 3, "r": 0.25},
	}
	check := newChecker(t, rows...)
	for _, search := range []string{
		"message:(timeout -retry)", `message:(!"auto-retry")`, "service:(cart-* -cart-canary)", "message:(timeout -(retry OR reset))",
		"delta:-5", "delta:(-5 OR -7)", "delta:(-9..-1)", "delta:(<9 NOT -7 NOT 3)", "r:>.5", "r:>+0.5", "r:[.5 TO 1.]", "r:.75",
	} {
		check("SELECT id FROM logs WHERE search('"+search+"')", `[[1]]`)
	}
	for _, search := range []string{"status:(5* -503)", "status:(-503 5*)"} {
		requireQueryError(t, "SELECT id FROM logs WHERE search('"+search+"')", "ambiguous", rows...)
	}
}

func TestSearchPatternFoldsFinalSigma(t *testing.T) {
	newChecker(t, fields{"message": "ΟΔΟΣ"})("SELECT count(*) FROM logs WHERE search('οδος *οδος* message:*οδος*')", `[[1]]`)
}

func TestAliasOfLiteralDoesNotMakeWhereConstant(t *testing.T) {
	events := []fields{{"level": "error", "n": 1}, {"level": "info", "n": 7}, {"level": "info", "n": 9}}
	check := newChecker(t, events...)
	for _, condition := range []string{"level = 'error'", "lower(level) IN ('error', 'fatal')", "NOT (level = 'info' OR n < 0)", "level LIKE 'e%' AND n > 0"} {
		for _, storedEvents := range [][]fields{events, {{"n": 1}}} {
			requireQueryError(t, "SELECT 'error' AS level, count(*) FROM logs WHERE "+condition, "alias of a literal", storedEvents...)
			requireQueryError(t, "SELECT count(level) FROM (SELECT 'x' AS level FROM (SELECT * FROM logs) WHERE "+condition+")", "alias of a literal", storedEvents...)
		}
		check("SELECT 'error' AS level, count(*) FROM (SELECT level, n FROM logs) WHERE "+condition, `[["error",1]]`)
	}
	requireQueryError(t, "SELECT 'error' AS level, count(*) FROM logs WHERE level IN (SELECT 'error')", "alias of a literal", events...)
	check("SELECT 'error' AS level, count(*) FROM logs WHERE logs.level = 'error' AND search('level:error')", `[["error",1]]`)
	check("SELECT 5 AS threshold, count(*) FROM logs WHERE threshold > 0 AND n > threshold", `[[5,2]]`)
}

func TestLevelBoundsIncludeOpenTelemetryAndZapLevels(t *testing.T) {
	check := newChecker(t, fields{"level": "INFO4"}, fields{"level": "WARN3"}, fields{"level": "ERROR2"}, fields{"level": "dpanic"}, fields{"level": "error"})
	for search, expected := range map[string]string{"level:>=warn": "4", "level:>=error": "3", "level:error": "2", "level:<warn": "1", "level:ERROR2": "1", "level:dpanic": "1"} {
		check("SELECT count(*) FROM logs WHERE search('"+search+"')", "[["+expected+"]]")
	}
}

func TestSearchBoundComparesStoredTimesAsTimes(t *testing.T) {
	check := newChecker(t, fields{"id": 1, "ended": "2027-01-05T12:00:00Z"}, fields{"id": 2, "ended": "2027-01-05T09:00:00-05:00"})
	check(`SELECT id FROM logs WHERE search('ended:>"2027-01-05 13:00"')`, `[[2]]`)
	check(`SELECT id FROM logs WHERE search('ended:[2027-01-05 TO 2027-01-05T12:00]')`, `[[1]]`)
	check(`SELECT count(*) FROM logs WHERE search('ended:>2027-01')`, `[[2]]`)
}

func TestApproximateQuantileOfTimesIsOneOfThem(t *testing.T) {
	newChecker(t, fields{}, fields{}, fields{})("SELECT approx_quantile(_time, 0.5) FROM logs", `[["2027-01-08T04:00:01Z"]]`)
}

func TestDatesStayDates(t *testing.T) {
	rows := []fields{{"due": "2027-01-05", "n": 0}, {}}
	check := newChecker(t, rows...)
	for expression, expected := range map[string]string{
		"(CASE WHEN due IS NULL THEN '2027-01-03' ELSE due::DATE END) + 7":       `[["2027-01-12"],["2027-01-10"]]`,
		"if(due IS NULL, 'never', due::DATE)":                                    `[["2027-01-05"],["never"]]`,
		"coalesce(due::DATE, '2027-01-03') - _time::DATE > -4":                   `[[true],[false]]`,
		"coalesce(due::DATE, '2027-01-03') < '2027-01-05 06:00'":                 `[[false],[true]]`,
		"time_bucket(INTERVAL 1 WEEK, due::DATE) + 6":                            `[["2027-01-10"],[null]]`,
		"time_bucket(INTERVAL 1 WEEK, due::DATE, DATE '2027-01-03') + 6":         `[["2027-01-09"],[null]]`,
		"time_bucket(INTERVAL 1 WEEK, DATE '2027-01-05') + 6":                    `[["2027-01-10"],["2027-01-10"]]`,
		"time_bucket(INTERVAL 1 DAY, coalesce(due::DATE, '9999-12-31')) > _time": `[[false],[true]]`,
		"due::DATE + n::INT * 2 = '2027-01-05T23:00:00-05:00'":                   `[[true],[null]]`,
	} {
		check("SELECT "+expression+" FROM logs ORDER BY _time", expected)
	}
	check("SELECT due::DATE AS d, time_bucket(INTERVAL 1 WEEK, d) + 6 FROM logs WHERE n = 0", `[["2027-01-05","2027-01-10"]]`)
	check("SELECT time_bucket(INTERVAL 1 WEEK, due::DATE) + 6 FROM logs WHERE n = 0 GROUP BY due", `[["2027-01-10"]]`)
	requireQueryError(t, "SELECT date_trunc('week', due::DATE) + 6 FROM logs", "needs a unit", rows...)
}

func TestLevelBoundWithDigitIsRefused(t *testing.T) {
	for _, search := range []string{"level:>=error2", "level:<WARN3", "level:[info4 TO error]"} {
		requireQueryError(t, "SELECT count(*) FROM logs WHERE search('"+search+"')", "without its digit", fields{"level": "info"})
	}
	newChecker(t, fields{"name": "info"})("SELECT count(*) FROM logs WHERE search('name:>=error2')", `[[1]]`)
}

func TestEpochOfStoredTimeOutsideTheRangeIsExact(t *testing.T) {
	check := newChecker(t, fields{"ended": "0001-01-01T00:00:00Z"}, fields{"ended": "2027-01-05T12:00:00Z"}, fields{"ended": "9999-12-31 00:00:00.5"})
	check("SELECT epoch_ms(ended), epoch_us(ended)::TEXT FROM logs ORDER BY 1",
		`[[-62135596800000,"-62135596800000000"],[1799150400000,"1799150400000000"],[253402214400500,"253402214400500000"]]`)
	check("SELECT count(*), min(epoch_ms(ended)) FROM logs WHERE epoch_ms(ended) > 0", `[[2,1799150400000]]`)
}
