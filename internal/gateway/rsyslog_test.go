package gateway

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sendWithoutUserAgent returns the status of a bulk request, or 0, and the error of the transfer.
func (g *testGateway) sendWithoutUserAgent(t *testing.T, key string) (status int, _ error) {
	body := strings.Repeat("{\"index\":{}}\n{}\n", 1000)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, g.url+"/elasticsearch/_bulk", strings.NewReader(body))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + key}, "User-Agent": {""}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}

// rsyslog discards its batch after a complete error reply.
func TestRsyslogGetsNoCompleteReplyToARetryableError(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	balancer, key := c.startLoadBalancer(), c.createTenant("acme", map[string]any{"ingest_events_per_second": 1})
	status, err := balancer.sendWithoutUserAgent(t, key)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, status)
	for _, gateway := range c.gateways {
		c.waitUntil(func() bool {
			status, err = gateway.sendWithoutUserAgent(t, key)
			return status != http.StatusOK
		})
		require.Equal(t, http.StatusTooManyRequests, status, "a proxy replaces a missing reply by a 502")
		require.Error(t, err)
	}
	status, err = balancer.sendWithoutUserAgent(t, key)
	require.True(t, err != nil || status == http.StatusOK, status)

	for _, gateway := range c.gateways {
		gateway.stop()
	}
	_, err = balancer.sendWithoutUserAgent(t, key)
	require.Error(t, err)
}
