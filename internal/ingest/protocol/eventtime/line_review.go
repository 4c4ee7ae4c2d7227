package eventtime

import (
	"bytes"
	"regexp"
	"strings"
	"time"
	"unicode"
)

// This file checks the result of findTimestamp against the rest of the line, as review.go does for fields.

// maxLineGap is how far apart the times of consecutive lines usually are at most.
const maxLineGap = 24 * time.Hour

// unknownZonePattern matches a zone that the grammar does not read: a full name, or an abbreviation that may be a word or is in lower case.
var unknownZonePattern = regexp.MustCompile(`^\(?([A-Z][a-z.]+ ){1,3}(Standard|Daylight|Summer) Time\b|^\(?(MES?Z|H[NA]EC|` +
	`([ECMP]|NP|PH|MY|TR|GS|AR|CLS?|CO|PE|VE|IRS|AF|UZ|MM|BRS|UY|WGS?|YEK|NOV|KRA|IRK|VLA|ALM)T|[cmp][sd]t|edt|ces?t|jst)\b|^(utc|gmt) ?[-+]\d`)

// labelWords introduce a time that a message mentions.
var labelWords = func() map[string]bool {
	words := map[string]bool{}
	for word := range strings.FieldsSeq("at on since until till from to by before after for of between and than is was expires expired due next last") {
		words[word] = true
	}
	return words
}()

// reviewLine follows the reading of line by findTimestamp, which found parts if hasTimestamp. followedHeader is c.followsHeader
// before that line. It returns the new hasTimestamp.
func (c *LineClock) reviewLine(parser *Parser, line []byte, parts *timeParts, hasTimestamp, followedHeader bool) bool {
	header := line[:min(len(line), maxHeaderBytes+maxTimestampBytes)]
	if normalized := normalizeTypography(header); normalized != nil {
		line = append(normalized, line[len(header):]...)
		c.followsHeader = followedHeader
		if c.findEntryTimestamp(parser, line, parts) {
			c.UnixNanos, c.HasTime = parser.resolveParts(parts)
			hasTimestamp = true
		} else if hasTimestamp {
			return true
		}
	}
	if hasTimestamp {
		c.IsGuessed, c.isUnconfirmed = false, false
	} else if IsIndented(line) || !c.findLateTimestamp(parser, line, parts) {
		return false
	}
	c.lastHeaderLength = copy(c.lastHeader[:], line)
	if !c.HasTime || parts.unixNanos != 0 || parts.hasYear && parts.hasZone() {
		return true
	}
	if after, isFirst := bytes.CutPrefix(line, parts.text); isFirst {
		c.completeTimestamp(parser, parts, nil, after)
	} else if before, after, isFound := bytes.Cut(line, parts.text); isFound {
		c.completeTimestamp(parser, parts, before, after)
	}
	return true
}

// timestampPrefix describes the words before the first timestamp of a line.
type timestampPrefix struct {
	// plainWordCount of the words have only letters and a space after them, as in a sentence. A level is not among them.
	wordCount, plainWordCount int
	hasLevel, isLabelled      bool
}

// scanPrefix reads line up to the first timestamp that starts before endOffset. rest follows that timestamp.
func scanPrefix(line []byte, endOffset int, parts *timeParts) (prefix timestampPrefix, rest []byte, isFound bool) {
	for offset := 0; offset < endOffset; offset++ {
		if isSeparator[line[offset]] {
			prefix.isLabelled = prefix.isLabelled || line[offset] == '=' || line[offset] == '"'
			continue
		}
		if rest, isFound = matchTimestamp(line[offset:], parts); isFound && parts.hasSeconds && !parts.mayBeID {
			return prefix, rest, true
		}
		start := offset
		for offset+1 < len(line) && !isSeparator[line[offset+1]] {
			offset++
		}
		word, after := line[start:offset+1], line[offset+1:]
		if isHeaderKeyword(word) && (word[len(word)-1] <= 'Z' || start > 0 && line[start-1] == '[') {
			prefix.hasLevel = true
		} else if isLetter(word[0]) && !bytes.ContainsFunc(word[1:], isNotLowerCase) && bytes.HasPrefix(after, []byte(" ")) {
			prefix.plainWordCount++
		}
		prefix.wordCount++
		prefix.isLabelled = labelWords[string(bytes.ToLower(word))] || !prefix.hasLevel && bytes.HasPrefix(after, []byte(": "))
	}
	return prefix, nil, false
}

func isNotLowerCase(character rune) bool { return !unicode.IsLower(character) }

