package writer

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// newDeletionRequest selects the events that match condition and are not in the future.
func (c *cluster) newDeletionRequest(condition string) *catalogclient.DeletionRequest {
	now := time.Now()
	predicate, err := deletion.EncodePredicate(plan.Request{SQL: "SELECT count(*) FROM logs WHERE " + condition})
	require.NoError(c.t, err)
	return &catalogclient.DeletionRequest{
		Tenant: c.stream.Tenant, Deletion: api.Deletion{ID: "first", Table: c.stream.Table, CreatedAt: now}, Predicate: predicate, MinTime: math.MinInt64, MaxTime: now.UnixNano(),
	}
}

func (c *cluster) hideEvents(condition string) {
	_, err := c.Catalog.CreateDeletion(c.t.Context(), c.newDeletionRequest(condition))
	require.NoError(c.t, err)
}

// waitForErasure returns once the deletion has no entry, so that no file has its rows.
func (c *cluster) waitForErasure() {
	c.WaitUntil("the files are rewritten", func() bool {
		return c.Controller.Entries.Sync(c.t.Context()) == nil && len(c.Controller.Entries.ListDeletions(c.stream.Tenant)) == 0
	})
}

// eraseEvents returns once the files have only the rows in expectedIDs.
func (c *cluster) eraseEvents(condition string, expectedIDs ...int64) {
	c.hideEvents(condition)
	c.waitForErasure()
	require.Equal(c.t, expectedIDs, c.ReadIDs(c.stream))
}

func TestRegroupedRetryAfterALossOfClaimsBringsNoErasedEventBack(t *testing.T) {
	t.Parallel()
	now := time.Now().Truncate(time.Second).Add(-time.Second)
	for name, original := range map[string]request{
		"timed IDs":    {eventIDField: "id", eventTime: now},
		"untimed IDs":  {eventIDField: "id"},
		"content keys": {eventIDField: batch.ContentKeyField, eventTime: now},
	} {
		for condition, remainingIDs := range map[string][]int64{"id <> 3": {3}, "id > 0": nil} {
			t.Run(name+", "+condition, func(t *testing.T) {
				t.Parallel()
				c, attempt := startCluster(t), original
				attempt.ids = []int64{1, 2, 3, 4}
				c.commitRequests(sharedPartition, attempt)
				c.eraseEvents(condition, remainingIDs...)
				require.NoError(t, c.Catalog.Compact(t.Context()))
				c.loseClaims()
				attempt.ids = []int64{1, 2, 3, 4, 5}
				c.commitRequests(sharedPartition, attempt)
				c.requireIDs(0, append(slices.Clone(remainingIDs), 5)...)
			})
		}
	}
}

func TestRegroupedRetryAfterTheWindowBringsNoDeletedEventBack(t *testing.T) {
	t.Parallel()
	then := time.Now().Truncate(time.Second).Add(-5 * testWindow)
	for name, test := range map[string]struct {
		original          request
		retryMessage, key string
	}{
		"no keys":                 {original: request{eventTime: then}},
		"timed IDs":               {original: request{eventIDField: "id", eventTime: then}, retryMessage: "changed", key: "new"},
		"untimed IDs with an age": {original: request{eventIDField: "id", firstAttempt: then}, retryMessage: "changed", key: "new"},
		"content keys":            {original: request{eventIDField: batch.ContentKeyField, eventTime: then}, key: "new"},
		"IDs that a rule redacts": {original: request{eventIDField: "email", redactedField: "email", eventTime: then}, retryMessage: "changed", key: "new"},
	} {
		for _, state := range []string{"hidden", "erased"} {
			t.Run(name+", "+state, func(t *testing.T) {
				t.Parallel()
				c, attempt := startCluster(t), test.original
				attempt.ids, attempt.receiptTime = []int64{1, 2, 3, 4}, then.Add(time.Second)
				c.commitRequests(sharedPartition, attempt)
				if state == "hidden" {
					c.stopCompactor()
					c.hideEvents("id <> 3")
				} else {
					c.eraseEvents("id <> 3", 3)
					require.NoError(t, c.Catalog.Compact(t.Context()))
				}
				c.expireClaims(time.Now().Add(-testWindow))
				// Event 5 matches the condition and the time range, but was not stored at the time of the deletion.
				attempt.ids, attempt.receiptTime, attempt.message, attempt.key = []int64{2, 4, 5, 6}, time.Time{}, test.retryMessage, test.key
				c.commitRequests(sharedPartition, attempt)
				if state == "hidden" {
					c.StartCompactor()
					c.waitForErasure()
				}
				c.requireIDs(0, 3, 5, 6)
			})
		}
	}
}

