package packmeta

import (
	"fmt"
	"strings"
)

// Tombstone is an empty object which shows that the entry of a deletion was added. It has nothing of the predicate, so it can outlast the
// deletion's object and the packs with its events. A restore learns from it that the change log lacks the deletion.
type Tombstone struct {
	// Revision and Object are those of the entry.
	Revision int64
	Object   string
}

// FormatTombstonePrefix returns the prefix of one cluster's tombstones. It sorts after [PackObjectPrefix], so a copy of a live bucket in
// the order of the names has the tombstone of each deletion that preceded the copy of a pack.
func FormatTombstonePrefix(storageID string) string { return "tombstones/" + storageID + "/" }

// FormatName returns the name of the tombstone's object. The names sort by Revision.
func (t Tombstone) FormatName(storageID string) string {
	return fmt.Sprintf("%s%016x-%s", FormatTombstonePrefix(storageID), t.Revision, strings.TrimPrefix(t.Object, PackObjectPrefix))
}

// ParseTombstone inverts [Tombstone.FormatName].
func ParseTombstone(storageID, name string) (t Tombstone, err error) {
	if _, err := fmt.Sscanf(strings.TrimPrefix(name, FormatTombstonePrefix(storageID)), "%x-%s", &t.Revision, &t.Object); err != nil {
		return t, fmt.Errorf("parse the name of tombstone %s: %w", name, err)
	}
	t.Object = PackObjectPrefix + t.Object
	return t, nil
}
