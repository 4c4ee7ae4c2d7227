package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/zorvane/zorvane/internal/api"
)

// ListRunningQueries returns the queries of all tenants that are in progress.
func (c *Client) ListRunningQueries(ctx context.Context) (api.RunningQueryList, error) {
	return callForResponse[api.RunningQueryList](ctx, c, http.MethodGet, "/admin/v1/queries", nil)
}

// CancelQuery makes a running query fail.
func (c *Client) CancelQuery(ctx context.Context, id string) error {
	return c.CallJSON(ctx, http.MethodDelete, "/admin/v1/queries/"+url.PathEscape(id), nil, nil)
}

// ReadAuditLog returns the newest limit entries, of those before the ID beforeID unless that is empty.
func (c *Client) ReadAuditLog(ctx context.Context, beforeID string, limit int) (api.AuditLog, error) {
	return callForResponse[api.AuditLog](ctx, c, http.MethodGet, fmt.Sprintf("/admin/v1/audit-log?limit=%d&before=%s", limit, url.QueryEscape(beforeID)), nil)
}

// GetStorageReport returns a tenant's stored events and bytes per day.
func (c *Client) GetStorageReport(ctx context.Context, tenantID string) (api.StorageReport, error) {
	return callForResponse[api.StorageReport](ctx, c, http.MethodGet, getTenantPath(tenantID)+"/storage", nil)
}
