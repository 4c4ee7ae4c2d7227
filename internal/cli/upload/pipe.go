package upload

import (
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
	"github.com/zorvane/zorvane/internal/ingest/protocol/csv"
)

const (
	// flushDelay is how long an event from a pipe waits for its chunk to fill, and an entry or the sample of a table for its further lines.
	flushDelay  = time.Second
	signalDelay = 20 * time.Millisecond
	// drainTimeout is how long the input is still read after an interruption.
	drainTimeout = 500 * time.Millisecond
)

// pipeReader reads a stream that can block without limit, such as the output of tail -f, and meanwhile sends the waiting events.
type pipeReader struct {
	*run
	// drainCtx ends the reading.
	drainCtx context.Context
	// buffer is private because an abandoned read may still write to it.
	buffer []byte
}

func (r *pipeReader) Read(output []byte) (int, error) {
	if r.drainCtx.Err() != nil {
		return 0, context.Cause(r.drainCtx)
	}
	var count int
	done := make(chan error, 1)
	go func() {
		var err error
		count, err = r.input.Stream.Read(r.buffer[:min(len(output), len(r.buffer))])
		done <- err
	}()
	for waitStart, idle := time.Now(), time.After(r.flushDelay-r.entryWaitTime); ; {
		select {
		case err := <-done:
			if r.entries.HasOpenEntry() || r.reportPause != nil {
				r.entryWaitTime += time.Since(waitStart)
			}
			if errors.Is(err, io.EOF) {
				// Ctrl-C ends the producer too, and its end of input can arrive before this process sees the signal.
				if time.Sleep(signalDelay); r.interruptCtx.Err() != nil {
					err = context.Cause(r.interruptCtx)
				}
			}
			return copy(output, r.buffer[:count]), err
		case <-r.flushTimer.C:
			r.flushChunk()
		case <-idle:
			if r.isContinuation() {
				r.entries.EndEntry()
				r.flushChunk()
				r.pending.followsPause = true
				r.startSender()
			} else if !r.checkpoint.isEmpty() {
				r.warnOnce(1, "nothing is sent until the input has repeated the text of the earlier runs; a live stream needs no --source")
			}
			if r.isContinuation() && r.reportPause != nil && !r.reportPause() {
				return 0, io.ErrClosedPipe
			}
			waitStart, r.entryWaitTime = time.Now(), 0
		case <-r.drainCtx.Done():
			return 0, context.Cause(r.drainCtx)
		}
	}
}

// pipeText reads the decoded text of a pipe. A decoder fails for good after any error, so it runs in a coroutine, which
// run.reportPause suspends in the middle of a read.
type pipeText struct {
	*run
	readNext func() ([]byte, error, bool)
	// yield passes a result of the coroutine to readNext.
	yield  func([]byte, error) bool
	unread []byte
	err    error
}

func newPipeText(r *run, decoded io.Reader) (text *pipeText, release func()) {
	text = &pipeText{run: r}
	text.readNext, release = iter.Pull2(func(yield func([]byte, error) bool) {
		text.yield = yield
		for buffer := make([]byte, eventreader.ReadBufferBytes); ; {
			if count, err := decoded.Read(buffer); !yield(buffer[:count], err) {
				return
			}
		}
	})
	return text, release
}

// yieldPause makes the current Read return csv.ErrPaused, and reports whether another Read has followed.
func (t *pipeText) yieldPause() bool { return t.yield(nil, csv.ErrPaused) }

// Read ends a pipe without a name at an interruption, since no later run can send the events that wait for further lines.
func (t *pipeText) Read(output []byte) (int, error) {
	if len(t.unread) == 0 && t.err == nil {
		t.unread, t.err, _ = t.readNext()
	}
	if count := copy(output, t.unread); count > 0 {
		t.unread = t.unread[count:]
		return count, nil
	}
	err := t.err
	if errors.Is(err, csv.ErrPaused) {
		t.err = nil
	} else if err != nil && t.input.SourceName == "" && errors.Is(err, context.Cause(t.interruptCtx)) {
		t.isTruncated, err = true, io.EOF
	}
	return 0, err
}
