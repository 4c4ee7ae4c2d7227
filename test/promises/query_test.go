package promises

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// generateTypedEvents returns events in which each field has one type, and is sometimes absent.
func generateTypedEvents(eventCount int) (lines []string) {
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	words := []string{"timeout", "Timeout", "i/o", "user_7", "Größe", "日本語", "50%", "a_b", "", " ", "it's", "12", "-3.5"}
	selectWord := func() string { return words[random.IntN(len(words))] }
	for id := range eventCount {
		event := object{
			"service": []string{"cart", "Cart", "web", "db"}[random.IntN(4)], "status": []int{200, 404, 500, 503, 0, -7}[random.IntN(6)],
			"latency": math.Round(random.ExpFloat64()*8000)/8 - 20.0625, "ok": random.IntN(3) > 0, "word": selectWord(),
			"message": selectWord() + " " + selectWord() + " " + selectWord(), "big": 1<<60 + random.Int64N(1000),
		}
		delete(event, []string{"service", "status", "latency", "ok", "word", "message", "big", "none"}[random.IntN(8)])
		event["id"] = id
		event["_time"] = time.Date(2026, 1, 8, 0, 0, 0, 0, time.UTC).Add(time.Duration(random.IntN(3*86400_000)) * time.Millisecond).Format("2006-01-02 15:04:05.000")
		lines = append(lines, encodeJSON(event))
	}
	return lines
}

// isSameValue compares integers exactly, floats within a relative 1e-9, and DuckDB's timestamps with RFC 3339.
func isSameValue(expected, actual any) bool {
	switch expected := expected.(type) {
	case json.Number:
		actual, isNumber := actual.(json.Number)
		a, _ := expected.Float64()
		b, _ := actual.Float64()
		return isNumber && (expected == actual || strings.ContainsAny(string(expected+actual), ".e") && math.Abs(a-b) <= 1e-9*math.Abs(a))
	case string:
		if parsed, err := time.Parse(time.DateTime, expected); err == nil {
			return parsed.Format(time.RFC3339Nano) == actual || expected == actual
		}
	}
	return expected == actual
}

func TestSQLMatchesDuckDB(t *testing.T) {
	skipWithoutDuckDB(t)
	n := getSharedCluster(t).createTenant(t, "sql", nil)
	lines := generateTypedEvents(3000)
	directory := t.TempDir()
	input, database := filepath.Join(directory, "events.json"), filepath.Join(directory, "events.duckdb")
	require.NoError(t, os.WriteFile(input, []byte(strings.Join(lines, "\n")), 0o600))
	output, err := exec.Command("duckdb", database, "CREATE TABLE logs AS FROM read_json('"+input+"', columns = {_time: 'TIMESTAMP', id: 'BIGINT', "+
		"service: 'VARCHAR', status: 'BIGINT', latency: 'DOUBLE', ok: 'BOOLEAN', word: 'VARCHAR', message: 'VARCHAR', big: 'BIGINT'})").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for part := range 3 { // Two final files and one of a writer.
		n.cluster.forceCompaction(t)
		n.ingestLogs(t, strings.Join(lines[part*1000:][:1000], "\n"))
	}
	n.waitForRows(t, "logs", len(lines))

	queries, err := os.ReadFile(filepath.Join("testdata", "queries.txt"))
	require.NoError(t, err)
	var template string
	for line := range strings.Lines(string(queries)) {
		if line = strings.TrimSpace(line); strings.HasPrefix(line, "# ") {
			template = line[2:]
			continue
		}
		// DuckDB needs a cast to order text that spells a number as that number.
		line, duckDBLine, _ := strings.Cut(line, " -- DuckDB: ")
		sql := strings.ReplaceAll(template, "{}", line)
		expected, reply := runDuckDB(t, strings.ReplaceAll(template, "{}", cmp.Or(duckDBLine, line)), database), n.postJSON("/v1/query", object{"sql": sql})
		if assert.Equal(t, http.StatusOK, reply.status, "%s: %s", sql, reply) {
			assert.NoError(t, compareRows(expected, decodeJSON[queryResult](t, reply.body).Rows), sql)
		}
	}
	for _, test := range []struct {
		exact, approximate string
		tolerance          float64
	}{
		{"count(DISTINCT id)", "approx_count_distinct(id)", 0.02}, {"quantile_disc(latency, 0.99)", "approx_quantile(latency, 0.99)", 0.01},
	} {
		expected, _ := runDuckDB(t, "SELECT "+test.exact+" FROM logs", database)[0][0].(json.Number).Float64()
		actual, _ := n.runQueryRequest(t, object{"sql": "SELECT " + test.approximate + " FROM logs"}).Rows[0][0].(json.Number).Float64()
		assert.InEpsilon(t, expected, actual, test.tolerance, test.approximate)
	}
}

