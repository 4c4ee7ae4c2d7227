package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/gateway/ingestapi"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestIngestStoresOneRecordPerRequest(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key, gateway := c.createTenant("acme", nil), c.gateways[0]

	require.JSONEq(t, `{"accepted":2,"untimed":1}`, gateway.ingest(t, key, []byte(`{"ts":1700000000.5,"http":{"status":500}} {"a":true}`)).body)
	require.JSONEq(t, `{"accepted":3,"untimed":3,"idempotent":false}`,
		gateway.send(t, http.MethodPost, "/v1/ingest/events", key, []byte("a\nb\nc"), "Content-Type", "Text/Plain; charset=utf-8").body)
	require.JSONEq(t, `{"accepted":0}`, gateway.ingest(t, key, nil).body)

	records := c.listRecords()
	require.Len(t, records, 2)
	require.Equal(t, "acme", records[0].Tenant.ID)
	require.Equal(t, batch.Event{Time: 1700000000_500_000_000, Fields: map[string]any{"http.status": int64(500)}}, records[0].Batch.Events()[0])
	require.Equal(t, tenant.Events, records[1].Table)
	require.Equal(t, records[0].partition, records[1].partition)
}

func TestRequestIdentity(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	key, otherKey := c.createTenant("acme", nil), c.createTenant("other", nil)
	plain, timed := repeatEvents(1), []byte(`{"_time":"2027-01-08T04:00:00.25Z"}`)
	requireIDCount := func(expected int, replies ...reply) {
		t.Helper()
		for _, result := range replies {
			require.Equal(t, http.StatusOK, result.status, result.body)
		}
		ids := map[batch.RequestID]bool{}
		for _, record := range c.listRecords() {
			ids[record.RequestID] = true
		}
		require.Len(t, ids, expected)
	}
	first, second := c.gateways[0], c.gateways[1]
	requireIDCount(1, first.ingest(t, key, timed), second.ingest(t, key, compressGzip(timed), "Content-Encoding", "gzip"))
	requireIDCount(2, first.ingest(t, key, plain, "Idempotency-Key", "a"), second.ingest(t, key, plain, "Idempotency-Key", "a"))
	requireIDCount(4, first.ingest(t, key, plain, "Idempotency-Key", "b"), first.ingest(t, key, timed, "Idempotency-Key", "a"))
	requireIDCount(6, first.ingest(t, otherKey, timed), first.send(t, http.MethodPost, "/v1/ingest/spans", key, timed))
	requireIDCount(8, first.ingest(t, key, plain), first.ingest(t, key, plain))
}

func TestInvalidIngestStoresNothing(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key, gateway := c.createTenant("acme", nil), c.gateways[0]
	queryKey, err := c.newClient(0, testAdminToken).CreateKey(t.Context(), "acme", tenant.ScopeQuery)
	require.NoError(t, err)
	strictKey := c.createTenant("strict", map[string]any{"require_idempotency_key": true})
	event, oversized := repeatEvents(1), bytes.Repeat([]byte{' '}, protocol.MaxBodyBytes+1)

	gateway.ingest(t, "", event).requireError(t, 401, "missing_credential")
	gateway.ingest(t, "zv_unknown", event).requireError(t, 401, "invalid_key")
	gateway.ingest(t, testAdminToken, event).requireError(t, 401, "invalid_key")
	gateway.ingest(t, queryKey.Secret, event).requireError(t, 403, "missing_scope")
	gateway.ingest(t, strictKey, event).requireError(t, 400, "idempotency_key_required")
	gateway.send(t, http.MethodPost, "/v1/ingest/metrics", key, event).requireError(t, 404, "unknown_table")
	gateway.send(t, http.MethodGet, "/v1/ingest/logs", key, nil).requireError(t, 404, "takes POST")
	gateway.ingest(t, key, []byte("{}\n{\"a\":")).requireError(t, 400, "line 2")
	gateway.ingest(t, key, event, "Content-Encoding", "br").requireError(t, 415, "unsupported_encoding")
	gateway.ingest(t, key, event, "Content-Type", protobufMediaType).requireError(t, 415, "unsupported_content_type")
	gateway.ingest(t, key, event, "Content-Encoding", "gzip").requireError(t, 400, "invalid_encoding")
	gateway.ingest(t, key, compressGzip(event)[:30], "Content-Encoding", "gzip").requireError(t, 400, "invalid_encoding")
	gateway.ingest(t, key, oversized).requireError(t, 413, "body_too_large")
	gateway.ingest(t, key, make([]byte, ingestapi.MaxWireBytes+1)).requireError(t, 413, "body_too_large")
	// The last gzip member declares a small size.
	gateway.ingest(t, key, append(compressGzip(oversized), compressGzip(event)...), "Content-Encoding", "gzip").requireError(t, 413, "body_too_large")

	require.Empty(t, c.listRecords())
	require.Zero(t, gateway.ingestAPI.Memory.GetUsedBytes())
	require.Equal(t, http.StatusOK, gateway.ingest(t, key, oversized[1:]).status)
}

