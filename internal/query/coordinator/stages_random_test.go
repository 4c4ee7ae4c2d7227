package coordinator_test

import (
	"flag"
	"math/rand/v2"
	"regexp"
	"testing"
)

var randomQueryCount = flag.Uint64("staged-queries", 150, "number of random statements to compare with DuckDB")

// stagedGrammar maps each symbol to its alternatives. Every <query> has the integer columns a and b and the string column s, and
// a result that does not depend on the order of its input.
var stagedGrammar = map[string][]string{
	"<leaf>": {
		"SELECT id % 7 AS a, duration // 60 AS b, service AS s FROM <table> WHERE id % 401 < <digit>",
		"SELECT duration % 4 AS a, id AS b, unnest(tags) AS s FROM <table> WHERE id < 4 * <digit>",
		"SELECT count(*) AS a, max(duration) AS b, service AS s FROM <table> WHERE id < 20 GROUP BY service",
		"SELECT <digit> AS a, NULL::BIGINT AS b, 's1' AS s",
		"SELECT n AS a, n % 2 AS b, 's' || n AS s FROM range(<digit>) r(n)",
	},
	"<query>": {
		"SELECT <number> AS a, <number> AS b, <string> AS s FROM (<query>) t",
		"SELECT t.b AS a, t.a AS b, s FROM (<query>) t WHERE <condition>",
		"SELECT * FROM (<query>) t WHERE <condition>",
		"SELECT a, b, s FROM (<query>) t(b, a)",
		"SELECT DISTINCT <number> AS a, b, <string> AS s FROM (<query>) t",
		"SELECT * FROM (<query>) t ORDER BY <order> LIMIT 3 * <digit> OFFSET <digit>",
		"SELECT <aggregate> AS a, <aggregate> AS b, <string> AS s FROM (<query>) t GROUP BY 3",
		"SELECT a, <aggregate> AS b, min(t.s) AS s FROM (<query>) t GROUP BY a HAVING <aggregate> > <digit>",
		"SELECT <aggregate> AS a, <aggregate> AS b, 's2' AS s FROM (<query>) t",
		"SELECT a, sum(<aggregate>) OVER (ORDER BY a <direction>) AS b, s FROM (<query>) t GROUP BY a, s",
		"(<query>) UNION ALL (<query>)",
		"(<query>) UNION (<query>)",
		"SELECT <number> AS a, u.b, coalesce(t.s, u.s) AS s FROM (<query>) t <join> (<query>) u ON <match>",
		"SELECT a, u.b, t.s FROM (<query>) t <join> (<query>) u USING (a)",
		"SELECT a, v.b, t.s FROM (<leaf>) t <join> (<leaf>) u USING (a) <join> (<leaf>) v USING (a)",
		"WITH w AS (<query>) SELECT t.a, u.b, u.s FROM w t <join> w u ON <match>",
		"WITH w AS (<query>) SELECT * FROM w t WHERE <number> >= (SELECT <aggregate> FROM w t)",
		"SELECT * FROM (<query>) t WHERE <number> <in> (SELECT <number> FROM (<query>) t)",
		"SELECT a, (SELECT <aggregate> FROM (<query>) t) AS b, s FROM (<query>) t",
		"SELECT a, <window> AS b, s FROM (<query>) t",
		"SELECT * FROM (<query>) t QUALIFY <window> <= <digit>",
		"SELECT * FROM (<query>) t QUALIFY <window> <in> (SELECT a FROM (<leaf>))",
		"SELECT a, CASE WHEN (SELECT count(*) FROM (<leaf>)) > 1 THEN <window> END AS b, s FROM (<query>) t",
		"SELECT a, unnest(range((t.b % 3)::BIGINT)) AS b, s FROM (<query>) t",
	},
	"<window>": {
		"<rank> OVER (<partition> ORDER BY t.b <direction>)",
		"<frame_aggregate> OVER (<partition>)",
		"<frame_aggregate> OVER (<partition> ORDER BY t.a <direction> RANGE <frame>)",
		"<frame_aggregate> OVER (<partition> ORDER BY <order> ROWS <frame>)",
		"<positional> OVER (<partition> ORDER BY <order>)",
		"<frame_value> OVER (<partition> ORDER BY <order> ROWS <frame>)",
	},
	"<frame>": {
		"<digit> PRECEDING", "BETWEEN <digit> PRECEDING AND <digit> FOLLOWING", "BETWEEN 1 FOLLOWING AND 3 FOLLOWING",
		"BETWEEN 3 PRECEDING AND 1 PRECEDING", "BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
	},
	"<number>": {
		"t.a", "t.b", "t.a", "t.b", "<digit>", "(t.a + t.b)", "(t.b % 3)", "coalesce(t.b, <digit>)", "nullif(t.a, <digit>)", "length(t.s)",
		"CASE WHEN <condition> THEN t.a END",
	},
	"<condition>":       {"t.a < <digit>", "t.b IS NULL", "t.a != t.b", "t.s = 's1'", "NOT (t.b > <digit>)", "(t.a = <digit> OR t.s > 's2')", "t.s LIKE 's%'"},
	"<match>":           {"t.a = u.a", "t.a = u.b AND t.s = u.s", "u.b = t.b AND <condition>", "t.a + 1 = u.a AND t.b < u.b", "(t.a = u.b OR t.b = u.a)"},
	"<aggregate>":       {"<frame_aggregate>", "<frame_aggregate>", "count(DISTINCT <number>)", "floor(median(t.b))::BIGINT", "floor(avg(t.a))::BIGINT"},
	"<frame_aggregate>": {"count(*)", "count(<number>)", "sum(<number>)", "min(<number>)", "max(<number>)", "sum(t.a) FILTER (<condition>)"},
	"<positional>":      {"row_number()", "lag(t.b)", "lead(t.a, <digit>, t.b)", "ntile(3)"},
	"<frame_value>":     {"first_value(t.b)", "last_value(t.b IGNORE NULLS)", "nth_value(t.a, 2)"},
	"<string>":          {"t.s", "t.s", "upper(t.s)", "nullif(t.s, 's1')", "(t.s || t.a)"},
	"<order>":           {"t.a <direction>, t.b <direction>, t.s", "t.s <direction>, t.b, t.a <direction>"},
	"<direction>":       {"", "DESC", "NULLS FIRST", "DESC NULLS FIRST"},
	"<partition>":       {"", "PARTITION BY t.s", "PARTITION BY t.b % 2, t.s"},
	"<rank>":            {"rank()", "dense_rank()"},
	"<join>":            {"JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"},
	"<in>":              {"IN", "NOT IN"},
	"<table>":           {"logs", "spans"},
	"<digit>":           {"0", "1", "2", "2", "3", "3"},
}

var symbolPattern = regexp.MustCompile(`<\w+>`)

// expandSymbols replaces each symbol of text by a random alternative of grammar, with at most maxDepth levels of <query>.
func expandSymbols(random *rand.Rand, grammar map[string][]string, text string, maxDepth int) string {
	return symbolPattern.ReplaceAllStringFunc(text, func(symbol string) string {
		if symbol == "<query>" && maxDepth == 0 {
			symbol = "<leaf>"
		}
		alternatives := grammar[symbol]
		return expandSymbols(random, grammar, alternatives[random.IntN(len(alternatives))], maxDepth-1)
	})
}

func TestRandomStagedQueriesEqualDuckDB(t *testing.T) {
	var queries []string
	for seed := range *randomQueryCount {
		queries = append(queries, expandSymbols(rand.New(rand.NewPCG(seed, 0)), stagedGrammar, "SELECT * FROM (<query>) ORDER BY ALL LIMIT 1000", 1+int(seed%3)))
	}
	compareWithDuckDB(t, queries)
}
