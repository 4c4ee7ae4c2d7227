package exec_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
)

// The row group is large enough for several pages and for block filters, which the differential tests do not reach.
func TestPushedDownFiltersMatchEvaluatedOnes(t *testing.T) {
	t.Parallel()
	fresh := writeFile(t, generateEvents(45_000, func(index int) fields {
		row := fields{"trace_id": fmt.Sprintf("%032x", uint64(index/3)*0x9e3779b97f4a7c15), "level": []string{"info", "error", ""}[index%3]}
		row["line"] = fmt.Sprintf("Request %d came from 10.1.%d.%d", index/2, index/2%7, index/2%5)
		switch index {
		case 20_001:
			row["line"] = "né from １０.1.2.3"
		case 30_001:
			row["line"] = `came%20from%2010%2E1.2.3`
		}
		if index%5 != 0 {
			row["message"] = fmt.Sprintf("order %d of Account a%d is done", index*7%20_000, index%20_000)
		} else if index%1000 == 0 {
			row["message"] = index
		}
		if index%3 == 1 {
			row["user"], row["duration"] = index%1000, float64(index%77)/4
		}
		return row
	}))
	traceID := fmt.Sprintf("'%032x'", uint64(0x9e3779b97f4a7c15))
	for _, file := range []*testFile{fresh, mergeFiles(t, fresh)} {
		countRows := func(predicate string) string {
			result, _, err := execution{}.run(t, plan.Request{SQL: "SELECT count(*), min(_time) FROM logs WHERE " + predicate}, []*testFile{file})
			require.NoError(t, err)
			return string(result.Rows)
		}
		require.Equal(t, countRows("message || ' ' LIKE '% a41 %' OR level || '' = 'error'"), countRows("search('A41 OR error')"))
		require.Equal(t, countRows("user < 500 AND message || ' ' LIKE '% a43 %'"), countRows("user < 500 AND search('A43')"))
		require.Equal(t, countRows("has_token(line || '', 'FROM 10.1.2.3')"), countRows("has_token(line, 'FROM 10.1.2.3')"))
		require.Equal(t, countRows("has_token(line || '', 'from 10.1.2.3')"), countRows(`search('"from 10.1.2.3"')`))
		require.Equal(t, countRows("strpos(trace_id, 'a0') > 0"), countRows("trace_id LIKE '%a0%'"), "an occurrence across two strings is no match")
		for _, filter := range []string{"true", "level = 'error'", "user = 10"} {
			require.Equal(t, countRows(filter+" AND length(line || '') IN (16, 31)"), countRows(filter+" AND length(line) IN (16, 31)"), filter)
			require.Equal(t, countRows(filter+" AND message || '' IS NULL"), countRows(filter+" AND message IS NULL"), filter)
			require.Equal(t, countRows(filter+" AND message || '' IS NOT NULL"), countRows(filter+" AND message IS NOT NULL"), filter)
		}
		for _, sql := range []string{
			"SELECT * FROM logs WHERE trace_id = " + traceID,
			"SELECT trace_id, message FROM logs WHERE trace_id IN ('absent', " + traceID + ")",
			"SELECT * FROM logs WHERE has_token(message, 'account A19001')",
			"SELECT message FROM logs WHERE has_token(message, 'a41') AND message LIKE '% is %'",
			"SELECT count(*), sum(user) FROM logs WHERE level = 'error' AND message ILIKE '%1 OF acc%'",
			"SELECT level, count(*) FROM logs WHERE level IN ('', 'info') AND regexp_matches(message, 'a1[0-9]+2 is') GROUP BY 1",
			"SELECT count(*) FROM logs WHERE level = '' AND _time >= '2027-01-08 05:00:00'",
			"SELECT user % 7, sum(duration), count(message) FROM logs WHERE user IS NOT NULL AND level IS NOT NULL GROUP BY 1",
			"SELECT count(*) FROM logs WHERE line LIKE '%Request%' AND message LIKE '%done%' AND trace_id LIKE '%a0%'",
			"SELECT count(*), min(message) FROM logs WHERE message IS NOT NULL AND duration IS NOT NULL",
		} {
			expected, expectedStats, err := execution{options: exec.Options{DisableIndexes: true}}.run(t, plan.Request{SQL: sql}, []*testFile{file})
			require.NoError(t, err, sql)
			require.Positive(t, expectedStats.RowsMatched, sql)
			actual, _, err := execution{}.run(t, plan.Request{SQL: sql}, []*testFile{file})
			require.NoError(t, err, sql)
			require.Equal(t, string(expected.Rows), string(actual.Rows), sql)
		}
	}
}

// filteredFile is an scan.FilterCache that asks for a filter at the first search.
type filteredFile struct {
	*testFile
	filters map[segment.Range]bloom.Filter
}

func (f filteredFile) GetFilter(chunk segment.Range) bloom.Filter         { return f.filters[chunk] }
func (f filteredFile) RecordMiss(segment.Range)                           {}
func (f filteredFile) HasMissed(segment.Range) bool                       { return true }
func (f filteredFile) PutFilter(chunk segment.Range, filter bloom.Filter) { f.filters[chunk] = filter }

func TestChunkFiltersExcludeOnlyAbsentTokens(t *testing.T) {
	t.Parallel()
	const eventCount = 3000
	file := filteredFile{filters: map[segment.Range]bloom.Filter{}, testFile: writeFile(t, generateEvents(eventCount, func(index int) fields {
		return fields{"trace_id": fmt.Sprintf("%032x", index/3), "message": fmt.Sprintf("Größe of Account a%d", index), "level": "info"}
	}))}
	scan := func(predicate string) queryresult.ScanStats {
		compiled, err := plan.Compile(plan.Request{SQL: "SELECT count(*) FROM logs WHERE " + predicate})
		require.NoError(t, err)
		executor := exec.NewExecutor(compiled, exec.Options{})
		defer executor.Close()
		require.NoError(t, executor.ScanFile(t.Context(), file.footer, file))
		return executor.GetStats()
	}
	for _, predicate := range []string{"trace_id = 'absent'", "has_token(message, 'absent')", "search('absent')"} {
		require.Positive(t, scan(predicate).BytesRead, predicate)
		require.Zero(t, scan(predicate).BytesRead, predicate)
	}
	for predicate, expected := range map[string]int64{
		"has_token(message, 'GRÖßE')":                   eventCount,
		"NOT has_token(message, 'absent')":              eventCount,
		"message LIKE '%ccoun%'":                        eventCount,
		"level IN ('absent', 'info')":                   eventCount,
		"trace_id = 'absent' OR search('absent OR a7')": 1,
	} {
		require.Equal(t, expected, scan(predicate).RowsMatched, predicate)
	}
	for index := 0; index < eventCount; index += 37 {
		require.EqualValues(t, 3, scan(fmt.Sprintf("trace_id = '%032x'", index/3)).RowsMatched)
		require.EqualValues(t, 1, scan(fmt.Sprintf("search('A%d')", index)).RowsMatched)
	}
}
