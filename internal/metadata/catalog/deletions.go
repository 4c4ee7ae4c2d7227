package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// deletionSet holds entries of packmeta.TierDeletion by tenant, in ascending order of revision. Its slices are never modified.
type deletionSet map[tenant.Ref][]packmeta.Entry

// putEntry adds or replaces entry. It does nothing unless entry is a deletion.
func (s deletionSet) putEntry(entry packmeta.Entry) {
	if entry.Tier != packmeta.TierDeletion {
		return
	}
	s.removeEntry(entry)
	owner := entry.GetDeletedStream().Tenant
	s[owner] = append(slices.Clone(s[owner]), entry)
	slices.SortFunc(s[owner], func(a, b packmeta.Entry) int { return cmp.Compare(a.Revision, b.Revision) })
}

// removeEntry is the inverse of putEntry.
func (s deletionSet) removeEntry(entry packmeta.Entry) {
	if entry.Tier == packmeta.TierDeletion {
		s.removeMatching(entry.GetDeletedStream().Tenant, func(other packmeta.Entry) bool { return other.Object == entry.Object })
	}
}

func (s deletionSet) removeMatching(owner tenant.Ref, isRemoved func(packmeta.Entry) bool) {
	if s[owner] = slices.DeleteFunc(slices.Clone(s[owner]), isRemoved); len(s[owner]) == 0 {
		delete(s, owner)
	}
}

// selectDeletions returns the deletions of stream after snapshot.
func (s deletionSet) selectDeletions(stream packmeta.Stream, snapshot int64) catalogclient.Deletions {
	return catalogclient.NewDeletions(slices.DeleteFunc(slices.Clone(s[stream.Tenant]), func(entry packmeta.Entry) bool {
		return entry.GetDeletedStream() != stream || entry.Revision <= snapshot
	}))
}

// ListDeletions returns the entries of owner's deletions that queries apply, in ascending order of revision. Do not modify them.
func (x *Index) ListDeletions(owner tenant.Ref) []packmeta.Entry {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.deletions[owner]
}

// forgetDeletionsLocked drops the recent deletions that apply to none of x.commits.
func (x *Index) forgetDeletionsLocked() {
	for _, owner := range slices.Collect(maps.Keys(x.recentDeletions)) {
		x.recentDeletions.removeMatching(owner, func(entry packmeta.Entry) bool {
			return entry.Revision <= x.getCommitsFloorLocked(entry.GetDeletedStream())
		})
	}
}
