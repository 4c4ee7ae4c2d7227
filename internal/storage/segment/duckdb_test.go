package segment_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// queryDuckDB runs query, in which FILE stands for file, and returns its rows.
func queryDuckDB(t *testing.T, file testFile, query string) (rows []map[string]any) {
	t.Helper()
	if _, err := exec.LookPath("duckdb"); err != nil {
		t.Skip("duckdb is not on PATH")
	}
	inputPath, outputPath := filepath.Join(t.TempDir(), "input.parquet"), filepath.Join(t.TempDir(), "output.json")
	require.NoError(t, os.WriteFile(inputPath, file.data, 0o600))
	statement := fmt.Sprintf("SET threads = 1; COPY (%s) TO '%s'", strings.ReplaceAll(query, "FILE", "'"+inputPath+"'"), outputPath)
	messages, err := exec.CommandContext(t.Context(), "duckdb", "-c", statement).CombinedOutput()
	require.NoError(t, err, "%s", messages)
	output, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	decoder := json.NewDecoder(bytes.NewReader(output))
	for decoder.UseNumber(); decoder.More(); {
		var row map[string]any
		require.NoError(t, decoder.Decode(&row))
		rows = append(rows, row)
	}
	return rows
}

var kindSuffix = regexp.MustCompile(`~(bool|int|float|string|array)\d*$`)

// requireDuckDBEvents reads file by the rules in docs/formats/segment.md.
func requireDuckDBEvents(t *testing.T, expected []batch.Event, file testFile) {
	t.Helper()
	// The rows leave out their nulls, which are most of a wide file.
	query := "SELECT json_merge_patch('{}', to_json(event)) AS event FROM (SELECT * REPLACE (epoch_ns(_time) AS _time) FROM FILE) AS event"
	var actual []batch.Event
	for _, row := range queryDuckDB(t, file, query) {
		event := batch.Event{Fields: map[string]any{}}
		for name, value := range row["event"].(map[string]any) {
			switch name {
			case "_time":
				event.Time = convertNumber(t, value).(int64)
			case "_overflow":
				for _, element := range value.([]any) {
					entry := element.(map[string]any)
					event.Fields[entry["name"].(string)] = convertFoldedValue(t, entry["kind"].(string), entry["value"].(string))
				}
			default:
				event.Fields[kindSuffix.ReplaceAllString(name, "")] = convertNumber(t, value)
			}
		}
		actual = append(actual, event)
	}
	formatValue := func(value any) string {
		if array, isArray := value.(batch.Array); isArray {
			value = string(array)
		}
		return formatTypedValue(value)
	}
	requireEqualLines(t, formatEvents(expected, formatValue), formatEvents(actual, formatValue))
}

func convertNumber(t *testing.T, value any) any {
	t.Helper()
	number, isNumber := value.(json.Number)
	switch {
	case !isNumber:
		return value
	case strings.ContainsAny(string(number), ".e"):
		return convertFoldedValue(t, "float", string(number))
	default:
		return convertFoldedValue(t, "int", string(number))
	}
}

func convertFoldedValue(t *testing.T, kind, text string) (value any) {
	t.Helper()
	var err error
	switch value = text; kind {
	case "bool":
		value, err = strconv.ParseBool(text)
	case "int":
		value, err = strconv.ParseInt(text, 10, 64)
	case "float":
		value, err = strconv.ParseFloat(text, 64)
	}
	require.NoError(t, err)
	return value
}

func TestDuckDBReadsWorkload(t *testing.T) {
	t.Parallel()
	for _, requestIndex := range []int{0, 6, 9} {
		batches := generateBatches(t, workload.Config{Seed: 2, Shape: workload.MixedTypes}, workload.GetMixTable(requestIndex), 8)
		fresh := writeFile(t, new(segment.Writer), batches...)
		requireDuckDBEvents(t, collectEvents(batches...), fresh)
		requireDuckDBEvents(t, collectEvents(batches...), compactFiles(t, fresh))
	}
}

