package otlp

import (
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"

	"github.com/zorvane/zorvane/internal/protocol/message"
)

// Field numbers of LogRecord.
const (
	logTime              = 1
	logSeverityNumber    = 2
	logSeverityText      = 3
	logBody              = 5
	logAttributes        = 6
	logDroppedAttributes = 7
	logFlags             = 8
	logTraceID           = 9
	logSpanID            = 10
	logObservedTime      = 11
	logEventName         = 12
)

// traceFlagsMask selects the W3C trace flags in the flags of a record.
const traceFlagsMask = 0xff

var (
	logSchema = message.NewSchema([]message.Field{
		{Number: logTime, Name: "timeUnixNano"},
		{Number: logObservedTime, Name: "observedTimeUnixNano"},
		{Number: logSeverityNumber, Name: "severityNumber"},
		{Number: logSeverityText, Name: "severityText"},
		{Number: logBody, Name: "body"},
		{Number: logAttributes, Name: "attributes", IsRepeated: true},
		{Number: logDroppedAttributes, Name: "droppedAttributesCount"},
		{Number: logFlags, Name: "flags"},
		{Number: logTraceID, Name: "traceId"},
		{Number: logSpanID, Name: "spanId"},
		{Number: logEventName, Name: "eventName"},
	})

	// levels names the ranges of four severity numbers from 1.
	levels = [...][]byte{[]byte("trace"), []byte("debug"), []byte("info"), []byte("warn"), []byte("error"), []byte("fatal")}
)

func (d *decoder) readLogRecord() {
	var unixNanos, observedNanos, severity int64
	var level []byte
	var record message.Message
	for d.Open(&record, logSchema); d.Next(&record); {
		switch record.Number {
		case logTime:
			unixNanos = d.ReadFixed64()
		case logObservedTime:
			observedNanos = d.ReadFixed64()
		case logSeverityNumber:
			severity = d.ReadEnum(logspb.SeverityNumber_value)
		case logSeverityText:
			level = d.ReadString()
		case logBody:
			d.readBody()
		case logAttributes:
			d.readAttributes(&record, &d.record)
		case logDroppedAttributes:
			d.setInt(d.fields.droppedAttributes, d.ReadVarint())
		case logFlags:
			d.setInt(d.fields.traceFlags, d.ReadFixed32()&traceFlagsMask)
		case logTraceID:
			d.readRepeatedID(d.fields.traceID, &d.lastTraceID)
		case logSpanID:
			d.setString(d.fields.spanID, d.ReadID())
		case logEventName:
			d.setString(d.fields.eventName, d.ReadString())
		default:
			d.Skip(record.Number)
		}
	}
	if len(level) == 0 && severity >= 1 && severity <= 4*int64(len(levels)) {
		level = levels[(severity-1)/4]
	}
	d.setString(d.fields.level, level)
	d.setInt(d.fields.severityNumber, severity)
	d.body.Write(d.sink.Builder)
	d.body.Clear()
	if unixNanos <= 0 {
		unixNanos = observedNanos
	}
	d.endRecord(unixNanos)
}
