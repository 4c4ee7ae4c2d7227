package queryapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

func (q *API) handleQuery(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	start := time.Now()
	var body api.QueryRequest
	if err := httpapi.ReadJSON(r, &body); err != nil {
		return err
	}
	if body.SQL == "" {
		return apierror.New(apierror.Invalid, codeInvalidQueryRequest, `the request has no "sql"`)
	}
	request, err := newQueryRequest(caller, body.SQL, body.TimeRange, body.ReadOptions)
	if err != nil {
		return err
	}
	if err := setParameters(request, body.Params); err != nil {
		return err
	}
	if body.Cursor != "" {
		cursor, err := q.decodeCursor(request, body.Cursor)
		if err != nil {
			return err
		}
		// Later pages read a snapshot at least as new as the first, also with allow_stale.
		request.Query.Now, request.Query.Cursor, request.MinSnapshot = cursor.Now, cursor.Position, max(body.MinSnapshot, cursor.Snapshot)
	}
	factor := forwardedFactor
	if body.Annotate {
		factor = reencodedFactor
	}
	memory := q.replyBudget.newMemory(caller.Tenant, factor)
	defer memory.release()
	if err := q.expandPosition(r.Context(), request, memory); err != nil {
		return err
	}
	if body.Progress || body.PartialResults {
		stream := &queryStream{w: w, memory: memory}
		if ctx := r.Context(); body.Annotate {
			stream.annotate = func(response *queryclient.Response) ([]api.Annotation, error) {
				return q.annotateRowsInSlot(ctx, caller.Tenant, response)
			}
		}
		defer stream.stopUpdates()
		request.OnProgress, request.AcceptsPartials = stream.writeUpdate, body.PartialResults
		return stream.finish(q.computeReply(r.Context(), request, memory, body.Annotate, start))
	}
	parts, err := q.computeReply(r.Context(), request, memory, body.Annotate, start)
	if err == nil {
		writeQueryReply(w, parts...)
	}
	return err
}

// setParameters binds the names in the statement of request to values.
func setParameters(request *queryclient.Request, values map[string]json.RawMessage) error {
	if request.Query.HasNamedParameters = true; len(values) > 0 {
		// An earlier release reads $name as a field.
		request.Query.NamedParameters, request.MinCoordinatorVersion = map[string]string{}, release.ClusterVersion3
	}
	for name, text := range values {
		if _, err := plan.ParseNamedParameter(string(text)); err != nil {
			return apierror.New(apierror.Invalid, codeInvalidQueryRequest, `%.60q in "params": %v`, name, err)
		}
		request.Query.NamedParameters[name] = string(text)
	}
	return nil
}

// computeReply runs request, and returns the parts whose concatenation is the api.QueryResponse.
func (q *API) computeReply(ctx context.Context, request *queryclient.Request, memory *replyMemory, annotates bool, start time.Time) ([][]byte, error) {
	response, err := q.runQuery(ctx, request, memory)
	if err != nil {
		return nil, err
	}
	// The rows are already JSON, so they are written between the other members without being parsed.
	suffix := struct {
		Annotations []api.Annotation `json:"annotations,omitempty"`
		NextCursor  string           `json:"next_cursor,omitempty"`
		Warnings    []string         `json:"warnings,omitempty"`
		Stats       api.QueryStats   `json:"stats"`
	}{Warnings: response.Result.Warnings, Stats: summarizeQueries(start, response)}
	if position := response.Result.NextCursor; position != "" {
		suffix.NextCursor = q.encodeCursor(request, queryCursor{Now: request.Query.Now, Position: plan.AbbreviateCursor(position), Snapshot: response.Snapshot})
	}
	if annotates {
		if suffix.Annotations, err = q.annotateRowsInSlot(ctx, memory.owner, response); err != nil {
			return nil, err
		}
	}
	columnsJSON, columnsErr := json.Marshal(response.Result.Columns)
	suffixJSON, suffixErr := json.Marshal(suffix)
	if err := errors.Join(columnsErr, suffixErr); err != nil {
		return nil, fmt.Errorf("encode query reply: %w", err)
	}
	suffixJSON[0] = ','
	return [][]byte{[]byte(`{"columns":`), columnsJSON, []byte(`,"rows":`), response.Result.Rows, suffixJSON}, nil
}

