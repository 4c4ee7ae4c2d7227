package writer

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/test/knownbugs"
)

var (
	redactAddresses = api.Rule{Action: api.RuleRedact, Pattern: `\w+@example\.com`}
	eventKindNames  = map[eventKind]string{
		kindKeyless: "no key", kindIdempotencyKey: "Idempotency-Key", kindTimedID: "timed IDs", kindCreatedDocument: "created documents",
		kindUntimedID: "untimed IDs", kindLokiLine: "Loki lines", kindLokiLineWithUID: "Loki lines with UIDs",
	}
)

// requestFactory builds requests of one kind, in which each group has the same time.
type requestFactory struct {
	kind      eventKind
	startTime time.Time
}

// newRequest returns the request with an event of address in each of groups.
func (f requestFactory) newRequest(address string, groups ...int) gatewayRequest {
	events := make([]*modelEvent, len(groups))
	for index, group := range groups {
		events[index] = &modelEvent{group: group, address: address, time: f.kind.computeEventTime(f.startTime, group)}
	}
	return formatRequest(f.kind, events).addHeaders(f.kind, "key", f.startTime)
}

// runForKinds runs test in parallel on a cluster for each of kinds.
func runForKinds(t *testing.T, test func(*testGateway, requestFactory), kinds ...eventKind) {
	t.Parallel()
	for _, kind := range kinds {
		t.Run(eventKindNames[kind], func(t *testing.T) {
			t.Parallel()
			test(startCluster(t, keepSoftDeletedFiles).startGateway(), requestFactory{kind, time.Now().Add(-time.Minute)})
		})
	}
}

func keepSoftDeletedFiles(c *cluster) { c.Config.RetentionGracePeriod = time.Hour }

// hideGroup deletes the events of group, with no upper bound on their time.
func (c *cluster) hideGroup(group int) {
	request := c.newDeletionRequest(fmt.Sprintf("message LIKE 'group %d of %%'", group))
	request.Deletion.ID, request.MaxTime = strconv.FormatInt(request.Deletion.CreatedAt.UnixNano(), 10), math.MaxInt64-1
	c.WaitUntil("a controller has made the deletion", func() bool {
		_, err := c.Catalog.CreateDeletion(c.t.Context(), request)
		return err == nil
	})
}

// compactFiles waits for an election, which follows a restart of the catalog.
func (c *cluster) compactFiles() {
	c.WaitUntil("a controller has compacted the files", func() bool { return c.Catalog.Compact(c.t.Context()) == nil })
}

func (c *cluster) eraseGroup(group int) {
	c.hideGroup(group)
	c.waitForErasure()
}

// readGroups returns the group of each row in ascending order.
func (c *cluster) readGroups() (groups []int) {
	for _, message := range c.readMessages() {
		group, err := strconv.Atoi(strings.Fields(message)[1])
		require.NoError(c.t, err)
		groups = append(groups, group)
	}
	slices.Sort(groups)
	return groups
}

func (c *cluster) requireGroups(expected ...int) {
	c.t.Helper()
	require.Equal(c.t, expected, c.readGroups())
}

func TestNewEventIsStoredIfOnlyItsRedactedFormEqualsADeletedOne(t *testing.T) {
	runForKinds(t, func(g *testGateway, f requestFactory) {
		g.putRules(redactAddresses)
		g.commitRequest(f.newRequest("ann@example.com", 1, 2, 3))
		g.c.eraseGroup(1)
		g.commitRequest(f.newRequest("bob@example.com", 1, 4, 5))
		g.commitRequest(f.newRequest("[redacted]", 1, 6, 7))
		g.c.requireGroups(1, 1, 2, 3, 4, 5, 6, 7)
	}, kindKeyless, kindTimedID, kindLokiLine, kindLokiLineWithUID)
}

func TestNewEventIsStoredAfterALossOfClaimsIfItEqualsARedactedRow(t *testing.T) {
	runForKinds(t, func(g *testGateway, f requestFactory) {
		g.putRules(redactAddresses)
		g.commitRequest(f.newRequest("ann@example.com", 1))
		g.c.loseClaims()
		g.commitRequest(f.newRequest("[redacted]", 1))
		g.c.requireGroups(1, 1)
	}, kindTimedID, kindUntimedID, kindLokiLineWithUID)
}

func TestRegroupedRetryRevivesNoDeletedEventUnderAnyRules(t *testing.T) {
	runForKinds(t, func(g *testGateway, f requestFactory) {
		var expected []int
		// A rule is added, removed and kept. The retry starts with an earlier event than the first attempt.
		for index, rules := range [][2][]api.Rule{{nil, {redactAddresses}}, {{redactAddresses}, nil}, {{redactAddresses}, {redactAddresses}}} {
			base := 10 * index
			g.putRules(rules[0]...)
			g.commitRequest(f.newRequest("ann@example.com", base+3, base+4, base+5))
			g.c.eraseGroup(base + 5)
			g.c.expireAllClaims()
			g.putRules(rules[1]...)
			g.commitRequest(f.newRequest("ann@example.com", base+1, base+2, base+5))
			expected = append(expected, base+1, base+2, base+3, base+4)
		}
		g.c.requireGroups(expected...)
	}, kindKeyless, kindTimedID, kindUntimedID, kindLokiLine, kindLokiLineWithUID)
}

func TestIdenticalLateRetryOfEventsWithKeysIsStoredOnce(t *testing.T) {
	runForKinds(t, func(g *testGateway, f requestFactory) {
		r := f.newRequest("ann@example.com", 1, 2)
		require.Equal(g.c.t, api.DeduplicationEvents, g.commitRequest(r))
		g.c.eraseGroup(1)
		g.c.expireAllClaims()
		g.commitRequest(r)
		g.c.requireGroups(2)
	}, kindTimedID, kindUntimedID, kindCreatedDocument, kindLokiLineWithUID)
}