func TestQuotaSpansGateways(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	key := c.createTenant("acme", map[string]any{"ingest_events_per_second": 1, "ingest_burst_events": 10_000})
	acceptedCount := 0
	for index := range 60 {
		result := c.gateways[index%3].ingest(t, key, repeatEvents(500))
		if result.status == http.StatusOK {
			acceptedCount++
		} else {
			result.requireError(t, 429, "ingest_events_per_second of 1")
		}
	}
	require.Len(t, c.listRecords(), acceptedCount)
	require.InDelta(t, 20, acceptedCount, 2)

	status := c.getCompleteUsage(1, key)
	require.EqualValues(t, acceptedCount*500, status.Usage.AcceptedEvents)
	require.Equal(t, map[string]int64{"event_rate_exceeded": int64(60 - acceptedCount)}, status.Usage.Throttles)

	_, err := c.newClient(0, testAdminToken).PutTenant(t.Context(), "acme", nil)
	require.NoError(t, err)
	for _, gateway := range c.gateways {
		c.waitUntil(func() bool { return gateway.ingest(t, key, repeatEvents(500)).status == http.StatusOK })
	}
}

func TestAppendFailuresNeverBecomeThrottles(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key, gateway := c.createTenant("acme", nil), c.gateways[0]

	var appendCount atomic.Int64
	c.records.SetAppendHook(func(ctx context.Context, _ uint32) (bool, error) {
		switch appendCount.Add(1) {
		case 1:
			<-ctx.Done()
			return false, queue.ErrOutcomeUnknown
		case 2:
			return true, queue.ErrOutcomeUnknown
		}
		return true, nil
	})
	require.Equal(t, http.StatusOK, gateway.ingest(t, key, repeatEvents(1)).status)
	records := c.listRecords()
	require.Len(t, records, 2)
	require.Equal(t, records[0].RequestID, records[1].RequestID, "copies of a keyless request share its random ID")

	c.records.SetAppendHook(func(context.Context, uint32) (bool, error) { return false, queue.ErrFull })
	gateway.ingest(t, key, repeatEvents(1)).requireError(t, 503, "queue_full")
}

func TestFloodOfNamesGoesToAnOverflowPartition(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.config.Ingest.SharedRateMiB = 0.1
	c.startGateways(1)
	for tenantID, format := range map[string]string{"names": `{"%d":1}`, "values": `{"a":%d}`} {
		var events []byte
		for index := range 1000 {
			events = fmt.Appendf(events, format, index)
		}
		require.Equal(t, http.StatusOK, c.gateways[0].ingest(t, c.createTenant(tenantID, nil), events).status)
	}
	isOverflow := map[string]bool{}
	for _, record := range c.listRecords() {
		isOverflow[record.Tenant.ID] = record.partition > uint32(sharedCount)
	}
	require.Equal(t, map[string]bool{"names": true, "values": false}, isOverflow)
}

