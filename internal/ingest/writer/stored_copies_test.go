package writer

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestRetryAfterItsClaimHasExpiredIsStoredOnceIfItShowsItsAge(t *testing.T) {
	t.Parallel()
	c, then := startCluster(t), time.Now().Add(-5*testWindow)
	timed, untimed := request{ids: []int64{1, 2}, eventTime: then, receiptTime: then}, request{ids: []int64{3}, receiptTime: then}
	// This one was stored by a later attempt than the first, and the last by an earlier one than the attempt that a suspended gateway holds.
	storedLate, held := request{ids: []int64{4}, receiptTime: then.Add(2 * testWindow)}, request{ids: []int64{5}, receiptTime: then}
	c.commitRequests(sharedPartition, timed, untimed, storedLate, held)
	timed.receiptTime, held.receiptTime = time.Time{}, then.Add(testWindow/2)
	untimed.receiptTime, untimed.firstAttempt = time.Time{}, then.Add(testWindow/3) // The client's clock is ahead.
	storedLate.receiptTime, storedLate.firstAttempt = time.Time{}, then
	for _, partitionIndex := range []int{sharedPartition, overflowPartition} {
		c.expireClaims(time.Now().Add(-testWindow))
		c.commitRequests(partitionIndex, timed, untimed, storedLate, held)
		c.requireIDs(0, 1, 2, 3, 4, 5)
		require.NoError(t, c.Catalog.Compact(t.Context()))
	}

	// Age refuses nothing, and a retry that does not show it is a new request.
	c.expireClaims(time.Now().Add(-testWindow))
	timed.key, untimed.firstAttempt = "another key", time.Time{}
	c.commitRequests(sharedPartition, timed, untimed, request{ids: []int64{6}, firstAttempt: then})
	c.requireIDs(0, 1, 1, 2, 2, 3, 3, 4, 5, 6)
}

func TestRequestThatASuspendedGatewayHeldRepeatsNoEventOfItsRegroupedRetry(t *testing.T) {
	t.Parallel()
	c, then := startCluster(t), time.Now().Add(-5*testWindow)
	c.commitRequests(sharedPartition, request{ids: []int64{1, 3}, eventIDField: "id", receiptTime: then.Add(time.Minute)})
	c.expireClaims(time.Now().Add(-testWindow))
	c.commitRequests(sharedPartition, request{ids: []int64{1, 2}, eventIDField: "id", receiptTime: then})
	c.requireIDs(0, 1, 2, 3)
}

func TestRequestThatHasLostRowsToEventIDsIsStillRecognized(t *testing.T) {
	t.Parallel()
	c, then := startCluster(t), time.Now().Add(-5*testWindow)
	const nextDay = 24 * 60 * 60 * 1000
	newRequest := func(key string, ids ...int64) request {
		return request{key: key, ids: ids, eventTime: then.Add(-24 * time.Hour), eventIDField: "id"}
	}
	requests := []request{newRequest("first", 1, 2), newRequest("loses all", 1, 2), newRequest("loses its first", 1, nextDay)}
	for _, r := range requests {
		c.commitRequests(sharedPartition, r)
	}
	for range 2 {
		c.expireClaims(time.Now().Add(-testWindow))
		c.commitRequests(sharedPartition, requests...)
		c.requireIDs(0, 1, 2, nextDay)
		require.NoError(t, c.Catalog.Compact(t.Context()))
	}
}

func TestRetriesAfterALossOfClaimsAreStoredOnce(t *testing.T) {
	t.Parallel()
	c, now := startCluster(t), time.Now().Truncate(time.Second)
	beforeOutage := now.Add(-10 * testWindow) // An outage does not use up the window.
	c.expireClaims(beforeOutage.Add(-testWindow))
	requests := []request{
		{ids: []int64{1}, receiptTime: beforeOutage}, {ids: []int64{2}, eventTime: now},
		{ids: []int64{3, 4}, eventIDField: "id", receiptTime: beforeOutage}, {ids: []int64{6, 7}, eventIDField: "id", eventTime: now},
		{ids: []int64{11, 12, 13, 13}, eventIDField: batch.ContentKeyField, eventTime: now},
	}
	c.commitRequests(sharedPartition, requests...)
	c.loseClaims()
	requests[0].receiptTime, requests[2].receiptTime = time.Time{}, time.Time{}
	requests[2].ids, requests[3].ids, requests[4].ids = []int64{4, 5}, []int64{7, 8}, []int64{11, 12, 13, 13, 13, 14}
	c.commitRequests(sharedPartition, append(requests, request{ids: []int64{6}, eventIDField: "id", eventTime: now.Add(time.Second)})...)
	c.requireIDs(0, 1, 2, 3, 4, 5, 6, 6, 7, 8, 11, 12, 13, 13, 13, 14)

	// The lookups end once the lost claims would have expired.
	c.expireClaims(time.Now())
	c.commitRequests(sharedPartition, request{ids: []int64{1}, receiptTime: time.Now().Add(testWindow)})
	require.Equal(t, []int64{1, 1, 2}, c.ReadIDs(c.stream)[:3])
}

