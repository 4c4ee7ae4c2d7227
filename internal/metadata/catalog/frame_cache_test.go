package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

func TestPreparedFramesFollowRemovals(t *testing.T) {
	const fileCount = (minPreparedChunkCount + 1) * chunkCapacity
	replica := startReplica(t, catalogtest.NewFakeSource(fileCount+1))
	catalogClient := newTestClient(t, serveReplica(t, "catalog-0", replica))
	scan := &packmeta.EntryUpdate{Snapshot: fileCount + 1}
	for index := range int64(fileCount) {
		pack := &packmeta.Pack{Object: packmeta.NewObjectName(index), Segments: []packmeta.Segment{{Tenant: getBenchmarkTenant(0), RowCount: index + 1}}}
		scan.Changes = append(scan.Changes, packmeta.EntryChange{Object: pack.Object, Pack: pack, Revision: index + 1})
	}
	replica.Reset(scan)
	request := catalogclient.ListRequest{Tenant: getBenchmarkTenant(0), Start: catalogclient.MinTime, End: catalogclient.MaxTime}
	for removedCount := range 3 {
		replica.prepareFrames()
		for _, chunk := range replica.streams[packmeta.Stream{Tenant: request.Tenant}].closed {
			require.NotNil(t, chunk.frame.Load())
		}
		listing, err := catalogClient.ListFiles(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, listing.Files, fileCount-removedCount)
		require.Equal(t, replica.ListFiles(request).Files, listing.Files)
		replica.Apply(&packmeta.EntryUpdate{Changes: []packmeta.EntryChange{{Object: listing.Files[removedCount*1000].Object, IsDeleted: true}}})
	}
}
