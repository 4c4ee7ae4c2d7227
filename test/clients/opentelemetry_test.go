package clients

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/confmap"
	"go.opentelemetry.io/collector/confmap/provider/envprovider"
	"go.opentelemetry.io/collector/confmap/provider/fileprovider"
	"go.opentelemetry.io/collector/exporter/otlpexporter"
	"go.opentelemetry.io/collector/exporter/otlphttpexporter"
	"go.opentelemetry.io/collector/otelcol"
	"go.opentelemetry.io/collector/processor/batchprocessor"
	"go.opentelemetry.io/collector/receiver/otlpreceiver"
	"go.opentelemetry.io/collector/service/telemetry/otelconftelemetry"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploggrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploghttp"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/log"
	sdklog "go.opentelemetry.io/otel/sdk/log"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

// roundSize is the number of spans, and of log records, between two flushes.
const roundSize = 400

// retryConfig shortens the SDK's first backoff from 5 s.
var retryConfig = otlploghttp.RetryConfig{Enabled: true, InitialInterval: 200 * time.Millisecond, MaxInterval: 2 * time.Second, MaxElapsedTime: timeout}

// exporters are the two exporters of an application.
type exporters struct {
	logs  sdklog.Exporter
	spans sdktrace.SpanExporter
}

func newHTTPExporters(t *testing.T, address, key string) exporters {
	headers := map[string]string{"Authorization": "Bearer " + key}
	logs, logsErr := otlploghttp.New(t.Context(), otlploghttp.WithEndpoint(address), otlploghttp.WithInsecure(), otlploghttp.WithHeaders(headers),
		otlploghttp.WithTimeout(timeout), otlploghttp.WithRetry(retryConfig))
	spans, spansErr := otlptracehttp.New(t.Context(), otlptracehttp.WithEndpoint(address), otlptracehttp.WithInsecure(), otlptracehttp.WithHeaders(headers),
		otlptracehttp.WithTimeout(timeout), otlptracehttp.WithRetry(otlptracehttp.RetryConfig(retryConfig)), otlptracehttp.WithCompression(otlptracehttp.GzipCompression))
	require.NoError(t, errors.Join(logsErr, spansErr))
	return exporters{logs: logs, spans: spans}
}

func newGRPCExporters(t *testing.T, address, key string) exporters {
	headers := map[string]string{"Authorization": "Bearer " + key}
	logs, logsErr := otlploggrpc.New(t.Context(), otlploggrpc.WithEndpoint(address), otlploggrpc.WithInsecure(), otlploggrpc.WithHeaders(headers),
		otlploggrpc.WithTimeout(timeout), otlploggrpc.WithRetry(otlploggrpc.RetryConfig(retryConfig)))
	spans, spansErr := otlptracegrpc.New(t.Context(), otlptracegrpc.WithEndpoint(address), otlptracegrpc.WithInsecure(), otlptracegrpc.WithHeaders(headers),
		otlptracegrpc.WithTimeout(timeout), otlptracegrpc.WithRetry(otlptracegrpc.RetryConfig(retryConfig)), otlptracegrpc.WithCompressor("gzip"))
	require.NoError(t, errors.Join(logsErr, spansErr))
	return exporters{logs: logs, spans: spans}
}

// startCollector runs the example configuration with exporter in its pipelines, and returns the address of its gRPC receiver.
func startCollector(t *testing.T, exporter string, exporterConfig object) string {
	address, loopbackAddress := reserveAddress(t), reserveAddress(t)
	pipeline := object{"exporters": []string{exporter}}
	overrides, err := json.Marshal(object{
		"receivers": object{
			"otlp":          object{"protocols": object{"grpc": object{"endpoint": address}, "http": object{"endpoint": "127.0.0.1:0"}}},
			"otlp/loopback": object{"protocols": object{"http": object{"endpoint": loopbackAddress}}},
		},
		"exporters": object{exporter: exporterConfig, "otlp_http/loopback": object{"endpoint": "http://" + loopbackAddress}},
		"service": object{
			"pipelines": object{"logs": pipeline, "traces": pipeline},
			"telemetry": object{"metrics": object{"level": "none"}, "logs": object{"level": "error"}},
		},
	})
	require.NoError(t, err)
	overridesPath := filepath.Join(t.TempDir(), "overrides.yaml")
	require.NoError(t, os.WriteFile(overridesPath, overrides, 0o600))

	collector, err := otelcol.NewCollector(otelcol.CollectorSettings{
		DisableGracefulShutdown: true,
		Factories: func() (otelcol.Factories, error) {
			receivers, receiversErr := otelcol.MakeFactoryMap(otlpreceiver.NewFactory())
			processors, processorsErr := otelcol.MakeFactoryMap(batchprocessor.NewFactory())
			exporters, exportersErr := otelcol.MakeFactoryMap(otlphttpexporter.NewFactory(), otlpexporter.NewFactory())
			return otelcol.Factories{Receivers: receivers, Processors: processors, Exporters: exporters, Telemetry: otelconftelemetry.NewFactory()},
				errors.Join(receiversErr, processorsErr, exportersErr)
		},
		ConfigProviderSettings: otelcol.ConfigProviderSettings{ResolverSettings: confmap.ResolverSettings{
			URIs:              []string{"file:../../deploy/otel-collector.yaml", "file:" + overridesPath},
			ProviderFactories: []confmap.ProviderFactory{fileprovider.NewFactory(), envprovider.NewFactory()},
		}},
	})
	require.NoError(t, err)
	stopped := make(chan error, 1)
	go func() { stopped <- collector.Run(context.Background()) }()
	for collector.GetState() != otelcol.StateRunning {
		select {
		case err := <-stopped:
			t.Fatal("the Collector did not start:", err)
		case <-time.After(20 * time.Millisecond):
		}
	}
	t.Cleanup(func() {
		collector.Shutdown()
		require.NoError(t, <-stopped)
	})
	return address
}

