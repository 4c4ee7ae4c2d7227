package exec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// listValues returns one event for each of contents, with that as the field x and its 1-based index as id.
func listValues(contents ...any) (rows []fields) {
	for index, content := range contents {
		rows = append(rows, fields{"id": index + 1, "x": content})
	}
	return rows
}

func TestNumericTextIsANumberInComparisons(t *testing.T) {
	t.Parallel()
	check := newChecker(t, listValues(500, "500", "1000", 500.0, "0500", "-", "99.5", 7, true, "true", "False")...)
	for predicate, expected := range map[string]string{
		"x = 500": `[[1],[2],[4],[5]]`, "x = '500'": `[[1],[2],[4]]`, "'0500' = x": `[[1],[4],[5]]`, "x != 500": `[[3],[7],[8]]`,
		"x >= 500": `[[1],[2],[3],[4],[5]]`, "x > '500' AND id < 9": `[[3]]`, "x BETWEEN 8 AND 100": `[[7]]`, "x BETWEEN '8' AND '100'": `[[7]]`,
		"x IN ('500', '7')": `[[1],[2],[4],[8]]`, "x IN (1000, 99.5)": `[[3],[7]]`, "x IN (1000, '500')": `[[1],[2],[3],[4]]`, "x NOT IN (500, 7)": `[[3],[7]]`,
		"x NOT IN ('500', '-') AND id < 9": `[[3],[5],[7],[8]]`, "x != '-' AND id < 8": `[[1],[2],[3],[4],[5],[7]]`, "NOT x = '' AND id < 3": `[[1],[2]]`,
		"x = id * 250": `[[2]]`, "id * 100 IN (x, 0)": `[[5]]`, "CASE x WHEN 1000 THEN true END": `[[3]]`, "x IS NOT DISTINCT FROM 1000": `[[3]]`,
		"nullif(x, 500) IS NULL": `[[1],[2],[4],[5]]`, "has_value(x, '7', 1000)": `[[3],[8]]`,
		"x = 'true'": `[[9],[10]]`, "x = 't'": `[[9]]`, "x = true": `[[9],[10]]`, "x IN (false)": `[[11]]`, "NOT x": `[[11]]`, "x AND id > 5": `[[7],[8],[9],[10]]`,
	} {
		check("SELECT id FROM logs WHERE "+predicate+" ORDER BY id", expected)
	}
	newChecker(t, listValues(batch.Array(`["500",7]`))...)("SELECT list_contains(x, 500), list_contains(x, '7'), has_value(x, '0500'), x['2'] FROM logs", `[[true,true,false,7]]`)
}

func TestQuotedLiteralMatchesATypedColumn(t *testing.T) {
	t.Parallel()
	check := newChecker(t, fields{"status": 200, "ratio": 0.5, "ok": true}, fields{"status": 503, "ratio": 1.5, "ok": false})
	for _, predicate := range []string{
		"status IN ('500', '503')", "status NOT IN ('200')", "status >= '500'", "status != '200'", "ratio > '1'", "ratio = '1.50'", "ok = 'false'", "ok != 'TRUE'", "ok IN ('f')",
	} {
		check("SELECT status FROM logs WHERE "+predicate, `[[503]]`)
	}
}

func TestLongDigitStringsCompareExactly(t *testing.T) {
	t.Parallel()
	check := newChecker(t, listValues("9007199254740993", int64(9007199254740992), "18446744073709551615", "18446744073709551614",
		"340282366920938463463374607431768211455", "340282366920938463444927863358058659839")...)
	check("SELECT id FROM logs WHERE x = 9007199254740993", `[[1]]`)
	check("SELECT id FROM logs WHERE x = 18446744073709551615", `[[3]]`)
	check("SELECT id FROM logs WHERE x IN (18446744073709551616, 340282366920938463463374607431768211455)", `[[5]]`)
	check("SELECT id FROM logs ORDER BY x", `[[2],[1],[4],[3],[6],[5]]`)
}

func TestNumericTextIsANumberInArithmetic(t *testing.T) {
	t.Parallel()
	check := newChecker(t, listValues("7", "-2.5", "-", 4)...)
	check("SELECT x + 1, 1 - x, x * x, x / '2', x // 2, x % 2, -x, abs(x), round(x), x & 3, greatest(x, 5) FROM logs ORDER BY id",
		`[[8,-6,49,3.5,3,1,-7,7,7,3,"7"],[-1.5,3.5,6.25,-1.25,-1.25,-0.5,2.5,2.5,-3.0,null,5],[null,null,null,null,null,null,null,null,null,null,5],[5,-3,16,2.0,2,0,-4,4,4,0,5]]`)
	newChecker(t, listValues("1700000000", "20270108")...)("SELECT year(to_timestamp(x)), epoch_ms(x), x - 8, epoch(x * INTERVAL 1 SECOND) FROM logs ORDER BY id",
		`[[2023,"1970-01-20T16:13:20Z",1699999992,1700000000.0],[1970,"1970-01-01T05:37:50.108Z",20270100,20270108.0]]`)
}

