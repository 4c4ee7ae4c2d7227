package exec_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// newChecker returns a function that checks a query's rows, on a fresh file and on a compacted one with bloom filters.
func newChecker(t *testing.T, rows ...fields) func(sql, expected string) {
	fresh := writeFile(t, numberEvents(rows...))
	compacted := mergeFiles(t, fresh)
	return func(sql, expected string) {
		t.Helper()
		require.Equal(t, expected, queryRows(t, sql, fresh), sql)
		require.Equal(t, expected, queryRows(t, sql, compacted), sql)
	}
}

func TestMixedKinds(t *testing.T) {
	check := newChecker(t, fields{"x": "1"}, fields{"x": 1.0}, fields{"x": batch.Array("[1]")}, fields{"x": 1}, fields{"x": true},
		fields{}, fields{"x": 0.5}, fields{"x": ""})
	check("SELECT x, count(*) FROM logs GROUP BY x ORDER BY x", `[[0.5,1],[1,2],["1",1],[true,1],["",1],[[1],1],[null,1]]`)
	check("SELECT DISTINCT x FROM logs ORDER BY x DESC", `[["1"],[1],[0.5],[[1]],[""],[true],[null]]`)
	check("SELECT count(x), count(DISTINCT x), sum(x), avg(x) * 4, min(x), max(x) FROM logs", `[[7,6,3.5,3.5,0.5,"1"]]`)
	check("SELECT quantile_cont(x, 0.25), quantile_disc(x, 1), median(x) FILTER (x >= '') FROM logs", `[[0.875,1,1.0]]`)
	check("SELECT count(*) FILTER (x = 1), count(*) FILTER (x != 1), count(*) FILTER ((x = 1) IS NULL) FROM logs", `[[3,1,4]]`)
	check("SELECT count(*) FILTER (x IN (1, '1')), count(*) FILTER (x NOT IN (1, '1')), count(lower(x)) FROM logs", `[[3,3,2]]`)
	check("SELECT count(*), count(X), sum(unknown) FROM logs WHERE unknown IS NULL", `[[8,0,null]]`)
	check("SELECT count(*), max(x) FROM logs WHERE unknown = 1", `[[0,null]]`)
	check("DESCRIBE logs", `[["x","array",1],["x","bool",1],["x","float",2],["x","int",1],["x","string",2]]`)
	check("DESCRIBE logs WHERE x <= 1 ORDER BY count DESC LIMIT 1", `[["x","float",2]]`)
}

func TestContainsSearchesStringsAndArrays(t *testing.T) {
	check := newChecker(t, fields{"x": "a7", "y": batch.Array(`["a\u0037"]`)}, fields{"x": batch.Array(`["a7",7]`)}, fields{"x": batch.Array(`["a77"]`)}, fields{"x": 7})
	check("SELECT contains(x, 'a7'), contains(x, 7) FROM logs ORDER BY _time", `[[true,null],[true,true],[false,false],[null,null]]`)
	check("SELECT count(*) FROM logs WHERE contains(x, 'a7')", `[[2]]`)
	check("SELECT count(*) FROM logs WHERE contains(y, 'a7')", `[[1]]`)
}

func TestTimeFunctionOfEventsThatAreOutOfOrder(t *testing.T) {
	events := make([]batch.Event, 3000)
	for index := range events {
		events[index] = batch.Event{Time: int64(index%3)*1e9 + int64(index), Fields: map[string]any{"second": int64(index % 3)}}
	}
	require.Equal(t, `[[0,0,1000],[1,1,1000],[2,2,1000]]`, queryRows(t, `SELECT "second", second(_time), count(*) FROM logs GROUP BY ALL`, writeFile(t, events)))
}

func TestFieldOfIntegersAndFloats(t *testing.T) {
	check := newChecker(t, fields{"x": 3, "g": 1}, fields{"x": 0.5, "g": 2}, fields{"x": 4, "g": 1}, fields{"x": 4.0, "g": 2}, fields{"x": 2, "g": 2}, fields{"g": 1})
	check("SELECT sum(x), typeof(sum(x)), min(x), typeof(max(x)), median(x), var_pop(x) FILTER (x > 1) FROM logs GROUP BY g ORDER BY g",
		`[[7,"integer",3,"integer",3.5,0.25],[6.5,"float",0.5,"float",2.0,1.0]]`)
	check("SELECT x // 2, typeof(x * 2), typeof(x * 2.0), x / 2, x >= 3, x = g FROM logs WHERE x < 4 ORDER BY x",
		`[[0.25,"float","float",0.25,false,false],[1,"integer","float",1.0,false,true],[1,"integer","float",1.5,true,false]]`)

	check = newChecker(t, fields{"x": int64(1<<53 + 1)}, fields{"x": 0x1p53}, fields{"x": 0.5})
	check("SELECT count_if(x > 9007199254740992), count_if(x = 9007199254740992), max(x) FROM logs", `[[1,1,9007199254740993]]`)
}

