package otlp_test

import (
	"encoding/base64"
	"encoding/hex"
	stdjson "encoding/json"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/otlp"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

type fields = map[string]any

const startNanos = 1_799_380_800_000_000_001

var (
	traceID = []byte("\x5b\x8e\xff\xf7\x98\x03\x81\x03\xd2\x69\xb6\x33\x81\x3f\xc6\x0c")
	spanID  = []byte("\x00\xe1\x9b\x7e\xc3\xc1\xb1\x74")
)

func toValue(value any) *commonpb.AnyValue {
	result := &commonpb.AnyValue{}
	switch value := value.(type) {
	case string:
		result.Value = &commonpb.AnyValue_StringValue{StringValue: value}
	case bool:
		result.Value = &commonpb.AnyValue_BoolValue{BoolValue: value}
	case int64:
		result.Value = &commonpb.AnyValue_IntValue{IntValue: value}
	case float64:
		result.Value = &commonpb.AnyValue_DoubleValue{DoubleValue: value}
	case []byte:
		result.Value = &commonpb.AnyValue_BytesValue{BytesValue: value}
	case fields:
		result.Value = &commonpb.AnyValue_KvlistValue{KvlistValue: &commonpb.KeyValueList{Values: toAttributes(value)}}
	case []any:
		array := &commonpb.ArrayValue{}
		for _, element := range value {
			array.Values = append(array.Values, toValue(element))
		}
		result.Value = &commonpb.AnyValue_ArrayValue{ArrayValue: array}
	}
	return result
}

func toAttributes(values fields) (attributes []*commonpb.KeyValue) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		attributes = append(attributes, &commonpb.KeyValue{Key: key, Value: toValue(values[key])})
	}
	return attributes
}

// LogsData and TracesData have the same encoding as the export requests.
func newLogs(resource, scope fields, records ...*logspb.LogRecord) *logspb.LogsData {
	return &logspb.LogsData{ResourceLogs: []*logspb.ResourceLogs{{
		Resource:  &resourcepb.Resource{Attributes: toAttributes(resource)},
		ScopeLogs: []*logspb.ScopeLogs{{Scope: &commonpb.InstrumentationScope{Attributes: toAttributes(scope)}, LogRecords: records}},
	}}}
}

func newTraces(resource fields, spans ...*tracepb.Span) *tracepb.TracesData {
	return &tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{{
		Resource:   &resourcepb.Resource{Attributes: toAttributes(resource)},
		ScopeSpans: []*tracepb.ScopeSpans{{Scope: &commonpb.InstrumentationScope{}, Spans: spans}},
	}}}
}

func marshalProtobuf(t require.TestingT, request proto.Message) []byte {
	body, err := proto.Marshal(request)
	require.NoError(t, err)
	return body
}

var idPattern = regexp.MustCompile(`(Id|_id)":"[^"]*`)

// marshalJSON returns compact OTLP JSON, which has hex IDs where protojson writes base64.
func marshalJSON(t require.TestingT, request proto.Message, options protojson.MarshalOptions) []byte {
	body, err := options.Marshal(request)
	require.NoError(t, err)
	body, err = stdjson.Marshal(stdjson.RawMessage(body))
	require.NoError(t, err)
	return idPattern.ReplaceAllFunc(body, func(member []byte) []byte {
		prefix, encoded, _ := strings.Cut(string(member), `":"`)
		id, err := base64.StdEncoding.DecodeString(encoded)
		require.NoError(t, err)
		return fmt.Appendf(nil, `%s":"%X`, prefix, id)
	})
}

func getDecoders(request proto.Message) (decodeProtobuf, decodeJSON protocol.DecodeFunc) {
	if _, isLogs := request.(*logspb.LogsData); isLogs {
		return otlp.DecodeLogsProtobuf, otlp.DecodeLogsJSON
	}
	return otlp.DecodeTracesProtobuf, otlp.DecodeTracesJSON
}

