package gateway

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	collectorlogs "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
)

// startLoadBalancer runs deploy/haproxy.cfg without TLS in front of the cluster's four gateways. The last one is the pool.
func (c *testCluster) startLoadBalancer() *testGateway {
	if _, err := exec.LookPath("haproxy"); err != nil {
		c.t.Skip("haproxy is not on PATH")
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(c.t, err)
	defer listener.Close()
	socket, err := listener.File()
	require.NoError(c.t, err)
	defer socket.Close()
	replacements := []string{"0.0.0.0:8420", "fd@3"}
	for index, gateway := range c.gateways {
		replacements = append(replacements, fmt.Sprintf("host%d:8420", index+1), strings.TrimPrefix(gateway.url, "http://"))
	}
	config, err := os.ReadFile("../../deploy/haproxy.cfg")
	require.NoError(c.t, err)
	config = regexp.MustCompile(` ssl .*`).ReplaceAll(config, nil)
	path := filepath.Join(c.t.TempDir(), "haproxy.cfg")
	require.NoError(c.t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(config))), 0o600))
	command := exec.CommandContext(c.t.Context(), "haproxy", "-db", "-n", "1000", "-f", path)
	command.ExtraFiles, command.Stderr = []*os.File{socket}, c.t.Output()
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() })
	return &testGateway{url: "http://" + listener.Addr().String()}
}

// listUsedGateways returns the indexes of the gateways that have had a request of a tenant.
func (c *testCluster) listUsedGateways(tenantID string) (indexes []int) {
	for index, gateway := range c.gateways {
		for ref := range gateway.meters.List() {
			if ref.ID == tenantID {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

func TestLoadBalancerShardsTenantsAndIsolatesOneThatIgnoresItsQuota(t *testing.T) {
	t.Parallel()
	const poolIndex, smallCount = 3, 16
	c := newTestCluster(t)
	var second atomic.Int64
	c.config.Ingest.ExcessClock = func() time.Duration { return time.Duration(second.Load()) * time.Second }
	c.startGateways(poolIndex)
	c.config.DrainDelay = 3 * time.Second // Otherwise HAProxy can reuse a connection that the stopping pool is closing.
	c.startGateways(1)
	balancer := c.startLoadBalancer()

	shardCounts := map[string]int{}
	for index := range smallCount {
		id := fmt.Sprint("small-", index)
		key := c.createTenant(id, nil)
		// The first request of a key goes to any gateway.
		require.Empty(t, balancer.ingest(t, key, repeatEvents(1)).header.Get("Zorvane-Routing"))
		for range 20 {
			require.Equal(t, http.StatusOK, balancer.ingest(t, key, repeatEvents(1)).status)
		}
		shardCounts[fmt.Sprint(c.listUsedGateways(id))]++
	}
	require.Greater(t, len(shardCounts), 1, "every tenant has used the same gateways: %v", shardCounts)

	largeKey := c.createTenant("large", map[string]any{"ingest_events_per_second": 100_000_000})
	c.waitUntil(func() bool {
		balancer.ingest(t, largeKey, repeatEvents(50_000))
		return len(c.listUsedGateways("large")) == poolIndex
	})

	noisyKey := c.createTenant("noisy", map[string]any{"ingest_events_per_second": 10})
	modestKey := c.createTenant("modest", map[string]any{"ingest_events_per_second": 10})
	// Isolation needs 100 refusals on one gateway in each of 3 seconds. One of a tenant's gateways gets at least a third of its requests.
	for range 4 {
		require.Empty(t, c.gateways[poolIndex].meters.List(), "after %d seconds of excess", second.Load())
		second.Add(1)
		var requests errgroup.Group
		requests.SetLimit(64)
		for key, requestCount := range map[string]int{noisyKey: 500, modestKey: 99, largeKey: 99} {
			for range requestCount {
				requests.Go(func() error {
					balancer.ingest(t, key, repeatEvents(10))
					return nil
				})
			}
		}
		require.NoError(t, requests.Wait())
	}
	balancer.ingest(t, modestKey, repeatEvents(1))
	require.Contains(t, c.listUsedGateways("noisy"), poolIndex)
	require.Equal(t, http.StatusOK, balancer.ingest(t, largeKey, repeatEvents(1)).status)
	require.Len(t, c.gateways[poolIndex].meters.List(), 1)

	connection, err := grpc.NewClient(strings.TrimPrefix(balancer.url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer connection.Close()
	_, err = collectorlogs.NewLogsServiceClient(connection).Export(
		metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+largeKey), newLogsRequest(1, "INFO"))
	require.NoError(t, err)

	c.gateways[poolIndex].stop()
	c.waitUntil(func() bool { return balancer.ingest(t, noisyKey, repeatEvents(1)).status == http.StatusOK })
}