func TestHeavyTenantOverflowsReservesAndIsThrottledOnBacklog(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.config.Ingest.SharedRateMiB, c.config.Ingest.OverflowBacklogMiB = 0.01, 1
	c.startGateways(2)
	heavyKey, quietKey := c.createTenant("heavy", nil), c.createTenant("quiet", nil)
	var events []byte
	for range 2000 {
		events = fmt.Appendf(events, `{"id":"%016x%016x"}`, rand.Uint64(), rand.Uint64())
	}

	var shard []uint32
	isThrottled := false
	c.waitUntil(func() bool {
		for _, gateway := range c.gateways {
			if result := gateway.ingest(t, heavyKey, events); result.status != http.StatusOK {
				result.requireError(t, 429, "backlog_limit_exceeded")
				isThrottled = true
			}
		}
		status, err := c.newClient(0, heavyKey).GetUsage(t.Context())
		shard = status.Shard.Overflow
		return err == nil && len(shard) > 0 && isThrottled
	})
	require.Equal(t, http.StatusOK, c.gateways[0].ingest(t, quietKey, repeatEvents(1)).status)
	outsideCount := 0
	for _, record := range c.listRecords() {
		if record.Tenant.ID != "heavy" {
			require.LessOrEqual(t, record.partition, uint32(sharedCount))
		} else if !slices.Contains(shard, record.partition) {
			outsideCount++
		}
	}
	require.LessOrEqual(t, outsideCount, c.countHedges(), "only the hedge of a late append may go to a partition outside %v", shard)
}

// countHedges returns the number of hedges that all gateways have sent.
func (c *testCluster) countHedges() (hedgeCount int) {
	for _, gateway := range c.gateways {
		families, err := gateway.node.Metrics.Gather()
		require.NoError(c.t, err)
		for _, family := range families {
			if family.GetName() == "zorvane_gateway_append_hedges_total" {
				hedgeCount += int(family.GetMetric()[0].GetCounter().GetValue())
			}
		}
	}
	return hedgeCount
}

