package quarantine_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestWithheldRecordsAreReportedUntilAnOperatorDecides(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	newWithheldFile := func(keyID string, id int64) storagetest.File {
		events := batch.FromEvents([]batch.Event{{Time: 1, Fields: map[string]any{"id": id, "tenant": "first"}}})
		record := batch.AppendRecord(nil, batch.Header{Tenant: first.Tenant, Table: first.Table}, events)
		return storagetest.File{Stream: first, Data: record, IsQuarantined: true, Reason: packmeta.FormatWithheldReason(keyID)}
	}
	resolveRecords := func(keyID string, isReleased bool) int {
		count, err := c.Catalog.ResolveWithheld(t.Context(), catalogclient.WithheldDecision{Key: tenant.KeyRef{TenantID: "first", KeyID: keyID}, IsReleased: isReleased})
		require.NoError(t, err)
		return count
	}
	c.StartWriter(func(_ context.Context, queued *payload.QueuedPointer) (*[]byte, error) { return &queued.Data, nil })
	c.Commit(newWithheldFile("released", 1), newWithheldFile("released", 2), newWithheldFile("discarded", 3))
	c.StartCompactor()
	c.StartCatalog()
	c.WaitForProblems("requests_withheld", "requests_withheld")
	require.Empty(t, c.ReadIDs(first))

	require.Equal(t, []int{1, 2, 0}, []int{resolveRecords("discarded", false), resolveRecords("released", true), resolveRecords("discarded", true)})
	require.Equal(t, []int64{1, 2}, c.ReadIDs(first))
	c.WaitForProblems()
}

func newWithheldFiles(stream packmeta.Stream, count int) []storagetest.File {
	return slices.Repeat([]storagetest.File{{Stream: stream, Data: []byte("record"), IsQuarantined: true, Reason: packmeta.FormatWithheldReason("key")}}, count)
}

func TestDiscardTakesOneSwapForAllRecordsOfAPack(t *testing.T) {
	const recordCount = 16_500
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.Commit(newWithheldFiles(first, recordCount)...)
	c.StartCatalog()
	c.WaitForProblems("requests_withheld")
	before, err := c.Metastore.ReadRevision(t.Context())
	require.NoError(t, err)

	count, err := c.Catalog.ResolveWithheld(t.Context(), catalogclient.WithheldDecision{Key: tenant.KeyRef{TenantID: "first", KeyID: "key"}})
	require.NoError(t, err)
	require.Equal(t, recordCount, count)
	after, err := c.Metastore.ReadRevision(t.Context())
	require.NoError(t, err)
	require.Less(t, after-before, int64(recordCount/2))
	c.WaitForProblems()
}

func TestWithheldRecordsLeaveASharedPackWithoutAReadForEach(t *testing.T) {
	const recordCount = 5000
	c, first, second := storagetest.StartWithTwoTenants(t)
	shared := c.Commit(append(newWithheldFiles(first, recordCount), c.NewFile(second, 1))...)
	for index, location := range shared.Locations { // Each copy has another corrupt record.
		c.GetBackend(location).FlipBit(shared.Object, shared.Quarantined[index].Offset)
	}
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "second"))
	c.StartCatalog()
	c.WaitUntil("the shared pack is deleted", func() bool { return c.CountCopies(shared.Object) == 0 })

	readCount := 0
	for _, backend := range c.Backends {
		readCount += backend.CountRequests(objstoretest.Get)
	}
	require.Less(t, readCount, recordCount/2)
	scan, err := c.Metastore.ScanEntries(t.Context())
	require.NoError(t, err)
	entries := slices.DeleteFunc(slices.Collect(scan.ScannedEntries), func(entry packmeta.Entry) bool { return entry.Tier == packmeta.TierKey })
	require.Len(t, entries, 1)
	moved := entries[0].Pack
	require.Len(t, moved.Quarantined, recordCount)
	data, err := c.Objects.ReadRange(t.Context(), objstore.Object{Name: moved.Object, Locations: moved.Locations}, 0, moved.Size)
	require.NoError(t, err)
	require.Equal(t, strings.Repeat("record", recordCount), string(data))
}
