package otlp_test

import (
	"encoding/hex"
	"testing"

	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

func takeField[T any](event batch.Event, name string) T {
	value, _ := event.Fields[name].(T)
	delete(event.Fields, name)
	return value
}

func takeID(event batch.Event, name string) []byte {
	id, _ := hex.DecodeString(takeField[string](event, name))
	return id
}

// convertEvents returns the request that an agent would send for reference events.
func convertEvents(table tenant.Table, events []batch.Event) proto.Message {
	logs, traces := &logspb.LogsData{}, &tracepb.TracesData{}
	resources, groups := protocoltest.GroupEvents(events, workload.ResourceNames...)
	for i, resource := range resources {
		var records []*logspb.LogRecord
		var spans []*tracepb.Span
		for _, event := range groups[i] {
			if table == tenant.Logs {
				records = append(records, &logspb.LogRecord{
					TimeUnixNano: uint64(event.Time), SeverityText: takeField[string](event, "level"), TraceId: takeID(event, "trace_id"),
					Body: toValue(takeField[string](event, "message")), Attributes: toAttributes(event.Fields),
				})
				continue
			}
			spans = append(spans, &tracepb.Span{
				TraceId: takeID(event, "trace_id"), SpanId: takeID(event, "span_id"), ParentSpanId: takeID(event, "parent_span_id"),
				StartTimeUnixNano: uint64(event.Time), EndTimeUnixNano: uint64(event.Time) + uint64(1e6*takeField[float64](event, "duration_ms")),
				Name: takeField[string](event, "name"), Kind: map[string]tracepb.Span_SpanKind{"server": 2, "client": 3}[takeField[string](event, "kind")],
				Attributes: toAttributes(event.Fields),
			})
		}
		logs.ResourceLogs = append(logs.ResourceLogs, newLogs(resource, nil, records...).ResourceLogs...)
		traces.ResourceSpans = append(traces.ResourceSpans, newTraces(resource, spans...).ResourceSpans...)
	}
	if table == tenant.Logs {
		return logs
	}
	return traces
}

// BenchmarkDecode decodes the same events as NDJSON and in both OTLP encodings.
func BenchmarkDecode(b *testing.B) {
	for _, table := range []tenant.Table{tenant.Logs, tenant.Spans} {
		var request proto.Message
		var ndjsonBodies, protobufBodies, jsonBodies [][]byte
		generator := workload.NewGenerator(workload.Config{Seed: 1})
		for i := range 100 {
			ndjsonBodies = append(ndjsonBodies, generator.AppendEvents(nil, table, workload.RequestEventCount))
			request = convertEvents(table, protocoltest.MustDecode(b, json.Decode, ndjsonBodies[i]).Events)
			protobufBodies = append(protobufBodies, marshalProtobuf(b, request))
			jsonBodies = append(jsonBodies, marshalJSON(b, request, protojson.MarshalOptions{UseEnumNumbers: true}))
		}
		decodeProtobuf, decodeJSON := getDecoders(request)
		b.Run(table.String()+"/ndjson", func(b *testing.B) { protocoltest.Benchmark(b, json.Decode, ndjsonBodies) })
		b.Run(table.String()+"/compressed-ndjson", func(b *testing.B) { protocoltest.BenchmarkGzip(b, json.Decode, ndjsonBodies) })
		b.Run(table.String()+"/protobuf", func(b *testing.B) { protocoltest.Benchmark(b, decodeProtobuf, protobufBodies) })
		b.Run(table.String()+"/compressed-protobuf", func(b *testing.B) { protocoltest.BenchmarkGzip(b, decodeProtobuf, protobufBodies) })
		b.Run(table.String()+"/json", func(b *testing.B) { protocoltest.Benchmark(b, decodeJSON, jsonBodies) })
		b.Run(table.String()+"/compressed-json", func(b *testing.B) { protocoltest.BenchmarkGzip(b, decodeJSON, jsonBodies) })
	}
}
