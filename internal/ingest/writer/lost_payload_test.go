package writer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// runWithEachResend runs test with a request of the events 1 and 2, and each kind of resend. expected is what both hold together.
func runWithEachResend(t *testing.T, test func(c *cluster, original, resend request, expected []int64)) {
	t.Parallel()
	for name, eventTime := range map[string]time.Time{"timed": time.Now().Truncate(time.Second), "untimed": {}} {
		original := request{ids: []int64{1, 2}, eventTime: eventTime, eventIDField: "id"}
		t.Run(name+" equal request", func(t *testing.T) {
			t.Parallel()
			original := request{ids: original.ids, eventTime: eventTime}
			test(startCluster(t), original, original, original.ids)
		})
		t.Run(name+" regrouped events", func(t *testing.T) {
			t.Parallel()
			test(startCluster(t), original, request{ids: []int64{2, 3}, eventTime: eventTime, eventIDField: "id"}, []int64{1, 2, 3})
		})
	}
}

// requireResendThenAll checks that resend is visible while a payload is lost, and all events once it has returned.
func (c *cluster) requireResendThenAll(resend request, restorePayload func(), expected []int64) {
	c.t.Helper()
	c.requireIDs(len(expected)-len(resend.ids), resend.ids...) // An equal request removes the pointer.
	restorePayload()
	c.requireIDs(0, expected...)
}

func TestResendsBeforeTheQuarantineOfALostPayloadAreStoredOnce(t *testing.T) {
	runWithEachResend(t, func(c *cluster, original, resend request, expected []int64) {
		restore := c.loseObject(c.appendClaimedPointer(original).Object.FormatName())
		c.commitRequests(sharedPartition, resend)
		resend.key = resend.eventIDField // With event IDs, this copy is another request.
		c.commitRequests(overflowPartition, resend)
		c.startWriter("writer-1")
		c.waitForCommit(otherPartition)
		c.requireResendThenAll(resend, restore, expected)
	})
}

func TestResendsAfterTheQuarantineOfALostPayloadAreStoredOnce(t *testing.T) {
	runWithEachResend(t, func(c *cluster, original, resend request, expected []int64) {
		restore := c.loseObject(c.appendClaimedPointer(original).Object.FormatName())
		c.appendRecord(otherPartition, c.encodeRequest(c.stream, resend)) // It is in the cycle that quarantines the pointer.
		c.startWriter("writer-1")
		c.waitForCommit(otherPartition)
		c.commitRequests(sharedPartition, resend, resend)
		c.requireResendThenAll(resend, restore, expected)
	})
}

func TestResendAfterTwoLostPayloadsIsStoredOnce(t *testing.T) {
	runWithEachResend(t, func(c *cluster, original, resend request, expected []int64) {
		restoreFirst := c.loseObject(c.appendClaimedPointer(original).Object.FormatName())
		_, second := c.uploadRequest(original)
		restoreSecond := c.loseObject(second.Object.FormatName())
		c.appendRecord(otherPartition, second.Encode())
		c.startWriter("writer-1")
		c.waitForCommit(otherPartition)
		c.commitRequests(sharedPartition, resend)
		c.requireIDs(2*(len(expected)-len(resend.ids)), resend.ids...)
		restoreFirst()
		restoreSecond()
		c.requireIDs(0, expected...)
	})
}

// A replay claims the record, and then fails. The payload is lost again before the next.
func TestResendAfterAPayloadIsLostDuringItsReplayIsStoredOnce(t *testing.T) {
	runWithEachResend(t, func(c *cluster, original, resend request, expected []int64) {
		_, pointer := c.uploadRequest(original)
		restore := c.loseObject(pointer.Object.FormatName())
		location := c.appendRecord(sharedPartition, pointer.Encode())
		c.waitForCommit(sharedPartition)
		c.stopCatalog()
		restore()
		_, err := (&writer{Dependencies: c.dependencies}).claimRecord(c.t.Context(), &payload.QueuedPointer{Pointer: pointer, Partition: location.Partition, QueueOffset: location.Offset})
		require.NoError(c.t, err)
		restore = c.loseObject(pointer.Object.FormatName())
		c.commitRequests(overflowPartition, resend) // No catalog answers.
		c.stopCatalog = c.StartCatalog()
		c.requireResendThenAll(resend, restore, expected)
	})
}

func TestReplayAfterTheClaimsOfAResendHaveExpiredStoresNoDuplicate(t *testing.T) {
	runWithEachResend(t, func(c *cluster, original, resend request, expected []int64) {
		_, pointer := c.uploadRequest(original)
		restore := c.loseObject(pointer.Object.FormatName())
		c.appendRecord(sharedPartition, pointer.Encode())
		c.commitRequests(sharedPartition, resend)
		c.requireIDs(1, resend.ids...)
		require.NoError(c.t, c.Catalog.Compact(c.t.Context()))
		c.expireClaims(time.Now().Add(-testWindow))
		restore()
		c.requireIDs(0, expected...)
	})
}