func TestRetryAtTheReusedOffsetOfItsStoredCopyIsStoredOnce(t *testing.T) {
	t.Parallel()
	c, stored := startCluster(t), request{ids: []int64{1}}
	c.commitRequests(sharedPartition, stored)
	reused := dedupclient.Location{Partition: c.partitions[sharedPartition].ID, Offset: 1}
	c.claimer.winners.Store(batch.GetRequestID(c.encodeRequest(c.stream, stored)), reused)
	require.NoError(t, c.Metastore.RecordLoss(t.Context(), clusterview.Loss{Partition: reused.Partition, StartOffset: 9, EndOffset: clusterview.UnboundedOffset, Time: time.Now()}))
	c.commitRequests(sharedPartition, stored)
	c.requireIDs(0, 1)
}

// Otherwise a retry could win the lost claim, and look for the request before that pack's commit.
func TestPackThatWasClaimedBeforeALossIsNotCommitted(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	partition := c.partitions[otherPartition]
	commit := metastore.Commit{ClaimRevision: partition.Revision, Advances: []metastore.Advance{{Partition: partition.ID, OwnerEpoch: partition.OwnerEpoch, Next: clusterview.Position{Offset: 1}}}}
	c.loseClaims()
	_, err := c.Metastore.CommitPack(t.Context(), commit)
	require.ErrorIs(t, err, metastore.ErrLossSinceClaims)
	commit.ClaimRevision, err = c.Metastore.GetLossRevision(t.Context())
	require.NoError(t, err)
	_, err = c.Metastore.CommitPack(t.Context(), commit)
	require.NoError(t, err)
}

func TestBackfillReadsEachOverlappingFileOnceAndNewRequestsReadNone(t *testing.T) {
	t.Parallel()
	c, lastYear := startCluster(t), time.Now().AddDate(-1, 0, 0)
	c.commitRequests(sharedPartition, request{ids: []int64{0}, eventTime: lastYear})
	c.commitRequests(sharedPartition, request{key: "new", ids: []int64{0}, eventTime: time.Now()})
	c.expireClaims(time.Now().Add(-testWindow))
	getReadCount := c.countPackReads()
	c.commitRequests(sharedPartition, request{ids: []int64{1}}, request{ids: []int64{2}, eventTime: time.Now()}, request{ids: []int64{3}, eventTime: lastYear.AddDate(0, 1, 0)})
	require.Zero(t, getReadCount())

	expected := []int64{0, 0, 1, 2, 3}
	for id := range int64(20) {
		c.commitRequests(int(id%2), request{ids: []int64{10 + id}, eventTime: lastYear})
		expected = append(expected, 10+id)
	}
	require.LessOrEqual(t, getReadCount(), 2, "a slow read may be hedged")
	c.requireIDs(0, expected...)
}

func TestLookupThatHangsDefersOnlyItsOwnTenant(t *testing.T) {
	t.Parallel()
	c, lastYear := startCluster(t), time.Now().AddDate(-1, 0, 0)
	stored, other := request{ids: []int64{1}, eventTime: lastYear}, c.CreateTenant("other", 0)
	c.commitRequests(sharedPartition, stored)
	c.expireClaims(time.Now().Add(-testWindow))
	resume := c.blockReads(c.stream)
	for id := range int64(3) {
		c.appendRecord(sharedPartition, c.encodeRequest(other, request{ids: []int64{id}, eventTime: lastYear}))
		c.commitRequests(sharedPartition, request{ids: []int64{id}, eventTime: lastYear})
	}
	c.WaitUntil("the other tenant's events are visible", func() bool { return slices.Equal(c.ReadIDs(other), []int64{0, 1, 2}) })
	deferredCount, _ := c.countQuarantined()
	require.Equal(t, 3, deferredCount)
	resume()
	c.requireIDs(0, 0, 1, 2)
}

func TestRetryOfARequestInAFileWithOneCorruptCopyIsDropped(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	stored := request{ids: []int64{1}, eventTime: time.Now().AddDate(-1, 0, 0)}
	c.commitRequests(sharedPartition, stored)
	file := c.ListFiles(c.stream)[0]
	c.GetBackend(file.Locations[0]).FlipBit(file.Object, file.Offset+file.Size-1)
	c.expireClaims(time.Now().Add(-testWindow))
	c.commitRequests(overflowPartition, stored)
	require.Len(t, c.ListFiles(c.stream), 1, "one copy of the file is intact")
}

