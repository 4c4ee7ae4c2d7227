package gateway

import (
	"encoding/base64"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	collectorlogs "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	collectormetrics "go.opentelemetry.io/proto/otlp/collector/metrics/v1"
	collectortrace "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	resource "go.opentelemetry.io/proto/otlp/resource/v1"
	trace "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	rpcstatus "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcgzip "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

// throttledLimits admit one request of 1,000 events, which then takes 1,000 s to pay off.
var throttledLimits = map[string]any{"ingest_events_per_second": 1}

func newLogsRequest(recordCount int, severityText string) *collectorlogs.ExportLogsServiceRequest {
	records := make([]*logs.LogRecord, recordCount)
	for index := range records {
		records[index] = &logs.LogRecord{TimeUnixNano: 1_700_000_000_000_000_001, SeverityText: severityText}
	}
	return &collectorlogs.ExportLogsServiceRequest{ResourceLogs: []*logs.ResourceLogs{{ScopeLogs: []*logs.ScopeLogs{{LogRecords: records}}}}}
}

func newAttribute(name, value string) *common.KeyValue {
	return &common.KeyValue{Key: name, Value: &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: value}}}
}

func TestOTLPOverGRPC(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	connection, err := grpc.NewClient(strings.TrimPrefix(c.gateways[0].url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer connection.Close()
	exportLogs := func(key string, request *collectorlogs.ExportLogsServiceRequest, options ...grpc.CallOption) *status.Status {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+key)
		_, err := collectorlogs.NewLogsServiceClient(connection).Export(ctx, request, options...)
		return status.Convert(err)
	}

	key := c.createTenant("acme", nil)
	var replyMetadata metadata.MD
	require.NoError(t, exportLogs(key, newLogsRequest(3, "INFO"), grpc.Header(&replyMetadata)).Err())
	require.Equal(t, []string{"request"}, replyMetadata.Get("Zorvane-Deduplication"))
	require.NoError(t, exportLogs(key, newLogsRequest(3, "INFO"), grpc.UseCompressor(grpcgzip.Name)).Err())
	require.NoError(t, exportLogs(key, &collectorlogs.ExportLogsServiceRequest{}).Err())
	spans := []*trace.ResourceSpans{{ScopeSpans: []*trace.ScopeSpans{{Spans: []*trace.Span{{Name: "get", SpanId: []byte("01234567")}}}}}}
	_, err = collectortrace.NewTraceServiceClient(connection).Export(
		metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+key), &collectortrace.ExportTraceServiceRequest{ResourceSpans: spans})
	require.NoError(t, err)
	records := c.listRecords()
	require.Len(t, records, 3)
	require.Equal(t, 3, records[0].RowCount)
	require.Equal(t, records[0].RequestID, records[1].RequestID)
	require.Equal(t, tenant.Spans, records[2].Table)

	_, err = collectormetrics.NewMetricsServiceClient(connection).Export(t.Context(), &collectormetrics.ExportMetricsServiceRequest{})
	require.Equal(t, codes.Unimplemented, status.Code(err))
	require.ErrorContains(t, err, "metrics are not stored")

	require.Equal(t, codes.Unauthenticated, exportLogs("wrong", newLogsRequest(1, "")).Code())
	tooLarge := exportLogs(key, newLogsRequest(1, strings.Repeat("x", protocol.MaxBodyBytes)), grpc.UseCompressor(grpcgzip.Name))
	require.Equal(t, codes.ResourceExhausted, tooLarge.Code())
	require.Empty(t, tooLarge.Details(), "RetryInfo would make the exporter retry")

	key = c.createTenant("throttled", throttledLimits)
	require.NoError(t, exportLogs(key, newLogsRequest(1000, "")).Err())
	for _, recordCount := range []int{1, 300_000} { // The second is refused while the client is still sending.
		throttled := exportLogs(key, newLogsRequest(recordCount, ""))
		require.Equal(t, codes.Unavailable, throttled.Code())
		require.Contains(t, throttled.Message(), `tenant "throttled" exceeds`)
		require.EqualValues(t, 5, throttled.Details()[0].(*errdetails.RetryInfo).GetRetryDelay().GetSeconds())
	}
}

func TestOTLPOverHTTP(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", throttledLimits)
	post := func(contentType string, body []byte) reply {
		return c.gateways[0].send(t, http.MethodPost, "/v1/logs", key, compressGzip(body), "Content-Type", contentType, "Content-Encoding", "gzip")
	}
	require.Equal(t, "{}", post(jsonMediaType, []byte(`{}`)).body)
	post(jsonMediaType, []byte(`{"resourceLogs":`)).requireError(t, 400, `"message"`)
	post("text/plain", nil).requireError(t, 415, "unsupported_content_type")

	c.gateways[0].send(t, http.MethodPost, "/v1/metrics", key, []byte(`{}`), "Content-Type", jsonMediaType).requireError(t, 404, "metrics are not stored")

	encoded, err := proto.Marshal(newLogsRequest(1000, "INFO"))
	require.NoError(t, err)
	var accepted reply
	c.waitUntil(func() bool { accepted = post(protobufMediaType, encoded); return accepted.status == http.StatusOK })
	require.Equal(t, protobufMediaType, accepted.header.Get("Content-Type"))
	require.Empty(t, accepted.body)
	require.Equal(t, 1000, c.listRecords()[0].RowCount)

	throttled := post(protobufMediaType, encoded)
	throttled.requireError(t, 429, "event_rate_exceeded")
	require.NoError(t, proto.Unmarshal([]byte(throttled.body), &rpcstatus.Status{}))
}

