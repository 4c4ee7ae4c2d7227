package clients

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/log"
	sdklog "go.opentelemetry.io/otel/sdk/log"
	"go.opentelemetry.io/otel/sdk/resource"
)

// The Collector has acknowledged these records before a gateway sees them, and would drop them after a 413.
func TestExampleCollectorStoresManyRecordsOfAWideResource(t *testing.T) {
	t.Parallel()
	const recordCount, attributeCount = 16384, 2100
	c := startCluster(t, "--object-faults", "none", "--gateways", "1", "--writers", "1", "--query-workers", "1")
	key := c.createTenant(t, "wide", nil)
	attributes := []attribute.KeyValue{attribute.String("service.name", "checkout")}
	for index := range attributeCount {
		attributes = append(attributes, attribute.Int(fmt.Sprint("label", index), index))
	}
	// The Collector exports its queue when the subtest stops it.
	t.Run("send", func(t *testing.T) {
		sender := newGRPCExporters(t, startCollector(t, "otlp_http", object{"endpoint": c.getNode(t, "gateway-0").URL, "headers": object{"Authorization": "Bearer " + key}}), "")
		provider := sdklog.NewLoggerProvider(sdklog.WithResource(resource.NewSchemaless(attributes...)), sdklog.WithProcessor(sdklog.NewBatchProcessor(sender.logs,
			sdklog.WithMaxQueueSize(recordCount), sdklog.WithExportMaxBatchSize(recordCount), sdklog.WithExportInterval(time.Hour), sdklog.WithExportTimeout(timeout))))
		for sequence := range recordCount {
			var record log.Record
			record.AddAttributes(attribute.Int("sequence", sequence))
			provider.Logger("test").Emit(t.Context(), record)
		}
		require.NoError(t, provider.Shutdown(t.Context()))
		require.NoError(t, sender.spans.Shutdown(t.Context()))
	})
	c.callAPI(t, adminToken, http.MethodPost, "/admin/v1/compact", object{}, nil)
	require.Equal(t, fmt.Sprintf(`[[%d,%[1]d,"checkout"]]`, recordCount),
		c.queryRows(t, key, `SELECT count(*), count(DISTINCT sequence), service FROM logs WHERE resource._overflow LIKE '%"label2099":2099%' GROUP BY 3`))
}
