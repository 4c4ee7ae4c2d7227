package otlp_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/encoding/protowire"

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
