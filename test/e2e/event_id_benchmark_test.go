package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// BenchmarkEventIDs sends reference logs with a unique ID each. Use -benchtime 40000x.
func BenchmarkEventIDs(b *testing.B) {
	for _, field := range []string{"", "event_id"} {
		b.Run("field="+field, func(b *testing.B) {
			measureIngest(b, tenant.Logs, map[string]any{"event_id_field": field}, func(sender int, target ingestTarget) func() error {
				var body []byte
				eventCount := 0
				generator := workload.NewGenerator(workload.Config{Seed: uint64(sender), EventsPerSecond: 10_000, AppendFields: func(dst []byte) []byte {
					eventCount++
					return fmt.Appendf(dst, `,"event_id":"%016x%016x"`, sender, eventCount)
				}})
				return func() error {
					body = generator.AppendEvents(body[:0], tenant.Logs, workload.RequestEventCount)
					_, err := target.client.Ingest(b.Context(), client.IngestRequest{Table: tenant.Logs, Body: body})
					return err
				}
			})
		})
	}
}

// BenchmarkSpanKeys sends OTLP spans in protobuf, without and with content keys. Use -benchtime 10000x.
func BenchmarkSpanKeys(b *testing.B) {
	for _, policy := range []tenant.KeylessPolicy{tenant.KeylessNever, tenant.KeylessAuto} {
		b.Run("deduplicate_keyless="+string(policy), func(b *testing.B) {
			measureIngest(b, tenant.Spans, map[string]any{"deduplicate_keyless": policy}, func(sender int, target ingestTarget) func() error {
				random := rand.New(rand.NewPCG(uint64(sender), 0))
				return func() error { return target.exportSpans(b.Context(), encodeSpans(random)) }
			})
		})
	}
}

// ingestTarget is the tenant and the gateway of one sender.
type ingestTarget struct {
	client          *client.Client
	key, gatewayURL string
}

var exportClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 128}}

// exportSpans repeats a request while it gets 429.
func (t ingestTarget) exportSpans(ctx context.Context, body []byte) error {
	for {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.gatewayURL+"/v1/traces", bytes.NewReader(body))
		if err != nil {
			return err
		}
		request.Header = http.Header{"Authorization": {"Bearer " + t.key}, "Content-Type": {"application/x-protobuf"}}
		response, err := exportClient.Do(request)
		if err != nil {
			return err
		}
		if err := response.Body.Close(); response.StatusCode == http.StatusOK {
			return err
		} else if response.StatusCode != http.StatusTooManyRequests {
			return fmt.Errorf("the export got status %d", response.StatusCode)
		}
	}
}

// encodeSpans returns an export request with traces of ten spans.
func encodeSpans(random *rand.Rand) []byte {
	newAttributes := func(names ...string) (attributes []*commonpb.KeyValue) {
		for _, name := range names {
			value := &commonpb.AnyValue_StringValue{StringValue: fmt.Sprint(name, "-", random.IntN(20))}
			attributes = append(attributes, &commonpb.KeyValue{Key: name, Value: &commonpb.AnyValue{Value: value}})
		}
		return attributes
	}
	newID := func() []byte { return binary.LittleEndian.AppendUint64(nil, random.Uint64()) }
	spans, startNanos := make([]*tracepb.Span, workload.RequestEventCount), uint64(time.Now().UnixNano())
	for index := range spans {
		span := &tracepb.Span{
			TraceId: append(newID(), newID()...), SpanId: newID(), Name: fmt.Sprint("operation-", random.IntN(50)), Kind: tracepb.Span_SPAN_KIND_SERVER,
			StartTimeUnixNano: startNanos + random.Uint64N(1e9), Attributes: newAttributes("http.request.method", "http.route", "url.path", "server.address", "user_agent.original", "user.id"),
		}
		if span.EndTimeUnixNano = span.StartTimeUnixNano + random.Uint64N(1e8); index%10 > 0 {
			span.TraceId, span.ParentSpanId = spans[index-1].TraceId, spans[index-1].SpanId
		}
		spans[index] = span
	}
	body, _ := proto.Marshal(&tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{{ // It fails only on invalid UTF-8.
		Resource:   &resourcepb.Resource{Attributes: newAttributes("service.name", "service.version", "host.name", "k8s.pod.name", "cloud.region")},
		ScopeSpans: []*tracepb.ScopeSpans{{Spans: spans}},
	}}})
	return body
}

// measureIngest sends b.N requests from 8 tenants with limits, until all are visible. Each sender calls one result of
// newSender for each request. It reports the rate, and the CPU time per event of the roles on the ingest path.
func measureIngest(b *testing.B, table tenant.Table, limits map[string]any, newSender func(sender int, target ingestTarget) func() error) {
	const tenantCount, senderCount = 8, 128
	cluster := devclustertest.Start(b, devclustertest.Options{})
	limits["ingest_event_ids_per_second"] = 5_000_000
	var targets []ingestTarget
	for index := range tenantCount {
		key, gatewayURLs := cluster.CreateTenant(fmt.Sprint("tenant-", index), limits), cluster.GetGatewayURLs()
		targets = append(targets, ingestTarget{client: cluster.Admin.WithToken(key), key: key, gatewayURL: gatewayURLs[index%len(gatewayURLs)]})
	}
	cpuBefore := measureIngestCPU(b, cluster)
	b.ResetTimer()
	var requestCount atomic.Int64
	var senders errgroup.Group
	for sender := range senderCount {
		senders.Go(func() (err error) {
			for sendRequest := newSender(sender, targets[sender%tenantCount]); err == nil && requestCount.Add(1) <= int64(b.N); {
				err = sendRequest()
			}
			return err
		})
	}
	require.NoError(b, senders.Wait())
	storedCount := 0
	for _, target := range targets {
		response, err := target.client.Query(b.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM " + table.String(), ReadOptions: api.ReadOptions{WaitForIngest: true}})
		require.NoError(b, err)
		count, err := strconv.Atoi(string(response.Rows[0][0]))
		require.NoError(b, err)
		storedCount += count
	}
	b.StopTimer()
	require.Equal(b, b.N*workload.RequestEventCount, storedCount)
	b.ReportMetric(float64(storedCount)/b.Elapsed().Seconds(), "events/s")
	for role, seconds := range measureIngestCPU(b, cluster) {
		b.ReportMetric((seconds-cpuBefore[role])*1e9/float64(storedCount), role+"-ns/event")
	}
}

// measureIngestCPU returns the CPU seconds so far of each role on the ingest path.
func measureIngestCPU(b *testing.B, cluster *devclustertest.Cluster) map[string]float64 {
	seconds := map[string]float64{}
	for _, role := range []string{"gateway", "queue", "writer", "deduplicator"} {
		for _, node := range cluster.ListNodes(role) {
			process, err := procfs.NewProc(node.PID)
			require.NoError(b, err)
			stat, err := process.Stat()
			require.NoError(b, err)
			seconds[role] += stat.CPUTime()
		}
	}
	return seconds
}
