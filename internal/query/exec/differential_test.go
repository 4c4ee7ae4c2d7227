package exec_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	osexec "os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

var nonFinitePattern = regexp.MustCompile(`([\[,])-?(NaN|Infinity)\b`)

// runDuckDB returns the JSON rows of each query, or an empty string where DuckDB reports an error.
func runDuckDB(t *testing.T, events []batch.Event, queries []string, columns [][]string) []string {
	var lines []byte
	for _, event := range events {
		row := maps.Clone(event.Fields)
		row["_time"] = value.NewTime(event.Time).String()
		line, err := json.Marshal(row)
		require.NoError(t, err)
		lines = append(append(lines, line...), '\n')
	}
	path := filepath.Join(t.TempDir(), "events.ndjson")
	require.NoError(t, os.WriteFile(path, lines, 0o600))
	// With statistics, DuckDB's substring of a value depends on whether the other values of the column are ASCII.
	script := fmt.Sprintf(".bail off\nSET threads = 1; SET disabled_optimizers = 'statistics_propagation'; CREATE TABLE logs AS FROM read_json('%s', columns = %s);\n", path, duckDBColumns)
	for index, query := range queries {
		query = strings.ReplaceAll(query, "now()", "TIMESTAMP '2027-01-08 05:00:00'")
		script += fmt.Sprintf(".print ====\nSELECT '[' || coalesce(string_agg(json_array(%s), ','), '') || ']' FROM (%s);\n", strings.Join(columns[index], ", "), query)
	}
	command := osexec.CommandContext(t.Context(), "duckdb", "-no-init", "-list", "-noheader")
	command.Stdin = strings.NewReader(script)
	// The exit status is not zero if any query failed.
	output, err := command.Output()
	results := strings.Split(nonFinitePattern.ReplaceAllString(string(output), "${1}null"), "====\n")[1:]
	require.Len(t, results, len(queries), "duckdb: %v", err)
	return results
}

// isSameCell compares integers exactly, floats to 9 digits, and timestamps in either text form.
func isSameCell(expected, actual any) bool {
	switch actual := actual.(type) {
	case json.Number:
		expected, _ := expected.(json.Number)
		a, err := expected.Float64()
		b, _ := actual.Float64()
		return expected == actual || err == nil && strings.ContainsAny(string(expected+actual), ".e") && math.Abs(a-b) <= 1e-9*max(1, math.Abs(a))
	case string:
		if parsed, err := time.Parse(time.RFC3339Nano, actual); err == nil && expected != actual {
			return expected == value.NewTime(parsed.UnixNano()).String()
		}
	}
	return fmt.Sprintf("%#v", expected) == fmt.Sprintf("%#v", actual)
}

// findDifference describes the first difference between two results, or returns an empty string.
func findDifference(t *testing.T, expectedText, actualText []byte) string {
	expected, actual := decodeRows(t, expectedText), decodeRows(t, actualText)
	for index := range min(len(expected), len(actual)) {
		if !slices.EqualFunc(expected[index], actual[index], isSameCell) {
			return fmt.Sprintf("row %d: expected %q, actual %q", index, expected[index], actual[index])
		}
	}
	if len(expected) != len(actual) {
		return fmt.Sprintf("expected %d rows, actual %d", len(expected), len(actual))
	}
	return ""
}

func runSeeds(t *testing.T, test func(t *testing.T, random *rand.Rand), regressionSeeds ...uint64) {
	seeds := slices.Clone(regressionSeeds)
	for offset := range *seedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// compareWithDuckDB runs each query in a random way, and returns the number that DuckDB could answer.
func compareWithDuckDB(t *testing.T, random *rand.Rand, events []batch.Event, queries []string, columns [][]string) (comparedCount int) {
	if _, err := osexec.LookPath("duckdb"); err != nil {
		t.Skip("the duckdb program is not on PATH")
	}
	files := splitIntoFiles(t, random, events, 5)
	if len(files) > 2 {
		files = append(files[2:], mergeFiles(t, files[:2]...))
	}
	for index, expected := range runDuckDB(t, events, queries, columns) {
		if expected == "" {
			continue
		}
		comparedCount++
		result, _, err := drawExecution(random).run(t, plan.Request{SQL: queries[index]}, files)
		if err != nil {
			t.Errorf("%s\n%v", queries[index], err)
		} else if difference := findDifference(t, []byte(expected), result.Rows); difference != "" {
			t.Errorf("%s\n%s", queries[index], difference)
		}
	}
	t.Logf("compared %d queries", comparedCount)
	return comparedCount
}

func TestResultsEqualDuckDB(t *testing.T) {
	// This seed has a substring that starts before its string.
	const substringSeed = 20
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		g := generator{Rand: random}
		queries, columns := make([]string, 300), make([][]string, 300)
		for index := range queries {
			queries[index], columns[index] = g.generateQuery()
		}
		events := g.generateEvents(1200)
		require.Greater(t, compareWithDuckDB(t, random, events, queries, columns), len(queries)*9/10, "DuckDB rejected too many queries")

		g.addBindingFields(events)
		queries = g.generateBindingQueries()
		columns = slices.Repeat([][]string{{"a", "b", "c"}}, len(queries))
		require.Greater(t, compareWithDuckDB(t, random, events, queries, columns), len(queries)*9/10, "DuckDB rejected too many queries")
	}, substringSeed)
}

