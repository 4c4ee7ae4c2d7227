// Package eventtime finds the time of an event: in a value, among the fields of an object, or in a line of text.
// docs/formats/input.md specifies the rules, and journal/event-time.md has the reasons for them.
package eventtime

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"
)

// DateOrder says how to read a date such as 01/02/2027.
type DateOrder string

// The date orders. With the zero value, only a date that has one reading is a time.
const (
	DayFirst   DateOrder = "dmy"
	MonthFirst DateOrder = "mdy"
)

// Settings are a sender's choices of how times are read. The zero value is the default.
type Settings struct {
	// FieldName, unless empty, is the flattened name of the only field that is read besides _time.
	FieldName string
	// Zone applies to times that have none. nil means UTC.
	Zone      *time.Location
	DateOrder DateOrder
}

// ParseSettings validates settings as a user writes them. Each may be empty.
func ParseSettings(fieldName, zoneName, dateOrder string) (settings Settings, err error) {
	settings = Settings{FieldName: fieldName, DateOrder: DateOrder(dateOrder)}
	if order := settings.DateOrder; order != "" && order != DayFirst && order != MonthFirst {
		return Settings{}, fmt.Errorf("the date order is %.100q: expected %s or %s", dateOrder, DayFirst, MonthFirst)
	}
	if zoneName != "" {
		if settings.Zone = loadZone([]byte(zoneName)); settings.Zone == nil {
			return Settings{}, fmt.Errorf("the time zone is %.100q: expected a name such as Europe/Berlin or an offset such as +05:30", zoneName)
		}
	}
	return settings, nil
}

// Parser converts timestamps to Unix nanoseconds. A time outside the years 1678 to 2262 is not usable.
type Parser struct {
	Settings
	// ReceiptTime supplies the year of a date that has none, and bounds the numbers that may be durations.
	ReceiptTime time.Time
	// SkipsReview reads times as cluster version 3 does, without review.go and line_review.go. An event's key has its time, so all
	// gateways of a cluster must read it alike.
	SkipsReview bool

	// hasUnknownZone ends the loading of the zones that timestamps name, because each miss searches the file system.
	hasUnknownZone bool
	// unknownZones has the misses among the zones that other fields name.
	unknownZones []string
}

// ParseValue parses text that is one timestamp, in any known format.
func (p *Parser) ParseValue(text []byte) (unixNanos int64, ok bool) {
	if unixNanos, ok = p.parseStandard(text); ok {
		return unixNanos, true
	}
	return p.parseOtherFormat(text)
}

// ParseRecentUnixTime parses a number whose magnitude gives its unit. It rejects a time that is over 20 years old or in the future.
func (p *Parser) ParseRecentUnixTime(text []byte) (unixNanos int64, ok bool) {
	unixNanos, ok = parseUnixTime(text)
	return unixNanos, ok && p.isRecent(unixNanos)
}

func (p *Parser) parseOtherFormat(text []byte) (unixNanos int64, ok bool) {
	var parts timeParts
	if matchComponentArray(text, &parts) {
		return p.resolveParts(&parts)
	}
	if digits, hasSign := bytes.CutPrefix(text, []byte("+")); hasSign {
		return p.ParseRecentUnixTime(digits)
	}
	if text = bytes.TrimSpace(text); bytes.IndexByte(text, ':') >= 0 {
		text = bytes.Trim(text, "[]") // Apache writes them around a time.
	}
	rest, isFound := matchTimestamp(text, &parts)
	// JavaScript appends " (Central European Time)", and Java "[Europe/Berlin]".
	if isFound && (len(rest) == 0 || parts.hasOffset && (rest[0] == '[' || bytes.HasPrefix(rest, []byte(" (")))) {
		return p.resolveParts(&parts)
	}
	return 0, false
}

