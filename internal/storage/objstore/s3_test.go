package objstore_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// startScriptedStore returns a store with the one location "only". handler also gets the number of the request, from 1.
func startScriptedStore(t *testing.T, handler func(w http.ResponseWriter, request *http.Request, requestNumber int)) *objstore.Store {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		handler(w, request, int(requestCount.Add(1)))
	}))
	t.Cleanup(server.Close)
	backend := objstore.NewS3Backend(objstore.S3Config{URL: server.URL, Bucket: "bucket", Region: "us-east-1", Keys: objstore.AccessKeys{AccessKey: "a", SecretKey: "b"}})
	return objstore.NewStore([]objstore.Endpoint{{Location: "only", Backend: backend}}, 1)
}

func writeS3Error(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>message</Message></Error>", code)
}

func listNames(t *testing.T, store *objstore.Store) (names []string, err error) {
	err = store.List(t.Context(), "only", "", func(info objstore.Info) error {
		names = append(names, info.Name)
		return nil
	})
	return names, err
}

func TestTransientErrorsAreRetried(t *testing.T) {
	for code, status := range map[string]int{
		"SlowDown": 503, "TooManyRequests": 429, "RequestTimeout": 400, "BadDigest": 400, "OperationAborted": 409,
		"InternalError":               200, // S3 may report an error in the body of a 200.
		"ThrottlingException":         400,
		"XAmzContentChecksumMismatch": 400, // MinIO's BadDigest.
	} {
		t.Run(code, func(t *testing.T) {
			var isStored atomic.Bool
			store := startScriptedStore(t, func(w http.ResponseWriter, _ *http.Request, requestNumber int) {
				w.Header().Set("ETag", `"1"`)
				if requestNumber == 1 {
					writeS3Error(w, status, code)
				} else {
					isStored.Store(true)
				}
			})
			_, err := store.Put(t.Context(), "x", []byte("data"))
			require.NoError(t, err)
			require.True(t, isStored.Load())
		})
	}
}

func TestWrongRegionIsNamed(t *testing.T) {
	store := startScriptedStore(t, func(w http.ResponseWriter, _ *http.Request, _ int) {
		w.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
		writeS3Error(w, http.StatusMovedPermanently, "PermanentRedirect")
	})
	_, err := store.Put(t.Context(), "x", []byte("data"))
	require.ErrorContains(t, err, "eu-west-1")
}

// A wrong port or a proxy's default page answers 200 to anything. Taken for a stored object, that reply would let the queue drop the events.
func TestRepliesOfAnotherServiceAreErrors(t *testing.T) {
	for _, page := range []string{"", "ok", "<html><body>Welcome</body></html>"} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			store := startScriptedStore(t, func(w http.ResponseWriter, _ *http.Request, _ int) { _, _ = io.WriteString(w, page) })
			_, err := store.Put(t.Context(), "x", []byte("data"))
			require.Error(t, err)
			_, err = listNames(t, store)
			require.Error(t, err, "an empty listing would mark every copy as lost")
		})
	}
}

func TestRangeReplies(t *testing.T) {
	type reply struct {
		status             int
		contentRange, body string
		isChunked          bool
	}
	readRange := func(t *testing.T, offset int64, r reply) ([]byte, error) {
		store := startScriptedStore(t, func(w http.ResponseWriter, _ *http.Request, _ int) {
			if r.contentRange != "" {
				w.Header().Set("Content-Range", r.contentRange)
			}
			w.WriteHeader(r.status)
			if r.isChunked {
				_ = http.NewResponseController(w).Flush()
			}
			_, _ = io.WriteString(w, r.body)
		})
		return store.ReadRange(t.Context(), objstore.Object{Name: "x"}, offset, 4)
	}
	t.Run("valid", func(t *testing.T) {
		for offset, r := range []reply{
			{status: 200, body: "data"},
			{status: 206, contentRange: "bytes 1-4/10", body: "data"},
			{status: 206, contentRange: "bytes 2-5/*", body: "data", isChunked: true},
		} {
			data, err := readRange(t, int64(offset), r)
			require.NoError(t, err, "%+v", r)
			require.Equal(t, "data", string(data))
		}
	})
	t.Run("object is too short", func(t *testing.T) {
		for offset, r := range []reply{
			{status: 200, contentRange: "bytes 0-1/2", body: "da"},
			{status: 206, contentRange: "bytes 1-2/3", body: "da"},
			{status: 416, body: "<Error><Code>InvalidRange</Code></Error>"},
			{status: 416},
		} {
			_, err := readRange(t, int64(offset), r)
			require.ErrorIs(t, err, objstore.ErrInvalidRange, "%+v", r)
		}
	})
	// Callers take ErrInvalidRange and ErrNotFound as proof that a copy is damaged or lost.
	t.Run("no evidence about the object", func(t *testing.T) {
		for _, r := range []reply{
			{status: 200, body: "0123456789"},
			{status: 206, contentRange: "bytes 0-3/10", body: "0123"},
			{status: 404, body: "<html><body>no route</body></html>"},
			{status: 404, body: "<Error><Code>NoSuchBucket</Code></Error>"},
		} {
			_, err := readRange(t, 2, r)
			require.Error(t, err, "%+v", r)
			require.NotErrorIs(t, err, objstore.ErrInvalidRange, "%+v", r)
			require.NotErrorIs(t, err, objstore.ErrNotFound, "%+v", r)
		}
	})
}

// S3 may return any number of truncated pages without keys. A failure among them must not restart the sequence.
func TestListResumesAmongEmptyPages(t *testing.T) {
	const pageCount = 30
	store := startScriptedStore(t, func(w http.ResponseWriter, request *http.Request, requestNumber int) {
		pageIndex, _ := strconv.Atoi(request.URL.Query().Get("continuation-token"))
		switch {
		case requestNumber%5 == 0:
			writeS3Error(w, http.StatusServiceUnavailable, "SlowDown")
		case pageIndex < pageCount:
			_, _ = fmt.Fprintf(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken></ListBucketResult>", pageIndex+1)
		default:
			_, _ = io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>x</Key><Size>1</Size></Contents></ListBucketResult>")
		}
	})
	names, err := listNames(t, store)
	require.NoError(t, err)
	require.Equal(t, []string{"x"}, names)
}

func TestListRejectsTruncatedPageWithoutProgress(t *testing.T) {
	for _, token := range []string{"", "<NextContinuationToken>same</NextContinuationToken>"} {
		store := startScriptedStore(t, func(w http.ResponseWriter, _ *http.Request, _ int) {
			_, _ = io.WriteString(w, "<ListBucketResult><IsTruncated>true</IsTruncated>"+token+"</ListBucketResult>")
		})
		_, err := listNames(t, store)
		require.ErrorContains(t, err, "NextContinuationToken")
	}
}

// The failpoint clock/skew does not reach request signatures, so the server's clock is skewed here.
func TestSignaturesFollowTheServersClock(t *testing.T) {
	var skew atomic.Int64
	store := startScriptedStore(t, func(w http.ResponseWriter, request *http.Request, _ int) {
		now := time.Now().Add(time.Duration(skew.Load()))
		w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		w.Header().Set("ETag", `"1"`)
		if signed, _ := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date")); now.Sub(signed).Abs() > 15*time.Minute {
			writeS3Error(w, http.StatusForbidden, "RequestTimeTooSkewed")
		}
	})
	for _, offset := range []time.Duration{2200 * time.Hour, -2200 * time.Hour, 0} {
		skew.Store(int64(offset))
		_, err := store.Put(t.Context(), "x", []byte("data"))
		require.NoError(t, err, "skew %v", offset)
	}
}
