package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestEventIsTheObjectUnlessItIsAField(t *testing.T) {
	t.Parallel()
	storage := coordinatortest.NewStorage()
	storage.Commit(t, logs, []batch.Event{{Time: 1e9, Fields: map[string]any{"id": int64(1)}}})
	storage.Commit(t, spans, []batch.Event{{Time: 1e9, Fields: map[string]any{"event": "signup"}}, {Time: 2e9, Fields: map[string]any{"id": int64(2)}}})
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	for sql, expected := range map[string]string{
		"SELECT event FROM logs":                                 `[[{"id":1}]]`,
		`SELECT id, "event" AS payload FROM logs ORDER BY _time`: `[[1,{"id":1}]]`,
		"SELECT event FROM (SELECT * FROM logs WHERE id = 1)":    `[[{"id":1}]]`,
		"SELECT event FROM (SELECT * FROM logs LIMIT 5)":         `[[{"id":1}]]`,
		"SELECT event, n FROM logs, range(1) r(n)":               `[[{"id":1},0]]`,
		"SELECT event, row_number() OVER () FROM logs":           `[[{"id":1},1]]`,
		"SELECT event FROM spans ORDER BY 1":                     `[["signup"],[{"id":2}]]`,
		"SELECT event FROM (SELECT * FROM spans LIMIT 5)":        `[[{"id":2}],["signup"]]`,
		"SELECT spans.event FROM spans":                          `[[null],["signup"]]`,
		"SELECT DISTINCT event FROM spans":                       `[["signup"],[null]]`,
		"SELECT event, count(*) FROM spans GROUP BY 1":           `[["signup",1],[null,1]]`,
		"SELECT count(event) FROM (SELECT event FROM spans)":     `[[1]]`,
		"SELECT event FROM (SELECT id AS event FROM spans)":      `[[2],[null]]`,
		"SELECT event FROM spans WHERE event IS NOT NULL":        `[["signup"]]`,
	} {
		result := runQuery(t, cluster, newRequest(sql)).Result
		assert.JSONEq(t, expected, string(result.Rows), sql)
		assert.Empty(t, result.Warnings, sql)
	}
}