// decodeRequest requires every encoding of request to give the same events.
func decodeRequest(t *testing.T, request proto.Message) protocoltest.Decoded {
	t.Helper()
	decodeProtobuf, decodeJSON := getDecoders(request)
	expected := protocoltest.MustDecode(t, decodeProtobuf, marshalProtobuf(t, request))
	for _, options := range []protojson.MarshalOptions{{UseEnumNumbers: true}, {UseProtoNames: true, EmitUnpopulated: true}} {
		body := marshalJSON(t, request, options)
		require.Equal(t, expected, protocoltest.MustDecode(t, decodeJSON, body))
		var tree any
		require.NoError(t, stdjson.Unmarshal(body, &tree))
		sortedAndIndented, err := stdjson.MarshalIndent(tree, "", " ")
		require.NoError(t, err)
		require.Equal(t, expected, protocoltest.MustDecode(t, decodeJSON, sortedAndIndented))
	}
	return expected
}

func newFullLogs() *logspb.LogsData {
	request := newLogs(fields{"service.name": "cart", "zones": []any{"a"}}, fields{"library": true}, &logspb.LogRecord{
		TimeUnixNano: startNanos, ObservedTimeUnixNano: 5, SeverityNumber: 10, SeverityText: "Information", Body: toValue("a \"b\"\n"),
		TraceId: traceID, SpanId: spanID, Flags: 0x101, EventName: "view", DroppedAttributesCount: 2,
		Attributes: toAttributes(fields{
			"int": int64(math.MinInt64), "float": 2.0, "nan": math.NaN(), "bytes": []byte{0xff}, "empty": "", "null": nil, "_time": "x",
			"map": fields{"a": fields{"b": false}, "none": fields{}}, "array": []any{int64(1), 1.0, nil, []any{}, fields{"k\n": math.Inf(-1)}},
		}),
	})
	request.ResourceLogs[0].ScopeLogs[0].Scope.Name, request.ResourceLogs[0].ScopeLogs[0].Scope.Version = "slog", "1.0"
	return request
}

func TestLogFields(t *testing.T) {
	request := newFullLogs()
	request.ResourceLogs = append(request.ResourceLogs, newLogs(nil, nil,
		&logspb.LogRecord{ObservedTimeUnixNano: 7, SeverityNumber: 17, Body: toValue(fields{"code": int64(3)}), SpanId: make([]byte, 8)},
		&logspb.LogRecord{TimeUnixNano: math.MaxUint64}).ResourceLogs...)
	require.Equal(t, []batch.Event{
		{Time: startNanos, Fields: fields{
			"message": "a \"b\"\n", "level": "Information", "severity_number": int64(10), "event_name": "view",
			"trace_id": "5b8efff798038103d269b633813fc60c", "span_id": "00e19b7ec3c1b174", "trace_flags": int64(1),
			"dropped_attributes_count": int64(2), "service": "cart", "service.name": "cart", "zones": batch.Array(`["a"]`),
			"scope.name": "slog", "scope.version": "1.0", "library": true,
			"int": int64(math.MinInt64), "float": 2.0, "nan": "NaN", "bytes": "/w==", "empty": "", "_time_raw": "x",
			"map.a.b": false, "array": batch.Array(`[1,1.0,null,[],{"k\n":"-Infinity"}]`),
		}},
		{Time: 7, Fields: fields{"level": "error", "severity_number": int64(17), "message.code": int64(3)}},
		{Time: protocoltest.ReceiptNanos, Fields: fields{}},
	}, decodeRequest(t, request).Events)
}

