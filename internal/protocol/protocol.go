// Package protocol defines what the ingest decoders in its subpackages have in
// common: the signature that the gateway calls, pooling, errors and time formats.
package protocol

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/batch"
)

const (
	// MaxBodyBytes is the limit on a request body after content decoding.
	MaxBodyBytes = 32 << 20
	// MaxDepth is the limit on nested objects and arrays. An event is level 1.
	MaxDepth = 100

	// maxPooledBodyBytes bounds the scratch buffers of pooled decoders, which
	// are proportional to the largest body.
	maxPooledBodyBytes = 4 << 20
)

// DecodeFunc converts a request body, after content decoding, to a batch.
// It is safe for concurrent use, does not modify body and keeps no reference to
// it. An error is an *apierror.Error that names the cause and its location.
type DecodeFunc func(body []byte, options Options) (*Result, error)

// Options are the parameters of a [DecodeFunc].
type Options struct {
	// ReceiptTime is the time of the events that have none.
	ReceiptTime time.Time
	// MaxBatchBytes, unless zero, replaces the higher [batch.MaxBytes]. The time and memory of a decode follow the size of the
	// batch, which can be a thousand times that of the body.
	MaxBatchBytes int
}

// Result is a decoded request. It borrows pooled buffers until Release.
type Result struct {
	// Batch has RowCount 0 if the body holds no events.
	Batch *batch.Batch
	// SelfIdentifying reports that some event has a span_id or a timestamp with
	// a nonzero fraction of a second, so that an equal body is a retry.
	SelfIdentifying bool

	entry *poolEntry
}

// Release returns the buffers to their pool. Call it once, after the last use of r.
func (r *Result) Release() { r.entry.release() }

// Sink receives the events of one request at a time.
type Sink struct {
	*batch.Builder
	receiptNanos     int64
	hasSubsecondTime bool
}

// EndEvent completes an event that has its own time.
func (s *Sink) EndEvent(unixNanos int64) error {
	if unixNanos%int64(time.Second) != 0 {
		s.hasSubsecondTime = true
	}
	return s.EndRow(unixNanos)
}

// EndUntimedEvent completes an event with the time of receipt.
func (s *Sink) EndUntimedEvent() error { return s.EndRow(s.receiptNanos) }

// EndEventWithOptionalTime completes an event of a protocol in which
// unixNanos <= 0 means that the time is unknown.
func (s *Sink) EndEventWithOptionalTime(unixNanos int64) error {
	if unixNanos <= 0 {
		return s.EndUntimedEvent()
	}
	return s.EndEvent(unixNanos)
}

// Decoder writes the events of a body to the [Sink] that it was created with.
// It serves one tenant after another, so it may cache names but not values,
// and must drop its references to body before it returns.
type Decoder func(body []byte) error

// Pool reuses decoders, with their name caches and buffers, across requests.
// A decoder that has grown past a bound is dropped instead of reused.
type Pool struct {
	newDecoder func(*Sink) Decoder
	entries    sync.Pool
}

type poolEntry struct {
	pool      *Pool
	sink      Sink
	decode    Decoder
	bodyBytes int
	result    Result
}

// NewPool returns a Pool that creates decoders with newDecoder.
func NewPool(newDecoder func(*Sink) Decoder) *Pool { return &Pool{newDecoder: newDecoder} }

// Decode is a [DecodeFunc].
func (p *Pool) Decode(body []byte, options Options) (*Result, error) {
	if len(body) > MaxBodyBytes {
		return nil, NewError(CodeTooLarge, "", errBodyTooLarge)
	}
	entry, isPooled := p.entries.Get().(*poolEntry)
	if !isPooled {
		entry = &poolEntry{pool: p, sink: Sink{Builder: batch.NewBuilder()}}
		entry.decode = p.newDecoder(&entry.sink)
	}
	entry.bodyBytes = len(body)
	entry.sink.receiptNanos, entry.sink.hasSubsecondTime = options.ReceiptTime.UnixNano(), false
	entry.sink.SetMaxBytes(cmp.Or(options.MaxBatchBytes, batch.MaxBytes))
	if err := entry.decode(body); err != nil {
		entry.release()
		return nil, err
	}
	events, err := entry.sink.Finish()
	if err != nil {
		entry.release()
		return nil, NewError(CodeTooLarge, "", err)
	}
	entry.result = Result{Batch: events, SelfIdentifying: entry.sink.hasSubsecondTime || hasSpanID(events), entry: entry}
	return &entry.result, nil
}

func (e *poolEntry) release() {
	e.result = Result{}
	if e.sink.Reset() && e.bodyBytes <= maxPooledBodyBytes {
		e.pool.entries.Put(e)
	}
}

// hasSpanID reports whether some event has a span_id. Loggers write an empty or
// all-zero ID outside a span, which identifies nothing.
func hasSpanID(events *batch.Batch) bool {
	for i := range events.Columns {
		column := &events.Columns[i]
		if column.Name != "span_id" || column.Kind == batch.KindBool {
			continue
		}
		if len(bytes.TrimLeft(column.Dictionary.Data, "0[]")) > 0 || len(column.Floats) > 0 ||
			slices.ContainsFunc(column.Ints, func(id int64) bool { return id != 0 }) {
			return true
		}
	}
	return false
}
