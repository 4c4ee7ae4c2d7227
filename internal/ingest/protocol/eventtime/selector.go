package eventtime

import (
	"bytes"
	"slices"
	"strconv"
	"time"
)

// maxCurrentAge is how far from the time of receipt a time is current. A number that may be a duration in nanoseconds, and is not
// current, yields to a later field that is. It would otherwise move a live event out of its retention.
const maxCurrentAge = 30 * 24 * time.Hour

// Past these ages, a value with two readings does not date its event, unless the sender names its field.
const (
	// maxDurationLikeAge applies to a number of seconds that may be a duration in nanoseconds.
	maxDurationLikeAge = 10 * 365 * 24 * time.Hour
	// maxCreationAge applies to a creation time before a message, where a serializer that sorts keys puts any.
	maxCreationAge = 5 * 365 * 24 * time.Hour
)

// Selector chooses the time of one event after another: call AddValue for each time field and AddPart for each component, then SelectTime.
type Selector struct {
	Parser
	// HasField reports whether the current event has, so far, a field that was not passed to AddValue.
	HasField func(name string) bool

	candidates []candidate
	// partTexts has the first value of each kind of component, if hasParts.
	partTexts [partKindLimit][]byte
	hasParts  bool
	// partFollowsMessage marks the values in partTexts that may describe the subject of a message.
	partFollowsMessage [partKindLimit]bool
	// texts backs partTexts and candidate.value.
	texts []byte
}

type candidate struct {
	field     *Field
	unixNanos int64
	// text is value, but only if that is not a time by itself, or other fields decide how it is read. joinedText is set if
	// unixNanos is from value and the time of day in another field.
	value, text, joinedText                       []byte
	isTime, isStandard, mayBeDuration, isRepeated bool
	// followsMessage is set only for classCreation and classSubject.
	followsMessage bool
}

// namedField describes Settings.FieldName, unless that is a standard name.
var namedField = Field{rank: 1}

// Reset starts a request. It returns the description of parser.FieldName.
func (s *Selector) Reset(parser Parser) *Field {
	s.Parser, s.candidates, s.texts = parser, s.candidates[:0], s.texts[:0]
	s.partTexts, s.hasParts = [partKindLimit][]byte{}, false
	if field := standardFields[parser.FieldName]; field != nil {
		return field
	}
	return &namedField
}

// AddValue adds the text of a value, which is not retained.
func (s *Selector) AddValue(field *Field, text []byte) {
	s.candidates = append(s.candidates, candidate{})
	added := &s.candidates[len(s.candidates)-1]
	added.field, added.value = field, s.copyText(text)
	if class := field.words.class; (class == classCreation || class == classSubject) && (!s.candidates[0].isStandard || !s.candidates[0].isTime) {
		added.followsMessage = s.hasMessage(class)
	}
	if !field.isPart && !field.isInferred {
		if added.unixNanos, added.isTime = s.parseStandard(text); !added.isTime {
			added.unixNanos, added.isTime = s.parseOtherFormat(text)
		} else if added.isStandard = field.isStandard; isUnixTimeSyntax(text) {
			added.isTime, added.mayBeDuration = s.isPlausibleNumber(field, added.unixNanos), field.isAmbiguous && isShortInteger(text)
			if added.mayBeDuration && s.FieldName == "" && len(text) <= len("1000000000") && s.isOlderThan(added.unixNanos, maxDurationLikeAge) {
				added.isTime = false
				return
			}
		}
	}
	if !added.isTime || field.hasZonePart || field.companions != nil {
		added.text = added.value
	}
}

// AddPart adds the text of a value whose field is from LookupPart.
func (s *Selector) AddPart(field *Field, text []byte) {
	if s.partTexts[field.part] == nil && len(text) > 0 && (field.part != partOtherTimeOfDay || bytes.IndexByte(text[:min(len(text), len("15:"))], ':') > 0) {
		s.partTexts[field.part], s.hasParts = s.copyText(text), true
		s.partFollowsMessage[field.part] = field.part != partOtherTimeOfDay && s.hasMessage(classCreation)
	}
}

func (s *Selector) hasPartAfterMessage(kind partKind) bool {
	return s.partTexts[kind] != nil && s.partFollowsMessage[kind]
}

func (s *Selector) copyText(text []byte) []byte {
	start := len(s.texts)
	s.texts = append(s.texts, text[:min(len(text), maxTimestampBytes)]...)
	return s.texts[start:]
}

// hasMessage reports whether the event has, so far, a message whose subject a field of class may date.
func (s *Selector) hasMessage(class nameClass) bool {
	return s.HasField("msg") || s.HasField("message") || class == classSubject && s.HasField("event")
}

func (s *Selector) isOlderThan(unixNanos int64, age time.Duration) bool {
	return s.ReceiptTime.Sub(time.Unix(0, unixNanos)) > age
}

// isShortInteger reports whether text may be a duration in nanoseconds. Unix time in milliseconds has one more digit than any.
func isShortInteger(text []byte) bool {
	digits, rest := cutDigits(text)
	return len(rest) == 0 && len(digits) < len("1000000000000")
}

func (s *Selector) isCurrent(unixNanos int64) bool {
	return s.ReceiptTime.Sub(time.Unix(0, unixNanos)).Abs() <= maxCurrentAge
}

// UnreviewedTime is the time of an event under Parser.SkipsReview. It identifies and locates a request that was first sent at cluster version 3.
type UnreviewedTime struct {
	UnixNanos         int64
	HasTime, MayRecur bool
}

