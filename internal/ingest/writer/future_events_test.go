package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/test/knownbugs"
)

func TestRegroupedRetryRevivesNoFutureEventThatWasRedactedBeforeTheRaise(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(c *cluster) { c.SetClusterVersion(release.ClusterVersion3) })
	g, f := c.startGateway(), requestFactory{kindKeyless, time.Now().Add(2 * time.Hour)}
	g.putRules(redactAddresses)
	g.commitRequest(f.newRequest("ann@example.com", 1, 2, 3))
	c.eraseGroup(3)

	require.NoError(t, c.Metastore.RaiseClusterVersion(t.Context(), release.ClusterVersion4))
	g.waitForRedactionKey()
	c.eraseGroup(2)
	g.commitRequest(f.newRequest("ann@example.com", 2, 3, 4))
	c.requireGroups(1, 4)

	// No row from before the raise has this time, so the event is compared only as it was sent.
	f.startTime = f.startTime.Add(time.Hour)
	g.commitRequest(f.newRequest("[redacted]", 5))
	c.eraseGroup(5)
	g.commitRequest(f.newRequest("ann@example.com", 5))
	c.requireGroups(1, 4, 5)
}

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
