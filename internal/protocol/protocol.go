// Package protocol defines what the ingest decoders in its subpackages have in
// common: the signature that the gateway calls, the limits and the time formats.
package protocol

import (
	"time"

	"github.com/zorvane/zorvane/internal/batch"
)

// MaxBodyBytes is the limit on a request body after content decoding.
const MaxBodyBytes = 32 << 20

// DecodeFunc converts a request body, after content decoding, to a batch.
// Events without a time get receiptTime. It is safe for concurrent use, does
// not modify body and keeps no reference to it. An error is an *apierror.Error
// that names the cause and its location.
type DecodeFunc func(body []byte, receiptTime time.Time) (*Result, error)

// Result is a decoded request. It borrows pooled buffers until Release.
type Result struct {
	// Batch has RowCount 0 if the body holds no events.
	Batch *batch.Batch
	// SelfIdentifying reports that some event has a span_id or a timestamp with
	// a nonzero fraction of a second, so that an equal body is a retry.
	SelfIdentifying bool

	release func()
}

// Release returns the buffers to their pool. Call it once, after the last use of r.
func (r *Result) Release() { r.release() }
