package objstore_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/objstore"
)

// The failpoint clock/skew does not reach request signatures, so the server's clock is skewed here.
func TestSignaturesFollowTheServersClock(t *testing.T) {
	var skew atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		now := time.Now().Add(time.Duration(skew.Load()))
		w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		if signed, _ := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date")); now.Sub(signed).Abs() > 15*time.Minute {
			w.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(w, "<Error><Code>RequestTimeTooSkewed</Code></Error>")
		}
	}))
	defer server.Close()
	backend := objstore.NewS3Backend(objstore.S3Config{URL: server.URL, Bucket: "bucket", Region: "us-east-1", Keys: objstore.AccessKeys{AccessKey: "a", SecretKey: "b"}})
	store := objstore.NewStore([]objstore.Endpoint{{Location: "only", Backend: backend}}, 1)
	for _, offset := range []time.Duration{2200 * time.Hour, -2200 * time.Hour, 0} {
		skew.Store(int64(offset))
		_, err := store.Put(t.Context(), "x", []byte("data"))
		require.NoError(t, err, "skew %v", offset)
	}
}
