package eventtime

import (
	"bytes"
	"time"
)

const (
	// maxDisagreement is how far apart two times of one event may be, such as its start and its end, and still agree.
	maxDisagreement = 5 * time.Minute
	// Every zone's offset is a multiple of zoneStep, up to maxZoneOffset.
	zoneStep, maxZoneOffset = 15 * time.Minute, 14 * time.Hour
)

// reading is a time that is under review.
type reading struct {
	Selection
	// parts is valid if hasParts. A number has none.
	parts    timeParts
	hasParts bool
	// isUTC reports that the name of the field with the time of day says so, and hasZoneField that another field has a zone.
	isUTC, hasZoneField bool
}

// reviewSelection checks the choice of selectByPrecedence against the other fields of the event. It completes the time from
// those that hold its components, and marks it as guessed if one that dates the event too disagrees. A field that may as well
// describe something else changes no time: it only makes it a guess.
func (s *Selector) reviewSelection(candidates []candidate, selected Selection) Selection {
	r := reading{Selection: selected}
	if s.normalizeCandidates(candidates) {
		r.Selection = s.selectByPrecedence(candidates)
	}
	if r.joinedText != nil {
		if _, isDate := matchDate(candidates[r.index].value); !isDate { // The hour has been read as its day.
			r.HasTime = false
		}
	}
	if s.FieldName == "" && (!r.HasTime || !candidates[r.index].field.acceptsAnyNumber) {
		s.assembleTime(candidates, &r)
	}
	if r.HasTime && (r.hasParts || s.hasParts || candidates[r.index].field.words.isUTC) {
		s.applyParts(candidates, &r)
	}
	if r.HasTime && s.FieldName == "" && r.index >= 0 && !candidates[r.index].field.acceptsAnyNumber {
		s.compareCandidates(candidates, &r)
	}
	if r.ReplacedIndex = selected.ReplacedIndex; !r.HasTime || r.UnixNanos != selected.UnixNanos {
		r.ReplacedIndex = -1
	}
	r.IsGuessed, r.IsReviewed = r.IsGuessed && r.HasTime, true
	r.Unreviewed = UnreviewedTime{UnixNanos: selected.UnixNanos, HasTime: selected.HasTime, MayRecur: selected.MayRecur}
	return r.Selection
}

// normalizeCandidates reads again the values that typography has made unusable, and reports whether there are any.
func (s *Selector) normalizeCandidates(candidates []candidate) (isChanged bool) {
	for index := range candidates {
		if current := &candidates[index]; !current.isTime {
			if normalized := normalizeTypography(current.value); normalized != nil {
				current.value, current.text, isChanged = normalized, normalized, true
				if !current.field.isPart && !current.field.isInferred {
					current.unixNanos, current.isTime = s.parseOtherFormat(normalized)
				}
			}
		}
	}
	return isChanged
}

// parseParts sets r.parts to the selected value, and reports false for a number.
func (r *reading) parseParts(candidates []candidate) bool {
	if !r.hasParts && r.joinedText != nil {
		r.parts, r.hasParts = matchWhole(r.joinedText)
	} else if !r.hasParts && r.index >= 0 && !candidates[r.index].field.hasZonePart {
		_, r.hasParts = matchTimestamp(bytes.Trim(candidates[r.index].value, " []"), &r.parts)
		r.hasParts = r.hasParts && r.parts.unixNanos == 0
	}
	return r.hasParts
}

// datesEvent reports whether the name of c says that it has the time of the event itself.
func (c *candidate) datesEvent() bool {
	return !c.field.isPart && c.field.companions == nil && c.field.words.class <= classOccurrence
}

