package coordinator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

var spans = packmeta.Stream{Tenant: owner.Ref(), Table: tenant.Spans}

// createTables returns a storage with random logs and spans, and the statements that load the same into DuckDB.
func createTables(t *testing.T) (storage *coordinatortest.Storage, script string) {
	storage, random := coordinatortest.NewStorage(), rand.New(rand.NewPCG(1, 2))
	for _, stream := range []packmeta.Stream{logs, spans} {
		var lines []byte
		for file := range int64(3) {
			events := make([]batch.Event, 2000)
			for index := range events {
				id := file*2000 + int64(index)
				fields := map[string]any{"id": id, "service": fmt.Sprint("s", random.IntN(5)), "trace_id": fmt.Sprint("t", random.IntN(900))}
				if random.IntN(10) > 0 {
					fields["duration"] = random.Int64N(500)
				}
				events[index] = batch.Event{Time: (id + id/1000*400) * int64(time.Second), Fields: maps.Clone(fields)}
				tags := []string{`[]`, `["a"]`, `["a","b"]`, `["c","b","d"]`}[random.IntN(4)]
				events[index].Fields["tags"], fields["tags"], fields["_time"] = batch.Array(tags), json.RawMessage(tags), time.Unix(0, events[index].Time).UTC()
				line, err := json.Marshal(fields)
				require.NoError(t, err)
				lines = append(append(lines, line...), '\n')
			}
			storage.Commit(t, stream, events)
		}
		path := filepath.Join(t.TempDir(), "events.ndjson")
		require.NoError(t, os.WriteFile(path, lines, 0o600))
		script += fmt.Sprintf("CREATE TABLE %s AS FROM '%s';\n", stream.Table, path)
	}
	return storage, script
}

