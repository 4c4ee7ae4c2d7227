package value

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Day is the length of a day in nanoseconds. All times are in UTC.
const Day = int64(24 * time.Hour)

// ClampTime converts t to Unix nanoseconds, saturating outside the years 1678 to 2262.
func ClampTime(t time.Time) int64 { return int64(t.Sub(time.Unix(0, 0))) }

// Time returns a Time or a Date in UTC.
func (v Value) Time() time.Time { return time.Unix(0, v.Bits).UTC() }

// splitLength returns the length of an Interval, with 30 days in a month. nanoseconds is from 0 to 999.
func (v Value) splitLength() (microseconds, nanoseconds int64) {
	microseconds, nanoseconds = int64(v.Months)*30*(Day/1000)+v.Bits/1000, v.Bits%1000
	if nanoseconds < 0 {
		return microseconds - 1, nanoseconds + 1000
	}
	return microseconds, nanoseconds
}

var timeLayouts = []string{
	"2006-1-2 15:4:5Z07:00", "2006-1-2 15:4:5", "2006-1-2", "2006-1-2 15:4", "2006-1-2 15:4Z07:00",
	"2006-1-2 15:4:5Z07", "2006-1-2 15:4:5Z0700", "2006-1-2 15:4:5 UTC", "2006-1-2 15:4:5 -07:00",
}

// ParseTime parses an ISO 8601 date or timestamp. With no zone it is in UTC.
func ParseTime(text string) (Value, bool) {
	if parsed, ok := ParseUnclampedTime(text); ok {
		return NewTime(ClampTime(parsed)), true
	}
	return Value{}, false
}

// ParseUnclampedTime is ParseTime without the limits of the time range.
func ParseUnclampedTime(text string) (time.Time, bool) {
	// Every layout starts with a year and a hyphen. A failed time.Parse allocates, so other text is rejected first.
	if text = strings.TrimSpace(text); strings.IndexByte(text, '-') != len("2006") {
		return time.Time{}, false
	}
	if index := strings.IndexAny(text, "T "); index >= 0 {
		text = text[:index] + " " + text[index+1:]
	}
	for _, layout := range timeLayouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, true
		}
	}
	return time.Time{}, false
}

// dateOffsetPattern is the UTC offset that JDBC appends to a date.
var dateOffsetPattern = regexp.MustCompile(`^ [-+]\d\d(?::\d\d){0,2}$`)

// ParseDate returns the Date that is written in an ISO 8601 date or timestamp, whatever its UTC offset.
func ParseDate(text string) (Value, bool) {
	text = strings.TrimSpace(text)
	if index := strings.IndexAny(text, "T "); index >= 0 {
		if _, ok := ParseTime(text); !ok && !dateOffsetPattern.MatchString(text[index:]) {
			return Value{}, false
		}
		text = text[:index]
	}
	date, ok := ParseTime(text)
	if ok {
		date.Kind = Date
	}
	return date, ok
}

// units maps each spelling of a calendar or clock unit to an Interval of that length.
var units = func() map[string]Value {
	result := map[string]Value{}
	for spellings, length := range map[string]Value{
		"nanosecond ns": {Bits: 1}, "microsecond usec us µs μs": {Bits: 1e3}, "millisecond msec ms": {Bits: 1e6},
		"second sec s": {Bits: 1e9}, "minute min m": {Bits: 60e9}, "hour hr h": {Bits: 3600e9},
		"day d": {Bits: Day}, "week w": {Bits: 7 * Day},
		"month mon": {Months: 1}, "quarter": {Months: 3}, "year yr y": {Months: 12},
	} {
		length.Kind = Interval
		for _, spelling := range strings.Fields(spellings) {
			if result[spelling] = length; len(spelling) > 1 {
				result[spelling+"s"] = length
			}
		}
	}
	return result
}()

// ParseUnit returns the Interval of one unit, such as "hour" or "MINUTES".
func ParseUnit(name string) (Value, bool) {
	unit, ok := units[strings.ToLower(name)]
	return unit, ok
}

var intervalTerm = regexp.MustCompile(`^\s*(-?)(?:(\d+):(\d+)(?::(\d+(?:\.\d+)?))?|(\d+(?:\.\d+)?)\s*([A-Za-zµμ]+))\s*`)

// ParseInterval parses a sum of terms such as "1 hour 30 minutes" or "2 days 01:30:00".
func ParseInterval(text string) (Value, bool) {
	var months, length float64
	var nanoseconds int64
	for isFirst := true; isFirst || text != ""; isFirst = false {
		match := intervalTerm.FindStringSubmatch(text)
		if match == nil || len(text) > 200 {
			return Value{}, false
		}
		text = text[len(match[0]):]
		for _, term := range [][2]string{{match[2], "h"}, {match[3], "m"}, {match[4], "s"}, {match[5], match[6]}} {
			if term[0] == "" {
				continue
			}
			amount, err := strconv.ParseFloat(match[1]+term[0], 64)
			unit, ok := ParseUnit(term[1])
			if err != nil || !ok {
				return Value{}, false
			}
			whole, fraction := math.Modf(amount)
			wholeMonths, monthFraction := math.Modf(amount * float64(unit.Months))
			months += wholeMonths
			length += math.Abs(amount) * float64(unit.Bits+int64(unit.Months)*31*Day)
			nanoseconds += int64(whole)*unit.Bits + int64(math.Round(fraction*float64(unit.Bits)+monthFraction*30*float64(Day)))
		}
	}
	return Value{Kind: Interval, Months: int32(months), Bits: nanoseconds}, length < 0x1p63
}

func appendInterval(dst []byte, v Value) []byte {
	var terms []string
	for index, amount := range []int64{int64(v.Months / 12), int64(v.Months % 12), v.Bits / Day} {
		if unit := []string{"year", "month", "day"}[index]; amount == 1 || amount == -1 {
			terms = append(terms, fmt.Sprint(amount, " ", unit))
		} else if amount != 0 {
			terms = append(terms, fmt.Sprint(amount, " ", unit, "s"))
		}
	}
	if clock := v.Bits % Day; clock < 0 {
		terms = append(terms, "-"+NewTime(-clock).Time().Format("15:04:05.999999999"))
	} else if clock > 0 || len(terms) == 0 {
		terms = append(terms, NewTime(clock).Time().Format("15:04:05.999999999"))
	}
	return append(dst, strings.Join(terms, " ")...)
}
