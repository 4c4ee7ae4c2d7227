package clients

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploggrpc"
	"go.opentelemetry.io/otel/log"
	sdklog "go.opentelemetry.io/otel/sdk/log"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
)

// maxBodyBytes is a gateway's limit on a decoded body.
const maxBodyBytes = 32 << 20

// throttledExporter counts logs and spans once released is closed.
type throttledExporter struct {
	released    chan struct{}
	recordCount atomic.Int64
}

func (e *throttledExporter) addRecords(count int) error {
	<-e.released
	e.recordCount.Add(int64(count))
	return nil
}

func (e *throttledExporter) Export(_ context.Context, records []sdklog.Record) error {
	return e.addRecords(len(records))
}

func (e *throttledExporter) ExportSpans(_ context.Context, spans []sdktrace.ReadOnlySpan) error {
	return e.addRecords(len(spans))
}

func (*throttledExporter) ForceFlush(context.Context) error { return nil }

func (*throttledExporter) Shutdown(context.Context) error { return nil }

func readAgentsPage(t *testing.T) string {
	page, err := os.ReadFile("../../docs/agents.md")
	require.NoError(t, err)
	return string(page)
}

func TestDocumentedSDKQueuesOutlastAThrottle(t *testing.T) {
	for _, match := range regexp.MustCompile(`(OTEL_\w+)=(\d+)`).FindAllStringSubmatch(readAgentsPage(t), -1) {
		t.Setenv(match[1], match[2])
	}
	const recordCount = 12_000 // 400 a second for 30 s
	exporter := &throttledExporter{released: make(chan struct{})}
	app := startApplication(t, exporters{logs: exporter, spans: exporter})
	for range recordCount {
		ctx, span := app.spans.Tracer("test").Start(t.Context(), "charge")
		app.logs.Logger("test").Emit(ctx, log.Record{})
		span.End()
	}
	close(exporter.released)
	require.NoError(t, app.logs.ForceFlush(t.Context()))
	require.NoError(t, app.spans.ForceFlush(t.Context()))
	require.EqualValues(t, 2*recordCount, exporter.recordCount.Load())
}

// Merged requests would be merged in another way after a crash, and an unsplit one can exceed the limit on a flattened request.
func TestCollectorSettingForAPersistentQueueSplitsRequestsAndMergesNone(t *testing.T) {
	t.Parallel()
	paragraph := regexp.MustCompile(`.*sending_queue\.storage.*`).FindString(readAgentsPage(t))
	// A flush timeout that never ends keeps a merge from depending on the timing of the requests.
	batch := object{"flush_timeout": "1h"}
	for _, match := range regexp.MustCompile("`(\\w+): (\\w+)`").FindAllStringSubmatch(paragraph, -1) {
		batch[match[1]] = match[2]
		if number, err := strconv.Atoi(match[2]); err == nil {
			batch[match[1]] = number
		}
	}
	require.Equal(t, []int{1, 2, 3, 904, 4096}, listForwardedSizes(t, batch, 0, 1, 2, 5000, 3))
}

// Forwarded one by one, equal requests would count as retries.
func TestExampleCollectorMergesSmallEqualRequests(t *testing.T) {
	require.Equal(t, []int{1002}, listForwardedSizes(t, object{"flush_timeout": "1h"}, 2000, 1, 1, 1000))
}

// Merged into one request, these records would exceed the limit of 32 MiB.
func TestExampleCollectorDoesNotMergeRequestsOfLargeRecords(t *testing.T) {
	t.Parallel()
	sentCounts := slices.Repeat([]int{8}, 32)
	require.Equal(t, sentCounts, listForwardedSizes(t, object{"flush_timeout": "1h"}, 150_000, sentCounts...))
}

func TestExampleCollectorForwardsARecordNearTheBodyLimit(t *testing.T) {
	t.Parallel()
	require.Equal(t, []int{1}, listForwardedSizes(t, object{"flush_timeout": "1h"}, maxBodyBytes-1000, 1))
}

// Each record counts once for each resource attribute in the limit on a flattened request.
func TestExampleCollectorSplitsARequestOfManyShortRecords(t *testing.T) {
	t.Parallel()
	require.Equal(t, []int{16384, 16384}, listForwardedSizes(t, object{"flush_timeout": "1h"}, 64, 2*16384))
}

func TestExampleCollectorRefusesWhatItCannotQueue(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ queueBytes, bodyBytes int }{"body limit": {8 * maxBodyBytes, maxBodyBytes}, "queue size": {1 << 20, 1 << 20}} {
		address := startCollector(t, "otlp_http", object{"endpoint": "http://" + reserveAddress(t), "sending_queue": object{"queue_size": test.queueBytes}})
		exporter, err := otlploggrpc.New(t.Context(), otlploggrpc.WithEndpoint(address), otlploggrpc.WithInsecure(), otlploggrpc.WithTimeout(timeout),
			otlploggrpc.WithRetry(otlploggrpc.RetryConfig{Enabled: false}))
		require.NoError(t, err)
		var record sdklog.Record
		record.SetBody(attribute.StringValue(strings.Repeat("x", test.bodyBytes)))
		require.ErrorContains(t, exporter.Export(t.Context(), []sdklog.Record{record}), "rpc error", name)
		require.NoError(t, exporter.Shutdown(t.Context()))
	}
}

// listForwardedSizes sends requests of sentCounts records of bodyBytes through the example Collector with batchOverrides, and returns the
// sorted record counts of the requests that it forwards.
func listForwardedSizes(t *testing.T, batchOverrides object, bodyBytes int, sentCounts ...int) []int {
	var mutex sync.Mutex
	var recordCounts []int
	var totalCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		assert.NoError(t, err)
		logs, err := new(plog.ProtoUnmarshaler).UnmarshalLogs(body)
		assert.NoError(t, err)
		mutex.Lock()
		defer mutex.Unlock()
		recordCounts = append(recordCounts, logs.LogRecordCount())
		totalCount.Add(int64(logs.LogRecordCount()))
	}))
	t.Cleanup(server.Close)
	sender := newGRPCExporters(t, startCollector(t, "otlp_http", object{"endpoint": server.URL, "compression": "none", "sending_queue": object{"batch": batchOverrides}}), "")
	var record sdklog.Record
	record.SetBody(attribute.StringValue(strings.Repeat("x", bodyBytes)))
	var expectedCount int64
	for _, count := range sentCounts {
		expectedCount += int64(count)
		require.NoError(t, sender.logs.Export(t.Context(), slices.Repeat([]sdklog.Record{record}, count)))
	}
	require.NoError(t, sender.logs.Shutdown(t.Context()))
	require.NoError(t, sender.spans.Shutdown(t.Context()))
	require.Eventually(t, func() bool { return totalCount.Load() == expectedCount }, timeout, 20*time.Millisecond)
	slices.Sort(recordCounts)
	return recordCounts
}
