package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// createStateCluster stores the states b, c and a of one job.
func createStateCluster(t *testing.T) *coordinatortest.Cluster {
	var events []batch.Event
	for index, state := range []string{"b", "c", "a"} {
		events = append(events, batch.Event{Time: int64(index+1) * 1e9, Fields: map[string]any{"job": "j", "state": state, "tags": batch.Array(`[1]`)}})
	}
	storage := coordinatortest.NewStorage()
	storage.Commit(t, logs, events)
	storage.Commit(t, spans, []batch.Event{{Time: 1e9, Fields: map[string]any{"job": "j"}}})
	return coordinatortest.NewCluster(storage, 1, defaultConfig)
}

func TestOrderedAggregatesOverStagesAreOldestFirst(t *testing.T) {
	cluster := createStateCluster(t)
	for sql, expected := range map[string]string{
		"SELECT string_agg(l.state, '') FROM logs l JOIN spans USING (job)":                                 "bca",
		"SELECT string_agg(l.state, '') FROM spans JOIN logs l USING (job)":                                 "bca",
		"SELECT string_agg(state, '') FROM logs, unnest(tags)":                                              "bca",
		"SELECT string_agg(state, '') FROM (SELECT state FROM logs UNION ALL SELECT state FROM spans)":      "bca",
		"SELECT string_agg(state, '') FROM (SELECT * FROM logs ORDER BY job)":                               "bca",
		"SELECT string_agg(state, '') FROM (SELECT * FROM logs ORDER BY _time DESC), unnest(tags)":          "acb",
		"SELECT string_agg(state, '') FROM (SELECT * FROM logs LIMIT 2)":                                    "ac",
		"SELECT string_agg(state, '') FROM (SELECT state FROM logs, unnest(tags) LIMIT 2)":                  "ac",
		"SELECT any_value(state) FROM (SELECT * FROM logs ORDER BY state DESC)":                             "c",
		"SELECT DISTINCT first_value(l.state) OVER (PARTITION BY job) FROM logs l JOIN spans s USING (job)": "b",
	} {
		assert.JSONEq(t, `[["`+expected+`"]]`, string(runQuery(t, cluster, newRequest(sql)).Result.Rows), sql)
	}
}

func TestResultInheritsCursorOrderOfSubquery(t *testing.T) {
	cluster, request := createStateCluster(t), newRequest("WITH x AS (SELECT * FROM logs ORDER BY _time) SELECT state FROM x LIMIT 2")
	page := runQuery(t, cluster, request).Result
	require.JSONEq(t, `[["b"],["c"]]`, string(page.Rows))
	request.Query.Cursor = page.NextCursor
	require.JSONEq(t, `[["a"]]`, string(runQuery(t, cluster, request).Result.Rows))
}

func TestAliasDoesNotHideJoinedField(t *testing.T) {
	const source = " FROM logs l JOIN spans s USING (id) "
	for _, sql := range []string{
		"SELECT l.status // 100 AS status" + source + "WHERE status >= 500",
		"SELECT l.status, l.code AS status" + source + "WHERE status >= 500",
		"SELECT l.status // 100 AS status, status + 1" + source,
		"SELECT l.status // 100 AS status" + source + "GROUP BY status",
		"SELECT l.status // 100 AS status" + source + "GROUP BY l.status HAVING status >= 500",
	} {
		_, err := plan.Compile(plan.Request{SQL: sql})
		assert.ErrorContains(t, err, "ambiguous", sql)
	}
	compareWithDuckDB(t, []string{
		"SELECT l.id // 10 AS bucket, count(*)" + source + "WHERE bucket < 3 GROUP BY bucket HAVING bucket > 0 ORDER BY bucket",
		"SELECT upper(l.service) AS service, count(*)" + source + "GROUP BY l.service ORDER BY service",
	})
}

func TestEqualSubqueriesAndUnionTypesEqualDuckDB(t *testing.T) {
	compareWithDuckDB(t, []string{
		"SELECT id > (SELECT avg(id) FROM logs), count(*) FROM logs GROUP BY id > (SELECT avg(id) FROM logs) ORDER BY 1",
		"SELECT id IN (SELECT id FROM spans WHERE id < 9), count(*) FROM logs GROUP BY id IN (SELECT id FROM spans WHERE id < 9) ORDER BY 1",
		"WITH c AS (SELECT 1 AS n) SELECT (SELECT n FROM c), m FROM (WITH c AS (SELECT 2 AS n) SELECT (SELECT n FROM c) AS m)",
		"SELECT count(*) FROM (SELECT NULL AS t UNION ALL SELECT _time FROM logs) WHERE t > '1960-01-01'",
	})
}