// assembleTime joins a date and a time of day from different fields, unless one field has both.
func (s *Selector) assembleTime(candidates []candidate, r *reading) {
	var date timeParts
	dateIndex, hasDate, mayBeInstant := -1, false, false
	if r.HasTime {
		source := &candidates[r.index]
		if r.joinedText == nil && r.UnixNanos%int64(zoneStep) == 0 {
			date, hasDate = s.readDate(source)
			// Under a name such as timestamp, midnight may be meant, and another field may have that instant in local time.
			mayBeInstant = hasDate && !source.field.words.isDate
			hasDate = hasDate && (!mayBeInstant || source.isLocal())
		}
		if hasDate {
			dateIndex = r.index
		} else if r.UnixNanos >= minNumberNanos && (!source.field.isInferred || source.datesEvent()) {
			return
		}
	}
	if !hasDate {
		if date, dateIndex, hasDate = s.findDate(candidates, !r.HasTime); !hasDate {
			return
		}
	}
	timeOfDay, timeIndex, hasTimeOfDay := s.findTimeOfDay(candidates, dateIndex)
	isGuessed := !hasTimeOfDay && r.HasTime && dateIndex == r.index
	if isGuessed { // Any time of day is more probable than midnight.
		timeOfDay, hasTimeOfDay = s.findOtherTimeOfDay(candidates)
	}
	if !hasTimeOfDay {
		return
	}
	date.secondOfDay, date.nanos = timeOfDay.secondOfDay, timeOfDay.nanos
	// The zone of a date or of a placeholder is often only that of its serializer.
	if date.hasOffset && date.offsetSeconds == 0 && (s.getZoneText() != nil || !s.hasDefaultZone()) {
		date.hasOffset = false
	}
	if timeOfDay.hasZone() && (!timeOfDay.hasPlaceholderDate() || timeOfDay.offsetSeconds != 0) {
		date.offsetSeconds, date.hasOffset, date.zoneName = timeOfDay.offsetSeconds, timeOfDay.hasOffset, timeOfDay.zoneName
	}
	unixNanos, isTime := s.resolveParts(&date)
	switch hasWholeTime := r.HasTime && dateIndex != r.index && r.UnixNanos >= minNumberNanos; {
	case hasWholeTime: // Partition columns have its hour.
		difference := time.Unix(0, r.UnixNanos).Sub(time.Unix(0, unixNanos))
		isInHour := !timeOfDay.hasSeconds && difference >= 0 && difference < time.Hour
		r.IsGuessed = !isTime || !isInHour && difference.Abs() > maxDisagreement
	case !isTime || s.isFuture(unixNanos) || !r.HasTime && s.mayDateSubject(&timeOfDay):
		r.IsGuessed = true
	default:
		*r = reading{parts: date, hasParts: true, isUTC: timeIndex >= 0 && candidates[timeIndex].field.words.isUTC}
		r.UnixNanos, r.HasTime, r.index, r.IsGuessed = unixNanos, true, dateIndex, isGuessed || mayBeInstant
		r.MayRecur = dateIndex >= 0 && !candidates[dateIndex].datesEvent()
	}
}

// mayDateSubject reports whether timeOfDay and its date may be those of a booking or a schedule that the event's message is about.
// A logger writes seconds, and writes the components of its time before the message.
func (s *Selector) mayDateSubject(timeOfDay *timeParts) bool {
	return !timeOfDay.hasSeconds && s.hasMessage(classSubject) || s.hasPartAfterMessage(partDay) || s.hasPartAfterMessage(partHour)
}

// readDate reads a date without a time of day. Spreadsheets, databases and data frames write it as its midnight.
func (s *Selector) readDate(source *candidate) (date timeParts, ok bool) {
	if date, ok = matchWhole(source.value); ok && date.unixNanos == 0 {
		return date, date.isMidnight() && !date.hasPlaceholderDate()
	} else if unixNanos, isNumber := s.ParseRecentUnixTime(source.value); isNumber {
		year, month, day := time.Unix(0, unixNanos).UTC().Date()
		return timeParts{year: year, month: int(month), day: day, hasYear: true}, unixNanos%(secondsPerDay*nanosPerSecond) == 0
	}
	return matchDate(source.value)
}

// findDate returns the index of the candidate with the date, or -1 if it has several fields. Unless allowsAnyClass, that dates the event.
func (s *Selector) findDate(candidates []candidate, allowsAnyClass bool) (date timeParts, dateIndex int, ok bool) {
	monthText, dayText := s.partTexts[partMonth], s.partTexts[partDay]
	for index := range candidates {
		current := &candidates[index]
		if current.field.isPart || current.followsMessage || !current.datesEvent() && (!allowsAnyClass || current.field.words.class == 0) {
			continue
		}
		switch found, isDate := s.readDate(current); {
		case isDate && (!ok || current.datesEvent() && !candidates[dateIndex].datesEvent()):
			date, dateIndex, ok = found, index, true
		case !current.datesEvent() || !current.field.words.isInstant:
		case dayText == nil && parseNumber(current.value, 1, 31) > 0:
			dayText = current.value
		case monthText == nil && nameNumbers[string(bytes.ToLower(current.value))] > 0:
			monthText = current.value
		}
	}
	if ok && candidates[dateIndex].datesEvent() {
		return date, dateIndex, true
	} else if whole, isDate := s.readDate(&candidate{value: dayText}); isDate {
		return whole, -1, true
	}
	month, day := max(parseNumber(monthText, 1, 12), nameNumbers[string(bytes.ToLower(bytes.TrimSuffix(monthText, []byte("."))))]), parseNumber(dayText, 1, 31)
	if month > 0 && day > 0 {
		year := parseNumber(s.partTexts[partYear], 1970, 2099)
		return timeParts{year: max(year, 0), month: month, day: day, hasYear: year > 0}, -1, true
	}
	return date, dateIndex, ok
}

