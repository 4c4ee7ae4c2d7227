package dedup

import (
	"encoding/binary"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// A slot holds a request ID, a location, and the claim's log offset relative to the table's first.
const slotSize = claimSize + 4

// table is an open-addressing multimap of the claims in one range of a log partition.
//
// Invariant: slots are never removed, so linear probing visits the claims of
// one request in log order.
type table struct {
	logPartition uint32
	firstOffset  uint64
	lastOffset   uint64
	claimCount   int
	tags         []uint16 // 0 marks an empty slot; always in memory, so that a miss reads no slot
	slots        []byte
	isMapped     bool
}

func newTable(slotCount int, position Location) *table {
	return &table{
		logPartition: position.Partition, firstOffset: position.Offset,
		tags: make([]uint16, slotCount), slots: make([]byte, slotCount*slotSize),
	}
}

// hashRequestID takes bits that the choice of shard does not use. A request ID is already a hash.
func hashRequestID(requestID *[16]byte) (hash uint64, tag uint16) {
	return binary.LittleEndian.Uint64(requestID[8:]), max(binary.LittleEndian.Uint16(requestID[4:]), 1)
}

func (t *table) canInsert(position Location) bool {
	return t.claimCount < len(t.tags)/4*3 && position.Partition == t.logPartition && position.Offset-t.firstOffset < 1<<32
}

func (t *table) insert(claim *Claim, logOffset uint64) {
	hash, tag := hashRequestID(&claim.RequestID)
	mask := uint64(len(t.tags) - 1)
	index := hash & mask
	for t.tags[index] != 0 {
		index = (index + 1) & mask
	}
	t.tags[index] = tag
	slot := t.slots[index*slotSize:][:slotSize]
	copy(slot, claim.RequestID[:])
	binary.LittleEndian.PutUint32(slot[16:], claim.Location.Partition)
	binary.LittleEndian.PutUint64(slot[20:], claim.Location.Offset)
	binary.LittleEndian.PutUint32(slot[28:], uint32(logOffset-t.firstOffset))
	t.claimCount++
	t.lastOffset = logOffset
}

// find returns the oldest claim of requestID at or after minLogOffset.
func (t *table) find(requestID *[16]byte, minLogOffset uint64) (Location, bool) {
	hash, tag := hashRequestID(requestID)
	mask := uint64(len(t.tags) - 1)
	for index := hash & mask; t.tags[index] != 0; index = (index + 1) & mask {
		if t.tags[index] != tag {
			continue
		}
		slot := t.slots[index*slotSize:][:slotSize]
		if [16]byte(slot) == *requestID && t.firstOffset+uint64(binary.LittleEndian.Uint32(slot[28:])) >= minLogOffset {
			return Location{Partition: binary.LittleEndian.Uint32(slot[16:]), Offset: binary.LittleEndian.Uint64(slot[20:])}, true
		}
	}
	return Location{}, false
}

// mapSlots copies the slots to an unlinked file and maps it, so that the kernel can evict them.
func (t *table) mapSlots(directory string) (mapped []byte, err error) {
	file, err := os.CreateTemp(directory, "claims-")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unlinkErr := os.Remove(file.Name())
	if _, err := file.Write(t.slots); err != nil || unlinkErr != nil {
		return nil, errors.Join(err, unlinkErr)
	}
	return unix.Mmap(int(file.Fd()), 0, len(t.slots), unix.PROT_READ, unix.MAP_SHARED)
}

func (t *table) release() {
	if t.isMapped {
		_ = unix.Munmap(t.slots) // Fails only for an address that Mmap did not return.
	}
}
