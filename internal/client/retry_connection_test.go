package client

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallWithoutTimeoutRetriesOnANewConnection(t *testing.T) {
	remoteAddresses := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		remoteAddresses <- r.RemoteAddr
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	defer server.Close()
	c := New(Config{URLs: []string{server.URL}, MaxAttempts: cap(remoteAddresses)})
	require.Equal(t, http.StatusTooManyRequests, GetStatus(c.CallJSON(t.Context(), http.MethodPost, "/v1/query", nil, nil)))
	firstAddress, secondAddress := <-remoteAddresses, <-remoteAddresses
	require.NotEqual(t, firstAddress, secondAddress)
}