func TestCopyOfAnIntactPointerIsDroppedOnceThatIsStored(t *testing.T) {
	runWithEachResend(t, func(c *cluster, original, resend request, expected []int64) {
		c.appendClaimedPointer(original)
		c.commitRequests(sharedPartition, resend)
		require.Empty(c.t, c.ReadIDs(c.stream))
		c.startWriter("writer-1")
		c.waitForCommit(otherPartition)
		c.requireIDs(0, expected...)
	})
}

func TestRandomResendsAndLostPayloadsStoreEachEventOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, random := startCluster(t), rand.New(rand.NewPCG(seed, seed))
			isSent, isIntact := map[int64]bool{}, map[int64]bool{}
			var restores []func()
			for step := range 60 {
				first := random.Int64N(int64(step) + 1)
				r := request{key: fmt.Sprint(random.IntN(2)), ids: []int64{first, first + 1 + random.Int64N(2)}, eventIDField: "id"}
				if seed%2 == 0 {
					r.eventTime = time.Unix(1e9, 0)
				}
				kind := random.IntN(4)
				switch {
				case kind == 0 && step < 40:
					restores = append(restores, c.loseObject(c.appendClaimedPointer(r).Object.FormatName()))
				case kind <= 2:
					_, pointer := c.uploadRequest(r)
					if kind < 2 {
						restores = append(restores, c.loseObject(pointer.Object.FormatName()))
					}
					c.appendRecord(random.IntN(otherPartition), pointer.Encode())
				default:
					c.appendRecord(random.IntN(otherPartition), c.encodeRequest(c.stream, r))
				}
				for _, id := range r.ids {
					if isSent[id] = true; kind >= 2 {
						isIntact[id] = true
					}
				}
				if step == 40 {
					c.startWriter("writer-1")
				}
			}
			for partitionIndex := range c.partitions {
				c.waitForCommit(partitionIndex)
			}
			c.WaitUntil("no claim is deferred", func() bool {
				deferredCount, _ := c.countQuarantined()
				return deferredCount == 0
			})
			require.Equal(t, slices.Sorted(maps.Keys(isIntact)), c.ReadIDs(c.stream))
			if seed >= 2 {
				c.expireClaims(time.Now().Add(-testWindow))
			}
			for _, restore := range restores {
				restore()
			}
			c.requireIDs(0, slices.Sorted(maps.Keys(isSent))...)
		})
	}
}

// Hedges are routine, and a deferred claim would make the tenant's lag unknown.
func TestHedgedPointerIsDroppedAtOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	pointer := c.appendClaimedPointer(request{ids: []int64{1}})
	c.appendRecord(sharedPartition, pointer.Encode())
	c.waitForCommit(sharedPartition)
	c.requireIDs(0)
	c.startWriter("writer-1")
	c.waitForCommit(otherPartition)
	c.requireIDs(0, 1)
}

// Each of the two requests wins one event and loses the other, so neither can wait for the other's commit.
func TestRequestsThatSplitTheirEventIDsStoreEachEventOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first, second := request{key: "first", ids: []int64{1, 2}, eventIDField: "id"}, request{key: "second", ids: []int64{2, 1}, eventIDField: "id"}
	data := c.encodeRequest(c.stream, first)
	_, claims := buildEventClaims([]record{{Header: decodeTestHeader(t, data), payload: data, location: c.appendRecord(otherPartition, data)}}, (*batch.Record).AppendEventKeys)
	_, err := c.claimer.Claim(t.Context(), claims[:1])
	require.NoError(t, err)
	c.commitRequests(sharedPartition, second)
	c.requireIDs(0, 2)
	c.startWriter("writer-1")
	c.waitForCommit(otherPartition)
	c.requireIDs(0, 1, 2)
}

func decodeTestHeader(t *testing.T, data []byte) batch.Header {
	header, err := batch.DecodeHeader(data)
	require.NoError(t, err)
	return header
}

// The controller needs that ID to drop the pointer once a retry is stored.
func TestReasonOfAQuarantinedPointerHasItsRequestID(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, pointer := c.uploadRequest(request{ids: []int64{1}})
	c.loseObject(pointer.Object.FormatName())
	location := c.appendRecord(sharedPartition, pointer.Encode())
	c.waitForCommit(sharedPartition)
	records, err := c.Catalog.ListQuarantined(t.Context(), []uint32{location.Partition})
	require.NoError(t, err)
	require.Len(t, records, 1)
	require.Equal(t, pointer.RequestID, payload.ParseRequestID(records[0].Reason))
}

func TestPayloadThatReturnsAfterTheWindowSharesNoClaimWithUntimedEventsThatReuseItsIDs(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, pointer := c.uploadRequest(request{ids: []int64{1, 2, 2}, eventIDField: "id", receiptTime: time.Now().Add(-5 * testWindow)})
	restore := c.loseObject(pointer.Object.FormatName())
	c.appendRecord(sharedPartition, pointer.Encode())
	c.waitForCommit(sharedPartition)
	c.expireClaims(time.Now().Add(-testWindow))
	c.commitRequests(sharedPartition, request{ids: []int64{1}, eventIDField: "id", message: "before the replay"})
	c.requireIDs(1, 1)
	restore()
	c.requireIDs(0, 1, 1, 2)
	c.commitRequests(sharedPartition, request{ids: []int64{2}, eventIDField: "id", message: "after the replay"})
	c.requireIDs(0, 1, 1, 2, 2)
}
