package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/zorvane/zorvane/internal/api"
)

func getAlertPath(id string) string { return "/v1/alerts/" + url.PathEscape(id) }

func getSilencePath(id string) string { return "/v1/silences/" + url.PathEscape(id) }

// ListAlerts returns the rules of the key's tenant with their statuses, ordered by ID.
func (c *Client) ListAlerts(ctx context.Context) (api.AlertList, error) {
	return callForResponse[api.AlertList](ctx, c, http.MethodGet, "/v1/alerts", nil)
}

// GetAlert returns one rule with its status and its active instances.
func (c *Client) GetAlert(ctx context.Context, id string) (api.Alert, error) {
	return callForResponse[api.Alert](ctx, c, http.MethodGet, getAlertPath(id), nil)
}

// GetAlertHistory returns the instances of a rule that have fired.
func (c *Client) GetAlertHistory(ctx context.Context, id string) (api.AlertHistory, error) {
	return callForResponse[api.AlertHistory](ctx, c, http.MethodGet, getAlertPath(id)+"/history", nil)
}

// PutAlert creates or replaces the rule with rule.ID.
func (c *Client) PutAlert(ctx context.Context, rule api.AlertRule) (api.Alert, error) {
	return callForResponse[api.Alert](ctx, c, http.MethodPut, getAlertPath(rule.ID), rule)
}

// DeleteAlert deletes one rule.
func (c *Client) DeleteAlert(ctx context.Context, id string) error {
	return c.CallJSON(ctx, http.MethodDelete, getAlertPath(id), nil, nil)
}

// TestAlert evaluates rule over the past windows that end within timeRange.
func (c *Client) TestAlert(ctx context.Context, rule api.AlertRule, timeRange api.TimeRange) (api.AlertTestResult, error) {
	return callForResponse[api.AlertTestResult](ctx, c, http.MethodPost, "/v1/alerts/test", api.AlertTestRequest{Alert: api.Alert{AlertRule: rule}, TimeRange: timeRange})
}

// ListSilences returns the silences that have not ended, ordered by ID.
func (c *Client) ListSilences(ctx context.Context) (api.SilenceList, error) {
	return callForResponse[api.SilenceList](ctx, c, http.MethodGet, "/v1/silences", nil)
}

// PutSilence creates or replaces the silence with silence.ID.
func (c *Client) PutSilence(ctx context.Context, silence api.Silence) (api.Silence, error) {
	return callForResponse[api.Silence](ctx, c, http.MethodPut, getSilencePath(silence.ID), silence)
}

// DeleteSilence ends one silence.
func (c *Client) DeleteSilence(ctx context.Context, id string) error {
	return c.CallJSON(ctx, http.MethodDelete, getSilencePath(id), nil, nil)
}
