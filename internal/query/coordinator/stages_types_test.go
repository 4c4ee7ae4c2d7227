package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestTypesPassThroughStages(t *testing.T) {
	compareWithDuckDB(t, []string{
		"SELECT service, t > '1970-01-01' FROM (SELECT service, max(_time) AS latest, coalesce(latest, NULL) AS t FROM logs GROUP BY 1) ORDER BY 1",
		"SELECT count(*) FROM (SELECT NULL AS t UNION ALL SELECT _time FROM logs) WHERE t < '1970-01-01 00:01:00'",
		"SELECT count(*), avg(t) FROM (SELECT _time AS t FROM logs UNION ALL SELECT NULL) WHERE t < '1970-01-01 00:00:11'",
		"SELECT count(*) FROM (SELECT _time AS t FROM logs UNION ALL SELECT '1970-01-01 00:00:07') WHERE t < '1970-01-01 00:01:00'",
		"SELECT _time AS t, lag(t) OVER w > '1970-01-01', lag(_time, 2, '1980-01-01') OVER w > '1975-01-01' FROM logs WHERE id < 5 WINDOW w AS (ORDER BY id) ORDER BY id",
		"SELECT avg(_time) OVER (), sum(id > 1) OVER (ORDER BY id) FROM logs WHERE id < 5 ORDER BY id",
		"SELECT _time AS t, id > 1 AS is_late, avg(t) OVER (), sum(is_late) OVER (ORDER BY id) FROM logs WHERE id < 5 ORDER BY id",
		"SELECT sum(is_slow) FROM (SELECT max(duration) > 400 AS is_slow FROM logs GROUP BY trace_id)",
		"SELECT count(*) FROM logs WHERE id::VARCHAR NOT IN (SELECT concat('[', id + 1, ']') ->> 0 FROM logs WHERE id < 5)",
		"SELECT a.id, b.id FROM (SELECT id, concat('[', id + 1, ']') ->> 0 AS next_id FROM logs) a JOIN logs b ON a.next_id = b.id AND b.id < 9 ORDER BY 1",
		"SELECT count(*) FROM (SELECT concat('[', id + 1, ']') ->> 0 AS id FROM logs) a JOIN (SELECT id::VARCHAR AS id FROM logs) b USING (id)",
	})
}

func TestNumberIsInExtractedTextOfSubquery(t *testing.T) {
	const texts = "(SELECT tags ->> 0 FROM logs)"
	request := newRequest("SELECT length(job) IN " + texts + ", length(job) + 1 NOT IN " + texts + ", job IN " + texts + ", absent IN " + texts + " FROM spans")
	assert.JSONEq(t, `[[true,true,false,null]]`, string(runQuery(t, createStateCluster(t), request).Result.Rows))
}

func TestNumberEqualsExtractedTextOfScalarSubquery(t *testing.T) {
	const text = "(SELECT concat('[', length(job), ']') ->> 0 FROM spans)"
	request := newRequest("SELECT length(job) = " + text + ", " + text + " < 1000, length(job)::VARCHAR = " + text + ", job = " + text +
		", nullif(length(job), " + text + "), typeof(" + text + ") = typeof(job) FROM spans")
	assert.JSONEq(t, `[[true,true,true,false,null,true]]`, string(runQuery(t, createStateCluster(t), request).Result.Rows))
}

func createEndTimeCluster(t *testing.T) *coordinatortest.Cluster {
	var events []batch.Event
	for term, hour := range map[string]string{"shoes": "03", "2027-01-08": "09", "5": "15"} {
		events = append(events, batch.Event{Time: 1e9, Fields: map[string]any{
			"started_at": "1970-01-01T02:00:00Z", "ended_at": "1970-01-01T" + hour + ":00:00Z", "term": term, "payload": `["` + term + `"]`,
		}})
	}
	storage := coordinatortest.NewStorage()
	storage.Commit(t, logs, events)
	return coordinatortest.NewCluster(storage, 1, defaultConfig)
}