func TestLargeIntegers(t *testing.T) {
	check := newChecker(t, fields{"n": int64(1<<53 + 1)}, fields{"n": 0x1p53}, fields{"n": int64(math.MaxInt64)}, fields{"n": int64(math.MaxInt64 - 1)},
		fields{"n": int64(math.MinInt64)}, fields{"n": 0x1p63})
	check("SELECT n FROM logs ORDER BY n", `[[-9223372036854775808],[9007199254740992.0],[9007199254740993],[9223372036854775806],[9223372036854775807],[9.223372036854776e+18]]`)
	check("SELECT n FROM logs WHERE n = 9007199254740993", `[[9007199254740993]]`)
	check("SELECT count(*) FROM logs WHERE n = -9223372036854775808", `[[1]]`)
	check("SELECT sum(n) FROM logs WHERE n > 9007199254740992.0 AND n <= 9223372036854775807", `[[18455751272964292606]]`)
	check("SELECT 1 / 0, 0 / 0, 1 % 0, sqrt(-1), ln(0) FROM logs LIMIT 1", `[[null,null,null,null,null]]`)
}

func TestSelectStar(t *testing.T) {
	check := newChecker(t, fields{}, fields{"b": "a\"\n\x01é", "a.b": 1.0, "c": batch.Array(`[1,{"k":null}]`), "": false})
	check("SELECT * FROM logs", `[["2027-01-08T04:00:01Z",{"":false,"a.b":1.0,"b":"a\"\n\u0001é","c":[1,{"k":null}]}],["2027-01-08T04:00:00Z",{}]]`)
	check("SELECT a.b, * FROM logs ORDER BY _time LIMIT 1", `[[null,"2027-01-08T04:00:00Z",{}]]`)
	check("SELECT * FROM logs LIMIT 0", `[]`)
}

func TestAliases(t *testing.T) {
	check := newChecker(t, fields{"level": "A", "n": 1}, fields{"level": "a", "n": 2}, fields{"level": "b", "n": 7})
	check("SELECT lower(level) AS l, count(*) AS c, c * 2 FROM logs GROUP BY l HAVING c > 1 AND l = 'a'", `[["a",2,4]]`)
	check("SELECT lower(level) AS level, count(*) FROM logs GROUP BY level", `[["a",1],["a",1],["b",1]]`)
	check("SELECT lower(level) AS level, sum(n) AS n FROM logs WHERE n > 0 GROUP BY 1 ORDER BY -n", `[["b",7],["a",3]]`)
	check("SELECT upper(level), max(n) FROM logs GROUP BY ALL ORDER BY ALL DESC", `[["B",7],["A",2]]`)
	check("SELECT n AS level, level AS l FROM logs GROUP BY n, level", `[[1,"A"],[2,"a"],[7,"b"]]`)
	check("SELECT -n AS n FROM logs ORDER BY n", `[[-7],[-2],[-1]]`)
	check("SELECT n * 2 AS twice FROM logs ORDER BY twice % 7, 1", `[[14],[2],[4]]`)
	check("SELECT time_bucket(INTERVAL 2 SECOND, _time) t, max(_time) - min(_time) FROM logs GROUP BY t HAVING t < '2027-01-08 04:00:02'", `[["2027-01-08T04:00:00Z","00:00:01"]]`)
}

