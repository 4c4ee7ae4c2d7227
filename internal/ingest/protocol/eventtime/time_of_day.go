package eventtime

import (
	"bytes"
	"time"
	"unicode/utf8"
)

// scanTimeOfDay scans all that follows the date.
func (s *timestampScanner) scanTimeOfDay() bool {
	isSpaced := s.peekByte(0) != 'T' && s.peekByte(0) != '-' && s.peekByte(0) != '_'
	if !s.scanTimeSeparator() && !s.mayBeID {
		return false
	}
	isMorning, isAfternoon := false, false
	if s.peekByte(0) >= utf8.RuneSelf {
		isMorning, isAfternoon = s.scanAnyLiteral("上午", "午前", "오전"), s.scanAnyLiteral("下午", "午後", "오후")
		s.scanByte(' ')
	}
	var hour, minute, second int
	if !s.scanNumber(&hour, 1, 2) {
		return false
	}
	separator := s.scanClockSeparator()
	minDigitCount, beforeMinute := 2, s.rest
	if separator == ':' {
		minDigitCount = 1 // Some programs write 1:2:3.
	}
	if separator == 0 && !s.isCompact || !s.scanNumber(&minute, minDigitCount, 2) {
		return false
	}
	afterMinute := s.rest
	if beforeMinute[0] == '0' && len(beforeMinute)-len(afterMinute) == 2 {
		minDigitCount = 2 // Beside padded minutes, one digit is what remains of truncated seconds.
	}
	if s.hasSeconds = s.scanClockSeparator() == separator && s.scanNumber(&second, minDigitCount, 2); s.hasSeconds {
		s.scanFraction()
	} else if len(beforeMinute)-len(afterMinute) == 1 {
		return false
	} else {
		s.rest = afterMinute
	}
	if separator != ':' && (!s.hasSeconds || !s.hasYear && !s.isCompact) {
		return false
	}
	switch {
	case isMorning:
		hour %= 12
	case isAfternoon:
		hour = hour%12 + 12
	case hour >= 1 && hour <= 12 && (s.hasYear || s.peekByte(1) <= 'Z'): // In syslog, a host name such as pm-1 follows.
		hour = s.scanMeridiem(hour)
	}
	s.secondOfDay = hour*secondsPerHour + minute*60 + second
	if separator == '.' {
		if size := len(afterMinute) - len(s.rest); size > len(".05") && size <= len(".05.255") && isSpaced { // An IPv4 address
			return false
		}
		s.scanMinuteOffset()
	}
	if !s.hasOffset {
		s.scanZone()
	}
	if s.allowsTrailingYear {
		s.scanTrailingYear()
	}
	return hour <= 23 && minute <= 59 && second <= 60
}

// scanTimeSeparator scans what is between a date and its time of day.
func (s *timestampScanner) scanTimeSeparator() bool {
	for size := len(s.rest); ; {
		switch next := s.peekByte(0); next {
		case ' ', '\t', 'T', ':', '-', '_', ',', '.', '/', '@', '|', ';', '[', ']':
			s.rest = s.rest[1:]
		case '\x1b': // A colour code
			_, s.rest, _ = bytes.Cut(s.rest, []byte("m"))
		default:
			if isDigit(next) || !s.scanAnyLiteral("at ", "time=", "日", "일") {
				return len(s.rest) < size
			}
		}
	}
}

// scanClockSeparator scans what follows an hour or a minute, and returns 0 if that is no separator.
func (s *timestampScanner) scanClockSeparator() byte {
	switch next := s.peekByte(0); {
	case next == ':' || next == '.' || next == '-':
		s.rest = s.rest[1:]
		return next
	case next >= utf8.RuneSelf && s.scanAnyLiteral("時", "时", "分", "시 ", "분 "):
		return ':'
	}
	return 0
}

// scanFraction scans the optional decimals or unit of the seconds.
func (s *timestampScanner) scanFraction() {
	switch separator := s.peekByte(0); {
	case isDigit(separator) && s.mayBeID:
		s.nanos, s.rest = cutFraction(s.rest)
	case !isDigit(s.peekByte(1)):
		s.scanAnyLiteral("秒", "초")
	case separator == ' ':
		s.scanSpacedMillis()
	case separator == ':' && (!isDigit(s.peekByte(2)) || !isDigit(s.peekByte(3))): // Milliseconds without leading zeros
		var millis int
		s.scanByte(':')
		s.scanNumber(&millis, 1, 2)
		s.nanos = int64(millis) * int64(time.Millisecond)
	case separator == '.' || separator == ',' || separator == ':':
		// Between commas, a number other than milliseconds is the next column.
		if nanos, rest := cutFraction(s.rest[1:]); separator != ',' || len(s.rest)-len(rest) == len(",000") || !isNextColumn(rest) {
			s.nanos, s.rest = nanos, rest
		}
	}
}

func isNextColumn(text []byte) bool {
	return len(text) > 1 && (text[0] == ',' || text[0] == '.') && text[1] != ' '
}

// scanMinuteOffset scans an optional offset as Db2 writes it: +060.
func (s *timestampScanner) scanMinuteOffset() {
	after, minutes := *s, 0
	if isNegative := after.scanByte('-'); (isNegative || after.scanByte('+')) && after.scanNumber(&minutes, 3, 3) && !isDigit(after.peekByte(0)) {
		if s.offsetSeconds, s.hasOffset, s.rest = minutes*60, true, after.rest; isNegative {
			s.offsetSeconds = -s.offsetSeconds
		}
	}
}

