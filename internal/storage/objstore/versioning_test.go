package objstore

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUploadWithVersionIDMarksLocationAsVersioned(t *testing.T) {
	for versionID, expected := range map[string][]string{"": nil, "null": nil, "3HL4kqtJ": {"s3"}} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", `"1"`)
			w.Header().Set("X-Amz-Version-Id", versionID)
		}))
		t.Cleanup(server.Close)
		backend := NewS3Backend(S3Config{URL: server.URL, Bucket: "bucket", Region: "us-east-1", Keys: AccessKeys{AccessKey: "a", SecretKey: "b"}})
		require.NoError(t, backend.Put(t.Context(), "object", strings.NewReader(""), 0, 0))
		store := Store{endpoints: []*endpoint{{Endpoint: Endpoint{Location: "s3", Backend: backend}}}}
		require.Equal(t, expected, store.ListVersionedLocations())
	}
}
