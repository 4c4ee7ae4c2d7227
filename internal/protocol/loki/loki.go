// Package loki decodes ingest requests.
package loki

import (
	"github.com/zorvane/zorvane/internal/protocol"
	"time"
)

// DecodeProtobuf is the [protocol.DecodeFunc] for a protobuf PushRequest. The caller removes the snappy block compression.
func DecodeProtobuf(body []byte, receiptTime time.Time) (*protocol.Result, error) {
	panic("not implemented")
}

// DecodeJSON is the [protocol.DecodeFunc] for a JSON push request.
func DecodeJSON(body []byte, receiptTime time.Time) (*protocol.Result, error) {
	panic("not implemented")
}
