package writer

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// BenchmarkEncodePack measures what stored request IDs add to a writer's time and bytes.
func BenchmarkEncodePack(b *testing.B) {
	const eventCount = 50_000
	for _, requestSize := range []int{250, 1} {
		for _, isIDStored := range []bool{false, true} {
			b.Run(fmt.Sprintf("events=%d/ids=%t", requestSize, isIDStored), func(b *testing.B) {
				generator := workload.NewGenerator(workload.Config{Seed: 1, Start: time.Unix(1.8e9, 0), EventsPerSecond: 1000})
				records := make([]record, eventCount/requestSize)
				for index := range records {
					result, err := json.Decode(generator.AppendEvents(nil, tenant.Logs, requestSize), protocol.Options{})
					require.NoError(b, err)
					var header batch.Header
					if binary.LittleEndian.PutUint64(header.RequestID[:], rand.Uint64()); isIDStored {
						header.SetRequestTimes(result.Batch.MeasureRequestTimes(nil, 0, 0))
					}
					records[index].payload = batch.AppendRecord(nil, header, result.Batch)
					result.Release()
					records[index].Header, err = batch.DecodeHeader(records[index].payload)
					require.NoError(b, err)
				}
				measureEncoding(b, records, eventCount)
			})
		}
	}
}

// BenchmarkKeyColumns measures what the key columns add to a writer's time and bytes. A record without members gets none.
func BenchmarkKeyColumns(b *testing.B) {
	const eventCount, requestSize = 50_000, 250
	for _, keyedPercent := range []int{100, 50} {
		for _, hasKeyColumns := range []bool{false, true} {
			b.Run(fmt.Sprintf("keyed=%d%%/columns=%t", keyedPercent, hasKeyColumns), func(b *testing.B) {
				generator := workload.NewGenerator(workload.Config{Seed: 1, Start: time.Unix(1.8e9, 0), EventsPerSecond: 1000})
				random, records := rand.New(rand.NewPCG(1, 1)), make([]record, eventCount/requestSize)
				for index := range records {
					result, err := json.Decode(generator.AppendEvents(nil, tenant.Logs, requestSize), protocol.Options{})
					require.NoError(b, err)
					events := result.Batch.Events()
					result.Release()
					for _, event := range events {
						if random.IntN(100) < keyedPercent {
							event.Fields["id"] = fmt.Sprintf("%016x", random.Uint64())
						}
					}
					header := batch.Header{EventIDField: "id"}
					if hasKeyColumns {
						header.SetRequestTimes(batch.RequestTimes{SentTime: events[0].Time, AnchorTime: events[0].Time, IsTimed: true})
					}
					records[index].payload = batch.AppendRecord(nil, header, batch.FromEvents(events))
					records[index].Header, err = batch.DecodeHeader(records[index].payload)
					require.NoError(b, err)
				}
				measureEncoding(b, records, eventCount)
			})
		}
	}
}

func measureEncoding(b *testing.B, records []record, eventCount int) {
	encoder, size := newPackEncoder(false), 0
	for b.Loop() {
		_, data := encoder.encodePack(records)
		size = len(data)
		encoder.releaseBuffer(data)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*eventCount), "ns/event")
	b.ReportMetric(float64(size)/float64(eventCount), "B/event")
}

// BenchmarkErasureLookup measures a writer's time for the events of a tenant with a deletion: new ones, and those that can be deleted.
func BenchmarkErasureLookup(b *testing.B) {
	const requestSize = 250
	generator := workload.NewGenerator(workload.Config{Seed: 1, Start: time.Unix(1.8e9, 0), EventsPerSecond: 1000})
	result, err := json.Decode(generator.AppendEvents(nil, tenant.Logs, requestSize), protocol.Options{})
	require.NoError(b, err)
	defer result.Release()
	var header batch.Header
	header.SetMayBeRegrouped()
	payload := batch.AppendRecord(nil, header, result.Batch)
	for name, run := range map[string]func() error{
		"new": func() error {
			_, _, err := batch.FindTimeRange(payload)
			return err
		},
		"old": func() error {
			_, err := listCopyQueries(&record{payload: payload, redactionKey: &batch.RedactionKey{}}, batch.CopyBounds{MaxErasedTime: math.MaxInt64})
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, run())
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*requestSize), "ns/event")
		})
	}
}
