package eventtime

import (
	"bytes"
	"math"
	"strconv"
	"strings"
	"time"
)

const (
	nanosPerSecond = int64(time.Second)
	secondsPerDay  = 86400
)

// parseStandard parses the forms that [Selector] replaces by _time: RFC 3339 (also with a space, a decimal comma, a zone without
// a colon, or no zone), the access-log form, and a decimal Unix time whose unit follows from its magnitude. They have fixed
// offsets, so nearly every event is dated without [timestampScanner].
func (p *Parser) parseStandard(text []byte) (unixNanos int64, ok bool) {
	switch {
	case isUnixTimeSyntax(text):
		return parseUnixTime(text)
	case text[2] == '/':
		return p.parseAccessLogTime(text)
	default:
		return p.parseRFC3339(text)
	}
}

// isUnixTimeSyntax reports whether parseStandard reads text as a number.
func isUnixTimeSyntax(text []byte) bool {
	const minCalendarBytes = len("2006-01-02T15:04:05")
	return len(text) < minCalendarBytes || text[13] != ':' && text[11] != ':'
}

// ToUnixNanos combines seconds and nanoseconds, with 0 <= nanos < 1e9. It
// reports false on overflow.
func ToUnixNanos(seconds, nanos int64) (int64, bool) {
	const maxSeconds = math.MaxInt64 / nanosPerSecond
	if seconds <= -maxSeconds || seconds >= maxSeconds {
		return 0, false
	}
	return seconds*nanosPerSecond + nanos, true
}

// parseTwoDigits returns a value above 9999 unless text starts with two digits.
func parseTwoDigits(text []byte) int {
	high, low := text[0]-'0', text[1]-'0'
	if high > 9 || low > 9 {
		return 10_000
	}
	return int(high)*10 + int(low)
}

func (p *Parser) parseRFC3339(text []byte) (int64, bool) {
	if text[4] != '-' || text[7] != '-' || text[10] != 'T' && text[10] != ' ' && text[10] != 't' {
		return 0, false
	}
	year := parseTwoDigits(text)*100 + parseTwoDigits(text[2:])
	return p.parseTimeOfDay(year, parseTwoDigits(text[5:]), parseTwoDigits(text[8:]), text[11:])
}

// parseAccessLogTime parses 08/Jan/2027:04:00:00 +0000.
func (p *Parser) parseAccessLogTime(text []byte) (int64, bool) {
	monthOffset := strings.Index("/Jan/Feb/Mar/Apr/May/Jun/Jul/Aug/Sep/Oct/Nov/Dec/", string(text[2:7]))
	if monthOffset < 0 || text[11] != ':' {
		return 0, false
	}
	year := parseTwoDigits(text[7:])*100 + parseTwoDigits(text[9:])
	return p.parseTimeOfDay(year, 1+monthOffset/4, parseTwoDigits(text), text[12:])
}

// parseTimeOfDay parses 15:04:05, an optional fraction and an optional zone,
// and adds them to a date. A leap second counts as the next second.
func (p *Parser) parseTimeOfDay(year, month, day int, text []byte) (int64, bool) {
	if len(text) < 8 || text[2] != ':' || text[5] != ':' {
		return 0, false
	}
	hour, minute, second := parseTwoDigits(text), parseTwoDigits(text[3:]), parseTwoDigits(text[6:])
	if !isValidDate(year, month, day) || hour > 23 || minute > 59 || second > 60 {
		return 0, false
	}
	zone, nanos := text[8:], int64(0)
	if len(zone) > 1 && (zone[0] == '.' || zone[0] == ',') && isDigit(zone[1]) {
		nanos, zone = cutFraction(zone[1:])
	}
	localSeconds, offsetSeconds := int64(countEpochDays(year, month, day))*secondsPerDay+int64(hour*3600+minute*60+second), 0
	if len(zone) == 0 {
		_, offsetSeconds = lookupOffset(p.Zone, localSeconds)
	} else if len(zone) != 1 || zone[0] != 'Z' {
		var ok bool
		if offsetSeconds, ok = parseOffset(bytes.TrimPrefix(zone, []byte(" "))); !ok {
			return 0, false
		}
	}
	return ToUnixNanos(localSeconds-int64(offsetSeconds), nanos)
}

