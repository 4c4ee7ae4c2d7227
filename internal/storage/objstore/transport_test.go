package objstore_test

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

func TestAcceptEncodingIsNotSigned(t *testing.T) {
	mock := &mockS3{verifiedHeader: crc32cHeader, intercept: func(_ http.ResponseWriter, request *http.Request, _ []byte) bool {
		assert.Contains(t, request.Header.Get("Authorization"), "SignedHeaders=")
		assert.NotContains(t, request.Header.Get("Authorization"), "accept-encoding", request.Method)
		return false
	}}
	_, err := openStore(t, mock.start(t)).Put(t.Context(), "x", []byte("data")) // The first upload tests every operation.
	require.NoError(t, err)
}

func TestOnlyAnExternalStoreUsesTheProxy(t *testing.T) {
	// net/http reads the proxy variables once per process.
	if os.Getenv("IS_PROXY_TEST") == "" {
		command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = []string{"IS_PROXY_TEST=true"}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	var tunnelCount, forwardCount atomic.Int32
	mock := &mockS3{intercept: func(w http.ResponseWriter, request *http.Request, _ []byte) bool {
		if request.Method == http.MethodConnect {
			tunnelCount.Add(1)
			w.WriteHeader(http.StatusForbidden)
		} else if request.URL.IsAbs() {
			forwardCount.Add(1)
		}
		return request.Method == http.MethodConnect
	}}
	flags := mock.start(t)
	proxyURL := strings.TrimPrefix(flags.Endpoints[0], "only=")
	t.Setenv("HTTP_PROXY", proxyURL)
	t.Setenv("HTTPS_PROXY", proxyURL)
	// The mock is both proxy and endpoint. Loopback addresses bypass a proxy, but the wildcard address does not.
	statObject := func(flags objstore.Flags, scheme string) error {
		flags.Endpoints = []string{strings.Replace(flags.Endpoints[0], "http://127.0.0.1", scheme+"://0.0.0.0", 1)}
		_, err := openStore(t, flags).Stat(t.Context(), "only", "x")
		return err
	}
	internal := flags
	internal.AccessKey, internal.SecretKey = "", ""
	require.ErrorIs(t, statObject(internal, "http"), objstore.ErrNotFound)
	require.Zero(t, forwardCount.Load())
	require.ErrorIs(t, statObject(flags, "http"), objstore.ErrNotFound)
	require.EqualValues(t, 2, forwardCount.Load(), "a HEAD, and the GET that confirms its 404")
	require.ErrorContains(t, statObject(flags, "https"), "Forbidden")
	require.Positive(t, tunnelCount.Load())
}
