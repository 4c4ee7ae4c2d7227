package gateway

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppingGatewayAnswersHealthChecksUntilItsCallsEnd(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.config.DrainDelay, c.config.DrainTimeout = time.Millisecond, waitTimeout
	c.startGateways(1)
	gateway := c.gateways[0]
	body, bodyWriter := io.Pipe()
	started, finished := make(chan struct{}), make(chan error)
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { close(started) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, gateway.url+"/v1/query", body)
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
	require.Equal(t, http.StatusServiceUnavailable, gateway.send(t, http.MethodGet, "/readyz", "", nil).status)
	require.NoError(t, bodyWriter.Close())
	require.NoError(t, <-finished)
}
