package upload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"
)

const (
	// minDistinctEventCount is the number of distinct events that two files must share to be taken for one. A rotated
	// log can repeat a banner or a heartbeat of its predecessor, but hardly that many different lines.
	minDistinctEventCount = 32
	// minSharedSampleDivisor lowers that number to this fraction of the earlier samples, if the file kept its inode or the events have times.
	minSharedSampleDivisor = 4
	// maxTimeCheckCount is how many of an input's first events are searched for a timestamp.
	maxTimeCheckCount = 1000

	maxChunkSampleCount = 2 * minDistinctEventCount
	// sampleLength is in hexadecimal digits.
	sampleLength = 12
)

func hashEvent(event []byte) uint64 { return xxh3.Hash(event) >> (64 - 4*sampleLength) }

// otlpRecordPaths select the log records and spans of a request.
var otlpRecordPaths = []string{
	"resourceLogs.#.scopeLogs.#.logRecords", "resource_logs.#.scope_logs.#.log_records", "resourceSpans.#.scopeSpans.#.spans", "resource_spans.#.scope_spans.#.spans",
}

// appendSampleHashes appends the hash of data and, if that is an OTLP request, of each of its records.
func appendSampleHashes(hashes []uint64, data []byte, format Format) []uint64 {
	if format == FormatOTLP {
		for _, path := range otlpRecordPaths {
			for _, record := range gjson.GetBytes(data, path+`|@flatten:{"deep":true}`).ForEach {
				hashes = append(hashes, hashEvent([]byte(record.Raw)))
			}
		}
	}
	return append(hashes, hashEvent(data))
}

// encodeSamples returns the smallest distinct hashes of the events of c. The choice depends only on the hashes, so the lines that
// a log repeats in every chunk add few samples in all.
func encodeSamples(c *chunk, format Format) string {
	hashes := make([]uint64, 0, len(c.events))
	for next := range c.iterateEvents() {
		hashes = appendSampleHashes(hashes, next.data, format)
	}
	slices.Sort(hashes)
	hashes = slices.Compact(hashes)
	var encoded strings.Builder
	for _, hash := range hashes[:min(len(hashes), maxChunkSampleCount)] {
		fmt.Fprintf(&encoded, "%0*x", sampleLength, hash)
	}
	return encoded.String()
}

// encodeTimedSample returns the hash of the first event of c that has a timestamp, if it is among the file's first maxTimeCheckCount.
// isEdited takes a file with such an event for a new one unless a sample with a timestamp remains.
func (r *run) encodeTimedSample(c *chunk) string {
	eventCount := r.cutEventCount
	for next := range c.iterateEvents() {
		if eventCount++; eventCount > maxTimeCheckCount {
			break
		} else if r.requests.hasTimestamp(next) {
			return fmt.Sprintf("%0*x", sampleLength, hashEvent(next.data))
		}
	}
	return ""
}

// errNoEvents is the result of isContinuation for a file that has no events yet.
var errNoEvents = errors.New("the file has no events")

// comparison reads a file, separately from its upload, and compares it with the chunks of earlier runs.
type comparison struct {
	syntax   syntax
	events   splitter
	requests requestBuilder
	// line is that of the last event that was read, and readCount is the number of events up to it.
	line, readCount int
	// hasTimestamps reports that one of the first events has a timestamp, and hasMatchedTimestamp that one in the unchanged chunks has.
	hasTimestamps, hasMatchedTimestamp bool
	// isSampleFound has a key for each sample of the earlier chunks. timedSampleCount counts the found ones that have a timestamp.
	isSampleFound                      map[uint64]bool
	foundSampleCount, timedSampleCount int
	// matchedEvents holds up to minDistinctEventCount hashes of the matchedCount events in the chunks that are unchanged.
	matchedEvents map[uint64]bool
	matchedCount  int
	// isPrefix reports that each complete event that was read has the hash recorded for its index. remainingHashes has those of the next events.
	isPrefix        bool
	remainingHashes string
	// endsAfterPrefix reports that such events, one of them a sample with a timestamp, are all that precedes a provisional event.
	endsAfterPrefix bool
	// differenceLine is the first line of the first chunk that has changed.
	differenceLine int
	// hasAllChunks reports that the file starts with the recorded events, and hasMoreEvents that it does not end with them.
	hasAllChunks, hasMoreEvents bool
	// completedLine, unless it is 0, is the line whose start was the last recorded event.
	completedLine int
	// incompleteLine, unless it is 0, is that of the first event, which the end of the file may have cut short. readBytes counts the file's bytes.
	incompleteLine int
	readBytes      atomic.Int64
	// isUnclosed is the event.isUnclosed of the first event.
	isUnclosed bool
}

