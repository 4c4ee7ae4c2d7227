package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
)

// recordFirstAttemptHeaders returns the header of each of three attempts of request.
func recordFirstAttemptHeaders(t *testing.T, request IngestRequest) [3]string {
	headers := make(chan string, 3)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if headers <- r.Header.Get(api.FirstAttemptHeader); len(headers) < cap(headers) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(w, "{}")
	}))
	defer server.Close()
	_, err := New(Config{URLs: []string{server.URL}}).Ingest(t.Context(), request)
	require.NoError(t, err)
	return [3]string{<-headers, <-headers, <-headers}
}

func TestIngestRetriesNameTheFirstAttempt(t *testing.T) {
	t.Parallel()
	start := time.Now()
	headers := recordFirstAttemptHeaders(t, IngestRequest{})
	require.Equal(t, [3]string{"", headers[1], headers[1]}, headers)
	firstAttempt, err := time.Parse(time.RFC3339, headers[1])
	require.NoError(t, err)
	require.WithinRange(t, firstAttempt, start, time.Now())
}

func TestResumedIngestNamesTheGivenFirstAttempt(t *testing.T) {
	t.Parallel()
	const expected = "2026-03-01T12:00:00Z"
	request := IngestRequest{FirstAttempt: time.Date(2026, 3, 1, 13, 0, 0, 0, time.FixedZone("", 3600))}
	require.Equal(t, [3]string{expected, expected, expected}, recordFirstAttemptHeaders(t, request))
}
