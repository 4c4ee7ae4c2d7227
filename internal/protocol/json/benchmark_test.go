package json_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/protocol"
	"github.com/zorvane/zorvane/internal/protocol/json"
	"github.com/zorvane/zorvane/internal/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/workload"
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
	for _, shape := range workload.Shapes {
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
