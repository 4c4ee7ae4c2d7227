package controller_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestWithheldRecordsAreReportedUntilAnOperatorDecides(t *testing.T) {
	c, first, _ := startCluster(t)
	newWithheldFile := func(keyID string, id int64) storagetest.File {
		events := batch.FromEvents([]batch.Event{{Time: 1, Fields: map[string]any{"id": id, "tenant": "first"}}})
		record := batch.AppendRecord(nil, batch.Header{Tenant: first.Tenant, Table: first.Table}, events)
		return storagetest.File{Stream: first, Data: record, IsQuarantined: true, Reason: metastore.FormatWithheldReason(keyID)}
	}
	resolveRecords := func(keyID string, isReleased bool) int {
		count, err := c.Catalog.ResolveWithheld(t.Context(), catalogclient.WithheldDecision{Key: metastore.KeyRef{TenantID: "first", KeyID: keyID}, IsReleased: isReleased})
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
