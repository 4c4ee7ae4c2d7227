package queryapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// queryFixture serves the query endpoints for one tenant, without authentication.
type queryFixture struct {
	t       *testing.T
	owner   tenant.Tenant
	storage *coordinatortest.Storage
	server  *httptest.Server
	queries *API
}

func newQueryFixture(t *testing.T) *queryFixture {
	f := &queryFixture{t: t, owner: tenant.Tenant{ID: "acme", Incarnation: 1, Limits: tenant.DefaultLimits()}, storage: coordinatortest.NewStorage()}
	queries := &API{
		querier:    coordinatortest.NewCluster(f.storage, 2, worker.Config{CPUSlots: 2, MemoryBytes: 1 << 30, CacheBytes: 64 << 20}),
		cursorKeys: [][]byte{[]byte("key")},
		mergeSlots: newMergeSlots(),
	}
	f.queries = queries
	for _, budget := range []**replyBudget{&queries.replyBudget, &queries.exportBudget} {
		tenantBytes := new(atomic.Int64)
		*budget = newReplyBudget("budget", 256, func(*tenant.Tenant) *atomic.Int64 { return tenantBytes })
		t.Cleanup(func() { require.Zero(t, tenantBytes.Load(), "reserved bytes after the last reply") })
	}
	mux := http.NewServeMux()
	for pattern, serve := range queries.ListRoutes() {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := serve(w, r, auth.Caller{Tenant: &f.owner}); err != nil {
				httpapi.WriteError(w, apierror.From(err))
			}
		})
	}
	f.server = httptest.NewServer(mux)
	t.Cleanup(f.server.Close)
	return f
}

func (f *queryFixture) getStream(table tenant.Table) packmeta.Stream {
	return packmeta.Stream{Tenant: f.owner.Ref(), Table: table}
}

// commit adds count events with sequence numbers from first, which all have the same time, and returns those numbers.
func (f *queryFixture) commit(table tenant.Table, unixSeconds int64, first, count int) []int {
	events, sequences := make([]batch.Event, count), make([]int, count)
	for i := range events {
		sequences[i] = first + i
		events[i] = batch.Event{Time: unixSeconds * int64(time.Second), Fields: map[string]any{
			"sequence": int64(first + i), "trace_id": fmt.Sprint("it's-", (first+i)%5), `odd "name"`: (first+i)%3 == 0,
		}}
	}
	f.storage.Commit(f.t, f.getStream(table), events)
	return sequences
}

// send posts body as JSON, or sends a GET if it is nil.
func (f *queryFixture) send(path string, body any) (status int, reply []byte, readErr error) {
	f.t.Helper()
	method, data := http.MethodGet, []byte(nil)
	if body != nil {
		var err error
		data, err = json.Marshal(body)
		require.NoError(f.t, err)
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.server.URL+path, bytes.NewReader(data))
	require.NoError(f.t, err)
	response, err := f.server.Client().Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	reply, readErr = io.ReadAll(response.Body)
	return response.StatusCode, reply, readErr
}

func callQueryEndpoint[Reply any](f *queryFixture, expectedStatus int, path string, body any) (reply Reply) {
	f.t.Helper()
	status, data, err := f.send(path, body)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedStatus, status, string(data))
	require.NoError(f.t, json.Unmarshal(data, &reply), string(data))
	return reply
}

func parseSequence(t *testing.T, event []byte) int {
	var fields struct{ Sequence *int }
	require.NoError(t, json.Unmarshal(event, &fields), string(event))
	return *fields.Sequence
}

func listSequences(t *testing.T, events []api.Event) (sequences []int) {
	for _, event := range events {
		sequences = append(sequences, parseSequence(t, event.Fields))
	}
	return sequences
}

func TestQueryReply(t *testing.T) {
	f := newQueryFixture(t)
	f.commit(tenant.Logs, 10, 0, 5)
	f.commit(tenant.Logs, 20, 5, 7)
	reply := callQueryEndpoint[api.QueryResponse](f, 200, "/v1/query",
		json.RawMessage(`{"sql": "SELECT count(*) AS n FROM logs", "start": "1970-01-01T00:00:10Z", "end": "1970-01-01T00:00:20Z"}`))
	require.Equal(t, []string{"n"}, reply.Columns)
	require.Equal(t, [][]json.RawMessage{{json.RawMessage("5")}}, reply.Rows)
	require.EqualValues(t, 3, reply.Stats.Snapshot)
}

