package exec_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	jsonprotocol "github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

var (
	logCount        = flag.Int("log-count", 1_000_000, "number of logs in the benchmark corpus, which has half as many spans")
	corpusDirectory = flag.String("corpus-directory", "", "if set, the benchmark corpus is also written there as NDJSON, for other engines")
)

// writeCorpus returns fresh segments of the reference corpus, with rowsPerFile events each.
func writeCorpus(b *testing.B, table tenant.Table, eventCount, rowsPerFile int, ndjsonPath string) (files []*testFile) {
	ndjson, err := os.Create(ndjsonPath)
	require.NoError(b, err)
	defer ndjson.Close()
	events := workload.NewGenerator(workload.Config{Seed: 1})
	var writer segment.Writer
	var body []byte
	for range eventCount / rowsPerFile {
		body = events.AppendEvents(body[:0], table, rowsPerFile)
		_, err := ndjson.Write(body)
		require.NoError(b, err)
		decoded, err := jsonprotocol.Decode(body, protocol.Options{})
		require.NoError(b, err)
		data, info, err := writer.AppendSegment(nil, decoded.Batch)
		require.NoError(b, err)
		files = append(files, openFile(b, data, info))
	}
	return files
}

// writeCompactedCorpus returns files of a million events, newest first.
func writeCompactedCorpus(b *testing.B, table tenant.Table, eventCount int) (files []*testFile) {
	path := os.DevNull
	if *corpusDirectory != "" {
		path = filepath.Join(*corpusDirectory, table.String()+".ndjson")
	}
	for inputs := range slices.Chunk(writeCorpus(b, table, eventCount, 25_000, path), 40) {
		files = append(files, mergeFiles(b, inputs...))
	}
	slices.Reverse(files)
	return files
}

func benchmarkQuery(b *testing.B, name string, x execution, sql string, tables ...[]*testFile) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		var gaps []time.Duration
		var lastYield time.Time
		x.options.Budget = newBudget(4 << 30)
		x.options.Yield = func() error {
			gaps, lastYield = append(gaps, time.Since(lastYield)), time.Now()
			return nil
		}
		for b.Loop() {
			for _, files := range tables {
				lastYield = time.Now()
				if _, _, err := x.run(b, plan.Request{SQL: sql}, files); err != nil {
					b.Fatal(err)
				}
			}
		}
		if slices.Sort(gaps); len(gaps) > 0 && !x.usesPartials {
			b.ReportMetric(gaps[len(gaps)*99/100].Seconds()*1000, "p99-ms/yield")
			b.ReportMetric(gaps[len(gaps)-1].Seconds()*1000, "max-ms/yield")
		}
	})
}

