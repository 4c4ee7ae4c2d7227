package gateway

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startCallAndStop stops a gateway while it awaits the body of a request to path. endCall sends the body and awaits the reply.
func startCallAndStop(t *testing.T, path string) (gateway *testGateway, endCall func()) {
	c := newTestCluster(t)
	c.config.DrainDelay, c.config.DrainTimeout = time.Millisecond, waitTimeout
	c.startGateways(1)
	gateway = c.gateways[0]
	body, bodyWriter := io.Pipe()
	started, finished := make(chan struct{}), make(chan error)
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { close(started) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, gateway.url+path, body)
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + c.createTenant("acme", nil)}, "Expect": {"100-continue"}}
	go func() {
		response, err := (&http.Transport{ExpectContinueTimeout: waitTimeout}).RoundTrip(request)
		if err == nil {
			err = response.Body.Close()
		}
		finished <- err
	}()
	<-started
	go gateway.stop()
	c.waitUntil(func() bool { return gateway.drain.hasLasted(connectionCloseTime + 5*readinessInterval) })
	return gateway, func() {
		_, err := io.WriteString(bodyWriter, "{") // The reply to invalid JSON needs no query worker.
		require.NoError(t, err)
		require.NoError(t, bodyWriter.Close())
		require.NoError(t, <-finished)
	}
}

func TestStoppingGatewayAnswersHealthChecksUntilItsCallsEnd(t *testing.T) {
	t.Parallel()
	gateway, endCall := startCallAndStop(t, "/v1/query")
	require.Equal(t, http.StatusServiceUnavailable, gateway.send(t, http.MethodGet, "/readyz", "", nil).status)
	endCall()
}

func TestStoppingGatewayAnswersHealthChecksAfterAnExport(t *testing.T) {
	t.Parallel()
	gateway, endCall := startCallAndStop(t, "/v1/export")
	endCall()
	time.Sleep(5 * readinessInterval) // The gateway would close its listener after one interval.
	require.Equal(t, http.StatusServiceUnavailable, gateway.send(t, http.MethodGet, "/readyz", "", nil).status)
	gateway.drain.callCount.Store(0) // Ends the stop before its timeout.
}