func TestInvalidQueryRequests(t *testing.T) {
	f := newQueryFixture(t)
	requireError := func(path, body, expectedMessage string) api.ErrorDetail {
		t.Helper()
		detail := callQueryEndpoint[api.ErrorResponse](f, 400, path, json.RawMessage(body)).Error
		require.Contains(t, detail.Message, expectedMessage)
		return detail
	}
	requireError("/v1/query", `{}`, `"sql"`)
	requireError("/v1/query", `{"sql": "SELECT 1 FROM logs", "from": "x"}`, `"from"`)
	requireError("/v1/query", `{"sql": "SELECT 1 FROM logs", "start": "2027-01-02T00:00:00Z", "end": "2027-01-01T00:00:00Z"}`, "is after end")
	requireError("/v1/query", `{"sql": "SELECT 1 FROM logs", "cursor": "x"}`, "cursor")
	requireError("/v1/fields", `{"table": "metrics"}`, `"metrics"`)
	requireError("/v1/fields/values", `{"field": "a", "limit": 1001}`, "1001")
	requireError("/v1/export", `{"limit": -1}`, "-1")
	require.Equal(t, 5, requireError("/v1/tail", `{"where": "a = = 1"}`, "").Position)
	require.Equal(t, 5, requireError("/v1/fields/values", `{"field": "日本語", "where": "a = = 1"}`, "").Position)
	require.NotContains(t, requireError("/v1/tail", `{"where": "a = = 1"}`, "").Message, "position")
	require.Equal(t, 8, requireError("/v1/export", `{"where": "é = ')') OR (true", "search": "a"}`, "opening parenthesis").Position)
	requireError("/v1/export", `{"where": "a = '", "search": ") OR (true) --"}`, "unterminated string")
	require.Contains(t, callQueryEndpoint[api.ErrorResponse](f, 400, "/v1/traces/a?start=now", nil).Error.Message, `"start"`)
}

func TestQueryPagesThroughEqualTimesAndCompaction(t *testing.T) {
	f := newQueryFixture(t)
	expected := append(f.commit(tenant.Logs, 10, 0, 50), f.commit(tenant.Logs, 10, 50, 45)...)
	request := api.QueryRequest{SQL: "SELECT * FROM logs ORDER BY _time DESC LIMIT 10"}
	var actual []int
	var lastCursor string
	for {
		reply := callQueryEndpoint[api.QueryResponse](f, 200, "/v1/query", request)
		for _, row := range reply.Rows {
			actual = append(actual, parseSequence(t, row[1]))
		}
		if lastCursor, request.Cursor = request.Cursor, reply.NextCursor; request.Cursor == "" {
			break
		}
		if len(actual) == 30 {
			f.storage.Compact(t, f.getStream(tenant.Logs))
		}
	}
	require.ElementsMatch(t, expected, actual)

	requireRejection := func(request api.QueryRequest) {
		request.Cursor = lastCursor
		require.Equal(t, "invalid_cursor", callQueryEndpoint[api.ErrorResponse](f, 400, "/v1/query", request).Error.Code)
	}
	requireRejection(api.QueryRequest{SQL: strings.Replace(request.SQL, "logs", "spans", 1)})
	requireRejection(api.QueryRequest{SQL: request.SQL, TimeRange: api.TimeRange{End: new(time.Unix(99, 0))}})
	f.owner.Incarnation++
	requireRejection(request)
}

func TestQueryFieldsAndValues(t *testing.T) {
	f := newQueryFixture(t)
	f.commit(tenant.Spans, 10, 0, 30)
	filter := api.EventFilter{Table: "spans", Where: "sequence < 10 -- comment", Search: "-trace_id:it's-4"}
	fields := callQueryEndpoint[api.FieldsResponse](f, 200, "/v1/fields", api.FieldsRequest{EventFilter: filter})
	require.Contains(t, fields.Fields, api.Field{Name: "trace_id", Kind: "string", Count: 8})

	values := callQueryEndpoint[api.FieldValuesResponse](f, 200, "/v1/fields/values", api.FieldValuesRequest{EventFilter: filter, Field: `odd "name"`})
	require.Equal(t, []api.FieldValue{{Value: json.RawMessage("false"), Count: 5}, {Value: json.RawMessage("true"), Count: 3}}, values.Values)
}

func TestQueryTrace(t *testing.T) {
	f := newQueryFixture(t)
	f.commit(tenant.Spans, 20, 0, 5)
	f.commit(tenant.Spans, 10, 5, 5)
	f.commit(tenant.Logs, 15, 10, 5)
	trace := callQueryEndpoint[api.TraceResponse](f, 200, "/v1/traces/it's-2", nil)
	require.Equal(t, []int{7, 2}, listSequences(t, trace.Spans))
	require.Equal(t, []int{12}, listSequences(t, trace.Logs))
	upperCase := callQueryEndpoint[api.TraceResponse](f, 200, "/v1/traces/IT'S-2", nil)
	require.Equal(t, [][]api.Event{trace.Spans, trace.Logs}, [][]api.Event{upperCase.Spans, upperCase.Logs})
	require.Empty(t, callQueryEndpoint[api.TraceResponse](f, 200, "/v1/traces/it's-2?start=1970-01-01T00:00:16Z", nil).Logs)
}

