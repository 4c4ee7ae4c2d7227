package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// createMixedCluster stores each of contents in a file of its own, as the field x beside its 1-based index as id.
func createMixedCluster(t *testing.T, contents ...any) *coordinatortest.Cluster {
	storage := coordinatortest.NewStorage()
	for index, content := range contents {
		storage.Commit(t, logs, []batch.Event{{Time: int64(index), Fields: map[string]any{"id": int64(index + 1), "x": content}}})
	}
	return coordinatortest.NewCluster(storage, 3, defaultConfig)
}

func TestNumericTextIsANumberAcrossStages(t *testing.T) {
	t.Parallel()
	cluster := createMixedCluster(t, "2", "02", int64(2), "10", "-")
	for sql, expected := range map[string]string{
		"SELECT a.id, b.id FROM logs a JOIN logs b ON a.x = b.id ORDER BY 1":                                   `[[1,2],[2,2],[3,2]]`,
		"SELECT a.id, b.id FROM logs a JOIN logs b ON a.x = b.x AND a.id < b.id ORDER BY 1":                    `[[1,3],[2,3]]`,
		"SELECT id FROM logs WHERE x IN (SELECT id * 5 FROM logs)":                                             `[[4]]`,
		"SELECT id FROM logs WHERE id IN (SELECT x FROM logs)":                                                 `[[2]]`,
		"SELECT id FROM logs WHERE id * 3 > (SELECT max(x) FROM logs) ORDER BY id":                             `[[4],[5]]`,
		"SELECT sum(x) OVER (), avg(x) OVER (), min(x) OVER (), max(x) OVER () FROM logs LIMIT 1":              `[[16,4.0,2,"10"]]`,
		"SELECT id, row_number() OVER (ORDER BY x DESC) FROM logs ORDER BY id":                                 `[[1,2],[2,3],[3,4],[4,1],[5,5]]`,
		"SELECT count(*) OVER (ORDER BY x RANGE BETWEEN 1 PRECEDING AND 0 FOLLOWING) FROM logs WHERE x != '-'": `[[3],[3],[3],[1]]`,
		"SELECT lag(id, x) OVER (ORDER BY id) FROM logs WHERE id IN (1, 2, 4) ORDER BY id":                     `[[null],[null],[null]]`,
	} {
		require.Equal(t, expected, string(runQuery(t, cluster, newRequest(sql)).Result.Rows), sql)
	}
}

func TestSkippedValuesAreCountedInEveryStageAndFromTheCache(t *testing.T) {
	t.Parallel()
	cluster := createMixedCluster(t, int64(5), "-", "100", "-")
	for sql, expected := range map[string]string{
		"SELECT max(x) FROM logs":                                              "max(x) skipped 2 values that are not numbers",
		"SELECT id FROM logs WHERE x > (SELECT avg(x) FROM logs)":              "avg(x) skipped 2 values that are not numbers",
		"SELECT sum(x) FROM (SELECT x FROM logs UNION ALL SELECT x FROM logs)": "sum skipped 4 values that are not numbers",
		"SELECT sum(x) OVER (ORDER BY id), count(x) OVER () FROM logs":         "the window function sum skipped 2 values that are not numbers",
	} {
		require.Equal(t, []string{expected}, runQuery(t, cluster, newRequest(sql)).Result.Warnings, sql)
		repeated := runQuery(t, cluster, newRequest(sql))
		require.Equal(t, []string{expected}, repeated.Result.Warnings, sql)
		require.Positive(t, repeated.Stats.FilesCached, sql)
	}
}
