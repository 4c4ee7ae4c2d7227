package gateway

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/gateway/ingestapi"
)

func TestRefusalWaitsUnlessItsConnectionIsShared(t *testing.T) {
	t.Parallel()
	for name, majorVersion := range map[string]int{"HTTP/1.1": 1, "HTTP/2": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 1)
			gateway, heavyKey, quietKey := c.gateways[0], c.createTenant("heavy", throttledLimits), c.createTenant("quiet", nil)
			transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
			transport.Protocols.SetHTTP1(majorVersion == 1)
			transport.Protocols.SetUnencryptedHTTP2(majorVersion == 2)
			defer transport.CloseIdleConnections()
			sendEvents := func(key string, eventCount, expectedStatus int) (delayedCount float64) {
				content := bytes.NewReader(repeatEvents(eventCount))
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.url+"/v1/ingest/logs", content)
				require.NoError(t, err)
				request.Header.Set("Authorization", "Bearer "+key)
				response, err := transport.RoundTrip(request)
				require.NoError(t, err)
				defer response.Body.Close()
				_, err = io.Copy(io.Discard, response.Body)
				require.NoError(t, err)
				require.Equal(t, expectedStatus, response.StatusCode)
				require.Equal(t, expectedStatus == http.StatusTooManyRequests, response.Header.Get("Retry-After") != "")
				require.Zero(t, content.Len(), "an unread body would block the connection's other streams")
				families, err := gateway.node.Metrics.Gather()
				require.NoError(t, err)
				for _, family := range families {
					if family.GetName() == "zorvane_gateway_delayed_refusals_total" {
						delayedCount = family.GetMetric()[0].GetCounter().GetValue()
					}
				}
				return delayedCount
			}
			sendEvents(heavyKey, 1000, http.StatusOK)
			require.Zero(t, sendEvents(heavyKey, 1000, http.StatusTooManyRequests))

			// These take the share for longer than the test.
			pacer := gateway.ingestAPI.Refusals.Quota
			for range 10 * int(waitTimeout/time.Second) {
				go pacer.WaitForTurn("heavy", time.Hour, waitTimeout)
			}
			c.waitUntil(func() bool { return pacer.WaitForTurn("heavy", time.Hour, time.Millisecond) })
			sendEvents(quietKey, 1, http.StatusOK)
			require.Zero(t, sendEvents(heavyKey, 1000, http.StatusTooManyRequests))
			start := time.Now()
			require.Equal(t, 1., sendEvents(heavyKey, 100_000, http.StatusTooManyRequests))
			require.Greater(t, time.Since(start), ingestapi.MaxRefusalAge/2)
		})
	}
}
