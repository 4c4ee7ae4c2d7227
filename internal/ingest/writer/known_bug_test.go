package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/test/knownbugs"
)

// journal/limits-of-retries.md says why these have no fix.

func TestKnownBugLateRetryIsStoredTwiceIfItsLostFileReturns(t *testing.T) {
	t.Parallel()
	c, stored := startCluster(t), request{ids: []int64{1}, eventTime: time.Now().AddDate(-1, 0, 0)}
	c.commitRequests(sharedPartition, stored)
	c.expireAllClaims()
	restoreFile := func() {}
	if !knownbugs.IsControl() {
		restoreFile = c.loseObject(c.ListFiles(c.stream)[0].Object)
	}
	c.commitRequests(overflowPartition, stored)
	c.WaitUntil("the retry is decided", func() bool {
		deferredCount, _ := c.countQuarantined()
		return deferredCount == 0
	})
	restoreFile()
	ids := c.ReadIDs(c.stream)
	knownbugs.ReportResult(t, len(ids) != 1, "the table has the events %v: expected 1", ids)
}

func TestKnownBugCreatedDocumentWithAnotherTimeIsStoredTwiceAfterALossOfClaims(t *testing.T) {
	t.Parallel()
	g, f := startCluster(t).startGateway(), requestFactory{kindCreatedDocument, time.Now().Add(-time.Minute)}
	g.commitRequest(f.newRequest("ann@example.com", 1))
	if !knownbugs.IsControl() {
		g.c.loseClaims()
	}
	f.startTime = f.startTime.Add(time.Second)
	g.commitRequest(f.newRequest("ann@example.com", 1))
	groups := g.c.readGroups()
	require.NotEmpty(t, groups)
	knownbugs.ReportResult(t, len(groups) != 1, "the table has %d rows: expected 1", len(groups))
}
