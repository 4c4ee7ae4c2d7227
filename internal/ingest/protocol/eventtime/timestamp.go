package eventtime

import (
	"bytes"
	"strings"
	"time"
	"unicode/utf8"
)

// timeParts is a timestamp as it was written.
type timeParts struct {
	year, month, day, secondOfDay, offsetSeconds int
	nanos                                        int64
	hasYear, hasSeconds, hasOffset, hasMonthName bool
	// hasUnknownOrder means that month and day may be swapped. With mayStartWithYear, month, day and year may also be year, month and day.
	hasUnknownOrder, mayStartWithYear bool
	// mayBeID marks a timestamp that is one run of digits.
	mayBeID  bool
	zoneName []byte
	// zone, unless nil, is the zone that another field names.
	zone *time.Location
	// text is the timestamp. isKeyValue marks the value of a key in a line.
	text       []byte
	isKeyValue bool
	// followsText marks the value of a key that comes after the first words of a message.
	followsText bool
	// unixNanos, unless zero, replaces the other parts.
	unixNanos int64
}

// timestampScanner reads a grammar instead of a list of formats:
//
//	[weekday] date separator time-of-day [zone] [year]
//
// A date is one run of digits, or two or three components, whose order follows from their widths and from a month name. The scan
// methods consume a prefix of rest and report whether it matched.
type timestampScanner struct {
	timeParts
	rest []byte
	// isCompact marks a date without separators, after which the time of day may have none.
	isCompact bool
	// mayBeShortYearFirst marks 270108 and 27/01/08, which are known to start with the year if a level is beside them.
	mayBeShortYearFirst bool
	// allowsTrailingYear marks a date in the order of ctime.
	allowsTrailingYear bool
}

// matchTimestamp reads the timestamp at the start of text into parts, and returns the text after it.
func matchTimestamp(text []byte, parts *timeParts) (rest []byte, isFound bool) {
	if len(text) < len("1.2.06 3:04") {
		return nil, false
	}
	size := min(len(text), maxTimestampBytes)
	scanner := timestampScanner{rest: text[:size]}
	if !scanner.scanTimestamp() || isDigit(scanner.peekByte(0)) {
		return nil, false
	}
	*parts = scanner.timeParts
	parts.text = text[:size-len(scanner.rest)]
	return text[size-len(scanner.rest):], true
}

func (s *timestampScanner) scanTimestamp() bool {
	hasLevel := false
	switch first := s.rest[0]; {
	case first == '/': // PowerShell
		return s.scanLiteral("/Date(") && s.scanUnixTime(false) && (s.scanOffset() && s.scanLiteral(")/") || s.scanLiteral(")/"))
	case first == '@':
		return s.scanTAI64N()
	case isDigit(first):
		switch digits, _ := cutDigits(s.rest); len(digits) {
		case 3, 5: // No date starts so, but most addresses, ports and status codes do.
			return false
		case len("1000000000"), len("1000000000000"):
			s.mayBeID = s.peekByte(len(digits)) != '.'
			return s.scanUnixTime(!s.mayBeID)
		}
	case first < 'A':
		return false
	case isDigit(s.rest[1]) && strings.IndexByte("IWEF", first) >= 0: // glog
		s.rest, hasLevel = s.rest[1:], true
	}
	if !s.scanDate(hasLevel) || !s.scanTimeOfDay() {
		return false
	}
	if s.mayBeShortYearFirst && !hasLevel {
		after := timestampScanner{rest: bytes.TrimLeft(s.rest, " \t[0123456789")} // A thread ID may precede the level.
		if !isHeaderKeyword(after.scanLetters()) {
			return !s.isCompact
		} else if !s.isCompact && s.day <= 12 {
			s.year, s.month, s.day, s.hasUnknownOrder = 2000+s.month, s.day, s.year%100, false
		}
	}
	return true
}

func (s *timestampScanner) scanDate(hasLevel bool) bool {
	digits, rest := cutDigits(s.rest)
	switch width := len(digits); {
	case width == len("20060102"), width == len("20060102150405"), width == len("20060102150405000"):
		s.hasYear, s.mayBeID = s.scanNumber(&s.year, 4, 4), width > len("20060102")
	case width == len("060102"):
		s.hasYear, s.mayBeShortYearFirst = s.scanNumber(&s.year, 2, 2), true
		s.year += 2000
	case width == len("0102") && (hasLevel || len(rest) > len("/150405") && rest[0] == '/' && rest[7] == '.'): // klog, Chromium
	default:
		return !hasLevel && s.scanComponents()
	}
	s.isCompact = true
	return s.scanNumber(&s.month, 2, 2) && s.scanNumber(&s.day, 2, 2) && (!s.hasYear || isModernYear(s.year))
}

func isModernYear(number int) bool { return number >= 1970 && number < 2100 }

// dateComponent is a number of width digits or, with the width 0, the number of a month name.
type dateComponent struct{ value, width int }

