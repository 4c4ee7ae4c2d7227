package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/zorvane/zorvane/internal/api"
)

const deletionsPath = "/v1/deletions"

// DeleteEvents deletes, or with request.DryRun counts, the events that match. Its attempts share an idempotency key, so they make one deletion.
func (c *Client) DeleteEvents(ctx context.Context, request api.DeletionRequest) (deletion api.Deletion, err error) {
	body, err := json.Marshal(request)
	if err == nil {
		header := http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {rand.Text()}}
		err = c.sendWithRetries(ctx, call{method: http.MethodPost, path: deletionsPath, header: header, body: body}, &deletion)
	}
	return deletion, err
}

// GetDeletion returns the state of a deletion.
func (c *Client) GetDeletion(ctx context.Context, id string) (api.Deletion, error) {
	return callForResponse[api.Deletion](ctx, c, http.MethodGet, deletionsPath+"/"+url.PathEscape(id), nil)
}

// ListDeletions returns the tenant's deletions, newest first.
func (c *Client) ListDeletions(ctx context.Context) ([]api.Deletion, error) {
	list, err := callForResponse[api.DeletionList](ctx, c, http.MethodGet, deletionsPath, nil)
	return list.Deletions, err
}
