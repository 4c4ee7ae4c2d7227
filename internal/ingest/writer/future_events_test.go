package writer

import (
	"testing"
	"time"

	"github.com/zorvane/zorvane/test/knownbugs"
)

func TestLateRetryOfIDsWithFutureTimesIsStoredOnce(t *testing.T) {
	runForKinds(t, func(g *testGateway, f requestFactory) {
		f.startTime = time.Now().Add(2 * time.Hour)
		g.commitRequest(f.newRequest("ann@example.com", 1, 2))
		g.c.expireAllClaims()
		g.commitRequest(f.newRequest("ann@example.com", 1, 2))
		g.c.expireAllClaims()
		g.commitRequest(f.newRequest("ann@example.com", 2, 3))
		g.c.requireGroups(1, 2, 3)
	}, kindTimedID, kindCreatedDocument)
}

// The first attempt was timed two hours ahead, and its retry arrives two hours later. It then looks like any new event.
func TestKnownBugLateRetryOfAFutureIDIsStoredTwiceWhenItsTimeIsCurrent(t *testing.T) {
	t.Parallel()
	g, f := startCluster(t).startGateway(), requestFactory{kindTimedID, time.Now()}
	if knownbugs.IsControl() {
		f.startTime = f.startTime.Add(2 * time.Hour)
	}
	g.commitRequest(f.newRequest("ann@example.com", 1))
	g.c.expireClaims(time.Now().Add(-2 * testWindow))
	g.commitRequest(f.newRequest("ann@example.com", 1))
	groups := g.c.readGroups()
	knownbugs.ReportResult(t, len(groups) != 1, "the table has %d rows: expected 1", len(groups))
}
