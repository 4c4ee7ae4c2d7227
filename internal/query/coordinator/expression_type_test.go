package coordinator_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func createFieldCluster(t *testing.T, fieldsOfEvents ...map[string]any) *coordinatortest.Cluster {
	var events []batch.Event
	for index, fields := range fieldsOfEvents {
		events = append(events, batch.Event{Time: int64(index) * 1e9, Fields: fields})
	}
	storage := coordinatortest.NewStorage()
	storage.Commit(t, logs, events)
	return coordinatortest.NewCluster(storage, 1, defaultConfig)
}

func TestParameterIsTheLiteralOfItsType(t *testing.T) {
	t.Parallel()
	var events []map[string]any
	for _, stored := range []any{"0", int64(0), 0.0, "137", 1.5, "1.50", "true", "t", true, "abc", "2027-01-05T12:00:00.000Z", "2027-01-05"} {
		events = append(events, map[string]any{"x": stored, "tags": batch.Array(`["a",0,true]`)})
	}
	cluster := createFieldCluster(t, append(events, map[string]any{"y": "abc"})...)
	// The statements after the first groupedCount merge no equal values.
	const groupedCount = 5
	statements := []string{
		"SELECT coalesce(x, $1), count(*) FROM logs GROUP BY 1",
		"SELECT count(DISTINCT CASE WHEN x IS NULL THEN $1 ELSE x END) FROM logs",
		"SELECT x FROM logs UNION SELECT $1",
		"SELECT DISTINCT previous FROM (SELECT lag(x, 1, $1) OVER () AS previous FROM logs)",
		"SELECT count(*) OVER (PARTITION BY coalesce(x, (SELECT $1))) FROM logs",
		"SELECT if(y IS NULL, $1, NULL), count(*) FROM logs GROUP BY 1",
		"SELECT coalesce(x, $1), typeof(coalesce(x, $1)), length(coalesce(x, $1)) FROM logs ORDER BY 1",
		"SELECT x = $1, x != $1, x IN ($1, NULL), nullif(x, $1), greatest(x, $1), x IS DISTINCT FROM $1 FROM logs",
		"SELECT coalesce(x, nullif($1, NULL)) != $1, coalesce(x, $1) != coalesce(y, $1) FROM logs",
		"SELECT x, p FROM logs JOIN (SELECT $1 AS p) ON x = p",
	}
	for _, parameter := range []struct{ text, typeName, literal string }{
		{"0", "text", "'0'"}, {"0", "bigint", "0"}, {"0", "double", "0.0"}, {"1.50", "number", "1.5"}, {"t", "boolean", "true"}, {"true", "text", "'true'"},
		{"2027-01-05 12:00:00Z", "text", "'2027-01-05 12:00:00Z'"}, {"2027-01-05 12:00:00", "timestamptz", "TIMESTAMPTZ '2027-01-05 12:00:00'"},
		{"0", "", "'0'"}, {"1.50", "", "'1.50'"}, {"t", "", "'t'"}, {"abc", "", "'abc'"},
		{"2027-01-05 13:00:00+01", "", "TIMESTAMPTZ '2027-01-05 12:00:00'"}, {"2027-01-05 -05", "", "DATE '2027-01-05'"},
	} {
		isAmbiguous := parameter.typeName == "" && strings.ContainsAny(parameter.text[:1], "01t")
		for index, sql := range statements {
			request := newRequest(sql)
			request.Query.Parameters, request.Query.ParameterTypes = []*string{&parameter.text}, map[int]string{1: parameter.typeName}
			response, err := cluster.Query(t.Context(), request)
			if isAmbiguous && index < groupedCount {
				assert.ErrorContains(t, err, "cast the parameter", "%s with %v", sql, parameter)
			} else if assert.NoError(t, err, "%s with %v", sql, parameter) {
				expected := runQuery(t, cluster, newRequest(strings.ReplaceAll(sql, "$1", parameter.literal)))
				assert.Equal(t, string(expected.Result.Rows), string(response.Result.Rows), "%s with %v", sql, parameter)
			}
		}
	}
}

