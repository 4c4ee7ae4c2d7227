package upload

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/otlp"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// A chunk ends with the entry that reaches chunkBytes or maxChunkEvents.
const (
	chunkBytes     = 1 << 20
	maxChunkEvents = 10_000
)

// chunk holds the events of one request.
type chunk struct {
	// body holds the data of the events, each followed by a newline.
	body      []byte
	events    []chunkEvent
	textCount int
	// sent describes the text of the source up to the last event.
	sent prefix
	// predecessor, if it has data, is an event of an earlier run, whose time the first lines continue.
	predecessor eventreader.Event
	// followsPause marks the first chunk after a live stream was idle, perhaps for hours. Its lines continue no earlier time.
	followsPause bool
}

type chunkEvent struct {
	isText          bool
	line, endOffset int
}

func (c *chunk) addEvent(added eventreader.Event, splitsLines bool) {
	if splitsLines && bytes.IndexByte(added.Data, '\n') >= 0 {
		for added.Data = range bytes.SplitSeq(added.Data, []byte("\n")) {
			if len(bytes.Trim(added.Data, " \t\r")) > 0 {
				c.addEvent(added, false)
			}
			added.Line++
		}
		return
	}
	c.body, c.sent.Length = append(append(c.body, added.Data...), '\n'), added.End
	c.events = append(c.events, chunkEvent{isText: added.IsText, line: added.Line, endOffset: len(c.body)})
	if added.IsText {
		c.textCount++
	}
}

func (c *chunk) isFull() bool { return len(c.events) >= maxChunkEvents || len(c.body) >= chunkBytes }

// bodySummary is what the server will find in a body.
type bodySummary struct {
	// times has the time of each event, in ascending order.
	times                      []int64
	untimedCount, guessedCount int
	// lastTime is the time of the last event.
	lastTime eventtime.LineClock
}

func summarizeBody(body []byte, decode protocol.DecodeFunc, options protocol.Options) (bodySummary, error) {
	result, err := decode(body, options)
	if err != nil {
		return bodySummary{}, err
	}
	defer result.Release()
	summary := bodySummary{times: slices.Clone(result.Batch.Times), untimedCount: result.UntimedRows.CountRows(), guessedCount: result.GuessedTimeRows.CountRows()}
	if lastRow := len(summary.times) - 1; lastRow >= 0 {
		summary.lastTime = eventtime.LineClock{UnixNanos: summary.times[lastRow], HasTime: !result.UntimedRows.Contains(lastRow), IsGuessed: result.GuessedTimeRows.Contains(lastRow)}
	}
	slices.Sort(summary.times)
	return summary, nil
}

