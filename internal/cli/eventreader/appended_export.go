package eventreader

import (
	"bytes"
	"errors"
)

// An export that is appended to one that was truncated before a value has the syntax of that value.
var errAppendedExport = errors.New("this export is not closed, and its last value may be a part of it or an appended export, so nothing from here on was sent. " +
	"Move an appended export to a file of its own. Otherwise, name the array of events with --records, or use --records . for one event per object")

// isExport reports whether object, which is closed, would be split or be ambiguous outside any other value.
func (s *objectSplitter) isExport(object []byte) bool {
	found, err := parseEnvelope(object, s.recordsPath, s.timeSettings)
	return found != nil || err != nil || s.recordsPath == "" && parseQueryReply(object) != nil
}

// endsWithExport reports whether the last value in an unclosed envelope, which has records, is an export or a record that is an array of objects.
func (s *objectSplitter) endsWithExport(object []byte, records []envelopeRecord) bool {
	object = bytes.TrimSpace(object)
	if len(records) > 0 {
		last := records[len(records)-1]
		if elements, isArray := bytes.CutPrefix(object[last.start:], []byte("[")); isArray && last.end == len(object) {
			return hasPrefix(bytes.TrimSpace(elements), "{")
		}
	}
	last := findTrailingObject(object)
	return last != nil && s.isExport(last)
}

// findTrailingObject returns the nested object that ends unclosed, or nil if it ends otherwise.
func findTrailingObject(unclosed []byte) (last []byte) {
	var scanner objectScanner
	var starts [maxScanDepth + 1]int
	for offset := range unclosed {
		depth := scanner.depth
		if scanner.scanBytes(unclosed[offset : offset+1]); scanner.depth > depth {
			starts[depth] = offset
		} else if scanner.depth < depth && offset == len(unclosed)-1 {
			last = unclosed[starts[scanner.depth]:]
		}
	}
	return last
}

// checkLastElement marks a consumed element of an array if it is an export, and neither a comma nor the closing bracket follows it.
// It waits for further input only after an export, so that other elements on a pipe are not delayed.
func (s *objectSplitter) checkLastElement(element *Event) {
	if hasPrefix(s.unread, ",") || !s.isExport(element.Data) {
		return
	}
	if token := s.findToken(0); token != ',' && token != ']' {
		element.AmbiguityErr, element.IsUnclosed = errAppendedExport, token == 0
	}
}
