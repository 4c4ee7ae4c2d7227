package coordinator_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

var rewriteQueryCount = flag.Uint64("rewrite-queries", 400, "number of random statements to run with each rewrite on and off")

// rewriteGrammar has the form of stagedGrammar. Every <query> has the columns a and b of mixed kinds, the string s and the time t.
// No statement can fail, since a rewrite may skip a value that nothing uses.
var rewriteGrammar = map[string][]string{
	"<statement>": {
		"<query>",
		"SELECT typeof(a), a::TEXT, b // 2, s, t FROM (<query>) q",
		"SELECT <aggregate>, <aggregate>, <aggregate> FROM (<query>) q",
		"SELECT <value>, <aggregate>, <aggregate> FROM (<query>) q GROUP BY 1",
	},
	"<leaf>": {
		"SELECT x AS a, y AS b, name AS s, _time AS t FROM <table>",
		"SELECT x AS a, y AS b, name AS s, _time AS t FROM <table> WHERE <filter> AND <filter>",
		"SELECT y AS a, x AS b, name AS s, _time AS t FROM <table> WHERE <filter> ORDER BY _time <direction> LIMIT 5 * <digit>",
		"SELECT DISTINCT x AS a, y AS b, name AS s, date_trunc('day', _time) AS t FROM <table> WHERE <filter>",
		"SELECT e AS a, x AS b, name AS s, _time AS t FROM <table>, unnest(items) AS e WHERE <filter>",
		"SELECT 7.0 AS a, 7 AS b, 'Ab' AS s, TIMESTAMPTZ '1970-01-01 00:00:02' AS t",
		"SELECT x AS a, '7' AS b, 'ab' AS s, _time AS t FROM <table> WHERE <filter>",
	},
	"<query>": {
		"SELECT <value> AS a, <value> AS b, s, t FROM (<query>) q",
		"SELECT * FROM (<query>) q WHERE <condition>",
		"SELECT DISTINCT <value> AS a, q.b, s, date_trunc('day', q.t) AS t FROM (<query>) q",
		"SELECT * FROM (<query>) q ORDER BY <order> LIMIT 9 * <digit> OFFSET <digit>",
		"SELECT <value> AS a, <aggregate> AS b, s, max(q.t) AS t FROM (<query>) q GROUP BY 1, 3",
		"(<query>) UNION ALL (<query>)",
		"(<query>) UNION ALL (<query>)",
		"(<query>) UNION (<query>)",
		"SELECT q.a, r.b, r.s, q.t FROM (<query>) q <join> (SELECT * FROM (<query>) LIMIT 9) r ON <match>",
		"SELECT * FROM (<query>) q WHERE <value> <in> (SELECT <value> FROM (<leaf>) q)",
		"SELECT a, <window> AS b, s, t FROM (<query>) q",
		"SELECT a, unnest('[7,7.0,\"7\"]') AS b, s, t FROM (<query>) q",
	},
	"<value>": {
		"q.a", "q.a", "q.b", "q.a // 2", "q.b % 2", "-q.a", "typeof(q.a)", "'v' || q.b", "coalesce(q.a, q.b)", "nullif(q.a, 7)", "greatest(q.a, q.b)",
		"if(<condition>, q.a, 7.0)", "1 / q.b > 0",
	},
	"<aggregate>": {
		"count(*)", "count(<value>)", "count(DISTINCT <value>)", "sum(q.a // 2)", "sum(q.b)", "min(<value>)", "max(<value>)", "any_value(q.a)", "median(q.b)",
		"count(*) FILTER (<condition>)", "arg_min(q.a, q.t)", "arg_max(q.s, q.t)", "arg_max(q.a, q.b)", "string_agg(q.s, '' ORDER BY q.t <direction>)", "list(q.a)",
	},
	"<window>": {
		"row_number() OVER (ORDER BY <order>)", "lag(q.a) OVER (PARTITION BY q.s ORDER BY q.t <direction>)", "max(q.b) OVER (PARTITION BY q.a)",
		"sum(q.b // 2) OVER (ORDER BY q.t)",
	},
	"<condition>": {
		"q.a = 7", "q.a < q.b", "q.b IS NULL", "typeof(q.a) = 'float'", "lower(q.s) LIKE '%ab%'", "contains(lower(q.s), 'i')", "q.t >= '1970-01-01 00:00:02'",
		"q.a IN ('7', 1)", "q.s != 'Ab'", "q.s != q.a", "q.b NOT IN (q.s, 1)", "'Ab' != q.a",
	},
	"<filter>": {
		"true", "x = 7", "y != 1", "_time > '1970-01-01 00:00:01'", "_time <= TIMESTAMP '1970-01-01 00:00:03'", "_time = '1970-01-01 00:00:02'",
		"lower(name) LIKE 'a_'", "lower(name) LIKE '%s%'", "contains(lower(name), 'k')", "NOT lower(name) LIKE 'i%'", "lower(name) LIKE '%σ'",
	},
	"<match>":     {"q.a = r.a", "r.b = q.a AND q.s = r.s", "q.t = r.t AND q.b < r.b", "q.a // 2 = r.b // 2", "q.s = r.a"},
	"<order>":     {"q.t <direction>", "q.t <direction>", "q.a <direction>", "q.s, q.t <direction>"},
	"<direction>": {"", "DESC"},
	"<join>":      stagedGrammar["<join>"],
	"<in>":        stagedGrammar["<in>"],
	"<table>":     stagedGrammar["<table>"],
	"<digit>":     {"1", "2", "3"},
}

