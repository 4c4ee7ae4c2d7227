package erasure

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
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

// deleteUnusedPredicate starts to delete the copies of a failed upload, which such a restore would apply. Those that remain are orphans.
func (m *Manager) deleteUnusedPredicate(ctx context.Context, object string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), listingTimeout)
	go func() {
		defer cancel()
		_ = m.Objects.Delete(ctx, object)
	}()
}
