package quarantine

import (
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

var errDeletionMissed = apierror.New(apierror.Unavailable, "timeout", "a deletion was made during the replay of a quarantined record: repeat the replay")

// listDeletions returns the deletions that cover one of items, which are of one tenant and hold the same requests or were committed together.
func (m *Manager) listDeletions(items []quarantinedItem) catalogclient.Deletions {
	return catalogclient.NewDeletions(slices.DeleteFunc(slices.Clone(m.Entries.ListDeletions(items[0].record.Tenant)), func(deletion packmeta.Entry) bool {
		return !slices.ContainsFunc(items, func(q quarantinedItem) bool { return deletion.CoversRecord(q.record) })
	}))
}

// checkDeletionsApplied returns an error if a deletion that is not in applied covers one of items.
func (m *Manager) checkDeletionsApplied(items []quarantinedItem, applied catalogclient.Deletions) error {
	if !applied.ContainsAll(m.listDeletions(items)) {
		return errDeletionMissed
	}
	return nil
}