// isContinuation reports whether the source continues the chunks of recorded, and then sets r.syntax. Otherwise the source is a new
// file. It returns an error for a source that is neither: to store it would repeat events, and to skip any part of it could lose some.
func (r *run) isContinuation(recorded *checkpoint) (bool, error) {
	c, err := r.compareFile(recorded, syntax{})
	if recorded.syntax != (syntax{}) && c.syntax != recorded.syntax && !c.hasAllChunks {
		// Digests and samples depend on the syntax.
		earlier, earlierErr := r.compareFile(recorded, recorded.syntax)
		if earlier.hasAllChunks && r.config.Format != FormatAuto && r.config.Format != earlier.syntax.format {
			return false, fmt.Errorf("an earlier run stored this file as %s. Nothing was sent. Use the --format of that run to store only new events, "+
				"or --again to store the whole file again", earlier.syntax.format)
		}
		if earlier.hasAllChunks || earlier.foundSampleCount > c.foundSampleCount {
			c, err = earlier, earlierErr
		}
	}
	if err != nil {
		return false, err // The rest of the file may have earlier events, so the checkpoint must stay.
	}
	if c.readCount == 0 {
		return false, errNoEvents
	}
	if !c.hasAllChunks && c.incompleteLine > 0 && r.isBeingWrittenAfter(c.readBytes.Load()) {
		// The complete file may have the recorded events, and a new file would have none to send yet.
		return false, fmt.Errorf("line %d: %w", c.incompleteLine, errIncompleteLine)
	}
	before, now := recorded.version, r.source.Version
	isSameInode := now.Inode != 0 && (before.Inode == 0 || before.Inode == now.Inode && (before.BirthTime == 0 || before.BirthTime == now.BirthTime))
	if !c.hasAllChunks {
		if c.isEdited(isSameInode) {
			return false, fmt.Errorf("the file was edited: it differs from what an earlier run sent, at or after line %d, but still has events of that run. "+
				"Nothing was sent. Undo the edit and append new events, or use --again to store the whole file again", c.differenceLine)
		}
		if c.isUnclosed && !r.config.AssumeComplete { // The complete file may have the recorded events.
			return false, fmt.Errorf("line %d: %w", c.incompleteLine, errUnclosedValue)
		}
		if c.foundSampleCount > 0 {
			r.warn("the file is stored whole as a new file, although some of its events equal those of the earlier file at this path")
		}
		return false, nil
	}
	hasSameSize := before.Size != 0 && before.Size == now.Size
	switch {
	case r.config.Resume, c.hasMatchedTimestamp, c.matchedCount == 0, hasSameSize && before.ModificationTime == now.ModificationTime:
	case !c.hasMoreEvents && hasSameSize && c.matchedCount < minDistinctEventCount:
		return false, errors.New("cannot tell a copy from new events: the file was written again with the events of an earlier run, which have no timestamps. " +
			"Nothing was sent. Use --again if they are new, or --resume if they are not")
	case c.hasMoreEvents && !isSameInode && len(c.matchedEvents) < minDistinctEventCount:
		r.warn(ambiguousStoreNotice, c.matchedCount)
		return false, nil
	case now.Size != before.Size || now.ModificationTime != before.ModificationTime || !isSameInode:
		r.warn(ambiguousSkipNotice, c.matchedCount)
	}
	if c.completedLine > 0 {
		r.warn("line %d is stored whole, beside the part of it that ended the file in an earlier run", c.completedLine)
	}
	r.syntax = c.syntax
	return true, nil
}

// The notices for an input whose first events have no timestamps, and equal all events of an earlier run.
const (
	ambiguityNotice      = "cannot tell a rerun from new input: the start (events: %d) has no timestamps and equals what an earlier run sent. "
	ambiguousSkipNotice  = ambiguityNotice + "It is skipped; --again stores it"
	ambiguousStoreNotice = ambiguityNotice + "It is stored again; --resume skips it"
)

// isEdited reports whether a file that lacks some of the recorded chunks still is the recorded file. A rotated log repeats the
// banners and stack traces of its predecessor, but not the events with timestamps.
func (c *comparison) isEdited(isSameInode bool) bool {
	quarter := len(c.isSampleFound) / minSharedSampleDivisor
	minSampleCount := min(minDistinctEventCount, quarter+1)
	switch {
	case c.timedSampleCount >= minSampleCount, c.matchedCount >= maxChunkEvents && len(c.matchedEvents) == minDistinctEventCount:
		return true
	case c.isPrefix && c.timedSampleCount > 0, c.endsAfterPrefix: // It may be in the middle of a rewrite, and has no new event that a refusal would withhold.
		return true
	case c.hasTimestamps && c.timedSampleCount == 0 && !c.hasMatchedTimestamp:
		return false
	case isSameInode:
		return c.foundSampleCount >= minSampleCount
	}
	return c.foundSampleCount >= minDistinctEventCount && (c.timedSampleCount > 0 || c.foundSampleCount >= len(c.isSampleFound)-quarter)
}

