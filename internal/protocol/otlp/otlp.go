// Package otlp decodes ingest requests.
package otlp

import (
	"github.com/zorvane/zorvane/internal/protocol"
	"time"
)

// DecodeLogsProtobuf is the [protocol.DecodeFunc] for a protobuf ExportLogsServiceRequest (HTTP body or raw gRPC message).
func DecodeLogsProtobuf(body []byte, receiptTime time.Time) (*protocol.Result, error) {
	panic("not implemented")
}

// DecodeLogsJSON is the [protocol.DecodeFunc] for a JSON ExportLogsServiceRequest.
func DecodeLogsJSON(body []byte, receiptTime time.Time) (*protocol.Result, error) {
	panic("not implemented")
}

// DecodeTracesProtobuf is the [protocol.DecodeFunc] for a protobuf ExportTraceServiceRequest.
func DecodeTracesProtobuf(body []byte, receiptTime time.Time) (*protocol.Result, error) {
	panic("not implemented")
}

// DecodeTracesJSON is the [protocol.DecodeFunc] for a JSON ExportTraceServiceRequest.
func DecodeTracesJSON(body []byte, receiptTime time.Time) (*protocol.Result, error) {
	panic("not implemented")
}
