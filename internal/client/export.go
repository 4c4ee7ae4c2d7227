package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/api"
)

// lastByteWriter keeps the last byte that is written to it.
type lastByteWriter byte

func (w *lastByteWriter) Write(data []byte) (int, error) {
	if len(data) > 0 {
		*w = lastByteWriter(data[len(data)-1])
	}
	return len(data), nil
}

// Export writes the selected events to output, as NDJSON. It retries only until it has written something.
func (c *Client) Export(ctx context.Context, request api.ExportRequest, output io.Writer) error {
	var copyErr error
	readBody := func(body io.Reader) ([]byte, error) {
		ending := lastByteWriter('\n')
		byteCount, err := io.Copy(io.MultiWriter(output, &ending), body)
		if err == nil && ending != '\n' { // A proxy has ended an aborted transfer in good order.
			err = io.ErrUnexpectedEOF
		}
		if err != nil && byteCount > 0 {
			copyErr, err = fmt.Errorf("the export is incomplete after %d bytes: %w", byteCount, err), nil
		}
		return nil, err
	}
	if err := c.sendJSON(ctx, call{method: http.MethodPost, path: "/v1/export", readBody: readBody, hasOutput: new(atomic.Bool)}, request, nil); err != nil {
		return err
	}
	return copyErr
}
