package queryapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// readAllPages calls afterFirstPage, unless it is nil, before it requests the second page.
func (f *queryFixture) readAllPages(sql string, afterFirstPage func()) (rows [][]json.RawMessage) {
	for request := (api.QueryRequest{SQL: sql}); ; afterFirstPage = nil {
		reply := callQueryEndpoint[api.QueryResponse](f, 200, "/v1/query", request)
		if rows, request.Cursor = append(rows, reply.Rows...), reply.NextCursor; request.Cursor == "" {
			return rows
		}
		require.Less(f.t, len(request.Cursor), 8<<10)
		require.Less(f.t, len(rows), 1000, "paging does not end: %s", sql)
		if afterFirstPage != nil {
			afterFirstPage()
		}
	}
}

func TestPagesOfComputedQueriesEqualTheWholeResult(t *testing.T) {
	f := newQueryFixture(t)
	for index := range 3 {
		f.commit(tenant.Logs, int64(10+index), 9*index, 9)
		f.commit(tenant.Spans, int64(11+index), 100+5*index, 5)
	}
	for _, statement := range []string{
		"SELECT DISTINCT _time, trace_id FROM logs",
		"SELECT * FROM logs UNION ALL SELECT * FROM spans",
		"SELECT _time FROM logs UNION ALL SELECT _time FROM spans",
		"SELECT _time, trace_id FROM logs UNION SELECT _time, trace_id FROM spans",
		"SELECT DISTINCT _time, trace_id FROM (SELECT * FROM logs UNION ALL SELECT * FROM spans)",
		"SELECT l.* FROM logs l JOIN (SELECT DISTINCT trace_id FROM spans) s USING (trace_id)",
		"SELECT s._time, l.sequence FROM logs l LEFT JOIN spans s ON s.sequence = l.sequence + 100",
		"SELECT *, lag(sequence) OVER (ORDER BY _time) AS previous FROM logs",
		"SELECT * FROM logs WHERE trace_id IN (SELECT trace_id FROM spans)",
		"WITH sorted AS (SELECT * FROM logs ORDER BY _time) SELECT * FROM sorted",
	} {
		for _, order := range []string{" ORDER BY _time", " ORDER BY 1 DESC"} {
			expected := f.readAllPages(statement+order, nil)
			actual := f.readAllPages(statement+order+" LIMIT 4", nil)
			require.Equal(t, fmt.Sprintf("%s", expected), fmt.Sprintf("%s", actual), statement+order)
		}
	}
}

func TestPagesOfComputedQueriesReturnOldEventsOnceWhileTiesArrive(t *testing.T) {
	for _, statement := range []string{
		"SELECT sequence, _time FROM logs UNION ALL SELECT sequence, _time FROM spans",
		"SELECT sequence, count(*) OVER () FROM logs",
	} {
		f := newQueryFixture(t)
		expected := f.commit(tenant.Logs, 10, 0, 10)
		var actual []int
		for _, row := range f.readAllPages(statement+" ORDER BY _time LIMIT 4", func() {
			f.commit(tenant.Logs, 9, 100, 3)
			f.commit(tenant.Logs, 10, 200, 7)
		}) {
			var sequence int
			if require.NoError(t, json.Unmarshal(row[0], &sequence)); sequence < 100 {
				actual = append(actual, sequence)
			}
		}
		require.ElementsMatch(t, expected, actual, statement)
	}
}

func TestCursorWithALargeSortKeyIsAccepted(t *testing.T) {
	f := newQueryFixture(t)
	prefix := strings.Repeat("x", 600<<10)
	for _, sequence := range []int64{0, 3, 1, 2, 1} {
		f.storage.Commit(t, f.getStream(tenant.Logs), []batch.Event{{Time: 1, Fields: map[string]any{"sequence": sequence, "message": fmt.Sprint(prefix, sequence)}}})
	}
	requireAllRows := func(source string, afterFirstPage func()) {
		rows := f.readAllPages("SELECT sequence FROM "+source+" ORDER BY _time, message LIMIT 1", afterFirstPage)
		require.Equal(t, "[[0] [1] [1] [2] [3]]", fmt.Sprintf("%s", rows), source)
	}
	requireAllRows("logs", nil)
	requireAllRows("(SELECT * FROM logs UNION ALL SELECT * FROM spans)", nil)
	requireAllRows("logs", func() { f.storage.ExpireOldestFile(f.getStream(tenant.Logs)) })
}

