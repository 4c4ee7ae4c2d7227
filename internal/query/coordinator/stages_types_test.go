package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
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
