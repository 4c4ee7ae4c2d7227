package exec

import (
	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/query/value"
)

// hashEntries returns a hash for each code of v, which is the same in every process and for equal values.
// It is zero for NULL, and otherwise odd. Sketches and partitions depend on it, so it is part of the format of a Partial.
func hashEntries(r *runtime, temporary *arena, v *vector) []int64 {
	hashes := temporary.newInts(v.codeLimit)
	clear(hashes[v.entryCount:])
	if v.layout == layoutInts {
		for code, number := range v.ints {
			hashes[code] = hashStableNumber(v.kind, number)
		}
		r.meter.Charge(2 * v.entryCount)
		return hashes
	}
	for code := range uint32(v.entryCount) {
		entry := v.getEntry(code)
		switch entry.Kind {
		case value.Null:
			hashes[code] = 0
		case value.String, value.Array:
			hashes[code] = int64(xxh3.HashStringSeed(entry.Text, uint64(entry.Kind)) | 1)
		default:
			entry = entry.Normalize()
			hashes[code] = hashStableNumber(entry.Kind, entry.Bits+int64(entry.Months))
		}
		r.meter.Charge(15 + len(entry.Text)/8)
	}
	return hashes
}

// hashRows combines the hashes of each row's keys. The high bits are the best mixed.
func (w *workspace) hashRows(keys []*vector) []int64 {
	hashes := w.stepArena.newInts(len(keys[0].codes))
	clear(hashes)
	for _, key := range keys {
		mark := w.stepArena.getMark()
		entryHashes := hashEntries(w.runtime, &w.stepArena, key)
		for row, code := range key.codes {
			hashes[row] = (hashes[row] + entryHashes[code]) * 0x2545f4914f6cdd1d
		}
		w.stepArena.releaseTo(mark)
		w.meter.Charge(5 * len(hashes))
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