// sendPartialBody opens a connection and sends the headers and the first sentBytes of a body of spaces.
func sendPartialBody(t *testing.T, gateway *testGateway, key string, declaredBytes, sentBytes int) net.Conn {
	t.Helper()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(gateway.url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "POST /v1/ingest/logs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		key, declaredBytes, bytes.Repeat([]byte{' '}, sentBytes))
	require.NoError(t, err)
	return connection
}

func TestStalledBodiesHoldOnlyTheirTenantsMemory(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	slowKey, quietKey, gateway := c.createTenant("slow", nil), c.createTenant("quiet", nil), c.gateways[0]
	for range 100 {
		sendPartialBody(t, gateway, slowKey, protocol.MaxBodyBytes, 1)
	}
	for index := range int64(3) {
		sendPartialBody(t, gateway, slowKey, protocol.MaxBodyBytes, 10<<20)
		// A body holds both buffers while it is copied to the larger one, and three such pairs exceed the tenant's share.
		const previousBufferBytes, finalBufferBytes = 17 << 19, 34 << 20
		c.waitUntil(func() bool {
			usedBytes := gateway.ingestAPI.Memory.GetUsedBytes()
			return usedBytes > (index+1)*protocol.MaxBodyBytes && usedBytes < (index+1)*finalBufferBytes+previousBufferBytes
		})
	}
	large := bytes.Repeat([]byte{' '}, 20<<20)
	gateway.ingest(t, slowKey, large).requireError(t, 429, "in_flight_limit_exceeded")
	require.Equal(t, http.StatusOK, gateway.ingest(t, quietKey, large).status)
}

func TestGatewayThatIsCutOffRefusesBeforeDecoding(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key, gateway := c.createTenant("acme", nil), c.gateways[0]
	setLeaders := func(leader queue.Leader) {
		for partition := uint32(1); partition <= sharedCount+overflowCount; partition++ {
			c.records.SetLeader(partition, leader)
		}
	}
	setLeaders(queue.Leader{IsCutOff: true})
	c.records.SetAppendHook(func(context.Context, uint32) (bool, error) { return false, queue.ErrUnavailable })
	gateway.ingest(t, key, repeatEvents(1)).requireError(t, 503, "queue_unavailable")
	gateway.ingest(t, key, []byte("{invalid")).requireError(t, 503, "queue_unavailable")

	setLeaders(queue.Leader{Responsive: true})
	c.records.SetAppendHook(nil)
	require.Equal(t, http.StatusOK, gateway.ingest(t, key, repeatEvents(1)).status)
}

func TestPausedGatewayDropsItsRequests(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key, gateway := c.createTenant("acme", nil), c.gateways[0]
	open, completed := sendPartialBody(t, gateway, key, 10, 1), sendPartialBody(t, gateway, key, 3, 1)
	c.waitUntil(func() bool { return gateway.ingestAPI.Memory.GetUsedBytes() > 2*ingestapi.RequestOverheadBytes })

	gateway.pauses.resumeAt.Store(int64(clock.GetUptime() + time.Hour))
	_, err := io.WriteString(completed, "{}")
	require.NoError(t, err)
	reply, err := io.ReadAll(completed)
	require.NoError(t, err)
	require.Regexp(t, "(?s)^HTTP/1.1 503.*gateway_paused", string(reply))
	late, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(gateway.url, "http://"))
	require.NoError(t, err)
	defer late.Close()
	_, _ = io.WriteString(late, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n") // It fails if the connection is closed already.
	_, err = late.Read(make([]byte, 1))
	require.Error(t, err, "a new connection gets no reply")

	require.Equal(t, time.Hour, gateway.pauses.recordHeartbeat(clock.GetUptime(), time.Hour))
	_, err = open.Read(make([]byte, 1))
	require.Error(t, err)
	require.Empty(t, c.listRecords())
}

func TestPauseIsDetectedBeforeAndAfterTheNextHeartbeat(t *testing.T) {
	detector := pauseDetector{closeConnections: func() {}}
	require.Zero(t, detector.recordHeartbeat(time.Second, time.Second))
	require.False(t, detector.isStale(2*time.Second, time.Second))
	require.True(t, detector.isStale(time.Hour, time.Second))
	require.NotZero(t, detector.recordHeartbeat(time.Hour, 0))
	require.True(t, detector.isStale(time.Hour, time.Second))
	require.True(t, detector.isStale(time.Hour, time.Hour), "a request from the accept queue")
	require.False(t, detector.isStale(time.Hour+resumeDelay, time.Hour+resumeDelay))
}

func TestGatewayStartsFromSavedViewWithoutMetastore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key, viewPath := c.createTenant("acme", nil), filepath.Join(t.TempDir(), "view")
	previous := c.startGateway("gateway-1", c.metastore, viewPath)
	c.waitUntil(func() bool { _, err := os.Stat(viewPath); return err == nil })
	previous.stop()
	previous.Metastore.Close()

	// The listener accepts connections and never answers, like a frozen member.
	frozen, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer frozen.Close()
	gateway := c.startGateway("gateway-1", metastore.Config{Endpoints: []string{"http://" + frozen.Addr().String()}}, viewPath)
	require.Equal(t, http.StatusOK, gateway.ingest(t, key, repeatEvents(1)).status)
	require.Equal(t, http.StatusOK, gateway.send(t, http.MethodGet, "/readyz", "", nil).status)
	gateway.ingest(t, "zv_unknown", repeatEvents(1)).requireError(t, 503, "metastore_unavailable")
	require.Contains(t, gateway.send(t, http.MethodGet, "/admin/v1/status", testAdminToken, nil).body, `"stale":true`)
}

func TestStoppingGatewayFinishesItsRequestsAndClientMovesOn(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	key := c.createTenant("acme", nil)
	c.records.SetAppendHook(func(context.Context, uint32) (bool, error) {
		go c.gateways[0].stop()
		for !c.gateways[0].drain.hasLasted(0) {
			time.Sleep(time.Millisecond)
		}
		return true, nil
	})
	require.Equal(t, http.StatusOK, c.gateways[0].ingest(t, key, repeatEvents(1)).status)
	c.gateways[0].stop()

	both := client.New(client.Config{URLs: []string{c.gateways[0].url, c.gateways[1].url}, Token: key})
	defer both.CloseIdleConnections()
	for range 2 {
		response, err := both.Ingest(t.Context(), client.IngestRequest{Body: repeatEvents(2)})
		require.NoError(t, err)
		require.Equal(t, 2, response.Accepted)
		require.True(t, response.IsIdempotent())
	}
}