// findLateTimestamp looks for a timestamp after words that findTimestamp takes for a message. Any time of day in the line that
// acceptLateTimestamp rejects makes the time that the line inherits a guess.
func (c *LineClock) findLateTimestamp(parser *Parser, line []byte, parts *timeParts) bool {
	header := line[:min(len(line), maxHeaderBytes)]
	clockOffset := findTimeOfDay(header)
	hasTimeOfDay := clockOffset >= 0
	if !hasTimeOfDay { // Other separators need a year.
		clockOffset = findYearStart(header) + 1
	}
	if c.isUnconfirmed { // The level of this line must be found too.
		clockOffset = max(clockOffset, 1)
	}
	prefix, rest, isFound := scanPrefix(line, clockOffset, parts)
	if isFound {
		unixNanos, ok := parser.resolveParts(parts)
		if ok && !prefix.isLabelled && !parser.isFuture(unixNanos) && len(bytes.Trim(rest, " .)]")) > 0 && c.acceptLateTimestamp(prefix, unixNanos) {
			return true
		} else if ok && time.Unix(0, unixNanos).Sub(time.Unix(0, c.UnixNanos)).Abs() <= time.Second {
			return false
		}
	}
	if c.isUnconfirmed && prefix.hasLevel { // The entries of this log have no timestamps.
		c.HasTime, c.isUnconfirmed = false, false
	}
	c.IsGuessed = c.HasTime && (c.IsGuessed || hasTimeOfDay || isFound)
	return false
}

// acceptLateTimestamp sets the clock to the timestamp after prefix, if two of three signs show that it is in a header: prefix looks
// like one, it has as many words as the last one, and the time follows the last time. Without a last time, the first sign gives a guess.
func (c *LineClock) acceptLateTimestamp(prefix timestampPrefix, unixNanos int64) bool {
	isHeader := prefix.hasLevel && prefix.plainWordCount <= 1
	isAccepted := isHeader
	if c.HasTime {
		last, _, hasLast := scanPrefix(c.lastHeader[:c.lastHeaderLength], c.lastHeaderLength, new(timeParts))
		gap := time.Unix(0, unixNanos).Sub(time.Unix(0, c.UnixNanos))
		hasEqualLength, isInOrder := hasLast && prefix.wordCount == last.wordCount, gap >= -maxDisagreement && gap <= maxLineGap
		isHeader = isHeader || hasLast && prefix.hasLevel && last.hasLevel
		isAccepted = isHeader && (hasEqualLength || isInOrder) || hasEqualLength && isInOrder
	}
	if isAccepted {
		c.isUnconfirmed = !c.HasTime
		c.UnixNanos, c.HasTime, c.IsGuessed, c.followsHeader = unixNanos, true, c.isUnconfirmed, true
	}
	return isAccepted
}

// findTimeOfDay returns the offset of the first digit that a colon, two digits, a colon and a digit follow, or -1.
func findTimeOfDay(text []byte) int {
	for offset := 1; offset+len(":00:0") <= len(text); offset++ {
		index := bytes.IndexByte(text[offset:len(text)-len("00:0")], ':')
		if index < 0 {
			break
		}
		if offset += index; text[offset+3] == ':' && isDigit(text[offset-1]) && isDigit(text[offset+1]) && isDigit(text[offset+2]) && isDigit(text[offset+4]) {
			return offset - 1
		}
	}
	return -1
}

// findYearStart returns the offset of the first 20 that starts a number of at least four digits, or -1.
func findYearStart(text []byte) int {
	for offset := 1; offset+len("2006") <= len(text); offset++ {
		index := bytes.IndexByte(text[offset:len(text)-len("006")], '2')
		if index < 0 {
			break
		}
		if offset += index; text[offset+1] == '0' && isDigit(text[offset+2]) && isDigit(text[offset+3]) && !isDigit(text[offset-1]) {
			return offset
		}
	}
	return -1
}