func TestOnlyLiteralBesideCertainDateIsTruncated(t *testing.T) {
	t.Parallel()
	cluster := createEndTimeCluster(t)
	for source, expected := range map[string]string{
		"logs WHERE coalesce(ended_at, current_date) > '1970-01-01 12:00:00'":                                            "[[1]]",
		"logs WHERE CASE WHEN ended_at IS NULL THEN current_date ELSE ended_at END < '1970-01-01 12:00:00'":              "[[2]]",
		"logs WHERE ended_at IN (DATE '1970-01-07', '1970-01-01 09:00:00')":                                              "[[1]]",
		"logs WHERE _time::DATE < (SELECT max(ended_at) FROM logs)":                                                      "[[3]]",
		"logs WHERE _time::DATE < coalesce((SELECT max(ended_at) FROM logs), '1970-01-01')":                              "[[3]]",
		"logs WHERE _time::DATE IN (SELECT ended_at FROM logs)":                                                          "[[0]]",
		"logs HAVING min(_time::DATE + (ended_at - started_at)) < '1970-01-01 12:00:00'":                                 "[[3]]",
		"(SELECT coalesce(ended_at, current_date) AS t FROM logs LIMIT 9) WHERE t > '1970-01-01 12:00:00'":               "[[1]]",
		"(SELECT _time::DATE AS t FROM logs UNION ALL SELECT ended_at FROM logs) WHERE t > '1970-01-01 12:00:00'":        "[[1]]",
		"(SELECT _time, lag(absent, 9, INTERVAL 1 HOUR) OVER () d FROM logs) WHERE _time::DATE + d > '1970-01-01 12:00'": "[[0]]",
		"logs WHERE _time::DATE + (SELECT max(ended_at - started_at) FROM logs) > '1970-01-01 14:00:00'":                 "[[0]]",
		"(SELECT _time::DATE AS t FROM logs LIMIT 9) WHERE t = '1970-01-01 +01'":                                         "[[3]]",
		"logs WHERE coalesce(ended_at::DATE, current_date, NULL) + 1 = '1970-01-02T00:00:00+01:00'":                      "[[3]]",
		"logs WHERE DATE '1970-01-09' - (_time::DATE + length(term) * 1) > 2":                                            "[[2]]",
	} {
		assert.JSONEq(t, expected, string(runQuery(t, cluster, newRequest("SELECT count(*) FROM "+source)).Result.Rows), source)
	}
}

func TestInSubqueryAcceptsDateAmongExtractedText(t *testing.T) {
	t.Parallel()
	const texts = "(SELECT payload ->> 0 FROM logs)"
	request := newRequest("SELECT term IN " + texts + ", 'x' NOT IN " + texts + ", length(term) IN " + texts + " FROM logs WHERE term = 'shoes'")
	assert.JSONEq(t, `[[true,true,true]]`, string(runQuery(t, createEndTimeCluster(t), request).Result.Rows))
}

func TestTimeParameterFromSubqueryComparesAsTime(t *testing.T) {
	t.Parallel()
	request := newRequest("SELECT '2027-01-05T11:00:00Z' < (SELECT $1) FROM logs LIMIT 1")
	request.Query.Parameters = []*string{new("2027-01-05 12:00:00Z")}
	assert.JSONEq(t, `[[true]]`, string(runQuery(t, createEndTimeCluster(t), request).Result.Rows))
}

func TestTimeOutsideTheRangeFailsAfterAStage(t *testing.T) {
	t.Parallel()
	const end = "coalesce(ended::TIMESTAMP, TIMESTAMP '9999-12-31')"
	cluster := createEndTimeCluster(t)
	for _, sql := range []string{
		"SELECT t FROM (SELECT " + end + " AS t FROM logs LIMIT 9)", "SELECT year(t) FROM (SELECT _time AS t FROM logs UNION ALL SELECT " + end + " FROM logs)",
		"SELECT max(" + end + ") OVER () FROM logs", "SELECT lag(_time, 1, '9999-12-31') OVER () FROM logs", "SELECT " + end + ", row_number() OVER () FROM logs",
		"SELECT year((SELECT max(" + end + ") FROM logs)) = 9999", "SELECT count(*) FROM generate_series(now(), TIMESTAMP '9999-12-31', INTERVAL 100 YEAR)",
	} {
		_, err := cluster.Query(t.Context(), newRequest(sql))
		assert.ErrorContains(t, err, "outside the years", sql)
	}
}

func TestJSONNumberOfLineEqualsItsTextAfterAStage(t *testing.T) {
	t.Parallel()
	const numbers = `(SELECT line_field(concat('{"n":', length(term), '}'), 'n') AS n FROM logs WHERE term = 'shoes')`
	const limited = "(SELECT * FROM " + numbers + " LIMIT 9)"
	cluster := createEndTimeCluster(t)
	for _, source := range []string{
		"logs WHERE term = " + numbers, "logs WHERE term IN " + numbers, "logs WHERE length(term) = " + numbers, "logs WHERE length(term) IN " + numbers,
		"logs WHERE (payload ->> 0) IN " + numbers, limited + " WHERE n = '5'", limited + " WHERE n IN (SELECT term FROM logs)", limited + " JOIN logs ON n = term",
		limited + " JOIN (SELECT payload ->> 0 AS n FROM logs) USING (n)", limited + " WHERE n = " + numbers, limited + " WHERE n IN " + numbers,
	} {
		assert.JSONEq(t, "[[1]]", string(runQuery(t, cluster, newRequest("SELECT count(*) FROM "+source)).Result.Rows), source)
	}
}

func TestNumericAggregateOfComputedTimesFails(t *testing.T) {
	storage, _ := createStorage(t, tinyFile)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	for _, call := range []string{"avg(epoch_ms(duration))", "avg(epoch_ms(duration)) OVER ()", "stddev(epoch_ms(duration))", "approx_quantile(epoch_ms(duration), 0.5)"} {
		_, err := cluster.Query(t.Context(), newRequest("SELECT "+call+" FROM logs"))
		assert.ErrorContains(t, err, "got a timestamp", call)
	}
	compareWithDuckDB(t, []string{"SELECT avg(epoch_ms(id * 2000)::TIMESTAMP) OVER () FROM logs WHERE id < 5"})
}
