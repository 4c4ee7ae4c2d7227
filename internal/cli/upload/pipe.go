package upload

import (
	"context"
	"errors"
	"io"
	"time"
)

const (
	// flushDelay is how long an event from a pipe waits for its chunk to fill, and an entry for its further lines.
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
			if r.entries.HasOpenEntry() {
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
			r.entryWaitTime = 0
		case <-r.drainCtx.Done():
			return 0, context.Cause(r.drainCtx)
		}
	}
}