func TestLogWithoutTimeIsDatedByItsBody(t *testing.T) {
	const second = int64(1e9)
	const written = 1_799_426_359 * second // 2027-01-08T16:39:19Z
	const observed = written + 3000*second
	request, expected := newLogs(nil, nil), []int64{}
	group := request.ResourceLogs[0].ScopeLogs[0]
	for _, test := range []struct {
		body                                    any
		file                                    string
		unixNanos, observedNanos, expectedNanos int64
	}{
		{"2027-01-08 16:39:19,250 ERROR failed", "a.log", 0, observed, written + 250e6},
		{"\tat a.B", "a.log", 0, observed + 1, written + 250e6},
		{"a line of another file", "b.log", 0, observed, observed},
		{"a line of no file", "", 0, observed, observed},
		{"a later line", "a.log", 0, observed + 2*second, observed + 2*second},
		{"2027-01-08 16:39:19 has a time", "", 7, observed, 7},
		{"2027-01-08 16:39:19 has no observed time", "", 0, 0, written},
		{`{"level":"info","time":"2027-01-08T16:39:19Z"}`, "", 0, observed, written},
		{fields{"time": "2027-01-08T16:39:19Z", "msg": "up"}, "", 0, observed, written},
		{"certificate expires 2030-01-01T00:00:00Z", "", 0, observed, observed},
		{"01/02/2027 16:39:19 is ambiguous", "", 0, observed, observed},
		{"2027-01-08 17:39:19 is local time in Berlin", "", 0, written + 2e8, written + 2e8},
		{"2027-01-08 11:39:19 is local time in New York", "", 0, written + 2e8, written + 2e8},
		{"2027-01-08T11:39:19Z is five hours old", "", 0, written + 2e8, written - 5*3600*second},
		{"2027-01-08 16:39:19 ends the group", "a.log", 0, observed, written},
	} {
		group.LogRecords, expected = append(group.LogRecords, &logspb.LogRecord{
			TimeUnixNano: uint64(test.unixNanos), ObservedTimeUnixNano: uint64(test.observedNanos),
			Body: toValue(test.body), Attributes: toAttributes(fields{"log.file.name": test.file}),
		}), append(expected, test.expectedNanos)
	}
	request.ResourceLogs = append(request.ResourceLogs, newLogs(fields{"host.name": "other"}, nil, group.LogRecords[1]).ResourceLogs...)
	var actual []int64
	for _, event := range decodeRequest(t, request).Events {
		actual = append(actual, event.Time)
	}
	require.Equal(t, append(expected, observed+1), actual)
	compareEncodings(t, request, marshalProtobuf(t, request))
}

func newFullTraces() *tracepb.TracesData {
	return newTraces(fields{"service.name": "cart"}, &tracepb.Span{
		TraceId: traceID, SpanId: spanID, ParentSpanId: traceID[:8], TraceState: "a=b", Name: "GET /", Kind: tracepb.Span_SPAN_KIND_SERVER,
		StartTimeUnixNano: startNanos, EndTimeUnixNano: startNanos + 1_500_000, Flags: 1, DroppedEventsCount: 3, DroppedLinksCount: 4,
		Status:     &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR, Message: "timeout"},
		Attributes: toAttributes(fields{"name": "attribute", "events": int64(1)}),
		Events:     []*tracepb.Span_Event{{TimeUnixNano: startNanos, Name: "retry", Attributes: toAttributes(fields{"name": "x", "n": int64(2)})}, {}},
		Links:      []*tracepb.Span_Link{{TraceId: traceID, SpanId: spanID, TraceState: "c=d", Attributes: toAttributes(fields{"span_id.x": true})}},
	}, &tracepb.Span{Kind: 9})
}

func TestSpanFields(t *testing.T) {
	require.Equal(t, protocoltest.Decoded{SelfIdentifying: true, Events: []batch.Event{
		{Time: startNanos, Fields: fields{
			"service": "cart", "service.name": "cart", "trace_id": hex.EncodeToString(traceID), "span_id": "00e19b7ec3c1b174",
			"parent_span_id": "5b8efff798038103", "trace_state": "a=b", "trace_flags": int64(1), "name": "GET /", "kind": "server",
			"duration_ms": 1.5, "status.code": "error", "status.message": "timeout",
			"dropped_events_count": int64(3), "dropped_links_count": int64(4), "attributes.name": "attribute", "attributes.events": int64(1),
			"events": batch.Array(`[{"attributes":{"n":2,"name":"x"},"name":"retry","time":"2027-01-08T04:00:00.000000001Z"},{"attributes":{}}]`),
			"links": batch.Array(`[{"attributes":{"span_id.x":true},"trace_id":"5b8efff798038103d269b633813fc60c",` +
				`"span_id":"00e19b7ec3c1b174","trace_state":"c=d"}]`),
		}},
		{Time: protocoltest.ReceiptNanos, Fields: fields{"service": "cart", "service.name": "cart", "kind": int64(9)}},
	}}, decodeRequest(t, newFullTraces()))
}

