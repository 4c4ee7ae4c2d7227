package plan_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
)

func compilePlan(t *testing.T, request plan.Request) *plan.Plan {
	t.Helper()
	p, err := plan.Compile(request)
	require.NoError(t, err)
	return p
}

func TestErrorsHavePositions(t *testing.T) {
	// The expected position is that of the character after the marker.
	const marker = "‸"
	check := func(marked, message string) {
		t.Helper()
		before, after, _ := strings.Cut(marked, marker)
		_, err := plan.Compile(plan.Request{SQL: before + after})
		require.ErrorContains(t, err, message)
		require.Equal(t, apierror.Invalid, apierror.From(err).Class)
		require.Equal(t, len([]rune(before))+1, apierror.From(err).Position, err)
	}
	check("‸DROP TABLE logs", `expected SELECT but found "DROP"`)
	check("SELECT 'é',\n  a ‸'b FROM logs", "unterminated string, at position 17 (line 2, column 5)")
	check("SELECT a FROM logs WHERE‸", "expected an expression but found the end")
	check("SELECT a FROM logs; ‸SELECT 1", "expected the end")
	check("SELECT a FROM logs ‸EXCEPT SELECT a FROM spans", "EXCEPT is not supported")
	check("SELECT ‸a FROM logs JOIN spans USING (b)", "ambiguous")
	check("SELECT ‸b FROM (SELECT a FROM logs)", "FROM has no column b")
	check("SELECT a FROM logs l WHERE a IN (SELECT a FROM spans WHERE b = ‸l.b)", "cannot refer to the rows of l")
	check("SELECT a FROM logs WHERE ‸rank() OVER ()", "not allowed in WHERE")
	check("SELECT a FROM (SELECT a FROM logs) WHERE ‸search('b')", "move it into the subquery")
	check("SELECT ‸nope(a) FROM logs", "unknown function nope")
	check("SELECT ‸lower(a, b) FROM logs", "at most 1 arguments")
	check("SELECT ‸lower(1) FROM logs", "kind string")
	check("SELECT ‸a, count(*) FROM logs", "must be in GROUP BY")
	check("SELECT ‸* FROM logs GROUP BY _time", "cannot be used on groups")
	check("SELECT a FROM logs WHERE ‸sum(a) > 1", "not allowed in WHERE")
	check("SELECT sum(‸max(a)) FROM logs", "another aggregate")
	check("SELECT ‸count(*) FROM logs GROUP BY 1", "not allowed in GROUP BY")
	check("SELECT a FROM logs ORDER BY ‸2", "from 1 to 1")
	check("SELECT a FROM logs LIMIT ‸-1", "not negative")
	check("SELECT approx_quantile(a, ‸99) FROM logs", "from 0 to 1")
	check("SELECT a FROM logs WHERE _time > ‸'yesterday'", "not a timestamp")
	check("SELECT a FROM logs WHERE ‸regexp_matches(a, '(')", "missing closing )")
	check("SELECT ‸time_bucket(INTERVAL 0 SECOND, _time) FROM logs", "must be positive")
	check(`SELECT a FROM logs WHERE search('a ‸"b')`, "unterminated phrase")
	check(`SELECT a FROM logs WHERE search('(a OR ‸')`, "expected a word")
}

func TestCompilationIsBounded(t *testing.T) {
	aliases := "count(*) a0"
	for index := range 100 {
		aliases += fmt.Sprintf(", a%d + a%[1]d a%d", index, index+1)
	}
	unions := ""
	for index := range 40 {
		unions += fmt.Sprintf(", t%d AS (SELECT * FROM t%d UNION ALL SELECT * FROM t%[2]d)", index+1, index)
	}
	for _, outputs := range []string{
		aliases,
		strings.Repeat("(", 60) + "a" + strings.Repeat(" BETWEEN 1 AND 2)", 60),
		strings.Repeat("repeat('a', 3000000), ", 10) + "1",
		strings.Repeat("regexp_matches(a, '(b|c){1000}') OR ", 2000) + "true",
		"(WITH t0 AS (SELECT 1)" + unions + " SELECT * FROM t40)",
		"search('" + strings.Repeat("-(", 1000) + "')",
		"search('" + strings.Repeat("a ", 40_000) + "')",
	} {
		_, err := plan.Compile(plan.Request{SQL: "SELECT " + outputs + " FROM logs"})
		require.True(t, apierror.HasCode(err, "invalid_sql"), "%.60s: %v", outputs, err)
	}
}

