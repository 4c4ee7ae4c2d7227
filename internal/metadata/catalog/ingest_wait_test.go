package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// emptyQueue is the Freshness of a cluster in which every record is committed.
type emptyQueue struct{}

func (emptyQueue) GetLag(string, int64) (time.Duration, bool)           { return 0, true }
func (emptyQueue) WaitForTenant(context.Context, string) (int64, error) { return 0, nil }

func TestQuarantinedRecordIsNotTakenForVisible(t *testing.T) {
	affected, other := tenant.Ref{ID: "affected", Incarnation: 1}, tenant.Ref{ID: "other", Incarnation: 2}
	s := &server{replica: &Replica{Index: NewIndex()}, freshness: emptyQueue{}, ingestWaits: waitCounter{counts: map[tenant.Ref]int{}}}
	requireComplete := func(owner tenant.Ref, expected bool) {
		t.Helper()
		request := &catalogclient.ListRequest{Tenant: owner}
		require.Equal(t, expected, s.getLag(request, s.replica.selectFiles(request)) != nil)
		_, err := s.serveIngestWait(t.Context(), &owner)
		require.Equal(t, expected, err == nil)
		require.Equal(t, !expected, apierror.HasCode(err, catalogclient.CodeIngestNotVisible))
	}
	pack := &packmeta.Pack{Object: "pack", Quarantined: []packmeta.QuarantinedRecord{{Tenant: affected}}}
	s.replica.Apply(&packmeta.EntryUpdate{Snapshot: 2, Changes: []packmeta.EntryChange{{Object: pack.Object, Pack: pack, Revision: 2}}})
	requireComplete(affected, false)
	requireComplete(other, true)
	s.replica.Apply(&packmeta.EntryUpdate{Snapshot: 3, Changes: []packmeta.EntryChange{{Object: pack.Object, IsDeleted: true}}})
	requireComplete(affected, true)
}