func TestCollisionsLoseNothing(t *testing.T) {
	longName := strings.Repeat("n", batch.MaxNameBytes)
	decoded := decodeRequest(t, newLogs(
		fields{"service.name": "cart", "service": "r1", "host": "r2", longName: "r3"}, fields{"host": "s1"},
		&logspb.LogRecord{Body: toValue("body"), Attributes: toAttributes(fields{
			"message": "a1", "attributes.message": "a2", "host": "a3", "a.b": "a4", "a": fields{"b": "a5"}, longName: "a6",
		})},
		&logspb.LogRecord{Attributes: toAttributes(fields{"message": "a7"})}))
	require.False(t, decoded.SelfIdentifying)
	require.Equal(t, fields{
		"message": "body", "attributes.message": batch.Array(`["a2","a1"]`), "a.b": batch.Array(`["a5","a4"]`),
		"host": "a3", "scope.host": "s1", "resource.host": "r2", longName: batch.Array(`["a6","r3"]`),
		"service": "cart", "service.name": "cart", "resource.service": "r1",
	}, decoded.Events[0].Fields)
	require.Equal(t, fields{
		"message": "a7", "host": "s1", "resource.host": "r2", longName: "r3", "service": "cart", "service.name": "cart", "resource.service": "r1",
	}, decoded.Events[1].Fields)
}

func TestFieldOrderAndInvalidUTF8(t *testing.T) {
	expected := []batch.Event{{Time: 1000, Fields: fields{"message": "\ufffd", "a.b": int64(1), "scope.name": "s"}}}
	require.Equal(t, expected, protocoltest.MustDecode(t, otlp.DecodeLogsJSON, []byte(`{"resourceLogs":[{
		"scopeLogs":[{"logRecords":[{"unknown":[{}],"timeUnixNano":1e3,"body":{"stringValue":"`+"\xff"+`"}}],"scope":{"name":"s"}}],
		"resource":{"attributes":[{"value":{"kvlistValue":{"values":[{"value":{"intValue":1},"key":"b"}]}},"key":"a"}]}}]}`)).Events)

	// Concatenated protobuf messages merge, which puts the resource last.
	scopeLogs := &logspb.ScopeLogs{
		Scope: &commonpb.InstrumentationScope{Name: "s"}, LogRecords: []*logspb.LogRecord{{TimeUnixNano: 1000, Body: toValue("?")}},
	}
	group := strings.Replace(string(marshalProtobuf(t, &logspb.ResourceLogs{ScopeLogs: []*logspb.ScopeLogs{scopeLogs}})), "?", "\xff", 1) +
		string(marshalProtobuf(t, &logspb.ResourceLogs{Resource: &resourcepb.Resource{Attributes: toAttributes(fields{"a.b": int64(1)})}}))
	require.Equal(t, expected, protocoltest.MustDecode(t, otlp.DecodeLogsProtobuf, append([]byte{0x0a, byte(len(group))}, group...)).Events)
}

