package verify_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/verify"
)

func TestCopiesOfAPackThatOnlyABackupNamesAreCounted(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), storagetest.Start(t)
	file := c.NewFile(c.CreateTenant("acme", 0), 1)
	object := c.Commit(file).Object
	// The controller does not know this store, and so does not repair it.
	store, backends := objstoretest.NewStore(3)
	name, err := backup.Create(ctx, c.Metastore.Recovery, store, t.TempDir())
	require.NoError(t, err)
	require.NoError(t, c.Metastore.DeleteTenant(ctx, "acme"))
	stop := c.StartCatalog()
	c.WaitUntil("the pack is replaced", func() bool {
		records, err := c.Metastore.ListGarbage(ctx)
		return err == nil && len(records) > 0
	})
	stop()
	scan, err := c.Metastore.ScanEntries(ctx)
	require.NoError(t, err)
	for entry := range scan.ScannedEntries { // The controller may have stored the usage by now.
		data, err := c.Objects.ReadRange(ctx, objstore.Object{Name: entry.Object}, 0, entry.Size)
		require.NoError(t, err)
		for _, location := range entry.Locations {
			require.NoError(t, store.PutCopy(ctx, location, entry.Object, data))
		}
	}
	options := verify.Options{ListStoredBackups: backup.List}
	verified := &storagetest.Cluster{Metastore: c.Metastore, Objects: store}
	for index, expected := range []verify.Kind{verify.KindMissing, verify.KindUnderReplicated} {
		require.Equal(t, map[string]verify.Kind{object: expected}, listProblems(t, verified, options))
		require.NoError(t, store.PutCopy(ctx, store.Locations()[index], object, file.Data))
	}
	require.Empty(t, listProblems(t, verified, options))

	backends[0].FlipBit(object, 10)
	options.Depth, options.DeleteCorruptCopies = verify.DepthDecode, true
	require.Equal(t, map[string]verify.Kind{object: verify.KindCorrupt}, listProblems(t, verified, options))
	require.NotContains(t, backends[0].ListNames(), object)
	backends[1].FlipBit(object, 10)
	require.NotEmpty(t, listProblems(t, verified, options))
	require.Contains(t, backends[1].ListNames(), object, "the last copy is kept")

	require.NoError(t, store.Delete(ctx, object))
	require.NoError(t, store.Delete(ctx, objstore.BackupPrefix+name+"/manifest"))
	require.Empty(t, listProblems(t, verified, options), "a pruned backup needs no pack")
}
