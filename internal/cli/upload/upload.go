// Package upload sends files and streams to the ingest API, so that each event is stored once however often the upload is
// interrupted and run again.
//
// An input is cut into chunks. A chunk's idempotency key is a run ID and a digest of the input up to the chunk's end, so equal
// chunks differ, and a rerun repeats the keys. A checkpoint file adds what keys alone cannot give: it skips acknowledged chunks
// after the deduplication window, and repeats the cuts that depended on timing or on the end of a file that has since grown.
// It also has samples of each chunk's events, which distinguish an edited file from a new one at the same path.
// Each chunk is decoded before it is sent, so that an event which the server would refuse can be sent as a message instead.
package upload

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// A chunk ends with the event that reaches chunkBytes or maxChunkEvents.
	chunkBytes     = 1 << 20
	maxChunkEvents = 10_000
	// flushDelay is how long an event from a pipe waits for its chunk to fill.
	flushDelay  = time.Second
	signalDelay = 20 * time.Millisecond
	concurrency = 8
)

// Config configures an Uploader.
type Config struct {
	Table  tenant.Table
	Format Format
	// Charset applies unless the input has a byte order mark. nil means UTF-8.
	Charset             encoding.Encoding
	TimeSettings        eventtime.Settings
	CheckpointDirectory string
	// Again stores an input even if an earlier run did.
	Again bool
	// RetryTimeout is how long one request is retried after failures other than throttles.
	RetryTimeout time.Duration
	// Warn receives notices about an input.
	Warn func(message string)
}

// Source is one input.
type Source struct {
	// Name identifies the input in messages, and its extension is a hint of the format.
	Name string
	// Path is the absolute path of a regular file, and empty for a pipe.
	Path string
	// Inode distinguishes a rotated file from its successor at Path. It is 0 if unknown.
	Inode uint64
	// Reader also implements io.ReaderAt if the input is a regular file.
	Reader io.Reader

	// countsReadBytes is false for a member of an archive, whose own bytes count instead.
	countsReadBytes bool
}

// Uploader sends inputs, one at a time. Its counters cover all of them.
type Uploader struct {
	// StoredEvents counts acknowledged events, SkippedEvents those that an earlier run stored, and ReadBytes the raw input.
	StoredEvents, SkippedEvents, ReadBytes atomic.Int64
	// UntimedEvents counts the StoredEvents that have the time of receipt.
	UntimedEvents atomic.Int64

	config     Config
	client     *client.Client
	compressor *zstd.Encoder
	hasReply   atomic.Bool
	// tenantUID distinguishes the checkpoints of different clusters and tenants. The first Upload fetches it.
	tenantUID string
}

// New returns an uploader that sends through c.
func New(c *client.Client, config Config) (*Uploader, error) {
	deleteExpiredCheckpoints(config.CheckpointDirectory)
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(concurrency))
	return &Uploader{config: config, client: c, compressor: compressor}, err
}

// run is the upload of one source. One goroutine cuts chunks, and up to concurrency others send them.
type run struct {
	*Uploader
	source     Source
	format     Format
	checkpoint *checkpoint
	ctx        context.Context
	cancel     context.CancelCauseFunc
	senders    sync.WaitGroup
	slots      chan struct{}
	flushTimer *time.Timer

	pending    *chunk
	chunkIndex int
	digest     string
	requests   requestBuilder
	order      sendOrder
	// textLines and hasObjects cover the chunks that this run sent.
	textLines    textLines
	hasObjects   bool
	givenNotices []string
}

// Upload returns once every event of source is stored.
func (u *Uploader) Upload(ctx context.Context, source Source) error {
	walk, err := u.openArchive(source)
	if walk != nil {
		err = u.uploadArchive(ctx, source, walk)
	} else if err == nil {
		source.countsReadBytes = true
		err = u.uploadInput(ctx, source)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", source.Name, err)
	}
	return nil
}

// inputError is a failure to read an input, as opposed to one to send it.
type inputError struct{ error }

func (e inputError) Unwrap() error { return e.error }

