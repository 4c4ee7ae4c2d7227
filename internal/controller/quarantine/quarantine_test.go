package quarantine_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// requireQuarantinedRecord checks that the writers' tier has only a pack with two copies whose one record is expected.
func requireQuarantinedRecord(t *testing.T, c *storagetest.Cluster, expected []byte) {
	replica := catalog.NewReplica(c.Metastore, slog.New(slog.DiscardHandler))
	go replica.Run(t.Context())
	require.NoError(t, replica.Sync(t.Context()))
	entries := slices.Collect(replica.Entries(packmeta.TierWriter, packmeta.TierWriter))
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
	c, first, second := storagetest.StartWithTwoTenants(t)
	record := []byte("undecodable")
	shared := c.Commit(c.NewFile(first, 1), storagetest.File{Stream: second, Data: record, IsQuarantined: true})
	c.StartCatalog()
	c.StartCompactor()
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "first"))
	c.WaitUntil("the shared pack is deleted", func() bool { return c.CountCopies(shared.Object) == 0 })
	requireQuarantinedRecord(t, c, record)
}

func TestQuarantinedRecordExpiresWithItsTenantsRetention(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.Table = tenant.Logs // A record expires with the longest retention of its tenant.
	expiring := c.Commit(storagetest.File{Stream: c.CreateTenant("expiring", time.Second), Data: []byte("expired"), IsQuarantined: true})
	c.Commit(storagetest.File{Stream: first, Data: []byte("retained"), IsQuarantined: true})
	c.StartCatalog()
	c.WaitUntil("the expired pack is deleted", func() bool { return c.CountCopies(expiring.Object) == 0 })
	requireQuarantinedRecord(t, c, []byte("retained"))
}

func TestRecordWithAnUnreadHeaderIsReplayedWithoutItsDuplicateEvents(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	encodeRecord := func(ids ...int64) []byte {
		var events []batch.Event
		for _, id := range ids {
			events = append(events, batch.Event{Time: 1, Fields: map[string]any{"id": id, "tenant": "first"}})
		}
		return batch.AppendRecord(nil, batch.Header{Tenant: first.Tenant, Table: first.Table, EventIDField: "id"}, batch.FromEvents(events))
	}
	c.StartWriter(func(context.Context, *payload.QueuedPointer) (*[]byte, error) {
		winningEvents := encodeRecord(2)
		return &winningEvents, nil
	})
	c.Commit(c.NewFile(first, 1), storagetest.File{Data: encodeRecord(1, 2), IsQuarantined: true})
	c.StartCatalog()
	c.StartCompactor()
	c.WaitUntil("the record is visible", func() bool { return len(c.ReadIDs(first)) > 1 })
	require.Equal(t, []int64{1, 2}, c.ReadIDs(first))
}
