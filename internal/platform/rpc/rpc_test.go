package rpc_test

import (
	"context"
	"errors"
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

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

var echo = rpc.Procedure[string, string]("test/Echo")

func newCredentials(t *testing.T, secret string) *rpc.Credentials {
	credentials, err := rpc.NewCredentials(secret)
	require.NoError(t, err)
	return credentials
}

// testNode is a server with an rpc.Server, and a client of the same cluster.
type testNode struct {
	*httptest.Server
	client          *rpc.Client
	calls           *rpc.Server
	connectionCount atomic.Int32
	// newestConnection holds the net.Conn that the server accepted last.
	newestConnection atomic.Value
}

func startNode(t *testing.T, usesTLS bool, handler http.Handler) *testNode {
	credentials := newCredentials(t, "the secret of this cluster")
	n := &testNode{Server: httptest.NewUnstartedServer(rpc.RequireCredentials(credentials, handler)), client: rpc.NewClient(credentials)}
	n.calls = rpc.NewServer(n.Config)
	n.Config.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateNew {
			n.connectionCount.Add(1)
			n.newestConnection.Store(connection)
		}
	}
	if n.TLS = credentials.ServerTLSConfig(); usesTLS {
		n.StartTLS()
	} else {
		n.Start()
	}
	t.Cleanup(n.Close)
	t.Cleanup(func() { n.calls.Shutdown(t.Context()) })
	return n
}

func startEchoNode(t *testing.T, usesTLS bool, handler func(context.Context, *string) (*string, error)) *testNode {
	mux := http.NewServeMux()
	echo.Handle(mux, handler)
	return startNode(t, usesTLS, mux)
}

func (n *testNode) callEcho(ctx context.Context, text string) (*string, error) {
	return echo.Call(ctx, n.client, n.URL, &text)
}

func returnText(_ context.Context, text *string) (*string, error) { return text, nil }

func startServer(t *testing.T, usesTLS bool) string {
	mux := http.NewServeMux()
	echo.Handle(mux, func(_ context.Context, text *string) (*string, error) {
		if *text == "" {
			return nil, fmt.Errorf("echo: %w", &apierror.Error{Class: apierror.Throttled, Code: "empty", Message: "no text", RetryAfter: time.Second, Position: 3})
		}
		return text, nil
	})
	rpc.HandleStream(mux, "echo", func(connection net.Conn) { _, _ = io.CopyN(connection, connection, 2) })
	return startNode(t, usesTLS, mux).URL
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

func TestConnectionIsReusedUntilTheServerClosesIt(t *testing.T) {
	n := startEchoNode(t, false, returnText)
	for expectedCount := range int32(3) {
		for _, size := range []int{1, 1 << 20, 5} {
			response, err := n.callEcho(t.Context(), strings.Repeat("x", size))
			require.NoError(t, err)
			require.Len(t, *response, size)
		}
		require.Equal(t, expectedCount+1, n.connectionCount.Load())
		require.NoError(t, n.newestConnection.Load().(net.Conn).Close())
		require.Eventually(t, n.client.HasOnlyClosedConnections, time.Minute, time.Millisecond)
	}
}

func TestOnlyAnIdempotentRequestIsRepeated(t *testing.T) {
	var requestCount atomic.Int32
	mux := http.NewServeMux()
	rpc.HandleRaw(mux, "/test/count", func(_ context.Context, _ []byte, beginResponse func(int64) io.Writer) error {
		if requestCount.Add(1)%2 == 0 {
			return errors.New("abort every second call")
		}
		beginResponse(0)
		return nil
	})
	n := startNode(t, false, mux)
	sendRequest := func(isIdempotent bool) error {
		return n.client.Send(t.Context(), rpc.RawRequest{URL: n.URL, Path: "/test/count", IsIdempotent: isIdempotent}, func(io.Reader, int64) error { return nil })
	}
	require.NoError(t, sendRequest(false))
	require.NoError(t, sendRequest(true))
	require.Error(t, sendRequest(false))
	require.EqualValues(t, 4, requestCount.Load())
}

func TestRefusedUpgradeNamesTheCause(t *testing.T) {
	for status, expected := range map[int]string{
		http.StatusUnauthorized: "another cluster secret", http.StatusNotFound: "is starting",
		http.StatusUnsupportedMediaType: "runs another release", http.StatusOK: "expected status 101",
	} {
		n := startNode(t, false, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "", status)
		}))
		_, err := n.callEcho(t.Context(), "text")
		require.True(t, apierror.HasCode(err, rpc.CodeUnreachable), err)
		require.ErrorContains(t, err, expected)
	}
}

func TestRequestWithoutUpgradeRunsNoHandler(t *testing.T) {
	mux, recorder := http.NewServeMux(), httptest.NewRecorder()
	echo.Handle(mux, nil)
	mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/rpc/test/Echo", strings.NewReader("\x61x")))
	require.Equal(t, http.StatusUpgradeRequired, recorder.Code)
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
	n := startNode(t, false, mux)
	actual, err := procedure.Call(t.Context(), n.client, n.URL, &struct{}{})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
