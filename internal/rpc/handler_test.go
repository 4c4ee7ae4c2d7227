package rpc_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/rpc"
)

// framedNode serves echo with a FrameServer.
type framedNode struct {
	url          string
	client       *rpc.Client
	frames       *rpc.FrameServer
	upgradeCount atomic.Int32
}

func startFramedNode(t *testing.T, usesTLS bool, handler func(context.Context, *string) (*string, error)) *framedNode {
	credentials, mux := newCredentials(t, "the secret of this cluster"), http.NewServeMux()
	echo.Handle(mux, handler)
	server := httptest.NewUnstartedServer(mux)
	n := &framedNode{client: rpc.NewClient(credentials), frames: rpc.NewFrameServer(server.Config)}
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateHijacked {
			n.upgradeCount.Add(1)
		}
	}
	if server.TLS = credentials.ServerTLSConfig(); usesTLS {
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(server.Close)
	t.Cleanup(func() { n.frames.Shutdown(t.Context()) })
	n.url = server.URL
	return n
}

func (n *framedNode) callEcho(ctx context.Context, text string) (*string, error) {
	return echo.Call(ctx, n.client, n.url, &text)
}

func TestFramedCallsShareOneConnection(t *testing.T) {
	const slowSize, slowDuration = 7, 50 * time.Millisecond // A slow call starts the watcher of its connection.
	for _, usesTLS := range []bool{false, true} {
		n := startFramedNode(t, usesTLS, func(ctx context.Context, text *string) (*string, error) {
			if len(*text) == slowSize {
				time.Sleep(slowDuration)
			}
			return text, ctx.Err()
		})
		for _, size := range []int{slowSize, 1, 3 << 20, slowSize, 0, 20_000, slowSize, slowSize, 5} {
			expected := strings.Repeat("x", size)
			actual, err := n.callEcho(t.Context(), expected)
			require.NoError(t, err)
			require.Equal(t, expected, *actual)
		}
		require.EqualValues(t, 1, n.upgradeCount.Load())
	}
}

func TestCancellationAndDeadlineReachAFramedHandler(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	remaining := make(chan time.Duration, 1)
	n := startFramedNode(t, false, func(ctx context.Context, text *string) (*string, error) {
		if *text == "second" {
			cancel()
			<-ctx.Done()
			deadline, _ := ctx.Deadline()
			remaining <- time.Until(deadline)
		}
		return text, nil
	})
	_, err := n.callEcho(t.Context(), "first")
	require.NoError(t, err)
	_, err = n.callEcho(ctx, "second")
	require.ErrorIs(t, err, context.Canceled)
	require.InDelta(t, time.Hour, <-remaining, float64(time.Minute))
}

func TestShutdownFinishesRunningCallsAndRefusesNewOnes(t *testing.T) {
	started, released, finished := make(chan struct{}), make(chan struct{}), make(chan error)
	n := startFramedNode(t, false, func(ctx context.Context, text *string) (*string, error) {
		if *text == "running" {
			close(started)
			<-released
		}
		return text, ctx.Err()
	})
	go func() {
		_, err := n.callEcho(t.Context(), "running")
		finished <- err
	}()
	<-started
	go n.frames.Shutdown(t.Context())
	require.Eventually(t, func() bool {
		_, err := n.callEcho(t.Context(), "new")
		return apierror.HasCode(err, rpc.CodeUnreachable)
	}, time.Minute, time.Millisecond)
	close(released)
	require.NoError(t, <-finished)
}
