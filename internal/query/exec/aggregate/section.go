package aggregate

import (
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/value"
)

// sectionWriter encodes subsets of a batch of groups. A section holds, in this order:
//  1. The number of its groups, from 1 to MaxFrameRows. Keys may repeat.
//  2. For each key, a vector with a row for each group and only the entries that they use.
//  3. For each accumulator, the state of each group.
type sectionWriter struct {
	// encoder is that of the current section.
	*codec.Encoder
	// keys has a row for each of groups.
	keys         []*vector.Vector
	groups       []uint32
	accumulators []accumulator
	// NewCodes maps a code of the key that is being written to its code in the section plus one. It is all zeros between keys.
	newCodes []uint32
}

func newSectionWriter(temporary *vector.Arena, keys []*vector.Vector, groups []uint32, accumulators []accumulator) *sectionWriter {
	entryCount := 0
	for _, key := range keys {
		entryCount = max(entryCount, key.EntryCount)
	}
	newCodes := temporary.NewCodes(entryCount)
	clear(newCodes)
	return &sectionWriter{keys: keys, groups: groups, accumulators: accumulators, newCodes: newCodes}
}

// writeSection writes the groups at the ascending positions rows.
func (s *sectionWriter) writeSection(out *codec.Encoder, rows []uint32) {
	mark := out.Temporary.GetMark()
	s.writeKeys(out, rows)
	groups := vector.SelectCodes(s.Temporary, s.groups, rows)
	for _, state := range s.accumulators {
		state.encode(s.Encoder, groups)
	}
	s.Temporary.ReleaseTo(mark)
}

// writeKeys writes a section up to its states.
func (s *sectionWriter) writeKeys(out *codec.Encoder, rows []uint32) {
	s.Encoder = out
	mark := s.Temporary.GetMark()
	s.WriteCount(len(rows))
	for _, key := range s.keys {
		s.writeKey(key, rows)
		s.Temporary.ReleaseTo(mark)
	}
}

// writeKey writes the entries, and then the codes unless row i has entry i.
func (s *sectionWriter) writeKey(key *vector.Vector, rows []uint32) {
	if len(s.keys) == 1 && key.Layout >= vector.LayoutInts {
		// The groups of a single key have different codes, so row i has entry i unless a row is NULL.
		if used := vector.Gather(s.Temporary.NewCodes(len(rows)), key.Codes, rows); int(slices.Max(used)) < key.EntryCount {
			writeEntries(s.Encoder, key, used)
			return
		}
	}
	used, codes := s.Temporary.NewCodes(len(rows))[:0], s.Temporary.NewInts(len(rows))
	for index, row := range rows {
		code := key.Codes[row]
		if int(code) >= key.EntryCount {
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
	s.Meter.Charge(5 * len(rows))
	if writeEntries(s.Encoder, key, used); len(used) < len(rows) {
		for index, code := range codes {
			codes[index] = min(code, int64(len(used)))
		}
		s.WriteInts(codes)
	}
}

// writeEntries writes the number of codes, the kind of a typed layout or else Null, and the entry of each code.
func writeEntries(e *codec.Encoder, v *vector.Vector, codes []uint32) {
	if e.WriteCount(len(codes)); v.Layout < vector.LayoutInts {
		e.WriteCount(int(value.Null))
		for _, code := range codes {
			e.WriteValue(v.GetEntry(code))
		}
		return
	}
	e.WriteCount(int(v.Kind))
	numbers := e.Temporary.NewInts(len(codes))
	switch v.Layout {
	case vector.LayoutInts:
		e.WriteInts(vector.Gather(numbers, v.Ints, codes))
	case vector.LayoutFloats:
		for index, code := range codes {
			numbers[index] = int64(math.Float64bits(v.Floats[code]))
		}
		e.WriteInts(numbers)
	default:
		size := 0
		for index, code := range codes {
			numbers[index] = int64(v.Offsets[code+1] - v.Offsets[code])
			size += int(numbers[index])
		}
		v.PrefetchEntries(e.Runtime, codes)
		e.WriteInts(numbers)
		e.Reserve(size)
		for _, code := range codes {
			e.Data = append(e.Data, v.GetString(code)...)
			e.Meter.Charge(10)
		}
	}
}

// readSectionKeys reads a section up to its states.
func readSectionKeys(d *codec.Decoder, keyCount int) []*vector.Vector {
	rowCount, keys := d.ReadIndex(vector.MaxFrameRows+1), make([]*vector.Vector, keyCount)
	d.Require(rowCount == 1 || rowCount > 1 && keyCount > 0)
	for index := range keys {
		key := readEntries(d, d.ReadIndex(rowCount+1))
		if keys[index], key.Codes = key, vector.IdentityCodes[:rowCount]; key.EntryCount < rowCount {
			key.Codes, key.CodeLimit = d.Temporary.NewCodes(rowCount), key.EntryCount+1
			for row, code := range d.ReadInts(rowCount) {
				key.Codes[row] = uint32(min(uint64(code), uint64(key.EntryCount)))
			}
		}
	}
	return keys
}

// readEntries reads what writeEntries wrote after the count, and returns a vector without rows.
func readEntries(d *codec.Decoder, count int) *vector.Vector {
	v := &vector.Vector{Kind: value.Kind(d.ReadIndex(int(value.Interval))), EntryCount: count, CodeLimit: count}
	switch v.Kind {
	case value.Null:
		v.Boxed = d.Temporary.NewValues(count)
		for index := range v.Boxed {
			v.Boxed[index] = d.ReadValue()
		}
	case value.Float:
		v.Layout, v.Floats = vector.LayoutFloats, d.Temporary.NewFloats(count)
		for index, bits := range d.ReadInts(count) {
			v.Floats[index] = math.Float64frombits(uint64(bits))
		}
	case value.String, value.Array:
		v.Layout, v.Offsets = vector.LayoutStrings, d.Temporary.NewCodes(count+1)
		var end, union uint64
		v.Offsets[0] = 0
		for index, length := range d.ReadInts(count) {
			end, union = end+uint64(length), union|uint64(length)
			v.Offsets[index+1] = uint32(end)
		}
		d.Require(end|union <= math.MaxUint32)
		v.Text = d.ReadFixed(int(end))
	default:
		d.Require(v.Kind != value.Date)
		v.Layout, v.Ints = vector.LayoutInts, d.ReadInts(count)
	}
	return v
}
