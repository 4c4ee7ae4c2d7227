package packmeta

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/zorvane/zorvane/internal/metadata/internal/frame"
)

// ItemSet is a bitmap of item indexes. The nil value is empty.
type ItemSet []uint64

// maxItemCount bounds the indexes in a stored ItemSet. A pack with more items would not fit in a transaction.
const maxItemCount = 1 << 22

// Contains reports whether item is in the set.
func (s ItemSet) Contains(item int) bool {
	return item>>6 < len(s) && s[item>>6]&(1<<(item&63)) != 0
}

// Add inserts item in place. Clone a set that belongs to an [Entry] first.
func (s *ItemSet) Add(item int) {
	for item>>6 >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[item>>6] |= 1 << (item & 63)
}

// Delete removes item in place. REQUIRES: the set contains it.
func (s ItemSet) Delete(item int) {
	s[item>>6] &^= 1 << (item & 63)
}

// Count returns the number of items in the set.
func (s ItemSet) Count() int {
	count := 0
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// EncodeRemovedItems stores sets as runs, because compaction removes ranges of tenants. An empty run precedes the soft-deleted items.
func EncodeRemovedItems(removed, softDeleted ItemSet) []byte {
	b := appendRuns([]byte{frame.Version}, removed)
	if softDeleted.Count() > 0 {
		b = appendRuns(append(b, 0, 0), softDeleted)
	}
	return frame.AppendChecksum(b)
}

func appendRuns(b []byte, set ItemSet) []byte {
	previousEnd := 0
	for item := 0; item < 64*len(set); item++ {
		if !set.Contains(item) {
			continue
		}
		start := item
		for set.Contains(item) {
			item++
		}
		b = binary.AppendUvarint(b, uint64(start-previousEnd))
		b = binary.AppendUvarint(b, uint64(item-start))
		previousEnd = item
	}
	return b
}

// DecodeRemovedItems is the inverse of EncodeRemovedItems.
func DecodeRemovedItems(value []byte) (removed, softDeleted ItemSet, err error) {
	set := &removed
	d := frame.NewDecoder(value)
	for end := uint64(0); d.HasMore(); {
		gap, length := d.ReadUvarint(), d.ReadUvarint()
		if gap > maxItemCount || length > maxItemCount || end+gap+length > maxItemCount {
			return nil, nil, fmt.Errorf("run of %d items at %d after item %d exceeds the limit of %d", length, gap, end, maxItemCount)
		}
		if length == 0 {
			set, end = &softDeleted, 0
		}
		for end += gap; length > 0; length-- {
			set.Add(int(end))
			end++
		}
	}
	return removed, softDeleted, d.Finish()
}
