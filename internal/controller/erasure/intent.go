package erasure

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// appendIntent returns the object of pack. Its [packmeta.Intent] lets a restore with a gap in the change log apply the deletion again.
func (m *Manager) appendIntent(ctx context.Context, pack *packmeta.Pack, predicate []byte) ([]byte, error) {
	if m.Views.GetView().ClusterVersion < release.ClusterVersion4 {
		return predicate, nil
	}
	storageID, err := metastore.EnsureStorageID(ctx, m.Store)
	if err != nil {
		return nil, err
	}
	revision, err := m.Store.ReadRevision(ctx)
	return packmeta.Intent{StorageID: storageID, Revision: revision, Pack: pack}.AppendTo(slices.Clip(predicate)), err
}

// putTombstone uploads the [packmeta.Tombstone] of entry. An entry that a restore has added gets none: its revision is not that of the
// deletion, so a repeated restore would apply it to later events.
func (m *Manager) putTombstone(ctx context.Context, entry packmeta.Entry) error {
	lease, err := packmeta.ParseObjectLease(entry.Object)
	if err != nil || m.Views.GetView().ClusterVersion < release.ClusterVersion4 || clusterview.IsRestoredBetween(lease, entry.Revision) {
		return err
	}
	storageID, err := metastore.EnsureStorageID(ctx, m.Store)
	if err != nil {
		return err
	}
	name := packmeta.Tombstone{Revision: entry.Revision, Object: entry.Object}.FormatName(storageID)
	if _, err := m.Objects.Put(objstore.MarkAsReclaim(ctx), name, nil); err != nil {
		return apierror.New(apierror.Unavailable, "object_store_unavailable", "the deletion is not confirmed, because its tombstone could not be stored: %v", err)
	}
	return nil
}

// deleteUnusedPredicate starts to delete the copies of a failed upload, which such a restore would apply. Those that remain are orphans.
func (m *Manager) deleteUnusedPredicate(ctx context.Context, object string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), listingTimeout)
	go func() {
		defer cancel()
		_ = m.Objects.Delete(ctx, object)
	}()
}
