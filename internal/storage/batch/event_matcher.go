package batch

import (
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// keyScheme selects the fields that identify an event: an event ID field, or [ContentKeyField] with an Identity.
type keyScheme struct {
	field    string
	identity Identity
}

var wholeEventScheme = keyScheme{ContentKeyField, IdentityContent}

func (s keyScheme) hashRows(rows *Batch) []xxh3.Uint128 {
	return rows.hashRows(func(name string) bool {
		return s == wholeEventScheme || slices.Contains(identityFields[s.identity], name) ||
			name == s.field || s.field == elasticsearchIDField && name == elasticsearchIndexField
	})
}

// eventIdentity is the part of an event's key that its stored row still shows.
type eventIdentity struct {
	scheme keyScheme
	hash   xxh3.Uint128
	// unixNanos is 0 for an event without a time of its own, which matches a row at any time.
	unixNanos int64
	isTimed   bool
}

// EventMatcher finds the events with keys that are among stored rows. It stands in for claims that have expired or are lost: files
// do not hold event keys. The zero value has no events. After the last AddRecord, it is safe for concurrent use.
type EventMatcher struct {
	// indexes numbers the identities of the events.
	indexes map[eventIdentity]int
	schemes []keyScheme
	// times has those of the timed events. The first MayMatch sorts it.
	times     []int64
	sortTimes sync.Once
	// minUntimedTime is the earliest time of a row that an untimed event matches, if hasUntimed.
	minUntimedTime int64
	hasUntimed     bool
}

// MatchedEvents has the events of one record in an [EventMatcher].
type MatchedEvents []matchedEvent

type matchedEvent struct {
	row, identityIndex int
	// occurrence is the number of earlier equal events in the record that count as different ones.
	occurrence int
	// needsAnchor is set if the event's key includes the record's anchor, which consists of the events with isInAnchor.
	needsAnchor, isInAnchor bool
}

// AddRecord adds the events of r that have keys. One without a time of its own matches only rows from minUntimedTime on, and only
// those whose fields are all equal: a row does not show whether its ID was reused after the window, or whether it had a time.
func (m *EventMatcher) AddRecord(r *Record, minUntimedTime int64) (events MatchedEvents) {
	if m.indexes == nil {
		m.indexes, m.minUntimedTime = map[eventIdentity]int{}, math.MaxInt64
	}
	idRows, hashesByScheme, occurrenceCounts := r.Batch.findEventIDRows(r.EventIDField), map[keyScheme][]xxh3.Uint128{}, map[int]int{}
	excludedRows := r.UntimedRows
	if r.HasContentKeys {
		excludedRows = r.ContentKeyExcludedRows
	}
	uidRows, anchorRow := r.Batch.FindRecordUIDRows(), r.Batch.findAnchorRow(excludedRows)
	for _, key := range r.AppendEventKeys(nil) {
		row, scheme := int(key.Row), keyScheme{ContentKeyField, r.GetIdentity()}
		if idRows.Contains(row) {
			scheme = keyScheme{field: r.EventIDField}
		}
		event := matchedEvent{
			row: row, needsAnchor: scheme == wholeEventScheme && !uidRows.Contains(row), isInAnchor: anchorRow >= 0 && r.Batch.isInAnchor(row, anchorRow, excludedRows),
		}
		isTimed := r.Batch.Times[row] != r.ReceiptTime
		if !isTimed {
			scheme = wholeEventScheme
		}
		if hashesByScheme[scheme] == nil {
			if hashesByScheme[scheme] = scheme.hashRows(&r.Batch); !slices.Contains(m.schemes, scheme) {
				m.schemes = append(m.schemes, scheme)
			}
		}
		identity := eventIdentity{scheme: scheme, hash: hashesByScheme[scheme][row], isTimed: isTimed}
		if isTimed {
			identity.unixNanos, m.times = r.Batch.Times[row], append(m.times, r.Batch.Times[row])
		} else {
			m.hasUntimed, m.minUntimedTime = true, min(m.minUntimedTime, minUntimedTime)
		}
		index, exists := m.indexes[identity]
		if !exists {
			index = len(m.indexes)
			m.indexes[identity] = index
		}
		event.identityIndex, event.occurrence = index, occurrenceCounts[index]
		if events = append(events, event); scheme == wholeEventScheme {
			occurrenceCounts[index]++
		}
	}
	return events
}

// GetTimeRange returns the inclusive bounds of the rows that can match. If m has no events, minTime is above maxTime.
func (m *EventMatcher) GetTimeRange() (minTime, maxTime int64) {
	minTime, maxTime = math.MaxInt64, math.MinInt64
	if len(m.times) > 0 {
		minTime, maxTime = slices.Min(m.times), slices.Max(m.times)
	}
	if m.hasUntimed {
		return min(minTime, m.minUntimedTime), math.MaxInt64
	}
	return minTime, maxTime
}

// MayMatch reports whether a row with a time in the inclusive range can match.
func (m *EventMatcher) MayMatch(minTime, maxTime int64) bool {
	m.sortTimes.Do(func() { slices.Sort(m.times) })
	index, _ := slices.BinarySearch(m.times, minTime)
	return index < len(m.times) && m.times[index] <= maxTime || m.hasUntimed && maxTime >= m.minUntimedTime
}

// MatchCounts has the number of matching rows for each event of an [EventMatcher]. The zero value has no match.
type MatchCounts map[int]int

// CountMatches returns the matches among rows. Those of several batches add up.
func (m *EventMatcher) CountMatches(rows *Batch) MatchCounts {
	counts := MatchCounts{}
	for _, scheme := range m.schemes {
		for row, hash := range scheme.hashRows(rows) {
			if index, exists := m.indexes[eventIdentity{scheme, hash, rows.Times[row], true}]; exists {
				counts[index]++
			}
			if index, exists := m.indexes[eventIdentity{scheme: scheme, hash: hash}]; exists && rows.Times[row] >= m.minUntimedTime {
				counts[index]++
			}
		}
	}
	return counts
}

// FindStoredRows returns the rows of the record whose events have a match of their own in counts. Equal lines of different
// requests are different events, so one that needs the anchor counts only if the whole anchor has matches.
func (e MatchedEvents) FindStoredRows(counts MatchCounts) (rows RowSet) {
	hasMatch := func(event matchedEvent) bool { return event.occurrence < counts[event.identityIndex] }
	isAnchorStored := !slices.ContainsFunc(e, func(event matchedEvent) bool { return event.isInAnchor && !hasMatch(event) })
	for _, event := range e {
		if hasMatch(event) && (isAnchorStored || !event.needsAnchor) {
			rows.Add(event.row)
		}
	}
	return rows
}
