// Package directload adds generated files to a test cluster without its ingest path, for data that would take hours to send.
package directload

import (
	"bytes"
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	jsonprotocol "github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// EncodeBody takes NDJSON through the parser and the writer's encoder.
func EncodeBody(writer *segment.Writer, body []byte) (segment.Input, error) {
	decoded, err := jsonprotocol.Decode(body, protocol.Options{ReceiptTime: time.Now()})
	if err != nil {
		return segment.Input{}, err
	}
	defer decoded.Release()
	data, info, err := writer.AppendSegment(nil, decoded.Batch)
	return NewInput(data, info), err
}

// NewInput returns the merge input of a file in memory.
func NewInput(data []byte, info segment.Info) segment.Input {
	return segment.Input{Reader: segment.Bytes(data), Size: info.Size, FooterSize: info.FooterSize}
}

// MergeInputs returns the file that a compactor's last merge makes of inputs.
func MergeInputs(ctx context.Context, inputs []segment.Input) ([]byte, segment.Info, error) {
	var output bytes.Buffer
	result, err := new(segment.Merger).Merge(ctx, &output, inputs, segment.MergeOptions{})
	return output.Bytes(), result.Output, err
}
