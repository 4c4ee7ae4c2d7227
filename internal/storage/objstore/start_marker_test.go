package objstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// openHandlerStore returns a store whose only location, "s3", is served by handler.
func openHandlerStore(t *testing.T, handler http.HandlerFunc) *Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	backend := NewS3Backend(S3Config{URL: server.URL, Bucket: "bucket", Region: "us-east-1", Keys: AccessKeys{AccessKey: "a", SecretKey: "b"}})
	return NewStore([]Endpoint{{Location: "s3", Backend: backend}}, 1)
}

func denyAccess(w http.ResponseWriter) {
	http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
}

func TestOnlyAnExternalServiceMayForbidStartMarkers(t *testing.T) {
	for release, expected := range map[string]error{"": nil, "1.0": errRejected} {
		store := openHandlerStore(t, func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set(ReleaseHeader, release); r.URL.Query().Get("prefix") == StartMarkerPrefix {
				denyAccess(w)
				return
			}
			_, _ = fmt.Fprint(w, "<ListBucketResult><Name>bucket</Name></ListBucketResult>")
		})
		_, err := store.ListStartMarkers(t.Context(), "s3")
		require.ErrorIs(t, err, expected)
	}
}
