// Package convention defines where loggers, tracers and agents put an event's level, trace context, message and source.
// Search, the SQL functions event_level and event_trace_id, and the annotations of replies all read these definitions.
package convention

import (
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/embedded"
	"github.com/zorvane/zorvane/internal/query/value"
)

// LineFields lists the fields that hold an event's line, by descending precedence.
var LineFields = []string{"message", "msg", "log", "body", "Message", "MESSAGE", "Body"}

// MessageFields lists the fields whose text patterns group by default. A span has a name instead of a line.
var MessageFields = append(slices.Clone(LineFields), "name")

// Attribute is a property of an event that has several conventional field names. Its value is Normalize of the first that exists of:
//  1. the fields in Fields, in that order;
//  2. for Level only, a field in StatusFields whose value is FailureStatus;
//  3. a field with a name in Fields inside one of LineFields, if that is JSON or logfmt (see [Attribute.FindInLine]).
type Attribute struct {
	// Name is the field that ingest of OTLP uses, and the suffix of the SQL function event_NAME.
	Name   string
	Fields []string
	// Normalize returns the one spelling of all values with the same meaning, or "" if the value has none.
	Normalize func(value.Value) string

	fieldRanks map[string]int
}

func newAttribute(normalize func(value.Value) string, fields ...string) *Attribute {
	attribute := &Attribute{Name: fields[0], Fields: fields, Normalize: normalize, fieldRanks: map[string]int{}}
	for rank, name := range fields {
		attribute.fieldRanks[name] = rank
	}
	return attribute
}

// The attributes of an event.
var (
	Level = newAttribute(normalizeLevel, "level", "log.level", "severity", "severity_text", "lvl", "levelname", "level_name", "loglevel", "log_level",
		"logLevel", "LogLevel", "Level", "LEVEL", "Severity", "SEVERITY", "severityText", "SeverityText", "@l", "@level", "message.level",
		"message.severity", "detected_level")
	TraceID = newAttribute(normalizeTraceID, "trace_id", "traceId", "traceID", "TraceId", "TraceID", "traceid", "TRACE_ID", "trace.id", "trace-id",
		"otelTraceID", "dd.trace_id", "X-B3-TraceId", "@tr", "logging.googleapis.com/trace", "Properties.TraceId", "attributes.trace_id",
		"mdc.trace_id", "mdc.traceId", "message.trace_id", "message.traceId", "traceparent")
	SpanID = newAttribute(normalizeSpanID, "span_id", "spanId", "spanID", "SpanId", "SpanID", "spanid", "SPAN_ID", "span.id", "span-id",
		"otelSpanID", "dd.span_id", "X-B3-SpanId", "@sp", "logging.googleapis.com/spanId", "Properties.SpanId", "attributes.span_id",
		"mdc.span_id", "mdc.spanId", "message.span_id", "message.spanId")
	ParentSpanID = newAttribute(normalizeSpanID, "parent_span_id", "parentSpanId", "parentSpanID", "ParentSpanId", "ParentSpanID")

	Attributes = []*Attribute{Level, TraceID, SpanID, ParentSpanID}
)

// FindAttribute returns the attribute with the name, or nil.
func FindAttribute(name string) *Attribute {
	if index := slices.IndexFunc(Attributes, func(a *Attribute) bool { return a.Name == name }); index >= 0 {
		return Attributes[index]
	}
	return nil
}

// FindFieldInLine returns the first of a.Fields that line has, or NULL. It ignores the brackets of a layout such as [trace_id=ID span_id=ID].
func (a *Attribute) FindFieldInLine(line string) (found value.Value) {
	foundRank := len(a.Fields)
	// This costs a fraction of parsing the rest of line. The parts of a dotted name may be the keys of nested objects.
	mayHaveField := func(name string) bool { return strings.Contains(line, name[strings.LastIndexByte(name, '.')+1:]) }
	for name, content := range embedded.ListFields(line) {
		if rank, isKnown := a.fieldRanks[strings.TrimLeft(name, "[({")]; isKnown && rank < foundRank && content.Kind != value.Null {
			if found, foundRank = content, rank; !slices.ContainsFunc(a.Fields[:rank], mayHaveField) {
				break
			}
		}
	}
	found.Text = strings.TrimRight(found.Text, "])},;")
	return found
}

// Resolve returns the attribute of the event whose fields getField returns, and the name of the field that has it, which is empty
// if the line has it.
func (a *Attribute) Resolve(getField func(name string) value.Value) (normalized, fieldName string) {
	for _, name := range a.Fields {
		if content := getField(name); content.Kind != value.Null {
			return a.Normalize(content), name
		}
	}
	if a == Level && HasFailed(getField) {
		return FailureStatus, ""
	}
	for _, name := range LineFields {
		if line := getField(name); line.Kind == value.String {
			if content := a.FindInLine(line.Text); content.Kind != value.Null {
				return a.Normalize(content), ""
			}
		}
	}
	return "", ""
}

var conventionalFields = func() map[string]bool {
	names := map[string]bool{}
	for _, name := range slices.Concat(LineFields, StatusFields, Level.Fields, TraceID.Fields, SpanID.Fields, ParentSpanID.Fields) {
		names[name] = true
	}
	return names
}()

// IsConventionalField reports whether Resolve or HasFailed may read the field name.
func IsConventionalField(name string) bool { return conventionalFields[name] }
