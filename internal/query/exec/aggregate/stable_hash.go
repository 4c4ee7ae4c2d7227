package aggregate

import (
	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/value"
)

// hashEntries returns a hash for each code of v, which is the same in every process and for equal values.
// It is zero for NULL, and otherwise odd. Sketches and partitions depend on it, so it is part of the format of a Partial.
func hashEntries(r *vector.Runtime, temporary *vector.Arena, v *vector.Vector) []int64 {
	hashes := temporary.NewInts(v.CodeLimit)
	clear(hashes[v.EntryCount:])
	if v.Layout == vector.LayoutInts {
		for code, number := range v.Ints {
			hashes[code] = hashStableNumber(v.Kind, number)
		}
		r.Meter.Charge(2 * v.EntryCount)
		return hashes
	}
	for code := range uint32(v.EntryCount) {
		entry := v.GetEntry(code)
		switch entry.Kind {
		case value.Null:
			hashes[code] = 0
		case value.String, value.Array:
			hashes[code] = int64(xxh3.HashStringSeed(entry.Text, uint64(entry.Kind)) | 1)
		default:
			entry = entry.Normalize()
			hashes[code] = hashStableNumber(entry.Kind, entry.Bits+int64(entry.Months))
		}
		r.Meter.Charge(15 + len(entry.Text)/8)
	}
	return hashes
}

// hashRows combines the hashes of each row's keys. The high bits are the best mixed.
func hashRows(w *vector.Workspace, keys []*vector.Vector) []int64 {
	hashes := w.StepArena.NewInts(len(keys[0].Codes))
	clear(hashes)
	for _, key := range keys {
		mark := w.StepArena.GetMark()
		entryHashes := hashEntries(w.Runtime, &w.StepArena, key)
		for row, code := range key.Codes {
			hashes[row] = (hashes[row] + entryHashes[code]) * 0x2545f4914f6cdd1d
		}
		w.StepArena.ReleaseTo(mark)
		w.Meter.Charge(5 * len(hashes))
	}
	return hashes
}

// hashStableNumber is the output function of SplitMix64.
func hashStableNumber(kind value.Kind, number int64) int64 {
	hash := uint64(number)*0x9e3779b97f4a7c15 + uint64(kind)
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return int64(hash ^ hash>>31 | 1)
}