func compareRows(expected, actual [][]any) error {
	if len(expected) != len(actual) {
		return fmt.Errorf("%d rows, expected %d", len(actual), len(expected))
	}
	for index, row := range expected {
		for column := range row {
			if len(row) != len(actual[index]) || !isSameValue(row[column], actual[index][column]) {
				return fmt.Errorf("row %d, column %d: %s, expected %s", index, column, encodeJSON(actual[index]), encodeJSON(row))
			}
		}
	}
	return nil
}

func TestSQLDifferencesAndSearch(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "kinds", nil)
	n.ingestLogs(t, `
		{"id":1,"ts":"2026-01-08T04:00:00Z","v":1,"http":{"status":500},"service":"cart-api","level":"error","message":"read: I/O Timeout"}
		{"id":2,"ts":"2026-01-08T04:00:00.000000001Z","v":1.0,"http":{"status":"500"},"service":"cart-api","level":"debug","message":"i/o timeout"}
		{"id":3,"ts":"2026-01-08T04:59:59.999999999Z","v":"1","http":{"status":200},"service":"cart-api-2","message":"timeouts my_timeout GRÖSSE Größe"}
		{"id":4,"ts":"2026-01-08T05:00:00Z","v":true,"V":7,"note":"timeout"}
		{"id":5,"ts":"2026-01-08T03:59:59.999999999Z","v":[1]} {"id":6,"ts":"2026-01-09T00:00:00Z","v":2.5}`)
	n.waitForRows(t, "logs", 6)
	for range 2 {
		for condition, expected := range map[string]string{
			"v = 1": "1 2 3", "v != 1": "6", "NOT v = '1'": "4 6", "v IN (1, '1')": "1 2 3", "V = 7": "4", "absent IS NULL AND id < 3": "1 2", "absent = 1 OR NOT absent = 1": "",
			"http.status >= 500": "1 2", `"http.status" = '500'`: "1 2", "has_token(message, 'timeout')": "1 2", "has_token(message, 'GRÖßE')": "3",
			"has_token(message, 'my')": "", "NOT has_token(message, 'timeout')": "3", "search('timeout')": "1 2 4", `search('"i/o timeout"')`: "1 2",
			"search('http.status:500')": "1 2", "search('-level:debug')": "1 3 4 5 6", "search('service:cart-api')": "1 2", "search('service:cart-*')": "1 2 3",
			`search('service:cart-api "i/o timeout" -level:debug http.status:>=500')`: "1", "search('level:(error OR debug)')": "1 2", "search('v:1')": "1 2 3 5",
			"search('*imeouts*')": "3", "search('note:*')": "4", "search('') AND id = 1": "1", "_time > '2026-01-08T04:00:00Z' AND _time < '2026-01-08 05:00'": "2 3",
		} {
			rows := n.queryRows(t, "SELECT id FROM logs WHERE "+condition+" ORDER BY id")
			assert.Equal(t, expected, strings.NewReplacer("[", "", "]", "", ",", " ").Replace(rows), condition)
		}
		assert.JSONEq(t, `[[1,2],["1",1],[2.5,1],[true,1],[[1],1]]`, n.queryRows(t, "SELECT v, count(*) FROM logs GROUP BY v ORDER BY v"))
		assert.JSONEq(t, `[[5.5,1.375,1,2.5,5,null,null]]`, n.queryRows(t, "SELECT sum(v), avg(v), min(v), max(v), count(DISTINCT v), sum(id) / 0, exp(1000) FROM logs"))
		bounded := n.runQueryRequest(t, object{"sql": "SELECT id FROM logs ORDER BY id;", "start": "2026-01-08T04:00:00Z", "end": "2026-01-08T06:00:00+01:00"})
		assert.Equal(t, "[[1],[2],[3]]", encodeJSON(bounded.Rows))
		unbounded := n.runQueryRequest(t, object{"sql": "SELECT count(*) FROM logs", "start": "0001-01-01T00:00:00Z", "end": "9999-12-31T23:59:59Z"})
		assert.Equal(t, "[[6]]", encodeJSON(unbounded.Rows))
		n.cluster.forceCompaction(t)
	}
}

