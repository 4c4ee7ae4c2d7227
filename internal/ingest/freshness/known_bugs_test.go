package freshness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvane/zorvane/test/knownbugs"
)

// Only the partition's members and the dead gateway know whose events it has acknowledged there.
func TestKnownBugPartitionWithoutQuorumAndADeadGatewayDelayEveryTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, tracker := startOutage(t)
		if time.Sleep(time.Second); !knownbugs.IsControl() {
			m.update(func() { m.nodes[1].IsLive = false })
		}
		current := m.listCurrentTenants(tracker, outageTenants...)
		knownbugs.ReportResult(t, len(current) == 0, "of the tenants %q, %q have a current snapshot", outageTenants, current)
	})
}
