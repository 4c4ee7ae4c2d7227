package upload

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	// eventHashLength is in hexadecimal digits. A collision only delays the detection of a difference, because digests decide.
	eventHashLength = 4
	// leadingHashCount is how many events have a hash in each chunk after a pipe's first maxChunkEvents or chunkBytes.
	leadingHashCount = 16
	// maxCandidateCount is how many interrupted pipes with the same first event a pipe is compared with.
	maxCandidateCount = 16
	// maxUnverifiedTickCount is how many times flushDelay events wait for the end of a chunk that has no event hashes.
	maxUnverifiedTickCount = 5
)

// pipeReader reads from an input that can block without limit, such as the output of tail -f.
type pipeReader struct {
	// ctx ends the reading. After interruptCtx has ended, the end of the input is an interruption too.
	ctx, interruptCtx context.Context
	input             io.Reader
	// flush is called, on the goroutine that calls Read, when flushTimer fires.
	flush      func() error
	flushTimer *time.Timer
	// buffer is private because an abandoned read may still write to it.
	buffer []byte
}

func (r *pipeReader) Read(output []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, interruptionError{context.Cause(r.ctx)}
	}
	var count int
	done := make(chan error, 1)
	go func() {
		var err error
		count, err = r.input.Read(r.buffer[:min(len(output), len(r.buffer))])
		done <- err
	}()
	for {
		select {
		case err := <-done:
			if errors.Is(err, io.EOF) {
				// Ctrl-C ends the producer too, and its end of input can arrive before this process sees the signal.
				if time.Sleep(signalDelay); r.interruptCtx.Err() != nil {
					err = interruptionError{context.Cause(r.interruptCtx)}
				}
			}
			return copy(output, r.buffer[:count]), err
		case <-r.flushTimer.C:
			if err := r.flush(); err != nil {
				return 0, err
			}
		case <-r.ctx.Done():
			return 0, interruptionError{context.Cause(r.ctx)}
		}
	}
}

func formatEventHash(data []byte) string {
	return fmt.Sprintf("%0*x", eventHashLength, hashEvent(data)>>(4*(sampleLength-eventHashLength)))
}

func encodeEventHashes(c *chunk, maxCount int) string {
	var encoded strings.Builder
	for next := range c.iterateEvents() {
		if encoded.Len() == maxCount*eventHashLength {
			break
		}
		encoded.WriteString(formatEventHash(next.data))
	}
	return encoded.String()
}

// allowsEventHash reports whether the event at index in the chunk has eventHash, or no recorded hash.
func (c chunkRecord) allowsEventHash(index int, eventHash string) bool {
	offset := index * eventHashLength
	return offset >= len(c.samples) || strings.HasPrefix(c.samples[offset:], eventHash)
}

// pipeCandidate is the checkpoint of an interrupted pipe, with the position up to which the current pipe equals it.
type pipeCandidate struct {
	*checkpoint
	// chunkIndex is the chunk that is being compared. It follows matchedCount events, which have matchedBytes and digest.
	chunkIndex, matchedCount, matchedBytes int
	digest                                 string
}

// matchLastEvent reports whether start, which has just grown by an event with eventHash, can still be the recorded pipe.
func (c *pipeCandidate) matchLastEvent(start *chunk, eventHash string) bool {
	record, count := c.chunks[c.chunkIndex], len(start.events)-c.matchedCount
	if !record.allowsEventHash(count-1, eventHash) {
		return false
	}
	if count < record.eventCount {
		return true
	}
	c.digest = computeDigest(c.digest, start.body[c.matchedBytes:])
	c.chunkIndex, c.matchedCount, c.matchedBytes = c.chunkIndex+1, len(start.events), len(start.body)
	return c.digest == record.digest
}

// pipeMatcher holds the first events of a pipe until it is known which interrupted pipe, if any, it repeats.
//
// Invariant: a pipe repeats another only if it starts with all of that one's events, or with a full chunk of them.
type pipeMatcher struct {
	// events and start hold the same events.
	events       []event
	start        chunk
	hasTimestamp bool
	tickCount    int
	// candidates equal the events and have more. matched is the longest one that the events start with, or nil.
	candidates []*pipeCandidate
	matched    *pipeCandidate
	// sharedCount is the largest number of leading events that may equal those of a rejected candidate.
	sharedCount int
}

// isWeakMatch reports whether the first count events could be the banner of a restarted program.
func (m *pipeMatcher) isWeakMatch(count int) bool {
	return !m.hasTimestamp && count < minDistinctEventCount
}

func (m *pipeMatcher) rejectCandidates(isRejected func(*pipeCandidate) bool) {
	m.candidates = slices.DeleteFunc(m.candidates, func(candidate *pipeCandidate) bool {
		if !isRejected(candidate) {
			return false
		}
		_ = candidate.close(false) // Nothing was written.
		return true
	})
}

// startMatching locks the checkpoints of the interrupted pipes that began with firstEvent. That of a running pipe is locked already.
func (r *run) startMatching(firstEvent event) {
	r.matcher, r.pipeGroup = &pipeMatcher{}, r.getGroupName(r.identity.UID, "", computeDigest("", firstEvent.getSourceText()))
	for _, entry := range r.listCheckpoints(r.pipeGroup, computeDigest("", firstEvent.data)) {
		if len(r.matcher.candidates) == maxCandidateCount {
			break
		}
		loaded, err := openCheckpoint(entry.path, rand.Text(), r.config.Again)
		switch {
		case errors.Is(err, errCheckpointLocked):
		case err != nil:
			r.warn("the checkpoint of an interrupted run cannot be used, so its events may be stored again: %v", err)
		case len(loaded.chunks) == 0:
			_ = loaded.close(true) // An empty checkpoint that stays has no effect.
		default:
			_ = os.Chtimes(entry.path, time.Time{}, entry.modificationTime) // A comparison does not renew it.
			r.matcher.candidates = append(r.matcher.candidates, &pipeCandidate{checkpoint: loaded})
		}
	}
}