// request is a chunk in the form that the server accepts.
type request struct {
	savedRequest
	bodySummary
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

// requestBuilder converts the consecutive chunks of one input. It decodes each as the server will, so that an event which the
// server would refuse can be sent as a message instead.
type requestBuilder struct {
	format  eventreader.Format
	options protocol.Options
	// clock has the time of the last event, which a line without a timestamp continues.
	clock      eventtime.LineClock
	textLines  textLines
	hasObjects bool
}

func newRequestBuilder(format eventreader.Format, config Config) *requestBuilder {
	return &requestBuilder{format: format, options: protocol.Options{Table: config.Table, ReceiptTime: time.Now(), TimeSettings: config.Reading.TimeSettings}}
}

// buildRequest sends the body of c as it is, if the server then finds the right events and times.
func (b *requestBuilder) buildRequest(c *chunk) (built request, err error) {
	parser := &eventtime.Parser{Settings: b.options.TimeSettings, ReceiptTime: time.Now()}
	if c.predecessor.IsText {
		b.clock.ReadLine(parser, getFirstLine(c.predecessor.Data))
	} else if summary, err := summarizeBody(c.predecessor.Data, json.Decode, b.options); err == nil && len(summary.times) > 0 {
		b.clock = summary.lastTime
	} else if c.followsPause {
		b.clock = eventtime.LineClock{}
	}
	built.Table, built.Body, b.hasObjects = b.options.Table.String(), c.body, b.hasObjects || c.textCount < len(c.events)
	var decode protocol.DecodeFunc
	var otlpKey string
	if b.format == eventreader.FormatOTLP {
		otlpKey = eventreader.FindOTLPKey(c.body)
	}
	switch {
	case c.textCount == 0 && otlpKey != "":
		decode, built.Table, built.ContentType, built.IsOTLP = otlp.DecodeLogsJSON, tenant.Logs.String(), "application/json", true
		if strings.HasSuffix(strings.ToLower(otlpKey), "spans") {
			decode, built.Table = otlp.DecodeTracesJSON, tenant.Spans.String()
		}
		if !b.options.Table.IsBuiltin() {
			built.OTLPTable = b.options.Table.String()
		}
	case c.textCount == 0:
		decode = json.Decode
	case c.textCount == len(c.events) && b.format.IsText() && bytes.Count(c.body, []byte("\n")) == c.textCount &&
		(!b.clock.HasTime || new(eventtime.LineClock).ReadLine(parser, getFirstLine(c.body))):
		if built.bodySummary, err = summarizeBody(built.Body, json.DecodeText, b.options); err == nil {
			b.textLines.addLines(c.textCount, c.events[0].line, causeNotObject)
			built.ContentType, b.clock = "text/plain", built.lastTime
			return built, nil
		}
	}
	if decode == nil {
		return b.convertToJSON(c, json.Decode, parser)
	} else if built.bodySummary, err = summarizeBody(built.Body, decode, b.options); err != nil {
		return b.convertToJSON(c, decode, parser)
	}
	b.clock = built.lastTime
	return built, nil
}

func getFirstLine(text []byte) []byte {
	line, _, _ := bytes.Cut(text, []byte("\n"))
	return line
}

// convertToJSON keeps each event that decode accepts, and makes every other one a message with the time of its first line.
func (b *requestBuilder) convertToJSON(c *chunk, decode protocol.DecodeFunc, parser *eventtime.Parser) (built request, err error) {
	built.Table, built.Body = b.options.Table.String(), make([]byte, 0, 2*len(c.body))
	offset := 0
	for _, next := range c.events {
		data, cause := c.body[offset:next.endOffset-1], causeNotObject
		if offset = next.endOffset; !next.isText {
			summary, err := summarizeBody(data, decode, b.options)
			if err == nil {
				built.Body, b.clock = append(append(built.Body, data...), '\n'), summary.lastTime
				built.times, built.untimedCount = append(built.times, summary.times...), built.untimedCount+summary.untimedCount
				built.guessedCount += summary.guessedCount
				continue
			}
			_, cause, _ = strings.Cut(err.Error(), ": ") // The location is relative to the event.
		}
		b.textLines.addLines(1+bytes.Count(data, []byte("\n")), next.line, cause)
		b.clock.ReadLine(parser, getFirstLine(data))
		if built.Body = b.appendMessage(built.Body, data); b.clock.HasTime {
			if built.times = append(built.times, b.clock.UnixNanos); b.clock.IsGuessed {
				built.guessedCount++
			}
		} else {
			built.times, built.untimedCount = append(built.times, b.options.ReceiptTime.UnixNano()), built.untimedCount+1
		}
	}
	if len(built.Body) > protocol.MaxBodyBytes {
		return built, inputError{fmt.Errorf("line %d: as JSON, the message exceeds the limit of %d bytes", c.events[len(c.events)-1].line, protocol.MaxBodyBytes)}
	}
	slices.Sort(built.times)
	return built, nil
}

func (b *requestBuilder) appendMessage(body, text []byte) []byte {
	body = batch.AppendJSONString(append(body, `{"message":`...), text)
	if b.clock.HasTime {
		body = append(time.Unix(0, b.clock.UnixNanos).UTC().AppendFormat(append(body, `,"_time":"`...), time.RFC3339Nano), '"')
	}
	return append(body, "}\n"...)
}
