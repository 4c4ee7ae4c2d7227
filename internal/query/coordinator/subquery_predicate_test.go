package coordinator_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func assertRowsAtSearchVersion2(t *testing.T, cluster *coordinatortest.Cluster, sql, expected string) {
	t.Helper()
	request := newRequest(sql)
	request.Query.SearchVersion = search.Version2
	assert.Equal(t, expected, string(runQuery(t, cluster, request).Result.Rows), sql)
}

func TestPredicateOfASubqueryEqualsStoredZeroOrOne(t *testing.T) {
	t.Parallel()
	for _, flags := range [][2]any{{int64(0), int64(1)}, {0.0, 1.0}, {false, true}, {"0", "1"}, {"false", "true"}, {int64(0), true}} {
		cluster := createMixedCluster(t, flags[0], flags[1], int64(2))
		for condition, expected := range map[string]string{
			"x IN (SELECT id = 2 FROM logs)":                                                   `[[1],[2]]`,
			"x NOT IN (SELECT id > 0 FROM logs)":                                               `[[1],[3]]`,
			"EXISTS (SELECT 1 FROM logs b WHERE (b.id = 2) = a.x)":                             `[[1],[2]]`,
			"NOT EXISTS (SELECT 1 FROM logs b WHERE (b.id = 2) = a.x)":                         `[[3]]`,
			"x = (SELECT max(id) > 2 FROM logs)":                                               `[[2]]`,
			"(SELECT max(id) < 2 FROM logs) = x":                                               `[[1]]`,
			"x = ((SELECT max(id) FROM logs) > 2)":                                             `[[2]]`,
			"x = (NOT (SELECT max(id) > 2 FROM logs))":                                         `[[1]]`,
			"id = 2 AND 1 IN (SELECT id = 2 FROM logs)":                                        `[[2]]`,
			"id = 2 AND 1 = (SELECT max(id) > 2 FROM logs)":                                    `[[2]]`,
			"1 IN (id = 2, id = 3)":                                                            `[[2],[3]]`,
			"nullif(id = 2, x) IS NULL":                                                        `[[1],[2]]`,
			"nullif(x, id = 2) IS NULL":                                                        `[[1],[2]]`,
			"nullif(x, id > 5) = 1":                                                            `[[2]]`,
			"nullif(x, id > 0) IN (0, 1)":                                                      `[[1]]`,
			"nullif(x, id > 5) = 2":                                                            `[[3]]`,
			"id IN (SELECT id FROM (SELECT id, nullif(x, id > 5) AS y FROM logs) WHERE y = 1)": `[[2]]`,
		} {
			assertRowsAtSearchVersion2(t, cluster, "SELECT id FROM logs a WHERE "+condition+" ORDER BY 1", expected)
		}
		assertRowsAtSearchVersion2(t, cluster, "SELECT nullif(id = 2, x), nullif(x, id = 2) FROM logs WHERE id = 3", `[[false,2]]`)
		assertRowsAtSearchVersion2(t, cluster, "SELECT nullif(id = 2, x), count(*) FROM logs GROUP BY nullif(id = 2, x) ORDER BY 1", `[[false,1],[null,2]]`)
		assertRowsAtSearchVersion2(t, cluster, "SELECT id = 2 AS p, nullif(id = 2, x) FROM logs GROUP BY p, x, id ORDER BY id", `[[false,null],[true,null],[false,false]]`)
	}
}

func TestStoredBooleanOfASubqueryEqualsNoStoredNumber(t *testing.T) {
	t.Parallel()
	assertRowsAtSearchVersion2(t, createMixedCluster(t, true), "SELECT id = x, id IN (SELECT x FROM logs) FROM logs", `[[null,null]]`)
}

func TestSubqueryOfManyPredicatesFitsTheLimits(t *testing.T) {
	t.Parallel()
	storage := coordinatortest.NewStorage()
	storage.Commit(t, logs, slices.Repeat([]batch.Event{{Fields: map[string]any{"x": int64(1)}}}, plan.MaxResultRows))
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	assertRowsAtSearchVersion2(t, cluster, "SELECT count(*) FROM logs WHERE x IN (SELECT x > 0 FROM logs)", fmt.Sprintf("[[%d]]", plan.MaxResultRows))
}
