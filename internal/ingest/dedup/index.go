package dedup

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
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

	mutex        sync.RWMutex
	tables       []*table // in log order
	chargeTotals chargeTotals
}

// insert adds the claims of the record of logPartition that precedes next. An error means that a
// full table could not be moved to disk; it stays in memory and the index is correct.
func (x *index) insert(logPartition uint32, claims []dedupclient.Claim, next queue.Position) (spillErr error) {
	position := dedupclient.Location{Partition: logPartition, Offset: next.Offset - 1}
	if len(x.tables) == 0 || !x.tables[len(x.tables)-1].canInsert(position, len(claims)) {
		// Sizing by the number of live claims keeps the table count logarithmic up to maxTableSlots.
		slotCount := min(max(1<<bits.Len(uint(x.countClaims()/2)), minTableSlots), maxTableSlots)
		spillErr = x.addTable(newTable(max(slotCount, 2<<bits.Len(uint(len(claims)))), position))
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.chargeTotals.add(x.tables[len(x.tables)-1].insert(claims, next))
	return spillErr
}

// addTable appends a table whose range starts within the index or at its end, and moves the previous one to disk.
func (x *index) addTable(next *table) (spillErr error) {
	var file *tableFile
	if count := len(x.tables); count > 0 && len(x.tables[count-1].slots) >= minSpillSlots*slotSize {
		file, spillErr = writeTableFile(x.spillDirectory, x.tables[count-1])
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if file != nil {
		previous := x.tables[len(x.tables)-1]
		previous.slots, previous.file = nil, file
	}
	x.tables = append(x.tables, next)
	x.chargeTotals.add(next.charges)
	return spillErr
}

// expire forgets the claims before trimmed in its log partition, and all claims of deleted log partitions.
func (x *index) expire(trimmed dedupclient.Location, isDeleted func(logPartition uint32) bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.tables = slices.DeleteFunc(x.tables, func(t *table) bool {
		if t.LogPartition == trimmed.Partition {
			t.trimOffset = trimmed.Offset
		}
		if isDeleted(t.LogPartition) {
			t.trimOffset = t.End.Offset
		}
		x.chargeTotals.remove(t.removeChargesBefore(t.trimOffset))
		isExpired := t.End.Offset <= t.trimOffset
		if isExpired {
			t.file.remove()
		}
		return isExpired
	})
}

// clear empties the index, and keeps its files for the next load.
func (x *index) clear() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, t := range x.tables {
		t.file.close()
	}
	x.tables, x.chargeTotals = nil, chargeTotals{}
}

// findWinners sets winners[i] for each i in pending whose claim has one, and returns the other elements of pending, which it
// overwrites. The log is known to have none of these claims before searched. An error means that a table file is damaged.
func (x *index) findWinners(claims, winners []dedupclient.Claim, pending []int, searched dedupclient.Location) (unknown []int, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	firstTags := make([]uint16, len(pending))
	for _, t := range x.tables {
		if t.LogPartition == searched.Partition && t.End.Offset <= searched.Offset {
			continue
		}
		// No branch depends on these loads, so their cache misses overlap.
		for position, i := range pending {
			firstTags[position] = t.getFirstTag(&claims[i].RequestID)
		}
		unknown = pending[:0]
		for position, i := range pending {
			location, isFound := dedupclient.Location{}, false
			if firstTags[position] != 0 {
				if location, isFound, err = t.find(&claims[i].RequestID, t.trimOffset); err != nil {
					return nil, err
				}
			}
			if isFound {
				winners[i] = dedupclient.Claim{RequestID: claims[i].RequestID, Location: location}
			} else {
				unknown = append(unknown, i)
			}
		}
		pending = unknown
	}
	return pending, nil
}

// getEnds returns the position after the last indexed record of each log partition.
func (x *index) getEnds() map[uint32]clusterview.Position {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	ends := map[uint32]clusterview.Position{}
	for _, t := range x.tables {
		if t.End.Offset > ends[t.LogPartition].Offset {
			ends[t.LogPartition] = clusterview.Position(t.End)
		}
	}
	return ends
}

// listIndexes returns 0 to count-1.
func listIndexes(count int) []int {
	indexes := make([]int, count)
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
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
