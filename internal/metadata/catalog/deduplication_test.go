package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestOnlyLookupsListFilesWithoutRows(t *testing.T) {
	t.Parallel()
	index, pack := NewReplica(nil, nil), catalogtest.NewPack(4*chunkCapacity, 0)
	for item := range pack.Segments {
		pack.Segments[item].Table = tenant.Logs
	}
	pack.Segments[1].RowCount = 0
	index.Apply(&packmeta.EntryUpdate{Snapshot: 5, Changes: []packmeta.EntryChange{{Object: pack.Object, Pack: pack, Revision: 5}}})
	for afterSnapshot := range int64(2) {
		listing := index.ListFiles(catalogclient.ListRequest{Tenant: catalogtest.Tenant, End: catalogclient.MaxTime, AfterSnapshot: afterSnapshot})
		require.Equal(t, len(pack.Segments)-1, len(listing.Files))
	}

	request := &catalogclient.LookupRequest{Stream: pack.Segments[0].Stream(), MaxTime: catalogclient.MaxTime, MaxRevision: 5}
	listFiles := func() []catalogclient.File {
		files, err := index.listLookupFiles(t.Context(), request, loadJob{})
		require.NoError(t, err)
		return files
	}
	require.Len(t, listFiles(), len(pack.Segments))
	request.MaxTime = 1
	require.Len(t, listFiles(), 2)
	request.MaxRevision = 4
	require.Empty(t, listFiles())
}
