package json

import (
	"bytes"

	"github.com/zorvane/zorvane/internal/protocol"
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
		if protocol.IsUTF16(body) {
			return protocol.NewTextError(protocol.CodeInvalidText, body, 0, protocol.ErrUTF16)
		}
		offset := 0
		for line := range bytes.Lines(body) {
			message := bytes.TrimRight(bytes.TrimPrefix(line, []byte(protocol.ByteOrderMark)), "\r\n")
			if len(bytes.TrimLeft(message, " \t")) > 0 {
				sink.SetString(messageField, message)
				if err := sink.EndUntimedEvent(); err != nil {
					return protocol.NewTextError(protocol.CodeInvalidText, body, offset, err)
				}
			}
			offset += len(line)
		}
		return nil
	}
}
