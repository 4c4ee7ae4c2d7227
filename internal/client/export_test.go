package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
)

func TestExportThatEndsInsideALineFails(t *testing.T) {
	t.Parallel()
	for body, expectedErr := range map[string]error{"": nil, "{}\n": nil, "{}\n{": io.ErrUnexpectedEOF} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) }))
		t.Cleanup(proxy.Close)
		require.ErrorIs(t, New(Config{URLs: []string{proxy.URL}}).Export(t.Context(), api.ExportRequest{}, io.Discard), expectedErr, body)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestExportOutlastsAPauseOfItsGateway(t *testing.T) {
	t.Parallel()
	resumed := make(chan struct{})
	paused := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/export" {
			_, _ = io.WriteString(w, "{}\n")
			_ = http.NewResponseController(w).Flush()
			<-resumed
			_, _ = io.WriteString(w, "{}\n")
		}
	}))
	t.Cleanup(paused.Close)
	monitor := NewMonitor([]string{paused.URL}, http.DefaultClient)
	var output strings.Builder
	err := New(Config{URLs: []string{paused.URL}, Monitor: monitor}).Export(t.Context(), api.ExportRequest{}, writerFunc(func(data []byte) (int, error) {
		if output.Len() == 0 {
			monitor.gateways[paused.URL].cancelAttempts() // The verdict that the gateway is unresponsive
			time.AfterFunc(2*minSilence, func() { close(resumed) })
		}
		return output.Write(data)
	}))
	require.NoError(t, err)
	require.Equal(t, "{}\n{}\n", output.String())
}
