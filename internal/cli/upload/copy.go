package upload

import (
	"errors"
	"io"
	"math"
)

// minDistinctEventCount is the number of distinct events that two files must start with to be taken for one. A rotated
// log can repeat a banner or a heartbeat of its predecessor, but hardly that many different lines.
const minDistinctEventCount = 32

// isCopy reports whether the source, which has replaced the file that recorded came from, has exactly the recorded events,
// or continues them. The last one may have been an unterminated line. It reads the file separately from the upload.
func (r *run) isCopy(recorded []chunkRecord) bool {
	file, isFile := r.source.Reader.(io.ReaderAt)
	if !isFile {
		return false
	}
	text, release, err := decodeInput(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return false
	}
	defer release()
	events := splitter{text: text, format: r.format, next: location{line: 1, column: 1}}
	distinctEvents := map[string]bool{}
	var digest string
	for index, record := range recorded {
		var c chunk
		for range record.eventCount {
			event, start, err := events.readEvent()
			if err != nil {
				return false
			}
			if c.addEvent(event, start); len(distinctEvents) < minDistinctEventCount {
				distinctEvents[computeDigest("", event)] = true
			}
		}
		if digest = computeDigest(digest, c.body); digest != record.digest {
			return index == len(recorded)-1 && record.eventCount == 1 && len(distinctEvents) == minDistinctEventCount
		}
	}
	_, _, err = events.readEvent()
	return errors.Is(err, io.EOF) || len(distinctEvents) == minDistinctEventCount
}
