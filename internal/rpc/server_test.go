package rpc_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/rpc"
)

func TestCallsShareOneConnection(t *testing.T) {
	const slowSize, slowDuration = 7, 50 * time.Millisecond // A slow call starts the watcher of its connection.
	for _, usesTLS := range []bool{false, true} {
		n := startEchoNode(t, usesTLS, func(ctx context.Context, text *string) (*string, error) {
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
		require.EqualValues(t, 1, n.connectionCount.Load())
	}
}

func TestCancellationAndDeadlineReachTheHandler(t *testing.T) {
	for _, isPooled := range []bool{false, true} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		remaining := make(chan time.Duration, 1)
		n := startEchoNode(t, false, func(ctx context.Context, text *string) (*string, error) {
			if *text == "cancel" {
				cancel()
				<-ctx.Done()
				deadline, _ := ctx.Deadline()
				remaining <- time.Until(deadline)
				<-t.Context().Done()
			}
			return text, nil
		})
		if isPooled {
			_, err := n.callEcho(t.Context(), "first")
			require.NoError(t, err)
		}
		_, err := n.callEcho(ctx, "cancel")
		require.ErrorIs(t, err, context.Canceled)
		require.InDelta(t, time.Hour, <-remaining, float64(time.Minute))
	}
}

func TestShutdownFinishesRunningCallsAndRefusesNewOnes(t *testing.T) {
	started, released, finished := make(chan struct{}), make(chan struct{}), make(chan error)
	n := startEchoNode(t, false, func(ctx context.Context, text *string) (*string, error) {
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