// application is a process instrumented with the SDK.
type application struct {
	logs      *sdklog.LoggerProvider
	spans     *sdktrace.TracerProvider
	sentCount int
}

func startApplication(t *testing.T, e exporters) *application {
	service := resource.NewSchemaless(attribute.String("service.name", "checkout"), attribute.String("region", "eu"))
	a := &application{
		logs:  sdklog.NewLoggerProvider(sdklog.WithResource(service), sdklog.WithProcessor(sdklog.NewBatchProcessor(e.logs, sdklog.WithExportTimeout(timeout)))),
		spans: sdktrace.NewTracerProvider(sdktrace.WithResource(service), sdktrace.WithBatcher(e.spans, sdktrace.WithExportTimeout(timeout))),
	}
	t.Cleanup(func() {
		require.NoError(t, errors.Join(a.logs.Shutdown(context.Background()), a.spans.Shutdown(context.Background())))
	})
	return a
}

// sendRound emits roundSize spans, each with one log record, and flushes them.
func (a *application) sendRound(t *testing.T) {
	for range roundSize {
		a.sentCount++
		start := time.Now()
		ctx, span := a.spans.Tracer("test").Start(t.Context(), "charge", trace.WithTimestamp(start), trace.WithSpanKind(trace.SpanKindClient),
			trace.WithAttributes(attribute.Int("sequence", a.sentCount), attribute.String("name", "collides")))
		span.AddEvent("retry")
		span.SetStatus(codes.Error, "declined")
		var record log.Record
		record.SetSeverity(log.SeverityWarn)
		record.SetBody(attribute.StringValue("card declined"))
		record.AddAttributes(attribute.Int("sequence", a.sentCount))
		a.logs.Logger("test").Emit(ctx, record)
		span.End(trace.WithTimestamp(start.Add(1500 * time.Microsecond)))
	}
	require.NoError(t, errors.Join(a.logs.ForceFlush(t.Context()), a.spans.ForceFlush(t.Context())))
}

func testOpenTelemetry(t *testing.T, c *cluster, tenantID string, victim clusterNode, isLoadBalancer bool, connect func(t *testing.T, address, key string) exporters) {
	key := c.createTenant(t, tenantID, nil)
	proxy := startFaultProxy(t, c.getNode(t, "gateway-0"), victim, isLoadBalancer, lostReply, gatewayCrash)
	app := startApplication(t, connect(t, proxy.Listener.Addr().String(), key))
	requireStoredOnce := func() {
		t.Helper()
		counts := fmt.Sprintf("%d,%[1]d,%[1]d", app.sentCount)
		c.waitForRows(t, proxy, key, `SELECT count(*), count(DISTINCT sequence), count(DISTINCT span_id), service, region, level, message
			FROM logs GROUP BY 4, 5, 6, 7`, `[[`+counts+`,"checkout","eu","warn","card declined"]]`)
		c.waitForRows(t, proxy, key, `SELECT count(*), count(DISTINCT sequence), count(DISTINCT trace_id), service, name, attributes.name, kind, duration_ms, status.code
			FROM spans GROUP BY 4, 5, 6, 7, 8, 9`, `[[`+counts+`,"checkout","charge","collides","client",1.5,"error"]]`)
	}
	app.sendRound(t)
	requireStoredOnce()
	require.NotEqual(t, victim.PID, waitForRestart(t, c, victim), "the gateway must have crashed")

	c.callAPI(t, adminToken, http.MethodPut, "/admin/v1/tenants/"+tenantID, object{"limits": object{"ingest_events_per_second": roundSize, "ingest_burst_events": 1}}, nil)
	for roundCount := 0; c.countThrottles(t, key) == 0; roundCount++ {
		require.Less(t, roundCount, 50, "the tenant was never throttled")
		app.sendRound(t)
		time.Sleep(300 * time.Millisecond)
	}
	requireStoredOnce()
}