// completeTimestamp applies the year, the half of the day and the zone that stand apart from a timestamp. before and after surround it.
func (c *LineClock) completeTimestamp(parser *Parser, parts *timeParts, before, after []byte) {
	next, hadYear, secondOfDay := after, parts.hasYear, parts.secondOfDay
	for len(next) > 0 && (next[0] == ' ' || next[0] == '\t' || next[0] == '|') {
		next = next[1:]
	}
	if !parts.hasYear && (len(before) >= len("2006") || len(next) > 0 && isDigit(next[0])) {
		year, isCertain := findYear(parts, before, next, parser.ReceiptTime.Year())
		if isCertain {
			parts.year, parts.hasYear = year, true
		} else if year > 0 && parts.hasMonthName && year != time.Unix(0, c.UnixNanos).UTC().Year() { // klog and logcat have a process ID there.
			c.IsGuessed = true
		}
	}
	if len(next) >= len("pm") && (next[1] == '.' || hadYear && next[1]|0x20 == 'm') { // In syslog, a host name such as pm follows.
		parts.applyMeridiem(next)
	}
	if parts.hasYear != hadYear || parts.secondOfDay != secondOfDay {
		c.UnixNanos, c.HasTime = parser.resolveParts(parts)
	}
	if parts.hasZone() {
		return
	}
	var zoneText []byte
	mayBeOther, isGuessed := false, false
	if parts.isKeyValue {
		if zoneText = findZoneValue(after); zoneText == nil {
			zoneText = findZoneValue(before)
		}
	} else if bracketed := bytes.TrimPrefix(after, []byte("]")); bytes.HasPrefix(bracketed, []byte(" [")) || bytes.HasPrefix(bracketed, []byte("[")) {
		if word, _, _ := bytes.Cut(bytes.TrimLeft(bracketed, " ["), []byte("]")); len(word) > 1 && (word[0] == '+' || word[0] == '-' || isZoneName(word)) {
			zoneText, mayBeOther = word, !isZoneName(word)
		}
	}
	word := next
	if zoneText == nil && mayBeUnknownZone(next) {
		if length := bytes.IndexAny(next, " \t|"); length >= 0 {
			word = next[:length]
		}
		if isZoneName(word) || len(word) >= len("+5:30") && (word[0] == '+' || word[0] == '-') {
			zoneText, mayBeOther = word, !isZoneName(word)
		}
	}
	if zoneText != nil {
		c.UnixNanos, c.HasTime, isGuessed = parser.resolveWithZoneField(*parts, zoneText, zoneSource{mayBeOther: mayBeOther})
	} else if parser.hasDefaultZone() && mayBeUnknownZone(next) {
		isGuessed = unknownZonePattern.Match(next[:min(len(next), maxTimestampBytes)])
	}
	c.IsGuessed = c.IsGuessed || isGuessed
}

// findZoneValue returns the value of the first key in text that names a zone, or nil. A quoted value has no keys.
func findZoneValue(text []byte) []byte {
	for start, end := 0, 0; end < len(text); end++ {
		if !isSeparator[text[end]] {
			continue
		}
		if value, isKey := cutAssignment(text[end:]); isKey {
			if field := LookupPart(text[start:end]); field != nil && field.part == partZone {
				if length := bytes.IndexAny(value, " \t\",}"); length >= 0 {
					return value[:length]
				}
				return value
			}
			if offset := len(text) - len(value); text[offset-1] == '"' && text[offset-2] != '"' { // cutAssignment skips both quotes of an empty value.
				end = offset + findClosingQuote(value)
			}
		}
		start = end + 1
	}
	return nil
}

// findClosingQuote returns the offset of the first quote in text that is not escaped, or one that is at least len(text).
func findClosingQuote(text []byte) (offset int) {
	for ; offset < len(text) && text[offset] != '"'; offset++ {
		if text[offset] == '\\' {
			offset++
		}
	}
	return offset
}

// mayBeUnknownZone is a fast test that an offset, an abbreviation and every match of unknownZonePattern pass.
func mayBeUnknownZone(text []byte) bool {
	scanner := timestampScanner{rest: text}
	scanner.scanByte('(')
	word := scanner.scanLetters()
	if len(word) == 0 {
		return (scanner.peekByte(0) == '+' || scanner.peekByte(0) == '-') && isDigit(scanner.peekByte(1))
	}
	last := word[len(word)-1]
	return len(word) <= len("AKST") && strings.IndexByte("tzc", last|0x20) >= 0 ||
		word[0] <= 'Z' && last > 'Z' && bytes.Contains(text[:min(len(text), maxTimestampBytes)], []byte(" Time"))
}

// findYear returns the year of a timestamp without one, or 0: that of an equal date in the header, or else a year that stands alone
// before or right after it. That may be a process ID, so it is not certain.
func findYear(parts *timeParts, before, next []byte, latestYear int) (year int, isCertain bool) {
	const maxAgeYears = 40
	if digits, rest := cutDigits(next); len(digits) == len("2006") && (len(rest) == 0 || isSeparator[rest[0]]) {
		year = parseNumber(digits, latestYear-maxAgeYears, latestYear)
	}
	for word := range bytes.FieldsFuncSeq(before, func(character rune) bool { return character < 0x80 && isSeparator[byte(character)] }) {
		if len(word) == len("2006") {
			year = max(year, parseNumber(word, latestYear-maxAgeYears, latestYear))
		} else if len(word) < len("20060102") || !isDigit(word[0]) {
			continue
		} else if date, isDate := matchDate(word); isDate && date.hasYear && date.month == parts.month && date.day == parts.day {
			return date.year, true
		}
	}
	return max(year, 0), false
}