func TestNumericTextIsANumberInAggregates(t *testing.T) {
	t.Parallel()
	check := newChecker(t, listValues("0.5", "9.5", "12.5", "0.25", "101.5")...)
	check("SELECT min(x), max(x), sum(x), avg(x), median(x), quantile_disc(x, 0.99), round(approx_quantile(x, 1) / 10), round(stddev(x)) FROM logs",
		`[["0.25","101.5",124.25,24.85,9.5,101.5,10.0,43.0]]`)
	check("SELECT arg_min(id, x), arg_max(id, x), list(x ORDER BY x DESC) FROM logs", `[[4,5,["101.5","12.5","9.5","0.5","0.25"]]]`)
	newChecker(t, listValues("7", 7, "007", "8")...)("SELECT sum(DISTINCT x), count(DISTINCT x) FROM logs", `[[15,4]]`)
	newChecker(t, listValues(true, "false", "True")...)("SELECT bool_and(x), bool_or(x), count_if(x) FROM logs", `[[false,true,2]]`)
}

func TestNumbersPrecedePlaceholdersInBothDirections(t *testing.T) {
	t.Parallel()
	check := newChecker(t, listValues(5, "100", "-", 30, "n/a", false, batch.Array(`[1]`), "30")...)
	check("SELECT min(x), max(x), arg_min(id, x), arg_max(id, x), median(x) FROM logs", `[[5,"100",1,2,30.0]]`)
	check("SELECT x FROM logs ORDER BY x", `[[5],[30],["30"],["100"],[false],["-"],["n/a"],[[1]]]`)
	check("SELECT x FROM logs ORDER BY x DESC", `[["100"],["30"],[30],[5],[[1]],["n/a"],["-"],[false]]`)
	check("SELECT min(x), max(x) FROM logs WHERE id IN (3, 5)", `[["-","n/a"]]`)
}

func TestSpanIDsKeepTheOrderOfTheirBytes(t *testing.T) {
	t.Parallel()
	file := writeFile(t, numberEvents(listValues("00f067aa0ba902b7", "1234567890123456", "12345678901234e5", "9a00000000000000", "ffffffffffffff00")...))
	result, _, err := execution{}.run(t, plan.Request{SQL: "SELECT min(x), max(x), list(id ORDER BY x DESC), count(*) FILTER (x > '1234567890123456') FROM logs"}, []*testFile{file})
	require.NoError(t, err)
	require.Equal(t, `[["00f067aa0ba902b7","ffffffffffffff00",[5,4,3,2,1],3]]`, string(result.Rows))
	require.Empty(t, result.Warnings)
}

func TestWarningCountsSkippedValues(t *testing.T) {
	t.Parallel()
	events := numberEvents(listValues(5, "100", "-", "-", true, 2.5)...)
	// The numbers and the other values of a result may be in different files.
	files := []*testFile{writeFile(t, events[:2]), writeFile(t, events[2:5]), writeFile(t, events[5:])}
	for sql, expected := range map[string][]string{
		"SELECT avg(x), sum(x), count(x) FROM logs":                      {"avg(x) skipped 3 values that are not numbers", "sum(x) skipped 3 values that are not numbers"},
		"SELECT max(x), any_value(x), first(x), list(x) FROM logs":       {"max(x) skipped 3 values that are not numbers"},
		"SELECT approx_quantile(x, 0.5) FILTER (id < 4) FROM logs":       {"approx_quantile(x) skipped 1 value that is not a number"},
		"SELECT median(x) FROM logs GROUP BY id > 3":                     {"median(x) skipped 3 values that are not numbers, unless no number was in the same group"},
		"SELECT stddev(x), sum(DISTINCT x) FROM logs WHERE id IN (3, 4)": {"stddev(x) skipped 2 values that are not numbers", "sum(x) skipped 2 values that are not numbers"},
		"SELECT max(x), median(x) FROM logs WHERE id IN (3, 4)":          nil,
		"SELECT max(x), avg(x) FROM logs WHERE x != '-' AND id != 5":     nil,
		"SELECT avg(x = 5), max(_time), bool_or(x) FROM logs":            nil,
	} {
		for _, usesPartials := range []bool{false, true} {
			result, _, err := execution{usesPartials: usesPartials}.run(t, plan.Request{SQL: sql}, files)
			require.NoError(t, err, sql)
			require.Equal(t, expected, result.Warnings, sql)
		}
	}
}
