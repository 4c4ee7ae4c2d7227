package upload

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/otlp"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// chunk holds the events of one request.
type chunk struct {
	// body holds the data of the events, each followed by a newline.
	body   []byte
	events []chunkEvent
	// textCount counts the text events.
	textCount int
}

type chunkEvent struct {
	text            []byte
	line, endOffset int
}

func (c *chunk) addEvent(added event) {
	c.body = append(append(c.body, added.data...), '\n')
	c.events = append(c.events, chunkEvent{text: added.text, line: added.line, endOffset: len(c.body)})
	if added.text != nil {
		c.textCount++
	}
}

func (c *chunk) isFull() bool { return len(c.events) >= maxChunkEvents || len(c.body) >= chunkBytes }

func (c *chunk) iterateEvents() iter.Seq[event] {
	return func(yield func(event) bool) {
		offset := 0
		for _, stored := range c.events {
			if !yield(event{data: c.body[offset : stored.endOffset-1], text: stored.text, line: stored.line}) {
				return
			}
			offset = stored.endOffset
		}
	}
}

// bodySummary is what the server will find in a body.
type bodySummary struct {
	// times has the time of each event, in ascending order.
	times        []int64
	untimedCount int
	// lastTime is the time of the last event.
	lastTime eventtime.LineClock
}

func summarizeBody(body []byte, decode protocol.DecodeFunc, options protocol.Options) (bodySummary, error) {
	result, err := decode(body, options)
	if err != nil {
		return bodySummary{}, err
	}
	defer result.Release()
	summary := bodySummary{times: slices.Clone(result.Batch.Times), untimedCount: result.UntimedRows.CountRows()}
	if lastRow := len(summary.times) - 1; lastRow >= 0 {
		summary.lastTime = eventtime.LineClock{UnixNanos: summary.times[lastRow], HasTime: !result.UntimedRows.Contains(lastRow)}
	}
	slices.Sort(summary.times)
	return summary, nil
}

// request is a chunk in the form that the server accepts.
type request struct {
	client.IngestRequest
	bodySummary
	textLines textLines
}

// textLines describes the lines that are stored as a message.
type textLines struct {
	count int
	// firstCause has the number of the first such line.
	firstCause string
}

const causeNotObject = "expected a complete JSON object"

func (l *textLines) addLines(count, firstLine int, cause string) {
	if l.count == 0 {
		l.firstCause = fmt.Sprintf("line %d: %s", firstLine, cause)
	}
	l.count += count
}

// requestBuilder converts the consecutive chunks of one input.
//
// Invariant: a body depends only on the input, its cuts and the options, so a rerun repeats it and the server stores it once.
type requestBuilder struct {
	format  Format
	options protocol.Options
	// clock has the time of the last event, which a line without a timestamp continues.
	clock eventtime.LineClock
}

// buildRequest sends the body of c as it is, if the server then finds the right events and times.
func (b *requestBuilder) buildRequest(c *chunk) (built request, err error) {
	built.Table, built.Body = b.options.Table, c.body
	var decode protocol.DecodeFunc
	var otlpKey string
	if b.format == FormatOTLP {
		otlpKey = findOTLPKey(c.body)
	}
	switch {
	case c.textCount == 0 && b.format == FormatOTLP && otlpKey != "":
		decode, built.Table, built.ContentType, built.IsOTLP = otlp.DecodeLogsJSON, tenant.Logs, "application/json", true
		if strings.HasSuffix(strings.ToLower(otlpKey), "spans") {
			decode, built.Table = otlp.DecodeTracesJSON, tenant.Spans
		}
	case c.textCount == 0:
		decode = json.Decode
	case c.textCount == len(c.events) && b.format == FormatText && !b.continuesEntry(c.events[0].text) && bytes.Count(c.body, []byte("\n")) == c.textCount:
		decode, built.ContentType = json.DecodeText, "text/plain"
		built.textLines.addLines(c.textCount, c.events[0].line, causeNotObject)
	}
	if decode != nil {
		if built.bodySummary, err = summarizeBody(built.Body, decode, b.options); err == nil {
			b.clock = built.lastTime
			return built, nil
		}
	}
	return b.convertToJSON(c, decode)
}

// findOTLPKey returns the key that makes object an export request, or "" if it is a plain event, in which OTLP would find no record.
func findOTLPKey(object []byte) string {
	for key := range gjson.ParseBytes(object).ForEach {
		if otlpStart.MatchString("{" + key.Raw) {
			return key.Str
		}
	}
	return ""
}

// hasTimestamp reports whether candidate has a time of its own with seconds, so that an equal event is the same event. A date alone repeats.
func (b *requestBuilder) hasTimestamp(candidate event) bool {
	var single chunk
	single.addEvent(candidate)
	built, err := (&requestBuilder{format: b.format, options: b.options}).buildRequest(&single)
	return err == nil && built.untimedCount == 0 && slices.ContainsFunc(built.times, hasSeconds)
}

func hasSeconds(nanos int64) bool { return nanos%int64(time.Minute) != 0 }

func (b *requestBuilder) newTimeParser() *eventtime.Parser {
	return &eventtime.Parser{Settings: b.options.TimeSettings, ReceiptTime: b.options.ReceiptTime}
}

// continuesEntry reports whether line gets its time from the previous chunk.
func (b *requestBuilder) continuesEntry(line []byte) bool {
	return b.clock.HasTime && !new(eventtime.LineClock).ReadLine(b.newTimeParser(), line)
}

// convertToJSON keeps each event that decode accepts, and makes every other one a message with the time of its line. A nil decode
// is that of JSON.
func (b *requestBuilder) convertToJSON(c *chunk, decode protocol.DecodeFunc) (built request, err error) {
	if decode == nil {
		decode = json.Decode
	}
	built.Table = b.options.Table
	parser := b.newTimeParser()
	for next := range c.iterateEvents() {
		cause := causeNotObject
		if next.text == nil {
			summary, err := summarizeBody(next.data, decode, b.options)
			if err == nil {
				built.Body, b.clock = append(append(built.Body, next.data...), '\n'), summary.lastTime
				continue
			}
			_, cause, _ = strings.Cut(err.Error(), ": ") // The location is relative to the event.
			next.text = next.data
		}
		built.textLines.addLines(1, next.line, cause)
		b.clock.ReadLine(parser, next.text)
		built.Body = b.appendMessage(built.Body, next.text)
	}
	built.bodySummary, err = summarizeBody(built.Body, json.Decode, b.options)
	return built, err
}

func (b *requestBuilder) appendMessage(body, text []byte) []byte {
	body = batch.AppendJSONString(append(body, `{"message":`...), text)
	if b.clock.HasTime {
		body = append(time.Unix(0, b.clock.UnixNanos).UTC().AppendFormat(append(body, `,"_time":"`...), time.RFC3339Nano), '"')
	}
	return append(body, "}\n"...)
}
