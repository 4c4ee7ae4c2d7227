package eventtime

import (
	"bytes"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

const (
	// A line's timestamp starts within maxHeaderBytes, which fit the bucket owner and name of an S3 access log.
	maxHeaderBytes    = 256
	maxHeaderWords    = 8
	maxTimestampBytes = 96
)

// LineClock dates consecutive lines of text. A line without a timestamp, such as a frame of a stack trace, continues the entry
// before it and gets its time. The zero value has no such entry.
type LineClock struct {
	// UnixNanos is the time of the last line, if HasTime.
	UnixNanos int64
	HasTime   bool
	// IsGuessed marks a time that the line contradicts, or that has another plausible reading.
	IsGuessed bool
	// Unreviewed is that of the last line that had a usable timestamp before its review.
	Unreviewed UnreviewedTime
	// lastHeader starts with the lastHeaderLength first bytes of the last line with a timestamp.
	lastHeader       [128]byte
	lastHeaderLength int
	// isUnconfirmed marks a timestamp after words that no earlier line shows to be a header.
	isUnconfirmed bool
	// followsHeader is set from a line with a timestamp and no indentation to the next such line without a timestamp.
	followsHeader bool
	// linePrefix is the word before a colon that starts the last line with a timestamp. followsGrepMatch reports that the timestamp
	// is after that colon, so that linePrefix may be the file name of a match that grep prints.
	linePrefix       string
	followsGrepMatch bool
}

// findEntryTimestamp is findTimestamp, except in the data that an entry prints on further lines.
func (c *LineClock) findEntryTimestamp(parser *Parser, line []byte, parts *timeParts) bool {
	if IsIndented(line) {
		return (!c.followsHeader || !isDataLine(line)) && parser.findTimestamp(line, parts)
	}
	c.followsHeader = parser.findTimestamp(line, parts) && !isHTTPDateHeader(line)
	return c.followsHeader
}

// IsIndented reports whether line starts with white space. The lines before it then decide whether its timestamp dates it.
func IsIndented(line []byte) bool { return len(line) > 0 && (line[0] == ' ' || line[0] == '\t') }

// isDataLine reports whether an indented line starts as a part of JSON, YAML or SQL does, or is only a timestamp. A padded log header is neither.
func isDataLine(line []byte) bool {
	scanner := timestampScanner{rest: bytes.TrimLeft(line, " \t")}
	if strings.IndexByte(`"'({`, scanner.peekByte(0)) >= 0 {
		return true
	}
	if rest, isTimestamp := matchTimestamp(scanner.rest, new(timeParts)); isTimestamp {
		return len(bytes.Trim(rest, " \t\r,;)]}")) == 0
	}
	name := scanner.scanLetters()
	return len(name) > 0 && strings.IndexByte(":=_", scanner.peekByte(0)) >= 0 && (!isHeaderKeyword(name) || bytes.EqualFold(name, []byte("time")))
}

// isHTTPDateHeader reports whether line belongs to a logged reply, whose date is that of another clock and has no fraction.
func isHTTPDateHeader(line []byte) bool {
	return bytes.HasSuffix(line, []byte(" GMT")) && len(line) <= len("< Date: Mon, 02 Jan 2006 15:04:05 GMT") && bytes.Contains(line, []byte("ate: "))
}

// ReadLine sets the clock to the time of line, and reports whether the line has a timestamp of its own, usable or not.
func (c *LineClock) ReadLine(parser *Parser, line []byte) (hasTimestamp bool) {
	var parts timeParts
	followedHeader := c.followsHeader
	if hasTimestamp = c.findEntryTimestamp(parser, line, &parts); hasTimestamp {
		if c.UnixNanos, c.HasTime = parser.resolveParts(&parts); c.HasTime {
			c.Unreviewed = UnreviewedTime{UnixNanos: c.UnixNanos, HasTime: true}
		}
		c.noteGrepMatch(parser, line)
	} else if c.readGrepContext(parser, line) {
		if c.IsGuessed = false; c.HasTime {
			c.Unreviewed = UnreviewedTime{UnixNanos: c.UnixNanos, HasTime: true}
		}
		return true
	}
	if parser.SkipsReview {
		return hasTimestamp
	}
	return c.reviewLine(parser, line, &parts, hasTimestamp, followedHeader)
}

// ReadObservedLine is ReadLine for a line that a collector read at observedNanos. A timestamp without a zone is unusable if
// observedNanos suggests that it is not in UTC. A key=value pair after the first words of a message is no timestamp of the line.
func (c *LineClock) ReadObservedLine(parser *Parser, line []byte, observedNanos int64) (hasTimestamp bool) {
	var parts timeParts
	if hasTimestamp = c.findEntryTimestamp(parser, line, &parts) && !parts.followsText; hasTimestamp {
		c.UnixNanos, c.HasTime = parser.resolveParts(&parts)
		hasZone := parser.Zone != nil || parts.hasZone()
		if !hasZone && observedNanos > 0 && isZoneOffset(time.Unix(0, observedNanos).Sub(time.Unix(0, c.UnixNanos))) {
			c.HasTime = false
		}
	}
	return hasTimestamp
}

// isZoneOffset reports whether age, from a timestamp that is read as UTC to its observation, may be due to a local zone. East of
// UTC it is negative. West of it, it is 1 to 11 hours plus the delay of the collector.
func isZoneOffset(age time.Duration) bool {
	const maxClockSkew = time.Minute
	return age < -maxClockSkew || age >= time.Hour-maxClockSkew && age < 14*time.Hour
}

var isSeparator = func() (table [256]bool) {
	for _, separator := range []byte(" \t[](){}<>|,;:=\"\x1b") {
		table[separator] = true
	}
	return table
}()

// findTimestamp looks where loggers put the time of a line, so that a date in the message is not taken for it:
//   - in the header, which ends at the first word that is not a level, a number, an identifier with a digit or in brackets;
//   - with a year and not in the future, before a level, or between one more word that may name the source and the message;
//   - in brackets, with a month name or after the address and the user, as in an access log;
//   - with a year, at the start of a column after a tab or a bar;
//   - in the value of a time field, as in logfmt or JSON.
func (p *Parser) findTimestamp(wholeLine []byte, parts *timeParts) bool {
	line, isTimeColumn := skipToTimestamp(wholeLine)
	endOffset := len(line)
	if !bytes.HasPrefix(line, []byte(`{"`)) { // Loggers that sort their keys write "time" last.
		endOffset = min(endOffset, maxHeaderBytes)
	}
	line = line[:min(len(line), endOffset+maxTimestampBytes)]
	isHeader, wasHeaderAtBracket, followsSource, followsText, wordCount := true, false, false, false, 0
	for offset := 0; offset < endOffset; {
		if character := line[offset]; isSeparator[character] || isHeader && isMarker(character) {
			switch character {
			case '\x1b': // A colour code ends with m.
				offset += max(bytes.IndexByte(line[offset:min(len(line), offset+maxHeaderBytes)], 'm'), 0)
			case '[':
				wasHeaderAtBracket = isHeader
			case ']':
				isHeader = wasHeaderAtBracket
			case '|':
				isHeader = isHeader || wordCount == 1 // Docker Compose prefixes the service name.
				followsText = followsText && !isHeader
			}
			offset++
			continue
		}
		isHeader = isHeader && wordCount < maxHeaderWords
		if isColumn := !isHeader && startsColumn(line[:offset], wordCount); isHeader || isColumn || followsSource || line[offset-1] == '[' ||
			wordCount < maxHeaderWords && isDigit(line[offset]) {
			switch rest, isFound := matchTimestamp(line[offset:], parts); {
			case !isFound || !parts.hasSeconds && (wordCount > 0 || !parts.hasYear):
			case parts.mayBeID:
				if unixNanos, ok := p.resolveParts(parts); isTimeColumn || ok && wordCount == 0 && p.isRecent(unixNanos) && endsHeaderColumn(rest) {
					return true
				}
			case isHeader, parts.hasYear && (isColumn || parts.hasMonthName && line[offset-1] == '['):
				return true
			case parts.hasYear && (followsSource && bytes.ContainsFunc(rest, unicode.IsLetter) || startsWithLevel(rest)):
				if unixNanos, ok := p.resolveParts(parts); ok && !p.isFuture(unixNanos) {
					return true
				}
			}
		}
		start := offset
		for offset < len(line) && !isSeparator[line[offset]] {
			offset++
		}
		word := line[start:offset]
		value, isKey := cutAssignment(line[offset:])
		if isKey && p.matchFieldValue(word, value, parts) && !endsWithSQLKeyword(line[:start]) ||
			wordCount == 0 && start <= len("#") && p.matchLeadingField(word, line[offset:], parts) {
			parts.followsText, parts.isKeyValue = followsText, isKey
			return true
		}
		hasLineNumber := offset+1 < len(line) && line[offset] == ':' && isLineNumber(line[offset+1:])
		wasHeader := isHeader && (!isKey || bytes.HasPrefix(value, []byte("==")))
		isHeader = wasHeader && (hasLineNumber || isHeaderWord(word))
		if wasHeader && !isHeader {
			followsText = true
			followsSource = !bytes.HasPrefix(line[offset:], []byte(": ")) && (start == 0 || bytes.ContainsAny(word, ".-/"))
		} else { // Capitalized levels and dashes may follow the source.
			followsSource = followsSource && !isKey && word[0] <= 'Z' && (word[0] == '-' || isHeaderKeyword(word))
		}
		wordCount++
	}
	return matchMonitTimestamp(wholeLine, parts) || matchCEFTimestamp(wholeLine, parts) || p.matchMariaDBTimestamp(wholeLine, parts)
}

// endsWithSQLKeyword reports whether the key after prefix is a column or a variable of a logged statement, as in SET timestamp=.
func endsWithSQLKeyword(prefix []byte) bool {
	prefix = bytes.TrimSuffix(prefix, []byte(" "))
	switch string(prefix[bytes.LastIndexAny(prefix, " \t")+1:]) {
	case "SET", "WHERE", "AND", "OR":
		return true
	}
	return false
}

// isMarker reports whether character may decorate a timestamp, as Cisco's * for an unsynchronized clock does.
func isMarker(character byte) bool {
	return character == '*' || character == '.' || character == '#' || character == '\''
}

// endsHeaderColumn reports whether rest sets the number before it apart from the message, by punctuation or by a level.
func endsHeaderColumn(rest []byte) bool {
	after := timestampScanner{rest: rest}
	return after.scanAnyLiteral("]", ": ", "|", "\t") || startsWithLevel(rest)
}

// startsWithLevel reports whether a space and a capitalized level start text.
func startsWithLevel(text []byte) bool {
	scanner := timestampScanner{rest: text}
	return scanner.scanAnyLiteral(" [", " ") && scanner.peekByte(0) <= 'Z' && isHeaderKeyword(scanner.scanLetters())
}

// matchLeadingField reads the value of the first key of a line, whose name need not be a known one. text follows name.
func (p *Parser) matchLeadingField(name, text []byte, parts *timeParts) bool {
	if len(text) == 0 || text[0] != ':' && text[0] != '=' || p.FieldName != "" {
		return false
	}
	if _, isFound := matchTimestamp(bytes.TrimLeft(text[1:], ` "`), parts); !isFound || parts.mayBeID || classifyName(name).class == 0 {
		return false
	}
	unixNanos, ok := p.resolveParts(parts)
	return ok && !p.isFuture(unixNanos)
}

// startsColumn reports whether a column follows prefix, which has wordCount words and is not empty.
func startsColumn(prefix []byte, wordCount int) bool {
	switch prefix[len(prefix)-1] {
	case '\t', '|':
		return true
	case '[':
		return wordCount == 3 && isDigit(prefix[0]) && bytes.Contains(prefix, []byte(" - "))
	}
	return len(prefix) > 1 && string(prefix[len(prefix)-2:]) == "| "
}

// isLineNumber reports whether text starts with a number that is a whole word, as in main.go:12.
func isLineNumber(text []byte) bool {
	digits, rest := cutDigits(text)
	return len(digits) > 0 && len(rest) > 0 && isSeparator[rest[0]]
}

// cutAssignment returns the start of the value, if text is what follows a key in logfmt or JSON.
func cutAssignment(text []byte) (value []byte, isKey bool) {
	switch {
	case len(text) > 0 && text[0] == '=':
		value = text[1:]
	case len(text) > 1 && string(text[:2]) == `":`:
		value = text[2:]
	default:
		return nil, false
	}
	return bytes.TrimLeft(bytes.TrimLeft(value, " "), `"`), true
}

func (p *Parser) matchFieldValue(name, value []byte, parts *timeParts) bool {
	// The value is the cheaper test.
	_, isTimestamp := matchTimestamp(value, parts)
	if digits, _ := cutDigits(value); !isTimestamp && len(digits) < len("631152000") {
		return false
	}
	field := lookupKnownField(bytes.TrimPrefix(name, []byte("$"))) // MongoDB writes $date.
	if string(name) == p.FieldName {
		field = &namedField
	} else if field == nil || field.companions != nil || p.FieldName != "" {
		return false
	}
	if isTimestamp && (!parts.mayBeID || parts.unixNanos == 0) {
		applyFortiOSZone(name, value, parts)
		return true
	}
	scanner := timestampScanner{rest: value}
	if !scanner.scanUnixTime(false) || scanner.unixNanos < minNumberNanos || isLetter(scanner.peekByte(0)) {
		return false
	}
	// Ten digits may be a duration in nanoseconds. pino writes thirteen.
	if field.isAmbiguous && (len(value)-len(scanner.rest) < len("1000000000000") || !p.isRecent(scanner.unixNanos)) {
		return false
	}
	*parts = scanner.timeParts
	return true
}

func isHeaderWord(word []byte) bool {
	hasLetter, hasDigit := false, false
	for _, character := range word {
		if character >= utf8.RuneSelf {
			return false
		}
		hasLetter, hasDigit = hasLetter || isLetter(character), hasDigit || isDigit(character)
	}
	return !hasLetter || hasDigit || len(word) == 1 || isHeaderKeyword(word)
}

// headerKeywords has the levels, the request types of AWS load balancers, and the labels of MySQL's slow query log and Erlang's reports.
var headerKeywords = func() map[string]bool {
	keywords := map[string]bool{}
	for keyword := range strings.FieldsSeq(`trace debug verbose fine info information note notice log warn warning error severe crit critical
		alert emerg fatal panic trc dbg inf wrn err ftl http https grpcs ws wss tls time crash progress supervisor report`) {
		keywords[keyword] = true
	}
	return keywords
}()

func isHeaderKeyword(word []byte) bool {
	var buffer [maxFoldedNameBytes]byte
	return headerKeywords[string(foldName(&buffer, word))]
}