// createMixedKindStorage stores events with few distinct times, and with equal values in different representations.
func createMixedKindStorage(t *testing.T) *coordinatortest.Storage {
	storage, random := coordinatortest.NewStorage(), rand.New(rand.NewPCG(1, 2))
	values := []any{int64(7), 7.0, "7", "7.0", int64(1), 1.0, int64(0), 0.0, math.Copysign(0, -1), 2.5, true, "true", "-", nil}
	// The last four change their length or have several lowercase forms.
	names := []string{"Ab", "ab", "7", "\u212a", "İ", "ſ", "ΟΔΟΣ", "οδος"}
	for _, stream := range []packmeta.Stream{logs, spans} {
		for file := range int64(2) {
			events := make([]batch.Event, 16)
			for index := range events {
				fields := map[string]any{"name": names[random.IntN(len(names))], "items": batch.Array([]string{`[]`, `[7]`, `[7.0,7]`}[random.IntN(3)])}
				for _, name := range []string{"x", "y"} {
					if stored := values[random.IntN(len(values))]; stored != nil {
						fields[name] = stored
					}
				}
				events[index] = batch.Event{Time: (2*file + random.Int64N(2)) * 1e9, Fields: fields}
			}
			storage.Commit(t, stream, events)
		}
	}
	return storage
}

func TestRewritesDoNotChangeResults(t *testing.T) {
	t.Parallel()
	cluster, changedPlanCounts := coordinatortest.NewCluster(createMixedKindStorage(t), 2, defaultConfig), map[plan.Rewrites]int{}
	for seed := range *rewriteQueryCount {
		sql := expandSymbols(rand.New(rand.NewPCG(seed, 0)), rewriteGrammar, "<statement>", 2+int(seed%3))
		request := newRequest(sql)
		if _, err := plan.Compile(request.Query); err != nil {
			// A constant of the wrong kind is refused. A stage would compute NULL from it.
			require.ErrorContains(t, err, "needs a value of kind", sql)
			continue
		}
		expected, defaultPlan := string(runQuery(t, cluster, request).Result.Rows), describePlan(t, request.Query)
		for rewrite := plan.Rewrites(1); rewrite <= plan.AllRewrites; rewrite = min(rewrite<<1, max(rewrite+1, plan.AllRewrites)) {
			if request.Query.DisabledRewrites = rewrite; describePlan(t, request.Query) != defaultPlan {
				changedPlanCounts[rewrite]++
				assert.Equal(t, expected, string(runQuery(t, cluster, request).Result.Rows), "seed %d without the rewrites %b: %s", seed, rewrite, sql)
			}
		}
	}
	for rewrite := plan.Rewrites(1); rewrite < plan.AllRewrites; rewrite <<= 1 {
		assert.Greater(t, changedPlanCounts[rewrite], 10, "statements with the rewrite %b", rewrite)
	}
}

func describePlan(t *testing.T, request plan.Request) string {
	compiled, err := plan.Compile(request)
	require.NoError(t, err, request.SQL)
	return strings.Join(compiled.Describe(), "\n")
}
