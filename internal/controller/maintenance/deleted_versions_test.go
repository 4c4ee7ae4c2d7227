package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestVersionsOfDeletedObjectsAreErasedOnlyIfTheyAreGarbage(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	versions, versionBackends := objstoretest.NewStore(1)
	c.Objects = objstore.NewStore([]objstore.Endpoint{{Location: "s3", Backend: objstoretest.VersionedBackend{Backend: c.Backends[0], Versions: versions}}}, 1)
	backedUp := c.Commit(c.NewFile(first, 1)).Object
	require.NoError(t, c.Metastore.Recovery.BeginBackup(t.Context(), recovery.Backup{Name: "manual"}))
	require.NoError(t, c.Metastore.Recovery.CompleteBackup(t.Context(), "manual"))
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
		storagetest.WaitForInventories(c)
		require.ElementsMatch(t, expected, versionBackends[0].ListNames())
	}
	requireVersions(backedUp, live, uncommitted, untrimmed)

	status, err := c.Queue.Status(t.Context(), c.Partition.ID)
	require.NoError(t, err)
	require.NoError(t, c.Queue.Trim(t.Context(), c.Partition.ID, status.End))
	requireVersions(backedUp, live, uncommitted)
}
