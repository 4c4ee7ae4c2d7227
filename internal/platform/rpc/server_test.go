package rpc_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

func TestCallsShareOneConnection(t *testing.T) {
	const slowSize, slowDuration = 7, 50 * time.Millisecond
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
	go n.calls.Shutdown(t.Context())
	require.Eventually(t, func() bool {
		_, err := n.callEcho(t.Context(), "new")
		return apierror.HasCode(err, rpc.CodeUnreachable)
	}, time.Minute, time.Millisecond)
	close(released)
	require.NoError(t, <-finished)
}

func TestUnreadResponsesDoNotStallOtherCalls(t *testing.T) {
	n := startEchoNode(t, true, returnText)
	errRefused := errors.New("no memory")
	var callNested func(depth int) error
	callNested = func(depth int) error {
		_, err := echo.CallWithReservation(t.Context(), n.client, n.URL, new(strings.Repeat("x", 2<<20)), func(int) error {
			if depth > 0 {
				return callNested(depth - 1)
			}
			_, err := n.callEcho(t.Context(), "small")
			require.NoError(t, err)
			return errRefused
		})
		return err
	}
	require.ErrorIs(t, callNested(8), errRefused)
	require.EqualValues(t, 1, n.connectionCount.Load())
}

func TestPanicFailsOnlyItsCall(t *testing.T) {
	n := startEchoNode(t, false, func(_ context.Context, text *string) (*string, error) { return new((*text)[1:]), nil })
	_, err := n.callEcho(t.Context(), "")
	require.ErrorContains(t, err, "the handler panicked")
	_, err = n.callEcho(t.Context(), "text")
	require.NoError(t, err)
}

func TestFirstCallAfterANodeHasStartedSucceeds(t *testing.T) {
	mux := http.NewServeMux()
	n := startNode(t, false, mux)
	for range 10 {
		_, err := n.callEcho(t.Context(), "early")
		require.ErrorContains(t, err, "is starting")
	}
	echo.Handle(mux, returnText)
	_, err := n.callEcho(t.Context(), "text")
	require.NoError(t, err)
}
