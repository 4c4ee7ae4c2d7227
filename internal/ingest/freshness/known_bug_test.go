package freshness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvane/zorvane/test/knownbugs"
)

// Only gateway-1 and the members of the partition know of its append. See journal/limits-of-retries.md.
func TestKnownBugLagOmitsTheEventsOfADeadGatewayThatNeverRegistered(t *testing.T) {
	var currentTenants []string
	synctest.Test(t, func(t *testing.T) {
		m := newOutageModel(t)
		if !knownbugs.IsControl() {
			m.nodes = m.nodes[:1]
		}
		tracker := m.startCatalog()
		tracker.recordWatermark(t.Context())
		time.Sleep(time.Second)
		m.send("gateway-1", 0, "unseen")
		m.update(func() { m.gateways["gateway-1"], m.isDown = nil, true })
		currentTenants = m.listCurrentTenants(tracker, "unseen")
	})
	knownbugs.ReportResult(t, len(currentTenants) > 0, "the tenants %v have a normal lag without their acknowledged events", currentTenants)
}
