package upload

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/zorvane/zorvane/internal/protocol"
	"github.com/zorvane/zorvane/internal/protocol/json"
	"github.com/zorvane/zorvane/internal/protocol/otlp"
	"github.com/zorvane/zorvane/internal/tenant"
)

// chunk is the body of one request: events, each followed by a newline.
type chunk struct {
	body   []byte
	events []chunkEvent
}

type chunkEvent struct {
	start     location
	endOffset int
}

func (c *chunk) addEvent(event []byte, start location) {
	c.body = append(append(c.body, event...), '\n')
	c.events = append(c.events, chunkEvent{start: start, endOffset: len(c.body)})
}

// selectDecoder returns the decoder that the server will apply to c, and the table that its events go to.
func (c *chunk) selectDecoder(format Format, table tenant.Table) (protocol.DecodeFunc, tenant.Table) {
	switch format {
	case FormatText:
		return json.DecodeText, table
	case FormatOTLP:
		if bytes.Contains(bytes.ToLower(otlpStart.Find(c.body)), []byte("spans")) {
			return otlp.DecodeTracesJSON, tenant.Spans
		}
		return otlp.DecodeLogsJSON, tenant.Logs
	default:
		return json.Decode, table
	}
}

// validateChunk returns the number of rows in c, or its first mistake with the location in the input.
func validateChunk(c *chunk, decode protocol.DecodeFunc) (rowCount int, err error) {
	if rowCount, err = countRows(c.body, decode); err == nil {
		return rowCount, nil
	}
	offset := 0
	for _, event := range c.events {
		if _, err := countRows(c.body[offset:event.endOffset-1], decode); err != nil {
			return 0, relocateError(err, event.start)
		}
		offset = event.endOffset
	}
	return 0, err
}

func countRows(body []byte, decode protocol.DecodeFunc) (int, error) {
	result, err := decode(body, protocol.Options{})
	if err != nil {
		return 0, err
	}
	defer result.Release()
	return result.Batch.RowCount, nil
}

// relocateError converts the location in a decoder's error, which is relative to the event at start, to one in the input.
func relocateError(err error, start location) error {
	var relative location
	if _, scanErr := fmt.Sscanf(err.Error(), "line %d, column %d:", &relative.line, &relative.column); scanErr != nil {
		return start.newError("%v", err)
	}
	if relative.line == 1 {
		relative.column += start.column - 1
	}
	relative.line += start.line - 1
	_, cause, _ := strings.Cut(err.Error(), ": ")
	return relative.newError("%s", cause)
}
