package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// discardingQueue acknowledges every append at once.
type discardingQueue struct{ queue.Client }

func (discardingQueue) Append(context.Context, uint32, string, []byte) (queue.AppendResult, error) {
	return queue.AppendResult{}, nil
}

func (discardingQueue) GetLeader(uint32) queue.Leader {
	return queue.Leader{Name: "queue-0", Responsive: true}
}

type discardingWriter struct {
	header http.Header
	status int
}

func (w *discardingWriter) Header() http.Header            { return w.header }
func (w *discardingWriter) Write(data []byte) (int, error) { return len(data), nil }
func (w *discardingWriter) WriteHeader(status int)         { w.status = status }

// BenchmarkIngest measures the handler alone, without net/http's connection handling and without the queue.
func BenchmarkIngest(b *testing.B) {
	c := newTestCluster(b)
	c.queue = discardingQueue{c.records}
	c.startGateways(1)
	openKey := c.createTenant("open", map[string]any{"ingest_events_per_second": 1e9})
	throttledKey := c.createTenant("throttled", throttledLimits)
	for _, test := range []struct {
		name       string
		key        string
		eventCount int
		encoding   string
		status     int
	}{
		{"accepted", openKey, 1, "identity", 200},
		{"accepted", openKey, 10, "gzip", 200},
		{"accepted", openKey, 250, "identity", 200},
		{"accepted", openKey, 250, "gzip", 200},
		{"throttled", throttledKey, 250, "gzip", 429},
	} {
		b.Run(fmt.Sprintf("%s/%d/%s", test.name, test.eventCount, test.encoding), func(b *testing.B) {
			generator := workload.NewGenerator(workload.Config{Seed: 1})
			bodies := make([][]byte, 64)
			for index := range bodies {
				if bodies[index] = generator.AppendEvents(nil, tenant.Logs, test.eventCount); test.encoding == "gzip" {
					bodies[index] = compressGzip(bodies[index])
				}
			}
			var reader bytes.Reader
			request, err := http.NewRequestWithContext(b.Context(), http.MethodPost, "/v1/ingest/logs", io.NopCloser(&reader))
			require.NoError(b, err)
			request.Header = http.Header{"Authorization": {"Bearer " + test.key}, "Content-Encoding": {test.encoding}}
			writer := &discardingWriter{header: http.Header{}}
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				reader.Reset(bodies[index%len(bodies)])
				request.ContentLength = reader.Size()
				c.gateways[0].mux.ServeHTTP(writer, request)
			}
			require.Equal(b, test.status, writer.status)
		})
	}
}
