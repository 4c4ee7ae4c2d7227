package eventtime

import "bytes"

// getFirstWord returns the start of line up to a space, within maxHeaderBytes.
func getFirstWord(line []byte) []byte {
	word, _, _ := bytes.Cut(line[:min(len(line), maxHeaderBytes)], []byte(" "))
	return word
}

// noteGrepMatch takes a line with a timestamp.
func (c *LineClock) noteGrepMatch(parser *Parser, line []byte) {
	switch prefix, _, hasColon := bytes.Cut(getFirstWord(line), []byte(":")); {
	case !hasColon:
		c.linePrefix, c.followsGrepMatch = "", false
	case string(prefix) != c.linePrefix:
		c.linePrefix, c.followsGrepMatch = string(prefix), parser.findTimestamp(line[len(prefix)+1:], new(timeParts))
	}
}

// readGrepContext is ReadLine for a line in which a hyphen joins a name and a timestamp, such as app.log-2027-01-08 16:39:19 up.
// After a match in that file, it is a context line of grep. grep prefixes every line, so after a timed line without a file name it is a
// line about a dated name, and has no timestamp. Otherwise it may be either, so the timestamp is unusable.
func (c *LineClock) readGrepContext(parser *Parser, line []byte) (hasTimestamp bool) {
	word := getFirstWord(line)
	if c.HasTime && !c.followsGrepMatch || IsIndented(line) || bytes.IndexByte(word, '-') < 0 {
		return false
	}
	for offset, character := range word {
		if character != '-' {
			continue
		}
		var parts timeParts
		if rest, isFound := matchTimestamp(bytes.TrimPrefix(line[offset+1:], []byte("[")), &parts); isFound && parts.hasSeconds && !parts.mayBeID &&
			len(rest) > 0 && isSeparator[rest[0]] {
			name := word[:offset]
			withoutLineNumber := bytes.TrimSuffix(bytes.TrimRight(name, "0123456789"), []byte("-"))
			c.UnixNanos, c.HasTime = parser.resolveParts(&parts)
			c.HasTime = c.HasTime && c.followsGrepMatch && (string(name) == c.linePrefix || string(withoutLineNumber) == c.linePrefix)
			return true
		}
	}
	return false
}
