package otlp_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	stdjson "encoding/json"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// The functions up to convertRequest implement docs/formats/input.md on the generated messages.

func convertValue(value *commonpb.AnyValue) any {
	switch value := value.GetValue().(type) {
	case *commonpb.AnyValue_StringValue:
		return value.StringValue
	case *commonpb.AnyValue_BoolValue:
		return value.BoolValue
	case *commonpb.AnyValue_IntValue:
		return value.IntValue
	case *commonpb.AnyValue_DoubleValue:
		if math.IsNaN(value.DoubleValue) {
			return "NaN"
		} else if math.IsInf(value.DoubleValue, 0) {
			return map[bool]string{true: "Infinity", false: "-Infinity"}[value.DoubleValue > 0]
		}
		return value.DoubleValue
	case *commonpb.AnyValue_BytesValue:
		return base64.StdEncoding.EncodeToString(value.BytesValue)
	case *commonpb.AnyValue_ArrayValue:
		return protocoltest.FormatArray(value.ArrayValue.GetValues(), formatValue)
	}
	return nil
}

func formatValue(value *commonpb.AnyValue) string {
	if list := value.GetKvlistValue(); list != nil {
		return formatPairs(list.GetValues())
	}
	return protocoltest.FormatValue(convertValue(value))
}

func formatPairs(pairs []*commonpb.KeyValue) string {
	var members []string
	for _, pair := range pairs {
		members = append(members, protocoltest.FormatValue(pair.GetKey())+":"+formatValue(pair.GetValue()))
	}
	return "{" + strings.Join(members, ",") + "}"
}

// formatElement returns a span's event or link. members alternates between names and values.
func formatElement(attributes []*commonpb.KeyValue, members ...string) string {
	text := `{"attributes":` + formatPairs(attributes)
	for member := range slices.Chunk(members, 2) {
		if member[1] != "" {
			text += `,"` + member[0] + `":` + protocoltest.FormatValue(member[1])
		}
	}
	return text + "}"
}

func formatID(id []byte) string {
	if len(bytes.Trim(id, "\x00")) == 0 {
		return ""
	}
	return hex.EncodeToString(id)
}

func formatEnum(number int64, names ...string) any {
	if number >= 1 && number <= int64(len(names)) {
		return names[number-1]
	}
	return number
}

func flattenPairs(prefix string, pairs []*commonpb.KeyValue) (attributes []protocoltest.Attribute) {
	for _, pair := range pairs {
		if list := pair.GetValue().GetKvlistValue(); list != nil {
			attributes = append(attributes, flattenPairs(prefix+pair.GetKey()+".", list.GetValues())...)
		} else if value := convertValue(pair.GetValue()); value != nil {
			attributes = append(attributes, protocoltest.Attribute{Name: prefix + pair.GetKey(), Value: value})
		}
	}
	return attributes
}

type anyRecord interface {
	GetTraceId() []byte
	GetSpanId() []byte
	GetFlags() uint32
	GetAttributes() []*commonpb.KeyValue
	GetDroppedAttributesCount() uint32
}

func convertRecord(resource *resourcepb.Resource, scope *commonpb.InstrumentationScope, record anyRecord, standard fields) protocoltest.EventModel {
	standard["trace_id"], standard["span_id"] = formatID(record.GetTraceId()), formatID(record.GetSpanId())
	standard["trace_flags"], standard["dropped_attributes_count"] = int64(record.GetFlags()&0xff), int64(record.GetDroppedAttributesCount())
	standard["scope.name"], standard["scope.version"] = scope.GetName(), scope.GetVersion()
	model := protocoltest.EventModel{}
	for name, value := range standard {
		if value != "" && value != int64(0) && value != batch.Array("[]") {
			model[name] = []any{value}
		}
	}
	resourceAttributes := flattenPairs("", resource.GetAttributes())
	if index := slices.IndexFunc(resourceAttributes, func(attribute protocoltest.Attribute) bool { return attribute.Name == "service.name" }); index >= 0 {
		model["service"] = []any{resourceAttributes[index].Value}
	}
	if log, isLog := record.(*logspb.LogRecord); isLog {
		model.AddGroup("", flattenPairs("", []*commonpb.KeyValue{{Key: "message", Value: log.GetBody()}}))
	}
	model.AddGroup("attributes.", flattenPairs("", record.GetAttributes()))
	model.AddGroup("scope.", flattenPairs("", scope.GetAttributes()))
	model.AddGroup("resource.", resourceAttributes)
	return model
}

