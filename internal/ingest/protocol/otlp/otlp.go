// Package otlp decodes OpenTelemetry log and trace export requests, in protobuf
// and JSON. docs/formats/input.md specifies the field names.
package otlp

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/message"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

var (
	logsProtobufPool   = newPool(logsSignal, false)
	logsJSONPool       = newPool(logsSignal, true)
	tracesProtobufPool = newPool(tracesSignal, false)
	tracesJSONPool     = newPool(tracesSignal, true)
)

// DecodeLogsProtobuf is the [protocol.DecodeFunc] for a protobuf
// ExportLogsServiceRequest: an HTTP body or a gRPC message.
func DecodeLogsProtobuf(body []byte, options protocol.Options) (*protocol.Result, error) {
	return logsProtobufPool.DecodeWithSharedOverflow(body, options)
}

// DecodeLogsJSON is the [protocol.DecodeFunc] for a JSON ExportLogsServiceRequest.
func DecodeLogsJSON(body []byte, options protocol.Options) (*protocol.Result, error) {
	return logsJSONPool.DecodeWithSharedOverflow(body, options)
}

// DecodeTracesProtobuf is the [protocol.DecodeFunc] for a protobuf ExportTraceServiceRequest.
func DecodeTracesProtobuf(body []byte, options protocol.Options) (*protocol.Result, error) {
	options.Table = tenant.Spans // Their IDs identify spans in any table.
	return tracesProtobufPool.DecodeWithSharedOverflow(body, options)
}

// DecodeTracesJSON is the [protocol.DecodeFunc] for a JSON ExportTraceServiceRequest.
func DecodeTracesJSON(body []byte, options protocol.Options) (*protocol.Result, error) {
	options.Table = tenant.Spans
	return tracesJSONPool.DecodeWithSharedOverflow(body, options)
}

// Logs and traces nest alike: request, resource group, scope group, record.
const (
	requestGroups  = 1
	groupHeader    = 1
	groupElements  = 2
	groupSchemaURL = 3
	// groupLegacyElements holds the scope groups of OTLP before 0.15.
	groupLegacyElements = 1000
	// requestOtherSignal is outside the range of protobuf field numbers.
	requestOtherSignal = -1

	resourceAttributes = 1

	scopeName       = 1
	scopeVersion    = 2
	scopeAttributes = 3
)

var (
	resourceSchema = message.NewSchema([]message.Field{{Number: resourceAttributes, Name: "attributes", IsRepeated: true}})
	scopeSchema    = message.NewSchema([]message.Field{
		{Number: scopeName, Name: "name"},
		{Number: scopeVersion, Name: "version"},
		{Number: scopeAttributes, Name: "attributes", IsRepeated: true},
	})

	logsSignal   = newSignal("Logs", "logRecords", "Spans", (*decoder).readLogRecord, protocol.ContentKeysWithUID)
	tracesSignal = newSignal("Spans", "spans", "Logs", (*decoder).readSpan, protocol.ContentKeysOfSpans)
)

// signal holds what differs between logs and traces.
type signal struct {
	request, resourceGroup, scopeGroup *message.Schema
	readRecord                         func(*decoder)
	scopeGroupsName, recordsName       string
	errOtherSignal                     error
	contentKeys                        protocol.ContentKeyMode
}

func newSignal(suffix, recordsName, otherSuffix string, readRecord func(*decoder), contentKeys protocol.ContentKeyMode) *signal {
	newGroupSchema := func(headerName, elementsName string, legacyField message.Field) *message.Schema {
		return message.NewSchema([]message.Field{
			{Number: groupHeader, Name: headerName},
			{Number: groupElements, Name: elementsName, IsRepeated: true},
			{Number: groupSchemaURL, Name: "schemaUrl"},
			legacyField,
		})
	}
	return &signal{
		contentKeys: contentKeys,
		request: message.NewSchema([]message.Field{
			{Number: requestGroups, Name: "resource" + suffix, IsRepeated: true},
			{Number: requestOtherSignal, Name: "resource" + otherSuffix, IsRepeated: true},
			{Number: requestOtherSignal, Name: "resourceMetrics", IsRepeated: true},
		}),
		resourceGroup:   newGroupSchema("resource", "scope"+suffix, message.Field{Number: groupLegacyElements, Name: "instrumentationLibrary" + suffix, IsRepeated: true}),
		scopeGroup:      newGroupSchema("scope", recordsName, message.Field{Number: groupHeader, Name: "instrumentationLibrary"}),
		readRecord:      readRecord,
		scopeGroupsName: "scope" + suffix,
		recordsName:     recordsName,
		errOtherSignal:  fmt.Errorf("expected resource%s, found another signal; check the URL path", suffix),
	}
}

