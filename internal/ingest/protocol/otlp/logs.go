package otlp

import (
	"bytes"
	"time"

	logspb "go.opentelemetry.io/proto/otlp/logs/v1"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/message"
	"github.com/zorvane/zorvane/internal/storage/batch"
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
	startOffset := d.Offset
	for d.Open(&record, logSchema); d.Next(&record); {
		switch record.Number {
		case logTime:
			unixNanos = d.ReadTime(&d.sink.TimeParser)
		case logObservedTime:
			observedNanos = d.ReadTime(&d.sink.TimeParser)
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
	d.setString(d.fields.message, d.GetUnknownObject(&record, startOffset))
	if len(level) == 0 && severity >= 1 && severity <= 4*int64(len(levels)) {
		level = levels[(severity-1)/4]
	}
	d.setString(d.fields.level, level)
	d.setInt(d.fields.severityNumber, severity)
	if unixNanos <= 0 {
		unixNanos = d.inferLogTime(observedNanos)
	}
	d.Check(d.body.Write(d.sink.Builder))
	d.body.Clear()
	d.sink.AddObservedTime(observedNanos)
	d.endRecord(unixNanos)
}

var (
	// bodyTimeNames are the flattened names of a string body and of the time in a map body.
	bodyTimeNames = []string{"message", "message.timestamp", "message.@timestamp", "message.time", "message.ts"}
	// fileNames are the attributes by which the Collector's filelog receiver names the source of a line.
	fileNames = []string{"log.file.path", "log.file.name"}
)

// fileEntry is the last line of the current scope group that had a timestamp in its body.
type fileEntry struct {
	clock         eventtime.LineClock
	file          []byte
	observedNanos int64
}

// inferLogTime dates a record without a time by its body, and otherwise by observedNanos. A line without a timestamp, such as a
// frame of a stack trace, continues the entry that was read from the same file just before it.
func (d *decoder) inferLogTime(observedNanos int64) int64 {
	const maxContinuationDelay = int64(time.Second)
	file, line, entry := findString(&d.record, fileNames), findString(&d.body, bodyTimeNames), &d.lastEntry
	if entry.clock.ReadObservedLine(&d.sink.TimeParser, line, observedNanos) {
		entry.file, entry.observedNanos = file, observedNanos
		return getClockTime(&entry.clock, observedNanos)
	}
	unixNanos, standaloneNanos := observedNanos, observedNanos
	if len(file) > 0 && bytes.Equal(file, entry.file) && observedNanos-entry.observedNanos <= maxContinuationDelay {
		unixNanos = getClockTime(&entry.clock, observedNanos)
	}
	if eventtime.IsIndented(line) {
		var standalone eventtime.LineClock
		standalone.ReadObservedLine(&d.sink.TimeParser, line, observedNanos)
		standaloneNanos = getClockTime(&standalone, observedNanos)
	}
	if standaloneNanos > 0 && standaloneNanos != unixNanos {
		d.sink.SetKeyTime(standaloneNanos)
	}
	return unixNanos
}

// getClockTime returns the time of clock, or observedNanos if it has none.
func getClockTime(clock *eventtime.LineClock, observedNanos int64) int64 {
	if clock.HasTime && clock.UnixNanos > 0 {
		return clock.UnixNanos
	}
	return observedNanos
}

// findString returns the text of the first of names that is a string in attributes, or nil.
func findString(attributes *protocol.Attributes, names []string) []byte {
	for _, name := range names {
		if value, isFound := attributes.Find(name); isFound && value.Kind == batch.KindString {
			return value.Text
		}
	}
	return nil
}
