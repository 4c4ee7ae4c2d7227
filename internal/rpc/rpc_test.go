package rpc_test

import (
	"context"
	"fmt"
	"io"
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

var echo = rpc.Procedure[string, string]("test/Echo")

func newCredentials(t *testing.T, secret string) *rpc.Credentials {
	credentials, err := rpc.NewCredentials(secret)
	require.NoError(t, err)
	return credentials
}

func startServer(t *testing.T, usesTLS bool) string {
	mux := http.NewServeMux()
	echo.Handle(mux, func(_ context.Context, text *string) (*string, error) {
		if *text == "" {
			return nil, fmt.Errorf("echo: %w", &apierror.Error{Class: apierror.Throttled, Code: "empty", Message: "no text", RetryAfter: time.Second, Position: 3})
		}
		return text, nil
	})
	rpc.HandleStream(mux, "echo", func(connection net.Conn) { _, _ = io.CopyN(connection, connection, 2) })
	credentials := newCredentials(t, "the secret of this cluster")
	server := httptest.NewUnstartedServer(rpc.RequireCredentials(credentials, mux))
	if usesTLS {
		server.TLS = credentials.ServerTLSConfig()
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(server.Close)
	return server.URL
}

func TestCallsAndStreamsNeedTheSecret(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		url := startServer(t, usesTLS)
		member := rpc.NewClient(newCredentials(t, "the secret of this cluster"))
		response, err := echo.Call(t.Context(), member, url, new("invalid UTF-8 \xff"))
		require.NoError(t, err)
		require.Equal(t, "invalid UTF-8 \xff", *response)

		_, err = echo.Call(t.Context(), member, url, new(""))
		require.Equal(t, &apierror.Error{Class: apierror.Throttled, Code: "empty", Message: "echo: no text", RetryAfter: time.Second, Position: 3}, err)

		stream, err := member.DialStream(t.Context(), url, "echo")
		require.NoError(t, err)
		_, err = stream.Write([]byte("ok"))
		require.NoError(t, err)
		echoed, err := io.ReadAll(stream)
		require.NoError(t, err)
		require.Equal(t, "ok", string(echoed))

		outsider := rpc.NewClient(newCredentials(t, "the secret of another cluster"))
		_, err = echo.Call(t.Context(), outsider, url, new("text"))
		require.True(t, apierror.HasCode(err, rpc.CodeUnreachable), err)
		_, err = outsider.DialStream(t.Context(), url, "echo")
		require.Error(t, err)
	}
}

func TestOversizedResponseIsNotRetryable(t *testing.T) {
	client := rpc.NewClient(newCredentials(t, "the secret of this cluster"))
	client.SetMaxResponseSize(100)
	_, err := echo.Call(t.Context(), client, startServer(t, false), new(strings.Repeat("x", 101)))
	require.Equal(t, apierror.Invalid, apierror.From(err).Class)
	require.Equal(t, rpc.CodeResultTooLarge, apierror.From(err).Code)
}

// startCountingServer serves mux, and counts the connections that it accepts.
func startCountingServer(t *testing.T, mux *http.ServeMux, connectionCount *atomic.Int32) *httptest.Server {
	server := httptest.NewUnstartedServer(mux)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func TestConnectionIsReusedUntilTheServerClosesIt(t *testing.T) {
	var connectionCount atomic.Int32
	mux := http.NewServeMux()
	echo.Handle(mux, func(_ context.Context, text *string) (*string, error) { return text, nil })
	server, client := startCountingServer(t, mux, &connectionCount), rpc.NewClient(newCredentials(t, "the secret of this cluster"))
	for expectedCount := range int32(3) {
		for _, size := range []int{1, 1 << 20, 5} {
			response, err := echo.Call(t.Context(), client, server.URL, new(strings.Repeat("x", size)))
			require.NoError(t, err)
			require.Len(t, *response, size)
		}
		require.Equal(t, expectedCount+1, connectionCount.Load())
		server.CloseClientConnections()
	}
}

func TestOnlyAnIdempotentRequestIsRepeated(t *testing.T) {
	var connectionCount, requestCount atomic.Int32
	mux := http.NewServeMux()
	mux.HandleFunc("/count", func(http.ResponseWriter, *http.Request) {
		if requestCount.Add(1)%2 == 0 {
			panic(http.ErrAbortHandler)
		}
	})
	server, client := startCountingServer(t, mux, &connectionCount), rpc.NewClient(newCredentials(t, "the secret of this cluster"))
	send := func(isIdempotent bool) error {
		return client.Send(t.Context(), rpc.Post{URL: server.URL, Path: "/count", IsIdempotent: isIdempotent}, func(io.Reader, int64) error { return nil })
	}
	require.NoError(t, send(false))
	require.NoError(t, send(true))
	require.Error(t, send(false))
	require.EqualValues(t, 4, requestCount.Load())
}

func TestCancellationAndDeadlineReachTheHandler(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	mux, remaining := http.NewServeMux(), make(chan time.Duration, 1)
	echo.Handle(mux, func(ctx context.Context, _ *string) (*string, error) {
		cancel()
		<-ctx.Done()
		deadline, _ := ctx.Deadline()
		remaining <- time.Until(deadline)
		return nil, ctx.Err()
	})
	server := startCountingServer(t, mux, new(atomic.Int32))
	_, err := echo.Call(ctx, rpc.NewClient(newCredentials(t, "the secret of this cluster")), server.URL, new("text"))
	require.ErrorIs(t, err, context.Canceled)
	require.InDelta(t, time.Hour, <-remaining, float64(time.Minute))
}

// Closing a TLS connection writes an alert, which blocks for 5 s if the peer has stopped reading.
func TestCallToNodeThatStoppedReadingEndsWithItsContext(t *testing.T) {
	const tlsAlertTimeout = 5 * time.Second
	credentials := newCredentials(t, "the secret of this cluster")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		time.AfterFunc(500*time.Millisecond, cancel) // By then the request has filled the socket's buffers.
		<-t.Context().Done()
	}))
	server.TLS = credentials.ServerTLSConfig()
	server.StartTLS()
	t.Cleanup(server.Close)
	start := time.Now()
	_, err := echo.Call(ctx, rpc.NewClient(credentials), server.URL, new(strings.Repeat("x", 32<<20)))
	require.ErrorIs(t, err, context.Canceled)
	require.Less(t, time.Since(start), tlsAlertTimeout)
}

type splitReply struct {
	Name string
	Data []byte
}

func (r splitReply) SplitLastField() (*splitReply, [][]byte) {
	const shortByteString = 0x40
	return &splitReply{Name: r.Name}, [][]byte{{shortByteString + byte(len(r.Data))}, r.Data[:1], r.Data[1:]}
}

func TestSplitResponseArrivesWhole(t *testing.T) {
	procedure, mux, expected := rpc.Procedure[struct{}, splitReply]("test/Split"), http.NewServeMux(), &splitReply{"name", []byte("data")}
	procedure.Handle(mux, func(context.Context, *struct{}) (*splitReply, error) { return expected, nil })
	server := httptest.NewServer(mux)
	defer server.Close()
	actual, err := procedure.Call(t.Context(), rpc.NewClient(newCredentials(t, "the secret of this cluster")), server.URL, &struct{}{})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
