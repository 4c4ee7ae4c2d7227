package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestNamesInJoinsAndSubqueriesEqualDuckDB(t *testing.T) {
	const left, right = "(SELECT duration, id FROM logs WHERE id < 9)", "(SELECT service, id FROM spans WHERE id BETWEEN 4 AND 12)"
	compareWithDuckDB(t, []string{
		"SELECT l.id FROM logs l JOIN (SELECT -id AS id FROM spans) s ON l.id = -s.id ORDER BY id LIMIT 3",
		"SELECT * FROM " + left + " l FULL JOIN " + right + " s USING (id) ORDER BY 2",
		"SELECT * FROM " + left + " l JOIN " + right + " s USING (id) JOIN (SELECT trace_id, id FROM logs) t USING (id) ORDER BY 2",
		"SELECT l.service, count(*) AS n FROM logs l JOIN spans s USING (id) GROUP BY 1 HAVING n > 1 ORDER BY service",
		"SELECT source FROM (SELECT 'logs' AS source FROM logs) GROUP BY ALL",
		"SELECT upper(source), count(*) FROM (SELECT 'logs' AS source FROM logs WHERE id < 0) GROUP BY ALL",
	})
}

func TestOrderedAggregatesFollowSubqueryOrder(t *testing.T) {
	compareWithDuckDB(t, []string{
		"SELECT service, first(trace_id), last(trace_id) FROM (SELECT * FROM logs ORDER BY _time DESC) GROUP BY 1 ORDER BY 1",
		"SELECT list(id) FROM (SELECT id FROM logs WHERE id < 9 ORDER BY id DESC)",
		"SELECT string_agg(part, '/') FROM (SELECT unnest(string_split('var/log/app', '/')) AS part)",
	})
}

func TestAmbiguousAndCorrelatedSourcesAreRefused(t *testing.T) {
	for sql, message := range map[string]string{
		"WITH j AS (SELECT * FROM logs JOIN spans USING (trace_id)) SELECT count(*) FROM j WHERE status = 500": "ambiguous",
		"SELECT 1 FROM logs l JOIN spans s ON l.a = s.a JOIN events USING (b)":                                 "ambiguous",
		"SELECT 1 FROM range(2), logs RIGHT JOIN spans USING (trace_id)":                                       "after a comma",
		"SELECT n FROM logs l, LATERAL (SELECT count(*) AS n FROM spans WHERE trace_id = l.trace_id)":          "LATERAL",
		"SELECT n FROM logs l, (SELECT count(*) AS n FROM spans WHERE trace_id = l.trace_id)":                  "cannot refer to the rows of l",
	} {
		_, err := plan.Compile(plan.Request{SQL: sql})
		assert.ErrorContains(t, err, message, sql)
	}
}

func TestUnnestedElementsHaveNamesAndMembers(t *testing.T) {
	storage := coordinatortest.NewStorage()
	storage.Commit(t, spans, []batch.Event{{Time: 1e9, Fields: map[string]any{"events": batch.Array(`[{"name":"retry"}]`), "tags": batch.Array(`["retry"]`), "job.kind": "retry"}}})
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	for _, sql := range []string{
		"SELECT e.name FROM spans, unnest(events) AS u(e) GROUP BY u.e.name",
		"SELECT e.name FROM (SELECT *, unnest(events) AS e FROM spans)",
		"SELECT tag FROM spans, unnest(tags) AS tag",
		"SELECT job.kind FROM (SELECT *, 1 AS job FROM spans)",
	} {
		assert.JSONEq(t, `[["retry"]]`, string(runQuery(t, cluster, newRequest(sql)).Result.Rows), sql)
	}
}
