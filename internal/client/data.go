package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
)

// IngestRequest is one request to /v1/ingest/{table}.
type IngestRequest struct {
	Table tenant.Table
	// Body is sent as it is, so it must already have ContentEncoding.
	Body []byte
	// ContentType defaults to JSON. With "text/plain", each line is an event.
	ContentType string
	// Parameters is the query string, such as api.TimeZoneParameter.
	Parameters url.Values
	// ContentEncoding is "", "gzip" or "zstd".
	ContentEncoding string
	// IdempotencyKey defaults to a random key, so that the attempts of one call are stored once. Set it to have repeated
	// calls stored once too.
	IdempotencyKey string
	// OmitIdempotencyKey sends no key. A retry is then stored twice unless Body identifies itself.
	OmitIdempotencyKey bool
	// FirstAttempt is the time at which an earlier call first sent this request. If it is zero, the call's own retries name its start.
	FirstAttempt time.Time
	// IsOTLP sends Body, an OTLP/JSON request, to the OTLP endpoint of Table. The reply then counts only dropped events.
	IsOTLP bool
	// OTLPTable, unless it is empty, names the table that receives an OTLP request in place of Table.
	OTLPTable string
}

// Ingest stores the events of request. After an error other than a 4xx on the first attempt, they may be stored or not.
func (c *Client) Ingest(ctx context.Context, request IngestRequest) (api.IngestResponse, error) {
	header := http.Header{"Content-Type": {cmp.Or(request.ContentType, "application/x-ndjson")}}
	if request.ContentEncoding != "" {
		header.Set("Content-Encoding", request.ContentEncoding)
	}
	if !request.OmitIdempotencyKey {
		header.Set(api.IdempotencyKeyHeader, cmp.Or(request.IdempotencyKey, rand.Text()))
	}
	var retryHeader http.Header
	if request.FirstAttempt.IsZero() {
		retryHeader = http.Header{api.FirstAttemptHeader: {time.Now().UTC().Format(time.RFC3339Nano)}}
	} else {
		header.Set(api.FirstAttemptHeader, request.FirstAttempt.UTC().Format(time.RFC3339Nano))
	}
	path := "/v1/ingest/" + request.Table.String()
	if request.OTLPTable != "" {
		header.Set(api.TableHeader, request.OTLPTable)
	}
	if request.IsOTLP {
		path = map[tenant.Table]string{tenant.Logs: "/v1/logs", tenant.Spans: "/v1/traces"}[request.Table]
	}
	if len(request.Parameters) > 0 {
		path += "?" + request.Parameters.Encode()
	}
	var response api.IngestResponse
	err := c.sendWithRetries(ctx, call{
		route: IngestRoute, method: http.MethodPost,
		path:        path,
		header:      header,
		retryHeader: retryHeader,
		body:        request.Body,
		timeout:     c.config.IngestTimeout,
		readHeader: func(header http.Header) { // The body of an OTLP reply has no such count.
			response.Dropped, _ = strconv.Atoi(header.Get(api.DroppedEventsHeader))
		},
	}, &response)
	return response, err
}

// CheckReady returns nil if a gateway reports that ingest and queries work.
func (c *Client) CheckReady(ctx context.Context) error {
	return c.CallJSON(ctx, http.MethodGet, "/readyz", nil, nil)
}

// GetUsage returns the limits, usage and shard of the key's tenant.
func (c *Client) GetUsage(ctx context.Context) (api.TenantStatus, error) {
	return callForResponse[api.TenantStatus](ctx, c, http.MethodGet, "/v1/usage", nil)
}

// GetIdentity returns the identity of the key's tenant.
func (c *Client) GetIdentity(ctx context.Context) (api.Identity, error) {
	return callForResponse[api.Identity](ctx, c, http.MethodGet, "/v1/identity", nil)
}

// ListDashboards returns the dashboards of the key's tenant, ordered by ID.
func (c *Client) ListDashboards(ctx context.Context) ([]api.Dashboard, error) {
	list, err := callForResponse[api.DashboardList](ctx, c, http.MethodGet, "/v1/dashboards", nil)
	return list.Dashboards, err
}

// GetDashboard returns one dashboard.
func (c *Client) GetDashboard(ctx context.Context, id string) (api.Dashboard, error) {
	return callForResponse[api.Dashboard](ctx, c, http.MethodGet, getDashboardPath(id), nil)
}

// PutDashboard creates or replaces the dashboard with dashboard.ID.
func (c *Client) PutDashboard(ctx context.Context, dashboard api.Dashboard) error {
	return c.CallJSON(ctx, http.MethodPut, getDashboardPath(dashboard.ID), dashboard, nil)
}

// DeleteDashboard deletes one dashboard.
func (c *Client) DeleteDashboard(ctx context.Context, id string) error {
	return c.CallJSON(ctx, http.MethodDelete, getDashboardPath(id), nil, nil)
}

func getDashboardPath(id string) string {
	return "/v1/dashboards/" + url.PathEscape(id)
}

// Query runs one SQL query.
func (c *Client) Query(ctx context.Context, request api.QueryRequest) (api.QueryResponse, error) {
	return callForResponse[api.QueryResponse](ctx, c, http.MethodPost, "/v1/query", request)
}