func TestEventsThatCanBeNewAreStoredAfterADeletion(t *testing.T) {
	t.Parallel()
	c, then := startCluster(t), time.Now().Truncate(time.Second).Add(-5*testWindow)
	c.commitRequests(sharedPartition, request{ids: []int64{1, 2, 3}, eventTime: then}, request{ids: []int64{4}, eventIDField: "id", receiptTime: then})
	c.stopCompactor()
	c.hideEvents("id <> 3")
	c.expireClaims(time.Now().Add(-testWindow))
	c.commitRequests(sharedPartition,
		request{ids: []int64{1}, eventTime: then, key: "a second import"},
		request{ids: []int64{2}, eventTime: then, message: "another event at the same time"},
		request{ids: []int64{3}, eventTime: then}, // It equals a row that is not deleted.
		request{ids: []int64{4}, eventIDField: "id", key: "the ID is reused after the window"})
	c.StartCompactor()
	c.waitForErasure()
	c.requireIDs(0, 1, 2, 3, 3, 4)
}

func TestDeletionThatIsExtendedAfterItsRewriteErasesTheLaterMatches(t *testing.T) {
	t.Parallel()
	c, eventTime := startCluster(t), time.Now().Add(-time.Minute)
	c.commitRequests(sharedPartition, request{ids: []int64{1, 2}, eventTime: eventTime})
	c.eraseEvents("id <> 2", 2)
	readRecord := func() metastore.DeletionRecord {
		record, err := c.Metastore.GetDeletion(t.Context(), c.stream.Tenant, "first")
		require.NoError(t, err)
		return record
	}
	c.WaitUntil("the record has left the first stage", func() bool { return readRecord().WaitingFor != api.StageFiles })
	c.commitRequests(sharedPartition, request{ids: []int64{3}, eventTime: eventTime})
	c.requireIDs(0, 2, 3)
	c.stopCompactor()
	extension := c.newDeletionRequest("id <> 2")
	extension.CoveredSnapshot, extension.IsSettled = c.Controller.Entries.GetVersion().Snapshot, true
	for range 2 { // A repeated request adds no entry.
		_, err := c.Catalog.CreateDeletion(t.Context(), extension)
		require.NoError(t, err)
	}
	record := readRecord()
	require.Equal(t, []any{api.DeletionHidden, api.StageFiles, true}, []any{record.State, record.WaitingFor, record.IsSettled})
	require.Greater(t, record.Snapshot, extension.CoveredSnapshot)
	require.Len(t, c.Controller.Entries.ListDeletions(c.stream.Tenant), 1)
	c.StartCompactor()
	c.waitForErasure()
	c.requireIDs(0, 2)
}

// The attempt of a paused gateway can reach the controller after another attempt has got the reply.
func TestLateAttemptOfASettledDeletionErasesNoLaterEvent(t *testing.T) {
	t.Parallel()
	c, eventTime := startCluster(t), time.Now().Add(-time.Minute)
	c.commitRequests(sharedPartition, request{ids: []int64{1, 2}, eventTime: eventTime})
	c.hideEvents("id <> 2")
	attempt := c.newDeletionRequest("id <> 2")
	attempt.IsSettled = true
	settledSnapshot, err := c.Catalog.CreateDeletion(t.Context(), attempt)
	require.NoError(t, err)
	c.commitRequests(sharedPartition, request{ids: []int64{3}, eventTime: eventTime, key: "a second import"})
	attempt.CoveredSnapshot = settledSnapshot
	snapshot, err := c.Catalog.CreateDeletion(t.Context(), attempt)
	require.NoError(t, err)
	c.waitForErasure()
	c.requireIDs(0, 2, 3)
	require.Equal(t, settledSnapshot, snapshot)
}

