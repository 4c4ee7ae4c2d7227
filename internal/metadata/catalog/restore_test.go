package catalog

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestStaleListingIsRefusedWhileARestoredSnapshotIsIncomplete(t *testing.T) {
	const snapshot = clusterview.RestoreRevisionBump + 5
	for _, completeSnapshot := range []int64{packmeta.NoCompleteSnapshot, snapshot} {
		source := catalogtest.NewFakeSource(snapshot)
		source.CompleteSnapshot.Store(completeSnapshot)
		withoutQuorum := NewReplica(source, slog.New(slog.DiscardHandler))
		withoutQuorum.loadStaleScan(t.Context())
		for _, replica := range []*Replica{startReplica(t, source), withoutQuorum} {
			request := catalogtest.NewListRequest(tenant.Logs)
			request.AllowStale, request.MinSnapshot = true, 9
			_, err := newTestClient(t, serveReplica(t, "catalog-0", replica)).ListFiles(t.Context(), request)
			if completeSnapshot == snapshot {
				require.NoError(t, err)
			} else {
				require.True(t, apierror.HasCode(err, catalogclient.CodeSnapshotUnavailable), "%v", err)
			}
		}
	}
}
