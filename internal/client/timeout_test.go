package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

func TestDistantGatewayServesCallsThatTheNearOneRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * probeTimeout) // The last probe must end inside the bubble.
		transport := contextTransport(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Host == "far.invalid" {
				retry.Sleep(r.Context(), 450*time.Millisecond)
			} else if r.URL.Path != "/healthz" {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			_, _ = io.WriteString(w, "{}")
		})
		c := New(Config{URLs: []string{"http://far.invalid", "http://near.invalid"}, MaxAttempts: 16, HTTPClient: &http.Client{Transport: transport}})
		for range 4 {
			_, err := c.Ingest(t.Context(), IngestRequest{})
			require.NoError(t, err)
		}
	})
}

func TestIngestTimeoutGrowsOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := contextTransport(func(w http.ResponseWriter, r *http.Request) {
			retry.Sleep(r.Context(), 3*defaultIngestTimeout)
			_, _ = io.WriteString(w, "{}")
		})
		_, err := New(Config{URLs: []string{"http://slow.invalid"}, HTTPClient: &http.Client{Transport: transport}}).Ingest(t.Context(), IngestRequest{})
		require.NoError(t, err)
	})
}

func TestTailRetriesOnANewConnectionIfTheOldOneIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		transport, start := NewTransport(), time.Now()
		transport.Proxy = nil
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			local, remote := net.Pipe()
			t.Cleanup(func() { _ = remote.Close() })
			go func() { _, _ = io.Copy(io.Discard, remote) }()
			return local, nil
		}
		c := New(Config{URLs: []string{"http://silent.invalid"}, MaxAttempts: 2, TailTimeout: pingTimeout, HTTPClient: &http.Client{Transport: transport},
			OnRetry: func(err error) {
				if elapsed := time.Since(start); elapsed != pingTimeout {
					t.Errorf("the first attempt ended after %s, not at TailTimeout: %v", elapsed, err)
				}
			}})
		_, err := c.Tail(t.Context(), api.TailRequest{})
		require.Error(t, err)
		require.EqualValues(t, 2, dialCount.Load())
		require.False(t, c.HasReceivedReply())
	})
}
