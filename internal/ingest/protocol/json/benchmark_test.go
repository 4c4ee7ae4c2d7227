package json_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// benchmarkEventCount is too large for a branch predictor to memorize.
const benchmarkEventCount = 50_000

func generateBodies(shape workload.Shape, eventsPerRequest int) (bodies [][]byte) {
	generator := workload.NewGenerator(workload.Config{Seed: 1, Shape: shape})
	for i := range benchmarkEventCount / eventsPerRequest {
		bodies = append(bodies, generator.AppendEvents(nil, workload.GetMixTable(i), eventsPerRequest))
	}
	return bodies
}

func reportPerEvent(b *testing.B) {
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*workload.RequestEventCount), "ns/event")
}

func BenchmarkDecode(b *testing.B) {
	for _, shape := range append(workload.Shapes, workload.Kubernetes, workload.Journald) {
		b.Run(shape.String(), func(b *testing.B) {
			protocoltest.Benchmark(b, json.Decode, generateBodies(shape, workload.RequestEventCount))
		})
	}
	b.Run("5-events", func(b *testing.B) { protocoltest.Benchmark(b, json.Decode, generateBodies(workload.Reference, 5)) })
}

func BenchmarkRecord(b *testing.B) {
	var records [][]byte
	var batches []*batch.Batch
	recordBytes := 0
	for i, body := range generateBodies(workload.Reference, workload.RequestEventCount) {
		result, err := json.Decode(body, protocol.Options{})
		require.NoError(b, err)
		batches = append(batches, batch.FromEvents(result.Batch.Events()))
		records = append(records, batch.AppendRecord(nil, batch.Header{}, result.Batch))
		recordBytes += len(records[i])
		result.Release()
	}
	b.Run("encode", func(b *testing.B) {
		var record []byte
		for i := 0; b.Loop(); i++ {
			record = batch.AppendRecord(record[:0], batch.Header{}, batches[i%len(batches)])
		}
		reportPerEvent(b)
		b.ReportMetric(float64(recordBytes)/benchmarkEventCount, "B/event")
	})
	b.Run("decode", func(b *testing.B) {
		var record batch.Record
		for i := 0; b.Loop(); i++ {
			if err := record.Decode(records[i%len(records)]); err != nil {
				b.Fatal(err)
			}
		}
		reportPerEvent(b)
	})
}

func BenchmarkDecodeText(b *testing.B) {
	for name, format := range map[string]string{
		"access-log":   `192.0.2.%d - - [08/Jan/2027:16:39:19 +0000] "GET /cart/items?page=2 HTTP/1.1" 200 5120 "-" "Mozilla/5.0 (X11; Linux x86_64)"`,
		"time-first":   `2027-01-08 16:39:19,250 INFO [worker-%d] cart.Service - added an item to the cart of a user who has signed in`,
		"no-timestamp": `added item %d to the cart of a user who has signed in, level=info status=200 path=/cart/items duration=12ms`,
	} {
		var body []byte
		for index := range workload.RequestEventCount {
			body = fmt.Appendf(body, format+"\n", index)
		}
		b.Run(name, func(b *testing.B) { protocoltest.Benchmark(b, json.DecodeText, [][]byte{body}) })
	}
}

func BenchmarkDecodeCSV(b *testing.B) {
	body := []byte("timestamp,level,service,route,status,duration_ms,user_id,client_ip,message\n")
	for i := range 1000 {
		body = fmt.Appendf(body, "2027-01-01T00:00:00.%03dZ,info,cart-%d,/api/v1/orders,200,%d.%02d,%d,10.0.%d.%d,\"order %d paid, waiting\"\n", i, i%7, i%90, i%100, i*7919, i%5, i%250, i)
	}
	protocoltest.Benchmark(b, json.DecodeCSV, [][]byte{body})
}
