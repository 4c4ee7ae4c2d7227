package objstore_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// startBackend returns a backend whose endpoint is handler below the path /base.
func startBackend(t *testing.T, handler http.HandlerFunc) objstore.Backend {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	keys := objstore.AccessKeys{AccessKey: "static-key", SecretKey: "static-secret", SessionToken: "token"}
	return objstore.NewS3Backend(objstore.S3Config{URL: server.URL + "/base/", Bucket: "bucket", Region: "us-east-1", Keys: keys})
}

func TestGetHasThePathAndTokenOfOtherRequests(t *testing.T) {
	const name = "a b/+%2F?#é//~=*"
	paths := make(chan string, 2)
	backend := startBackend(t, func(w http.ResponseWriter, request *http.Request) {
		paths <- request.URL.EscapedPath()
		assert.Equal(t, "token", request.Header.Get("X-Amz-Security-Token"))
		w.Header().Set("ETag", `"1"`)
		_, _ = w.Write([]byte("x"))
	})
	_, err := backend.Stat(t.Context(), name)
	require.NoError(t, err)
	body, err := backend.Get(t.Context(), name, 0, 1)
	require.NoError(t, err)
	require.NoError(t, body.Close())
	require.Equal(t, <-paths, <-paths)
}

func TestFailedGetIsOneRequest(t *testing.T) {
	for code, status := range map[string]int{"SlowDown": http.StatusServiceUnavailable, "InternalError": http.StatusInternalServerError} {
		var requestCount atomic.Int64
		_, err := startBackend(t, func(w http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writeS3Error(w, status, code)
		}).Get(t.Context(), "x", 0, 1)
		require.ErrorContains(t, err, code)
		require.EqualValues(t, 1, requestCount.Load())
	}
}

func TestGetSucceedsWithAWrongClock(t *testing.T) {
	const skew = time.Hour
	backend := startBackend(t, func(w http.ResponseWriter, request *http.Request) {
		now := time.Now().Add(skew)
		w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		if signedAt, _ := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date")); now.Sub(signedAt) > skew/4 {
			writeS3Error(w, http.StatusForbidden, "RequestTimeTooSkewed")
		} else {
			_, _ = w.Write([]byte("x"))
		}
	})
	store := objstore.NewStore([]objstore.Endpoint{{Location: "only", Backend: backend}}, 1)
	require.NoError(t, store.ReadInto(t.Context(), objstore.Object{Name: "x"}, 0, make([]byte, 1)))
}
