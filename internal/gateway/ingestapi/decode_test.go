package ingestapi

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestCostEstimateFollowsTheFormat(t *testing.T) {
	const size = 100_000
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(make([]byte, size))
	require.NoError(t, errors.Join(err, writer.Close()))
	for contentType, expected := range map[string]int{"application/json": size, "text/csv; charset=utf-8": size * csvCostFactor} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/ingest/logs", nil)
		request.Header = http.Header{"Content-Type": {contentType}, "Content-Encoding": {"gzip"}}
		format, err := nativeProtocol{}.parseHeaders(request)
		require.NoError(t, err)
		require.Equal(t, expected, format.estimateCost(compressed.Bytes()), contentType)
	}
}

func TestRequestIDIsStable(t *testing.T) {
	id := computeRequestID(tenant.Ref{ID: "acme", Incarnation: 7}, tenant.Spans, "key", []byte("{}"))
	require.Equal(t, "3ae3558689e82a8b52f83b875cd01f81", fmt.Sprintf("%x", id))
}