func TestContextAmongMoreTiesThanOneResultHolds(t *testing.T) {
	f := newQueryFixture(t)
	events := make([]batch.Event, 2*tiePageRows+2)
	for index := range events {
		events[index] = batch.Event{Time: 2, Fields: map[string]any{"sequence": int64(1)}}
	}
	events = append(events, batch.Event{Time: 1, Fields: map[string]any{"sequence": int64(0)}}, batch.Event{Time: 3, Fields: map[string]any{"sequence": int64(2)}})
	f.storage.Commit(t, f.getStream(tenant.Logs), events)
	for occurrence, expected := range map[int][]int{0: {0, 1, 1}, 2*tiePageRows + 1: {1, 1, 2}, -1: {1, 1, 2}, -2*tiePageRows - 2: {0, 1, 1}} {
		reply := callQueryEndpoint[api.ContextResponse](f, 200, "/v1/context", api.ContextRequest{
			Event: api.Event{Time: time.Unix(0, 2), Fields: json.RawMessage(`{"sequence":1}`)}, Occurrence: occurrence, Before: 1, After: 1,
		})
		require.Equal(t, expected, listSequences(t, reply.Events))
		require.Equal(t, 1, reply.EventIndex)
	}
}

func TestContextCountsOnlyIdenticalEventsFromEitherEnd(t *testing.T) {
	f := newQueryFixture(t)
	var events []batch.Event
	for index, fields := range []map[string]any{{"a": "x", "b": "y"}, {"a": "x"}, {"a": "x"}, {"a": "x", "b": "y"}} {
		events = append(events, batch.Event{Time: 2, Fields: fields}, batch.Event{Time: 2, Fields: map[string]any{"sequence": int64(index)}})
	}
	f.storage.Commit(t, f.getStream(tenant.Logs), events)
	for occurrence, expected := range map[int]int{0: 1, 1: 2, -1: 2, -2: 1} {
		reply := callQueryEndpoint[api.ContextResponse](f, 200, "/v1/context", api.ContextRequest{
			Event: api.Event{Time: time.Unix(0, 2), Fields: json.RawMessage(`{"a":"x"}`)}, Occurrence: occurrence, Before: 2, After: 1,
		})
		require.Equal(t, 2, reply.EventIndex)
		require.Equal(t, []int{expected}, listSequences(t, reply.Events[3:]), occurrence)
	}
}

func TestContextComparesReencodedArraysByValue(t *testing.T) {
	event := api.Event{Fields: json.RawMessage(`{"a":[1.0, {"b":"\u00e9","c":null}]}`)}
	for anchor, expected := range map[string]bool{`{"a":[1,{"c":null,"b":"é"}]}`: true, `{"a":[1,{"c":null,"b":"e"}]}`: false, `{"a":[1]}`: false} {
		require.Equal(t, expected, hasFields(event, gjson.Parse(anchor).Map(), false), anchor)
	}
}

func TestTraceWithMoreLogsThanOneResultHoldsIsTruncated(t *testing.T) {
	t.Parallel()
	f := newQueryFixture(t)
	events := make([]batch.Event, plan.MaxResultRows+1)
	for index := range events {
		events[index] = batch.Event{Time: int64(index + 1), Fields: map[string]any{"trace_id": "a"}}
	}
	f.storage.Commit(t, f.getStream(tenant.Logs), events)
	f.storage.Commit(t, f.getStream(tenant.Spans), events[:1])
	trace := callQueryEndpoint[api.TraceResponse](f, 200, "/v1/traces/a", nil)
	require.Equal(t, []string{"the reply has only the 100000 earliest logs"}, trace.Warnings)
	require.Equal(t, []int{1, plan.MaxResultRows}, []int{len(trace.Spans), len(trace.Logs)})
	require.EqualValues(t, 1, trace.Logs[0].Time.UnixNano())
}

func TestMoreFieldsThanOneResultHoldsAreTruncated(t *testing.T) {
	t.Parallel()
	f := newQueryFixture(t)
	events := make([]batch.Event, 100)
	for index := range events {
		events[index] = batch.Event{Time: 1, Fields: map[string]any{"shared": true}}
		for fieldIndex := range plan.MaxResultRows / len(events) {
			events[index].Fields[fmt.Sprint(index, "_", fieldIndex)] = true
		}
	}
	f.storage.Commit(t, f.getStream(tenant.Logs), events)
	reply := callQueryEndpoint[api.FieldsResponse](f, 200, "/v1/fields", api.FieldsRequest{})
	require.Equal(t, []string{"the reply has only the 100000 most frequent fields"}, reply.Warnings)
	require.Equal(t, "shared", reply.Fields[0].Name)
}

func TestExportThatFailsBetweenPagesEndsInsideALine(t *testing.T) {
	f := newQueryFixture(t)
	f.commit(tenant.Logs, 10, 0, firstExportPageRows+1)
	f.storage.AfterList = func(context.Context) error {
		f.storage.AfterList = func(context.Context) error { return apierror.New(apierror.Corrupt, "injected", "injected") }
		return nil
	}
	_, data, err := f.send("/v1/export", api.ExportRequest{})
	require.Error(t, err)
	lastLine := data[bytes.LastIndexByte(data, '\n')+1:]
	require.NotEmpty(t, lastLine)
	require.False(t, json.Valid(lastLine))
}
