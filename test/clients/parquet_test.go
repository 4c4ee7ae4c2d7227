package clients

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet/file"
	"github.com/apache/arrow-go/v18/parquet/metadata"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/stretchr/testify/require"
)

// generateEvents returns events whose columns take every encoding of the segment format. An event's sequence is its index.
func generateEvents(count int) []object {
	random := rand.New(rand.NewPCG(1, 2))
	events := make([]object, count)
	for index := range events {
		event := object{
			"_time":    int64(1_800_000_000_000_000_001) + random.Int64N(int64(time.Minute)),
			"sequence": int64(index),
			"service":  []string{"cart", "", "café\x00\U0001F600"}[random.IntN(3)],
			"trace_id": fmt.Sprintf("%032x", uint64(index/5)*0x9e3779b97f4a7c15),
			"message":  fmt.Sprint("request ", random.IntN(50_000), " finished after a retry on another replica"),
			"status":   int64(200 + random.IntN(4)),
			"extreme":  []int64{math.MinInt64, math.MaxInt64, int64(random.Uint64()), -int64(index)}[random.IntN(4)],
			"mixed":    []any{int64(index), "text", true, 0.5}[random.IntN(4)],
		}
		if random.IntN(3) == 0 {
			event["is_cached"], event["duration.ms"] = random.IntN(2) == 0, float64(random.IntN(1<<30))+0.25
		}
		if index < 50 { // Later row groups lack these columns.
			event["Service"], event[""] = strings.Repeat("long", 1000*index), int64(index)
		}
		for suffix := 0; index%97 == 0 && suffix < index%3; suffix++ { // Most of these are folded.
			event[fmt.Sprint("rare_", index, "_", suffix)] = []any{int64(index), "text", false, 1.5}[random.IntN(4)]
		}
		events[index] = event
	}
	return events
}

// readListedFiles returns the bytes of the files of a tenant's logs.
func (c *cluster) readListedFiles(t *testing.T, tenantID string) (files [][]byte) {
	var listing struct {
		Files []struct {
			Object       string
			Offset, Size int
		}
	}
	c.callAPI(t, adminToken, http.MethodGet, "/admin/v1/tenants/"+tenantID+"/files?table=logs", nil, &listing)
	for _, listed := range listing.Files {
		pack, err := os.ReadFile(filepath.Join(c.getNode(t, "object-store-0").DataDirectory, "objects", "zorvane", listed.Object))
		require.NoError(t, err)
		files = append(files, pack[listed.Offset:listed.Offset+listed.Size])
	}
	return files
}

// readEventsWithArrow decodes a file as docs/formats/segment.md describes it, and checks its statistics.
func readEventsWithArrow(t *testing.T, data []byte) (events []object) {
	parquetReader, err := file.NewParquetReader(bytes.NewReader(data))
	require.NoError(t, err)
	arrowReader, err := pqarrow.NewFileReader(parquetReader, pqarrow.ArrowReadProperties{}, memory.DefaultAllocator)
	require.NoError(t, err)
	table, err := arrowReader.ReadTable(t.Context())
	require.NoError(t, err)
	defer table.Release()
	for range table.NumRows() {
		events = append(events, object{})
	}
	for columnIndex, field := range table.Schema().Fields() {
		name, _, _ := strings.Cut(field.Name, "~")
		var values []any
		for _, chunk := range table.Column(columnIndex).Data().Chunks() {
			for index := range chunk.Len() {
				event := events[len(values)]
				var value any
				switch column := chunk.(type) {
				case *array.List:
					addFoldedValues(t, event, column, index)
				case *array.Timestamp:
					require.Equal(t, arrow.Nanosecond, field.Type.(*arrow.TimestampType).Unit)
					value = int64(column.Value(index))
				default:
					value = column.GetOneForMarshal(index)
				}
				if values = append(values, value); value != nil {
					event[name] = value
				}
			}
		}
		checkStatistics(t, parquetReader.MetaData(), columnIndex, values)
	}
	return events
}

func addFoldedValues(t *testing.T, event object, column *array.List, row int) {
	entries := column.ListValues().(*array.Struct)
	for index, end := column.ValueOffsets(row); index < end; index++ {
		name, kind, text := entries.Field(0).ValueStr(int(index)), entries.Field(1).ValueStr(int(index)), entries.Field(2).ValueStr(int(index))
		var err error
		switch event[name] = text; kind {
		case "int":
			event[name], err = strconv.ParseInt(text, 10, 64)
		case "float", "bool":
			var value any
			err = json.Unmarshal([]byte(text), &value)
			event[name] = value
		}
		require.NoError(t, err)
	}
}

// checkStatistics requires that the bounds and null counts, by which other engines skip row groups, are those of values.
func checkStatistics(t *testing.T, fileMetadata *metadata.FileMetaData, columnIndex int, values []any) {
	for groupIndex := range fileMetadata.NumRowGroups() {
		group := fileMetadata.RowGroup(groupIndex)
		minimum, maximum, nullCount := int64(math.MaxInt64), int64(math.MinInt64), int64(0)
		for _, value := range values[:group.NumRows()] {
			if integer, isInteger := value.(int64); isInteger {
				minimum, maximum = min(minimum, integer), max(maximum, integer)
			} else {
				nullCount++
			}
		}
		values = values[group.NumRows():]
		chunk, err := group.ColumnChunk(columnIndex)
		require.NoError(t, err)
		statistics, err := chunk.Statistics()
		require.NoError(t, err)
		require.True(t, statistics != nil || columnIndex > 0, "_time has no statistics")
		if bounds, hasBounds := statistics.(*metadata.Int64Statistics); hasBounds {
			require.Equal(t, []int64{minimum, maximum, nullCount}, []int64{bounds.Min(), bounds.Max(), bounds.NullCount()}, chunk.PathInSchema())
		}
	}
}

// testArrow reads fresh and compacted files with Apache Arrow, parquet-go and Polars, and compares them with what was sent.
func testArrow(t *testing.T, c *cluster) {
	key := c.createTenant(t, "arrow", nil)
	events := generateEvents(160_000)
	requireStored := func(expected []object) {
		t.Helper()
		actual, rowCount := make([]object, len(expected)), 0
		files := c.readListedFiles(t, "arrow")
		for _, data := range files {
			for _, event := range readEventsWithArrow(t, data) {
				actual[event["sequence"].(int64)] = event
				rowCount++
			}
		}
		require.Equal(t, len(expected), rowCount)
		for index := range expected {
			require.Equal(t, expected[index], actual[index])
		}
		require.Equal(t, summarizeEvents(expected), summarizeWithParquetGo(t, files))
		t.Run("polars", func(t *testing.T) { require.Equal(t, summarizeEvents(expected), summarizeWithPolars(t, files)) })
	}
	sentCount := 0
	for _, end := range []int{1, 200, 30_000, len(events)} {
		c.callAPI(t, key, http.MethodPost, "/v1/ingest/logs", events[sentCount:end], nil)
		sentCount = end
		c.waitForResult(t, key, "SELECT count(*) FROM logs", fmt.Sprintf("[[%d]]", end))
	}
	requireStored(events)
	c.callAPI(t, adminToken, http.MethodPost, "/admin/v1/compact", object{}, nil)
	requireStored(events)
}
