package catalog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestIngestWaitEndsAtTheReplayOfADeferredClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner := tenant.Ref{ID: "owner", Incarnation: 1}
		s := &server{replica: &Replica{Index: NewIndex()}, freshness: emptyQueue{}, ingestWaits: waitCounter{counts: map[tenant.Ref]int{}}}
		pack := &packmeta.Pack{Object: "pack", Quarantined: []packmeta.QuarantinedRecord{{Tenant: owner, Reason: packmeta.ReasonClaimDeferred}}}
		s.replica.Apply(&packmeta.EntryUpdate{Snapshot: 2, Changes: []packmeta.EntryChange{{Object: pack.Object, Pack: pack, Revision: 2}}})
		require.Equal(t, 1, s.replica.GetCounts().DeferredClaims)
		_, err := s.serveIngestWait(t.Context(), &owner)
		require.True(t, apierror.HasCode(err, catalogclient.CodeIngestNotVisible))

		time.AfterFunc(time.Second, func() {
			s.replica.Apply(&packmeta.EntryUpdate{Snapshot: 3, Changes: []packmeta.EntryChange{{Object: pack.Object, IsDeleted: true}}})
		})
		version, err := s.serveIngestWait(t.Context(), &owner)
		require.NoError(t, err)
		require.EqualValues(t, 3, version.Snapshot)
		require.Zero(t, s.replica.GetCounts().DeferredClaims)
	})
}