func TestRegroupedLateRetryOfTimedIDsIsStoredOnce(t *testing.T) {
	runForKinds(t, func(g *testGateway, f requestFactory) {
		g.commitRequest(f.newRequest("ann@example.com", 1, 2))
		g.c.expireAllClaims()
		g.putRules(redactAddresses)
		g.commitRequest(f.newRequest("ann@example.com", 2, 3))
		g.c.compactFiles()
		g.c.expireAllClaims()
		g.putRules()
		g.commitRequest(f.newRequest("ann@example.com", 1, 3, 4))
		// The same IDs at another time are other events.
		g.c.expireAllClaims()
		f.startTime = f.startTime.Add(time.Second)
		g.commitRequest(f.newRequest("ann@example.com", 1))
		g.c.requireGroups(1, 1, 2, 3, 4)
	}, kindTimedID, kindCreatedDocument)
}

func TestResendUnderALoweredRetentionIsStoredWithoutItsDeletedEvents(t *testing.T) {
	runForKinds(t, func(g *testGateway, f requestFactory) {
		r := f.newRequest("ann@example.com", 1, 2, 3)
		g.commitRequest(r)
		g.c.eraseGroup(1)
		g.c.expireAllClaims()
		g.lowerRetention()
		g.commitRequest(r)
		// It may be a new import, so it must not depend on the soft-deleted files.
		g.c.requireGroups(2, 3)
	}, kindKeyless, kindIdempotencyKey, kindTimedID, kindLokiLine)
}

func TestDeclaredRetryUnderALoweredRetentionIsStoredOnce(t *testing.T) {
	runForKinds(t, func(g *testGateway, f requestFactory) {
		r := f.newRequest("ann@example.com", 1, 2, 3)
		r.firstAttempt = time.Now()
		g.commitRequest(r)
		g.c.eraseGroup(1)
		g.c.expireAllClaims()
		raiseRetention := g.lowerRetention()
		g.commitRequest(r)
		g.c.requireGroups()
		raiseRetention()
		g.c.requireGroups(2, 3)
	}, kindKeyless, kindIdempotencyKey, kindUntimedID)
}

// Without Zorvane-First-Attempt, the resend may be a new import. No merge finds its rows in the restored files.
func TestKnownBugLateResendUnderALoweredRetentionIsStoredTwiceAfterARaise(t *testing.T) {
	t.Parallel()
	g, r := startCluster(t, keepSoftDeletedFiles).startGateway(), requestFactory{kindKeyless, time.Now().Add(-time.Minute)}.newRequest("ann@example.com", 1)
	g.commitRequest(r)
	g.c.expireAllClaims()
	raiseRetention := func() {}
	if !knownbugs.IsControl() {
		raiseRetention = g.lowerRetention()
	}
	g.commitRequest(r)
	g.c.readGroups()
	raiseRetention()
	groups := g.c.readGroups()
	knownbugs.ReportResult(t, len(groups) != 1, "the table has %d rows: expected 1", len(groups))
}

func TestFingerprintsOfRedactedEventsStillMatchAfterTheRaiseToClusterVersion4(t *testing.T) {
	t.Parallel()
	for _, kind := range []eventKind{kindKeyless, kindTimedID} {
		t.Run(eventKindNames[kind], func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, func(c *cluster) { c.SetClusterVersion(release.ClusterVersion3) })
			g, f := c.startGateway(), requestFactory{kind, time.Now().Add(-time.Minute)}
			g.putRules(redactAddresses)
			original := f.newRequest("ann@example.com", 1, 2, 3)
			data, _ := g.encodeRequest(original)
			header := decodeTestHeader(t, data)
			require.Equal(t, header.RequestID, header.GetStoredRequestID(), "the previous release reads no encrypted hash")
			g.commitRequest(original)
			c.eraseGroup(1)

			require.NoError(t, c.Metastore.RaiseClusterVersion(t.Context(), release.ClusterVersion4))
			g.waitForRedactionKey()
			c.eraseGroup(2)
			c.expireAllClaims()
			g.commitRequest(original)
			g.commitRequest(f.newRequest("ann@example.com", 1, 2, 4))
			c.requireGroups(3, 4)

			// An event from after the raise is compared only as it was sent.
			f.startTime = time.Now().Add(time.Minute)
			g.commitRequest(f.newRequest("[redacted]", 5))
			c.eraseGroup(5)
			g.commitRequest(f.newRequest("ann@example.com", 5))
			c.requireGroups(3, 4, 5)
		})
	}
}

func TestDeferredRecordIsNotDroppedForAnUncommittedRetry(t *testing.T) {
	t.Parallel()
	c, eventTime := startCluster(t), time.Now()
	retry := c.encodeRequest(c.stream, request{ids: []int64{1, 2, 3}, eventIDField: "id", eventTime: eventTime})
	c.appendClaimed(&payload.QueuedPointer{Data: retry}, retry)
	deferred := c.encodeRequest(c.stream, request{ids: []int64{1, 2}, eventIDField: "id", eventTime: eventTime})
	replayRecord := func() (*[]byte, error) {
		return (&writer{Dependencies: c.dependencies}).claimRecord(t.Context(), &payload.QueuedPointer{Partition: c.partitions[sharedPartition].ID, Data: deferred})
	}
	_, err := replayRecord()
	require.ErrorIs(t, err, errClaimDeferred)
	c.startWriter("writer-1")
	c.waitForCommit(otherPartition)
	remaining, err := replayRecord()
	require.NoError(t, err)
	require.Zero(t, decodeTestHeader(t, *remaining).RowCount)
	c.requireIDs(0, 1, 2, 3)
}
