// Package protocol defines what the ingest decoders in its subpackages have in
// common: the signature that the gateway calls, pooling, errors and character sets.
package protocol

import (
	"cmp"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// MaxBodyBytes is the limit on a request body after content decoding.
	MaxBodyBytes = 32 << 20
	// MaxDepth is the limit on nested objects and arrays. An event is level 1.
	MaxDepth = 100

	// maxPooledBodyBytes bounds the scratch buffers of pooled decoders, which
	// are proportional to the largest body.
	maxPooledBodyBytes = 4 << 20
	// yieldRowCount is the number of events between calls of Options.Yield.
	yieldRowCount = 128
)

// DecodeFunc converts a request body, after content decoding, to a batch.
// It is safe for concurrent use, does not modify body and keeps no reference to
// it. An error is an *apierror.Error that names the cause and its location.
type DecodeFunc func(body []byte, options Options) (*Result, error)

// Options are the parameters of a [DecodeFunc].
type Options struct {
	// Table receives the events.
	Table tenant.Table
	// ReceiptTime is the time of the events that have none.
	ReceiptTime  time.Time
	TimeSettings eventtime.Settings
	// SkipsTimeReview is [eventtime.Parser.SkipsReview].
	SkipsTimeReview bool
	// DecimalSeparator is that of a CSV: ".", ",", or empty if its numbers decide.
	DecimalSeparator string
	// EventIDField is the tenant's, whose cells in a CSV keep their spelling.
	EventIDField string
	// MaxBatchBytes, unless zero, replaces the higher [batch.MaxBytes]. The time and memory of a decode follow the size of the
	// batch, which can be a thousand times that of the body.
	MaxBatchBytes int
	// IsLastAttempt means that the caller will not repeat the decode with a higher MaxBatchBytes.
	IsLastAttempt bool
	// Yield, unless nil, is called at intervals during the decode, and may block.
	Yield func()

	// maxSharedFieldCount, unless zero, replaces the limit on an event's fields in [Sink.WriteSharedAttributes].
	maxSharedFieldCount int
}

// Result is a decoded request. It borrows pooled buffers until Release.
type Result struct {
	// Batch has RowCount 0 if the body holds no events.
	Batch *batch.Batch
	// SelfIdentifying reports that an equal body is a retry: the body has a time with a nonzero fraction of a second, or a
	// span_id in the spans table.
	SelfIdentifying bool
	// ContentKeys is set by the protocol.
	ContentKeys ContentKeyMode
	// RenamePrefixes has each [Attributes.RenamePrefix] of the protocol.
	RenamePrefixes []string
	// CreatedRows holds the documents of Elasticsearch's create actions that name an _id.
	CreatedRows batch.RowSet
	// UntimedRows holds the rows that have the time of receipt.
	UntimedRows batch.RowSet
	// GuessedTimeRows holds the other rows whose time is [eventtime.Selection.IsGuessed].
	GuessedTimeRows batch.RowSet
	// UnreviewedAnchor is the first usable time under Options.SkipsTimeReview, if ReviewsTimes. That is so for JSON, CSV and text.
	UnreviewedAnchor eventtime.UnreviewedTime
	ReviewsTimes     bool
	// KeyTimes is [batch.Header.KeyTimes].
	KeyTimes []batch.KeyTime

	entry *poolEntry
}

// Release returns the buffers to their pool. Call it once, after the last use of r.
func (r *Result) Release() { r.entry.release() }

// Sink receives the events of one request at a time.
type Sink struct {
	*batch.Builder
	// TimeParser, DecimalSeparator, EventIDField and MaxBatchBytes follow the Options of the current request.
	TimeParser       eventtime.Parser
	DecimalSeparator string
	EventIDField     string
	MaxBatchBytes    int
	// ContentKeys and RenamePrefixes are those of the Result. A decoder sets them once.
	ContentKeys    ContentKeyMode
	RenamePrefixes []string

	maxSharedFieldCount int
	receiptNanos        int64
	hasFractionalTime   bool
	unreviewedAnchor    eventtime.UnreviewedTime
	reviewsTimes        bool
	untimedRows         batch.RowSet
	guessedTimeRows     batch.RowSet
	keyTimes            []batch.KeyTime
	yield               func()
}