func (r *run) matchEvent(next event) error {
	if r.matcher == nil {
		r.startMatching(next)
		r.flushTimer.Reset(r.flushDelay)
	}
	m, eventHash := r.matcher, formatEventHash(next.data)
	next.data = bytes.Clone(next.data)
	m.events = append(m.events, next)
	m.start.addEvent(next)
	m.rejectCandidates(func(candidate *pipeCandidate) bool { return !candidate.matchLastEvent(&m.start, eventHash) })
	if len(m.candidates) > 0 {
		m.sharedCount = len(m.events)
		m.hasTimestamp = m.hasTimestamp || len(m.events) <= maxTimeCheckCount && r.requests.hasTimestamp(next)
	}
	if index := slices.IndexFunc(m.candidates, func(c *pipeCandidate) bool { return c.chunkIndex == len(c.chunks) || m.start.isFull() }); index >= 0 {
		if m.matched != nil {
			_ = m.matched.close(false) // Nothing was written.
		}
		m.matched = m.candidates[index]
		m.candidates = slices.Delete(m.candidates, index, index+1)
		m.rejectCandidates(func(c *pipeCandidate) bool { return c.chunkIndex == len(c.chunks) })
	}
	if m.start.isFull() || len(m.candidates) == 0 && (m.matched == nil || !m.isWeakMatch(m.matched.matchedCount)) {
		return r.finishMatching(false)
	}
	return nil
}

// matchOnTimer keeps holding only events that equal those of a candidate.
func (r *run) matchOnTimer() error {
	m := r.matcher
	m.tickCount++
	m.rejectCandidates(func(c *pipeCandidate) bool {
		return m.tickCount >= maxUnverifiedTickCount && c.chunks[c.chunkIndex].samples == "" && c.matchedCount < len(m.events)
	})
	if len(m.candidates) == 0 {
		return r.finishMatching(true)
	}
	r.warnOnce(m.events[0].line, heldEventsNotice)
	r.flushTimer.Reset(r.flushDelay)
	return nil
}

const (
	heldEventsNotice   = "the input has so far repeated an interrupted run, so events from here on wait until it differs or ends; --again sends them at once"
	unsentEventsNotice = "the last events that were read (%d) are not sent, because the input had so far repeated an interrupted run"
)

// releaseMatcher moves the checkpoints that the pipe repeats from the matcher to r, and closes the others.
func (r *run) releaseMatcher() {
	m := r.matcher
	r.matcher, r.isTimedRerun, r.mayBeNewPipe = nil, m.hasTimestamp, !m.hasTimestamp && !m.start.isFull()
	m.rejectCandidates(func(*pipeCandidate) bool { return !m.start.isFull() })
	for _, candidate := range m.candidates {
		r.alternatives = append(r.alternatives, candidate.checkpoint)
	}
	if m.matched != nil {
		r.checkpoint = m.matched.checkpoint
	}
}

// finishMatching selects the checkpoint, and passes the held events on. isLive means that the pipe did not end by itself within
// flushDelay. Its producer then probably cannot repeat what is skipped, so a weak match is stored.
func (r *run) finishMatching(isLive bool) error {
	m := r.matcher
	r.releaseMatcher()
	switch {
	case m.matched == nil:
		if m.sharedCount > 0 {
			r.warn("the input is stored whole as a new one, although its start (events: %d) may equal that of an interrupted run", m.sharedCount)
		}
		r.createPipeCheckpoint()
	case r.config.Resume || m.hasTimestamp:
	case isLive && m.isWeakMatch(m.matched.matchedCount):
		r.warn(ambiguousStoreNotice, m.matched.matchedCount)
		_ = r.checkpoint.resetRecords() // The next write returns the error.
	case len(m.matched.isStored) > 0:
		r.warn(ambiguousSkipNotice, m.matched.matchedCount)
	}
	for _, held := range m.events {
		if err := r.addEvent(held); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) createPipeCheckpoint() {
	runID := rand.Text()
	var err error
	if r.checkpoint, err = openCheckpoint(r.getCheckpointPath(r.pipeGroup, runID), runID, true); err != nil {
		r.warnOfCheckpointError(err)
		r.checkpoint = &checkpoint{runID: runID}
	}
}

// forkPipeCheckpoint leaves the checkpoint to the interrupted pipe, from which this one has turned out to differ at line.
func (r *run) forkPipeCheckpoint(line int) error {
	r.warn("the input differs from the interrupted run that it began like, or ends earlier. Events before line %d are skipped, and the others are stored, perhaps again", line)
	return r.copyPipeCheckpoint()
}

// copyPipeCheckpoint replaces r.checkpoint with a new one that has its chunks before r.chunkIndex.
func (r *run) copyPipeCheckpoint() error {
	if r.senders.Wait(); r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	original := r.checkpoint
	r.createPipeCheckpoint()
	r.checkpoint.copyStoredChunks(original.chunks[:r.chunkIndex])
	return original.close(false)
}
