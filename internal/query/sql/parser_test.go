package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/sql"
)

func formatNode(node *sql.Node) string {
	if node.Kind != sql.Call {
		return node.Text
	}
	var arguments []string
	for _, argument := range node.Arguments {
		arguments = append(arguments, formatNode(argument))
	}
	return node.Text + "(" + strings.Join(arguments, " ") + ")"
}

func TestExpressions(t *testing.T) {
	check := func(source, expected string) {
		t.Helper()
		statement, err := sql.Parse("SELECT "+source+" FROM logs;", sql.DuckDB)
		require.NoError(t, err)
		require.Equal(t, expected, formatNode(statement.Outputs[0].Node))
	}
	check("a + b * -c - 1_000", "-(+(a *(b negate(c))) 1000)")
	check("NOT a = b AND c OR d OR e", "or(and(not(=(a b)) c) d e)")
	check("a NOT BETWEEN 1 AND 2 AND b IS NOT NULL", "and(not(and(>=(a 1) <=(a 2))) not(is null(b)))")
	check("a || b LIKE 'it''s' /* comment */ -- comment\n", "like(||(a b) it's)")
	check(`http.status <> "a""b".c`, `!=(http.status a"b.c)`)
	check("items.0.end + order.id + @timestamp + .5e1", "+(+(+(items.0.end order.id) @timestamp) .5e1)")
	check("-1::DECIMAL(4, 2)", "negate(cast(1 decimal(4,2)))")
	check("CASE a WHEN 1 THEN date END", "case(=(a 1) date )")
	check("interval + INTERVAL 5 Minutes", "+(interval to interval(5 minutes))")
	check("TIMESTAMP WITH TIME ZONE '2027-01-08'", "cast(2027-01-08 timestamptz)")
	check("a -> 'b' ->> 0 = at + c AT TIME ZONE 'UTC'", "=(json_extract_string(json_extract(a b) 0) +(at timezone(UTC c)))")
}

func TestColumnNames(t *testing.T) {
	statement, err := sql.Parse(`SELECT COUNT(*), SUM(x), "http.status", a + 1, b AS "B c", d e, f AS end, FROM logs`, sql.DuckDB)
	require.NoError(t, err)
	var names []string
	for _, output := range statement.Outputs {
		names = append(names, output.Name)
	}
	require.Equal(t, []string{"count_star()", "sum(x)", "http.status", "a + 1", "B c", "e", "end"}, names)
}

func TestDepthIsBounded(t *testing.T) {
	for _, prefix := range []string{"(", "NOT ", "- ", "+ ", "1 + ", "f(", "CASE WHEN ", "INTERVAL (", "x::INT + ", "count(*) FILTER (", "1 IN (", "(SELECT ", "1 FROM (SELECT ", "f() OVER (ORDER BY "} {
		_, err := sql.Parse("SELECT "+strings.Repeat(prefix, 50_000)+"1 FROM logs", sql.DuckDB)
		require.ErrorContains(t, err, "nested deeper", prefix)
	}
	_, err := sql.Parse("SELECT "+strings.Repeat("a OR ", 50_000)+"1 FROM logs", sql.DuckDB)
	require.NoError(t, err, "a chain of OR is flat")
	_, err = sql.Parse(strings.Repeat(" ", sql.MaxLength+1), sql.DuckDB)
	require.ErrorContains(t, err, "the limit is 1048576")
}

func FuzzParse(f *testing.F) {
	f.Add(`EXPLAIN SELECT DISTINCT a.b c, count(DISTINCT "d") FILTER (WHERE e IS NULL) FROM logs WHERE f NOT IN (1, .2e3) OR g ILIKE 'h' ESCAPE '!'
		GROUP BY 1 HAVING CASE WHEN i THEN j::DECIMAL(3,1) END ORDER BY now() - INTERVAL '1' DAY DESC NULLS FIRST LIMIT 1 OFFSET 2;`)
	f.Add("DESCRIBE spans WHERE substring(a FROM 1 FOR 2) ~ 'b' /* c */ -- d")
	f.Fuzz(func(t *testing.T, source string) {
		if _, err := sql.Parse(source, sql.PostgreSQL); err != nil {
			var mistake *sql.Error
			require.ErrorAs(t, err, &mistake)
			require.True(t, mistake.Offset >= 0 && mistake.Offset <= len(source), "offset %d", mistake.Offset)
		}
	})
}
