package clients

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/http/httputil"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fault is what happens to one attempt of a client.
type fault int

const (
	// lostReply lets a gateway store and acknowledge the request, and drops the reply.
	lostReply fault = iota
	// gatewayCrash sends the request to a gateway that is killed as soon as the request is written.
	gatewayCrash
)

var errInjected = errors.New("injected fault")

type connectionKey struct{}

// faultProxy forwards HTTP/1.1 and gRPC to a gateway. It injects faults into the first attempts on each path, in order.
type faultProxy struct {
	*httptest.Server
	gateway, victim clusterNode
	transport       *http.Transport
	killOnce        sync.Once

	mutex         sync.Mutex
	faults        []fault
	attemptCounts map[string]int
	// unacknowledged holds the bodies whose last attempt did not succeed.
	unacknowledged map[string]bool
}

// startFaultProxy returns a proxy that breaks the client's connection at a fault or, if isLoadBalancer, answers 502.
func startFaultProxy(t *testing.T, gateway, victim clusterNode, isLoadBalancer bool, faults ...fault) *faultProxy {
	p := &faultProxy{gateway: gateway, victim: victim, faults: faults, attemptCounts: map[string]int{}, unacknowledged: map[string]bool{}}
	p.transport = &http.Transport{Protocols: new(http.Protocols)}
	p.transport.Protocols.SetUnencryptedHTTP2(true)
	p.Server = httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Rewrite:   func(*httputil.ProxyRequest) {},
		Transport: p,
		ErrorLog:  log.New(t.Output(), "", 0),
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, _ error) {
			if !isLoadBalancer {
				_ = r.Context().Value(connectionKey{}).(net.Conn).Close()
			}
			w.WriteHeader(http.StatusBadGateway)
		},
	})
	p.Config.Protocols = new(http.Protocols)
	p.Config.Protocols.SetHTTP1(true)
	p.Config.Protocols.SetUnencryptedHTTP2(true)
	p.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, connection)
	}
	p.Start()
	t.Cleanup(p.Close)
	return p
}

// RoundTrip implements http.RoundTripper.
func (p *faultProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body == nil { // A handshake.
		request.URL.Scheme, request.URL.Host = "http", strings.TrimPrefix(p.gateway.URL, "http://")
		return p.transport.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	p.mutex.Lock()
	attemptIndex := p.attemptCounts[request.URL.Path]
	p.attemptCounts[request.URL.Path]++
	p.unacknowledged[string(body)] = true
	p.mutex.Unlock()

	target := p.gateway
	isFaulty := attemptIndex < len(p.faults)
	if isFaulty && p.faults[attemptIndex] == gatewayCrash {
		target = p.victim
		request = request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) {
			p.killOnce.Do(func() { _ = syscall.Kill(target.PID, syscall.SIGKILL) })
		}}))
	}
	request.URL.Scheme, request.URL.Host = "http", strings.TrimPrefix(target.URL, "http://")
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	reply, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil || isFaulty {
		return nil, errors.Join(errInjected, err)
	}
	response.Body = io.NopCloser(bytes.NewReader(reply))
	if response.StatusCode < 300 && cmp.Or(response.Header.Get("Grpc-Status"), response.Trailer.Get("Grpc-Status"), "0") == "0" {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.unacknowledged, string(body))
	}
	return response, nil
}

// waitForRetries waits until the client has repeated, byte for byte, every request that failed, and has seen it succeed.
func (p *faultProxy) waitForRetries(t *testing.T) {
	t.Helper()
	require.Eventually(t, func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return len(p.attemptCounts) > 0 && len(p.unacknowledged) == 0
	}, timeout, 20*time.Millisecond, "the client did not retry a request")
}