func TestJSONValuesThatDoNotFitTheirTypeAreKept(t *testing.T) {
	check := func(members string, expectedNanos int64, expected fields) {
		t.Helper()
		body := `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{` + members + `}]}]}]}`
		require.Equal(t, []batch.Event{{Time: expectedNanos, Fields: expected}}, protocoltest.MustDecode(t, otlp.DecodeLogsJSON, []byte(body)).Events, members)
	}
	for value, expected := range map[string]any{
		`"intValue":"18446744073709551615"`: "18446744073709551615",
		`"intValue":9223372036854775808`:    "9223372036854775808",
		`"intValue":"-9223372036854775809"`: "-9223372036854775809",
		`"intValue":9007199254740993.0`:     int64(9007199254740993),
		`"intValue":1.5`:                    "1.5",
		`"intValue":"12ab"`:                 "12ab",
		`"doubleValue":NaN`:                 "NaN",
		`"doubleValue":-Infinity`:           "-Infinity",
		`"doubleValue":1e999`:               "1e999",
		`"stringValue":503`:                 "503",
		`"stringValue":{"a": 1}`:            `{"a":1}`,
		`"boolValue":"true"`:                true,
		`"boolValue":"yes"`:                 "yes",
	} {
		check(`"body":{`+value+`},"attributes":[{"key":"a","value":{`+value+`}},{"key": "b", "value": {`+value+`}}]`,
			protocoltest.ReceiptNanos, fields{"message": expected, "a": expected, "b": expected})
	}
	check(`"spanId":"AOGbfsPBsXQ=","traceId":"request-7"`, protocoltest.ReceiptNanos, fields{"span_id": "00e19b7ec3c1b174", "trace_id": "request-7"})
	check(`"timeUnixNano":"2027-01-08T04:00:00.000000001Z"`, startNanos, fields{})
	check(`"timeUnixNano":1.799380800000000001e+18`, startNanos, fields{})
	check(`"timeUnixNano":"","observedTimeUnixNano":"7"`, 7, fields{})
}

func TestErrors(t *testing.T) {
	check := func(decode protocol.DecodeFunc, body, expected string) {
		t.Helper()
		_, err := protocoltest.Decode(t, decode, []byte(body))
		require.ErrorContains(t, err, expected)
	}
	const prefix = "{\"resourceSpans\":[{\"scopeSpans\":[{\"spans\":[\n"
	check(otlp.DecodeTracesJSON, prefix+`{"flags":"many"}]}]}]}`, `line 2, column 10: expected a 64-bit integer, found "many"`)
	check(otlp.DecodeTracesJSON, prefix+`{"name":x}]}]}]}`, "expected a value")
	check(otlp.DecodeLogsJSON, prefix+`{}]}]}]}`, "expected resourceLogs, found another signal")
	check(otlp.DecodeLogsProtobuf, "\x0a\x05\x12", "byte 1: truncated or malformed")
	check(otlp.DecodeLogsProtobuf, "\x08\x01", "wire type 0, expected 2")
}

func TestLimits(t *testing.T) {
	// A resource attribute that joins an array in every record expands without a bound.
	record := &logspb.LogRecord{Attributes: toAttributes(fields{"a": true, "resource.a": true})}
	// So does a long key above many others.
	nested := &logspb.LogRecord{Attributes: toAttributes(fields{strings.Repeat("k", 1<<20): newWideFields(1000)})}
	for _, request := range []*logspb.LogsData{
		newLogs(fields{"a": strings.Repeat("x", 1<<20)}, nil, slices.Repeat([]*logspb.LogRecord{record}, 1000)...), newLogs(nil, nil, nested),
	} {
		_, err := protocoltest.Decode(t, otlp.DecodeLogsProtobuf, marshalProtobuf(t, request))
		require.ErrorContains(t, err, "split the request")
	}
}

func TestDamagedBodies(t *testing.T) {
	for _, request := range []proto.Message{newFullLogs(), newFullTraces()} {
		decodeProtobuf, decodeJSON := getDecoders(request)
		expected := decodeRequest(t, request)
		protocoltest.CheckDamagedBodies(t, decodeProtobuf, marshalProtobuf(t, request))
		protocoltest.CheckDamagedBodies(t, decodeJSON, marshalJSON(t, request, protojson.MarshalOptions{}))
		require.Equal(t, expected, decodeRequest(t, request), "a failed request left state in a pooled decoder")
	}
}

func FuzzDecode(f *testing.F) {
	for _, request := range []proto.Message{newFullLogs(), newFullTraces()} {
		f.Add(marshalProtobuf(f, request))
		f.Add(marshalJSON(f, request, protojson.MarshalOptions{}))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, decode := range []protocol.DecodeFunc{otlp.DecodeLogsProtobuf, otlp.DecodeLogsJSON, otlp.DecodeTracesProtobuf, otlp.DecodeTracesJSON} {
			_, _ = protocoltest.Decode(t, decode, body)
		}
	})
}