// findText returns the first value of the first of names whose first value is a string.
func findText(attributes []protocoltest.Attribute, names ...string) string {
	for _, name := range names {
		if index := slices.IndexFunc(attributes, func(attribute protocoltest.Attribute) bool { return attribute.Name == name }); index >= 0 {
			if text, isString := attributes[index].Value.(string); isString {
				return text
			}
		}
	}
	return ""
}

// inferTime dates log, which has no time. earlier holds the records before it in its scope group.
func inferTime(log *logspb.LogRecord, earlier []*logspb.LogRecord) int64 {
	parser, observedNanos := eventtime.Parser{ReceiptTime: time.Unix(0, protocoltest.ReceiptNanos)}, int64(log.GetObservedTimeUnixNano())
	getFile := func(log *logspb.LogRecord) string {
		return findText(flattenPairs("", log.GetAttributes()), "log.file.path", "log.file.name")
	}
	for _, entry := range slices.Backward(append(slices.Clone(earlier), log)) {
		var clock eventtime.LineClock
		body, entryNanos := flattenPairs("", []*commonpb.KeyValue{{Key: "message", Value: entry.GetBody()}}), int64(entry.GetObservedTimeUnixNano())
		line := findText(body, "message", "message.timestamp", "message.@timestamp", "message.time", "message.ts")
		if int64(entry.GetTimeUnixNano()) > 0 || !clock.ReadObservedLine(&parser, []byte(line), entryNanos) {
			continue
		}
		if clock.HasTime && clock.UnixNanos > 0 && (entry == log || getFile(log) != "" && getFile(log) == getFile(entry) && observedNanos-entryNanos <= 1e9) {
			return clock.UnixNanos
		}
		break
	}
	return observedNanos
}

func convertLog(resource *resourcepb.Resource, scope *commonpb.InstrumentationScope, log *logspb.LogRecord, earlier []*logspb.LogRecord) batch.Event {
	level, severity, unixNanos := log.GetSeverityText(), int64(log.GetSeverityNumber()), int64(log.GetTimeUnixNano())
	if level == "" && severity >= 1 && severity <= 24 {
		level = strings.ToLower(strings.TrimRight(strings.TrimPrefix(log.GetSeverityNumber().String(), "SEVERITY_NUMBER_"), "234"))
	}
	if unixNanos <= 0 {
		unixNanos = inferTime(log, earlier)
	}
	return convertRecord(resource, scope, log, fields{"level": level, "severity_number": severity, "event_name": log.GetEventName()}).BuildEvent(unixNanos)
}

func convertSpan(resource *resourcepb.Resource, scope *commonpb.InstrumentationScope, span *tracepb.Span) batch.Event {
	standard := fields{
		"name": span.GetName(), "parent_span_id": formatID(span.GetParentSpanId()), "trace_state": span.GetTraceState(),
		"kind":        formatEnum(int64(span.GetKind()), "internal", "server", "client", "producer", "consumer"),
		"status.code": formatEnum(int64(span.GetStatus().GetCode()), "ok", "error"), "status.message": span.GetStatus().GetMessage(),
		"dropped_events_count": int64(span.GetDroppedEventsCount()), "dropped_links_count": int64(span.GetDroppedLinksCount()),
		"events": protocoltest.FormatArray(span.GetEvents(), func(event *tracepb.Span_Event) string {
			var timeText string
			if unixNanos := int64(event.GetTimeUnixNano()); unixNanos > 0 {
				timeText = time.Unix(0, unixNanos).UTC().Format(time.RFC3339Nano)
			}
			return formatElement(event.GetAttributes(), "name", event.GetName(), "time", timeText)
		}),
		"links": protocoltest.FormatArray(span.GetLinks(), func(link *tracepb.Span_Link) string {
			return formatElement(link.GetAttributes(), "trace_id", formatID(link.GetTraceId()), "span_id", formatID(link.GetSpanId()), "trace_state", link.GetTraceState())
		}),
	}
	startNanos, endNanos := int64(span.GetStartTimeUnixNano()), int64(span.GetEndTimeUnixNano())
	if startNanos > 0 && endNanos > 0 {
		standard["duration_ms"] = float64(endNanos-startNanos) / 1e6
	}
	return convertRecord(resource, scope, span, standard).BuildEvent(startNanos)
}