// scanTrailingYear scans an optional year, and the zone that Git writes after it.
func (s *timestampScanner) scanTrailingYear() {
	after := timestampScanner{rest: bytes.TrimLeft(s.rest, " ")}
	if after.scanNumber(&s.year, 4, 5) && isModernYear(s.year) {
		if s.hasYear, s.rest = true, after.rest; !s.hasOffset && s.zoneName == nil {
			s.scanZone()
		}
	}
}

// scanSpacedMillis scans three digits after a space. Only an offset after them shows that they belong to the timestamp.
func (s *timestampScanner) scanSpacedMillis() {
	nanos, rest := cutFraction(s.rest[1:])
	if after := (timestampScanner{rest: rest}); len(s.rest)-len(rest) == len(" 000") && after.peekByte(0) == ' ' && after.scanOffset() {
		s.nanos, s.rest = nanos, rest
	}
}

// scanMeridiem scans an optional AM or PM, and returns hour on the 24-hour clock. Java and JavaScript write U+202F before it.
func (s *timestampScanner) scanMeridiem(hour int) int {
	start := s.rest
	if !s.scanByte(' ') {
		s.rest = bytes.TrimPrefix(s.rest, []byte("\u202f"))
	}
	switch {
	case s.scanWord("AM"), s.scanWord("am"), s.scanWord("a.m."):
		return hour % 12
	case s.scanWord("PM"), s.scanWord("pm"), s.scanWord("p.m."):
		return hour%12 + 12
	}
	s.rest = start
	return hour
}

// scanZone scans an optional offset and an optional zone name.
func (s *timestampScanner) scanZone() {
	if s.hasOffset = s.scanWord("Z"); s.hasOffset {
		return
	}
	s.scanOffset()
	if s.peekByte(0) != ' ' {
		return
	}
	if s.peekByte(1) == '(' {
		after := timestampScanner{rest: s.rest[2:]}
		if name := after.scanLetters(); isZoneName(name) && after.scanByte(')') {
			s.zoneName, s.rest = name, after.rest
		}
		return
	}
	end, hasArea := 1, false
	for next := s.peekByte(end); isLetter(next) || next == '/' || next == '_' || hasArea && next == '-'; next = s.peekByte(end) {
		end, hasArea = end+1, hasArea || next == '/'
	}
	if name := s.rest[1:end]; isZoneName(name) && !isDigit(s.peekByte(end)) {
		s.zoneName, s.rest = name, s.rest[end:]
	}
	if name := string(s.zoneName); !s.hasOffset && (name == "GMT" || name == "UTC") {
		s.scanOffsetFromUTC()
	}
	// An offset follows in CET+0100, and where Go repeats it for a zone without an abbreviation.
	if second := *s; !hasArea && second.scanOffset() && (s.hasOffset && second.offsetSeconds == s.offsetSeconds || !s.hasOffset && s.rest[0] != ' ') {
		*s = second
	}
	if s.hasOffset && s.scanWord(" m=") { // Go's monotonic clock reading
		s.rest = bytes.TrimLeft(s.rest, "+-.0123456789")
	}
}

// scanOffsetFromUTC scans the optional offset in GMT+8, UTC+5:30 and GMT +08:00. After a space it must have minutes.
func (s *timestampScanner) scanOffsetFromUTC() {
	after := timestampScanner{rest: s.rest}
	isSpaced := after.scanByte(' ')
	sign := 1
	if after.scanByte('-') {
		sign = -1
	} else if !after.scanByte('+') {
		return
	}
	var hours, minutes int
	if !after.scanNumber(&hours, 1, 2) {
		return
	}
	hasMinutes := after.peekByte(0) == ':' && isDigit(after.peekByte(1)) && after.scanByte(':') && after.scanNumber(&minutes, 2, 2)
	if (hasMinutes || !isSpaced) && !isDigit(after.peekByte(0)) && hours <= 14 && minutes < 60 && minutes%15 == 0 {
		s.offsetSeconds, s.hasOffset, s.rest = sign*(hours*secondsPerHour+minutes*60), true, after.rest
	}
}

// scanOffset scans a numeric offset. After a space it could also be a number in the message, so it must look like a real zone's.
func (s *timestampScanner) scanOffset() bool {
	start := 0
	if s.peekByte(0) == ' ' {
		start++
	}
	if sign := s.peekByte(start); sign != '+' && sign != '-' {
		return false
	}
	end := start + 1
	for isDigit(s.peekByte(end)) || s.peekByte(end) == ':' && isDigit(s.peekByte(end+1)) {
		end++
	}
	text := s.rest[start:end]
	offsetSeconds, ok := parseOffset(text)
	if !ok || start > 0 && (offsetSeconds%(15*60) != 0 || max(offsetSeconds, -offsetSeconds) > 14*secondsPerHour) {
		return false
	}
	// Unlike +03, +10 may start a message, so the next column of the header must follow it.
	if rest := s.rest[end:]; start > 0 && len(text) == len("+10") && text[1] != '0' && !s.hasOffset &&
		len(rest) > 0 && !endsHeaderColumn(rest) && !(&timestampScanner{rest: rest}).scanAnyLiteral(" [", `"`, `,"`, ",,", " "+string(text)) {
		return false
	}
	s.offsetSeconds, s.hasOffset, s.rest = offsetSeconds, true, s.rest[end:]
	return true
}
