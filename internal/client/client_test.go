package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
)

func TestIngestRetriesOnOtherGatewaysWithOneKey(t *testing.T) {
	var mutex sync.Mutex
	var attempts []string
	var urls []string
	for _, serve := range []func(http.ResponseWriter){
		func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		func(w http.ResponseWriter) { http.Error(w, "bad gateway", http.StatusBadGateway) },
		func(w http.ResponseWriter) { _, _ = io.WriteString(w, `{"accepted":1}`) },
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/healthz" {
				return
			}
			body, _ := io.ReadAll(r.Body)
			mutex.Lock()
			defer mutex.Unlock()
			attempts = append(attempts, r.Header.Get(api.IdempotencyKeyHeader)+string(body))
			serve(w)
		}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	response, err := New(Config{URLs: urls}).Ingest(t.Context(), IngestRequest{Body: []byte("{}")})
	require.NoError(t, err)
	require.Equal(t, 1, response.Accepted)
	require.Regexp(t, `^\w{26}\{\}$`, attempts[0])
	require.Equal(t, []string{attempts[0], attempts[0], attempts[0]}, attempts)
}

func TestInvalidRequestIsNotRetried(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error":{"code":"invalid_sql","message":"unexpected end","position":7}}`, http.StatusBadRequest)
	}))
	defer server.Close()
	_, err := New(Config{URLs: []string{server.URL}, OnRetry: func(error) { t.Error("retried") }}).Query(t.Context(), api.QueryRequest{})
	require.Equal(t, &Error{Status: 400, ErrorDetail: api.ErrorDetail{Code: "invalid_sql", Message: "unexpected end", Position: 7}}, err)
}

func TestRetryDelay(t *testing.T) {
	delay, _ := getRetryDelay(&Error{Status: http.StatusTooManyRequests, RetryAfter: 4 * time.Second}, 1, 2)
	require.InDelta(t, 4.5, delay.Seconds(), 0.5)
	unavailable := &Error{Status: http.StatusServiceUnavailable, RetryAfter: time.Second}
	delay, _ = getRetryDelay(unavailable, 1, 2)
	require.Zero(t, delay, "another gateway is untried")
	delay, _ = getRetryDelay(unavailable, 2, 2)
	require.GreaterOrEqual(t, delay, time.Second)
	delay, _ = getRetryDelay(io.EOF, 1000, 1)
	require.InDelta(t, maxBackoff.Seconds(), delay.Seconds(), 0.5)
}
