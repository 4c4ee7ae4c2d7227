package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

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
