package json

import (
	"bytes"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
)

var textPool = protocol.NewPool(newTextDecoder)

// DecodeText is the [protocol.DecodeFunc] for text/plain: each line that is not
// blank is the message of one event.
func DecodeText(body []byte, options protocol.Options) (*protocol.Result, error) {
	return textPool.Decode(body, options)
}

func newTextDecoder(sink *protocol.Sink) protocol.Decoder {
	messageField := sink.MustField("message")
	return func(body []byte) error {
		if err := protocol.CheckText(body); err != nil {
			return protocol.NewTextError(protocol.CodeInvalidText, body, 0, err)
		}
		var clock eventtime.LineClock
		offset := 0
		if bytes.IndexByte(body, '\n') < 0 { // Among LF line ends, a CR redraws a progress bar.
			body = bytes.ReplaceAll(body, []byte("\r"), []byte("\n"))
		}
		for line := range bytes.Lines(body) {
			message := bytes.TrimRight(bytes.TrimPrefix(line, []byte(protocol.ByteOrderMark)), "\r\n")
			if len(bytes.TrimLeft(message, " \t")) > 0 {
				sink.SetString(messageField, message)
				clock.ReadLine(&sink.TimeParser, message)
				if err := endLine(sink, &clock); err != nil {
					return protocol.NewTextError(protocol.CodeInvalidText, body, offset, err)
				}
			}
			offset += len(line)
		}
		return nil
	}
}

func endLine(sink *protocol.Sink, clock *eventtime.LineClock) error {
	sink.AddUnreviewedTime(clock.Unreviewed)
	if clock.HasTime {
		if clock.IsGuessed {
			sink.MarkTimeGuessed()
		}
		return sink.EndRow(clock.UnixNanos)
	}
	return sink.EndUntimedEvent()
}
