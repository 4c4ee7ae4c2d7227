package otlp_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/zorvane/zorvane/internal/ingest/protocol/otlp"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
)

// nestFields returns payload within length-delimited fields, of which numbers[0] is the outermost.
func nestFields(payload []byte, numbers ...protowire.Number) []byte {
	if len(numbers) == 0 {
		return payload
	}
	return protowire.AppendBytes(protowire.AppendTag(nil, numbers[0], protowire.BytesType), nestFields(payload, numbers[1:]...))
}

func TestRecordsInAnUnknownEnvelopeAreRefused(t *testing.T) {
	record := marshalProtobuf(t, &logspb.LogRecord{Body: toValue("up")})
	require.Len(t, protocoltest.MustDecode(t, otlp.DecodeLogsProtobuf, nestFields(record, 1, 1000, 2)).Events, 1, "OTLP before 0.15")
	for _, numbers := range [][]protowire.Number{{9, 2, 2}, {1, 9, 2}, {1, 2, 9}} {
		_, err := protocoltest.Decode(t, otlp.DecodeLogsProtobuf, nestFields(record, numbers...))
		require.ErrorContains(t, err, `unknown members ["field 9"]`, numbers)
	}
	for _, group := range []string{`{"records":[{}]}`, `{"scopeLogs":[{"logRecords":[{}]},{"records":[{}]}]}`} {
		_, err := protocoltest.Decode(t, otlp.DecodeLogsJSON, []byte(`{"resourceLogs":[`+group+`]}`))
		require.ErrorContains(t, err, `unknown members ["records"]`, group)
	}
	require.Empty(t, protocoltest.MustDecode(t, otlp.DecodeLogsProtobuf, nestFields([]byte("url"), 1, 2, 3)).Events)
	const body = `{"resourceLogs":[{"schemaUrl":"url"},{"future":1,"scopeLogs":[{"future":[],"logRecords":[{}]}]}]}`
	require.Len(t, protocoltest.MustDecode(t, otlp.DecodeLogsJSON, []byte(body)).Events, 1)
}

func TestObjectWithOnlyUnknownMembersIsKeptAsText(t *testing.T) {
	const object = `{"msg":"up"}`
	for _, record := range []string{object, `{"body": ` + object + `}`} {
		events := protocoltest.MustDecode(t, otlp.DecodeLogsJSON, []byte(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[ `+record+` ]}]}]}`)).Events
		require.Equal(t, fields{"message": object}, events[0].Fields)
	}
}

func TestProtobufRecordOfAnotherSignalIsRefused(t *testing.T) {
	points := []*metricspb.NumberDataPoint{{TimeUnixNano: 1}, {TimeUnixNano: 2}}
	const temporality = metricspb.AggregationTemporality_AGGREGATION_TEMPORALITY_DELTA
	for _, record := range []proto.Message{
		&logspb.LogRecord{TimeUnixNano: 1},
		&logspb.LogRecord{ObservedTimeUnixNano: 1},
		&logspb.LogRecord{SeverityText: "INFO", Body: toValue("up")},
		&logspb.LogRecord{Body: toValue(1.5)},
		&tracepb.Span{TraceId: make([]byte, 16), Name: "hi"}, // The name is also a valid varint field.
		&tracepb.Span{TraceId: make([]byte, 16), Name: "\n\x02up", StartTimeUnixNano: 1},
		&tracepb.Span{TraceId: []byte("0123456789abcdef"), SpanId: []byte("01234567"), Name: "!critical"}, // The name is also a double_value.
		&metricspb.Metric{Name: "system.cpu.usage", Description: "CPU usage", Data: &metricspb.Metric_Gauge{Gauge: &metricspb.Gauge{DataPoints: points}}},
		&metricspb.Metric{Name: "load", Data: &metricspb.Metric_Gauge{Gauge: &metricspb.Gauge{DataPoints: points}}},
		&metricspb.Metric{Name: "load", Data: &metricspb.Metric_Sum{Sum: &metricspb.Sum{DataPoints: points}}},
		&metricspb.Metric{Name: "load", Data: &metricspb.Metric_Histogram{Histogram: &metricspb.Histogram{AggregationTemporality: temporality}}},
		&metricspb.Metric{Name: "load", Data: &metricspb.Metric_ExponentialHistogram{ExponentialHistogram: &metricspb.ExponentialHistogram{}}},
		&metricspb.Metric{Name: "load", Data: &metricspb.Metric_Summary{Summary: &metricspb.Summary{DataPoints: []*metricspb.SummaryDataPoint{{}}}}},
	} {
		body := nestFields(marshalProtobuf(t, record), 1, 2, 2)
		_, isLog := record.(*logspb.LogRecord)
		_, err := protocoltest.Decode(t, otlp.DecodeLogsProtobuf, body)
		assert.Equal(t, isLog, err == nil, "%v as a log record: %v", record, err)
		_, isSpan := record.(*tracepb.Span)
		_, err = protocoltest.Decode(t, otlp.DecodeTracesProtobuf, body)
		assert.Equal(t, isSpan, err == nil, "%v as a span: %v", record, err)
	}
}