func listStagedQueries() []string {
	queries := []string{
		"SELECT 1 + 1, 'a'",
		"SELECT DISTINCT ON (s) upper(service) AS s, id, duration FROM logs ORDER BY s, 3 DESC, id",
		"SELECT count(*), sum(id) FROM (SELECT DISTINCT ON (trace_id) * FROM logs ORDER BY _time DESC)",
		"SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY duration), percentile_disc(0.9) WITHIN GROUP (ORDER BY id) FILTER (id < 77) FROM logs",
		"SELECT string_agg(trace_id, '; ' ORDER BY duration DESC, id), list(duration), string_agg(duration), list(id) FILTER (id < 0) FROM logs GROUP BY service ORDER BY service",
		"SELECT array_agg(DISTINCT duration // 100 ORDER BY duration // 100 DESC), string_agg(DISTINCT service, '' ORDER BY service) FROM logs",
		"SELECT first(duration), last(duration), minute(first(_time ORDER BY id DESC)), any_value(duration ORDER BY id) FROM logs GROUP BY trace_id ORDER BY trace_id",
		"SELECT string_agg(service, '>'), last(n) FROM (SELECT service, count(*) AS n FROM logs GROUP BY 1 ORDER BY n DESC, 1)",
		"SELECT tags[1], tags[-1], tags[0], tags[3], service[-1], service[9], string_split(trace_id, '1'), string_split(trace_id, '')[2] FROM logs WHERE id < 50 ORDER BY id",
		"SELECT id FROM logs WHERE trace_id IN (SELECT trace_id FROM spans ORDER BY duration DESC, id LIMIT 5) ORDER BY id",
		"SELECT count(*) FILTER (id NOT IN (SELECT duration FROM spans)), count(*) FILTER (duration NOT IN (SELECT id FROM spans WHERE id < 0)) FROM logs",
		"SELECT count(*) FROM logs WHERE duration > (SELECT avg(duration) FROM spans WHERE id IN (SELECT id FROM logs WHERE service = 's1'))",
		"SELECT count(*), (SELECT id FROM spans WHERE id < 0) FROM logs WHERE _time > (SELECT max(_time) FROM spans) - INTERVAL 1 MINUTE",
		"SELECT n, count(*) FROM (SELECT trace_id, count(*) AS n FROM spans GROUP BY 1) GROUP BY n ORDER BY n",
		"SELECT sum(n) AS n FROM (SELECT service, count(*) AS n FROM spans GROUP BY service, trace_id) t GROUP BY t.service ORDER BY n",
		"WITH slow AS (SELECT * FROM logs WHERE duration > 400), named(s, id) AS (SELECT upper(service), duration FROM slow) SELECT S, max(id) FROM named WHERE id < 450 GROUP BY ALL ORDER BY 1",
		"SELECT a AS id, id AS a FROM (SELECT id AS a, duration AS id FROM logs) WHERE a < 5 ORDER BY 1",
		"SELECT max(x) AS id FROM (SELECT id + 1 AS x FROM logs) WHERE x < 5",
		"WITH logs AS (SELECT id * 2 AS id FROM logs) SELECT max(id) FROM logs",
		"SELECT service, count(*) FROM (SELECT * FROM logs ORDER BY _time DESC LIMIT 2500) l WHERE l.duration > 5 GROUP BY 1 ORDER BY 1",
		"SELECT * FROM (SELECT id, duration FROM logs ORDER BY duration DESC, id LIMIT 2100 OFFSET 3)",
		"SELECT 'logs', count(*) FROM logs WHERE id < 10 UNION ALL SELECT 'spans', count(*) FROM spans UNION ALL (SELECT service, id FROM logs ORDER BY id LIMIT 2) ORDER BY 2",
		"SELECT service FROM logs UNION SELECT service FROM spans UNION ALL SELECT 's1' ORDER BY service",
		"SELECT service, count(*) FROM (SELECT * FROM logs UNION ALL SELECT * FROM spans) WHERE trace_id = 't7' GROUP BY 1 ORDER BY 1",
		"SELECT service, id FROM spans QUALIFY row_number() OVER (PARTITION BY service ORDER BY duration DESC, id) <= 5 ORDER BY 1, 2",
		"SELECT service, id, r FROM (SELECT *, rank() OVER (PARTITION BY service ORDER BY duration DESC) AS r FROM spans) WHERE r <= 2 ORDER BY ALL",
		"SELECT service, trace_id, count(*) AS n, dense_rank() OVER w AS r FROM spans GROUP BY 1, 2 WINDOW w AS (PARTITION BY service ORDER BY n DESC) QUALIFY r = 1 ORDER BY 1, 2",
		"SELECT service, round(count(*) / sum(count(*)) OVER (), 6) FROM logs GROUP BY 1 HAVING count(*) > 0 ORDER BY 1",
		"SELECT DISTINCT service, max(duration) OVER (PARTITION BY service) FROM logs ORDER BY 1",
		"SELECT id, _time - lag(_time) OVER (ORDER BY _time) AS gap FROM logs QUALIFY gap > '1 minute' ORDER BY id",
		"SELECT tag, count(*) FROM (SELECT unnest(tags) AS tag FROM logs) GROUP BY 1 ORDER BY 1",
		"SELECT count(*), median(duration) FROM (SELECT duration FROM logs WHERE id < 0 UNION ALL SELECT 7 FROM spans WHERE id < 0)",
		"SELECT count(*), median(d), sum(d) FROM (SELECT duration AS d FROM logs UNION ALL SELECT 7 FROM spans UNION ALL SELECT 8)",
		"SELECT count(*) FROM (SELECT * FROM logs UNION ALL SELECT * FROM spans)",
		"SELECT tag, max(id) FROM logs, unnest(tags) AS t(tag) WHERE service = 's1' GROUP BY 1 ORDER BY 1",
		"SELECT id, unnest(tags), unnest(generate_series(1, 2)) FROM logs WHERE id < 9 ORDER BY ALL",
		"SELECT * FROM range(3) CROSS JOIN generate_series(10, 1, -4) ORDER BY ALL",
		`WITH counts AS (SELECT time_bucket(INTERVAL 2 MINUTE, _time) AS t, count(*) AS n FROM logs GROUP BY 1)
			SELECT t, coalesce(n, 0), last_value(n IGNORE NULLS) OVER (ORDER BY t)
			FROM generate_series(TIMESTAMP '1970-01-01', (SELECT max(t) FROM counts), INTERVAL 2 MINUTE) AS s(t) LEFT JOIN counts USING (t) ORDER BY t`,
		"SELECT l.service, count(*), count(s.id) FROM logs l LEFT JOIN spans s ON s.duration = l.duration AND l.id > s.id + 5000 GROUP BY 1 ORDER BY 1",
		"SELECT *, b.* FROM range(3) a(k) FULL JOIN range(2, 5) b(k) USING (k) RIGHT OUTER JOIN range(1, 7) c(m) ON m = k ORDER BY ALL",
	}
	for _, call := range []string{"percent_rank()", "cume_dist()", "rank()", "count(*)"} {
		queries = append(queries, "SELECT id, "+call+" OVER (PARTITION BY service ORDER BY duration // 50 DESC NULLS FIRST) FROM logs WHERE id < 200 ORDER BY id")
	}
	for _, call := range []string{"ntile(7)", "ntile(100)", "lag(duration)", "lead(duration, 2, -1)", "first_value(duration)", "last_value(duration)", "nth_value(duration, 2)", "first_value(duration IGNORE NULLS)"} {
		queries = append(queries, "SELECT id, "+call+" OVER (PARTITION BY service ORDER BY id ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING) FROM logs WHERE id < 200 ORDER BY id")
	}
	for _, window := range []string{
		"", "ORDER BY id ROWS 4 PRECEDING", "ORDER BY id ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING", "ORDER BY duration RANGE BETWEEN 30 PRECEDING AND 5 FOLLOWING",
		"ORDER BY duration DESC RANGE BETWEEN CURRENT ROW AND 40 FOLLOWING", "ORDER BY _time RANGE INTERVAL 30 SECOND PRECEDING",
	} {
		queries = append(queries, `SELECT id, sum(duration) OVER w, round(avg(duration) OVER w, 6), min(duration) OVER w, max(trace_id) OVER w,
			count(duration) FILTER (id % 2 = 0) OVER w FROM logs WHERE id < 300 WINDOW w AS (PARTITION BY service `+window+") ORDER BY id")
	}
	return queries
}