func TestTimeRange(t *testing.T) {
	check := func(where string, expected plan.TimeRange) {
		t.Helper()
		request := plan.Request{SQL: "SELECT * FROM logs WHERE " + where, Start: new(int64(0)), End: new(int64(100e9)), Now: 70e9}
		require.Equal(t, expected, compilePlan(t, request).TimeRange)
	}
	check("_time != '1970-01-01' AND (_time > now() OR a)", plan.TimeRange{Min: 0, Max: 100e9 - 1})
	check("_time > now() - INTERVAL 1 MINUTE AND now() >= _time", plan.TimeRange{Min: 10e9 + 1, Max: 70e9})
	check("_time BETWEEN '0001-01-01' AND '1970-01-01T01:00:00.000000005+01:00'", plan.TimeRange{Min: 0, Max: 5})
	check("_time > '9999-12-31'", plan.TimeRange{Min: math.MaxInt64, Max: math.MinInt64})
}

func TestCacheKey(t *testing.T) {
	getKey := func(sql string, now int64) plan.CacheKey {
		return compilePlan(t, plan.Request{SQL: sql, Now: now}).GetCacheKey()
	}
	const sliding = "SELECT a, count(*) FROM logs WHERE _time > now() - INTERVAL 10 MINUTE GROUP BY a"
	require.Equal(t, getKey(sliding, 300e9), getKey(sliding+" ORDER BY 2 LIMIT 1", 400e9))
	keys := map[plan.CacheKey]string{}
	for _, sql := range []string{
		"a FROM logs", "a FROM spans", "b FROM logs", "'a' FROM logs", "a FROM logs LIMIT 1", "a FROM logs LIMIT 1 OFFSET 1",
		"a FROM logs ORDER BY a", "a FROM logs ORDER BY a DESC", "a FROM logs ORDER BY a NULLS FIRST", "a FROM logs GROUP BY a",
		"* FROM logs", "DISTINCT * FROM logs", "* FROM logs WHERE a = 1", "* FROM logs WHERE a = '1'", "* FROM logs WHERE a > 1",
		"count(a) FROM logs", "count(DISTINCT a) FROM logs", "count(a) FILTER (b) FROM logs", "min(a), max(a) FROM logs", "max(a), min(a) FROM logs",
	} {
		key := getKey("SELECT "+sql, 0)
		require.NotContains(t, keys, key, sql)
		keys[key] = sql
	}
}

func TestCursorIsValidated(t *testing.T) {
	cursor := (&plan.Cursor{TimeOrder: plan.NewestFirst, Time: 5, SortKey: make([]byte, 25), ReturnedCount: 1}).Encode()
	require.Equal(t, int64(5), compilePlan(t, plan.Request{SQL: "SELECT * FROM logs LIMIT 1", Cursor: cursor}).TimeRange.Max)
	for _, request := range []plan.Request{
		{SQL: "SELECT * FROM logs LIMIT 1", Cursor: cursor[:28]},
		{SQL: "SELECT * FROM logs LIMIT 1", Cursor: "!"},
		{SQL: "SELECT * FROM logs ORDER BY _time LIMIT 1", Cursor: cursor},
		{SQL: "SELECT count(*) FROM logs LIMIT 1", Cursor: cursor},
	} {
		_, err := plan.Compile(request)
		require.True(t, apierror.HasCode(err, "invalid_cursor"), "%v: %v", request, err)
	}
}
