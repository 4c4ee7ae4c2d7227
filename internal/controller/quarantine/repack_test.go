package quarantine_test

import (
	"testing"
	"time"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestQuarantinedRecordDoesNotKeepExpiredBytesOfAnotherTenant(t *testing.T) {
	for name, reason := range map[string]string{"undecodable": "", "withheld": packmeta.FormatWithheldReason("0123456789abcdef")} {
		t.Run(name, func(t *testing.T) {
			c, first, _ := storagetest.StartWithTwoTenants(t)
			c.Table = tenant.Logs // A record expires with the longest retention of its tenant.
			expiring, record := c.CreateTenant("expiring", time.Second), []byte("record")
			shared := c.Commit(c.NewFile(expiring, 1),
				storagetest.File{Stream: expiring, Data: []byte("expired"), IsQuarantined: true},
				storagetest.File{Stream: first, Data: record, IsQuarantined: true, Reason: reason})
			c.StartCatalog()
			c.WaitUntil("the shared pack is deleted", func() bool { return c.CountCopies(shared.Object) == 0 })
			requireQuarantinedRecord(t, c, record)
		})
	}
}