// runQuery sends request, and charges the response to memory.
func (q *API) runQuery(ctx context.Context, request *queryclient.Request, memory *replyMemory) (*queryclient.Response, error) {
	request.ReserveResponse = memory.reserve
	return q.querier.Query(ctx, request)
}

func checkTimeRange(timeRange api.TimeRange) error {
	if timeRange.Start != nil && timeRange.End != nil && timeRange.Start.After(*timeRange.End) {
		return apierror.New(apierror.Invalid, codeInvalidQueryRequest, "start %s is after end %s",
			timeRange.Start.Format(time.RFC3339Nano), timeRange.End.Format(time.RFC3339Nano))
	}
	return nil
}

func newQueryRequest(caller auth.Caller, sql string, timeRange api.TimeRange, options api.ReadOptions) (*queryclient.Request, error) {
	if err := checkTimeRange(timeRange); err != nil {
		return nil, err
	}
	convertBound := func(bound *time.Time) *int64 {
		if bound == nil {
			return nil
		}
		return new(plan.ClampTime(*bound))
	}
	request := caller.NewQueryRequest(plan.Request{SQL: sql, Start: convertBound(timeRange.Start), End: convertBound(timeRange.End), Now: clock.Now().UnixNano()})
	request.AllowStale, request.MinSnapshot, request.WaitForIngest = options.AllowStale, options.MinSnapshot, options.WaitForIngest
	request.NoCache, request.NoReadCache = options.NoCache, options.NoReadCache
	return request, nil
}

// summarizeQueries adds up the statistics of the queries behind one reply, and reports their oldest snapshot and largest lag.
func summarizeQueries(start time.Time, responses ...*queryclient.Response) api.QueryStats {
	stats := api.QueryStats{ID: responses[0].ID, Snapshot: responses[0].Snapshot, LagSeconds: new(0.0), ElapsedMS: float64(time.Since(start).Microseconds()) / 1000}
	for _, response := range responses {
		stats.Snapshot = min(stats.Snapshot, response.Snapshot)
		stats.Stale = stats.Stale || response.IsStale
		if response.Lag == nil {
			stats.LagSeconds = nil
		} else if stats.LagSeconds != nil {
			*stats.LagSeconds = max(*stats.LagSeconds, float64(response.Lag.Milliseconds()+1)/1000)
		}
		stats.QueuedMS += response.Times.QueuedMS
		stats.ThrottledMS += response.Times.ThrottledMS
		stats.CPUMS += response.Times.CPUMS
		stats.RowsScanned += response.Stats.Scan.RowsScanned
		stats.BytesRead += response.Stats.Scan.BytesRead
		stats.FilesScanned += response.Stats.FilesScanned
		stats.FilesCached += response.Stats.FilesCached
		stats.ObjectReads += response.Stats.ObjectReads
	}
	return stats
}

// writeQueryReply writes the concatenation of parts, which is one JSON value.
func writeQueryReply(w http.ResponseWriter, parts ...[]byte) {
	parts = append(parts, []byte{'\n'})
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	w.Header()["Content-Type"] = httpapi.JSONContentType
	w.Header().Set("Content-Length", strconv.Itoa(length))
	httpapi.SetReplyDeadline(w)
	for _, part := range parts {
		if _, err := w.Write(part); err != nil {
			return // The client is gone.
		}
	}
}

// writeChargedJSON is httpapi.WriteJSON for a reply that holds a replyMemory.
func writeChargedJSON(w http.ResponseWriter, value any) error {
	httpapi.SetReplyDeadline(w)
	return httpapi.WriteJSON(w, http.StatusOK, value)
}
