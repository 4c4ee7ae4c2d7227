// Package upload sends files and streams to the ingest API, so that each event is stored once however often the upload is
// interrupted and run again.
//
// An input is cut into chunks. A chunk's idempotency key is a run ID and a digest of the input up to the chunk's end, so equal
// chunks differ, and a rerun repeats the keys. A checkpoint file adds what keys alone cannot give: it skips acknowledged chunks
// after the deduplication window, and repeats the cuts that depended on timing or on the end of a file that has since grown.
// It also has samples of each chunk's events, which distinguish an edited file from a new one at the same path (compare.go), and
// the rerun of a pipe from another pipe with the same first event (pipe.go, pipe_rerun.go).
// Each chunk is decoded before it is sent, so that an event which the server would refuse can be sent as a message instead.
package upload

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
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
	// drainTimeout is how long a pipe is still read after an interruption.
	drainTimeout = 500 * time.Millisecond
	// defaultDeduplicationWindow is that of the catalog's --deduplication-window, which gateways do not know.
	defaultDeduplicationWindow = time.Hour
)

// ErrLateRetry refuses to repeat a request that the cluster may have stored and no longer recognizes.
var ErrLateRetry = errors.New("cannot tell whether the events from here on are stored: an earlier run sent some over an hour ago and got no acknowledgement. " +
	"They were not sent. Use --resume to send them, which can store up to 8 requests twice")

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
	// Resume declares that an input which starts with the events of an earlier run continues that run.
	Resume bool
	// AssumeComplete declares that a last line without a line end is complete, although its file is open for writing, and that an
	// unclosed JSON object or CSV cell at the end of a file stays unclosed.
	AssumeComplete bool
	// HostID distinguishes the idempotency keys of equal files on different machines.
	HostID string
	// RetryTimeout is how long one request is retried after failures other than throttles.
	RetryTimeout time.Duration
	// ShutdownTimeout is how long requests are still sent after the context of Upload has ended.
	ShutdownTimeout time.Duration
	// Warn receives notices about an input.
	Warn func(message string)
}

// Source is one input.
type Source struct {
	// Name identifies the input in messages, and its extension is a hint of the format.
	Name string
	// Path is the absolute path of a regular file, and empty for a pipe.
	Path string
	// Version is that of the file at Path.
	Version FileVersion
	// Reader also implements io.ReaderAt if the input is a regular file.
	Reader io.Reader

	// countsReadBytes is false for a member of an archive, whose own bytes count instead.
	countsReadBytes bool
	// archiveVersion is the Version of the archive that has this member.
	archiveVersion FileVersion
	// reopen returns a second reader of a file or member, from its start.
	reopen func() (io.ReadCloser, error)
}

// Uploader sends inputs, one at a time. Its counters cover all of them.
type Uploader struct {
	// StoredEvents counts acknowledged events, SkippedEvents those that an earlier run stored, and ReadBytes the raw input.
	StoredEvents, SkippedEvents, ReadBytes atomic.Int64
	// UntimedEvents counts the StoredEvents that have the time of receipt.
	UntimedEvents atomic.Int64
	// UnacknowledgedEvents counts the events of requests that were built and have no acknowledgement.
	UnacknowledgedEvents atomic.Int64

	config     Config
	client     *client.Client
	compressor *zstd.Encoder
	limiter    *requestLimiter
	// flushDelay equals the constant, except in tests whose chunk boundaries must not depend on timing.
	flushDelay time.Duration
	// identity distinguishes the checkpoints of different clusters and tenants. The first Upload fetches it.
	identity         api.Identity
	checkpointGroups map[string][]fs.FileInfo
	// completedPipes stay locked until Close.
	completedPipes []*checkpoint
}

// New returns an uploader that sends through c.
func New(c *client.Client, config Config) (*Uploader, error) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(concurrency))
	return &Uploader{
		config: config, client: c, compressor: compressor, limiter: newRequestLimiter(), flushDelay: flushDelay, checkpointGroups: scanCheckpoints(config.CheckpointDirectory),
	}, err
}

// Close releases the checkpoints of completed pipes. It deletes them if isComplete, which means that the command will not be run
// again: a pipe has no identity, so from then on the same bytes are new events.
func (u *Uploader) Close(isComplete bool) (err error) {
	for _, completed := range u.completedPipes {
		err = errors.Join(err, completed.close(isComplete))
	}
	return err
}