func TestQueryRequestAndErrors(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "errors", nil)
	reply := requireStatus(t, http.StatusOK, n.postJSON("/v1/query", object{"sql": "SELECT * FROM spans"}))
	require.Contains(t, string(reply.body), `"rows":[]`)
	for _, name := range []string{"snapshot", "stale", "rows_scanned", "bytes_read", "elapsed_ms"} {
		require.Contains(t, decodeJSON[struct{ Stats object }](t, reply.body).Stats, name)
	}
	for _, sql := range []string{
		"SELEC 1", "SELECT FROM logs", "SELECT a FROM other", "SELECT absent_function(a) FROM logs", "SELECT a, count(*) FROM logs", "DROP TABLE logs",
		"SELECT 'a FROM logs", "SELECT a FROM logs; SELECT a FROM logs", "SELECT a FROM logs, spans", "SELECT a FROM logs WHERE count(*) > 1",
		"SELECT a FROM logs LIMIT -1", "SELECT a FROM logs WHERE regexp_matches(a, '(')", "SELECT a FROM logs ORDER BY 2", "SELECT a FROM logs WHERE search('(a')",
	} {
		_, message := requireStatus(t, http.StatusBadRequest, n.postJSON("/v1/query", object{"sql": sql})).getError()
		assert.Contains(t, message, "position", sql)
	}
	const sql = "SELECT a FROM logs"
	for _, request := range []object{{}, {"sql": 1}, {"sql": sql, "start": "yesterday"}, {"sql": sql, "since": "2026-01-08T04:00:00Z"}, {"sql": sql, "cursor": "x"}} {
		requireStatus(t, http.StatusBadRequest, n.postJSON("/v1/query", request))
	}
	oversized := n.postJSON("/v1/query", object{"sql": sql + strings.Repeat(" ", 1<<20)})
	require.Contains(t, []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge}, oversized.status)
	requireStatus(t, http.StatusServiceUnavailable, sendRequest(http.MethodPost, n.cluster.selectGateway()+"/v1/query", n.key,
		encodeJSON(object{"sql": sql, "allow_stale": true, "min_snapshot": 1 << 50})))
}

func TestPagingReturnsEachEventOnce(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "paging", nil)
	var body strings.Builder
	for index := range 300 { // Three timestamps, and six equal events of each id.
		fmt.Fprintf(&body, `{"ts":%d,"id":%d}`, 1767844800+index%50%3, index%50)
	}
	n.ingestLogs(t, body.String())
	n.ingestLogs(t, body.String())
	n.waitForRows(t, "logs", 600)
	for _, sql := range []string{"SELECT id FROM logs ORDER BY _time LIMIT 7", "SELECT id FROM logs ORDER BY _time DESC LIMIT 100"} {
		copies := map[any]int{}
		for request, pageIndex := (object{"sql": sql}), 0; request["cursor"] != ""; pageIndex++ {
			require.Less(t, pageIndex, 600)
			page := n.runQueryRequest(t, request)
			for _, row := range page.Rows {
				copies[row[0]]++
			}
			if request["cursor"] = page.NextCursor; pageIndex == 3 {
				n.cluster.forceCompaction(t)
			}
		}
		require.Len(t, copies, 50)
		for id, count := range copies {
			require.Equal(t, 12, count, "%s: id %s", sql, id)
		}
	}
}