// These inputs are large enough for samples to be compacted, for rows to be selected by rank, and for batches to be spilled at the default limits.
func TestLargeResultsEqualDuckDB(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		g := generator{Rand: random}
		var queries []string
		for range 4 {
			for _, template := range []string{
				"SELECT <k> AS a, quantile_disc(<k>, <q>) AS b FROM logs GROUP BY 1 ORDER BY 1 LIMIT 50",
				"SELECT quantile_disc(<k>, <q>) AS a, quantile_cont(<m>, <q>) FILTER (WHERE <b>) AS b FROM logs",
				"SELECT <k> AS a, count(DISTINCT <k>) AS b FROM logs GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50",
				"SELECT count(DISTINCT <k>) AS a, sum(DISTINCT <m>) AS b FROM logs",
				"SELECT count(*) AS a, <A> AS b FROM logs GROUP BY id // 2, <s> IS NULL ORDER BY 1 DESC, 2 LIMIT 50",
				"SELECT <k> AS a, <k> AS b FROM logs ORDER BY 1 <d>, 2 <d> LIMIT <z> OFFSET <z>",
			} {
				queries = append(queries, g.expand(template, 1))
			}
		}
		columns := slices.Repeat([][]string{{"a", "b"}}, len(queries))
		require.Greater(t, compareWithDuckDB(t, random, g.generateEvents(20_000), queries, columns), len(queries)*3/4, "DuckDB rejected too many queries")
	})
}

// The values include infinities, NaN, both zeros, neighbouring doubles and the limits of both number types.
func TestExtremeValuesEqualDuckDB(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		g := generator{Rand: random}
		events := g.generateEvents(pick(g, 30, 300, 6000))
		for _, event := range events[len(events)/5:] {
			event.Fields["extreme"] = pick(g, 0, 1e308, -1e308, 1e200, 5e-324, 0x1p53, 0x1p63, -0x1p63, 1, 1+0x1p-52, 1+0x1p-51, 0.1)
			event.Fields["wide"] = pick[int64](g, math.MaxInt64, math.MinInt64, math.MaxInt64-1, 1<<53+1, 1<<53, 0, -1)
		}
		var queries []string
		for _, template := range slices.Repeat([]string{
			"SELECT <e> AS a, count(*) AS b FROM logs GROUP BY 1, id % 7 ORDER BY 1 <d>, 2 LIMIT 50",
			"SELECT DISTINCT <e> AS a, level AS b FROM logs ORDER BY 1 <d>, 2 LIMIT <z>",
			"SELECT id AS a, <e> AS b FROM logs ORDER BY 2 <d>, 1 LIMIT <z>",
			"SELECT min(<e>) AS a, isnan(max(<e>)) AS b FROM logs GROUP BY level ORDER BY level",
			"SELECT count(DISTINCT <e>) AS a, quantile_disc(<e>, <q>) AS b FROM logs GROUP BY level ORDER BY level",
			"SELECT median(_time) AS a, quantile_cont(<e>, <q>) AS b FROM logs GROUP BY level ORDER BY level",
			"SELECT extreme AS a, var_pop(extreme) AS b FROM logs GROUP BY 1 ORDER BY 1",
			"SELECT sum(wide) AS a, sum((<b>)::INT) AS b FROM logs GROUP BY id % 50 ORDER BY id % 50",
			"SELECT count(*) FILTER (WHERE extreme / small <c> ratio / small) AS a, count(*) FILTER (WHERE (<e>)::DOUBLE <c> <n>) AS b FROM logs",
		}, 3) {
			queries = append(queries, g.expand(template, 1))
		}
		columns := slices.Repeat([][]string{{"a", "b"}}, len(queries))
		require.Equal(t, len(queries), compareWithDuckDB(t, random, events, queries, columns), "DuckDB rejected a query")
	})
}

// The result may not depend on how events are split into files, on compaction, on partial results or on indexes.
func TestResultsAreIndependentOfLayout(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		g := generator{Rand: random, hasMixedKinds: true}
		events := g.generateEvents(1200)
		whole, few, many := splitIntoFiles(t, random, events, 1), splitIntoFiles(t, random, events, 4), splitIntoFiles(t, random, events, 30)
		var merged []*testFile
		for files := range slices.Chunk(many, 3) {
			merged = append(merged, mergeFiles(t, files...))
		}
		layouts := [][]*testFile{few, many, merged, {mergeFiles(t, many...)}}
		for index := range 150 {
			request := plan.Request{}
			switch request.SQL, _ = g.generateQuery(); index % 10 {
			case 0:
				request.SQL = g.expand("SELECT * FROM logs WHERE <B>"+pick(g, "", " ORDER BY _time", " ORDER BY level", " ORDER BY mixed DESC")+" LIMIT 30", 2)
			case 1:
				request.SQL = g.expand("DESCRIBE logs WHERE <B>", 1)
			case 2:
				request.Start, request.End = new(events[g.IntN(600)].Time), new(events[600+g.IntN(600)].Time)
			}
			expected, _, err := execution{options: exec.Options{DisableIndexes: true}}.run(t, request, whole)
			require.NoError(t, err, request.SQL)
			for layout, files := range layouts {
				actual, _, err := drawExecution(random).run(t, request, files)
				require.NoError(t, err, request.SQL)
				if string(expected.Rows) != string(actual.Rows) {
					require.Empty(t, findDifference(t, expected.Rows, actual.Rows), "layout %d: %s", layout, request.SQL)
				}
			}
		}
	})
}