// run is the upload of one source. One goroutine cuts chunks, and up to concurrency others send them.
type run struct {
	*Uploader
	source     Source
	syntax     syntax
	checkpoint *checkpoint
	// interruptCtx is the caller's. ctx ends ShutdownTimeout after it, or when a request fails.
	interruptCtx, ctx context.Context
	cancel            context.CancelCauseFunc
	senders           sync.WaitGroup
	flushTimer        *time.Timer

	// matcher is set while a pipe has events and no checkpoint. pipeGroup is the group of its checkpoint.
	matcher   *pipeMatcher
	pipeGroup string
	// alternatives are the other checkpoints of pipeGroup that the pipe still equals. isTimedRerun reports that the equal events have a timestamp.
	alternatives []*checkpoint
	isTimedRerun bool
	// mayBeNewPipe reports that the equal events may be the banner of a restarted program, whose output a refusal would lose.
	mayBeNewPipe bool
	// needsRunID is set for a file without recorded chunks, whose first chunk selects the run ID.
	needsRunID        bool
	checkpointWarning sync.Once

	// cutEventCount and cutBytes cover the chunks before pending.
	cutEventCount, cutBytes int
	pending                 *chunk
	chunkIndex              int
	digest                  string
	requests                requestBuilder
	order                   sendOrder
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
		if file, isFile := source.Reader.(io.ReaderAt); isFile && source.Path != "" {
			source.Reader = &truncationDetector{file: file}
			source.reopen = func() (io.ReadCloser, error) { return io.NopCloser(&truncationDetector{file: file}), nil }
		}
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

// IsInputError reports whether err, from Upload, concerns only that input, so that others can still be sent.
func IsInputError(err error) bool {
	_, isInputError := errors.AsType[inputError](err)
	return isInputError
}

// cancelAfter returns a child of parent that also ends delay after trigger has, with the cause of trigger.
func cancelAfter(parent, trigger context.Context, delay time.Duration) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(trigger, func() {
		retry.Sleep(ctx, delay)
		cancel(context.Cause(trigger))
	})
	return ctx, func(cause error) {
		stop()
		cancel(cause)
	}
}

