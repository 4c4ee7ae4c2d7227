package aggregate

import (
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/value"
)

// groupKinds is true for each group in all of whose rows one key was a Float or a Date. Groups share the entries of a valueTable,
// in which 1 replaces 1.0, but the kind of a group's key may depend only on the rows of that group.
type groupKinds []bool

// addRows records that row i of key belongs to groups[i]. The groups from oldGroupCount to groupCount are new.
// Calls may be omitted until the key has had a whole Float or a Date.
func (k *groupKinds) addRows(r *vector.Runtime, key *vector.Vector, groups []uint32, oldGroupCount, groupCount int) {
	*k = vector.ExtendSlice(r, *k, groupCount)
	vector.Fill((*k)[oldGroupCount:], true)
	for row, code := range key.Codes {
		if kind := key.GetEntry(code).Kind; kind == kind.Class() {
			(*k)[groups[row]] = false
		}
	}
	r.Meter.Charge(3 * len(groups))
}

// restoreKinds returns key, whose row i belongs to groups[i], with the kind that each group had.
func (k *groupKinds) restoreKinds(r *vector.Runtime, temporary *vector.Arena, key *vector.Vector, groups []uint32) *vector.Vector {
	entries := temporary.NewValues(len(groups))
	for row, group := range groups {
		entries[row] = key.GetEntry(key.Codes[row])
		if entry := &entries[row]; (*k)[group] && entry.Kind == value.Int {
			*entry = value.NewFloat(entry.Float())
		} else if (*k)[group] && entry.Kind == value.Time {
			entry.Kind = value.Date
		}
	}
	r.Meter.Charge(5 * len(groups))
	return vector.NewBoxedVector(entries, vector.IdentityCodes[:len(groups)])
}
