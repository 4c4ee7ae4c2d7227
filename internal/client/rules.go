package client

import (
	"context"
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
)

// GetRules returns the drop and redact rules of the key's tenant.
func (c *Client) GetRules(ctx context.Context) (api.RuleList, error) {
	return callForResponse[api.RuleList](ctx, c, http.MethodGet, "/v1/rules", nil)
}

// PutRules replaces all rules of the key's tenant.
func (c *Client) PutRules(ctx context.Context, rules ...api.Rule) error {
	return c.CallJSON(ctx, http.MethodPut, "/v1/rules", api.RuleList{Rules: append([]api.Rule{}, rules...)}, nil)
}
