package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestOnlyCompactionsThatKeepEveryRowAreReplacements(t *testing.T) {
	replica := startReplica(t, newFakeSource(5))
	client := newTestClient(t, serveReplica(t, "catalog-0", replica))
	revision := int64(5)
	// swapPacks adds a pack of rowCount logs, deletes removed, and returns the file of the new pack.
	swapPacks := func(rowCount int64, removed ...File) File {
		revision++
		pack := newTestPack(1, 0)
		if pack.Segments[0].RowCount = rowCount; len(removed) > 0 {
			pack.Tier = metastore.TierMinute
		}
		update := &metastore.EntryUpdate{Snapshot: revision, Changes: []metastore.EntryChange{{Object: pack.Object, Pack: pack, Revision: revision}}}
		for _, file := range removed {
			update.Changes = append(update.Changes, metastore.EntryChange{Object: file.Object, IsDeleted: true})
		}
		replica.Apply(update)
		files := replica.ListFiles(newListRequest(tenant.Logs)).Files
		return files[len(files)-1]
	}
	inputs := []File{swapPacks(MinReplacementRows), swapPacks(1)}
	output := swapPacks(MinReplacementRows+1, inputs...)
	swapPacks(2, swapPacks(1), swapPacks(1))
	expired := swapPacks(1)
	swapPacks(MinReplacementRows+1, output, expired)

	request := ReplacementRequest{Stream: metastore.Stream{Tenant: testTenant, Table: tenant.Logs}, AfterSnapshot: output.Revision - 1}
	require.Equal(t, []Replacement{{Inputs: inputs, Outputs: []File{output}}}, replica.ListReplacements(request))
	received, err := listReplacements.Call(t.Context(), client.rpc, client.rankCatalogs()[0].URL, &request)
	require.NoError(t, err)
	require.Equal(t, replica.ListReplacements(request), *received)
	require.Empty(t, replica.ListReplacements(ReplacementRequest{Stream: request.Stream, AfterSnapshot: output.Revision}))

	replica.forgetCommits(output.Revision)
	require.Empty(t, replica.replacements)
}