func TestParameterWithoutATypeIsANumberWhereOneIsNeeded(t *testing.T) {
	t.Parallel()
	checkParameterStatements(t, []*string{new("2")}, map[string]string{
		"SELECT id FROM logs ORDER BY id LIMIT $1 OFFSET $1":                                "34",
		"SELECT * FROM range($1), generate_series(1, $1, $1)":                               "0111",
		"SELECT string_split('a b', ' ')[$1], '[4,5,6]' ->> $1, DATE '2027-01-01' + $1":     "b62027-01-03",
		"SELECT lag(id, $1) OVER (ORDER BY id), ntile($1) OVER (ORDER BY id) FROM logs":     "null1null11222",
		"SELECT coalesce(absent, id + 1, $1) // $1, count(*) FROM logs GROUP BY 1":          "1222",
		"SELECT count(*) FROM logs WHERE _time < epoch_ms($1) + INTERVAL ($1) SECOND":       "4",
		"SELECT sum(id) OVER (ORDER BY id ROWS $1 PRECEDING) FROM logs WHERE (id > 0) < $1": "1369",
	})
}

func TestBoundWithoutATypeIsTheNumberThatItSpells(t *testing.T) {
	t.Parallel()
	cluster := createFieldCluster(t, map[string]any{"took": "90"}, map[string]any{"took": int64(7)}, map[string]any{"took": "1000"}, map[string]any{"took": "-"})
	for typeName, expected := range map[string]string{"": `[[2]]`, "bigint": `[[2]]`, "text": `[[3]]`} {
		request := newRequest("SELECT count(*) FROM logs WHERE took < $1")
		request.Query.Parameters, request.Query.ParameterTypes = []*string{new("500")}, map[int]string{1: typeName}
		assert.JSONEq(t, expected, string(runQuery(t, cluster, request).Result.Rows), typeName)
	}
}

func TestChoiceKeepsStringsBesideParameters(t *testing.T) {
	t.Parallel()
	cluster := createFieldCluster(t, map[string]any{"name": "true"}, map[string]any{"name": "abc"})
	for condition, parameter := range map[string]string{"coalesce(name, nullif($1, '')) != $1": "t", "coalesce(name, $1) != coalesce(alias, $1)": "5"} {
		request := newRequest("SELECT count(*) FROM logs WHERE " + condition)
		request.Query.Parameters = []*string{&parameter}
		assert.JSONEq(t, `[[2]]`, string(runQuery(t, cluster, request).Result.Rows), condition)
	}
	request := newRequest("SELECT count(*) FROM logs WHERE name ->> 'ok' = $1")
	request.Query.Parameters = []*string{new("t")}
	_, err := cluster.Query(t.Context(), request)
	assert.ErrorContains(t, err, "cast it to BOOLEAN or TEXT")
}

func TestStoredAndComputedTimeFormOneGroup(t *testing.T) {
	t.Parallel()
	running := map[string]any{"started": "2027-01-05T00:00:00Z", "half": "2027-01-05T00:30:00Z", "seconds": int64(3600), "end_ms": int64(1799110800000)}
	cluster := createFieldCluster(t, running, map[string]any{"ended": "2027-01-05T02:00:00.000+01:00"})
	for _, computed := range []string{
		"started + INTERVAL 1 HOUR", "INTERVAL 1 SECOND * seconds + started", "half - INTERVAL '-30 minutes'", "half + (half - started)",
		"started + 2 * (half - started)", "epoch_ms(end_ms)",
	} {
		for _, source := range []string{
			"SELECT coalesce(ended, <computed>) AS t FROM logs",
			"SELECT CASE WHEN ended IS NULL THEN <computed> ELSE ended END AS t FROM logs",
			"SELECT greatest(ended, <computed>) AS t FROM logs",
			"SELECT <computed> AS planned, if(ended IS NULL, planned, ended) AS t FROM logs",
			"SELECT coalesce(ended, planned) AS t FROM (SELECT ended, <computed> AS planned FROM logs LIMIT 9)",
			"SELECT ended AS t FROM logs WHERE ended IS NOT NULL UNION ALL SELECT <computed> FROM logs WHERE ended IS NULL",
			"SELECT lag(ended, 1, <computed>) OVER (ORDER BY _time) AS t FROM logs QUALIFY t IS NOT NULL UNION ALL SELECT max(ended) FROM logs",
		} {
			sql := "SELECT t, count(*), count(DISTINCT t) FROM (" + strings.ReplaceAll(source, "<computed>", computed) + ") GROUP BY t"
			assert.JSONEq(t, `[["2027-01-05T01:00:00Z",2,1]]`, string(runQuery(t, cluster, newRequest(sql)).Result.Rows), sql)
		}
	}
}