// findTimeOfDay prefers the candidate after dateIndex. timeIndex is -1 for a time from other fields.
func (s *Selector) findTimeOfDay(candidates []candidate, dateIndex int) (timeOfDay timeParts, timeIndex int, ok bool) {
	for offset := range candidates {
		timeIndex = (dateIndex + 1 + offset) % len(candidates)
		if current := &candidates[timeIndex]; current.datesEvent() || dateIndex >= 0 && current.field.words.class == candidates[dateIndex].field.words.class {
			if timeOfDay, ok = matchTimeOfDay(current.value); ok {
				return timeOfDay, timeIndex, true
			}
		}
	}
	for _, kind := range [...]partKind{partTimeOfDay, partHour} {
		if timeOfDay, ok = matchTimeOfDay(s.partTexts[kind]); ok {
			return timeOfDay, -1, true
		}
	}
	hour, minute, second := parseNumber(s.partTexts[partHour], 0, 23), parseNumber(s.partTexts[partMinute], 0, 59), parseNumber(s.partTexts[partSecond], 0, 60)
	return timeParts{secondOfDay: hour*secondsPerHour + max(minute, 0)*60 + max(second, 0), hasSeconds: second >= 0}, -1, hour >= 0
}

func (s *Selector) findOtherTimeOfDay(candidates []candidate) (timeOfDay timeParts, ok bool) {
	for index := range candidates {
		if timeOfDay, ok = matchTimeOfDay(candidates[index].value); ok {
			return timeOfDay, true
		}
	}
	return matchTimeOfDay(s.partTexts[partOtherTimeOfDay])
}

func (s *Selector) getZoneText() []byte {
	if text := s.partTexts[partZone]; text != nil {
		return text
	}
	return s.partTexts[partPossibleZone]
}

// applyParts completes a timestamp with the year, the half of the day and the zone that it lacks. A year is a component only of a time
// from several fields: beside a whole timestamp it may be that of a product.
func (s *Selector) applyParts(candidates []candidate, r *reading) {
	hasSeveralFields := r.hasParts || r.joinedText != nil
	if r.index >= 0 && bytes.HasSuffix(candidates[r.index].value, []byte("Z")) && !r.hasParts || !r.parseParts(candidates) {
		return
	}
	completed := r.parts
	if yearText := s.partTexts[partYear]; !completed.hasYear && yearText != nil {
		dated := completed
		dated.year, dated.hasYear = parseNumber(yearText, 1970, 2099), true
		if datedNanos, isTime := s.resolveParts(&dated); hasSeveralFields && dated.year > 0 && isTime && !s.isFuture(datedNanos) && !s.hasPartAfterMessage(partYear) {
			completed = dated
		} else if dated.year != time.Unix(0, r.UnixNanos).UTC().Year() {
			r.IsGuessed = true
		}
	}
	completed.applyMeridiem(s.partTexts[partMeridiem])
	switch zoneText := s.getZoneText(); {
	case completed.hasZone():
	case r.isUTC || r.index >= 0 && candidates[r.index].field.words.isUTC:
		completed.hasOffset = true
	case zoneText != nil:
		var isGuessed bool
		source := zoneSource{mayBeOther: s.partTexts[partZone] == nil}
		source.followsMessage = s.hasPartAfterMessage(partZone) || source.mayBeOther && s.hasPartAfterMessage(partPossibleZone)
		r.UnixNanos, r.HasTime, isGuessed = s.resolveWithZoneField(completed, zoneText, source)
		r.IsGuessed, r.hasZoneField = r.IsGuessed || isGuessed, true
		return
	case s.partTexts[partOtherZone] != nil && s.hasDefaultZone():
		localNanos, _ := s.resolveParts(&completed)
		zonedNanos, _, isUnknown := s.resolveWithZoneField(completed, s.partTexts[partOtherZone], zoneSource{})
		r.IsGuessed = r.IsGuessed || isUnknown || zonedNanos != localNanos
	}
	if completed.hasYear != r.parts.hasYear || completed.secondOfDay != r.parts.secondOfDay || completed.hasOffset != r.parts.hasOffset {
		r.parts = completed
		r.UnixNanos, r.HasTime = s.resolveParts(&completed)
	}
}

// isZoneDifference reports whether difference is the offset of a zone, to within tolerance.
func isZoneDifference(difference, tolerance time.Duration) bool {
	offset := difference.Round(zoneStep)
	return offset != 0 && (isOffsetInUse(offset) || isOffsetInUse(-offset)) && (difference-offset).Abs() <= tolerance
}

