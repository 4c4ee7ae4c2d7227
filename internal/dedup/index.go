package dedup

import (
	"math/bits"
	"slices"
	"sync"
)

const (
	minTableSlots = 1 << 12
	maxTableSlots = 1 << 22
	// minSpillSlots keeps the small tables of a quiet cluster off the disk.
	minSpillSlots = 1 << 16
)

// index maps a request ID to its oldest unexpired claim in a shard's log.
//
// Invariant: every logged claim is inserted, winner or not, so the answers
// depend only on the untrimmed log, and not on when this replica began to read it.
//
// One goroutine modifies the index. Any number may call findWinners.
type index struct {
	spillDirectory string

	mutex   sync.RWMutex
	tables  []*table // in log order
	trimmed Location // the claims of this log partition before this offset are expired
}

// insert adds the claims of the log record at position. An error means that a
// full table could not be moved to disk; it stays in memory and the index is correct.
func (x *index) insert(position Location, claims []Claim) (spillErr error) {
	for len(claims) > 0 {
		if len(x.tables) == 0 || !x.tables[len(x.tables)-1].canInsert(position) {
			spillErr = x.addTable(position)
		}
		x.mutex.Lock()
		for last := x.tables[len(x.tables)-1]; len(claims) > 0 && last.canInsert(position); claims = claims[1:] {
			last.insert(&claims[0], position.Offset)
		}
		x.mutex.Unlock()
	}
	return spillErr
}

// addTable sizes the new table by the number of live claims, which keeps the table count logarithmic up to maxTableSlots.
func (x *index) addTable(position Location) (err error) {
	next := newTable(min(max(1<<bits.Len(uint(x.countClaims()/2)), minTableSlots), maxTableSlots), position)
	var mapped []byte
	if count := len(x.tables); count > 0 && len(x.tables[count-1].tags) >= minSpillSlots {
		mapped, err = x.tables[count-1].mapSlots(x.spillDirectory)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if mapped != nil {
		previous := x.tables[len(x.tables)-1]
		previous.slots, previous.isMapped = mapped, true
	}
	x.tables = append(x.tables, next)
	return err
}

// expire forgets the claims before trimmed in its log partition, and all claims of deleted log partitions.
func (x *index) expire(trimmed Location, isDeleted func(logPartition uint32) bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.trimmed = trimmed
	x.tables = slices.DeleteFunc(x.tables, func(t *table) bool {
		isExpired := isDeleted(t.logPartition) || t.logPartition == trimmed.Partition && t.lastOffset < trimmed.Offset
		if isExpired {
			t.release()
		}
		return isExpired
	})
}

func (x *index) clear() {
	x.expire(Location{}, func(uint32) bool { return true })
}

// findWinners sets winners[i] for each claim that has one, and returns the other claims.
func (x *index) findWinners(claims, winners []Claim) (unknown []Claim) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for i := range claims {
		if location, isFound := x.findLocked(&claims[i].RequestID); isFound {
			winners[i] = Claim{RequestID: claims[i].RequestID, Location: location}
		} else {
			unknown = append(unknown, claims[i])
		}
	}
	return unknown
}

func (x *index) findLocked(requestID *[16]byte) (Location, bool) {
	for _, t := range x.tables {
		var minLogOffset uint64
		if t.logPartition == x.trimmed.Partition {
			minLogOffset = x.trimmed.Offset
		}
		if location, isFound := t.find(requestID, minLogOffset); isFound {
			return location, true
		}
	}
	return Location{}, false
}

func (x *index) countClaims() int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	count := 0
	for _, t := range x.tables {
		count += t.claimCount
	}
	return count
}
