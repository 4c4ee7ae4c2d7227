package web_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/web"
)

func TestServeAsset(t *testing.T) {
	serveAsset := func(name, etag string) (*httptest.ResponseRecorder, bool) {
		recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
		request.Header.Set("If-None-Match", etag)
		return recorder, web.ServeAsset(recorder, request, name)
	}
	for name, expectedType := range map[string]string{
		web.IndexName: "text/html", "lib/dom.js": "text/javascript", "styles/base.css": "text/css", "icon.svg": "image/svg+xml",
	} {
		reply, isFound := serveAsset(name, "")
		require.True(t, isFound, name)
		require.Contains(t, reply.Header().Get("Content-Type"), expectedType)
		require.Contains(t, reply.Header().Get("Content-Security-Policy"), "default-src 'none'")
		require.NotContains(t, reply.Header().Get("Content-Security-Policy"), "unsafe")
		revalidation, _ := serveAsset(name, reply.Header().Get("ETag"))
		require.Equal(t, http.StatusNotModified, revalidation.Code)
	}
	for _, name := range []string{"", "lib", "../web.go", "package.json"} {
		_, isFound := serveAsset(name, "")
		require.False(t, isFound, name)
	}
}