// standardFields holds the fields that come from OTLP's own record fields.
type standardFields struct {
	service, scopeName, scopeVersion, traceID, spanID, traceFlags, droppedAttributes *batch.Field
	message, level, severityNumber, eventName                                        *batch.Field
	name, kind, duration, parentSpanID, traceState, statusCode, statusMessage        *batch.Field
	events, links, droppedEvents, droppedLinks, spanType                             *batch.Field
}

func newStandardFields(builder *batch.Builder) standardFields {
	get := builder.MustField
	return standardFields{
		service: get("service"), scopeName: get("scope.name"), scopeVersion: get("scope.version"),
		traceID: get("trace_id"), spanID: get("span_id"), traceFlags: get("trace_flags"), droppedAttributes: get("dropped_attributes_count"),
		message: get("message"), level: get("level"), severityNumber: get("severity_number"), eventName: get("event_name"),
		name: get("name"), kind: get("kind"), duration: get("duration_ms"), parentSpanID: get("parent_span_id"),
		traceState: get("trace_state"), statusCode: get("status.code"), statusMessage: get("status.message"),
		events: get("events"), links: get("links"), droppedEvents: get("dropped_events_count"), droppedLinks: get("dropped_links_count"),
		spanType: get("span_type"),
	}
}

// decoder walks a request. A record's standard fields are set first, then its
// attributes, then those of its scope and resource; a later one that collides is renamed.
type decoder struct {
	message.Reader
	signal *signal
	sink   *protocol.Sink
	fields standardFields

	body, record, scope, resource protocol.Attributes
	// service is valid if hasService. The scope's values are valid if not empty.
	service, scopeName, scopeVersion batch.Value
	hasService                       bool
	// hasScopeGroups is set once the current resource has one. Its legacy groups are then copies.
	hasScopeGroups            bool
	resourceGroup, scopeGroup message.Envelope
	// emptyGroupErr describes the first group that has unknown members and no elements. It fails a request without hasRecords.
	emptyGroupErr error
	hasRecords    bool
	// Consecutive records usually share these.
	lastTraceID, lastParentSpanID lastID
	lastEntry                     fileEntry

	// leaves and keys hold one attribute while it is flattened.
	leaves []leaf
	keys   []key
	name   []byte
	// arrays backs the array values of the current resource, scope and record, in that order.
	arrays        []byte
	events, links []byte
}

func newPool(signal *signal, isJSON bool) *protocol.Pool {
	return protocol.NewPool(func(sink *protocol.Sink) protocol.Decoder {
		d := &decoder{signal: signal, sink: sink, fields: newStandardFields(sink.Builder)}
		d.IsJSON, sink.ContentKeys = isJSON, signal.contentKeys
		d.record.RenamePrefix, d.scope.RenamePrefix, d.resource.RenamePrefix = "attributes.", "scope.", "resource."
		sink.RenamePrefixes = []string{d.record.RenamePrefix, d.scope.RenamePrefix, d.resource.RenamePrefix}
		return d.decode
	})
}

func (d *decoder) decode(body []byte) error {
	defer func() { d.lastTraceID, d.lastParentSpanID = lastID{}, lastID{} }()
	d.emptyGroupErr, d.hasRecords = nil, false
	err := d.ReadBody(body, d.signal.request, func(number protowire.Number) {
		switch number {
		case requestGroups:
			d.resourceGroup = message.Envelope{}
			d.ReadWithHeader(d.signal.resourceGroup, groupHeader, d.readResource, d.readResourceGroupField)
			d.checkGroup(&d.resourceGroup, d.signal.scopeGroupsName)
			d.resource.Clear()
			d.service, d.hasService, d.hasScopeGroups, d.arrays = batch.Value{}, false, false, d.arrays[:0]
		case requestOtherSignal:
			d.Check(d.signal.errOtherSignal)
		default:
			d.Skip(number)
		}
	})
	if err != nil || d.hasRecords || d.emptyGroupErr == nil {
		return err
	}
	if d.IsJSON {
		return protocol.NewError(protocol.CodeInvalidJSON, "", d.emptyGroupErr)
	}
	return protocol.NewError(protocol.CodeInvalidProtobuf, "", d.emptyGroupErr)
}