func TestSearch(t *testing.T) {
	rows := []fields{
		{"service": "cart-api", "message": "read: I/O Timeout after 5s", "level": "error", "status": 503},
		{"service": "cart-api", "message": "i/o timeouts", "level": "debug", "status": "500"},
		{"service": "cart-api-v2", "error": "i/o timeout", "status": 500, "tags": batch.Array(`["a\nb",7]`)},
		{"message": "ΣΊΣΥΦΟΣ user_id=7 \u212aelvin", "ok": true, "a b": "x:y"},
	}
	for id, row := range rows {
		row["id"] = id
	}
	checkQuery := newChecker(t, rows...)
	checkPredicate := func(predicate, expectedIDs string) {
		t.Helper()
		expected := "[[" + strings.Join(strings.Split(expectedIDs, ""), "],[") + "]]"
		checkQuery("SELECT id FROM logs WHERE "+predicate+" ORDER BY id", strings.Replace(expected, "[[]]", "[]", 1))
	}
	check := func(search, expectedIDs string) { t.Helper(); checkPredicate("search('"+search+"')", expectedIDs) }
	check(`service:cart-api "i/o timeout" -level:debug status:>=500`, "0")
	check(`"i/o timeout"`, "02")
	check(`timeout*`, "012")
	check(`message:timeout`, "0")
	check(`message:=timeout`, "")
	check(`status:500`, "12")
	check(`-level:debug`, "023")
	check(`-status:>=500`, "3")
	check(`level:(error OR debug) NOT 5s`, "1")
	check(`service:*v2 OR (ok:true AND user_id)`, "23")
	check(`service:* -error:*`, "01")
	check("tags:7 tags:\"a\nb\"", "2")
	check(`"a b":"x:y"`, "3")
	check(`_time:>=2027-01-08T04:00:02Z`, "23")
	check(`user`, "")
	check(` `, "0123")
	checkPredicate("NOT search('level:debug')", "023")
	checkPredicate("has_token(message, 'TIMEOUT')", "0")
	checkPredicate("NOT has_token(message, 'timeout')", "13")
	checkPredicate("has_token(message, 'σίσυφος') AND has_token(message, 'kelvin')", "3")
	checkPredicate("message LIKE '%imeou%' AND regexp_matches(message, 'ead: I/O Time')", "0")
}

func TestRuntimeErrorsNeedASelectedRow(t *testing.T) {
	rows := []fields{{"s": "1", "n": 1}, {"s": "x", "n": int64(math.MaxInt64)}, {"s": "2", "n": 1}, {"s": "1", "n": 1}}
	check := newChecker(t, rows...)
	check("SELECT sum(s::INT) FROM logs WHERE s::INT > 0 AND s != 'x'", `[[4]]`)
	check("SELECT sum(CASE WHEN s != 'x' THEN s::INT END), sum(n + 1) FILTER (WHERE n < 5) FROM logs", `[[4,6]]`)
	check("SELECT count(*) FROM logs WHERE s::INT = 1 OR s = 'x'", `[[3]]`)
	for sql, message := range map[string]string{
		"SELECT s::INT FROM logs":                      `cannot cast the string "x" to INT`,
		"SELECT count(*) FROM logs WHERE s::INT > 0":   `cannot cast`,
		"SELECT 1 FROM logs WHERE n < 0 OR s::INT > 0": `cannot cast`,
		"SELECT count(n + 1) FROM logs":                "overflow in 9223372036854775807 + 1",
		"SELECT 1 FROM logs GROUP BY n * 2":            "overflow",
		"SELECT repeat(s, n) FROM logs":                "larger than the limit",
	} {
		_, _, err := execution{}.run(t, plan.Request{SQL: sql}, []*testFile{writeFile(t, numberEvents(rows...))})
		require.ErrorContains(t, err, message, sql)
		require.Equal(t, apierror.Invalid, apierror.From(err).Class)
	}
}

func TestSketchAccuracy(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var floats, ints []float64
	events := generateEvents(60_000, func(index int) fields {
		floats, ints = append(floats, math.Exp(4*random.NormFloat64())-1), append(ints, math.Floor(random.ExpFloat64()*100))
		return fields{"f": floats[index], "i": int(ints[index]), "id": index, "s": fmt.Sprint("user-", index)}
	})
	files := splitIntoFiles(t, random, events, 4)
	check := func(expression string, expected, tolerance float64) {
		t.Helper()
		result, _, err := execution{usesPartials: true}.run(t, plan.Request{SQL: "SELECT " + expression + " FROM logs"}, files)
		require.NoError(t, err)
		var rows [][]float64
		require.NoError(t, json.Unmarshal(result.Rows, &rows))
		require.InDelta(t, expected, rows[0][0], math.Abs(expected)*tolerance, expression)
	}
	for name, values := range map[string][]float64{"f": floats, "i": ints} {
		slices.Sort(values)
		for _, quantile := range []float64{0, 0.125, 0.5, 0.75, 0.99, 1} {
			check(fmt.Sprintf("approx_quantile(%s, %v)", name, quantile), values[max(0, int(math.Ceil(quantile*60_000))-1)], 0.01)
		}
	}
	for _, count := range []int{0, 1, 512, 513, 3000, 20_000, 60_000} {
		check(fmt.Sprintf("approx_count_distinct(id) FILTER (id < %d)", count), float64(count), 0.02)
		check(fmt.Sprintf("approx_count_distinct(s) FILTER (id < %d)", count), float64(count), 0.02)
	}
}
