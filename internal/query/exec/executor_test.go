package exec_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

func compilePlan(t testing.TB, sql string) *plan.Plan {
	p, err := plan.Compile(plan.Request{SQL: sql})
	require.NoError(t, err)
	return p
}

// Pages must join to the whole result although timestamps repeat, events are identical, and files change between pages.
func TestCursorNeitherLosesNorRepeats(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		events := make([]batch.Event, 300)
		for index := range events {
			events[index] = batch.Event{Time: baseTime + random.Int64N(4)*100, Fields: fields{"n": random.IntN(2) * random.IntN(30)}}
		}
		layouts := [][]*testFile{splitIntoFiles(t, random, events, 7), {mergeFiles(t, splitIntoFiles(t, random, events, 3)...)}}
		for _, query := range []string{"* FROM logs ORDER BY _time DESC", "* FROM logs ORDER BY _time", "n FROM logs", "DISTINCT * FROM logs", "* FROM logs ORDER BY _time, n DESC"} {
			expected := decodeRows(t, []byte(queryRows(t, "SELECT "+query+" OFFSET 2", layouts[0]...)))
			var actual [][]any
			for request := (plan.Request{}); request.SQL == "" || request.Cursor != ""; {
				request.SQL = fmt.Sprintf("SELECT %s LIMIT %d OFFSET 2", query, 1+random.IntN(25))
				page, _, err := execution{usesPartials: random.IntN(2) == 0}.run(t, request, layouts[random.IntN(2)])
				require.NoError(t, err)
				actual, request.Cursor = append(actual, decodeRows(t, page.Rows)...), page.NextCursor
				require.LessOrEqual(t, len(actual), len(expected), query)
			}
			require.Equal(t, expected, actual, query)
		}
	})
}

func TestPruning(t *testing.T) {
	var files []*testFile
	for part := range slices.Chunk(generateEvents(20_000, func(index int) fields {
		return fields{"id": index, "message": fmt.Sprintf("order k%d was shipped", index), "trace": fmt.Sprintf("%032x", index)}
	}), 5000) {
		files = append(files, mergeFiles(t, writeFile(t, part)))
	}
	slices.Reverse(files)
	check := func(clauses string, expectedRowCount int, scanned, byTime, byStatistics, byBloom int64) {
		t.Helper()
		result, stats, err := execution{}.run(t, plan.Request{SQL: "SELECT * FROM logs " + clauses}, files)
		require.NoError(t, err)
		require.Equal(t, expectedRowCount, result.RowCount)
		require.Equal(t, []int64{scanned, byTime, byStatistics, byBloom},
			[]int64{stats.RowGroupsScanned, stats.RowGroupsPrunedByTime, stats.RowGroupsPrunedByStatistics, stats.RowGroupsPrunedByBloom})
		for _, file := range files {
			require.LessOrEqual(t, file.readCount, 3, "one read for bloom filters and two for the row group")
			file.readCount = 0
		}
	}
	check("WHERE _time < '2027-01-08 04:00:10'", 10, 1, 3, 0, 0)
	check("ORDER BY _time DESC LIMIT 100", 100, 1, 3, 0, 0)
	check("WHERE id = 7 OR id IN (8, 19999)", 3, 2, 0, 2, 0)
	check("WHERE id = '7' OR id IN ('8', '19999')", 3, 2, 0, 2, 0)
	check("WHERE id = 'x' OR lower(unknown) = 'a' OR unknown IS NOT NULL", 0, 0, 0, 4, 0)
	check("WHERE has_token(message, 'K77')", 1, 1, 0, 0, 3)
	check("WHERE search('k77 shipped')", 1, 1, 0, 0, 3)
	check(fmt.Sprintf("WHERE trace = '%032x'", 77), 1, 1, 0, 0, 3)
	check("WHERE message LIKE '%der k77 w%'", 1, 1, 0, 0, 3)
	check("WHERE message LIKE '%777 was ship%'", 20, 4, 0, 0, 0)
	check("WHERE regexp_matches(message, 'k?1999[0-9] was')", 10, 4, 0, 0, 0)
}

func TestCountByBucketReadsOnlyTheFooter(t *testing.T) {
	file := writeFile(t, generateEvents(100, func(index int) fields { return fields{"id": index} }))
	require.Equal(t, `[["2027-01-08T04:00:00Z",100]]`, queryRows(t, "SELECT date_trunc('hour', _time), count(*) FROM logs GROUP BY 1", file))
	require.Zero(t, file.readCount)
}

