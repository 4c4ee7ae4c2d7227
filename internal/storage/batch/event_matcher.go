package batch

import (
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// eventIdentity is the part of an event's key that its stored row still shows.
type eventIdentity struct {
	// field is the event ID field whose value is in hash, or [ContentKeyField] if hash covers the whole event.
	field string
	hash  xxh3.Uint128
	// unixNanos is 0 for an event without a time of its own, which matches a row at any time.
	unixNanos int64
	isTimed   bool
}

// EventMatcher finds the events with keys that are among stored rows. It stands in for claims that have expired or are lost: files
// do not hold event keys. The zero value has no events. After the last AddRecord, it is safe for concurrent use.
type EventMatcher struct {
	// indexes numbers the identities of the events.
	indexes map[eventIdentity]int
	fields  []string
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
}

// AddRecord adds the events of r that have keys. One without a time of its own matches only rows from minUntimedTime on.
func (m *EventMatcher) AddRecord(r *Record, minUntimedTime int64) (events MatchedEvents) {
	if m.indexes == nil {
		m.indexes, m.minUntimedTime = map[eventIdentity]int{}, math.MaxInt64
	}
	idRows, hashesByField, occurrenceCounts := r.Batch.findEventIDRows(r.EventIDField), map[string][]xxh3.Uint128{}, map[int]int{}
	for _, key := range r.AppendEventKeys(nil) {
		row, identity := int(key.Row), eventIdentity{field: ContentKeyField}
		if idRows.Contains(row) {
			identity.field = r.EventIDField
		}
		if hashesByField[identity.field] == nil {
			hashesByField[identity.field] = r.Batch.hashIdentities(identity.field)
			if !slices.Contains(m.fields, identity.field) {
				m.fields = append(m.fields, identity.field)
			}
		}
		identity.hash = hashesByField[identity.field][row]
		if identity.isTimed = r.Batch.Times[row] != r.ReceiptTime; identity.isTimed {
			identity.unixNanos, m.times = r.Batch.Times[row], append(m.times, r.Batch.Times[row])
		} else {
			m.hasUntimed, m.minUntimedTime = true, min(m.minUntimedTime, minUntimedTime)
		}
		index, exists := m.indexes[identity]
		if !exists {
			index = len(m.indexes)
			m.indexes[identity] = index
		}
		events = append(events, matchedEvent{row, index, occurrenceCounts[index]})
		if identity.field == ContentKeyField {
			occurrenceCounts[index]++
		}
	}
	return events
}

func (b *Batch) hashIdentities(field string) []xxh3.Uint128 {
	return b.hashRows(func(name string) bool {
		return field == ContentKeyField || name == field || field == elasticsearchIDField && name == elasticsearchIndexField
	})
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
	for _, field := range m.fields {
		for row, hash := range rows.hashIdentities(field) {
			if index, exists := m.indexes[eventIdentity{field, hash, rows.Times[row], true}]; exists {
				counts[index]++
			}
			if index, exists := m.indexes[eventIdentity{field: field, hash: hash}]; exists && rows.Times[row] >= m.minUntimedTime {
				counts[index]++
			}
		}
	}
	return counts
}

// FindStoredRows returns the rows of the record whose events have a match of their own in counts.
func (e MatchedEvents) FindStoredRows(counts MatchCounts) (rows RowSet) {
	for _, event := range e {
		if event.occurrence < counts[event.identityIndex] {
			rows.Add(event.row)
		}
	}
	return rows
}