func TestStagedQueriesEqualDuckDB(t *testing.T) { compareWithDuckDB(t, listStagedQueries()) }

func compareWithDuckDB(t *testing.T, queries []string) {
	if _, err := exec.LookPath("duckdb"); err != nil {
		t.Skip("the duckdb program is not on PATH")
	}
	storage, script := createTables(t)
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	for _, sql := range queries {
		script += "SELECT coalesce(json_group_array(json_array(*COLUMNS(*))), '[]') FROM (" + sql + ");\n"
	}
	command := exec.CommandContext(t.Context(), "duckdb", "-no-init", "-list", "-noheader", "-bail")
	command.Stdin = strings.NewReader("SET threads = 1;" + script)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output[max(0, len(output)-500):])
	expected := strings.Split(regexp.MustCompile(`(-\d\d) ([\d:]+)"`).ReplaceAllString(string(output), `${1}T${2}Z"`), "\n")
	for index, sql := range queries {
		if response, err := cluster.Query(t.Context(), newRequest(sql)); assert.NoError(t, err, sql) {
			assert.JSONEq(t, expected[index], string(response.Result.Rows), sql)
			assert.Empty(t, response.Result.Warnings, sql)
			runQuery(t, cluster, newRequest("EXPLAIN "+sql))
		}
	}
	waitUntilMemoryIsReleased(t, cluster)
}

