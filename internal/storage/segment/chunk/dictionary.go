package chunk

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// maxSortedPrefix is the number of leading bytes by which strings are sorted.
// The order only serves compression, so it need not be total.
const maxSortedPrefix = 48

// numberHashMultiplier is random so that no input collides by construction.
var numberHashMultiplier = rand.Uint64() | 1 //nolint:gosec // The generator is seeded by the operating system.

// sortItem is a dictionary code with its current sort key.
type sortItem struct {
	key  uint64
	code uint32
}

// dictionarySorter builds sorted dictionaries. Its results are valid until the next call.
type dictionarySorter struct {
	items, spareItems   []sortItem
	order, ranks, codes []uint32
	slots               []uint32
	numbers             []int64
}

// sortStrings returns the codes of dictionary in sorted order, and codes
// translated to positions in that order.
func (s *dictionarySorter) sortStrings(dictionary *batch.Dictionary, codes []uint32) (order, newCodes []uint32) {
	s.items = parquet.Resize(s.items, dictionary.Len())
	for code := range s.items {
		s.items[code].code = uint32(code)
	}
	s.sortByPrefix(s.items, dictionary, 0)
	return s.translateCodes(codes)
}

// sortByPrefix sorts items, whose strings agree in their first depth bytes, 8 bytes at a time.
func (s *dictionarySorter) sortByPrefix(items []sortItem, dictionary *batch.Dictionary, depth int) {
	for index := range items {
		value := dictionary.Value(items[index].code)
		if len(value) >= depth+8 {
			items[index].key = binary.BigEndian.Uint64(value[depth:])
			continue
		}
		var padded [8]byte
		copy(padded[:], value[min(depth, len(value)):])
		items[index].key = binary.BigEndian.Uint64(padded[:])
	}
	s.sortItems(items)
	for start, end := 0, 0; end < len(items) && depth+8 < maxSortedPrefix; start = end {
		for end < len(items) && items[end].key == items[start].key {
			end++
		}
		if end-start > 1 {
			s.sortByPrefix(items[start:end], dictionary, depth+8)
		}
	}
}

// sortItems is a most-significant-digit radix sort that starts at the highest bit in which keys differ.
func (s *dictionarySorter) sortItems(items []sortItem) {
	if len(items) <= 24 {
		for index := 1; index < len(items); index++ {
			item, position := items[index], index
			for ; position > 0 && items[position-1].key > item.key; position-- {
				items[position] = items[position-1]
			}
			items[position] = item
		}
		return
	}
	var difference uint64
	for index := range items {
		difference |= items[index].key ^ items[0].key
	}
	if difference == 0 {
		return
	}
	shift := uint(max(bits.Len64(difference)-8, 0)) & 63
	var ends [256]uint32
	for index := range items {
		ends[byte(items[index].key>>shift)]++
	}
	total := uint32(0)
	for digit, count := range &ends {
		ends[digit], total = total, total+count
	}
	s.spareItems = append(s.spareItems[:0], items...)
	for _, item := range s.spareItems {
		digit := byte(item.key >> shift)
		items[ends[digit]] = item
		ends[digit]++
	}
	start := uint32(0)
	for _, end := range &ends {
		if end-start > 1 {
			s.sortItems(items[start:end])
		}
		start = end
	}
}

// translateCodes derives the results from the sorted items. codes may be s.codes.
func (s *dictionarySorter) translateCodes(codes []uint32) (order, newCodes []uint32) {
	s.order, s.ranks = parquet.Resize(s.order, len(s.items)), parquet.Resize(s.ranks, len(s.items))
	for rank, item := range s.items {
		s.order[rank], s.ranks[item.code] = item.code, uint32(rank)
	}
	s.codes = parquet.Resize(s.codes, len(codes))
	newCodes, ranks := s.codes[:len(codes)], s.ranks
	for index, code := range codes {
		newCodes[index] = ranks[code]
	}
	return s.order, newCodes
}

// buildNumberDictionary returns the sorted distinct values and the code of each
// value, or nil if there are more than maxEntryCount distinct values.
func (s *dictionarySorter) buildNumberDictionary(values []int64, maxEntryCount int) (entries []int64, codes []uint32) {
	slotBits := bits.Len(uint(len(values))) + 1
	s.slots, s.codes = parquet.Resize(s.slots, 1<<slotBits), parquet.Resize(s.codes, len(values))
	slots, items, mask := s.slots, s.items[:0], uint64(len(s.slots)-1)
	clear(slots)
	for index, value := range values {
		high, low := bits.Mul64(uint64(value)^numberHashMultiplier>>7, numberHashMultiplier)
		slot := (high ^ low) * numberHashMultiplier >> (64 - slotBits)
		for slots[slot] != 0 && items[slots[slot]-1].key != uint64(value) {
			slot = (slot + 1) & mask
		}
		if slots[slot] == 0 {
			if len(items) == maxEntryCount {
				s.items = items
				return nil, nil
			}
			items = append(items, sortItem{key: uint64(value), code: uint32(len(items))})
			slots[slot] = uint32(len(items))
		}
		s.codes[index] = slots[slot] - 1
	}
	s.items = items
	s.sortItems(items)
	s.numbers = parquet.Resize(s.numbers, len(items))
	for rank, item := range items {
		s.numbers[rank] = int64(item.key)
	}
	_, codes = s.translateCodes(s.codes)
	return s.numbers, codes
}
