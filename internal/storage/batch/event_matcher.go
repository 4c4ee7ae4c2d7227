package batch

import (
	"iter"
	"math"
	"slices"
	"sync"
)

// ReceiptBounds says which rows can be a copy of an event without a time of its own. All are inclusive receipt times in Unix nanoseconds.
type ReceiptBounds struct {
	// MinIDTime and MaxIDTime bound the rows that match by the ID alone. Outside of them, another event may have reused that ID.
	MinIDTime, MaxIDTime int64
	// MinTime is the earliest row that matches by all of its fields. It is at most MinIDTime.
	MinTime int64
}

// EventMatcher finds the events with keys that are among stored rows. It stands in for claims that have expired or are lost: files
// hold only the event keys that their rows do not show. The zero value has no events. After the last AddRecord, it is safe for concurrent use.
type EventMatcher struct {
	// indexes maps an identity to its index in patterns.
	indexes  map[eventIdentity]int
	patterns []rowPattern
	schemes  []keyScheme
	// times has those of the timed events. The first MayMatch sorts it.
	times     []int64
	sortTimes sync.Once
	// minUntimedTime is the earliest time of a row that an untimed event matches, if hasUntimed.
	minUntimedTime int64
	hasUntimed     bool
}

// rowPattern matches the rows with an identity whose times are in an inclusive range.
type rowPattern struct {
	identity         eventIdentity
	minTime, maxTime int64
}

// untimedContentCode is that of the pattern that matches an untimed event by all fields. No row has it, since a content key needs a time.
var untimedContentCode = wholeEventScheme.computeCode() | untimedFlag

// MatchedEvents has the events of one record in an [EventMatcher].
type MatchedEvents []matchedEvent

type matchedEvent struct {
	// row can be droppedRow.
	row int
	// keyPatternIndexes are the patterns that only a fingerprint of the event's key matches. They may be equal.
	keyPatternIndexes [2]int
	// patternIndexes are alternatives, and may be equal.
	patternIndexes [2]int
	// occurrence is the number of earlier equal events in the record that count as different ones.
	occurrence int
	// These are those of the keyedEvent.
	needsAnchor, isInAnchor bool
}

// AddRecord adds the events of r that have keys. bounds applies to those without a time of their own.
func (m *EventMatcher) AddRecord(r *Record, bounds ReceiptBounds) (events MatchedEvents) {
	if m.indexes == nil {
		m.indexes, m.minUntimedTime = map[eventIdentity]int{}, math.MaxInt64
	}
	addScheme := func(scheme keyScheme) {
		if !slices.Contains(m.schemes, scheme) {
			m.schemes = append(m.schemes, scheme)
		}
	}
	occurrenceCounts, getSentHashes, tenantCipher := map[int]int{}, sync.OnceValues(r.hashSentRows), r.newHashCipher(r.RedactionKey)
	for _, sent := range r.describeKeyedEvents() {
		addScheme(sent.scheme)
		event, code := matchedEvent{row: sent.row, needsAnchor: sent.needsAnchor, isInAnchor: sent.isInAnchor}, sent.scheme.computeCode()
		minKeyTime, maxKeyTime := sent.keyTime, sent.keyTime
		if sent.unixNanos == r.ReceiptTime {
			m.hasUntimed, m.minUntimedTime = true, min(m.minUntimedTime, bounds.MinTime)
			index := m.addPattern(eventIdentity{code: code | untimedFlag, hash: sent.hash}, bounds.MinIDTime, bounds.MaxIDTime)
			event.patternIndexes, minKeyTime, maxKeyTime = [2]int{index, index}, bounds.MinIDTime, bounds.MaxIDTime
			if !sent.hasRemovedValue() {
				addScheme(wholeEventScheme)
				sentHashes, _ := getSentHashes()
				event.patternIndexes[0] = m.addPattern(eventIdentity{code: untimedContentCode, hash: sentHashes[sent.row]}, bounds.MinTime, math.MaxInt64)
			}
		} else {
			for index, rowTime := range [2]int64{sent.unixNanos, sent.keyTime} {
				event.patternIndexes[index] = m.addPattern(eventIdentity{code, sent.hash, rowTime}, rowTime, rowTime)
			}
		}
		for index, identity := range r.listKeyIdentities(sent, tenantCipher) {
			event.keyPatternIndexes[index] = m.addPattern(identity, minKeyTime, maxKeyTime)
		}
		if sent.scheme == wholeEventScheme {
			event.occurrence = occurrenceCounts[event.patternIndexes[0]]
			occurrenceCounts[event.patternIndexes[0]]++
		}
		events = append(events, event)
	}
	return events
}

// addPattern returns the index of the pattern of identity, whose range it extends to minTime and maxTime.
func (m *EventMatcher) addPattern(identity eventIdentity, minTime, maxTime int64) int {
	index, exists := m.indexes[identity]
	if !exists {
		index, m.patterns = len(m.patterns), append(m.patterns, rowPattern{identity, minTime, maxTime})
		if m.indexes[identity] = index; identity.code&untimedFlag == 0 {
			m.times = append(m.times, identity.unixNanos)
		}
	}
	pattern := &m.patterns[index]
	pattern.minTime, pattern.maxTime = min(pattern.minTime, minTime), max(pattern.maxTime, maxTime)
	return index
}