func TestWholeEventsPassThroughStages(t *testing.T) {
	storage := coordinatortest.NewStorage()
	storage.Commit(t, logs, []batch.Event{{Time: 1e9, Fields: map[string]any{"event": "a"}}, {Time: 3e9, Fields: map[string]any{"event": "b"}}})
	storage.Commit(t, spans, []batch.Event{{Time: 2e9, Fields: map[string]any{"event": "a", "n": int64(1)}}})
	response := runQuery(t, coordinatortest.NewCluster(storage, 1, defaultConfig),
		newRequest("WITH e AS (SELECT * FROM logs UNION ALL SELECT * FROM spans) SELECT * FROM e WHERE event = 'a' ORDER BY _time DESC"))
	require.JSONEq(t, `[["1970-01-01T00:00:02Z",{"event":"a","n":1}],["1970-01-01T00:00:01Z",{"event":"a"}]]`, string(response.Result.Rows))
}

func TestStagesReadOneSnapshot(t *testing.T) {
	for _, compacts := range []bool{false, true} {
		storage, _ := createStorage(t, tinyFile)
		listingCount := 0
		storage.AfterList = func(context.Context) error {
			storage.Commit(t, logs, generateEvents(0, 1))
			if listingCount++; compacts && listingCount == 1 {
				storage.Compact(t, logs)
			}
			return nil
		}
		response := runQuery(t, coordinatortest.NewCluster(storage, 1, defaultConfig), newRequest("SELECT count(*) - (SELECT count(*) FROM logs) FROM logs"))
		require.JSONEq(t, "[[0]]", string(response.Result.Rows))
	}
}

func TestStagesReadOneSnapshotWhileRetentionRemovesOrReturnsFiles(t *testing.T) {
	for _, returnsFile := range []bool{false, true} {
		storage, _ := createStorage(t, tinyFile, tinyFile)
		file, changeTable := storage.GetFiles(logs)[0], storage.ExpireFile
		if returnsFile {
			storage.ExpireFile(logs, file)
			changeTable = storage.AddFile
		}
		listingCount := 0
		storage.AfterList = func(context.Context) error {
			if listingCount++; listingCount == 1 {
				changeTable(logs, file)
			}
			return nil
		}
		request := newRequest("SELECT count(*) - (SELECT count(*) FROM logs) FROM logs")
		request.NoCache = true
		response := runQuery(t, coordinatortest.NewCluster(storage, 1, defaultConfig), request)
		assert.JSONEq(t, "[[0]]", string(response.Result.Rows), "returnsFile = %v", returnsFile)
	}
}

func TestStagesHaveLimits(t *testing.T) {
	storage, _ := createStorage(t, mediumFile)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	for sql, code := range map[string]string{
		"SELECT count(*) FROM logs a, logs b":       "result_too_large",
		"SELECT 1 IN (SELECT * FROM range(100001))": "result_too_large",
		"SELECT count(*) FROM range(1e15)":          queryclient.CodeMemoryLimit,
		// Each element has an escape, so it is a copy.
		`SELECT count(*) FROM (SELECT '["\n' || repeat('x', 50000) || '"]' AS list), range(10000), unnest(list)`: queryclient.CodeMemoryLimit,
		"SELECT * FROM generate_series(1, 2, 0)":                            "query_evaluation_failed",
		"SELECT (SELECT sequence FROM logs)":                                "invalid_sql",
		"SELECT sum(1) OVER (ORDER BY service RANGE 1 PRECEDING) FROM logs": "query_evaluation_failed",
	} {
		request := newRequest(sql)
		request.Tenant.Limits.QueryMemoryBytes = 128 << 20
		_, err := cluster.Query(t.Context(), request)
		requireErrorCode(t, err, apierror.Invalid, code)
	}
	waitUntilMemoryIsReleased(t, cluster)
}
