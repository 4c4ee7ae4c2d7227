package upload

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

var errIncompleteEvent = errors.New("the input ends before the line end, closing quote or closing bracket of the event that starts here, " +
	"so nothing from here on was sent. If the input is complete, run the command again with --assume-complete; otherwise, when it is")

// run reads one input, skips the events that its checkpoint covers, and passes the others to sendChunks.
type run struct {
	*Uploader
	input      Input
	checkpoint *checkpoint
	// interruptCtx is the caller's. ctx ends ShutdownTimeout after it, or when a request fails.
	interruptCtx, ctx context.Context
	cancel            context.CancelCauseFunc
	givenNotices      sync.Map

	// spool, unless nil, gets the bytes of a stream until they are known to continue the checkpoint.
	spool        *os.File
	spooledBytes int64
	text         *prefixReader
	// legacy is set until the events of a checkpoint of an earlier release have been read.
	legacy *legacyCheckpoint
	format eventreader.Format
	// hasGrown reports that the input does not have the size that the first run on its source saw.
	hasGrown bool

	entries      *eventreader.EntryJoiner
	skippedCount int64
	pending      *chunk
	flushTimer   *time.Timer
	// entryWaitTime is how long a pipe has blocked during the open entry or the sample of a table. It ends one whose lines never pause for long.
	entryWaitTime time.Duration
	// reportPause is pipeText.yieldPause until the splitter has its sample, and nil afterwards.
	reportPause func() bool
	// isTruncated reports that an interruption has ended the text, perhaps inside an event.
	isTruncated bool
	// chunks leads to sendChunks. It is nil until the input is known to continue the checkpoint.
	chunks chan *chunk
	sender sync.WaitGroup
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

func (u *Uploader) newRun(ctx context.Context, input Input, saved *checkpoint) *run {
	r := &run{Uploader: u, input: input, checkpoint: saved, legacy: saved.legacy, interruptCtx: ctx, pending: &chunk{}, flushTimer: time.NewTimer(u.flushDelay)}
	r.ctx, r.cancel = cancelAfter(context.WithoutCancel(ctx), ctx, u.config.ShutdownTimeout)
	if saved.isEmpty() {
		saved.firstSize = input.Size
	} else {
		r.hasGrown = input.Size == 0 || input.Size != saved.firstSize
	}
	r.entries = eventreader.NewEntryJoiner(u.config.Reading.TimeSettings, r.addEvent)
	return r
}

func (r *run) warnOnce(line int, notice string) {
	if _, isGiven := r.givenNotices.LoadOrStore(notice, true); !isGiven {
		r.config.Warn(fmt.Sprintf("%s: line %d: %s", r.input.Label, line, notice))
	}
}

func (r *run) isContinuation() bool { return r.text != nil && r.text.isVerified() && r.legacy == nil }

func (r *run) uploadEvents() error {
	defer r.cancel(nil)
	defer r.flushTimer.Stop()
	err := r.readEvents()
	if r.isContinuation() {
		if r.input.SourceName == "" || r.interruptCtx.Err() == nil { // Otherwise the next run reads the whole entry.
			r.entries.EndEntry()
		}
		r.flushChunk()
		r.SkippedEvents.Add(r.skippedCount)
		close(r.startSender())
		r.sender.Wait()
		for unsent := range r.chunks {
			r.UnacknowledgedEvents.Add(int64(len(unsent.events)))
		}
	}
	if cause := cmp.Or(context.Cause(r.ctx), context.Cause(r.interruptCtx)); cause != nil || err == nil {
		return cause
	}
	return inputError{err}
}

func (r *run) startSender() chan<- *chunk {
	if r.chunks == nil {
		r.chunks = make(chan *chunk, 1)
		r.sender.Go(r.sendChunks)
	}
	return r.chunks
}

func (r *run) readEvents() error {
	drainCtx, cancel := cancelAfter(r.ctx, r.interruptCtx, drainTimeout)
	defer cancel(nil)
	var raw io.Reader
	switch {
	case r.input.File != nil:
		raw = countingReader{&truncationDetector{file: r.input.File}, &r.ReadBytes}
	case r.input.isArchiveMember:
		raw = r.input.Stream
	default:
		raw = countingReader{&pipeReader{run: r, drainCtx: drainCtx, buffer: make([]byte, eventreader.ReadBufferBytes)}, &r.ReadBytes}
	}
	decoded, release, err := eventreader.DecodeInput(spoolingReader{raw, r}, r.config.Charset)
	if err != nil {
		return err
	}
	defer release()
	var reportPause func() bool
	if r.input.File == nil && !r.input.isArchiveMember {
		text, releaseText := newPipeText(r, decoded)
		defer releaseText()
		decoded, reportPause = text, text.yieldPause
	}
	r.text = newPrefixReader(decoded, r.checkpoint.sent)
	r.text.isPipe = reportPause != nil
	err = r.splitText(drainCtx, bufio.NewReaderSize(r.text, eventreader.ReadBufferBytes), reportPause)
	if r.interruptCtx.Err() == nil {
		err = cmp.Or(r.text.verifyPrefix(), err) // A changed input may fail to parse before all of the prefix is read.
	}
	if err == nil && r.legacy != nil {
		return r.legacy.explainDifference()
	}
	return err
}

// splitText reads the events of text. reportPause is nil unless it is that of a pipe, whose reader ends at drainCtx by itself.
func (r *run) splitText(drainCtx context.Context, text *bufio.Reader, reportPause func() bool) (err error) {
	if r.format = r.config.Format; r.format == eventreader.FormatAuto && r.config.Reading.RecordsPath != "" {
		r.format = eventreader.FormatJSON
	} else if r.format == eventreader.FormatAuto {
		if r.format, err = eventreader.DetectFormat(r.input.Label, text); err != nil {
			return err
		}
	}
	if reportPause != nil {
		drainCtx = r.ctx // The events in the buffers have left the pipe, so they are still sent.
	}
	r.reportPause = reportPause
	events, err := eventreader.NewSplitter(text, r.format, r.config.Reading)
	r.reportPause = nil
	for isFirst := true; err == nil; isFirst = false {
		var next eventreader.Event
		if next, err = events.ReadEvent(); errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && r.isTruncated && (next.IsUnterminated || next.IsFragment) {
			r.warnOnce(next.Line, "the event that starts here was incomplete at the interruption, and was not sent")
			return nil
		}
		if err == nil && isFirst && r.input.File == nil && r.checkpoint.isEmpty() {
			err = r.checkLegacyPipe(next)
		}
		if err == nil {
			err = r.readEvent(next)
		}
		select {
		case <-drainCtx.Done():
			return cmp.Or(err, context.Cause(drainCtx))
		default:
		}
	}
	return err
}

func (r *run) readEvent(next eventreader.Event) error {
	if r.legacy != nil {
		isLast, err := r.legacy.matchEvent(next)
		if err != nil {
			return err
		}
		if r.text.sent = r.text.hashTo(next.End); isLast {
			r.legacy = nil
			if err := r.checkpoint.addRecord(checkpointRecord{Sent: &r.text.sent}); err != nil {
				return err
			}
		}
	}
	if (next.IsUnclosed || next.IsUnterminated && r.mayGrow()) && next.End > r.text.sent.Length && r.input.SourceName != "" && !r.config.AssumeComplete {
		return fmt.Errorf("line %d: %w", r.entries.WithholdEntry(next), errIncompleteEvent)
	}
	if next.AmbiguityErr != nil && next.End > r.text.sent.Length {
		return fmt.Errorf("line %d: %w", next.Line, next.AmbiguityErr)
	}
	r.entries.AddEvent(next)
	return nil
}

// mayGrow reports evidence that the source is still being written, so that a last line without a line end is not finished. Without
// any, it is a saved file, of which many end so.
func (r *run) mayGrow() bool {
	if r.hasGrown || r.config.IsNewIfChanged || r.input.File == nil {
		return r.hasGrown || r.config.IsNewIfChanged
	}
	contents, _, size := r.input.File.Outer()
	if file, hasDescriptor := contents.(*os.File); hasDescriptor && isOpenForWriting(file) {
		return true
	}
	count, _ := contents.ReadAt(make([]byte, 1), size) // A writer may have finished since the run started.
	return count > 0
}

// addEvent takes a whole event, and adds the part of it that was not sent to the pending chunk.
func (r *run) addEvent(next eventreader.Event) {
	r.entryWaitTime = 0
	if sentLength := r.text.sent.Length; next.Start < sentLength {
		r.skippedCount++
		if !next.IsText || next.HasTimestamp {
			r.pending.predecessor = eventreader.Event{Data: append(r.pending.predecessor.Data[:0], next.Data...), IsText: next.IsText}
		}
		if next.End <= sentLength {
			return
		}
		appended := bytes.ReplaceAll(r.text.getUnhashed(next.End), []byte("\r\n"), []byte("\n"))
		if next.Data, next.IsText = bytes.Trim(appended, "\r\n"), true; len(bytes.TrimSpace(next.Data)) == 0 {
			return
		}
		next.Notice = "text was appended to an event that was already sent, and is stored as a message of its own"
	}
	if !utf8.Valid(next.Data) {
		r.warnOnce(next.Line, "the text is not valid UTF-8, and each invalid byte is stored as U+FFFD; name its encoding with --charset")
	}
	if next.Notice != "" && (r.format != eventreader.FormatText || next.Notice != eventreader.NoticeJoinedLine) {
		r.warnOnce(next.Line, next.Notice)
	}
	if len(next.Data) == 0 {
		return
	}
	if len(r.pending.body)+len(next.Data) >= protocol.MaxBodyBytes {
		r.flushChunk()
	}
	if len(r.pending.events) == 0 {
		r.flushTimer.Reset(r.flushDelay)
	}
	if r.pending.addEvent(next, r.format == eventreader.FormatText); r.pending.isFull() || r.format == eventreader.FormatOTLP {
		r.flushChunk()
	}
}

// flushChunk passes the pending chunk to sendChunks. It discards a chunk only after r.ctx has ended, and then also every later one,
// whose prefix would record the discarded text as sent.
func (r *run) flushChunk() {
	c := r.pending
	if len(c.events) == 0 {
		return
	}
	c.sent, r.pending = r.text.hashTo(c.sent.Length), &chunk{body: make([]byte, 0, len(c.body))}
	if r.ctx.Err() == nil { // A select with two ready cases chooses at random.
		select {
		case r.startSender() <- c:
			return
		case <-r.ctx.Done():
		}
	}
	r.UnacknowledgedEvents.Add(int64(len(c.events)))
}
