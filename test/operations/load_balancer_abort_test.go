package operations

import (
	"context"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func skipWithoutHAProxy(t *testing.T) {
	if _, err := exec.LookPath("haproxy"); err != nil {
		t.Skip("haproxy is not on PATH: install the Debian package haproxy")
	}
}

// startProxiedHandler returns the URL of deploy/haproxy.cfg in front of gateways that serve every request but /readyz with handler.
func startProxiedHandler(t *testing.T, handler http.HandlerFunc) (url string, setHealthCheck func(http.HandlerFunc)) {
	skipWithoutHAProxy(t)
	d := newDeployment(t)
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	var healthCheck atomic.Pointer[http.HandlerFunc]
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, r *http.Request) {
		if check := healthCheck.Load(); check != nil {
			(*check)(w, r)
		}
	})
	for _, name := range []string{"gateway-0/api", "gateway-1/api"} {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", d.getAddress(name))
		require.NoError(t, err)
		server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
		go func() { _ = server.ServeTLS(listener, certificateFile, keyFile) }()
		t.Cleanup(func() { _ = server.Close() })
	}
	d.startHAProxy()
	return d.getURL("haproxy/http"), func(check http.HandlerFunc) { healthCheck.Store(&check) }
}

func newTransport(offersHTTP1, offersHTTP2 bool) *http.Transport {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(offersHTTP1)
	transport.Protocols.SetHTTP2(offersHTTP2)
	return transport
}

func TestTruncatedExportFailsForEveryClientOfHAProxy(t *testing.T) {
	t.Parallel()
	headerReceived := make(chan struct{}, 1)
	url, _ := startProxiedHandler(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "{}\n")
		_ = http.NewResponseController(w).Flush()
		<-headerReceived
		panic(http.ErrAbortHandler)
	})
	for _, path := range []string{"/v1/export", "/v1/usage/history?format=csv", "/admin/v1/usage?step=day&format=csv"} {
		for _, offers := range [][2]bool{{true, false}, {true, true}, {false, true}} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+path, nil)
			require.NoError(t, err)
			response, err := newTransport(offers[0], offers[1]).RoundTrip(request)
			require.NoError(t, err)
			if offers[0] {
				headerReceived <- struct{}{}
				_, err = io.ReadAll(response.Body)
				require.Error(t, err, "%s over %s", path, response.Proto)
			} else {
				require.Equal(t, http.StatusHTTPVersionNotSupported, response.StatusCode, path)
			}
			require.NoError(t, response.Body.Close())
		}
	}
}

func TestClosedConnectionCancelsARequestThroughHAProxy(t *testing.T) {
	t.Parallel()
	ctx, closeConnection := context.WithCancel(t.Context())
	defer closeConnection()
	cancelled := make(chan struct{})
	url, _ := startProxiedHandler(t, func(_ http.ResponseWriter, r *http.Request) {
		closeConnection()
		<-r.Context().Done()
		close(cancelled)
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/query", nil)
	require.NoError(t, err)
	_, err = newTransport(true, false).RoundTrip(request) //nolint:bodyclose // There is no reply.
	require.ErrorIs(t, err, context.Canceled)
	select {
	case <-cancelled:
	case <-time.After(devclustertest.Timeout):
		require.Fail(t, "the gateway's request was not cancelled")
	}
}

func TestHAProxyAbortsTheQueryOfAFrozenGatewayButNotOfADrainingOne(t *testing.T) {
	t.Parallel()
	for _, isFrozen := range []bool{true, false} {
		started, checked := make(chan struct{}), make(chan struct{})
		url, setHealthCheck := startProxiedHandler(t, func(_ http.ResponseWriter, r *http.Request) {
			close(started)
			for range 30 { // The seven checks take several rounds for this.
				select {
				case <-checked:
				case <-r.Context().Done():
				}
			}
		})
		go func() {
			<-started
			setHealthCheck(func(w http.ResponseWriter, r *http.Request) {
				if isFrozen {
					<-r.Context().Done()
				} else {
					select {
					case checked <- struct{}{}:
					default:
					}
				}
				w.WriteHeader(http.StatusServiceUnavailable)
			})
		}()
		ctx, cancel := context.WithTimeout(t.Context(), devclustertest.Timeout)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/query", nil)
		require.NoError(t, err)
		response, err := newTransport(true, false).RoundTrip(request)
		require.NoError(t, ctx.Err(), "the query got no reply")
		require.Equal(t, isFrozen, err != nil || response.StatusCode != http.StatusOK, "the query returned %v", err)
		if cancel(); err == nil {
			require.NoError(t, response.Body.Close())
		}
	}
}

// A gRPC client that also offers HTTP/1.1, as one on OkHttp must, gets that protocol.
func TestGRPCOverHTTP1ThroughHAProxyGetsItsStatus(t *testing.T) {
	skipWithoutHAProxy(t)
	t.Parallel()
	d := startDeployment(t, nil)
	d.runCommand("tenant", "create", "acme")
	key := strings.TrimSpace(d.runCommand("key", "create", "acme"))
	d.startHAProxy()
	const oneEmptyRecord = "\x00\x00\x00\x00\x06\x0a\x04\x12\x02\x12\x00"
	for credential, expectedStatus := range map[string]string{key: "0", "unknown": "16"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
			d.getURL("haproxy/http")+"/opentelemetry.proto.collector.logs.v1.LogsService/Export", strings.NewReader(oneEmptyRecord))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + credential}, "Content-Type": {"application/grpc"}, "Te": {"trailers"}}
		response, err := newTransport(true, true).RoundTrip(request)
		require.NoError(t, err)
		_, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.Header.Get("Grpc-Status")+response.Trailer.Get("Grpc-Status"), response.Header)
	}
}