func (s *timestampScanner) scanComponents() bool {
	var first, second, third dateComponent
	if !s.scanComponent(&first) {
		return false
	}
	hasWeekday := first.value == weekdayNumber
	if hasWeekday && (s.scanDateSeparator() == 0 || !s.scanComponent(&first)) {
		return false
	}
	separator := s.scanDateSeparator()
	if separator == 0 || !s.scanComponent(&second) {
		return false
	}
	if s.hasMonthName = first.width == 0 || second.width == 0; first.width+second.width == 0 || second.width > 2 ||
		min(first.value, second.value) < 0 || !s.hasMonthName && (separator == ' ' || separator == ',' || separator == ':' && first.width != 4) {
		return false
	}
	afterSecond := s.rest
	nextSeparator := s.scanDateSeparator()
	// A third number that another kind of separator precedes is the hour, unless the date has a year of four digits.
	s.hasYear = nextSeparator != 0 && isDigit(s.peekByte(0)) && s.scanComponent(&third) &&
		(first.width == 4 || third.width == 4 || third.width == 2 && nextSeparator == separator && separator != ' ')
	if s.hasYear && !s.hasMonthName && nextSeparator != separator {
		return false
	}
	if first.width == 4 {
		s.year, s.month, s.day = first.value, second.value, third.value
		return s.hasYear && third.width <= 2 && (separator != ' ' && separator != ':' || isModernYear(s.year)) && (separator != ':' || !s.hasMonthName)
	}
	if s.year, s.month, s.day = third.value, first.value, second.value; second.width == 0 || !s.hasMonthName && separator == '.' && s.hasYear {
		s.month, s.day = s.day, s.month
	} else {
		s.hasUnknownOrder = !s.hasMonthName && (s.hasYear || separator != '-')
	}
	switch {
	case !s.hasYear:
		s.rest, s.allowsTrailingYear = afterSecond, hasWeekday
		return s.hasMonthName || first.width == 2 && second.width == 2
	case third.width == 2:
		s.year += 2000
		s.mayStartWithYear = s.hasUnknownOrder && first.width == 2 && second.width == 2
		s.mayBeShortYearFirst = s.mayStartWithYear && first.value > 12
	}
	return true
}

func (s *timestampScanner) scanComponent(component *dateComponent) bool {
	if size := len(s.rest); s.scanNumber(&component.value, 1, 5) {
		component.width = size - len(s.rest)
		if s.peekByte(0) >= 'n' {
			s.scanAnyLiteral("st", "nd", "rd", "th")
		}
		return component.width <= 2 || component.width == 4
	}
	var name [len("septiembre") + 1]byte
	length := 0
	for ; length < len(name) && (isLetter(s.peekByte(length)) || s.peekByte(length) >= utf8.RuneSelf); length++ {
		if name[length] = s.rest[length]; isLetter(name[length]) {
			name[length] |= 0x20
		}
	}
	component.value, s.rest = nameNumbers[string(name[:length])], s.rest[length:]
	if next := s.peekByte(1); next == '/' || next == '-' {
		s.scanByte('.') // It marks an abbreviation.
	}
	return component.value != 0
}

// scanDateSeparator scans a punctuation mark, spaces or both. It returns the first byte, or 0 if there is no separator.
func (s *timestampScanner) scanDateSeparator() (separator byte) {
	switch separator = s.peekByte(0); separator {
	case '-', '/', '.', ',', ':', '_', ' ', '\t':
		s.rest = s.rest[1:]
	default:
		if separator < utf8.RuneSelf || !s.scanAnyLiteral("年", "月", "년", "월") {
			return 0
		}
		separator = '-'
	}
	for s.peekByte(0) == ' ' {
		if s.rest = s.rest[1:]; separator == ':' { // It ends a label or a sequence number.
			return 0
		}
	}
	return separator
}

const weekdayNumber = -1

// nameNumbers maps the names of months, in lower case, to their numbers, and those of weekdays to weekdayNumber. Months are also in
// German, French, Spanish and Portuguese, which Java and strftime write under those locales.
var nameNumbers = func() map[string]int {
	numbers := map[string]int{}
	for index, otherNames := range []string{
		"januar janv janvier ene enero", "februar févr février febrero fev", "mär märz mrz mars marzo", "avr avril abr abril", "mai mayo",
		"juni juin junio", "juli juil juillet julio", "août ago agosto", "sept septembre septiembre", "okt oktober octobre octubre",
		"novembre noviembre", "dez dezember déc décembre dic diciembre",
	} {
		english := strings.ToLower(time.Month(index + 1).String())
		for _, name := range append(strings.Fields(otherNames), english, english[:3]) {
			numbers[name] = index + 1
		}
	}
	for day := time.Sunday; day <= time.Saturday; day++ {
		name := strings.ToLower(day.String())
		numbers[name], numbers[name[:3]] = weekdayNumber, weekdayNumber
	}
	return numbers
}()
