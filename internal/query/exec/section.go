package exec

import (
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/value"
)

// sectionWriter encodes subsets of a batch of groups. A section holds, in this order:
//  1. The number of its groups, from 1 to maxFrameRows. Keys may repeat.
//  2. For each key, a vector with a row for each group and only the entries that they use.
//  3. For each accumulator, the state of each group.
type sectionWriter struct {
	// encoder is that of the current section.
	*encoder
	// keys has a row for each of groups.
	keys         []*vector
	groups       []uint32
	accumulators []accumulator
	// newCodes maps a code of the key that is being written to its code in the section plus one. It is all zeros between keys.
	newCodes []uint32
}

func newSectionWriter(temporary *arena, keys []*vector, groups []uint32, accumulators []accumulator) *sectionWriter {
	entryCount := 0
	for _, key := range keys {
		entryCount = max(entryCount, key.entryCount)
	}
	newCodes := temporary.newCodes(entryCount)
	clear(newCodes)
	return &sectionWriter{keys: keys, groups: groups, accumulators: accumulators, newCodes: newCodes}
}

// writeSection writes the groups at the ascending positions rows.
func (s *sectionWriter) writeSection(out *encoder, rows []uint32) {
	s.encoder = out
	mark := s.temporary.getMark()
	s.writeCount(len(rows))
	for _, key := range s.keys {
		s.writeKey(key, rows)
		s.temporary.releaseTo(mark)
	}
	groups := selectCodes(s.temporary, s.groups, rows)
	for _, state := range s.accumulators {
		state.encode(s.encoder, groups)
	}
	s.temporary.releaseTo(mark)
}

// writeKey writes the entries, and then the codes unless row i has entry i.
func (s *sectionWriter) writeKey(key *vector, rows []uint32) {
	if len(s.keys) == 1 && key.layout >= layoutInts {
		// The groups of a single key have different codes, so row i has entry i unless a row is NULL.
		if used := gather(s.temporary.newCodes(len(rows)), key.codes, rows); int(slices.Max(used)) < key.entryCount {
			s.writeEntries(key, used)
			return
		}
	}
	used, codes := s.temporary.newCodes(len(rows))[:0], s.temporary.newInts(len(rows))
	for index, row := range rows {
		code := key.codes[row]
		if int(code) >= key.entryCount {
			codes[index] = math.MaxInt64
			continue
		}
		if s.newCodes[code] == 0 {
			used = append(used, code)
			s.newCodes[code] = uint32(len(used))
		}
		codes[index] = int64(s.newCodes[code] - 1)
	}
	for _, code := range used {
		s.newCodes[code] = 0
	}
	s.meter.Charge(5 * len(rows))
	if s.writeEntries(key, used); len(used) < len(rows) {
		for index, code := range codes {
			codes[index] = min(code, int64(len(used)))
		}
		s.writeInts(codes)
	}
}

// writeEntries writes the number of codes, the kind of a typed layout or else Null, and the entry of each code.
func (e *encoder) writeEntries(v *vector, codes []uint32) {
	if e.writeCount(len(codes)); v.layout < layoutInts {
		e.writeCount(int(value.Null))
		for _, code := range codes {
			e.writeValue(v.getEntry(code))
		}
		return
	}
	e.writeCount(int(v.kind))
	numbers := e.temporary.newInts(len(codes))
	switch v.layout {
	case layoutInts:
		e.writeInts(gather(numbers, v.ints, codes))
	case layoutFloats:
		for index, code := range codes {
			numbers[index] = int64(math.Float64bits(v.floats[code]))
		}
		e.writeInts(numbers)
	default:
		size := 0
		for index, code := range codes {
			numbers[index] = int64(v.offsets[code+1] - v.offsets[code])
			size += int(numbers[index])
		}
		v.prefetchEntries(e.runtime, codes)
		e.writeInts(numbers)
		e.reserve(size)
		for _, code := range codes {
			e.data = append(e.data, v.getString(code)...)
			e.meter.Charge(10)
		}
	}
}

// readSectionKeys reads a section up to its states.
func (d *decoder) readSectionKeys(keyCount int) []*vector {
	rowCount, keys := d.readIndex(maxFrameRows+1), make([]*vector, keyCount)
	d.require(rowCount == 1 || rowCount > 1 && keyCount > 0)
	for index := range keys {
		key := d.readEntries(d.readIndex(rowCount + 1))
		if keys[index], key.codes = key, identityCodes[:rowCount]; key.entryCount < rowCount {
			key.codes, key.codeLimit = d.temporary.newCodes(rowCount), key.entryCount+1
			for row, code := range d.readInts(rowCount) {
				key.codes[row] = uint32(min(uint64(code), uint64(key.entryCount)))
			}
		}
	}
	return keys
}

// readEntries reads what writeEntries wrote after the count, and returns a vector without rows.
func (d *decoder) readEntries(count int) *vector {
	v := &vector{kind: value.Kind(d.readIndex(int(value.Interval))), entryCount: count, codeLimit: count}
	switch v.kind {
	case value.Null:
		v.boxed = d.temporary.newValues(count)
		for index := range v.boxed {
			v.boxed[index] = d.readValue()
		}
	case value.Float:
		v.layout, v.floats = layoutFloats, d.temporary.newFloats(count)
		for index, bits := range d.readInts(count) {
			v.floats[index] = math.Float64frombits(uint64(bits))
		}
	case value.String, value.Array:
		v.layout, v.offsets = layoutStrings, d.temporary.newCodes(count+1)
		var end, union uint64
		v.offsets[0] = 0
		for index, length := range d.readInts(count) {
			end, union = end+uint64(length), union|uint64(length)
			v.offsets[index+1] = uint32(end)
		}
		d.require(end|union <= math.MaxUint32)
		v.text = d.readFixed(int(end))
	default:
		d.require(v.kind != value.Date)
		v.layout, v.ints = layoutInts, d.readInts(count)
	}
	return v
}
