package json

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/csv"
	"github.com/zorvane/zorvane/internal/ingest/protocol/jsonscan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// rowOverheadBytes is charged for each row, which takes about a microsecond, so that many short rows make a request large.
const rowOverheadBytes = 128

var csvPool = protocol.NewPool(func(sink *protocol.Sink) protocol.Decoder { return newShredder(sink).decodeCSV })

// DecodeCSV is the [protocol.DecodeFunc] for a table with a header: each row is one event.
func DecodeCSV(body []byte, options protocol.Options) (*protocol.Result, error) {
	return csvPool.Decode(body, options)
}

func (s *shredder) decodeCSV(body []byte) error {
	if err := protocol.CheckText(body); err != nil {
		return protocol.NewError(protocol.CodeInvalidText, "", err)
	}
	input := bufio.NewReaderSize(bytes.NewReader(bytes.TrimPrefix(body, []byte(protocol.ByteOrderMark))), csv.SampleBytes)
	rows, err := csv.NewReader(input, csv.Options{TimeFieldName: s.sink.TimeParser.FieldName, DecimalSeparator: s.sink.DecimalSeparator, EventIDField: s.sink.EventIDField})
	if err != nil {
		return protocol.NewError(protocol.CodeInvalidText, "", err)
	}
	s.startRequest()
	defer s.Reset(nil)
	// Each row repeats the names, so the work follows convertedBytes and not the size of the body.
	for convertedBytes := 0; convertedBytes <= s.sink.MaxBatchBytes; {
		row, err := rows.ReadRow()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return protocol.NewError(protocol.CodeInvalidText, "", err)
		}
		if s.setInput(row.Event); s.parseEvent(0) == jsonscan.Failed {
			_, cause := s.Cause()
			return protocol.NewError(protocol.CodeInvalidText, fmt.Sprintf("line %d", row.Line), cause)
		}
		convertedBytes += rowOverheadBytes + len(row.Event)
	}
	return protocol.NewError(protocol.CodeTooLarge, "", batch.ErrTooLarge)
}