// A body within its limit can exceed the queue's: each record here joins its own value and the resource's in one array.
func TestRecordPastTheQueueLimitIsRefused(t *testing.T) {
	t.Parallel()
	const recordCount = 4
	c := newTestCluster(t)
	c.config.Ingest.RequestMemoryMiB = 1024 // Less would refuse the batch before it is encoded.
	c.startGateways(1)
	key := c.createTenant("acme", nil)
	incompressible := make([]byte, (queue.MaxPayloadBytes/recordCount+1<<20)*3/4)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	request := newLogsRequest(recordCount, "")
	request.ResourceLogs[0].Resource = &resource.Resource{Attributes: []*common.KeyValue{newAttribute("a", base64.StdEncoding.EncodeToString(incompressible))}}
	for index, record := range request.ResourceLogs[0].ScopeLogs[0].LogRecords {
		record.Attributes = []*common.KeyValue{newAttribute("a", ""), newAttribute("resource.a", strconv.Itoa(index))}
	}
	encoded, err := proto.Marshal(request)
	require.NoError(t, err)
	refused := c.gateways[0].send(t, http.MethodPost, "/v1/logs", key, encoded, "Content-Type", protobufMediaType)
	refused.requireError(t, 413, "exceeds the limit of "+strconv.Itoa(queue.MaxPayloadBytes))
	require.Empty(t, c.listRecords())
}

// Every record gets the resource's attributes. Without the limit of the large slots, each processor could build a batch of
// 256 MiB from a small body while other tenants wait.
func TestSmallBodyWithLargeBatchWaitsForLargeSlot(t *testing.T) {
	t.Parallel()
	const attributeCount, recordCount = 1000, 2000
	c := startTestCluster(t, 1)
	key, gateway := c.createTenant("acme", nil), c.gateways[0]
	request := newLogsRequest(recordCount, "")
	request.ResourceLogs[0].Resource = &resource.Resource{}
	for index := range attributeCount {
		request.ResourceLogs[0].Resource.Attributes = append(request.ResourceLogs[0].Resource.Attributes, newAttribute(strconv.Itoa(index), "x"))
	}
	encoded, err := proto.Marshal(request)
	require.NoError(t, err)

	var heldSlots []fairqueue.Slot
	for index := range fairqueue.CountReservedSlots(fairqueue.CountCPUSlots()) {
		slot, err := gateway.ingestAPI.LargeDecodeSlots.NewJob("other-"+strconv.Itoa(index), 1).Acquire(t.Context())
		require.NoError(t, err)
		heldSlots = append(heldSlots, slot)
	}
	replies := make(chan reply, 1)
	go func() {
		replies <- gateway.send(t, http.MethodPost, "/v1/logs", key, encoded, "Content-Type", protobufMediaType)
	}()
	c.waitUntil(func() bool { return gateway.ingestAPI.LargeDecodeSlots.CountWaiters() == 1 || len(replies) == 1 })
	require.Empty(t, c.listRecords())
	require.Zero(t, gateway.ingestAPI.Overload.GetState().InFlightCost)
	for _, slot := range heldSlots {
		slot.Release()
	}
	require.Equal(t, http.StatusOK, (<-replies).status)
	stored := c.listRecords()[0].Batch
	require.Equal(t, recordCount, stored.RowCount)
	require.Len(t, stored.Columns, attributeCount)
}

func TestLokiPush(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	appendField := func(message []byte, number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), value)
	}
	stream := appendField(appendField(nil, 1, []byte(`{app="cart"}`)), 2, appendField(nil, 2, []byte("hello")))
	compressed := s2.EncodeSnappy(nil, appendField(nil, 1, stream))
	push := func(body []byte, headers ...string) reply {
		return c.gateways[0].send(t, http.MethodPost, "/loki/api/v1/push", key, body, headers...)
	}
	for _, result := range []reply{
		push(compressed, "Content-Type", protobufMediaType),
		push(compressed, "Content-Encoding", "snappy"),
		push(compressGzip(compressed), "Content-Encoding", "gzip", "Authorization", basicAuthorization("user", key)),
		push([]byte(`{"streams":[{"stream":{"app":"cart"},"values":[["1700000000000000001","hello"]]}]}`), "Content-Type", jsonMediaType),
	} {
		require.Equal(t, http.StatusNoContent, result.status, result.body)
	}
	records := c.listRecords()
	require.Len(t, records, 4)
	for _, record := range records {
		require.Equal(t, map[string]any{"app": "cart", "message": "hello"}, record.Batch.Events()[0].Fields)
	}
	push([]byte("not snappy")).requireError(t, 400, "invalid_encoding: body is not valid snappy")
}

func basicAuthorization(user, password string) string {
	request := http.Request{Header: http.Header{}}
	request.SetBasicAuth(user, password)
	return request.Header.Get("Authorization")
}
