package client

import (
	"context"
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
)

// ListTables returns the tables that the key may use.
func (c *Client) ListTables(ctx context.Context) (api.TableList, error) {
	return callForResponse[api.TableList](ctx, c, http.MethodGet, "/v1/tables", nil)
}
