package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/zorvane/zorvane/internal/api"
)

// ListFields returns the names and kinds of the fields of the selected events.
func (c *Client) ListFields(ctx context.Context, request api.FieldsRequest) (api.FieldsResponse, error) {
	return callForResponse[api.FieldsResponse](ctx, c, http.MethodPost, "/v1/fields", request)
}

// ListFieldValues returns the most frequent values of one field.
func (c *Client) ListFieldValues(ctx context.Context, request api.FieldValuesRequest) (api.FieldValuesResponse, error) {
	return callForResponse[api.FieldValuesResponse](ctx, c, http.MethodPost, "/v1/fields/values", request)
}

// GetTrace returns the spans and logs of one trace.
func (c *Client) GetTrace(ctx context.Context, traceID string, timeRange api.TimeRange) (api.TraceResponse, error) {
	return c.FindTrace(ctx, TraceRequest{ID: traceID, TimeRange: timeRange})
}

// TraceRequest selects a trace. An empty table name stands for the built-in table.
type TraceRequest struct {
	ID, SpansTable, LogsTable string
	api.TimeRange
}

// FindTrace is GetTrace with a choice of tables.
func (c *Client) FindTrace(ctx context.Context, request TraceRequest) (api.TraceResponse, error) {
	parameters := url.Values{}
	for name, table := range map[string]string{"spans_table": request.SpansTable, "logs_table": request.LogsTable} {
		if table != "" {
			parameters.Set(name, table)
		}
	}
	for name, bound := range map[string]*time.Time{"start": request.Start, "end": request.End} {
		if bound != nil {
			parameters.Set(name, bound.Format(time.RFC3339Nano))
		}
	}
	return callForResponse[api.TraceResponse](ctx, c, http.MethodGet, "/v1/traces/"+url.PathEscape(request.ID)+"?"+parameters.Encode(), nil)
}

// Tail returns the events that became visible after the request's position.
func (c *Client) Tail(ctx context.Context, request api.TailRequest) (api.TailResponse, error) {
	var response api.TailResponse
	err := c.sendJSON(ctx, call{method: http.MethodPost, path: "/v1/tail", timeout: c.config.TailTimeout}, request, &response)
	return response, err
}

// GetContext returns the events of one source around an event.
func (c *Client) GetContext(ctx context.Context, request api.ContextRequest) (api.ContextResponse, error) {
	return callForResponse[api.ContextResponse](ctx, c, http.MethodPost, "/v1/context", request)
}

// GetServiceMap returns the services of a table of spans, and the calls between them.
func (c *Client) GetServiceMap(ctx context.Context, request api.ServiceMapRequest) (api.ServiceMap, error) {
	return callForResponse[api.ServiceMap](ctx, c, http.MethodPost, "/v1/service-map", request)
}

// ListPatterns groups messages into patterns, and can compare them with those of another range.
func (c *Client) ListPatterns(ctx context.Context, request api.PatternsRequest) (api.PatternsResponse, error) {
	return callForResponse[api.PatternsResponse](ctx, c, http.MethodPost, "/v1/patterns", request)
}