// GetTimeRange returns the inclusive bounds of the rows that can match. If m has no events, minTime is above maxTime.
func (m *EventMatcher) GetTimeRange() (minTime, maxTime int64) {
	minTime, maxTime = math.MaxInt64, math.MinInt64
	for index := range m.patterns {
		minTime, maxTime = min(minTime, m.patterns[index].minTime), max(maxTime, m.patterns[index].maxTime)
	}
	return minTime, maxTime
}

// MayMatch reports whether a row with a time in the inclusive range can match.
func (m *EventMatcher) MayMatch(minTime, maxTime int64) bool {
	m.sortTimes.Do(func() { slices.Sort(m.times) })
	index, _ := slices.BinarySearch(m.times, minTime)
	return index < len(m.times) && m.times[index] <= maxTime || m.hasUntimed && maxTime >= m.minUntimedTime
}

// FingerprintQuery asks for a [Fingerprint] with ID and an anchor time in an inclusive range.
type FingerprintQuery struct {
	ID                           RequestID
	MinAnchorTime, MaxAnchorTime int64
}

// IterateFingerprints yields the fingerprints that can stand in for matching rows, each with the argument for [MatchCounts.AddFingerprint].
func (m *EventMatcher) IterateFingerprints() iter.Seq2[int, FingerprintQuery] {
	return func(yield func(int, FingerprintQuery) bool) {
		for index, pattern := range m.patterns {
			if pattern.identity.code != untimedContentCode && !yield(index, FingerprintQuery{pattern.identity.computeFingerprintID(), pattern.minTime, pattern.maxTime}) {
				return
			}
		}
	}
}

// MatchCounts has the number of matching rows for each pattern of an [EventMatcher]. The zero value has no match.
type MatchCounts map[int]int

// AddFingerprint records a stored fingerprint. It stands for any number of equal rows, since an erasure removes all of them.
func (c MatchCounts) AddFingerprint(patternIndex int) { c[patternIndex] = math.MaxInt32 }

// CountMatches returns the matches among rows, which have their key columns. Those of several batches add up.
func (m *EventMatcher) CountMatches(rows *Batch) MatchCounts {
	counts, codes := MatchCounts{}, rows.findHiddenColumn(KeySchemeName)
	countRow := func(row int, identity eventIdentity) {
		if index, exists := m.indexes[identity]; exists && m.patterns[index].minTime <= rows.Times[row] && rows.Times[row] <= m.patterns[index].maxTime {
			counts[index]++
		}
	}
	changedRows := rows.findHiddenColumn(SentHashName).Rows
	// showsSentFields is false if a rule may have changed the fields of the scheme with code in row.
	showsSentFields := func(row uint32, code int64) bool {
		if _, isChanged := slices.BinarySearch(changedRows, row); !isChanged {
			return true
		}
		index, hasKey := slices.BinarySearch(codes.Rows, row)
		return hasKey && codes.Ints[index] == code
	}
	for _, scheme := range m.schemes {
		code, hashes := scheme.computeCode(), scheme.hashRows(rows)
		for row, hash := range hashes {
			if !showsSentFields(uint32(row), code) {
				continue
			}
			if countRow(row, eventIdentity{code, hash, rows.Times[row]}); scheme == wholeEventScheme && m.hasUntimed {
				countRow(row, eventIdentity{code: untimedContentCode, hash: hash})
			}
		}
		// An equal value proves nothing in a row that had a time, or that was sent without this ID field.
		for index, row := range codes.Rows {
			if codes.Ints[index] == code|untimedFlag && scheme != wholeEventScheme {
				countRow(int(row), eventIdentity{code: code | untimedFlag, hash: hashes[row]})
			}
		}
	}
	return counts
}

// FindStoredRows returns the rows of the record whose events have a match of their own in counts. Equal lines of different
// requests are different events, so one that needs the anchor counts only if the whole anchor has matches, or its key has.
func (e MatchedEvents) FindStoredRows(counts MatchCounts) (rows RowSet) {
	hasKeyMatch := func(event matchedEvent) bool {
		return counts[event.keyPatternIndexes[0]] > 0 || counts[event.keyPatternIndexes[1]] > 0
	}
	hasMatch := func(event matchedEvent) bool {
		return hasKeyMatch(event) || event.occurrence < max(counts[event.patternIndexes[0]], counts[event.patternIndexes[1]])
	}
	isAnchorStored := !slices.ContainsFunc(e, func(event matchedEvent) bool { return event.isInAnchor && !hasMatch(event) })
	for _, event := range e {
		if event.row != droppedRow && hasMatch(event) && (isAnchorStored || !event.needsAnchor || hasKeyMatch(event)) {
			rows.Add(event.row)
		}
	}
	return rows
}
