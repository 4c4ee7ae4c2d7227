package upload

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	// minDistinctEventCount is the number of distinct events that two files must share to be taken for one. A rotated
	// log can repeat a banner or a heartbeat of its predecessor, but hardly that many different lines.
	minDistinctEventCount = 32
	// minSharedSampleDivisor lowers that number, for a file that kept its inode, to this fraction of the earlier samples.
	minSharedSampleDivisor = 4

	maxChunkSampleCount = 2 * minDistinctEventCount
	// sampleLength is in hexadecimal digits.
	sampleLength = 12
)

func hashEvent(event []byte) uint64 { return xxh3.Hash(event) >> (64 - 4*sampleLength) }

// encodeSamples returns the smallest distinct hashes of the events of c. The choice depends only on the hashes, so the lines that
// a log repeats in every chunk add few samples in all.
func encodeSamples(c *chunk) string {
	hashes := make([]uint64, 0, len(c.events))
	for next := range c.iterateEvents() {
		hashes = append(hashes, hashEvent(next.data))
	}
	slices.Sort(hashes)
	hashes = slices.Compact(hashes)
	var encoded strings.Builder
	for _, hash := range hashes[:min(len(hashes), maxChunkSampleCount)] {
		fmt.Fprintf(&encoded, "%0*x", sampleLength, hash)
	}
	return encoded.String()
}

// comparison reads a file, separately from its upload, and compares it with the chunks of earlier runs.
type comparison struct {
	events splitter
	// line is that of the last event that was read.
	line int
	// isSampleFound has a key for each sample of the earlier chunks.
	isSampleFound    map[uint64]bool
	foundSampleCount int
	// matchedEvents holds up to minDistinctEventCount hashes of events in the chunks that are unchanged.
	matchedEvents map[uint64]bool
	// differenceLine is the first line of the first chunk that has changed.
	differenceLine int
}

// isContinuation reports whether the source has exactly the recorded events, or continues them. The last one may have been
// an unterminated line. If not, the source is a new file. It returns an error for a source that is neither: to store such a
// file would repeat events, and to skip any part of it could lose some.
func (r *run) isContinuation(recorded []chunkRecord, isSameInode bool) (bool, error) {
	file, isFile := r.source.Reader.(io.ReaderAt)
	if !isFile || r.source.Path == "" || len(recorded) == 0 {
		return isSameInode, nil
	}
	text, release, err := decodeInput(io.NewSectionReader(file, 0, math.MaxInt64), r.config.Charset)
	if err != nil {
		return false, err
	}
	defer release()
	events, err := newSplitter(text, r.format, r.config.Format == FormatAuto, r.config.TimeSettings.FieldName)
	if err != nil {
		return false, err
	}
	c := comparison{events: events, line: 1, isSampleFound: decodeSamples(recorded), matchedEvents: map[uint64]bool{}}
	changedChunks, err := c.matchChunks(recorded)
	isSameFile := isSameInode || len(c.matchedEvents) == minDistinctEventCount
	switch {
	case err == nil && isSameFile && (len(changedChunks) == 0 || len(changedChunks) == 1 && changedChunks[0].eventCount == 1):
		return true, nil
	case len(changedChunks) == 0:
		_, _, err := c.readEvent()
		return errors.Is(err, io.EOF), nil
	}
	minSampleCount := minDistinctEventCount
	if isSameInode {
		minSampleCount = min(minSampleCount, len(c.isSampleFound)/minSharedSampleDivisor+1)
	}
	for c.foundSampleCount < minSampleCount && len(c.matchedEvents) < minDistinctEventCount {
		if errors.Is(err, io.EOF) {
			return false, nil
		}
		if err != nil {
			return false, err // The rest of the file may have earlier events, so the checkpoint must stay.
		}
		_, _, err = c.readEvent()
	}
	return false, fmt.Errorf("the file was edited: it differs from what an earlier run sent, at or after line %d, but still has events of that run. "+
		"Nothing was sent. Undo the edit and append new events, or use --again to store the whole file again", c.differenceLine)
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

// matchChunks returns the records from the first one that the file does not have.
func (c *comparison) matchChunks(recorded []chunkRecord) ([]chunkRecord, error) {
	var digest string
	var body []byte
	var hashes []uint64
	for index, record := range recorded {
		body, hashes, c.differenceLine = body[:0], hashes[:0], c.line
		for range record.eventCount {
			event, hash, err := c.readEvent()
			if err != nil {
				return recorded[index:], err
			}
			body, hashes = append(append(body, event...), '\n'), append(hashes, hash)
		}
		if digest = computeDigest(digest, body); digest != record.digest {
			return recorded[index:], nil
		}
		for ; len(hashes) > 0 && len(c.matchedEvents) < minDistinctEventCount; hashes = hashes[1:] {
			c.matchedEvents[hashes[0]] = true
		}
	}
	return nil, nil
}

func (c *comparison) readEvent() (data []byte, hash uint64, err error) {
	next, err := c.events.readEvent()
	if err != nil {
		return nil, 0, err
	}
	hash, c.line = hashEvent(next.data), next.line
	if isFound, isSample := c.isSampleFound[hash]; isSample && !isFound {
		c.isSampleFound[hash] = true
		c.foundSampleCount++
	}
	return next.data, hash, nil
}
