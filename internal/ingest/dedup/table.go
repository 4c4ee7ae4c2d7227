package dedup

import (
	"encoding/binary"
	"sort"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/queue"
)

// A slot holds a request ID, a location, and the claim's log offset relative to the table's first.
const slotSize = dedupclient.ClaimSize + 4

// tableRange names the records of the claim log whose claims a table holds, all of them and no others.
type tableRange struct {
	LogPartition uint32
	FirstOffset  uint64
	// End follows the last record. Its checksum is chained, so it identifies the contents of the range.
	End queue.Position
}

// table is an open-addressing multimap of the claims in one range of a log partition.
//
// Invariant: slots are never removed, so linear probing visits the claims of
// one request in log order.
type table struct {
	tableRange
	claimCount int
	trimOffset uint64   // the claims before this offset of the log partition are expired
	tags       []uint16 // 0 marks an empty slot; always in memory, so that a miss reads no slot
	// Exactly one of slots and file is set. A table with a file takes no more claims.
	slots []byte
	file  *tableFile
	// charges has the unexpired charges among the claims, in log order.
	charges []loggedCharge
}

func newTable(slotCount int, position dedupclient.Location) *table {
	return &table{
		tableRange: tableRange{LogPartition: position.Partition, FirstOffset: position.Offset},
		tags:       make([]uint16, slotCount), slots: make([]byte, slotCount*slotSize),
	}
}

// hashRequestID takes bits that the choice of shard does not use. A request ID is already a hash.
func hashRequestID(requestID *[16]byte) (hash uint64, tag uint16) {
	return binary.LittleEndian.Uint64(requestID[8:]), max(binary.LittleEndian.Uint16(requestID[4:]), 1)
}

// canInsert reports whether the table has room for the claimCount claims of the log record at position.
func (t *table) canInsert(position dedupclient.Location, claimCount int) bool {
	return t.file == nil && t.claimCount+claimCount <= len(t.tags)/4*3 &&
		position.Partition == t.LogPartition && position.Offset == t.End.Offset && position.Offset-t.FirstOffset < 1<<32
}

// insert adds the claims of the log record that precedes next, and returns the charges among them.
func (t *table) insert(claims []dedupclient.Claim, next queue.Position) []loggedCharge {
	mask, previousChargeCount := uint64(len(t.tags)-1), len(t.charges)
	for i := range claims {
		claim := &claims[i]
		hash, tag := hashRequestID(&claim.RequestID)
		index := hash & mask
		for t.tags[index] != 0 {
			index = (index + 1) & mask
		}
		t.tags[index] = tag
		slot := t.slots[index*slotSize:][:slotSize]
		copy(slot, claim.RequestID[:])
		binary.LittleEndian.PutUint32(slot[16:], claim.Location.Partition)
		binary.LittleEndian.PutUint64(slot[20:], claim.Location.Offset)
		binary.LittleEndian.PutUint32(slot[28:], uint32(next.Offset-1-t.FirstOffset))
		if charge, isCharge := dedupclient.DecodeCharge(claim); isCharge {
			t.charges = append(t.charges, loggedCharge{ID: claim.RequestID, Charge: charge, LogOffset: next.Offset - 1})
		}
	}
	t.claimCount += len(claims)
	t.End = next
	return t.charges[previousChargeCount:]
}

// removeChargesBefore returns the charges that it removes.
func (t *table) removeChargesBefore(logOffset uint64) (removed []loggedCharge) {
	count := sort.Search(len(t.charges), func(i int) bool { return t.charges[i].LogOffset >= logOffset })
	removed, t.charges = t.charges[:count], t.charges[count:]
	return removed
}

// getFirstTag returns the tag at which find would start.
func (t *table) getFirstTag(requestID *[16]byte) uint16 {
	hash, _ := hashRequestID(requestID)
	return t.tags[hash&uint64(len(t.tags)-1)]
}

// find returns the oldest claim of requestID at or after minLogOffset.
func (t *table) find(requestID *[16]byte, minLogOffset uint64) (location dedupclient.Location, isFound bool, err error) {
	hash, tag := hashRequestID(requestID)
	mask := uint64(len(t.tags) - 1)
	for index := hash & mask; t.tags[index] != 0; index = (index + 1) & mask {
		if t.tags[index] != tag {
			continue
		}
		slot, err := t.readSlot(index)
		if err != nil {
			return dedupclient.Location{}, false, err
		}
		if [16]byte(slot) == *requestID && t.FirstOffset+uint64(binary.LittleEndian.Uint32(slot[28:])) >= minLogOffset {
			return dedupclient.Location{Partition: binary.LittleEndian.Uint32(slot[16:]), Offset: binary.LittleEndian.Uint64(slot[20:])}, true, nil
		}
	}
	return dedupclient.Location{}, false, nil
}

func (t *table) readSlot(index uint64) ([]byte, error) {
	if t.file != nil {
		return t.file.readSlot(index)
	}
	return t.slots[index*slotSize:][:slotSize], nil
}
