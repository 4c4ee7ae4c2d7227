package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The routes that list usage: of all tenants with the admin token, and of an API key's tenant.
const (
	AdminUsagePath  = "/admin/v1/usage"
	TenantUsagePath = "/v1/usage/history"
)

// ListUsage returns the rows of path, which is [AdminUsagePath] or [TenantUsagePath].
func (c *Client) ListUsage(ctx context.Context, path string, parameters url.Values) ([]api.UsageRow, error) {
	var history api.UsageHistory
	err := c.sendJSON(ctx, call{method: http.MethodGet, path: path + "?" + parameters.Encode()}, nil, &history)
	return history.Rows, err
}

// CopyUsage is ListUsage, but copies the reply to output as it arrives. It does not retry once it has written something.
func (c *Client) CopyUsage(ctx context.Context, path string, parameters url.Values, output io.Writer) error {
	var interruption error
	err := c.sendWithRetries(ctx, call{method: http.MethodGet, path: path + "?" + parameters.Encode(), hasOutput: new(atomic.Bool), readBody: func(body io.Reader) ([]byte, error) {
		_, interruption = io.Copy(output, body)
		return nil, nil
	}}, nil)
	if interruption != nil {
		return &Error{Status: http.StatusOK, ErrorDetail: api.ErrorDetail{Message: "the listing is incomplete: " + interruption.Error()}}
	}
	return err
}

// SetTenantSuspended suspends or resumes a tenant.
func (c *Client) SetTenantSuspended(ctx context.Context, id string, isSuspended bool) (tenant.Tenant, error) {
	method := http.MethodDelete
	if isSuspended {
		method = http.MethodPut
	}
	return callForResponse[tenant.Tenant](ctx, c, method, getTenantPath(id)+"/suspension", nil)
}
