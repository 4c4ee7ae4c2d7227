package otlp_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol/otlp"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
)

func TestSpanTypeIsStored(t *testing.T) {
	const body = `{"resourceSpans":[{"scopeSpans":[{"spans":[{"type":"http.server","attributes":[{"key":"type","value":{"stringValue":"web"}}]}]}]}]}`
	events := protocoltest.MustDecode(t, otlp.DecodeTracesJSON, []byte(body)).Events
	require.Equal(t, fields{"span_type": "http.server", "type": "web"}, events[0].Fields)
	events = protocoltest.MustDecode(t, otlp.DecodeTracesProtobuf, nestFields([]byte("http.server"), 1, 2, 2, 17)).Events
	require.Equal(t, fields{"span_type": "http.server"}, events[0].Fields)
}

func TestUnknownMemberOfAnEmptyGroupIsIgnoredBesideRecords(t *testing.T) {
	const fullGroup = `{"scopeLogs":[{"logRecords":[{}]}]}`
	for _, value := range []string{`1`, `"text"`, `{"a":[{}]}`, `[ ]`, `["a"]`} {
		for _, emptyGroup := range []string{`{"future":` + value + `}`, `{"scopeLogs":[{"future": ` + value + `}]}`} {
			for _, groups := range []string{fullGroup + "," + emptyGroup, emptyGroup + "," + fullGroup} {
				require.Len(t, protocoltest.MustDecode(t, otlp.DecodeLogsJSON, []byte(`{"resourceLogs":[`+groups+`]}`)).Events, 1, groups)
			}
			_, err := protocoltest.Decode(t, otlp.DecodeLogsJSON, []byte(`{"resourceLogs":[`+emptyGroup+`]}`))
			require.ErrorContains(t, err, `unknown members ["future"]`, "no record in the request")
		}
	}
	_, err := protocoltest.Decode(t, otlp.DecodeLogsJSON, []byte(`{"resourceLogs":[`+fullGroup+`,{"a":1,"b":1,"c":1,"d":1,"records": [ {}]}]}`))
	require.ErrorContains(t, err, "unknown members", "an array of objects may hold records")

	body := append(nestFields([]byte("text"), 1, 9), nestFields(nil, 1, 2, 2)...)
	require.Len(t, protocoltest.MustDecode(t, otlp.DecodeLogsProtobuf, body).Events, 1)
}