func TestDuckDBReadsEveryEncoding(t *testing.T) {
	t.Parallel()
	events := generateVariedEvents(24_000)
	events[0].Fields["sequence"], events[1].Fields["sequence"] = int64(math.MinInt64), int64(math.MaxInt64)
	fresh := writeEvents(t, events)
	requireDuckDBEvents(t, events, fresh)
	// The outliers form a second row group, which lacks most columns and has nothing folded.
	outliers := []batch.Event{{Time: 5, Fields: map[string]any{"sequence": int64(-1)}}, {Time: -5}}
	compact := compactFiles(t, fresh, writeEvents(t, outliers))
	require.Len(t, compact.parseFooter(t).RowGroups, 2)
	requireDuckDBEvents(t, slices.Concat(events, outliers), compact)

	rows := queryDuckDB(t, compact, "SELECT count(*) AS n FROM FILE WHERE sequence BETWEEN 100 AND 199 AND _time > '2020-01-01'")
	require.Equal(t, json.Number("100"), rows[0]["n"])
}

func TestDuckDBColumnNames(t *testing.T) {
	t.Parallel()
	file := writeEvents(t, []batch.Event{
		{Fields: map[string]any{"code": "x", "Host": "a", "HOST": "b", "_TIME": true, "_overflow": 0.5, "": "empty", "http.status": int64(1)}},
		{Fields: map[string]any{"code": int64(1), "host": "c", "tags": batch.Array("[]")}},
		{Fields: map[string]any{"code": int64(2), "host": "d"}},
	})
	var columns []string
	for _, row := range queryDuckDB(t, file, "SELECT * FROM (DESCRIBE SELECT * FROM FILE)") {
		columns = append(columns, fmt.Sprint(row["column_name"], " ", row["column_type"]))
	}
	require.ElementsMatch(t, []string{
		"_time TIMESTAMP_NS", "code BIGINT", "code~string VARCHAR", "host VARCHAR", "Host~string VARCHAR", "HOST~string2 VARCHAR",
		"_TIME~bool BOOLEAN", "_overflow~float DOUBLE", "~string VARCHAR", "http.status BIGINT", "tags VARCHAR",
	}, columns)
}

func TestCompressedSegmentsRoundTrip(t *testing.T) {
	t.Parallel()
	writer := segment.Writer{IsCompressed: true}
	for index, shape := range workload.Shapes {
		batches := generateBatches(t, workload.Config{Seed: 2, Shape: shape}, workload.GetMixTable(3*index), 10)
		events, fresh := collectEvents(batches...), writeFile(t, &writer, batches...)
		require.Less(t, fresh.info.Size, writeFile(t, new(segment.Writer), batches...).info.Size)
		requireEvents(t, events, fresh)
		intermediate, _ := mergeFiles(t, segment.MergeOptions{IsIntermediate: true, IsCompressed: true}, fresh)
		requireEvents(t, events, intermediate)
		if shape == workload.Reference {
			t.Run("DuckDB", func(t *testing.T) { requireDuckDBEvents(t, events, intermediate) })
		}
	}
}

// DuckDB joins the columns of several files by name without regard to case. This is the recipe of docs/formats/segment.md.
func TestDuckDBSeparatesNamesThatDifferInCaseAcrossFiles(t *testing.T) {
	t.Parallel()
	otherPath := filepath.Join(t.TempDir(), "other.parquet")
	require.NoError(t, os.WriteFile(otherPath, writeEvents(t, []batch.Event{{Fields: map[string]any{"Host": "upper"}}}).data, 0o600))
	query := strings.ReplaceAll(`SELECT name, host FROM read_parquet(FILES, union_by_name = true, filename = true)
		JOIN (SELECT file_name AS filename, name FROM parquet_schema(FILES) WHERE lower(name) = 'host') USING (filename) ORDER BY name`, "FILES", "[FILE, '"+otherPath+"']")
	rows := queryDuckDB(t, writeEvents(t, []batch.Event{{Fields: map[string]any{"host": "lower"}}}), query)
	require.Equal(t, []map[string]any{{"name": "Host", "host": "upper"}, {"name": "host", "host": "lower"}}, rows)
}
