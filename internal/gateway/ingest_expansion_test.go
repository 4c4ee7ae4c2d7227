package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	resource "go.opentelemetry.io/proto/otlp/resource/v1"
	"google.golang.org/protobuf/proto"
)

// sendSharedAttributes sends recordCount log records under one resource with attributeCount attributes.
func sendSharedAttributes(t *testing.T, gateway *testGateway, key string, recordCount, attributeCount int) reply {
	t.Helper()
	request := newLogsRequest(recordCount, "")
	request.ResourceLogs[0].Resource = &resource.Resource{}
	for index := range attributeCount {
		request.ResourceLogs[0].Resource.Attributes = append(request.ResourceLogs[0].Resource.Attributes, newAttribute(strconv.Itoa(index), "x"))
	}
	encoded, err := proto.Marshal(request)
	require.NoError(t, err)
	return gateway.send(t, http.MethodPost, "/v1/logs", key, encoded, "Content-Type", protobufMediaType)
}

func TestFlattenedValuesCountTowardTheSharedRate(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.config.Ingest.SharedRateMiB = 0.1
	c.startGateways(1)
	key := c.createTenant("acme", nil)
	require.Equal(t, http.StatusOK, sendSharedAttributes(t, c.gateways[0], key, 1000, 500).status)
	require.Greater(t, c.listRecords()[0].partition, uint32(sharedCount))
	c.waitUntil(func() bool {
		sendSharedAttributes(t, c.gateways[0], key, 1000, 500)
		usage, err := c.newClient(0, key).GetUsage(t.Context())
		return err == nil && len(usage.Shard.Overflow) > 0
	})
}

func TestOneOversizedBatchIsDecodedAtATime(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	gateway, key := c.gateways[0], c.createTenant("acme", nil)
	slot, err := gateway.ingestAPI.OversizedDecodeSlot.NewJob("other", 1).Acquire(t.Context())
	require.NoError(t, err)
	require.Equal(t, http.StatusTooManyRequests, sendSharedAttributes(t, gateway, key, 9000, 1000).status)
	require.Equal(t, http.StatusOK, sendSharedAttributes(t, gateway, key, 1500, 1000).status)
	slot.Release()
	require.Equal(t, http.StatusOK, sendSharedAttributes(t, gateway, key, 9000, 1000).status)
}

func TestRequestMemoryBoundsTheFlattenedSize(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	var content []byte
	for index := range 400_000 {
		content = fmt.Appendf(content, "{\"%d\":1}\n", index)
	}
	c.gateways[0].ingest(t, c.createTenant("acme", nil), content).requireError(t, http.StatusRequestEntityTooLarge, "--request-memory-mib 256")
}

func TestLargeDecodeIsAcceptedWhileAnotherTenantHoldsItsMemoryShare(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	gateway, key := c.gateways[0], c.createTenant("acme", nil)
	otherTenant := gateway.ingestAPI.Memory.NewReservation(new(atomic.Int64))
	require.NoError(t, otherTenant.Grow(int(c.config.Ingest.RequestMemoryMiB<<20/2)))
	defer otherTenant.Release()
	require.Equal(t, http.StatusOK, sendSharedAttributes(t, gateway, key, 2500, 1000).status)
}
