package queryapi

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

type fields = map[string]any

// commitFields adds one file of events at unixSeconds, each with its index as the field "sequence".
func (f *queryFixture) commitFields(table tenant.Table, unixSeconds int64, rows ...fields) {
	events := make([]batch.Event, len(rows))
	for index, row := range rows {
		events[index] = batch.Event{Time: unixSeconds * int64(time.Second), Fields: maps.Clone(row)}
		events[index].Fields["sequence"] = int64(index)
	}
	f.storage.Commit(f.t, f.getStream(table), events)
}

func (f *queryFixture) countMatches(search string, timeRange api.TimeRange) (count int64) {
	f.t.Helper()
	request := api.QueryRequest{SQL: "SELECT count(*) FROM logs WHERE search(" + quoteSQL(search, `'`) + ")", TimeRange: timeRange}
	require.NoError(f.t, json.Unmarshal(callQueryEndpoint[api.QueryResponse](f, 200, "/v1/query", request).Rows[0][0], &count))
	return count
}

func TestLevelIsTheSameInSearchSQLAndAnnotations(t *testing.T) {
	t.Parallel()
	rowsByLevel := map[string][]fields{
		"error": {
			{"level": int64(50)}, {"level": "ERROR"}, {"level": "[err]"}, {"severity": "ERROR"}, {"log.level": "error"}, {"levelname": "\x1b[31mERROR\x1b[0m"},
			{"log": `{"level":50,"msg":"x"}`}, {"message": `{"log":{"level":"Error"}}`}, {"message": "ts=1 lvl=err msg=x"}, {"status.code": "error"},
			{"message": `{"severity":"high","level":"error"}`},
		},
		"warn":  {{"level": 40.0}, {"Level": "Warning"}, {"message": "text", "body": `{"severity":"WARNING"}`}},
		"fatal": {{"severity_text": "FATAL2"}},
		"info":  {{"level": "info", "severity": "error"}, {"severity": "info", "message": "level=error"}, {"level": "info", "status": "error"}},
		"":      {{"message": "an error"}, {"status": int64(500)}, {"level": "error-prone"}, {"level": int64(3)}},
	}
	// One file for each event has only that event's columns, and a shared one has sparse columns.
	for _, hasSharedFile := range []bool{false, true} {
		f := newQueryFixture(t)
		var allRows []fields
		for level, rows := range rowsByLevel {
			for _, row := range rows {
				row["expected"] = level
				if allRows = append(allRows, row); !hasSharedFile {
					f.commitFields(tenant.Logs, 1, row)
				}
			}
		}
		if hasSharedFile {
			f.commitFields(tenant.Logs, 1, allRows...)
		}
		for _, level := range []string{"error", "warn", "fatal", "info"} {
			expectedCount := int64(len(rowsByLevel[level]))
			assert.Equal(t, expectedCount, f.countMatches("level:"+level, api.TimeRange{}), level)
			assert.Equal(t, expectedCount, f.countMatches("level:"+level+" expected:"+level, api.TimeRange{}), level)
			assert.Equal(t, int64(len(allRows))-expectedCount, f.countMatches("-level:"+level, api.TimeRange{}), level)
		}
		assert.EqualValues(t, 15, f.countMatches("level:>=warn", api.TimeRange{}))
		reply := callQueryEndpoint[api.QueryResponse](f, 200, "/v1/query", api.QueryRequest{SQL: "SELECT expected, coalesce(event_level(), '') FROM logs"})
		require.Len(t, reply.Rows, len(allRows))
		require.Empty(t, reply.Warnings)
		for _, row := range reply.Rows {
			assert.Equal(t, string(row[0]), string(row[1]))
		}
		reply = callQueryEndpoint[api.QueryResponse](f, 200, "/v1/query", api.QueryRequest{SQL: "SELECT * FROM logs", Annotate: true})
		require.Len(t, reply.Annotations, len(allRows))
		for index, row := range reply.Rows {
			assert.Contains(t, string(row[1]), fmt.Sprintf(`"expected":%q`, reply.Annotations[index].Level))
		}
	}
}