// commitRedactedEvents sends event 1 with email, which a rule redacts, and the events with otherIDs. Each ID is also the offset of its
// time from eventTime, in milliseconds.
func (c *cluster) commitRedactedEvents(eventTime time.Time, eventIDField, email string, otherIDs ...int64) {
	ids := append([]int64{1}, otherIDs...)
	newRows := func(email string) *batch.Batch {
		var events []batch.Event
		for _, id := range ids {
			events = append(events, batch.Event{Time: eventTime.UnixNano() + id*int64(time.Millisecond), Fields: map[string]any{"id": id, "tenant": c.stream.Tenant.ID}})
		}
		events[0].Fields["email"] = email
		return batch.FromEvents(events)
	}
	header := decodeTestHeader(c.t, c.encodeRequest(c.stream, request{ids: ids, eventTime: eventTime, eventIDField: eventIDField, message: email}))
	record := batch.Record{Header: header, Batch: *newRows(email)}
	record.ReplaceRows(newRows("[redacted]"), nil)
	c.appendRecord(sharedPartition, batch.AppendRecord(nil, record.Header, &record.Batch))
	c.waitForCommit(sharedPartition)
}

func TestNewEventIsStoredIfItEqualsADeletedOneOnlyAfterRedaction(t *testing.T) {
	t.Parallel()
	for name, eventIDField := range map[string]string{"IDs": "email", "content keys": batch.ContentKeyField} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, eventTime := startCluster(t), time.Now().Truncate(time.Second).Add(-time.Minute)
			c.commitRedactedEvents(eventTime, eventIDField, "first@example.com", 2, 3)
			c.stopCompactor()
			c.hideEvents("id = 1")
			c.commitRedactedEvents(eventTime, eventIDField, "second@example.com", 4, 5)
			c.StartCompactor()
			c.waitForErasure()
			c.requireIDs(0, 1, 2, 3, 4, 5)
			c.commitRedactedEvents(eventTime, eventIDField, "third@example.com", 6, 7)
			c.requireIDs(0, 1, 1, 2, 3, 4, 5, 6, 7)
		})
	}
}

func TestRetryOfADeletedEventWithARedactedContentKeyIsDropped(t *testing.T) {
	t.Parallel()
	c, then := startCluster(t), time.Now().Truncate(time.Second).Add(-5*testWindow)
	attempt := request{ids: []int64{1, 2, 3, 4}, eventIDField: batch.ContentKeyField, redactedField: "message", eventTime: then, receiptTime: then.Add(time.Second)}
	c.commitRequests(sharedPartition, attempt)
	c.eraseEvents("id <> 3", 3)
	c.expireClaims(time.Now().Add(-testWindow))
	attempt.ids, attempt.receiptTime = []int64{1, 2, 3, 4, 5}, time.Time{}
	c.commitRequests(sharedPartition, attempt)
	c.requireIDs(0, 3, 5)
}

// A lookup of events that are later than the deletion searches only the files from before it, and a replay writes a later one.
func TestRegroupedRetryRevivesNoFutureEventThatWasInQuarantine(t *testing.T) {
	t.Parallel()
	c, original := startCluster(t), request{ids: []int64{1, 2}, eventTime: time.Now().Add(time.Hour)}
	_, pointer := c.uploadRequest(original)
	restorePayload := c.loseObject(pointer.Object.FormatName())
	c.appendRecord(sharedPartition, pointer.Encode())
	c.waitForCommit(sharedPartition)
	deletionRequest := c.newDeletionRequest("id = 1")
	deletionRequest.MaxTime = math.MaxInt64 - 1
	_, err := c.Catalog.CreateDeletion(t.Context(), deletionRequest)
	require.NoError(t, err)
	restorePayload()
	c.waitForErasure()
	c.requireIDs(0, 2)
	c.commitRequests(sharedPartition, request{ids: []int64{1, 3}, eventTime: original.eventTime})
	c.requireIDs(0, 2, 3)
}