func convertRequest(request proto.Message) []batch.Event {
	events := []batch.Event{}
	logs, _ := request.(*logspb.LogsData)
	for _, resourceGroup := range logs.GetResourceLogs() {
		for _, scopeGroup := range resourceGroup.GetScopeLogs() {
			for index, log := range scopeGroup.GetLogRecords() {
				events = append(events, convertLog(resourceGroup.GetResource(), scopeGroup.GetScope(), log, scopeGroup.GetLogRecords()[:index]))
			}
		}
	}
	traces, _ := request.(*tracepb.TracesData)
	for _, resourceGroup := range traces.GetResourceSpans() {
		for _, scopeGroup := range resourceGroup.GetScopeSpans() {
			for _, span := range scopeGroup.GetSpans() {
				events = append(events, convertSpan(resourceGroup.GetResource(), scopeGroup.GetScope(), span))
			}
		}
	}
	return events
}

// compareEncodings checks the given protobuf bodies, and several spellings of request in JSON.
func compareEncodings(t require.TestingT, request proto.Message, protobufBodies ...[]byte) {
	decodeProtobuf, decodeJSON := getDecoders(request)
	expected, compact := convertRequest(request), marshalJSON(t, request, protojson.MarshalOptions{UseEnumNumbers: true})
	protocoltest.CompareEvents(t, expected, decodeProtobuf, protobufBodies...)
	protocoltest.CompareEvents(t, expected, decodeJSON, compact, marshalJSON(t, request, protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}))
	protocoltest.CompareEvents(t, expected, decodeJSON, protocoltest.RespaceJSON(compact)...)
}

func newEmptyRequests() []proto.Message {
	return []proto.Message{&logspb.LogsData{}, &tracepb.TracesData{}}
}

func TestRandomRequestsMatchGeneratedDecoder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, request := range newEmptyRequests() {
			protocoltest.FillMessage(t, request.ProtoReflect(), 9)
			compareEncodings(t, request, marshalProtobuf(t, request))
		}
	})
}

func FuzzProtobufMatchesGeneratedDecoder(f *testing.F) {
	f.Add(marshalProtobuf(f, newFullLogs()))
	f.Add(marshalProtobuf(f, newFullTraces()))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, request := range newEmptyRequests() {
			if bodies := protocoltest.UnmarshalCanonical(body, request); bodies != nil {
				compareEncodings(t, request, bodies...)
			}
		}
	})
}

// incomparablePattern matches what protojson reads differently by design: IDs, the spellings of base64, and the other signals.
var incomparablePattern = regexp.MustCompile(`(?s)Id"|_id"|bytes|etrics|resource_?[lL]ogs.*resource_?[sS]pans|resource_?[sS]pans.*resource_?[lL]ogs|\\u00[4-7]`)

func FuzzJSONMatchesGeneratedDecoder(f *testing.F) {
	const attributes = `"attributes":[{"key":"a","value":{"intValue":"-12"}},{"key":"b","value":{"doubleValue":1.5e3}},{"key":null,"value":{"boolValue":true}},` +
		`{"value":{"arrayValue":{"values":[{"stringValue":"\u00e9"},{"intValue":1e2}]}},"key":"c"},{"key":"d","value":{"stringValue":null}}]`
	for _, body := range []string{
		`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1799380800000000001","body":{"stringValue":"x"},` + attributes + `}]}],"resource":{` + attributes + `}}]}`,
		`{"resource_spans":[{"scopeSpans":[{"spans":[{"kind":"SPAN_KIND_SERVER","startTimeUnixNano":5,"status":{"code":2},"events":[{` + attributes + `}]}]}]}]}`,
	} {
		for _, respaced := range append(protocoltest.RespaceJSON([]byte(body)), []byte(body)) {
			f.Add(respaced)
		}
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if !stdjson.Valid(body) || incomparablePattern.Match(body) {
			return
		}
		for _, request := range newEmptyRequests() {
			if (protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: protocol.MaxDepth}).Unmarshal(body, request) == nil && proto.Size(request) > 0 {
				_, decodeJSON := getDecoders(request)
				protocoltest.CompareEvents(t, convertRequest(request), decodeJSON, body)
			}
		}
	})
}