// EndRow is [batch.Builder.EndRow] with the calls of Options.Yield.
func (s *Sink) EndRow(unixNanos int64) error {
	if s.yield != nil && s.RowCount()%yieldRowCount == 0 {
		s.yield()
	}
	return s.Builder.EndRow(unixNanos)
}

// EndEvent completes an event that has its own time.
func (s *Sink) EndEvent(unixNanos int64) error {
	s.AddObservedTime(unixNanos)
	return s.EndRow(unixNanos)
}

// EndUntimedEvent completes an event with the time of receipt.
func (s *Sink) EndUntimedEvent() error {
	s.untimedRows.Add(s.RowCount())
	return s.EndRow(s.receiptNanos)
}

// AddUnreviewedTime takes that of each event of a protocol whose times are reviewed. Only that time identifies the request: one that
// the review adds may be a time that the event mentions, which its next occurrence mentions too.
func (s *Sink) AddUnreviewedTime(unreviewed eventtime.UnreviewedTime) {
	if s.reviewsTimes = true; !s.unreviewedAnchor.HasTime {
		s.unreviewedAnchor = unreviewed
	}
	if unreviewed.HasTime && !unreviewed.MayRecur {
		s.AddObservedTime(unreviewed.UnixNanos)
	}
}

// MarkTimeGuessed adds the current event to [Result.GuessedTimeRows].
func (s *Sink) MarkTimeGuessed() { s.guessedTimeRows.Add(s.RowCount()) }

// SetKeyTime adds the current event to [Result.KeyTimes].
func (s *Sink) SetKeyTime(unixNanos int64) {
	s.keyTimes = append(s.keyTimes, batch.KeyTime{Row: s.RowCount(), UnixNanos: unixNanos})
}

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
	entry.sink.receiptNanos, entry.sink.hasFractionalTime, entry.sink.untimedRows = options.ReceiptTime.UnixNano(), false, entry.sink.untimedRows[:0]
	entry.sink.keyTimes, entry.sink.guessedTimeRows, entry.sink.yield = entry.sink.keyTimes[:0], entry.sink.guessedTimeRows[:0], options.Yield
	entry.sink.unreviewedAnchor, entry.sink.reviewsTimes = eventtime.UnreviewedTime{}, false
	entry.sink.TimeParser = eventtime.Parser{Settings: options.TimeSettings, ReceiptTime: options.ReceiptTime, SkipsReview: options.SkipsTimeReview}
	entry.sink.DecimalSeparator, entry.sink.MaxBatchBytes = options.DecimalSeparator, cmp.Or(options.MaxBatchBytes, batch.MaxBytes)
	entry.sink.EventIDField, entry.sink.maxSharedFieldCount = options.EventIDField, cmp.Or(options.maxSharedFieldCount, maxAttributeCount)
	entry.sink.SetMaxBytes(entry.sink.MaxBatchBytes)
	if err := entry.decode(body); err != nil {
		entry.release()
		return nil, err
	}
	events, err := entry.sink.Finish()
	if err != nil {
		entry.release()
		return nil, NewError(CodeTooLarge, "", err)
	}
	entry.result = Result{
		Batch: events, UntimedRows: entry.sink.untimedRows, GuessedTimeRows: entry.sink.guessedTimeRows,
		KeyTimes: entry.sink.keyTimes, ContentKeys: entry.sink.ContentKeys, entry: entry,
		RenamePrefixes:   entry.sink.RenamePrefixes,
		UnreviewedAnchor: entry.sink.unreviewedAnchor, ReviewsTimes: entry.sink.reviewsTimes,
		SelfIdentifying: entry.sink.hasFractionalTime || options.Table == tenant.Spans && hasSpanID(events),
	}
	return &entry.result, nil
}

func (e *poolEntry) release() {
	e.result, e.sink.yield = Result{}, nil
	if e.sink.Reset() && e.bodyBytes <= maxPooledBodyBytes {
		e.pool.entries.Put(e)
	}
}