// matchComponentArray reads a date and time as Jackson writes it by default: [2027,1,8,16,39,19,250000000], without trailing zeros.
func matchComponentArray(text []byte, parts *timeParts) bool {
	if !bytes.HasPrefix(text, []byte("[")) || bytes.Count(text, []byte(",")) < 4 {
		return false
	}
	var numbers []uint32
	if json.Unmarshal(text, &numbers) != nil || len(numbers) > 7 {
		return false
	}
	numbers = append(numbers, 0, 0)
	hour, minute, second, nanos := int(numbers[3]), int(numbers[4]), int(numbers[5]), int64(numbers[6])
	*parts = timeParts{year: int(numbers[0]), month: int(numbers[1]), day: int(numbers[2]), secondOfDay: hour*secondsPerHour + minute*60 + second, nanos: nanos, hasYear: true}
	return isModernYear(parts.year) && hour <= 23 && minute <= 59 && second <= 59 && nanos < nanosPerSecond
}

const (
	// maxRecentAgeSeconds is how far before the time of receipt a number may be if only its value suggests that it is a time.
	maxRecentAgeSeconds = 20 * 365 * secondsPerDay
	// minNumberNanos is the start of 1990. A smaller number is more often a duration, a counter or a date such as 20270108.
	minNumberNanos = 631_152_000 * nanosPerSecond
	// maxAmbiguousLeadSeconds is how far after the time of receipt a number in an ambiguous field may be.
	maxAmbiguousLeadSeconds = 365 * secondsPerDay
	// maxYearlessLeadSeconds is that bound for a date without a year. It covers a wrong zone and a fast clock.
	maxYearlessLeadSeconds = 2 * secondsPerDay
)

func (p *Parser) isFuture(unixNanos int64) bool {
	return unixNanos/nanosPerSecond > p.ReceiptTime.Unix()+maxYearlessLeadSeconds
}

func (p *Parser) isRecent(unixNanos int64) bool {
	return !p.isFuture(unixNanos) && unixNanos/nanosPerSecond > p.ReceiptTime.Unix()-maxRecentAgeSeconds
}

// isPlausibleNumber reports whether a bare number in field, which converts to unixNanos, is a time.
func (p *Parser) isPlausibleNumber(field *Field, unixNanos int64) bool {
	if field.isAmbiguous && unixNanos/nanosPerSecond > p.ReceiptTime.Unix()+maxAmbiguousLeadSeconds {
		return false
	}
	return unixNanos >= minNumberNanos || field.acceptsAnyNumber
}

// resolveParts reports false for a date that does not exist, and for a date or a zone that has several readings.
func (p *Parser) resolveParts(parts *timeParts) (unixNanos int64, ok bool) {
	if parts.unixNanos != 0 {
		return parts.unixNanos, p.isPlausibleNumber(&Field{isAmbiguous: true}, parts.unixNanos)
	}
	year, month, day := parts.year, parts.month, parts.day
	if parts.hasUnknownOrder {
		switch latestYear := p.ReceiptTime.Year(); {
		case p.DateOrder == "" && parts.mayStartWithYear && 2000+month <= latestYear && day <= 12:
			if year <= latestYear {
				return 0, false
			}
			year, month, day = 2000+month, day, year%100
		case p.DateOrder == DayFirst, p.DateOrder == "" && month > 12:
			month, day = day, month
		case p.DateOrder == "" && day <= 12 && day != month:
			return 0, false
		}
	}
	if !parts.hasYear {
		latestYear, latestMonth, latestDay := p.ReceiptTime.UTC().Add(maxYearlessLeadSeconds * time.Second).Date()
		if year = latestYear; month > int(latestMonth) || month == int(latestMonth) && day > latestDay {
			year--
		}
	}
	if !isValidDate(year, month, day) {
		return 0, false
	}
	localSeconds := int64(countEpochDays(year, month, day))*secondsPerDay + int64(parts.secondOfDay)
	offsetSeconds := parts.offsetSeconds
	if parts.zone != nil {
		_, offsetSeconds = lookupOffset(parts.zone, localSeconds)
	} else if !parts.hasOffset {
		if offsetSeconds, ok = p.resolveZone(parts.zoneName, localSeconds); !ok {
			return 0, false
		}
	}
	return ToUnixNanos(localSeconds-int64(offsetSeconds), parts.nanos)
}
