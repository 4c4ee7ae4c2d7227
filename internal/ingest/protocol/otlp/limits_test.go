package otlp_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/otlp"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func newWideFields(count int) fields {
	wide := fields{}
	for index := range count {
		wide[fmt.Sprint(index)] = true
	}
	return wide
}

// decodeBetweenValidRecords returns the fields of record from protobuf and from JSON, and requires its neighbours to be intact.
func decodeBetweenValidRecords(t *testing.T, record *logspb.LogRecord) (fromProtobuf, fromJSON fields) {
	t.Helper()
	valid := &logspb.LogRecord{Body: toValue("up")}
	request := newLogs(fields{"host": "a"}, nil, valid, record, valid)
	decode := func(decode protocol.DecodeFunc, body []byte) fields {
		events := protocoltest.MustDecode(t, decode, body).Events
		require.Len(t, events, 3)
		require.Equal(t, fields{"message": "up", "host": "a"}, events[0].Fields)
		require.Equal(t, events[0], events[2])
		return events[1].Fields
	}
	return decode(otlp.DecodeLogsProtobuf, marshalProtobuf(t, request)), decode(otlp.DecodeLogsJSON, marshalJSON(t, request, protojson.MarshalOptions{}))
}

func TestLongNameIsKeptInTheOverflowField(t *testing.T) {
	name := strings.Repeat("n", batch.MaxNameBytes+1)
	fromProtobuf, fromJSON := decodeBetweenValidRecords(t, &logspb.LogRecord{Attributes: toAttributes(fields{name: "x", name[1:]: "y"})})
	require.Equal(t, fields{"attributes._overflow": `{"` + name + `":"x"}`, name[1:]: "y", "host": "a"}, fromProtobuf)
	require.Equal(t, fromProtobuf, fromJSON)

	events := decodeRequest(t, newLogs(fields{name: true}, nil, &logspb.LogRecord{}, &logspb.LogRecord{})).Events
	require.Equal(t, fields{"resource._overflow": `{"` + name + `":true}`}, events[1].Fields)
}

func TestExcessAttributesAreKeptInTheOverflowField(t *testing.T) {
	for _, count := range []int{batch.MaxFieldsPerEvent - 8, batch.MaxFieldsPerEvent + 1} {
		wide := newWideFields(count)
		fromProtobuf, fromJSON := decodeBetweenValidRecords(t, &logspb.LogRecord{Body: toValue("wide"), Attributes: toAttributes(wide)})
		require.Equal(t, fromProtobuf, fromJSON)
		overflow := fmt.Sprint(fromProtobuf["attributes._overflow"])
		require.Equal(t, fields{"message": "wide", "host": "a", "attributes._overflow": overflow}, fromProtobuf)
		var actual fields
		require.NoError(t, json.Unmarshal([]byte(overflow), &actual))
		require.Equal(t, wide, actual)
	}
}

func TestValueBelowTheNestingLimitIsKeptUndecoded(t *testing.T) {
	var nestedMap, nestedArray any = []any{"leaf"}, []any{"leaf"}
	for range protocol.MaxDepth - 1 {
		nestedMap, nestedArray = fields{"a": nestedMap}, []any{nestedArray}
	}
	encoded := base64.StdEncoding.EncodeToString(marshalProtobuf(t, toValue([]any{"leaf"}).GetArrayValue()))
	name := "message" + strings.Repeat(".a", protocol.MaxDepth-1)
	fromProtobuf, fromJSON := decodeBetweenValidRecords(t, &logspb.LogRecord{Body: toValue(nestedMap)})
	require.Equal(t, encoded, fromProtobuf[name])
	require.JSONEq(t, `{"values":[{"stringValue":"leaf"}]}`, fmt.Sprint(fromJSON[name]))

	fromProtobuf, _ = decodeBetweenValidRecords(t, &logspb.LogRecord{Body: toValue(nestedArray)})
	require.Equal(t, batch.Array(strings.Repeat("[", protocol.MaxDepth-1)+`"`+encoded+`"`+strings.Repeat("]", protocol.MaxDepth-1)), fromProtobuf["message"])
}
