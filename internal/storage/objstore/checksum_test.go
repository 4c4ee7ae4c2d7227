package objstore_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

func TestCorruptUploadIsNeverAcknowledged(t *testing.T) {
	for _, header := range []string{crc32cHeader, md5Header, "none"} {
		t.Run(header, func(t *testing.T) {
			isCorrupted := false
			mock := &mockS3{verifiedHeader: header, intercept: func(_ http.ResponseWriter, request *http.Request, body []byte) bool {
				if request.Method == http.MethodPut && request.URL.Path == "/bucket/packs/1" && !isCorrupted {
					body[0], isCorrupted = body[0]^1, true
				}
				return false
			}}
			store := openStore(t, mock.start(t))
			_, err := store.Put(t.Context(), "packs/1", []byte("data"))
			if header == "none" {
				require.ErrorContains(t, err, "must verify x-amz-checksum-crc32c or Content-MD5")
				return
			}
			require.NoError(t, err)
			data, err := store.ReadRange(t.Context(), objstore.Object{Name: "packs/1"}, 0, 4)
			require.NoError(t, err)
			require.Equal(t, "data", string(data))
		})
	}
}
