package loki

import (
	"bytes"
	"errors"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
)

var errEntryLength = errors.New("an entry must be [timestamp, line] or [timestamp, line, metadata]")

func (d *decoder) readJSONEntry() {
	if d.IsNull(d.Offset) { // Loki skips an entry that is null.
		d.Skip(0)
		return
	}
	var unixNanos int64
	var line []byte
	var hasNext bool
	start, elementCount := d.Offset, 0
	for d.Offset, hasNext = d.ScanOpening(start, '['); hasNext; d.Offset, hasNext = d.ScanSeparator(d.Offset, ']') {
		switch elementCount++; {
		case elementCount == 1:
			unixNanos = d.readJSONTime()
		case elementCount == 2:
			line = d.ReadString()
		case elementCount == 3 && !d.IsNull(d.Offset):
			d.readJSONAttributes(&d.metadata)
		default:
			d.Skip(0)
		}
	}
	if elementCount < 2 || elementCount > 3 {
		d.Offset = d.Fail(start, errEntryLength)
	}
	d.endEntry(unixNanos, line)
}

// readJSONTime also reads a recent time in seconds, milliseconds or microseconds. Loki takes it for nanoseconds, and refuses it as too old.
func (d *decoder) readJSONTime() int64 {
	const minEighteenDigitNumber = 1e17
	start := d.Offset
	unixNanos := d.ReadTime(&d.sink.TimeParser)
	if unixNanos < minEighteenDigitNumber && d.Offset > start {
		if recentNanos, isRecent := d.sink.TimeParser.ParseRecentUnixTime(bytes.Trim(d.Data[start:d.Offset], `"`)); isRecent {
			return recentNanos
		}
	}
	return unixNanos
}

// readJSONAttributes reads labels or metadata. Their values are strings; some
// clients also send other types, which are kept as their JSON text.
func (d *decoder) readJSONAttributes(attributes *protocol.Attributes) {
	var hasNext bool
	for d.Offset, hasNext = d.ScanOpening(d.Offset, '{'); hasNext; d.Offset, hasNext = d.ScanSeparator(d.Offset, '}') {
		if d.Peek(d.Offset) != '"' {
			d.Offset = d.FailExpected(d.Offset, "a quoted key")
		}
		name := d.ReadString()
		if d.Offset = d.SkipSpace(d.ScanColon(d.Offset)); d.IsNull(d.Offset) {
			d.Skip(0)
		} else {
			d.Check(attributes.AddString(d.sink.Builder, name, d.ReadString()))
		}
	}
}