// cutFraction removes the leading digits of text, which follow a decimal separator.
func cutFraction(text []byte) (nanos int64, rest []byte) {
	end := 0
	for ; end < len(text) && isDigit(text[end]); end++ {
		if end < len(fractionScales) {
			nanos += int64(text[end]-'0') * fractionScales[end]
		}
	}
	return nanos, text[end:]
}

// fractionScales[i] is the value in nanoseconds of the digit at index i of a fraction.
var fractionScales = [...]int64{1e8, 1e7, 1e6, 1e5, 1e4, 1e3, 100, 10, 1}

func parseOffset(zone []byte) (offsetSeconds int, ok bool) {
	if string(zone) == "Z" || string(zone) == "z" || string(zone) == "UTC" {
		return 0, true
	}
	minutes := 0
	switch {
	case len(zone) == len("+07"):
	case len(zone) == len("+0700"), len(zone) == len("+07:00") && zone[3] == ':':
		minutes = parseTwoDigits(zone[len(zone)-2:])
	default:
		return 0, false
	}
	hours := parseTwoDigits(zone[1:])
	offsetSeconds = hours*3600 + minutes*60
	if zone[0] == '-' {
		offsetSeconds = -offsetSeconds
	}
	return offsetSeconds, (zone[0] == '+' || zone[0] == '-') && hours <= 23 && minutes <= 59
}

func isValidDate(year, month, day int) bool {
	if year < 1 || year > 9999 || month < 1 || month > 12 || day < 1 {
		return false
	}
	return day <= 28 || day <= countEpochDays(year, month+1, 1)-countEpochDays(year, month, 1)
}

// countEpochDays returns the days from 1970-01-01 to a Gregorian date, with
// year >= 1 and 1 <= month <= 13. Counting years from March makes the leap day the last one.
func countEpochDays(year, month, day int) int {
	const daysToEpoch = 719_468 // from 0000-03-01
	marchYear, marchMonth := uint(year), uint(month-3)
	if month < 3 {
		marchYear, marchMonth = marchYear-1, marchMonth+12
	}
	return int(365*marchYear+marchYear/4-marchYear/100+marchYear/400+(153*marchMonth+2)/5) + day - 1 - daysToEpoch
}

// parseUnixTime converts a decimal number exactly, without floating point. Up
// to 11 integer digits are seconds, 14 milliseconds, 17 microseconds, and more
// nanoseconds. Digits below a nanosecond are dropped.
func parseUnixTime(text []byte) (int64, bool) {
	text, isNegative := bytes.CutPrefix(text, []byte("-"))
	integer, rest := cutDigits(text)
	var fraction []byte
	if len(rest) > 1 && rest[0] == '.' && rest[1]-'0' <= 9 {
		fraction, rest = cutDigits(rest[1:])
	}
	exponent := int64(0)
	if len(rest) > 0 {
		var err error
		if rest[0]|0x20 != 'e' {
			return 0, false
		}
		if exponent, err = strconv.ParseInt(string(rest[1:]), 10, 8); err != nil {
			return 0, false
		}
	}
	if len(integer) == 0 {
		return 0, false
	}

	integerDigitCount := int(exponent)
	if integer = bytes.TrimLeft(integer, "0"); len(integer) == 0 {
		significant := bytes.TrimLeft(fraction, "0")
		integerDigitCount, fraction = integerDigitCount-(len(fraction)-len(significant)), significant
	}
	integerDigitCount += len(integer)
	nanosDigitCount := integerDigitCount + min(max((20-integerDigitCount)/3, 0), 3)*3
	nanos := uint64(0)
	for i := range nanosDigitCount {
		if nanos > math.MaxInt64/10 {
			return 0, false
		}
		nanos *= 10
		if i < len(integer) {
			nanos += uint64(integer[i] - '0')
		} else if i-len(integer) < len(fraction) {
			nanos += uint64(fraction[i-len(integer)] - '0')
		}
	}
	if isNegative {
		return -int64(nanos), nanos <= math.MaxInt64
	}
	return int64(nanos), nanos <= math.MaxInt64
}

func cutDigits(text []byte) (digits, rest []byte) {
	end := 0
	for end < len(text) && text[end]-'0' <= 9 {
		end++
	}
	return text[:end], text[end:]
}

func isDigit(character byte) bool { return character-'0' <= 9 }

func isLetter(character byte) bool { return (character|0x20)-'a' < 26 }
