package eventtime

import (
	"bytes"
	"slices"
	"strings"
	"time"
)

// partKind is a component of a time that has a field of its own.
type partKind uint8

const (
	partZone partKind = iota + 1
	// partPossibleZone has a name that is more often something else, so it counts only if its value is a zone.
	partPossibleZone
	// partOtherZone and partOtherTimeOfDay have further words in their names, so they may describe something other than the event.
	partOtherZone
	partOtherTimeOfDay
	partYear
	partMonth
	partDay
	partTimeOfDay
	partHour
	partMinute
	partSecond
	partMeridiem
	partKindLimit
)

var partFields = func() map[string]*Field {
	fields := map[string]*Field{}
	for kind, names := range map[partKind]string{
		partZone: `tz tzname tzid tzinfo tzoffset timezone timezoneid timezonename timezoneoffset event.timezone eventtimezone logtimezone
			utcoffset gmtoffset gmtoff zoneoffset zeitzone`,
		partPossibleZone: "zone zoneid offset",
		partYear:         "year yyyy jahr", partMonth: "month mon monat", partDay: "day dayofmonth mday",
		partTimeOfDay: "timeofday tod clock clocktime", partHour: "hour hr hh stunde", partMinute: "minute min", partSecond: "second sec",
		partMeridiem: "ampm meridiem",
	} {
		for name := range strings.FieldsSeq(names) {
			fields[name] = &Field{part: kind}
		}
	}
	return fields
}()

// LookupPart returns the description of a flattened name that holds a component of a time, such as its zone, or nil.
func LookupPart(name []byte) *Field {
	var buffer [maxFoldedNameBytes]byte
	if field := partFields[string(foldName(&buffer, name))]; field != nil {
		return field
	}
	switch last := foldName(&buffer, name[bytes.LastIndexByte(name, '.')+1:]); {
	case bytes.Contains(last, []byte("timezone")), bytes.Contains(last, []byte("utcoffset")), bytes.HasSuffix(last, []byte("tz")):
		return &otherZoneField
	case bytes.Contains(last, []byte("time")):
		return &otherTimeOfDayField
	}
	return nil
}

var otherZoneField, otherTimeOfDayField = Field{part: partOtherZone}, Field{part: partOtherTimeOfDay}

// IsPart reports whether f is from LookupPart.
func (f *Field) IsPart() bool { return f.part != 0 }

// typographyReplacer restores the ASCII of a timestamp that a locale or a word processor has formatted.
var typographyReplacer = strings.NewReplacer(
	"\u00a0", " ", "\u2002", " ", "\u2003", " ", "\u2007", " ", "\u2009", " ", "\u200a", " ", "\u202f", " ", "\u3000", " ",
	"\u2010", "-", "\u2011", "-", "\u2012", "-", "\u2013", "-", "\u2212", "-", "\u2236", ":",
	"\u200b", "", "\u200e", "", "\u200f", "", "\u202a", "", "\u202c", "",
)

// normalizeTypography returns nil if text has none of the characters of typographyReplacer.
func normalizeTypography(text []byte) []byte {
	if bytes.IndexByte(text, 0xe2) < 0 && bytes.IndexByte(text, 0xc2) < 0 && bytes.IndexByte(text, 0xe3) < 0 { // Their first bytes in UTF-8
		return nil
	}
	if normalized := typographyReplacer.Replace(string(text)); len(normalized) != len(text) {
		return []byte(normalized)
	}
	return nil
}

// matchWhole reads the concatenation of texts as one timestamp.
func matchWhole(texts ...[]byte) (parts timeParts, ok bool) {
	rest, isFound := matchTimestamp(slices.Concat(texts...), &parts)
	return parts, isFound && len(rest) == 0
}

func (t *timeParts) hasZone() bool { return t.hasOffset || t.zoneName != nil || t.unixNanos != 0 }

func (t *timeParts) isMidnight() bool { return t.unixNanos == 0 && t.secondOfDay == 0 && t.nanos == 0 }

// hasPlaceholderDate reports whether the date is one that spreadsheets and libraries give to a time of day.
func (t *timeParts) hasPlaceholderDate() bool {
	return t.hasYear && (t.year <= 1904 || t.year == 1970 && t.month == 1 && t.day == 1)
}

// matchDate reads a date that is complete by itself, and has no time of day.
func matchDate(text []byte) (parts timeParts, ok bool) {
	// No date has the day 59, so none can take a component from this time.
	parts, ok = matchWhole(bytes.TrimSpace(text), []byte(" 23:59:59"))
	return parts, ok && parts.secondOfDay == secondsPerDay-1
}