// BenchmarkQueries times compiling, scanning and finalizing on one core. The
// first nine queries are the ones compared with other engines; the rest cover the other operators.
func BenchmarkQueries(b *testing.B) {
	logs, spans := writeCompactedCorpus(b, tenant.Logs, *logCount), writeCompactedCorpus(b, tenant.Spans, *logCount/2)
	findSample := func(sql string) any {
		return decodeRows(b, []byte(queryRows(b, sql+" ORDER BY _time LIMIT 1 OFFSET 1000", logs...)))[0][0]
	}
	token := findSample(`SELECT regexp_extract(message, '\d{7}') FROM logs WHERE regexp_matches(message, '^\w+ \d{7} ')`)
	trace := findSample("SELECT trace_id FROM logs WHERE trace_id IS NOT NULL")
	b.Logf("token %s, trace %s", token, trace)
	var x execution
	benchmarkQuery(b, "ErrorsByService", x, "SELECT service, count(*) FROM logs WHERE level = 'error' GROUP BY service", logs)
	benchmarkQuery(b, "MinuteAndLevel", x, "SELECT time_bucket(INTERVAL '1 minute', _time), level, count(*) FROM logs GROUP BY 1, 2", logs)
	benchmarkQuery(b, "QuantileByRoute", x, "SELECT http.route, approx_quantile(duration_ms, 0.99) FROM logs GROUP BY 1", logs)
	benchmarkQuery(b, "RareToken", x, fmt.Sprintf("SELECT * FROM logs WHERE has_token(message, '%s')", token), logs)
	benchmarkQuery(b, "NewestPhrase", x, "SELECT * FROM logs WHERE message LIKE '%connection reset by peer%' ORDER BY _time DESC LIMIT 100", logs)
	benchmarkQuery(b, "Substring", x, "SELECT count(*) FROM logs WHERE message LIKE '%eadline exce%'", logs)
	benchmarkQuery(b, "Trace", x, fmt.Sprintf("SELECT * FROM logs WHERE trace_id = '%s'", trace), logs, spans)
	benchmarkQuery(b, "TopUsers", x, "SELECT user_id, count(*) n FROM logs WHERE user_id IS NOT NULL GROUP BY 1 ORDER BY n DESC LIMIT 10", logs)
	benchmarkQuery(b, "DistinctUsers", x, "SELECT count(DISTINCT user_id) FROM logs", logs)

	benchmarkQuery(b, "Regexp", x, `SELECT count(*) FROM logs WHERE regexp_matches(message, '\d+ could not be \w+: i/o')`, logs)
	benchmarkQuery(b, "ILike", x, "SELECT count(*) FROM logs WHERE message ILIKE '%EADLINE exce%'", logs)
	benchmarkQuery(b, "SearchAllFields", x, `SELECT count(*) FROM logs WHERE search('"i/o timeout" -level:debug')`, logs)
	benchmarkQuery(b, "Arithmetic", x, "SELECT service, avg(http.bytes / duration_ms), max(duration_ms * 2) FROM logs GROUP BY 1", logs)
	benchmarkQuery(b, "Case", x, "SELECT CASE WHEN http.status >= 500 THEN 'a' WHEN level = 'warn' THEN 'b' END, count(*) FROM logs GROUP BY 1", logs)
	benchmarkQuery(b, "Filters", x, "SELECT host, count(*) FILTER (WHERE http.status >= 500), sum(http.bytes), min(duration_ms) FROM logs GROUP BY 1", logs)
	benchmarkQuery(b, "HourOfDay", x, "SELECT hour(_time), count(*) FROM logs GROUP BY 1", logs)
	benchmarkQuery(b, "TopMessages", x, "SELECT message, count(*) n FROM logs GROUP BY 1 ORDER BY n DESC LIMIT 10", logs)
	benchmarkQuery(b, "ApproximateDistinct", x, "SELECT service, approx_count_distinct(user_id) FROM logs GROUP BY 1", logs)
	benchmarkQuery(b, "Median", x, "SELECT http.route, median(duration_ms) FROM logs GROUP BY 1", logs)
	benchmarkQuery(b, "UniqueKey", x, "SELECT span_id, count(*) n FROM spans GROUP BY 1 ORDER BY n DESC LIMIT 10", spans)
	benchmarkQuery(b, "ThreeKeys", x, "SELECT user_id, http.route, host, count(*) n FROM logs GROUP BY ALL ORDER BY n DESC LIMIT 10", logs)
	benchmarkQuery(b, "SortedRows", x, "SELECT duration_ms, span_id, name FROM spans ORDER BY 1 DESC, 2 LIMIT 100000", spans)
	benchmarkQuery(b, "RegexpReplace", x, "SELECT regexp_replace(message, '[0-9]+', 'N', 'g'), count(*) n FROM logs GROUP BY 1 ORDER BY n DESC LIMIT 10", logs)
	benchmarkQuery(b, "Slowest", x, "SELECT * FROM logs ORDER BY duration_ms DESC LIMIT 100", logs)
	benchmarkQuery(b, "Export", x, "SELECT * FROM logs ORDER BY _time DESC LIMIT 100000", logs)
	benchmarkQuery(b, "StringExtremes", x, "SELECT level, min(message), max(trace_id), max(service) FROM logs GROUP BY 1", logs)
	benchmarkQuery(b, "HourlyCount", x, "SELECT time_bucket(INTERVAL '1 hour', _time), count(*) FROM logs GROUP BY 1", logs)
	x.usesPartials = true
	benchmarkQuery(b, "TopUsersWithPartials", x, "SELECT user_id, count(*) n FROM logs WHERE user_id IS NOT NULL GROUP BY 1 ORDER BY n DESC LIMIT 10", logs)
	x = execution{options: exec.Options{DisableIndexes: true}}
	benchmarkQuery(b, "TraceWithoutIndexes", x, fmt.Sprintf("SELECT * FROM logs WHERE trace_id = '%s'", trace), logs, spans)
}

// BenchmarkTinyFiles times a query over 2,000 files of 25 events, with a partial result for each.
func BenchmarkTinyFiles(b *testing.B) {
	files := writeCorpus(b, tenant.Logs, 50_000, 25, os.DevNull)
	x := execution{usesPartials: true}
	benchmarkQuery(b, "Dashboard", x, "SELECT time_bucket(INTERVAL '1 minute', _time), service, count(*), avg(duration_ms) FROM logs WHERE level != 'debug' GROUP BY 1, 2", files)
	benchmarkQuery(b, "Search", x, "SELECT * FROM logs WHERE search('timeout')", files)
}