// compareFile reads the source with used or, if that is zero, with the syntax that the options select.
func (r *run) compareFile(recorded *checkpoint, used syntax) (*comparison, error) {
	c := &comparison{line: 1, isSampleFound: decodeSamples(recorded.chunks), matchedEvents: map[uint64]bool{}, isPrefix: true, remainingHashes: recorded.joinEventHashes()}
	input, err := r.source.reopen()
	if err != nil {
		return c, err
	}
	defer input.Close()
	var release func()
	c.events, c.syntax, release, err = r.openSplitter(contextReader{r.interruptCtx, countingReader{input, &c.readBytes}}, used)
	if err != nil {
		return c, err
	}
	defer release()
	c.requests = r.newRequestBuilder(c.syntax.format)
	if c.hasAllChunks, err = c.matchChunks(recorded.chunks); c.hasAllChunks {
		_, _, err = c.readEvent() // The upload meets any other error, and reports it.
		c.hasMoreEvents = c.completedLine > 0 || !errors.Is(err, io.EOF)
		return c, context.Cause(r.interruptCtx)
	}
	for err == nil && c.timedSampleCount < minDistinctEventCount {
		_, _, err = c.readEvent()
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return c, err
}

func decodeSamples(recorded []chunkRecord) map[uint64]bool {
	samples := map[uint64]bool{}
	for _, record := range recorded {
		for digits := range slices.Chunk([]byte(record.samples), sampleLength) {
			if hash, err := strconv.ParseUint(string(digits), 16, 64); err == nil {
				samples[hash] = false
			}
		}
	}
	return samples
}

// matchChunks reports whether the file starts with the recorded events. The last one may have been an unterminated line.
func (c *comparison) matchChunks(recorded []chunkRecord) (bool, error) {
	var digest string
	var body []byte
	var hashes []uint64
	for index, record := range recorded {
		body, hashes, c.differenceLine = body[:0], hashes[:0], c.line
		var last event
		for range record.eventCount {
			next, hash, err := c.readEvent()
			if err != nil {
				return false, err
			}
			body, hashes, last = append(append(body, next.data...), '\n'), append(hashes, hash), next
		}
		if computeDigest(digest, body) != record.digest || c.syntax.format == FormatOTLP && record.eventCount > 1 {
			// The event of an incomplete CSV row is no prefix of the complete row's.
			if index == len(recorded)-1 && record.eventCount == 1 && (c.syntax.format == FormatCSV && index > 0 || c.hasPrefixDigest(last, digest, record.digest)) {
				c.completedLine = last.line
			}
			return c.completedLine > 0, nil
		}
		digest, c.matchedCount, c.hasMatchedTimestamp = record.digest, c.readCount, c.hasTimestamps
		for ; len(hashes) > 0 && len(c.matchedEvents) < minDistinctEventCount; hashes = hashes[1:] {
			c.matchedEvents[hashes[0]] = true
		}
	}
	return true, nil
}

// hasPrefixDigest reports whether a chunk with only some prefix of the text of whole, after previousDigest, has expectedDigest.
func (c *comparison) hasPrefixDigest(whole event, previousDigest, expectedDigest string) bool {
	text, suffix := whole.getSourceText(), "\n"
	if c.syntax.format == FormatMixed {
		text, suffix = wrapText(text), `"}`+"\n"
	}
	expected, _ := hex.DecodeString(expectedDigest)
	prefixHash := sha256.New()
	prefixHash.Write([]byte(previousDigest))
	isMatch := func(suffix string) bool {
		clone, _ := prefixHash.(hash.Cloner).Clone() // SHA-256 supports it.
		_, _ = io.WriteString(clone, suffix)
		return len(expected) > 0 && bytes.HasPrefix(clone.Sum(nil), expected)
	}
	for index, character := range text {
		// wrapText replaces each byte of a character that the end of the file has cut.
		for count := 1; count < utf8.UTFMax && c.syntax.format == FormatMixed && character >= utf8.RuneSelf; count++ {
			if isMatch(strings.Repeat(`\ufffd`, count) + suffix) {
				return true
			}
		}
		if prefixHash.Write(text[index : index+1]); isMatch(suffix) {
			return true
		}
	}
	return false
}

func (c *comparison) readEvent() (next event, eventHash uint64, err error) {
	if next, err = c.events.readEvent(); err != nil {
		return event{}, 0, err
	}
	eventHash, c.line = hashEvent(next.data), next.line
	if c.readCount == 0 && (next.isUnterminated || next.isProvisional) {
		c.incompleteLine, c.isUnclosed = next.line, next.isUnclosed
	}
	if next.isProvisional && c.isPrefix && c.timedSampleCount > 0 {
		c.endsAfterPrefix = true
	}
	if c.isPrefix && !next.isUnterminated {
		c.remainingHashes, c.isPrefix = strings.CutPrefix(c.remainingHashes, formatEventHash(next.data))
	}
	if c.readCount++; !c.hasTimestamps && c.readCount <= maxTimeCheckCount {
		c.hasTimestamps = c.requests.hasTimestamp(next)
	}
	foundBefore := c.foundSampleCount
	for _, sample := range appendSampleHashes(make([]uint64, 0, 1), next.data, c.syntax.format) {
		if isFound, isSample := c.isSampleFound[sample]; isSample && !isFound {
			c.isSampleFound[sample] = true
			c.foundSampleCount++
		}
	}
	if c.foundSampleCount > foundBefore && c.timedSampleCount < minDistinctEventCount && c.requests.hasTimestamp(next) {
		c.timedSampleCount += c.foundSampleCount - foundBefore
	}
	return next, eventHash, nil
}