func (u *Uploader) uploadInput(ctx context.Context, source Source) error {
	if u.tenantUID == "" {
		err := u.retryRequest(ctx, func() error {
			identity, err := u.client.GetIdentity(ctx)
			u.tenantUID = identity.UID
			return err
		})
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	r := &run{Uploader: u, source: source, slots: make(chan struct{}, concurrency), pending: &chunk{}, flushTimer: time.NewTimer(flushDelay)}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	defer r.cancel(nil)
	defer r.flushTimer.Stop()
	err := r.readChunks()
	r.senders.Wait()
	r.warnOfTextLines()
	if err != nil && r.ctx.Err() == nil {
		err = inputError{err}
	}
	if err != nil && r.ctx.Err() == nil && r.checkpoint != nil {
		// The input has a mistake, and an editor that corrects it may write a new inode.
		err = errors.Join(err, r.checkpoint.recordInode(0))
	}
	err = cmp.Or(context.Cause(r.ctx), err)
	if r.checkpoint != nil {
		// A pipe has no identity, so after a complete run the same bytes are new events.
		err = cmp.Or(err, r.checkpoint.close(err == nil && source.Path == ""))
	}
	return err
}

func (r *run) readChunks() error {
	input := r.source.Reader
	if r.source.countsReadBytes {
		input = countingReader{input, &r.ReadBytes}
	}
	if r.source.Path == "" {
		input = &pipeReader{ctx: r.ctx, input: input, flush: r.flushOnTimer, flushTimer: r.flushTimer, buffer: make([]byte, readBufferBytes)}
	}
	text, release, err := decodeInput(input, r.config.Charset)
	if err != nil {
		return err
	}
	defer release()
	if r.format = r.config.Format; r.format == FormatAuto {
		if r.format, err = detectFormat(r.source.Name, text); err != nil {
			return err
		}
	}
	events, err := newSplitter(text, r.format, r.config.Format == FormatAuto, r.config.TimeSettings.FieldName)
	if err != nil {
		return err
	}
	r.requests = requestBuilder{format: r.format, options: protocol.Options{Table: r.config.Table, ReceiptTime: time.Now(), TimeSettings: r.config.TimeSettings}}
	for {
		next, err := events.readEvent()
		switch {
		case errors.Is(err, io.EOF):
			return r.flush()
		case err != nil && r.ctx.Err() == nil:
			return cmp.Or(r.flush(), err) // The events before a damaged part, as in a truncated gzip file, are complete.
		case err != nil:
			return err
		}
		if next.isUnterminated && r.source.Path != "" {
			// The file's writer may complete this line later. In a chunk of its own, that changes no other event's digest.
			if err := r.flush(); err != nil {
				return err
			}
		}
		if err := r.addEvent(next); err != nil {
			return err
		}
	}
}

func (r *run) addEvent(next event) (err error) {
	if r.checkpoint == nil {
		if r.checkpoint, err = r.loadCheckpoint(next.data); err != nil {
			return err
		}
	}
	if !utf8.Valid(next.data) {
		r.warnOnce(next.line, "the text is not valid UTF-8, and each invalid byte is stored as U+FFFD; name its encoding with --charset")
	}
	if next.notice != "" {
		r.warnOnce(next.line, next.notice)
	}
	if len(r.pending.body)+len(next.data) >= protocol.MaxBodyBytes {
		if err := r.flush(); err != nil {
			return err
		}
	}
	r.pending.addEvent(next)
	eventCount := len(r.pending.events)
	if eventCount == 1 {
		r.flushTimer.Reset(flushDelay)
	}
	if eventCount == r.checkpoint.getEventCount(r.chunkIndex) || r.pending.isFull() || r.format == FormatOTLP {
		return r.flush()
	}
	return nil
}

// loadCheckpoint finds the checkpoint of a file by its path, and that of an interrupted pipe by its first event.
func (r *run) loadCheckpoint(firstEvent []byte) (*checkpoint, error) {
	identity, runID := r.source.Path, computeDigest(r.source.Path, nil)
	if r.source.Path == "" {
		identity = computeDigest("", firstEvent)
	}
	if r.source.Path == "" || r.config.Again {
		runID = rand.Text()
	}
	name := computeDigest(fmt.Sprintf("%q %s %s ", r.tenantUID, r.config.Table, r.format), []byte(identity))
	loaded, err := openCheckpoint(filepath.Join(r.config.CheckpointDirectory, name+checkpointExtension), runID, r.config.Again)
	if err == nil {
		isContinuation, comparisonErr := r.isContinuation(loaded.chunks, loaded.inode == 0 || loaded.inode == r.source.Inode)
		if comparisonErr != nil {
			return nil, errors.Join(comparisonErr, loaded.close(false))
		}
		if err = loaded.bindToInode(r.source.Inode, isContinuation); err != nil {
			_ = loaded.close(false)
		}
	}
	if err != nil {
		r.warn("continuing without a checkpoint, so a rerun may store events twice: %v", err)
		return &checkpoint{runID: runID}, nil
	}
	return loaded, nil
}

func (r *run) warn(format string, arguments ...any) {
	r.config.Warn(r.source.Name + ": " + fmt.Sprintf(format, arguments...))
}

func (r *run) warnOnce(line int, notice string) {
	if !slices.Contains(r.givenNotices, notice) {
		r.givenNotices = append(r.givenNotices, notice)
		r.warn("line %d: %s", line, notice)
	}
}

func (r *run) countTextLines(c *chunk, built request) {
	r.hasObjects = r.hasObjects || c.textCount < len(c.events)
	r.textLines = textLines{count: r.textLines.count + built.textLines.count, firstCause: cmp.Or(r.textLines.firstCause, built.textLines.firstCause)}
}

// warnOfTextLines is silent for plain text, and if the user has declared that the input is mixed.
func (r *run) warnOfTextLines() {
	switch lines := r.textLines; {
	case lines.count == 0, r.format == FormatMixed, r.format == FormatText && !r.hasObjects:
	case lines.count == 1:
		r.warn("1 line is not a valid JSON event, and is stored as a raw message (%s)", lines.firstCause)
	default:
		r.warn("%d lines are not valid JSON events, and are stored as raw messages (first at %s)", lines.count, lines.firstCause)
	}
}

func computeDigest(prefix string, data []byte) string {
	hash := sha256.New()
	hash.Write([]byte(prefix))
	hash.Write(data)
	return fmt.Sprintf("%.16x", hash.Sum(nil))
}

// flushOnTimer keeps the cuts of an earlier run, even if the pipe is slower this time.
func (r *run) flushOnTimer() error {
	if len(r.pending.events) == 0 || r.checkpoint.getEventCount(r.chunkIndex) > 0 {
		return nil
	}
	return r.flush()
}

// flush ends the pending chunk, and starts to send it unless an earlier run stored it.
func (r *run) flush() error {
	c := r.pending
	if len(c.events) == 0 {
		return nil
	}
	r.pending = &chunk{body: make([]byte, 0, len(c.body))}
	built, err := r.requests.buildRequest(c)
	if err != nil {
		return err
	}
	if r.source.Path == "" && !c.isFull() {
		r.requests.clock = eventtime.LineClock{} // The next line of a live stream may come hours later.
	}
	digest := computeDigest(r.digest, c.body)
	record := chunkRecord{eventCount: len(c.events), digest: digest}
	if r.source.Path != "" && !r.checkpoint.isStored[digest] {
		record.samples = encodeSamples(c)
	}
	if err := r.checkpoint.recordChunk(r.chunkIndex, record); err != nil {
		return fmt.Errorf("write the checkpoint: %w", err)
	}
	r.digest = digest
	r.chunkIndex++
	if r.checkpoint.isStored[digest] {
		r.SkippedEvents.Add(int64(len(built.times)))
		return context.Cause(r.ctx)
	}
	select {
	case r.slots <- struct{}{}:
	case <-r.ctx.Done():
		return context.Cause(r.ctx)
	}
	r.countTextLines(c, built)
	turn := r.order.addRequest(built.times)
	r.senders.Go(func() {
		defer func() { <-r.slots }()
		built.Body, built.ContentEncoding, built.IdempotencyKey = r.compressor.EncodeAll(built.Body, nil), "zstd", r.checkpoint.runID+"-"+digest
		err := turn.runInOrder(r.ctx, func() error { return r.send(built.IngestRequest) })
		if err == nil {
			r.StoredEvents.Add(int64(len(built.times)))
			r.UntimedEvents.Add(int64(built.untimedCount))
			err = r.checkpoint.recordStored(digest)
		}
		if err != nil {
			r.cancel(err)
		}
	})
	return nil
}

func (r *run) send(request client.IngestRequest) error {
	if settings := r.config.TimeSettings; settings != (eventtime.Settings{}) {
		request.Parameters = url.Values{
			api.TimeFieldParameter: {settings.FieldName}, api.TimeZoneParameter: {settings.Zone.String()}, api.DateOrderParameter: {string(settings.DateOrder)},
		}
	}
	return r.retryRequest(r.ctx, func() error {
		_, err := r.client.Ingest(r.ctx, request)
		return err
	})
}

// retryRequest outlasts any throttle, and other failures for RetryTimeout. A server that never replied probably has a wrong URL,
// so it gets only the client's own retries.
func (u *Uploader) retryRequest(ctx context.Context, sendRequest func() error) error {
	for failingSince := time.Now(); ; {
		err := sendRequest()
		status := client.GetStatus(err)
		if err == nil || status != 0 {
			u.hasReply.Store(true)
		}
		if status == http.StatusTooManyRequests {
			failingSince = time.Now()
		} else if err == nil || !client.IsRetryable(err) || !u.hasReply.Load() || time.Since(failingSince) > u.config.RetryTimeout {
			return err
		}
		if !retry.Sleep(ctx, time.Second) {
			return err
		}
	}
}
