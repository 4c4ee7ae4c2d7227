package catalog

import (
	"testing"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/test/knownbugs"
)

func TestKnownBugRecordWithoutTenantMakesEveryLagUnknown(t *testing.T) {
	var record packmeta.QuarantinedRecord
	if knownbugs.IsControl() {
		record.Tenant = tenant.Ref{ID: "affected", Incarnation: 1}
	}
	s := &server{replica: &Replica{Index: NewIndex()}, freshness: emptyQueue{}}
	pack := &packmeta.Pack{Object: "pack", Quarantined: []packmeta.QuarantinedRecord{record}}
	s.replica.Apply(&packmeta.EntryUpdate{Snapshot: 2, Changes: []packmeta.EntryChange{{Object: pack.Object, Pack: pack, Revision: 2}}})
	request := &catalogclient.ListRequest{Tenant: tenant.Ref{ID: "other", Incarnation: 2}}
	isUnknown := s.getLag(request, s.replica.selectFiles(request)) == nil
	knownbugs.ReportResult(t, isUnknown, "another tenant's lag is unknown: %t", isUnknown)
}
