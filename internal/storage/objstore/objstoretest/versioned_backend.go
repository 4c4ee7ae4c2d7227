package objstoretest

import (
	"context"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// VersionedBackend keeps the name of each deleted object in Versions.
type VersionedBackend struct {
	*Backend
	Versions *objstore.Store
}

// Delete implements [objstore.Backend].
func (b VersionedBackend) Delete(ctx context.Context, name string) error {
	if _, err := b.Versions.Put(ctx, name, nil); err != nil {
		return err
	}
	return b.Backend.Delete(ctx, name)
}

// ListDeleted implements [objstore.VersionedBackend].
func (b VersionedBackend) ListDeleted(ctx context.Context, prefix, _ string) ([]string, string, error) {
	names, err := b.Versions.ListNames(ctx, b.Versions.Locations()[0], prefix)
	return names, "", err
}

// EraseVersions implements [objstore.VersionedBackend].
func (b VersionedBackend) EraseVersions(ctx context.Context, name string) (bool, error) {
	return true, b.Versions.Delete(ctx, name)
}
