package controller_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// versionedBackend keeps the name of each deleted object in versions.
type versionedBackend struct {
	*objstoretest.Backend
	versions *objstore.Store
}

func (b versionedBackend) Delete(ctx context.Context, name string) error {
	if _, err := b.versions.Put(ctx, name, nil); err != nil {
		return err
	}
	return b.Backend.Delete(ctx, name)
}

func (b versionedBackend) ListDeleted(ctx context.Context, prefix, _ string) ([]string, string, error) {
	names, err := b.versions.ListNames(ctx, b.versions.Locations()[0], prefix)
	return names, "", err
}

func (b versionedBackend) EraseVersions(ctx context.Context, name string) (bool, error) {
	return true, b.versions.Delete(ctx, name)
}

func TestVersionsOfDeletedObjectsAreErasedOnlyIfTheyAreGarbage(t *testing.T) {
	c, first, second := startCluster(t)
	versions, versionBackends := objstoretest.NewStore(1)
	c.Objects = objstore.NewStore([]objstore.Endpoint{{Location: "s3", Backend: versionedBackend{c.Backends[0], versions}}}, 1)
	backedUp := c.Commit(c.NewFile(first, 1)).Object
	require.NoError(t, c.Metastore.BeginBackup(t.Context(), metastore.Backup{Name: "manual"}))
	require.NoError(t, c.Metastore.CompleteBackup(t.Context(), "manual"))
	replaced, live := c.Commit(c.NewFile(first, 2)).Object, c.Commit(c.NewFile(second, 3)).Object
	uncommitted, _ := uploadUncommitted(t, c)
	orphan, endLease := uploadUncommitted(t, c)
	endLease()
	untrimmed := payload.Object{}.FormatName()
	for _, object := range []string{backedUp, replaced, live, uncommitted, orphan, untrimmed} {
		require.NoError(t, c.Objects.Delete(t.Context(), object))
	}
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "first"))
	c.StartCatalog()
	requireVersions := func(expected ...string) {
		c.WaitUntil("the other versions are erased", func() bool { return len(versionBackends[0].ListNames()) <= len(expected) })
		waitForInventories(c)
		require.ElementsMatch(t, expected, versionBackends[0].ListNames())
	}
	requireVersions(backedUp, live, uncommitted, untrimmed)

	status, err := c.Queue.Status(t.Context(), c.Partition.ID)
	require.NoError(t, err)
	require.NoError(t, c.Queue.Trim(t.Context(), c.Partition.ID, status.End))
	requireVersions(backedUp, live, uncommitted)
}
