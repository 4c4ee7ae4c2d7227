package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestOnlyCompactionsThatKeepEveryRowAreReplacements(t *testing.T) {
	replica := startReplica(t, catalogtest.NewFakeSource(5))
	catalog := serveReplica(t, "catalog-0", replica)
	revision := int64(5)
	// swapPacks adds a pack of rowCount logs, deletes removed, and returns the file of the new pack.
	swapPacks := func(rowCount int64, removed ...catalogclient.File) catalogclient.File {
		revision++
		pack := catalogtest.NewPack(1, 0)
		if pack.Segments[0].RowCount = rowCount; len(removed) > 0 {
			pack.Tier = packmeta.TierMinute
		}
		update := &packmeta.EntryUpdate{Snapshot: revision, Changes: []packmeta.EntryChange{{Object: pack.Object, Pack: pack, Revision: revision}}}
		for _, file := range removed {
			update.Changes = append(update.Changes, packmeta.EntryChange{Object: file.Object, IsDeleted: true})
		}
		replica.Apply(update)
		files := replica.ListFiles(catalogtest.NewListRequest(tenant.Logs)).Files
		return files[len(files)-1]
	}
	inputs := []catalogclient.File{swapPacks(catalogclient.MinReplacementRows), swapPacks(1)}
	output := swapPacks(catalogclient.MinReplacementRows+1, inputs...)
	swapPacks(2, swapPacks(1), swapPacks(1))
	expired := swapPacks(1)
	swapPacks(catalogclient.MinReplacementRows+1, output, expired)

	request := catalogclient.ReplacementRequest{Stream: packmeta.Stream{Tenant: catalogtest.Tenant, Table: tenant.Logs}, AfterSnapshot: output.Revision - 1}
	require.Equal(t, []catalogclient.Replacement{{Inputs: inputs, Outputs: []catalogclient.File{output}}}, replica.ListReplacements(request))
	received, err := catalogclient.ReplacementsProcedure.Call(t.Context(), nodetest.Start(t, "gateway", "gateway-1").RPC, catalog.URL, &request)
	require.NoError(t, err)
	require.Equal(t, replica.ListReplacements(request), *received)
	require.Empty(t, replica.ListReplacements(catalogclient.ReplacementRequest{Stream: request.Stream, AfterSnapshot: output.Revision}))

	replica.forgetCommits(output.Revision)
	require.Empty(t, replica.replacements)
}
