package e2e

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/freeport"
)

// startConnectionBalancer returns a URL whose connections go to each of replicaURLs in turn, as those to a Service of Kubernetes do.
func startConnectionBalancer(t *testing.T, replicaURLs []string) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for index := 0; ; index++ {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer accepted.Close()
				replica, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(replicaURLs[index%len(replicaURLs)], "http://"))
				if err != nil {
					return
				}
				defer replica.Close()
				go func() { _, _ = io.Copy(replica, accepted) }()
				_, _ = io.Copy(accepted, replica)
			}()
		}
	}()
	return "http://" + listener.Addr().String()
}

// Replicas share no alerts, so one that misses a resolution would page again.
func testAlertmanagerPair(a *alertingTenant) {
	var replicaURLs, peerFlags []string
	for range 2 {
		address, err := freeport.Probe("127.0.0.1:0")
		require.NoError(a.t, err)
		replicaURLs = append(replicaURLs, startAlertmanager(a.t, a.receiver.URL, append(peerFlags, "--cluster.listen-address="+address.String(), "--cluster.peer-timeout=1s")...))
		peerFlags = []string{"--cluster.peer=" + address.String()}
	}
	waitForAlertCount := func(expected int) {
		a.waitUntil(func(c *assert.CollectT) {
			for _, replicaURL := range replicaURLs {
				request, err := http.NewRequestWithContext(a.t.Context(), http.MethodGet, replicaURL+"/api/v2/alerts", nil)
				require.NoError(c, err)
				response, err := http.DefaultClient.Do(request)
				require.NoError(c, err)
				var alerts []json.RawMessage
				assert.NoError(c, json.NewDecoder(response.Body).Decode(&alerts))
				require.NoError(c, response.Body.Close())
				require.Len(c, alerts, expected, replicaURL)
			}
		})
	}
	waitForAlertCount(0)
	rule := a.newRule(time.Hour)
	rule.AlertDestination = api.AlertDestination{Alertmanager: startConnectionBalancer(a.t, replicaURLs)}
	a.ingestErrors("cart", time.Minute)
	a.putRule(rule)
	waitForAlertCount(1)
	require.NoError(a.t, a.DeleteAlert(a.t.Context(), "errors"))
	waitForAlertCount(0)
}
