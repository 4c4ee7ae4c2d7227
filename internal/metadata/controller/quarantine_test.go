package controller_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// requireQuarantinedRecord checks that the writers' tier has only a pack with two copies whose one record is expected.
func requireQuarantinedRecord(t *testing.T, c *storagetest.Cluster, expected []byte) {
	replica := catalog.NewReplica(c.Metastore, slog.New(slog.DiscardHandler))
	go replica.Run(t.Context())
	require.NoError(t, replica.Sync(t.Context()))
	entries := slices.Collect(replica.Entries(metastore.TierWriter, metastore.TierWriter))
	require.Len(t, entries, 1)
	entry := entries[0]
	require.Len(t, entry.Quarantined, 1)
	require.Equal(t, 2, c.CountCopies(entry.Object))
	replay := compactorclient.Replay{Pack: objstore.Object{Name: entry.Object, Locations: entry.Locations}, Record: entry.Quarantined[0]}
	actual, err := replay.ReadRecord(t.Context(), c.Objects)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.EqualValues(t, len(expected), entry.Size)
}

func TestQuarantinedRecordDoesNotKeepBytesOfDeletedTenant(t *testing.T) {
	c, first, second := startCluster(t)
	record := []byte("undecodable")
	shared := c.Commit(c.NewFile(first, 1), storagetest.File{Stream: second, Data: record, IsQuarantined: true})
	c.StartCatalog()
	c.StartCompactor()
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "first"))
	c.WaitUntil("the shared pack is deleted", func() bool { return c.CountCopies(shared.Object) == 0 })
	requireQuarantinedRecord(t, c, record)
}

func TestQuarantinedRecordExpiresWithItsTenantsRetention(t *testing.T) {
	c, first, _ := startCluster(t)
	expiring := c.Commit(storagetest.File{Stream: c.CreateTenant("expiring", time.Second), Data: []byte("expired"), IsQuarantined: true})
	c.Commit(storagetest.File{Stream: first, Data: []byte("retained"), IsQuarantined: true})
	c.StartCatalog()
	c.WaitUntil("the expired pack is deleted", func() bool { return c.CountCopies(expiring.Object) == 0 })
	requireQuarantinedRecord(t, c, []byte("retained"))
}
