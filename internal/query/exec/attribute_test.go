package exec_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestAttributeSearchesArePrunedByTheFilters(t *testing.T) {
	t.Parallel()
	const fileCount, fileRowCount = 8, 5000
	formatID := func(index int) string { return fmt.Sprintf("%016x", uint64(index+1)*0x9e3779b97f4a7c15>>4) }
	targetID := formatID(fileRowCount + 7)
	for name, newRow := range map[string]func(id, level string) fields{
		"OTLP": func(id, level string) fields { return fields{"trace_id": strings.Repeat("0", 16) + id, "level": level} },
		"other fields": func(id, level string) fields {
			return fields{"TraceId": strings.ToUpper(id), "severity": strings.ToUpper(level)}
		},
		"UUID": func(id, level string) fields {
			return fields{"trace.id": "00000000-0000-0000-" + id[:4] + "-" + id[4:], "log.level": level}
		},
		"JSON line": func(id, level string) fields {
			return fields{"log": fmt.Sprintf(`{"lvl":%q,"traceID":%q}`, level, strings.TrimLeft(id, "0"))}
		},
		"logfmt line": func(id, level string) fields {
			return fields{"message": fmt.Sprintf("severity=%s traceparent=00-0000000000000000%s-00f067aa0ba902b7-01", level, id)}
		},
	} {
		var files []*testFile
		for fileIndex := range fileCount {
			files = append(files, mergeFiles(t, writeFile(t, generateEvents(fileRowCount, func(index int) fields {
				id, level := formatID(fileIndex*fileRowCount+index), "info"
				if id == targetID {
					level = "fatal"
				}
				row := newRow(id, level)
				row["note"] = fmt.Sprintf("order k%d was shipped", index)
				return row
			}))))
		}
		for _, search := range []string{"trace_id:" + targetID, "level:fatal"} {
			// Each spelling of an ID is a false positive in about 0.8% of the filters.
			for maxScannedCount, options := range map[int64]exec.Options{2: {}, fileCount: {DisableIndexes: true}} {
				result, stats, err := execution{options: options}.run(t, plan.Request{SQL: "SELECT * FROM logs WHERE search('" + search + "')"}, files)
				require.NoError(t, err)
				assert.Equal(t, 1, result.RowCount, "%s in %s", search, name)
				assert.LessOrEqual(t, stats.RowGroupsScanned, maxScannedCount, "%s in %s", search, name)
			}
		}
	}
}

// BenchmarkAttributes times the statements of the web UI's histogram and of a trace lookup.
func BenchmarkAttributes(b *testing.B) {
	logs, spans := writeCompactedCorpus(b, tenant.Logs, *logCount), writeCompactedCorpus(b, tenant.Spans, *logCount/2)
	id := decodeRows(b, []byte(queryRows(b, "SELECT trace_id FROM logs WHERE trace_id IS NOT NULL ORDER BY _time LIMIT 1 OFFSET 1000", logs...)))[0][0]
	var x execution
	benchmarkQuery(b, "Trace", x, fmt.Sprintf("SELECT * FROM logs WHERE search('trace_id:%s')", id), logs, spans)
	benchmarkQuery(b, "LevelSearch", x, "SELECT count(*) FROM logs WHERE search('level:error')", logs)
	benchmarkQuery(b, "Histogram", x, "SELECT time_bucket(INTERVAL '10 seconds', _time), event_level(), count(*) FROM logs GROUP BY 1, 2", logs)
	benchmarkQuery(b, "Patterns", x, "SELECT log_pattern(coalesce(message, msg, log, body, name)::VARCHAR), count(*) FROM logs GROUP BY 1", logs)
}
