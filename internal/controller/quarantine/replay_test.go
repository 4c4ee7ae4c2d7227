package quarantine_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestQuarantinedRecordIsReplayedOnceOrKept(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	events := batch.FromEvents([]batch.Event{{Time: 1, Fields: map[string]any{"id": int64(7), "tenant": "first"}}})
	record := batch.AppendRecord(nil, batch.Header{Tenant: first.Tenant, Table: first.Table}, events)
	replayable := c.Commit(c.NewFile(first, 1), storagetest.File{Stream: first, Data: record, IsQuarantined: true})
	corrupt := c.Commit(c.NewFile(second, 1), storagetest.File{Stream: second, Data: record[:len(record)-1], IsQuarantined: true})
	c.StartWriter(func(_ context.Context, queued *payload.QueuedPointer) (*[]byte, error) { return &queued.Data, nil })
	c.StartCatalog()
	c.StartCompactor()
	c.WaitUntil("the record is visible", func() bool { return len(c.ReadIDs(first)) == 2 })
	require.NoError(t, c.Catalog.Compact(t.Context()))
	c.WaitUntil("the replayed record's pack is deleted", func() bool { return c.CountCopies(replayable.Object) == 0 })
	require.Equal(t, []int64{1, 7}, c.ReadIDs(first))
	c.WaitUntil("the corrupt record has left its shared pack", func() bool { return c.CountCopies(corrupt.Object) == 0 })
	requireQuarantinedRecord(t, c, record[:len(record)-1])
}
