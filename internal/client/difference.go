package client

import (
	"context"
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
)

// ListDifferences returns the values of fields that distinguish some events from a baseline.
func (c *Client) ListDifferences(ctx context.Context, request api.DifferencesRequest) (api.DifferencesResponse, error) {
	return callForResponse[api.DifferencesResponse](ctx, c, http.MethodPost, "/v1/differences", request)
}
