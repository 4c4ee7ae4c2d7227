package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/api"
)

// ListQueries returns the running and recent queries of the key's tenant.
func (c *Client) ListQueries(ctx context.Context) (api.QueryList, error) {
	return callForResponse[api.QueryList](ctx, c, http.MethodGet, "/v1/queries", nil)
}

// QueryWithProgress is Query, and calls onUpdate for each update that precedes the result. After a retry, the updates start again.
func (c *Client) QueryWithProgress(ctx context.Context, request api.QueryRequest, onUpdate func(api.QueryUpdate)) (response api.QueryResponse, err error) {
	request.Progress = true
	readBody := func(body io.Reader) ([]byte, error) { return readLastLine(body, onUpdate) }
	err = c.sendJSON(ctx, call{method: http.MethodPost, path: "/v1/query", readBody: readBody}, request, &response)
	return response, err
}

// readLastLine returns the line of a streamed reply that is no update.
func readLastLine(body io.Reader, onUpdate func(api.QueryUpdate)) ([]byte, error) {
	for lines := bufio.NewReader(body); ; {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		var decoded struct {
			api.QueryUpdate
			Status            int `json:"status"`
			RetryAfterSeconds int `json:"retry_after_seconds"`
		}
		if err == nil {
			err = json.Unmarshal(line, &decoded)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("read streamed reply: %w", err)
		case decoded.IsPartial:
			onUpdate(decoded.QueryUpdate)
		case decoded.Error != nil:
			return nil, &Error{ErrorDetail: *decoded.Error, Status: decoded.Status, RetryAfter: time.Duration(decoded.RetryAfterSeconds) * time.Second}
		default:
			_, _ = io.Copy(io.Discard, lines) // Reading the end keeps the connection.
			return line, nil
		}
	}
}
