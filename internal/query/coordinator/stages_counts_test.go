package coordinator_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestAggregateOverUnionOrUnnestSeesEachStoredValue(t *testing.T) {
	t.Parallel()
	var events []batch.Event
	for _, amount := range []any{int64(7), 7.0, 7.0, 0.0, math.Copysign(0, -1)} {
		events = append(events, batch.Event{Time: 1e9, Fields: map[string]any{"amount": amount, "tags": batch.Array(`["a"]`)}})
	}
	storage := coordinatortest.NewStorage()
	storage.Commit(t, logs, events)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	const aggregates = "SELECT sum(amount // 2), count(*) FILTER (typeof(amount) = 'float'), count(DISTINCT 'v' || amount) FROM "
	for _, source := range []string{"logs", "(SELECT amount FROM logs UNION ALL SELECT amount FROM spans)", "logs, unnest(tags) AS tag"} {
		assert.Equal(t, `[[10.0,4,4]]`, string(runQuery(t, cluster, newRequest(aggregates+source)).Result.Rows), source)
	}
	const periods = "(SELECT if(amount = 7, INTERVAL 1 MONTH, INTERVAL 30 DAY) AS period FROM logs UNION ALL SELECT NULL)"
	assert.Equal(t, `[[2]]`, string(runQuery(t, cluster, newRequest("SELECT count(DISTINCT DATE '2027-02-01' + period) FROM "+periods)).Result.Rows))
}

func TestDistinctKeepsTheKindOfItsValues(t *testing.T) {
	t.Parallel()
	var events []batch.Event
	for _, amounts := range [][2]any{{7.0, 9.0}, {int64(1), 3.0}, {1.0, int64(3)}} {
		events = append(events, batch.Event{Time: 1e9, Fields: map[string]any{"a": amounts[0], "b": amounts[1]}})
	}
	storage := coordinatortest.NewStorage()
	storage.Commit(t, logs, events)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	for sql, expected := range map[string]string{
		"SELECT DISTINCT a, b, count(*) OVER () FROM logs":                              `[[1,3,3],[7.0,9.0,3]]`,
		"SELECT a // 2, b // 2 FROM (SELECT DISTINCT a, b, count(*) OVER () FROM logs)": `[[0,1],[3.5,4.5]]`,
		"SELECT a // 2 FROM (SELECT * FROM logs UNION SELECT * FROM logs) WHERE a = 7":  `[[3.5]]`,
	} {
		assert.Equal(t, expected, string(runQuery(t, cluster, newRequest(sql)).Result.Rows), sql)
	}
}

func TestUnnestInTheSelectListIsNewestFirst(t *testing.T) {
	t.Parallel()
	assert.JSONEq(t, `[["a",1],["c",1],["b",1]]`, string(runQuery(t, createStateCluster(t), newRequest("SELECT state, unnest(tags) FROM logs")).Result.Rows))
}
