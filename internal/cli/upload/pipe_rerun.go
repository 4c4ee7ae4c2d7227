package upload

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

var errIncompleteRerun = errors.New("the input repeats an interrupted run but ends earlier, as if its producer had failed. " +
	"Run the command again with the whole input, or use --again to store all of this one again")

// isInRecordedChunk reports whether an earlier run recorded a chunk at the index of the pending one.
func (r *run) isInRecordedChunk() bool {
	return r.checkpoint != nil && r.checkpoint.getEventCount(r.chunkIndex) > 0
}

func (r *run) rejectAlternatives(isRejected func(*checkpoint) bool) {
	r.alternatives = slices.DeleteFunc(r.alternatives, func(alternative *checkpoint) bool {
		if !isRejected(alternative) {
			return false
		}
		_ = alternative.close(false) // A lost acknowledgement only repeats a request with its key.
		return true
	})
}

// chunkMatch is how the pending chunk compares with a recorded one. A greater value is a better match.
type chunkMatch int

const (
	chunkMatchNone chunkMatch = iota
	chunkMatchPrefix
	chunkMatchComplete
)

// matchPendingChunk compares the pending chunk, whose last event has eventHash, with the chunk at its index in recorded.
func (r *run) matchPendingChunk(recorded *checkpoint, eventHash string) chunkMatch {
	switch count, recordedCount := len(r.pending.events), recorded.getEventCount(r.chunkIndex); {
	case count > recordedCount, !recorded.chunks[r.chunkIndex].allowsEventHash(count-1, eventHash):
	case count < recordedCount:
		return chunkMatchPrefix
	case computeDigest(r.digest, r.pending.body) == recorded.chunks[r.chunkIndex].digest:
		return chunkMatchComplete
	}
	return chunkMatchNone
}

// selectPipeCheckpoint sets r.checkpoint to the best match of the pending chunk, which ends with last. If none matches, it forks.
func (r *run) selectPipeCheckpoint(last event) error {
	if !r.isInRecordedChunk() && len(r.alternatives) == 0 {
		return nil
	}
	eventHash := formatEventHash(last.data)
	bestMatch := r.matchPendingChunk(r.checkpoint, eventHash)
	for index, alternative := range r.alternatives {
		if match := r.matchPendingChunk(alternative, eventHash); match > bestMatch {
			r.senders.Wait() // They write to r.checkpoint.
			bestMatch, r.checkpoint, r.alternatives[index] = match, alternative, r.checkpoint
		}
	}
	r.rejectAlternatives(func(c *checkpoint) bool {
		return bestMatch == chunkMatchNone || r.matchPendingChunk(c, eventHash) < bestMatch
	})
	if bestMatch != chunkMatchNone || !r.isInRecordedChunk() {
		return nil
	}
	r.flushTimer.Reset(r.flushDelay) // It may have expired while the events were held.
	return r.forkPipeCheckpoint(r.pending.events[0].line)
}

// completesRecordedChunk reports whether the held events, followed by last, end a chunk of an interrupted pipe.
func (r *run) completesRecordedChunk(last event) bool {
	isComplete := func(recorded *checkpoint, index int, previousDigest string, body []byte) bool {
		return recorded.getEventCount(index) > 0 && recorded.chunks[index].digest == computeDigest(previousDigest, slices.Concat(body, last.data, []byte("\n")))
	}
	if m := r.matcher; m != nil {
		return slices.ContainsFunc(m.candidates, func(c *pipeCandidate) bool {
			return isComplete(c.checkpoint, c.chunkIndex, c.digest, m.start.body[c.matchedBytes:])
		})
	}
	return r.checkpoint != nil && slices.ContainsFunc(append([]*checkpoint{r.checkpoint}, r.alternatives...), func(c *checkpoint) bool {
		return isComplete(c, r.chunkIndex, r.digest, r.pending.body)
	})
}

// checkIncompleteRerun returns an error if a pipe ends before the interrupted pipe that it repeats. Its held events must then not
// be sent: they are part of a recorded chunk, and would get another idempotency key. readErr ended the input. It is nil if the
// input ends with an unterminated event, which is not held yet.
func (r *run) checkIncompleteRerun(readErr error) error {
	isRerun, isTimed, heldCount := r.isInRecordedChunk(), r.isTimedRerun, len(r.pending.events)
	if m := r.matcher; m != nil {
		isTimed, heldCount = m.hasTimestamp, len(m.events)
		equalsShorterPipe := errors.Is(readErr, io.EOF) && m.matched != nil && m.matched.matchedCount == heldCount
		isRerun = len(m.candidates) > 0 && !equalsShorterPipe && (r.config.Resume || !m.isWeakMatch(heldCount))
	}
	if !isRerun {
		return nil
	}
	if readErr == nil {
		readErr, heldCount = io.EOF, heldCount+1
	}
	switch {
	case !errors.Is(readErr, io.EOF):
	case isTimed || r.config.Resume:
		readErr = errIncompleteRerun
	case retry.Sleep(r.interruptCtx, drainTimeout): // On a busy host, a signal can take longer than signalDelay.
		return nil
	default:
		readErr = context.Cause(r.interruptCtx)
	}
	if r.matcher != nil {
		r.releaseMatcher()
	}
	if heldCount > 0 {
		r.warn(unsentEventsNotice, heldCount)
	}
	return readErr
}
