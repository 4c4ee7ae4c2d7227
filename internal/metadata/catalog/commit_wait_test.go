package catalog

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestDeferredRecordIsNotCommittedForAWaitOrALag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner, other := tenant.Ref{ID: "owner", Incarnation: 1}, tenant.Ref{ID: "other", Incarnation: 2}
		s := &server{replica: &Replica{Index: NewIndex()}, freshness: emptyQueue{}, ingestWaits: waitCounter{counts: map[tenant.Ref]int{}}}
		pack := &packmeta.Pack{Object: "pack", Quarantined: []packmeta.QuarantinedRecord{{Tenant: owner, Reason: packmeta.ReasonClaimDeferred}, {Tenant: other, Reason: "lost"}}}
		s.replica.Apply(&packmeta.EntryUpdate{Snapshot: 2, Changes: []packmeta.EntryChange{{Object: pack.Object, Pack: pack, Revision: 2}}})
		_, err := s.serveCommitWait(t.Context(), &owner)
		require.True(t, apierror.HasCode(err, catalogclient.CodeIngestNotVisible), err)
		_, err = s.serveCommitWait(t.Context(), &other)
		require.NoError(t, err)

		s.replica.Apply(&packmeta.EntryUpdate{Snapshot: 3, Changes: []packmeta.EntryChange{{Object: pack.Object, IsDeleted: true}}})
		_, err = s.serveCommitWait(t.Context(), &owner)
		require.NoError(t, err)
		for lagSnapshot, isKnown := range map[int64]bool{0: true, 2: false, 3: true} {
			request := &catalogclient.ListRequest{Tenant: owner, LagSnapshot: lagSnapshot}
			require.Equal(t, isKnown, s.getLag(request, s.replica.selectFiles(request)) != nil, lagSnapshot)
		}
	})
}