// isOffsetInUse reports whether some zone is offset east of UTC. Any other offset is more probably a duration.
func isOffsetInUse(offset time.Duration) bool {
	switch offset.Hours() {
	case -9.5, -3.5, -2.5, 3.5, 4.5, 5.5, 5.75, 6.5, 8.75, 9.5, 10.5, 12.75, 13.75:
		return true
	}
	return offset%time.Hour == 0 && offset.Abs() <= maxZoneOffset
}

// readOtherTime returns the time of a candidate that was not selected, unless it is a number that is more probably a duration.
func (s *Selector) readOtherTime(other *candidate) (unixNanos int64, ok bool) {
	if unixNanos, ok = other.unixNanos, other.isTime; other.field.isInferred || !other.datesEvent() {
		unixNanos, ok = s.ParseValue(other.value)
	}
	mayBeDuration := other.mayBeDuration || other.field.isInferred && !other.field.words.isInstant && isShortInteger(other.value)
	return unixNanos, ok && unixNanos >= minNumberNanos && !mayBeDuration
}

// isLocal reports whether the time of c depends on the default zone.
func (c *candidate) isLocal() bool {
	parts, isTimestamp := matchWhole(c.value)
	if !isTimestamp {
		parts, isTimestamp = matchDate(c.value)
	}
	return isTimestamp && !parts.hasZone() && !c.field.words.isUTC && !c.field.hasZonePart
}

// contradictsTimeOfDay reports whether text is another time of day than the one in the selected value. One before 01:00 may be a duration.
func (r *reading) contradictsTimeOfDay(candidates []candidate, text []byte) bool {
	selected := *r
	if r.joinedText != nil || bytes.IndexByte(text, ':') < 0 || !selected.parseParts(candidates) {
		return false
	}
	other, isTimeOfDay := matchTimeOfDay(text)
	difference := time.Duration(other.secondOfDay-selected.parts.secondOfDay) * time.Second
	return isTimeOfDay && other.secondOfDay >= secondsPerHour && difference.Abs() > maxDisagreement && !isZoneDifference(difference, 0)
}

// compareCandidates marks r as guessed unless the other fields that date the event agree with it. One that shows its zone, or its
// time of day, corrects it.
func (s *Selector) compareCandidates(candidates []candidate, r *reading) {
	source := &candidates[r.index]
	isConfirmed, hasDisagreement := false, false
	for index := range candidates {
		other := &candidates[index]
		if other.field.words.class == classObservation && index != r.index && !r.hasZoneField && !bytes.HasSuffix(source.value, []byte("Z")) {
			// It is usually just after the event, so a difference of whole hours is more probably a zone than a delay.
			observedNanos, isTime := s.readOtherTime(other)
			hasDisagreement = hasDisagreement || isTime && isZoneDifference(time.Duration(observedNanos-r.UnixNanos), time.Minute) && source.isLocal()
		}
		if index == r.index || other.field.isPart || !other.datesEvent() && (!r.MayRecur || other.field.words.class != source.field.words.class) {
			continue
		}
		otherNanos, isTime := s.readOtherTime(other)
		difference := time.Unix(0, otherNanos).Sub(time.Unix(0, r.UnixNanos))
		if isTime && difference.Abs() <= maxDisagreement {
			isConfirmed = isConfirmed || !r.IsGuessed && !source.mayBeDuration || !other.isLocal()
			continue
		}
		isDate := false
		if r.UnixNanos%int64(zoneStep) == 0 && source.field.words.isDate && !r.hasParts && r.joinedText == nil {
			_, isDate = s.readDate(source)
		}
		if !isTime { // Beside a date, it may be a time of day in an unknown form.
			hasDisagreement = hasDisagreement || isDate && !other.field.words.isInstant || r.contradictsTimeOfDay(candidates, other.value)
			continue
		}
		_, isOtherDate := s.readDate(other)
		switch isLocal := source.isLocal() && !r.isUTC; {
		case isOtherDate && difference.Abs() < 24*time.Hour+maxZoneOffset && difference < maxZoneOffset:
		case isDate && difference > -maxZoneOffset && difference < 24*time.Hour+maxZoneOffset:
			r.UnixNanos, r.index, source = otherNanos, index, other
		case isLocal && s.Zone == nil && !other.isLocal() && !other.field.words.mayDateOtherStep && isZoneDifference(difference, time.Second):
			r.UnixNanos, isConfirmed = r.UnixNanos+int64(difference.Round(zoneStep)), true
		case (!isLocal || r.hasZoneField) && other.isLocal() && isZoneDifference(difference, time.Minute):
		default:
			hasDisagreement = true
		}
	}
	hasTwoReadings := source.mayBeDuration && !s.isCurrent(r.UnixNanos) || r.UnixNanos < minNumberNanos || r.MayRecur && s.hasMessage(classSubject)
	r.IsGuessed = hasDisagreement || !isConfirmed && (r.IsGuessed || hasTwoReadings)
}