// waitForRestart returns the PID of a node, once it has changed or the timeout has passed.
func waitForRestart(t *testing.T, c *cluster, killed clusterNode) int {
	for deadline := time.Now().Add(timeout); c.getNode(t, killed.Name).PID == killed.PID && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
	}
	return c.getNode(t, killed.Name).PID
}

func connectCollectorOverHTTP(t *testing.T, address, key string) exporters {
	return newGRPCExporters(t, startCollector(t, "otlp_http", object{"endpoint": "http://" + address, "headers": object{"Authorization": "Bearer " + key}}), "")
}

func connectCollectorOverGRPC(t *testing.T, address, key string) exporters {
	return newGRPCExporters(t, startCollector(t, "otlp_grpc", object{
		"endpoint": address, "tls": object{"insecure": true}, "headers": object{"Authorization": "Bearer " + key}, "retry_on_failure": object{"initial_interval": "1s"},
	}), "")
}

// testCollectorCompressions sends one round with each compression of the Collector's exporters, except lz4.
func testCollectorCompressions(t *testing.T, c *cluster) {
	key, url := c.createTenant(t, "compressions", nil), c.getNode(t, "gateway-0").URL
	sentCount := 0
	for exporter, compressions := range map[string][]string{
		"otlp_http": {"none", "zstd", "zlib", "deflate", "snappy", "x-snappy-framed"},
		"otlp_grpc": {"none", "zstd", "snappy"},
	} {
		for _, compression := range compressions {
			// The Collector exports its queue when the subtest stops it.
			t.Run(exporter+"/"+compression, func(t *testing.T) {
				config := object{"endpoint": url, "tls": object{"insecure": true}, "headers": object{"Authorization": "Bearer " + key}, "compression": compression}
				startApplication(t, newGRPCExporters(t, startCollector(t, exporter, config), "")).sendRound(t)
			})
			sentCount += roundSize
		}
	}
	c.callAPI(t, adminToken, http.MethodPost, "/admin/v1/compact", object{}, nil)
	require.Equal(t, fmt.Sprintf("[[%d]]", sentCount), c.queryRows(t, key, "SELECT count(*) FROM logs"))
}

// TestFormats checks third-party implementations of the formats that the product reads and writes.
func TestFormats(t *testing.T) {
	c := startCluster(t, "--object-faults", "none")
	t.Run("collector", func(t *testing.T) { testCollectorCompressions(t, c) })
	t.Run("arrow", func(t *testing.T) { testArrow(t, c) })
}

// TestEachRecordIsStoredOnce takes each client through a lost reply, a gateway crash and a throttle.
func TestEachRecordIsStoredOnce(t *testing.T) {
	require.NoError(t, os.Unsetenv("ZORVANE_URL")) // The example configuration reads it.
	c := startCluster(t, "--gateways", "5")
	for index, client := range []struct {
		name           string
		isLoadBalancer bool
		connect        func(t *testing.T, address, key string) exporters
	}{
		// The SDK's HTTP log exporter retries a 502, but not a broken connection.
		{"sdk-http", true, newHTTPExporters},
		{"sdk-grpc", false, newGRPCExporters},
		{"collector-http", false, connectCollectorOverHTTP},
		{"collector-grpc", false, connectCollectorOverGRPC},
	} {
		t.Run(client.name, func(t *testing.T) {
			t.Parallel()
			testOpenTelemetry(t, c, client.name, c.getNode(t, fmt.Sprint("gateway-", index+1)), client.isLoadBalancer, client.connect)
		})
	}
	for _, encoding := range []string{"protobuf", "json"} {
		t.Run("loki-"+encoding, func(t *testing.T) {
			t.Parallel()
			testLoki(t, c, encoding, 0)
		})
	}
	for mode, pushCount := range map[string]int{"batched": 2, "unbatched": 100} {
		t.Run("loki-streams-"+mode, func(t *testing.T) {
			t.Parallel()
			testLokiStreams(t, c, mode, pushCount)
		})
	}
	t.Run("loki-invalid-lines", func(t *testing.T) {
		t.Parallel()
		testLokiInvalidLines(t, c)
	})
	t.Run("loki-backlog-above-body-limit", func(t *testing.T) {
		t.Parallel()
		testLoki(t, c, "json", 34_000)
	})
}
