package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestIDsOfABackfillAreSearchedOnlyInTheFilesWhoseClaimsHaveExpired(t *testing.T) {
	t.Parallel()
	c, then := startCluster(t), time.Now().Add(-5*testWindow)
	// commitIDs gives the record no stored request ID, so that only its events are looked up.
	commitIDs := func(ids ...int64) {
		var decoded batch.Record
		require.NoError(t, decoded.Decode(c.encodeRequest(c.stream, request{ids: ids, eventIDField: "id", eventTime: then})))
		decoded.Members = nil
		decoded.SetMayBeRegrouped()
		c.appendRecord(overflowPartition, batch.AppendRecord(nil, decoded.Header, &decoded.Batch))
		c.waitForCommit(overflowPartition)
	}
	commitIDs(1)
	expiredFile := c.ListFiles(c.stream)[0]
	c.claimer.winners.Clear()
	commitIDs(2)
	c.runAsController(func(leadership *metastore.Leadership) error {
		return leadership.PutClaimHorizon(t.Context(), time.Now().Add(-testWindow), expiredFile.Revision, testWindow)
	})
	countReads := c.countPackReads()
	c.readErrors.Delete(expiredFile.Object)
	commitIDs(1, 2, 3)
	require.Zero(t, countReads())
	c.requireIDs(0, 1, 2, 3)
}