func (u *Uploader) uploadInput(ctx context.Context, source Source) error {
	if u.identity.UID == "" {
		err := u.retryRequest(ctx, func() (err error) {
			u.identity, err = u.client.GetIdentity(ctx)
			return err
		})
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	return u.newRun(ctx, source).uploadChunks()
}

func (u *Uploader) newRun(ctx context.Context, source Source) *run {
	r := &run{Uploader: u, source: source, interruptCtx: ctx, pending: &chunk{}, flushTimer: time.NewTimer(u.flushDelay)}
	r.ctx, r.cancel = cancelAfter(context.WithoutCancel(ctx), ctx, u.config.ShutdownTimeout)
	return r
}

func (r *run) uploadChunks() error {
	defer r.cancel(nil)
	defer r.flushTimer.Stop()
	err := r.readChunks()
	r.senders.Wait()
	r.warnOfTextLines()
	r.rejectAlternatives(func(*checkpoint) bool { return true })
	if r.source.Path == "" {
		err = cmp.Or(err, context.Cause(r.interruptCtx)) // The signal may have ended the producer, so the checkpoint must stay.
	}
	isInputError := err != nil && r.ctx.Err() == nil && r.interruptCtx.Err() == nil
	if isInputError {
		err = inputError{err}
	}
	err = cmp.Or(context.Cause(r.ctx), err)
	if r.checkpoint == nil {
		return err
	}
	if isInputError && !isIncompleteEventError(err) && !errors.Is(err, ErrLateRetry) {
		// The input has a mistake, and an editor that corrects it may write a new inode.
		_ = r.checkpoint.recordVersion(FileVersion{}) // syncFile returns the error.
	}
	if err = cmp.Or(err, r.checkWrite(r.checkpoint.syncFile())); err == nil && r.source.Path == "" {
		r.completedPipes = append(r.completedPipes, r.checkpoint)
		return nil
	}
	return cmp.Or(err, r.checkpoint.close(false))
}

// openSplitter reads input with used or, if that is zero, with the syntax that the options select. release frees the decompressor.
func (r *run) openSplitter(input io.Reader, used syntax) (events splitter, _ syntax, release func(), err error) {
	if used == (syntax{}) {
		used = syntax{format: r.config.Format, isDetected: r.config.Format == FormatAuto}
	}
	text, release, err := decodeInput(input, r.config.Charset)
	if err != nil {
		return nil, used, nil, err
	}
	if used.format == FormatAuto {
		used.format, err = detectFormat(r.source.Name, text)
	}
	if err == nil {
		events, err = newSplitter(text, used, r.config.TimeSettings)
	}
	if err != nil {
		release()
	}
	return events, used, release, err
}

func (r *run) newRequestBuilder(format Format) requestBuilder {
	return requestBuilder{format: format, options: protocol.Options{Table: r.config.Table, ReceiptTime: time.Now(), TimeSettings: r.config.TimeSettings}}
}

func (r *run) readChunks() error {
	input := r.source.Reader
	if r.source.countsReadBytes {
		input = countingReader{input, &r.ReadBytes}
	}
	if r.source.Path == "" {
		ctx, cancel := cancelAfter(r.ctx, r.interruptCtx, drainTimeout)
		defer cancel(nil)
		input = &pipeReader{ctx: ctx, interruptCtx: r.interruptCtx, input: input, flush: r.flushOnTimer, flushTimer: r.flushTimer, buffer: make([]byte, readBufferBytes)}
	} else {
		if err := r.loadFileCheckpoint(); errors.Is(err, errNoEvents) {
			return nil
		} else if err != nil {
			return err
		}
		input = contextReader{r.interruptCtx, input}
	}
	events, used, release, err := r.openSplitter(input, r.syntax)
	if err != nil {
		return err
	}
	defer release()
	r.syntax, r.requests = used, r.newRequestBuilder(used.format)
	if r.source.Path != "" {
		_ = r.checkpoint.recordSyntax(used) // The next write returns the error.
	}
	for {
		next, err := events.readEvent()
		if r.source.Path == "" && (err != nil || next.isUnterminated && !r.completesRecordedChunk(next)) {
			if err := r.checkIncompleteRerun(err); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			return r.flushLastChunk()
		} else if err != nil {
			return cmp.Or(r.flushLastChunk(), err) // The events before an interruption or a damaged part, as in a truncated gzip file, are complete.
		}
		mayBeIncomplete := next.isUnterminated && !r.completesRecordedChunk(next) || next.isProvisional && !r.isInRecordedChunk()
		if mayBeIncomplete && r.isBeingWritten() {
			return cmp.Or(r.flushLastChunk(), fmt.Errorf("line %d: %w", next.line, errIncompleteLine))
		}
		if mayBeIncomplete && next.isProvisional && next.isUnclosed && r.source.Path != "" && !r.config.AssumeComplete {
			// The complete file has other events from here on, so a rerun would repeat these or refuse the file as edited.
			return cmp.Or(r.flushLastChunk(), fmt.Errorf("line %d: %w", next.line, errUnclosedValue))
		}
		if next.isUnterminated && r.source.Path != "" && r.checkpoint.getEventCount(r.chunkIndex) == 0 {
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

// flushLastChunk sends what has been read, unless a file has ended in the middle of a recorded chunk.
func (r *run) flushLastChunk() error {
	if r.matcher != nil {
		if err := r.finishMatching(r.interruptCtx.Err() != nil || r.matcher.tickCount > 0); err != nil {
			return err
		}
	}
	if r.isInRecordedChunk() {
		if hasEvents := len(r.pending.events) > 0; hasEvents && r.source.Path != "" {
			return cmp.Or(context.Cause(r.interruptCtx), errors.New("the file was truncated or became unreadable during the upload"))
		} else if !hasEvents && r.source.Path == "" {
			return r.copyPipeCheckpoint() // Close must not delete the checkpoint of the longer pipe.
		}
	}
	return cmp.Or(r.flush(), context.Cause(r.interruptCtx))
}

func (r *run) addEvent(next event) error {
	if r.checkpoint == nil {
		return r.matchEvent(next)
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
		r.flushTimer.Reset(r.flushDelay)
	}
	if r.source.Path == "" {
		if err := r.selectPipeCheckpoint(next); err != nil {
			return err
		}
	}
	if eventCount == r.checkpoint.getEventCount(r.chunkIndex) || r.pending.isFull() || r.syntax.format == FormatOTLP {
		return r.flush()
	}
	return nil
}

func (r *run) warnOfCheckpointError(err error) {
	r.checkpointWarning.Do(func() { r.warn("continuing without a checkpoint, so a rerun may store events twice: %v", err) })
}

// checkWrite takes the result of a write to the checkpoint. A failure stops a file, which can be read again, but not a pipe.
func (r *run) checkWrite(err error) error {
	if err != nil && r.source.Path != "" {
		return fmt.Errorf("write the checkpoint: %w", err)
	} else if err != nil {
		r.warnOfCheckpointError(err)
	}
	return nil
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
	case lines.count == 0, r.syntax.format == FormatMixed, r.syntax.format == FormatText && !r.hasObjects:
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
	if r.matcher != nil {
		if err := r.matchOnTimer(); err != nil {
			return err
		}
	}
	if len(r.pending.events) > 0 && r.isInRecordedChunk() {
		r.warnOnce(r.pending.events[0].line, heldEventsNotice)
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
	if r.needsRunID && r.chunkIndex == 0 && r.checkpoint.reserveStart(digest) {
		r.selectFileRunID(c, built.times)
	}
	key, err := r.recordChunk(c, digest, built.untimedCount < len(built.times))
	if err != nil {
		return err
	}
	if r.checkpoint.isStored[digest] {
		r.SkippedEvents.Add(int64(len(built.times)))
		return context.Cause(r.ctx)
	}
	r.UnacknowledgedEvents.Add(int64(len(built.times)))
	if err := r.limiter.acquireSlot(r.ctx); err != nil {
		return err
	}
	r.countTextLines(c, built)
	turn := r.order.addRequest(built.times)
	r.senders.Go(func() {
		var duration time.Duration
		defer func() { r.limiter.releaseSlot(duration) }()
		built.Body, built.ContentEncoding, built.IdempotencyKey = r.compressor.EncodeAll(built.Body, nil), "zstd", key
		err := turn.runInOrder(r.ctx, func() error {
			defer func(start time.Time) { duration = time.Since(start) }(time.Now())
			return r.send(built.IngestRequest)
		})
		if err == nil {
			r.StoredEvents.Add(int64(len(built.times)))
			r.UntimedEvents.Add(int64(built.untimedCount))
			r.UnacknowledgedEvents.Add(-int64(len(built.times)))
			err = r.checkWrite(r.checkpoint.recordStored(digest))
		}
		if err != nil {
			r.cancel(err)
		}
	})
	return nil
}

// recordChunk adds c to the checkpoint as the next chunk, and returns its idempotency key.
func (r *run) recordChunk(c *chunk, digest string, hasTimedEvents bool) (key string, err error) {
	isPipe := r.source.Path == ""
	if r.chunkIndex < len(r.checkpoint.chunks) {
		recorded := r.checkpoint.chunks[r.chunkIndex]
		if isEqual := recorded.digest == digest; isEqual && !r.config.Resume && !r.mayBeNewPipe && r.checkpoint.isLateRetry(recorded) {
			return "", fmt.Errorf("line %d: %w", c.events[0].line, ErrLateRetry)
		} else if isEqual && !r.checkpoint.isStored[digest] {
			r.warnOnce(c.events[0].line, "an earlier run got no acknowledgement for events from here on, so they are sent again. "+
				"Any that it did store, longer ago than the cluster's deduplication window, are stored twice")
		} else if !isEqual && isPipe {
			if err := r.forkPipeCheckpoint(c.events[0].line); err != nil {
				return "", err
			}
		}
	}
	record := chunkRecord{eventCount: len(c.events), digest: digest, attemptTime: time.Now().Unix()}
	switch isAtStart := r.cutEventCount < maxChunkEvents && r.cutBytes < chunkBytes; {
	case r.checkpoint.isStored[digest]:
	case !isPipe:
		if isAtStart {
			r.checkpoint.recordEventHashes(digest, c)
		}
		if record.samples = encodeSamples(c, r.syntax.format); hasTimedEvents && r.syntax.format != FormatOTLP {
			record.samples += r.encodeTimedSample(c)
		}
	case isAtStart:
		record.samples = encodeEventHashes(c, len(c.events))
	default:
		record.samples = encodeEventHashes(c, leadingHashCount)
	}
	key, err = r.checkpoint.recordChunk(r.chunkIndex, record)
	r.digest, r.chunkIndex, r.cutEventCount, r.cutBytes = digest, r.chunkIndex+1, r.cutEventCount+len(c.events), r.cutBytes+len(c.body)
	return key, r.checkWrite(err)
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
		if client.GetStatus(err) == http.StatusTooManyRequests {
			failingSince = time.Now()
		} else if err == nil || !client.IsRetryable(err) || !u.client.HasReceivedReply() || time.Since(failingSince) > u.config.RetryTimeout {
			return err
		}
		if !retry.Sleep(ctx, time.Second) {
			return err
		}
	}
}
