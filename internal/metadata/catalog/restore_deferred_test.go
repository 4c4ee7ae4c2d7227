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

func TestListingIsRefusedWhileItsTenantHasADeferredRecordFromBeforeARestore(t *testing.T) {
	const snapshot = clusterview.RestoreRevisionBump + 5
	earlier, later, malformed := tenant.Ref{ID: "earlier"}, tenant.Ref{ID: "later"}, tenant.Ref{ID: "malformed"}
	released := tenant.Ref{ID: "released"}
	pack := &packmeta.Pack{Object: "pack", Quarantined: []packmeta.QuarantinedRecord{
		{Tenant: earlier, Partition: 1, QueueOffset: 9, Reason: packmeta.ReasonClaimDeferred},
		{Tenant: later, Partition: 1, QueueOffset: 10, Reason: packmeta.ReasonClaimDeferred},
		{Tenant: later, Partition: 2, QueueOffset: 0, Reason: packmeta.ReasonClaimDeferred},
		{Tenant: malformed, Partition: 1, QueueOffset: 8, Reason: "it cannot be encoded"},
		{Tenant: released, Partition: 1, QueueOffset: 7, Reason: packmeta.FormatReleasedReason("before the restore")},
		{Tenant: later, Partition: 1, QueueOffset: 6, Reason: packmeta.FormatReleasedReason("after the restore")},
	}}
	commit := &packmeta.EntryUpdate{Snapshot: snapshot + 1, Changes: []packmeta.EntryChange{{Object: pack.Object, Pack: pack, Revision: snapshot + 1}}}
	for name, addRecords := range map[string]func(*Replica){
		"committed after the load": func(replica *Replica) { replica.Apply(commit) },
		"in the scan":              func(replica *Replica) { replica.Reset(commit) },
		"committed before the ends are known": func(replica *Replica) {
			replica.setCompleteSnapshot(packmeta.NoCompleteSnapshot, packmeta.DeferredEnds{})
			replica.Apply(commit)
			replica.waitForCompleteSnapshot(t.Context())
		},
	} {
		t.Run(name, func(t *testing.T) {
			source := catalogtest.NewFakeSource(snapshot)
			source.DeferredEnds = packmeta.DeferredEnds{Offsets: map[uint32]uint64{1: 10}}
			source.DeferredEnds.AddRecord(&pack.Quarantined[4])
			replica := NewReplica(source, slog.New(slog.DiscardHandler))
			replica.loadStaleScan(t.Context())
			addRecords(replica)
			client := newTestClient(t, serveReplica(t, "catalog-0", replica))
			listFiles := func(owner tenant.Ref) error {
				_, err := client.ListFiles(t.Context(), catalogclient.ListRequest{Tenant: owner, Table: tenant.Logs, AllowStale: true})
				return err
			}
			for _, owner := range []tenant.Ref{earlier, released} {
				err := listFiles(owner)
				require.True(t, apierror.HasCode(err, catalogclient.CodeSnapshotUnavailable), "%v", err)
			}
			require.NoError(t, listFiles(later))
			require.NoError(t, listFiles(malformed))

			var replayed packmeta.ItemSet
			replayed.Add(0)
			replica.Apply(&packmeta.EntryUpdate{Snapshot: snapshot + 2, Changes: []packmeta.EntryChange{{Object: pack.Object, Removed: replayed}}})
			require.NoError(t, listFiles(earlier))
		})
	}
}