func TestLevelSearchAlsoReadsOtherFieldsAndText(t *testing.T) {
	t.Parallel()
	f := newQueryFixture(t)
	f.commitFields(tenant.Logs, 1, fields{"payload": `{"level":50}`}, fields{"message": "[level:error] disk full"}, fields{"message": "[level:info] error"})
	assert.EqualValues(t, 2, f.countMatches("level:error", api.TimeRange{}))
}

func TestTraceIsFoundByEverySpellingOfItsID(t *testing.T) {
	t.Parallel()
	for id, spellings := range map[string][]string{
		"00000000000000000fab4c1d9e7f3a52": {"0fab4c1d9e7f3a52", "fab4c1d9e7f3a52", "0FAB4C1D9E7F3A52", "00000000-0000-0000-0fab-4c1d9e7f3a52"},
		"0bf92f3577b34da6a3ce929d0e0e4736": {
			"bf92f3577b34da6a3ce929d0e0e4736", "0BF92F35-77B3-4DA6-A3CE-929D0E0E4736", "00-0bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01",
			"projects/shop/traces/0bf92f3577b34da6a3ce929d0e0e4736",
		},
	} {
		f, logCount := newQueryFixture(t), 0
		spellings = append(spellings, id)
		for _, spelling := range spellings {
			for _, row := range []fields{
				{"trace_id": spelling}, {"TraceId": spelling}, {"traceID": spelling}, {"trace.id": spelling},
				{"log": `{"traceID":"` + spelling + `"}`}, {"message": "INFO [trace_id=" + spelling + "] saved"},
			} {
				f.commitFields(tenant.Logs, 1, row, fields{"trace_id": "1" + id[1:]}, fields{"message": "unrelated " + spelling})
				logCount++
			}
		}
		f.commitFields(tenant.Spans, 1, fields{"trace_id": id}, fields{"trace_id": id[:31] + "f"})
		for _, spelling := range spellings {
			trace := callQueryEndpoint[api.TraceResponse](f, 200, "/v1/traces/"+url.PathEscape(spelling), nil)
			assert.Equal(t, []int{1, logCount}, []int{len(trace.Spans), len(trace.Logs)}, spelling)
			assert.EqualValues(t, logCount, f.countMatches("trace_id:"+spelling, api.TimeRange{}), spelling)
			for _, event := range trace.Logs {
				assert.Equal(t, id, event.Annotation.TraceID, string(event.Fields))
			}
		}
		request := api.QueryRequest{SQL: "SELECT count(*) FROM logs WHERE event_trace_id() = '" + id + "'"}
		assert.Equal(t, fmt.Sprint(logCount), string(callQueryEndpoint[api.QueryResponse](f, 200, "/v1/query", request).Rows[0][0]))
	}
}

func TestContextIsThatOfThePodOrHost(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		row                             fields
		expectedFields, expectedChoices []string
	}{
		{fields{"pod": "a", "filename": "cart.py"}, []string{"pod"}, []string{"pod", "filename"}},
		{fields{"host.hostname": "a", "http.host": "shop"}, []string{"host.hostname"}, []string{"host.hostname"}},
		{fields{"filename": "cart.py"}, []string{}, []string{"filename"}},
		{fields{"filename": "/var/log/syslog"}, []string{"filename"}, []string{"filename"}},
	} {
		f := newQueryFixture(t)
		f.commitFields(tenant.Logs, 1, test.row)
		encoded, err := json.Marshal(test.row)
		require.NoError(t, err)
		reply := callQueryEndpoint[api.ContextResponse](f, 200, "/v1/context", api.ContextRequest{Event: api.Event{Time: time.Unix(1, 0), Fields: encoded}})
		assert.Equal(t, test.expectedFields, reply.SourceFields)
		assert.True(t, slices.Equal(test.expectedChoices, reply.SourceCandidates), reply.SourceCandidates)
	}
}

func TestTraceOmitsSpansOfAnotherTraceThatMentionIt(t *testing.T) {
	t.Parallel()
	f := newQueryFixture(t)
	f.commitFields(tenant.Spans, 1, fields{"traceId": "AB12"}, fields{"traceId": "cd34", "message": "retry trace_id=ab12"})
	spans := callQueryEndpoint[api.TraceResponse](f, 200, "/v1/traces/ab12", nil).Spans
	require.Len(t, spans, 1)
	assert.Zero(t, parseSequence(t, spans[0].Fields))
}