// No writer may have cached the file's request IDs, since any of them can replay a lookup that was deferred.
func TestRetryOfARequestInALostFileIsStoredAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	stored := request{ids: []int64{1}, eventTime: time.Now().AddDate(-1, 0, 0)}
	c.commitRequests(sharedPartition, stored)
	c.expireClaims(time.Now().Add(-testWindow))
	c.commitRequests(overflowPartition, stored) // The writer caches the ID.
	c.requireIDs(0, 1)
	c.expireClaims(time.Now().Add(-testWindow))
	c.loseObject(c.ListFiles(c.stream)[0].Object)
	c.commitRequests(overflowPartition, stored)
	c.WaitUntil("the retry is stored", func() bool { return len(c.ListFiles(c.stream)) == 2 })
}

// blockReads makes the reads of the first file of stream hang until the result is called.
func (c *cluster) blockReads(stream packmeta.Stream) (resume func()) {
	resumed := make(chan struct{})
	c.readErrors.Store(c.ListFiles(stream)[0].Object, func(ctx context.Context) error {
		select {
		case <-resumed:
		case <-ctx.Done():
		}
		return ctx.Err()
	})
	return func() { close(resumed) }
}

func TestDeferredRecordIsReplayedWhileTheReplayOfAnotherTenantHangs(t *testing.T) {
	t.Parallel()
	c, lastYear := startCluster(t), time.Now().AddDate(-1, 0, 0)
	other := c.CreateTenant("other", 0)
	commitID := func(stream packmeta.Stream, id int64) {
		c.appendRecord(sharedPartition, c.encodeRequest(stream, request{ids: []int64{id}, eventTime: lastYear}))
		c.waitForCommit(sharedPartition)
	}
	commitID(c.stream, 0)
	commitID(other, 0)
	c.expireClaims(time.Now().Add(-testWindow))
	resumeFirst, resumeOther := c.blockReads(c.stream), c.blockReads(other)
	// No pass over these ends within the test's timeout.
	for id := range int64(100) {
		c.appendRecord(sharedPartition, c.encodeRequest(c.stream, request{ids: []int64{1 + id}, eventTime: lastYear}))
	}
	c.waitForCommit(sharedPartition)
	commitID(other, 1)
	deferredCount, _ := c.countQuarantined()
	require.Equal(t, 101, deferredCount)
	resumeOther()
	c.WaitUntil("the other tenant's events are visible", func() bool { return slices.Equal(c.ReadIDs(other), []int64{0, 1}) })
	resumeFirst()
	c.WaitUntil("the first tenant's events are visible", func() bool { return len(c.ReadIDs(c.stream)) == 101 })
}

func TestUntimedEventInASkippedPartitionIsMatchedByItsIDAfterCompaction(t *testing.T) {
	t.Parallel()
	c, then := startCluster(t), time.Now().Add(-20*testWindow)
	newRequest := func(message string, windowCount time.Duration, ids ...int64) request {
		return request{ids: ids, eventIDField: "id", message: message, receiptTime: then.Add(windowCount * testWindow)}
	}
	c.commitRequests(sharedPartition, newRequest("an earlier use of the ID", -1, 1))
	c.expireClaims(then)
	// An outage does not use up the window, so copies that are 5 windows apart on the wall clock share it. The second request loses a row.
	withoutIDField := request{ids: []int64{5}, receiptTime: then.Add(6 * testWindow)}
	c.commitRequests(sharedPartition, newRequest("first attempt", 1, 2), newRequest("retry", 11, 2, 3), withoutIDField)
	require.NoError(t, c.Catalog.Compact(t.Context()))
	c.expireClaims(then.Add(time.Minute), c.partitions[overflowPartition].ID)
	c.expireClaims(time.Now().Add(-testWindow), c.partitions[overflowPartition].ID)
	c.commitRequests(overflowPartition, newRequest("held", 6, 1, 2, 3, 4, 5))
	c.requireIDs(0, 1, 1, 2, 3, 4, 5, 5)
}

func TestUntimedRetryWithAChangedFieldIsStoredOnceAfterALossOfClaims(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.commitRequests(sharedPartition, request{ids: []int64{1}, eventIDField: "id", message: "an earlier use of the ID", receiptTime: time.Now().Add(-3 * testWindow / 2)})
	c.expireClaims(time.Now().Add(-testWindow))
	c.commitRequests(sharedPartition, request{ids: []int64{2}, eventIDField: "id", message: "first attempt"})
	c.loseClaims()
	c.commitRequests(sharedPartition, request{ids: []int64{1, 2}, eventIDField: "id", message: "retry"})
	c.requireIDs(0, 1, 1, 2)
}
