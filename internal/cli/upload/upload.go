// Package upload sends files and streams to the ingest API, so that each event is stored once however often the upload is
// interrupted and run again.
//
// An input is cut into chunks. A chunk's idempotency key is a run ID and a digest of the input up to the chunk's end, so equal
// chunks differ, and a rerun repeats the keys. A checkpoint file adds what keys alone cannot give: it skips acknowledged chunks
// after the deduplication window, and repeats the cuts that depended on timing or on the end of a file that has since grown.
// It also has samples of each chunk's events, which tell an edited file from a new one at the same path.
// Chunks are validated in order before they are sent, so nothing after a mistake is stored, and fixing it shifts no stored chunk.
package upload

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/protocol"
	"github.com/zorvane/zorvane/internal/retry"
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
	Table               tenant.Table
	Format              Format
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
}

// Uploader sends inputs, one at a time. Its counters cover all of them.
type Uploader struct {
	// StoredEvents counts acknowledged events, SkippedEvents those that an earlier run stored, and ReadBytes the raw input.
	StoredEvents, SkippedEvents, ReadBytes atomic.Int64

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

	pending        *chunk
	chunkIndex     int
	digest         string
	hasInvalidUTF8 bool
	hasLoneCR      bool
}

// Upload returns once every event of source is stored.
func (u *Uploader) Upload(ctx context.Context, source Source) error {
	if u.tenantUID == "" {
		err := u.retryRequest(ctx, func() error {
			identity, err := u.client.GetIdentity(ctx)
			u.tenantUID = identity.UID
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", source.Name, cmp.Or(context.Cause(ctx), err))
		}
	}
	r := &run{Uploader: u, source: source, slots: make(chan struct{}, concurrency), pending: &chunk{}, flushTimer: time.NewTimer(flushDelay)}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	defer r.cancel(nil)
	defer r.flushTimer.Stop()
	err := r.readChunks()
	r.senders.Wait()
	if err != nil && r.ctx.Err() == nil && r.checkpoint != nil {
		// The input has a mistake, and an editor that corrects it may write a new inode.
		err = errors.Join(err, r.checkpoint.recordInode(0))
	}
	err = cmp.Or(context.Cause(r.ctx), err)
	if r.checkpoint != nil {
		// A pipe has no identity, so after a complete run the same bytes are new events.
		err = cmp.Or(err, r.checkpoint.close(err == nil && source.Path == ""))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", source.Name, err)
	}
	return nil
}

// Read implements io.Reader over the source, and counts its bytes.
func (r *run) Read(buffer []byte) (int, error) {
	count, err := r.source.Reader.Read(buffer)
	r.ReadBytes.Add(int64(count))
	return count, err
}

func (r *run) readChunks() error {
	var input io.Reader = r
	if r.source.Path == "" {
		input = &pipeReader{ctx: r.ctx, input: r, flush: r.flushOnTimer, flushTimer: r.flushTimer, buffer: make([]byte, readBufferBytes)}
	}
	text, release, err := decodeInput(input)
	if err != nil {
		return err
	}
	defer release()
	if r.format = r.config.Format; r.format == FormatAuto {
		if r.format, err = detectFormat(r.source.Name, text); err != nil {
			return err
		}
	}
	events := splitter{text: text, format: r.format, next: location{line: 1, column: 1}}
	for {
		event, start, err := events.readEvent()
		switch {
		case errors.Is(err, io.EOF):
			return r.flush()
		case err != nil:
			// An earlier mistake can be the cause of this one.
			decode, _ := r.pending.selectDecoder(r.format, r.config.Table)
			if _, earlierErr := validateChunk(r.pending, decode); earlierErr != nil && len(r.pending.events) > 0 {
				return earlierErr
			}
			return err
		}
		if events.isUnterminated && r.source.Path != "" {
			// The file's writer may complete this line later. In a chunk of its own, that changes no other event's digest.
			if err := r.flush(); err != nil {
				return err
			}
		}
		if err := r.addEvent(event, start); err != nil {
			return err
		}
	}
}

func (r *run) addEvent(event []byte, start location) (err error) {
	if r.checkpoint == nil {
		if r.checkpoint, err = r.loadCheckpoint(event); err != nil {
			return err
		}
	}
	if !r.hasInvalidUTF8 && !utf8.Valid(event) {
		r.hasInvalidUTF8 = true
		r.warn("the event at line %d is not valid UTF-8; each invalid byte is stored as U+FFFD", start.line)
	}
	if !r.hasLoneCR && r.format == FormatText && bytes.IndexByte(event, '\r') >= 0 {
		r.hasLoneCR = true
		r.warn("line %d has a carriage return, which is kept in the message: only LF and CRLF end a line", start.line)
	}
	if len(r.pending.body)+len(event) >= protocol.MaxBodyBytes {
		if err := r.flush(); err != nil {
			return err
		}
	}
	r.pending.addEvent(event, start)
	eventCount := len(r.pending.events)
	if eventCount == 1 {
		r.flushTimer.Reset(flushDelay)
	}
	if eventCount == cmp.Or(r.checkpoint.getEventCount(r.chunkIndex), maxChunkEvents) || len(r.pending.body) >= chunkBytes || r.format == FormatOTLP {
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
	decode, table := c.selectDecoder(r.format, r.config.Table)
	rowCount, err := validateChunk(c, decode)
	if err != nil {
		return err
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
		r.SkippedEvents.Add(int64(rowCount))
		return context.Cause(r.ctx)
	}
	select {
	case r.slots <- struct{}{}:
	case <-r.ctx.Done():
		return context.Cause(r.ctx)
	}
	r.senders.Go(func() {
		defer func() { <-r.slots }()
		err := r.send(client.IngestRequest{
			Table: table, Body: r.compressor.EncodeAll(c.body, nil), ContentEncoding: "zstd", IdempotencyKey: r.checkpoint.runID + "-" + digest,
		})
		if err == nil {
			r.StoredEvents.Add(int64(rowCount))
			err = r.checkpoint.recordStored(digest)
		}
		if err != nil {
			r.cancel(err)
		}
	})
	return nil
}

func (r *run) send(request client.IngestRequest) error {
	switch r.format {
	case FormatText:
		request.ContentType = "text/plain"
	case FormatOTLP:
		request.ContentType, request.IsOTLP = "application/json", true
	default:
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
