package eventtime

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"
)

// nameClass says what a name that is composed of nameWords dates. A lower class has precedence, and 0 dates nothing.
type nameClass uint8

const (
	// classOccurrence dates the event itself, as log_date and meta.timestamp do.
	classOccurrence nameClass = iota + 1
	// classCreation dates a record, as created_at does. After a message, it dates something that the message is about.
	classCreation
	// classObservation dates a later step, as receivedAt does.
	classObservation
	// classSubject dates what a record is about, as order_date does. In an object, or after a message or an event's name, it dates nothing.
	classSubject
)

type nameWord struct {
	class nameClass
	// isTime marks the words of which a name needs one, and isInstant those that no duration has in its name.
	isTime, isInstant bool
	// isUTC marks the words that name that zone.
	isUTC bool
	// isDate marks the words for a day, and a name whose other words name no time.
	isDate bool
	// mayDateOtherStep marks the words that can name an earlier or later step beside another time, as in request_timestamp.
	mayDateOtherStep bool
}

// nameWords is an allowlist: any other word, as in expires_at and user.created_at, shows that a name dates something else.
var nameWords = func() map[string]nameWord {
	words := map[string]nameWord{}
	for list, description := range map[string]nameWord{
		`date datum fecha дата 日付 日期`:                                                          {class: classOccurrence, isTime: true, isInstant: true, isDate: true},
		`timestamp stamp datetime ts epoch at when zeitstempel zeitpunkt horodatage 日時 时间戳 일시`: {class: classOccurrence, isTime: true, isInstant: true},
		`time dt on zeit uhrzeit hora heure tijd время 時刻 时间 시간`:                               {class: classOccurrence, isTime: true},
		`event evt log logged occurred local iso iso8601 rfc3339 unix s sec secs seconds ms msec millis
			us usec micros ns nano nanos str string meta metadata fields attributes`: {class: classOccurrence},
		`audit activity access action operation record recorded entry message msg request req transaction
			generated emitted detected detection alert header id source system`: {class: classOccurrence, mayDateOtherStep: true},
		`utc gmt`: {class: classOccurrence, isUTC: true},
		`created`: {class: classCreation, isTime: true, isInstant: true},
		`query call attempt visit click scan order payment purchase sale trade`:                      {class: classSubject},
		`create creation start started begin published sent inserted first seen data payload detail`: {class: classCreation},
		`received receive observed reported collected`:                                               {class: classObservation},
	} {
		for word := range strings.FieldsSeq(list) {
			words[word] = description
		}
	}
	return words
}()

// classifyName describes a flattened name by its words. The class is 0 unless all are in nameWords, with a time in the last part.
func classifyName(name []byte) (combined nameWord) {
	const maxNameBytes = 64
	if len(name) > maxNameBytes || bytes.HasPrefix(name, []byte("_time.")) {
		return nameWord{}
	}
	isWordByte := func(character byte) bool {
		return isLetter(character) || isDigit(character) || character >= utf8.RuneSelf
	}
	isUpper := func(character byte) bool { return character-'A' < 26 }
	for start, end := 0, 0; start < len(name); start = end {
		if end++; !isWordByte(name[start]) {
			combined.isTime = combined.isTime && name[start] != '.'
			continue
		}
		for end < len(name) && isWordByte(name[end]) && (!isUpper(name[end]) || isUpper(name[end-1])) {
			end++
		}
		text := bytes.ToLower(name[start:end])
		word := nameWords[string(text)]
		if word.class == 0 || word.class == classSubject && bytes.IndexByte(name[end:], '.') >= 0 || end == len(name) && string(text) == "id" {
			return nameWord{}
		}
		combined = nameWord{
			class: max(combined.class, word.class), isTime: combined.isTime || word.isTime, isInstant: combined.isInstant || word.isInstant, isUTC: combined.isUTC || word.isUTC,
			isDate: word.isDate && !combined.isTime || combined.isDate && !word.isTime, mayDateOtherStep: combined.mayDateOtherStep || word.mayDateOtherStep,
		}
	}
	if !combined.isTime {
		return nameWord{}
	}
	return combined
}

// inferTime dates an event in which no known field holds a time. The evidence is weaker, so a time in the future is not taken.
func (s *Selector) inferTime(candidates []candidate) Selection {
	selection := Selection{ReplacedIndex: -1}
	bestClass := classSubject + 1
	for index := range candidates {
		current := &candidates[index]
		name := current.field.words
		if name.class == 0 || name.class >= bestClass || current.followsMessage || len(current.text) == 0 {
			continue
		}
		nanos, isTime := s.ParseValue(current.text)
		if _, isNumber := parseUnixTime(current.text); isNumber {
			// Ten digits in request_time are more probably a duration in nanoseconds.
			isTime = s.isRecent(nanos) && (name.isInstant || len(current.text) >= len("1000000000000"))
		}
		var joinedText []byte
		if !isTime && index+1 < len(candidates) { // The time of day may be in the next field.
			joinedText = slices.Concat(current.text, []byte(" "), candidates[index+1].text)
			nanos, isTime = s.parseOtherFormat(joinedText)
		}
		mayRecur := name.class == classCreation || name.class == classSubject
		if isTime && mayRecur && s.isOlderThan(nanos, maxCreationAge) && s.hasMessage(name.class) {
			continue
		}
		if isTime && nanos >= minNumberNanos && !s.isFuture(nanos) {
			selection, bestClass = Selection{UnixNanos: nanos, HasTime: true, MayRecur: mayRecur, ReplacedIndex: -1, index: index, joinedText: joinedText}, name.class
		} else if _, isTimestamp := matchTimestamp(current.text, new(timeParts)); isTimestamp {
			// A field of a later class does not silently replace an unusable timestamp.
			selection.HasTime, bestClass = false, name.class+1
		}
	}
	return selection
}