// countingCatalog counts the listings of lookups.
type countingCatalog struct {
	Catalog
	listingCount atomic.Int64
}

func (c *countingCatalog) ListLookupFiles(ctx context.Context, request catalogclient.LookupRequest) ([]catalogclient.File, error) {
	c.listingCount.Add(1)
	return c.Catalog.ListLookupFiles(ctx, request)
}

func TestEventsAfterADeletionAndThoseOfOtherTenantsAreNotLookedUp(t *testing.T) {
	t.Parallel()
	c, eventTime := startCluster(t), time.Now().Add(-time.Minute)
	other, catalog := c.CreateTenant("other", 0), &countingCatalog{Catalog: c.Catalog}
	c.commitRequests(sharedPartition, request{ids: []int64{1, 2}, eventTime: eventTime})
	c.eraseEvents("id = 1", 2)
	c.dependencies.Catalog = catalog
	c.startWriter("writer-1")
	c.appendRecord(otherPartition, c.encodeRequest(other, request{ids: []int64{1}, eventTime: eventTime}))
	c.commitRequests(otherPartition, request{ids: []int64{3}, eventTime: time.Now()}, request{ids: []int64{4}, eventIDField: "id"})
	c.requireIDs(0, 2, 3, 4)
	require.Zero(t, catalog.listingCount.Load())
}

func TestDeletionWithoutAnEndCausesLookupsOnlyUpToTheLatestStoredTime(t *testing.T) {
	t.Parallel()
	catalog := &countingCatalog{}
	c := startCluster(t, func(c *cluster) { catalog.Catalog, c.dependencies.Catalog = c.Catalog, catalog })
	g, f := c.startGateway(), requestFactory{kindKeyless, time.Now().Add(time.Hour)}
	g.commitRequest(f.newRequest("ann@example.com", 1, 2))
	c.eraseGroup(1)
	g.commitRequest(requestFactory{kindKeyless, f.startTime.Add(time.Second)}.newRequest("ann@example.com", 3))
	require.Zero(t, catalog.listingCount.Load())
	g.commitRequest(f.newRequest("ann@example.com", 1, 4))
	c.requireGroups(2, 3, 4)
}

// delayedViews returns a fixed view, if it has one, until a caller waits for a revision.
type delayedViews struct {
	*metastore.Watcher
	fixed atomic.Pointer[clusterview.View]
}

func (v *delayedViews) GetView() *clusterview.View {
	return cmp.Or(v.fixed.Load(), v.Watcher.GetView())
}

func (v *delayedViews) WaitForRevision(ctx context.Context, revision int64) (*clusterview.View, error) {
	if fixed := v.fixed.Load(); fixed != nil && fixed.Revision < revision {
		v.fixed.Store(nil)
	}
	return v.Watcher.WaitForRevision(ctx, revision)
}

func TestWriterWhoseViewLacksADeletionStoresNoDeletedEventOfALostPayload(t *testing.T) {
	t.Parallel()
	c, lost := startCluster(t), request{key: "lost", ids: []int64{1, 2}, eventTime: time.Now().Add(-time.Minute)}
	_, pointer := c.uploadRequest(lost)
	c.loseObject(pointer.Object.FormatName())
	c.appendRecord(sharedPartition, pointer.Encode())
	c.waitForCommit(sharedPartition)
	views := &delayedViews{Watcher: c.Metastore.WatchView("")}
	c.dependencies.Views = views
	c.startWriter("writer-1")
	c.commitRequests(otherPartition, request{ids: []int64{3}})
	views.fixed.Store(views.GetView())
	c.hideEvents("id = 1")
	c.commitRequests(otherPartition, lost)
	views.fixed.Store(nil)
	require.NotContains(t, c.ReadIDs(c.stream), int64(1))
	c.requireIDs(0, 2, 3)
}
