package maintenance_test

import (
	"bytes"
	"testing"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/test/knownbugs"
)

func TestKnownBugStatusSucceedsBesideACopyThatIsCorruptedWhileItsStoreRuns(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	pack := c.Commit(c.NewFile(first, 1))
	if !knownbugs.IsControl() {
		c.GetBackend(pack.Locations[0]).FlipBit(pack.Object, 10)
	}
	c.StartCatalog()
	storagetest.WaitForInventories(c)
	c.WaitForProblems()
	copies := readCopies(t, c, pack.Object)
	areEqual := bytes.Equal(copies[0], copies[1])
	knownbugs.ReportResult(t, !areEqual, "the status has no problem, and the copies are equal: %t", areEqual)
}