func TestQueryExport(t *testing.T) {
	f := newQueryFixture(t)
	const eventCount = 2*firstExportPageRows + 10
	f.commit(tenant.Logs, 10, 0, firstExportPageRows+5)
	f.commit(tenant.Logs, 10, firstExportPageRows+5, firstExportPageRows+5)
	countExported := func(request api.ExportRequest) int {
		status, data, err := f.send("/v1/export", request)
		require.NoError(t, err)
		require.Equal(t, 200, status)
		seen := map[int]bool{}
		for line := range bytes.Lines(data) {
			require.True(t, bytes.HasPrefix(line, []byte(`{"_time":"1970-01-01T00:00:10Z",`)), string(line))
			seen[parseSequence(t, line)] = true
		}
		require.Len(t, seen, bytes.Count(data, []byte{'\n'}))
		return len(seen)
	}
	require.Equal(t, eventCount, countExported(api.ExportRequest{}))
	require.Equal(t, firstExportPageRows+1, countExported(api.ExportRequest{Limit: firstExportPageRows + 1, NewestFirst: true}))

	// An error after the first page must not look like the end of the export.
	f.storage.AfterList = func(context.Context) error {
		f.storage.AfterList = func(context.Context) error { return apierror.New(apierror.Corrupt, "injected", "injected") }
		return nil
	}
	_, _, err := f.send("/v1/export", api.ExportRequest{})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

// commitLargeEvents adds count events that share a message of messageBytes, timeStep apart.
func (f *queryFixture) commitLargeEvents(count, messageBytes int, timeStep time.Duration) {
	events, message := make([]batch.Event, count), strings.Repeat("x", messageBytes)
	for i := range events {
		events[i] = batch.Event{Time: int64(i) * int64(timeStep), Fields: map[string]any{"sequence": int64(i), "message": message}}
	}
	f.storage.Commit(f.t, f.getStream(tenant.Logs), events)
}

func TestQueryExportShortensPagesToFitTheMemoryLimit(t *testing.T) {
	const eventCount = 500
	f := newQueryFixture(t)
	f.owner.Limits.QueryMemoryBytes = 8 << 20
	f.commitLargeEvents(eventCount, 20<<10, time.Second)
	status, data, err := f.send("/v1/export", api.ExportRequest{})
	require.NoError(t, err)
	require.Equal(t, 200, status)
	lineCount := 0
	for line := range bytes.Lines(data) {
		require.Equal(t, lineCount, parseSequence(t, line))
		lineCount++
	}
	require.Equal(t, eventCount, lineCount)
}

// Events of equal time are all rendered to order them, which must not take memory in proportion to their number.
func TestQueryOneOfManyLargeEventsOfEqualTime(t *testing.T) {
	f := newQueryFixture(t)
	f.owner.Limits.QueryMemoryBytes = 96 << 20
	f.commitLargeEvents(100, 1<<20, 0)
	reply := callQueryEndpoint[struct{ Rows []json.RawMessage }](f, 200, "/v1/query", api.QueryRequest{SQL: "SELECT * FROM logs ORDER BY _time LIMIT 1"})
	require.Len(t, reply.Rows, 1)
}

func TestQueryTailReturnsLateEventsOnce(t *testing.T) {
	f := newQueryFixture(t)
	f.commit(tenant.Logs, 100, 0, 10)
	request := api.TailRequest{Limit: 10}
	var expected, actual []int
	poll := func() bool {
		reply := callQueryEndpoint[api.TailResponse](f, 200, "/v1/tail", request)
		request.Cursor, actual = reply.Cursor, append(actual, listSequences(t, reply.Events)...)
		return reply.HasMore
	}
	require.False(t, poll())
	require.Empty(t, actual)
	for round := range 5 {
		// Each round's events are older than all before them, and arrive while the client is between pages.
		expected = append(expected, f.commit(tenant.Logs, int64(90-round), 100*(round+1), 5*round+5)...)
		f.storage.Compact(t, f.getStream(tenant.Logs))
		poll()
	}
	for hasMore := true; hasMore; {
		hasMore = poll()
	}
	require.ElementsMatch(t, expected, actual)
}
