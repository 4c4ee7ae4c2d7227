// Package json decodes ingest requests.
package json

import (
	"github.com/zorvane/zorvane/internal/protocol"
	"time"
)

// Decode is the [protocol.DecodeFunc] for JSON objects, one per line, concatenated, or in one array.
func Decode(body []byte, receiptTime time.Time) (*protocol.Result, error) { panic("not implemented") }

// DecodeText is the [protocol.DecodeFunc] for text/plain.
func DecodeText(body []byte, receiptTime time.Time) (*protocol.Result, error) {
	panic("not implemented")
}
