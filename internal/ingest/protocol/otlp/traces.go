package otlp

import (
	"time"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/message"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// Field numbers of Span, Status, Span.Event and Span.Link.
const (
	spanTraceID           = 1
	spanSpanID            = 2
	spanTraceState        = 3
	spanParentSpanID      = 4
	spanName              = 5
	spanKind              = 6
	spanStartTime         = 7
	spanEndTime           = 8
	spanAttributes        = 9
	spanDroppedAttributes = 10
	spanEvents            = 11
	spanDroppedEvents     = 12
	spanLinks             = 13
	spanDroppedLinks      = 14
	spanStatus            = 15
	spanFlags             = 16
	spanType              = 17

	statusMessage = 2
	statusCode    = 3

	eventTime       = 1
	eventName       = 2
	eventAttributes = 3

	linkTraceID    = 1
	linkSpanID     = 2
	linkTraceState = 3
	linkAttributes = 4
)

// nestedAttributeDepth is the nesting left below the span, its array of events
// or links, an element and its attributes.
const nestedAttributeDepth = protocol.MaxDepth - 4

var (
	spanSchema = message.NewSchema([]message.Field{
		{Number: spanTraceID, Name: "traceId"},
		{Number: spanSpanID, Name: "spanId"},
		{Number: spanTraceState, Name: "traceState"},
		{Number: spanParentSpanID, Name: "parentSpanId"},
		{Number: spanFlags, Name: "flags"},
		{Number: spanName, Name: "name"},
		{Number: spanKind, Name: "kind"},
		{Number: spanStartTime, Name: "startTimeUnixNano"},
		{Number: spanEndTime, Name: "endTimeUnixNano"},
		{Number: spanAttributes, Name: "attributes", IsRepeated: true},
		{Number: spanDroppedAttributes, Name: "droppedAttributesCount"},
		{Number: spanEvents, Name: "events", IsRepeated: true},
		{Number: spanDroppedEvents, Name: "droppedEventsCount"},
		{Number: spanLinks, Name: "links", IsRepeated: true},
		{Number: spanDroppedLinks, Name: "droppedLinksCount"},
		{Number: spanStatus, Name: "status"},
		{Number: spanType, Name: "type"},
	})
	statusSchema = message.NewSchema([]message.Field{{Number: statusMessage, Name: "message"}, {Number: statusCode, Name: "code"}})
	eventSchema  = message.NewSchema([]message.Field{
		{Number: eventTime, Name: "timeUnixNano"},
		{Number: eventName, Name: "name"},
		{Number: eventAttributes, Name: "attributes", IsRepeated: true},
	})
	linkSchema = message.NewSchema([]message.Field{
		{Number: linkTraceID, Name: "traceId"},
		{Number: linkSpanID, Name: "spanId"},
		{Number: linkTraceState, Name: "traceState"},
		{Number: linkAttributes, Name: "attributes", IsRepeated: true},
	})

	// anyValueWireTypes has the fields of AnyValue. The first also matches the only field of Gauge.
	anyValueWireTypes = map[protowire.Number]protowire.Type{
		1: protowire.BytesType, 2: protowire.VarintType, 3: protowire.VarintType, 4: protowire.Fixed64Type,
		5: protowire.BytesType, 6: protowire.BytesType, 7: protowire.BytesType,
	}

	kindNames   = [][]byte{nil, []byte("internal"), []byte("server"), []byte("client"), []byte("producer"), []byte("consumer")}
	statusNames = [][]byte{nil, []byte("ok"), []byte("error")}
)

// spanIDBytes is the length of a valid span_id in protobuf.
const spanIDBytes = 8

func (d *decoder) readSpan() {
	var startNanos, endNanos int64
	var name, spanID []byte
	d.events, d.links = append(d.events[:0], '['), append(d.links[:0], '[')
	var span message.Message
	startOffset := d.Offset
	for d.Open(&span, spanSchema); d.Next(&span); {
		switch span.Number {
		case spanTraceID:
			d.readRepeatedID(d.fields.traceID, &d.lastTraceID)
		case spanSpanID:
			spanID = d.ReadString()
			d.setString(d.fields.spanID, d.ConvertID(spanID))
		case spanParentSpanID:
			d.readRepeatedID(d.fields.parentSpanID, &d.lastParentSpanID)
		case spanTraceState:
			d.setString(d.fields.traceState, d.ReadString())
		case spanFlags:
			d.setInt(d.fields.traceFlags, d.ReadFixed32()&traceFlagsMask)
		case spanName:
			name = d.ReadString()
			d.setString(d.fields.name, name)
		case spanKind:
			d.setEnum(d.fields.kind, d.ReadEnum(tracepb.Span_SpanKind_value), kindNames)
		case spanType:
			d.setString(d.fields.spanType, d.ReadString())
		case spanStartTime:
			startNanos = d.ReadTime(&d.sink.TimeParser)
		case spanEndTime:
			endNanos = d.ReadTime(&d.sink.TimeParser)
		case spanAttributes:
			d.readAttributes(&span, &d.record)
		case spanEvents:
			d.events = d.appendEvent(d.events)
		case spanLinks:
			d.links = d.appendLink(d.links)
		case spanStatus:
			d.readStatus()
		case spanDroppedAttributes:
			d.setInt(d.fields.droppedAttributes, d.ReadVarint())
		case spanDroppedEvents:
			d.setInt(d.fields.droppedEvents, d.ReadVarint())
		case spanDroppedLinks:
			d.setInt(d.fields.droppedLinks, d.ReadVarint())
		default:
			d.Skip(span.Number)
		}
	}
	if !d.IsJSON && startNanos == 0 && endNanos == 0 && len(spanID) != spanIDBytes && isBodyOrGauge(name) {
		d.Check(d.signal.errOtherSignal)
	}
	d.setString(d.fields.message, d.GetUnknownObject(&span, startOffset))
	if startNanos > 0 && endNanos > 0 {
		d.sink.SetFloat(d.fields.duration, float64(endNanos-startNanos)/float64(time.Millisecond))
	}
	if len(d.events) > 1 {
		d.sink.SetArray(d.fields.events, closeContainer(d.events, ']'))
	}
	if len(d.links) > 1 {
		d.sink.SetArray(d.fields.links, closeContainer(d.links, ']'))
	}
	d.endRecord(startNanos)
}

// isBodyOrGauge reports whether a span's name is an encoded LogRecord.body or Metric.gauge, which have the same field number and wire
// type. The times of a log record and the other types of metric already fail on their wire types.
func isBodyOrGauge(name []byte) bool {
	for rest := name; len(rest) > 0; {
		number, wireType, length := protowire.ConsumeField(rest)
		if expectedType, isKnown := anyValueWireTypes[number]; length < 0 || !isKnown || wireType != expectedType {
			return false
		}
		rest = rest[length:]
	}
	return len(name) > 0
}

// setEnum stores the name of value, or the number if it has none.
func (d *decoder) setEnum(field *batch.Field, value int64, names [][]byte) {
	if uint64(value) < uint64(len(names)) {
		d.setString(field, names[value])
	} else {
		d.setInt(field, value)
	}
}

func (d *decoder) readStatus() {
	var status message.Message
	for d.Open(&status, statusSchema); d.Next(&status); {
		switch status.Number {
		case statusMessage:
			d.setString(d.fields.statusMessage, d.ReadString())
		case statusCode:
			d.setEnum(d.fields.statusCode, d.ReadEnum(tracepb.Status_StatusCode_value), statusNames)
		default:
			d.Skip(status.Number)
		}
	}
}

// appendEvent reads a Span.Event and appends it as a JSON object and a comma.
func (d *decoder) appendEvent(dst []byte) []byte {
	var unixNanos int64
	var name []byte
	dst = append(dst, `{"attributes":{`...)
	var event message.Message
	for d.Open(&event, eventSchema); d.Next(&event); {
		switch event.Number {
		case eventTime:
			unixNanos = d.ReadTime(&d.sink.TimeParser)
		case eventName:
			name = d.ReadString()
		case eventAttributes:
			dst = d.appendPair(dst, nestedAttributeDepth)
		default:
			d.Skip(event.Number)
		}
	}
	dst = appendMember(closeContainer(dst, '}'), `,"name":`, name)
	if unixNanos > 0 {
		dst = append(time.Unix(0, unixNanos).UTC().AppendFormat(append(dst, `,"time":"`...), time.RFC3339Nano), '"')
	}
	return append(dst, "},"...)
}

// appendLink reads a Span.Link and appends it as a JSON object and a comma.
func (d *decoder) appendLink(dst []byte) []byte {
	var traceID, spanID, traceState []byte
	dst = append(dst, `{"attributes":{`...)
	var link message.Message
	for d.Open(&link, linkSchema); d.Next(&link); {
		switch link.Number {
		case linkTraceID:
			traceID = d.ReadID()
		case linkSpanID:
			spanID = d.ReadID()
		case linkTraceState:
			traceState = d.ReadString()
		case linkAttributes:
			dst = d.appendPair(dst, nestedAttributeDepth)
		default:
			d.Skip(link.Number)
		}
	}
	dst = appendMember(closeContainer(dst, '}'), `,"trace_id":`, traceID)
	dst = appendMember(dst, `,"span_id":`, spanID)
	return append(appendMember(dst, `,"trace_state":`, traceState), "},"...)
}

// appendMember appends prefix and the JSON string of value, unless value is empty.
func appendMember(dst []byte, prefix string, value []byte) []byte {
	if len(value) == 0 {
		return dst
	}
	return batch.AppendJSONString(append(dst, prefix...), value)
}