// matchTimeOfDay reads a time of day that has no date, or a placeholder for one.
func matchTimeOfDay(text []byte) (parts timeParts, ok bool) {
	if parts, ok = matchWhole(text); ok {
		return parts, parts.hasPlaceholderDate() && !parts.isMidnight()
	}
	return matchWhole([]byte("2000-01-01 "), bytes.TrimSpace(text))
}

// parseNumber returns -1 unless text is an integer from minimum to maximum.
func parseNumber(text []byte, minimum, maximum int) (number int) {
	scanner := timestampScanner{rest: text}
	if !scanner.scanNumber(&number, 1, 4) || len(scanner.rest) > 0 || number < minimum || number > maximum {
		return -1
	}
	return number
}

// applyMeridiem moves a time on the 12-hour clock to the half of the day that starts text, if any does.
func (t *timeParts) applyMeridiem(text []byte) {
	hour := t.secondOfDay / secondsPerHour
	if len(text) == 0 || hour < 1 || hour > 12 {
		return
	}
	scanner := timestampScanner{rest: text[1:]}
	if scanner.scanByte('.') {
		scanner.scanByte(' ')
	}
	switch half := text[0] | 0x20; {
	case !scanner.scanWord("m") && !scanner.scanWord("M"):
	case half == 'a' && hour == 12:
		t.secondOfDay -= 12 * secondsPerHour
	case half == 'p' && hour < 12:
		t.secondOfDay += 12 * secondsPerHour
	}
}

// maxUnknownZoneCount bounds the names of one request that are searched in the file system in vain.
const maxUnknownZoneCount = 16

// applyZone gives parts, which have no zone, the one that is the whole of text. It reports false if that is none, or is ambiguous.
func (p *Parser) applyZone(parts *timeParts, text []byte) bool {
	if string(text) == "Z" || bytes.EqualFold(text, []byte("UTC")) {
		parts.offsetSeconds, parts.hasOffset = 0, true
		return true
	}
	zoned, isZone := matchWhole([]byte("2000-01-01 00:00:00 "), text)
	if !isZone && bytes.IndexByte(text, ':') > 0 { // +5:30
		zoned, isZone = matchWhole([]byte("2000-01-01 00:00:00 UTC"), text)
	}
	switch offsetSeconds, isAbbreviation := abbreviationOffsets[string(text)]; {
	case isZone && zoned.hasOffset:
		parts.offsetSeconds, parts.hasOffset = zoned.offsetSeconds, true
	case isAbbreviation && offsetSeconds != ambiguousOffset:
		parts.zoneName = text
	case !bytes.ContainsRune(text, '/') || len(p.unknownZones) == maxUnknownZoneCount || slices.Contains(p.unknownZones, string(text)):
		return false
	default:
		if parts.zone = loadZone(text); parts.zone == nil {
			p.unknownZones = append(p.unknownZones, string(text))
			return false
		}
	}
	return true
}

// zoneSource describes where an event has a zone, apart from its timestamp.
type zoneSource struct {
	// mayBeOther marks a field or position that more often has something else.
	mayBeOther     bool
	followsMessage bool
}

// resolveWithZoneField resolves parts, which have no zone, with the one in another field of their event. An offset belongs to a
// timestamp. A name may also be that of a user's zone beside a time in UTC, so a time that it would change is a guess.
func (p *Parser) resolveWithZoneField(parts timeParts, zoneText []byte, source zoneSource) (unixNanos int64, hasTime, isGuessed bool) {
	unixNanos, hasTime = p.resolveParts(&parts)
	// -12 and -1000, unlike -0800 and -10:00
	mayBeAmount := (source.mayBeOther || len(zoneText) <= len("-12") && bytes.HasPrefix(zoneText, []byte("-"))) &&
		len(zoneText) > 1 && zoneText[1]-'1' < 9 && bytes.IndexByte(zoneText, ':') < 0
	if mayBeAmount || !p.applyZone(&parts, zoneText) || parts.hasOffset && !isOffsetInUse(time.Duration(parts.offsetSeconds)*time.Second) {
		return unixNanos, hasTime, !source.mayBeOther && p.hasDefaultZone()
	}
	zonedNanos, _ := p.resolveParts(&parts)
	if !parts.hasOffset && !p.hasDefaultZone() || source.followsMessage && (source.mayBeOther || !parts.hasOffset) {
		return unixNanos, hasTime, zonedNanos != unixNanos
	}
	return zonedNanos, hasTime, !parts.hasOffset && zonedNanos != unixNanos
}

func (p *Parser) hasDefaultZone() bool { return p.Zone == nil || p.Zone.String() == time.UTC.String() }
