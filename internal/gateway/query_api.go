package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/clock"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// queryReplyTimeout bounds how long a slow client holds a result in memory.
	queryReplyTimeout = time.Minute

	codeInvalidQueryRequest = "invalid_request"
)

// queryAPI serves the endpoints that need the query scope. Each of them becomes one or more SQL
// queries, so all of them are under the tenant's query limits.
type queryAPI struct {
	querier Queries
	// cursorKey authenticates cursors. It is the same on every gateway.
	cursorKey []byte
}

func (s *Server) registerQueryRoutes() {
	queries := &queryAPI{querier: s.Queries, cursorKey: s.node.Credentials.DeriveKey("query cursor")}
	for pattern, serve := range queries.listRoutes() {
		s.handleTenant(pattern, tenant.ScopeQuery, serve)
	}
}

func (q *queryAPI) listRoutes() map[string]tenantHandler {
	return map[string]tenantHandler{
		"POST /v1/query":         q.handleQuery,
		"POST /v1/fields":        q.handleFields,
		"POST /v1/fields/values": q.handleFieldValues,
		"GET /v1/traces/{id}":    q.handleTrace,
		"POST /v1/export":        q.handleExport,
		"POST /v1/tail":          q.handleTail,
	}
}

func (q *queryAPI) handleQuery(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant) error {
	start := time.Now()
	var body api.QueryRequest
	if err := readJSON(r, &body); err != nil {
		return err
	}
	if body.SQL == "" {
		return apierror.New(apierror.Invalid, codeInvalidQueryRequest, `the request has no "sql"`)
	}
	request, err := newQueryRequest(owner, body.SQL, body.TimeRange, body.ReadOptions)
	if err != nil {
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
	response, err := q.runQuery(r.Context(), request)
	if err != nil {
		return err
	}

	// The rows are already JSON, so they are written between the other members without being parsed.
	suffix := struct {
		NextCursor string         `json:"next_cursor,omitempty"`
		Stats      api.QueryStats `json:"stats"`
	}{Stats: summarizeQueries(start, response)}
	if position := response.Result.NextCursor; position != "" {
		suffix.NextCursor = q.encodeCursor(request, queryCursor{Now: request.Query.Now, Position: position, Snapshot: response.Snapshot})
	}
	columnsJSON, columnsErr := json.Marshal(response.Result.Columns)
	suffixJSON, suffixErr := json.Marshal(suffix)
	if err := errors.Join(columnsErr, suffixErr); err != nil {
		return fmt.Errorf("encode query reply: %w", err)
	}
	suffixJSON[0] = ','
	writeQueryReply(w, []byte(`{"columns":`), columnsJSON, []byte(`,"rows":`), response.Result.Rows, suffixJSON)
	return nil
}

// runQuery sends request with the credential in ctx, so that a coordinator with a newer view can reject a revoked key.
func (q *queryAPI) runQuery(ctx context.Context, request *coordinator.Request) (*coordinator.Response, error) {
	request.Credential, _ = ctx.Value(credentialContextKey{}).(*coordinator.Credential)
	return q.querier.Query(ctx, request)
}

func newQueryRequest(owner *tenant.Tenant, sql string, timeRange api.TimeRange, options api.ReadOptions) (*coordinator.Request, error) {
	if timeRange.Start != nil && timeRange.End != nil && timeRange.Start.After(*timeRange.End) {
		return nil, apierror.New(apierror.Invalid, codeInvalidQueryRequest, "start %s is after end %s",
			timeRange.Start.Format(time.RFC3339Nano), timeRange.End.Format(time.RFC3339Nano))
	}
	convertBound := func(bound *time.Time) *int64 {
		if bound == nil {
			return nil
		}
		return new(plan.ClampTime(*bound))
	}
	return &coordinator.Request{
		Tenant:      *owner,
		Query:       plan.Request{SQL: sql, Start: convertBound(timeRange.Start), End: convertBound(timeRange.End), Now: clock.Now().UnixNano()},
		AllowStale:  options.AllowStale,
		MinSnapshot: options.MinSnapshot,
		NoCache:     options.NoCache,
		NoReadCache: options.NoReadCache,
	}, nil
}

// summarizeQueries adds up the statistics of the queries behind one reply, and reports their oldest snapshot.
func summarizeQueries(start time.Time, responses ...*coordinator.Response) api.QueryStats {
	stats := api.QueryStats{Snapshot: responses[0].Snapshot, ElapsedMS: float64(time.Since(start).Microseconds()) / 1000}
	for _, response := range responses {
		stats.Snapshot = min(stats.Snapshot, response.Snapshot)
		stats.Stale = stats.Stale || response.IsStale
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
	w.Header()["Content-Type"] = jsonContentType
	w.Header().Set("Content-Length", strconv.Itoa(length))
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(queryReplyTimeout))
	for _, part := range parts {
		if _, err := w.Write(part); err != nil {
			return // The client is gone.
		}
	}
}