// checkGroup fails the request if group has no elements, and an unknown member that has the form of a list of records.
// OTLP requires that other unknown members are ignored.
func (d *decoder) checkGroup(group *message.Envelope, elementsName string) {
	if group.HasUnknownObjectArray {
		d.CheckEnvelope(group, elementsName)
	} else if d.emptyGroupErr == nil {
		d.emptyGroupErr = group.CheckElements(elementsName)
	}
}

func (d *decoder) readResource() {
	var resource message.Message
	for d.Open(&resource, resourceSchema); d.Next(&resource); {
		if resource.Number == resourceAttributes {
			d.readAttributes(&resource, &d.resource)
		} else {
			d.Skip(resource.Number)
		}
	}
}

func (d *decoder) readResourceGroupField(number protowire.Number) {
	if number == groupElements {
		d.hasScopeGroups = true
	} else if number != groupLegacyElements || d.hasScopeGroups {
		d.skipGroupField(&d.resourceGroup, number)
		return
	}
	d.resourceGroup.HasElements, d.scopeGroup = true, message.Envelope{}
	d.ReadWithHeader(d.signal.scopeGroup, groupHeader, d.readScope, d.readScopeGroupField)
	d.checkGroup(&d.scopeGroup, d.signal.recordsName)
	d.scope.Clear()
	d.scopeName, d.scopeVersion, d.lastEntry = batch.Value{}, batch.Value{}, fileEntry{}
}

func (d *decoder) skipGroupField(group *message.Envelope, number protowire.Number) {
	if number == groupSchemaURL {
		d.Skip(number)
	} else {
		d.SkipUnknown(group, number)
	}
}

func (d *decoder) readScope() {
	var scope message.Message
	for d.Open(&scope, scopeSchema); d.Next(&scope); {
		switch scope.Number {
		case scopeName:
			d.scopeName = batch.Value{Kind: batch.KindString, Text: d.ReadString()}
		case scopeVersion:
			d.scopeVersion = batch.Value{Kind: batch.KindString, Text: d.ReadString()}
		case scopeAttributes:
			d.readAttribute(&d.scope)
		default:
			d.Skip(scope.Number)
		}
	}
}

func (d *decoder) readScopeGroupField(number protowire.Number) {
	if number != groupElements {
		d.skipGroupField(&d.scopeGroup, number)
		return
	}
	d.scopeGroup.HasElements, d.hasRecords = true, true
	inheritedBytes := len(d.arrays)
	d.signal.readRecord(d)
	d.arrays = d.arrays[:inheritedBytes]
}

// endRecord writes the attributes and completes the event. unixNanos <= 0 means that it has no time.
func (d *decoder) endRecord(unixNanos int64) {
	builder := d.sink.Builder
	if !d.hasService {
		d.service, d.hasService = d.resource.Find("service.name")
	}
	if d.hasService {
		builder.Set(d.fields.service, &d.service)
	}
	if len(d.scopeName.Text) > 0 {
		builder.Set(d.fields.scopeName, &d.scopeName)
	}
	if len(d.scopeVersion.Text) > 0 {
		builder.Set(d.fields.scopeVersion, &d.scopeVersion)
	}
	d.Check(d.record.Write(builder))
	d.record.Clear()
	d.Check(d.sink.WriteSharedAttributes(&d.scope))
	d.Check(d.sink.WriteSharedAttributes(&d.resource))
	d.Check(d.sink.EndEventWithOptionalTime(unixNanos))
}

// lastID is the previous ID of a field, as it was sent, and its code.
type lastID struct {
	text []byte
	code uint32
}

// readRepeatedID reads an ID into field. If it equals last, it is neither converted nor hashed.
func (d *decoder) readRepeatedID(field *batch.Field, last *lastID) {
	text := d.ReadString()
	if len(text) > 0 && bytes.Equal(text, last.text) && !d.sink.IsSet(field) {
		d.sink.SetCode(field, last.code)
	} else if id := d.ConvertID(text); len(id) > 0 {
		if code, ok := d.sink.SetString(field, id); ok {
			last.text, last.code = text, code
		}
	}
}

// setString and setInt omit zero values, which protobuf does not distinguish from absent ones.
func (d *decoder) setString(field *batch.Field, value []byte) {
	if len(value) > 0 {
		d.sink.SetString(field, value)
	}
}

func (d *decoder) setInt(field *batch.Field, value int64) {
	if value != 0 {
		d.sink.SetInt(field, value)
	}
}
