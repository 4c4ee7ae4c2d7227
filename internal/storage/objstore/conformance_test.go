package objstore_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCheckNamesTheDefectAndTheSettings(t *testing.T) {
	refuseRequests := func(method string, status int, code string) func(http.ResponseWriter, *http.Request, []byte) bool {
		return func(w http.ResponseWriter, request *http.Request, _ []byte) bool {
			if request.Method == method {
				writeS3Error(w, status, code)
			}
			return request.Method == method
		}
	}
	for expected, intercept := range map[string]func(http.ResponseWriter, *http.Request, []byte) bool{
		"NoSuchBucket":          refuseRequests(http.MethodPut, http.StatusNotFound, "NoSuchBucket"),
		"SignatureDoesNotMatch": refuseRequests(http.MethodPut, http.StatusForbidden, "SignatureDoesNotMatch"),
		"DeleteObject":          refuseRequests(http.MethodDelete, http.StatusForbidden, "AccessDenied"),
		"HeadObject":            refuseRequests(http.MethodHead, http.StatusForbidden, "AccessDenied"),
		"GetObject of an acknowledged object: read 20 bytes": refuseRequests(http.MethodGet, http.StatusNotFound, "NoSuchKey"),
		"the reply starts at byte 0": func(_ http.ResponseWriter, request *http.Request, _ []byte) bool {
			request.Header.Del("Range")
			return false
		},
		"ListObjectsV2 omits": func(w http.ResponseWriter, request *http.Request, _ []byte) bool {
			if request.URL.Query().Has("list-type") {
				_, _ = io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
			}
			return request.URL.Query().Has("list-type")
		},
	} {
		t.Run(expected, func(t *testing.T) {
			err := openStore(t, (&mockS3{verifiedHeader: md5Header, intercept: intercept}).start(t)).CheckEndpoints(t.Context(), false)
			for _, text := range []string{expected, "--object-endpoints http://127.0.0.1", "--object-bucket bucket", "--object-access-key"} {
				require.ErrorContains(t, err, text)
			}
			require.NotContains(t, err.Error(), "accepts a corrupt body")

			err = openStore(t, (&mockS3{verifiedHeader: crc32cHeader, intercept: intercept}).start(t)).CheckEndpoints(t.Context(), false)
			require.ErrorContains(t, err, expected)
		})
	}
}

func TestCheckWaitsForAnEndpointThatIsDown(t *testing.T) {
	t.Parallel()
	requestCount := 0
	mock := &mockS3{verifiedHeader: md5Header, intercept: func(w http.ResponseWriter, request *http.Request, _ []byte) bool {
		if requestCount++; requestCount <= 13 { // One more than the attempts of an operation.
			writeS3Error(w, http.StatusBadGateway, "BadGateway")
			return true
		}
		if request.Header.Get(crc32cHeader) != "" {
			writeS3Error(w, http.StatusNotImplemented, "NotImplemented")
			return true
		}
		return false
	}}
	require.NoError(t, openStore(t, mock.start(t)).CheckEndpoints(t.Context(), false))
	mock.mutex.Lock()
	defer mock.mutex.Unlock()
	require.Greater(t, requestCount, 14)
	require.Empty(t, mock.objects)
}

func TestReadOnlyCheckWritesNothing(t *testing.T) {
	mock := &mockS3{intercept: func(w http.ResponseWriter, request *http.Request, _ []byte) bool {
		assert.Equal(t, http.MethodGet, request.Method)
		writeS3Error(w, http.StatusForbidden, "InvalidAccessKeyId")
		return true
	}}
	require.ErrorContains(t, openStore(t, mock.start(t)).CheckEndpoints(t.Context(), true), "--object-access-key")
}

func TestCheckPassesIfTheStoreIsEmptiedOnce(t *testing.T) {
	mock, isEmptied := &mockS3{verifiedHeader: crc32cHeader}, false
	mock.intercept = func(_ http.ResponseWriter, request *http.Request, _ []byte) bool {
		if request.Method == http.MethodHead && !isEmptied {
			clear(mock.objects)
			isEmptied = true
		}
		return false
	}
	require.NoError(t, openStore(t, mock.start(t)).CheckEndpoints(t.Context(), false))
}