// Selection is the time of one event.
type Selection struct {
	UnixNanos int64
	// ReplacedIndex counts the calls of AddValue up to the value that _time replaces, or is -1 if all values stay as they were sent.
	ReplacedIndex int
	// MayRecur marks the creation time of a record, which other events about that record have too.
	HasTime, MayRecur bool
	// IsGuessed marks a time that another field contradicts, or that has another plausible reading.
	IsGuessed bool
	// Unreviewed is set if IsReviewed.
	IsReviewed bool
	Unreviewed UnreviewedTime

	// index is that of the candidate with the time or its date, or -1 if it is from components. joinedText is that of a candidate.
	index      int
	joinedText []byte
}

// SelectTime ends the event.
func (s *Selector) SelectTime() Selection {
	candidates := s.candidates
	s.candidates, s.texts = candidates[:0], s.texts[:0]
	if len(candidates) == 1 && !s.hasParts { // Most events have one standard time, which needs no review.
		if only := &candidates[0]; only.isTime && only.isStandard && !only.mayBeDuration && only.unixNanos >= minNumberNanos {
			return Selection{UnixNanos: only.unixNanos, HasTime: true}
		}
	}
	selection := s.selectByPrecedence(candidates)
	if !s.SkipsReview && (len(candidates) > 0 || s.hasParts) {
		selection = s.reviewSelection(candidates, selection)
	}
	if s.hasParts {
		s.partTexts, s.hasParts = [partKindLimit][]byte{}, false
	}
	return selection
}

// selectByPrecedence chooses the first usable field, whatever the others say.
func (s *Selector) selectByPrecedence(candidates []candidate) Selection {
	if len(candidates) == 0 {
		return Selection{ReplacedIndex: -1}
	}
	index := 0
	if first := &candidates[0]; len(candidates) > 1 || !first.isTime || !first.isStandard {
		s.applyContext(candidates)
		if index = findBest(candidates, true); index < 0 {
			return s.inferTime(candidates)
		}
		if other := findBest(candidates, false); other >= 0 && !s.isCurrent(candidates[index].unixNanos) && s.isCurrent(candidates[other].unixNanos) {
			index = other
		}
	}
	selection := Selection{UnixNanos: candidates[index].unixNanos, ReplacedIndex: -1, HasTime: true, index: index, joinedText: candidates[index].joinedText}
	if candidates[index].isStandard && !candidates[index].isRepeated {
		selection.ReplacedIndex = index
	}
	return selection
}

// applyContext applies the rules that involve several fields of the event.
func (s *Selector) applyContext(candidates []candidate) {
	// positions[rank] is 1 + the index of the field's value, 0 if it has none, and -1 if it has several, which form an array.
	var positions [len(knownFields) + 1]int32
	// hasConflict[rank] is set if the values of a repeated field are not all the same time, to within a second.
	var hasConflict [len(knownFields)]bool
	var firstIndexes [len(knownFields)]int32
	for index := range candidates {
		if candidates[index].field.isInferred {
			continue
		}
		current, rank := &candidates[index], candidates[index].field.rank
		if positions[rank] == 0 {
			positions[rank], firstIndexes[rank] = int32(index+1), int32(index)
			continue
		}
		first := &candidates[firstIndexes[rank]]
		isEqual := first.isTime && current.isTime && first.unixNanos/nanosPerSecond == current.unixNanos/nanosPerSecond
		positions[rank], hasConflict[rank] = -1, hasConflict[rank] || !isEqual
	}
	for index := range candidates {
		current := &candidates[index]
		switch field, next := current.field, positions[current.field.rank+1]; {
		case field.isStandard && positions[field.rank] < 0: // The values stay, as an array.
			current.isTime, current.isRepeated = !hasConflict[field.rank], true
		case field.companions != nil:
			current.isTime = current.isTime && slices.ContainsFunc(field.companions, s.HasField)
		case field.hasZonePart && next > 0:
			current.unixNanos, current.isTime = s.parseOtherFormat(slices.Concat(current.text, []byte(" "), candidates[next-1].text))
		case current.isTime && next > 0 && candidates[next-1].field.isPart:
			if nanos, err := strconv.ParseInt(string(candidates[next-1].text), 10, 64); err == nil && nanos >= 0 && nanos < nanosPerSecond {
				current.unixNanos, current.isTime = ToUnixNanos(current.unixNanos/nanosPerSecond, nanos)
			}
		case !current.isTime && field.timeOfDayName != "":
			if position := positions[LookupField([]byte(field.timeOfDayName)).rank]; position > 0 {
				current.joinedText = slices.Concat(current.text, []byte(" "), candidates[position-1].text)
				current.unixNanos, current.isTime = s.parseOtherFormat(current.joinedText)
				current.isStandard, current.mayBeDuration = false, false
			}
		}
	}
}

// findBest returns the index of the time with the highest precedence, or -1. Standard forms in standard fields come first.
func findBest(candidates []candidate, allowsDurations bool) int {
	bestIndex, bestRank := -1, 2*len(knownFields)
	for index := range candidates {
		current := &candidates[index]
		rank := current.field.rank
		if !current.isStandard {
			rank += len(knownFields)
		}
		if current.isTime && (allowsDurations || !current.mayBeDuration) && rank < bestRank {
			bestIndex, bestRank = index, rank
		}
	}
	return bestIndex
}