func TestResultSizeLimit(t *testing.T) {
	events := generateEvents(plan.MaxResultRows+1, func(index int) fields { return fields{"id": index} })
	files := []*testFile{writeFile(t, events[:60_000]), writeFile(t, events[60_000:])}
	for sql, isTooLarge := range map[string]bool{
		"SELECT * FROM logs": true, "SELECT id FROM logs LIMIT 200000": true, "SELECT id FROM logs GROUP BY id": true,
		"SELECT * FROM logs WHERE id > 0": false, "SELECT id FROM logs LIMIT 100000": false, "SELECT DISTINCT id FROM logs OFFSET 1": false,
	} {
		result, _, err := execution{usesPartials: true}.run(t, plan.Request{SQL: sql}, files)
		if isTooLarge {
			require.True(t, apierror.HasCode(err, "result_too_large"), "%s: %v", sql, err)
		} else {
			require.NoError(t, err, sql)
			require.Equal(t, plan.MaxResultRows, result.RowCount, sql)
		}
	}
}

func TestMemoryLimit(t *testing.T) {
	const limit = 2 << 20
	var files []*testFile
	for part := range slices.Chunk(generateEvents(60_000, func(index int) fields { return fields{"s": fmt.Sprint("value-", index)} }), 2000) {
		files = append(files, writeFile(t, part))
	}
	budget := newBudget(limit)
	for sql, isTooLarge := range map[string]bool{
		"SELECT s FROM logs GROUP BY s LIMIT 1": true, "SELECT count(DISTINCT s) FROM logs": true, "SELECT * FROM logs": true,
		"SELECT max(repeat(s, 100000)) FROM logs": true, "SELECT approx_count_distinct(s), max(s) FROM logs": false, "SELECT * FROM logs LIMIT 100": false,
	} {
		_, _, err := execution{options: exec.Options{Budget: budget}, usesPartials: true}.run(t, plan.Request{SQL: sql}, files)
		require.Equal(t, isTooLarge, apierror.HasCode(err, "query_memory_limit"), "%s: %v", sql, err)
		require.NoError(t, budget.Reserve(limit), "Close must release everything")
		require.Error(t, budget.Reserve(1), "Close must release no more than was reserved")
		budget.Release(limit)
	}
}

// Spilled groups and samples of quantiles are not joined at once, but their memory must follow the distinct values and not the rows.
func TestMemoryIsBoundedWhenValuesRepeat(t *testing.T) {
	const rowCount, fileCount = 5000, 100
	file := writeFile(t, generateEvents(rowCount, func(index int) fields { return fields{"n": index * 7919, "s": fmt.Sprintf("%020d", index)} }))
	options := exec.WithSpillLimits(exec.Options{Budget: newBudget(4 << 20)}, 1000, 100, 256<<10)
	for sql, expected := range map[string]string{
		"SELECT count(*), max(s) FROM logs GROUP BY s ORDER BY s LIMIT 1": `[[100,"00000000000000000000"]]`,
		"SELECT count(DISTINCT s) FROM logs":                              "[[5000]]",
		"SELECT quantile_disc(n, 0.5) // 7919 FROM logs":                  "[[2499]]",
	} {
		for _, usesPartials := range []bool{false, true} {
			result, _, err := execution{options: options, usesPartials: usesPartials}.run(t, plan.Request{SQL: sql}, slices.Repeat([]*testFile{file}, fileCount))
			require.NoError(t, err, sql)
			require.Equal(t, expected, string(result.Rows), sql)
		}
	}
}

// Each operation here takes far longer than the yield interval, so it must stop with the error of Yield.
func TestYieldInterruptsLongOperations(t *testing.T) {
	errCancelled := errors.New("cancelled")
	var isCancelled bool
	options := exec.Options{Yield: func() error {
		if isCancelled {
			return errCancelled
		}
		return nil
	}}
	// Each key occurs twice, so the table does not spill and Merge looks up every key.
	file := writeFile(t, generateEvents(120_000, func(index int) fields { return fields{"s": fmt.Sprint("value-", index*7919%60_000)} }))
	p := compilePlan(t, "SELECT s, count(*) FROM logs GROUP BY s ORDER BY s")
	scanner, merger := exec.NewExecutor(p, options), exec.NewExecutor(p, options)
	require.NoError(t, scanner.ScanFile(t.Context(), file.footer, file))
	partial, err := scanner.EncodePartial()
	require.NoError(t, err)
	isCancelled = true
	require.ErrorIs(t, merger.Merge(partial), errCancelled)
	_, err = scanner.Finalize()
	require.ErrorIs(t, err, errCancelled)

	// One match of this pattern would take minutes.
	isCancelled = false
	yieldCount := 0
	options.Yield = func() error {
		if yieldCount++; yieldCount > 50 {
			return errCancelled
		}
		return nil
	}
	long := writeFile(t, numberEvents(fields{"s": strings.Repeat("ab", 2<<20)}))
	_, _, err = execution{options: options}.run(t, plan.Request{SQL: "SELECT 1 FROM logs WHERE regexp_matches(s, '([ab]?){900}[cd]')"}, []*testFile{long})
	require.ErrorIs(t, err, errCancelled)
}

