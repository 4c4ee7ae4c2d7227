package objstore_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const crc32cHeader, md5Header = "X-Amz-Checksum-Crc32c", "Content-Md5"

// mockS3 serves the bucket "bucket" from memory.
type mockS3 struct {
	// verifiedHeader is the only checksum header that it does not ignore.
	verifiedHeader string
	// intercept, if set, may change a request or its body. It reports whether it has answered the request.
	intercept func(w http.ResponseWriter, request *http.Request, body []byte) bool

	mutex   sync.Mutex // guards objects, and is held during intercept
	objects map[string][]byte
}

// start returns flags that select the mock, with static keys.
func (m *mockS3) start(t *testing.T) objstore.Flags {
	m.objects = map[string][]byte{}
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	return objstore.Flags{
		Endpoints: []string{"only=" + server.URL},
		ClientFlags: objstore.ClientFlags{
			BucketFlags: objstore.BucketFlags{Bucket: "bucket", Region: "us-east-1"},
			Copies:      1, AccessKey: "static-key", SecretKey: "static-secret",
		},
	}
}

func openStore(t *testing.T, flags objstore.Flags) *objstore.Store {
	credentials, err := rpc.NewCredentials("a secret for this test")
	require.NoError(t, err)
	store, err := flags.Open(credentials)
	require.NoError(t, err)
	return store
}

func (m *mockS3) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil || m.intercept != nil && m.intercept(w, request, body) {
		return
	}
	name := strings.TrimPrefix(request.URL.Path, "/bucket/")
	switch contents, exists := m.objects[name]; {
	case request.Method == http.MethodPut:
		md5Sum := md5.Sum(body)
		sums := map[string][]byte{md5Header: md5Sum[:], crc32cHeader: binary.BigEndian.AppendUint32(nil, crc32c.Checksum(body))}
		if expected := request.Header.Get(m.verifiedHeader); expected != "" && expected != base64.StdEncoding.EncodeToString(sums[m.verifiedHeader]) {
			writeS3Error(w, http.StatusBadRequest, "BadDigest")
			return
		}
		m.objects[name] = body
		w.Header().Set("ETag", `"1"`)
	case request.Method == http.MethodDelete:
		delete(m.objects, name)
	case request.URL.Query().Has("list-type"):
		_, _ = io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated>")
		for name, contents := range m.objects {
			if strings.HasPrefix(name, request.URL.Query().Get("prefix")) {
				_, _ = fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", name, len(contents))
			}
		}
		_, _ = io.WriteString(w, "</ListBucketResult>")
	case exists:
		http.ServeContent(w, request, "", time.Now(), bytes.NewReader(contents))
	default:
		writeS3Error(w, http.StatusNotFound, "NoSuchKey")
	}
}