func TestCorruptFileFailsTheScan(t *testing.T) {
	file := writeFile(t, generateEvents(100, func(index int) fields { return fields{"id": index} }))
	chunk := file.footer.AppendChunks(nil, 0, "id")[0]
	file.data[chunk.Range.End()-1] ^= 1
	_, _, err := execution{}.run(t, plan.Request{SQL: "SELECT sum(id) FROM logs"}, []*testFile{file})
	require.ErrorIs(t, err, segment.ErrCorrupt)
}

func TestExplain(t *testing.T) {
	p := compilePlan(t, "EXPLAIN SELECT level, count(*) n FROM logs WHERE 500 <= status AND _time >= '2027-01-08' GROUP BY 1 ORDER BY n DESC LIMIT 3")
	require.True(t, p.Explain)
	var rows [][]string
	require.NoError(t, json.Unmarshal(exec.Explain(p, queryresult.ScanStats{RowGroupsPrunedByBloom: 4}, []string{"files: 2"}).Rows, &rows))
	require.Equal(t, []string{
		"scan logs from 2027-01-08T00:00:00Z through unbounded", "filter (status >= 500)", "group by level",
		"order by count(true) descending", "order by level ascending", "limit 3 offset 0", "output level, count(true)", "files: 2",
		"row groups: 0 scanned, 0 pruned by time, 0 pruned by statistics, 4 pruned by bloom filters", "rows: 0 scanned, 0 matched; bytes read: 0",
	}, slices.Concat(rows...))
}

func TestPartialIsDecodedFromCBORWithoutCopy(t *testing.T) {
	for _, size := range []int{1, 23, 24, 255, 256, 65_535, 65_536} {
		expected := []queryresult.Partial{{}, {{}, queryresult.SharedBytes(strings.Repeat("x", size))}}
		marshaled, err := cbor.Marshal(expected)
		require.NoError(t, err)
		for _, message := range [][]byte{marshaled, slices.Concat(queryresult.AppendCBOR(nil, expected)...)} {
			var actual []queryresult.Partial
			require.NoError(t, cbor.Unmarshal(message, &actual))
			require.Equal(t, expected, actual)
			require.Same(t, &message[len(message)-size], &actual[1][1][0])
		}
	}
	require.Error(t, cbor.Unmarshal([]byte{0x61, 'x'}, new(queryresult.SharedBytes)), "a text string")
}

// A damaged partial result may be rejected or accepted, but may not cause a panic.
func FuzzMerge(f *testing.F) {
	file := writeFile(f, generator{Rand: rand.New(rand.NewPCG(1, 1)), hasMixedKinds: true}.generateEvents(10))
	plans := []*plan.Plan{
		compilePlan(f, "SELECT * FROM logs LIMIT 3"),
		compilePlan(f, `SELECT level, mixed, count(*), sum(ratio), stddev(id), arg_max(message, id), count(DISTINCT small), median(id),
			approx_quantile(ratio, 0.5), approx_count_distinct(trace) FROM logs GROUP BY ALL`),
	}
	for index, p := range plans {
		executor := exec.NewExecutor(p, exec.Options{})
		require.NoError(f, executor.ScanFile(f.Context(), file.footer, file))
		partial, err := executor.EncodePartial()
		require.NoError(f, err)
		for _, piece := range partial {
			f.Add(uint(index), []byte(piece))
			require.ErrorIs(f, exec.NewExecutor(p, exec.Options{}).Merge(queryresult.Partial{piece[:len(piece)-1]}), codec.ErrMalformedPartial)
		}
	}
	f.Fuzz(func(t *testing.T, planIndex uint, piece []byte) {
		executor := exec.NewExecutor(plans[planIndex%2], exec.Options{})
		defer executor.Close()
		err := executor.Merge(queryresult.Partial{piece})
		if err == nil {
			_, err = executor.Finalize()
		}
		require.True(t, err == nil || errors.Is(err, codec.ErrMalformedPartial), err)
	})
}

// Any text gives valid JSON or a 400 error.
func FuzzQuery(f *testing.F) {
	g := generator{Rand: rand.New(rand.NewPCG(1, 1)), hasMixedKinds: true}
	files := []*testFile{mergeFiles(f, writeFile(f, g.generateEvents(40)))}
	for range 100 {
		sql, _ := g.generateQuery()
		f.Add(sql)
	}
	f.Add(`SELECT *, typeof(mixed) FROM logs WHERE search('a:(b OR "c d") -e* f:>=1 g:=h')`)
	f.Add("DESCRIBE logs WHERE small > 1 ORDER BY count DESC LIMIT 2")
	f.Fuzz(func(t *testing.T, sql string) {
		result, _, err := execution{options: exec.Options{Budget: newBudget(64 << 20)}, usesPartials: true}.run(t, plan.Request{SQL: sql}, files)
		if err != nil {
			require.Equal(t, apierror.Invalid, apierror.From(err).Class, err)
			return
		}
		require.Len(t, decodeRows(t, result.Rows), result.RowCount)
		compilePlan(t, sql).Describe()
	})
}
