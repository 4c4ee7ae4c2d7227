package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestRegroupedRetryAfterALossOfClaimsIsStoredOnceUnderAnyRules(t *testing.T) {
	t.Parallel()
	now := time.Now().Truncate(time.Second)
	for name, test := range map[string]struct {
		original request
		keyField string
	}{
		"timed IDs":    {request{eventIDField: "email", eventTime: now}, "email"},
		"untimed IDs":  {request{eventIDField: "email"}, "email"},
		"content keys": {request{eventIDField: batch.ContentKeyField, eventTime: now}, "message"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			// Each pair of attempts has its own ten IDs: a rule is added, removed, and kept.
			var retries []request
			var expected []int64
			for index, fields := range [][2]string{{"", test.keyField}, {test.keyField, ""}, {test.keyField, test.keyField}} {
				attempt, base := test.original, int64(10*index)
				attempt.ids, attempt.redactedField = []int64{base + 1, base + 2, base + 3, base + 4}, fields[0]
				c.commitRequests(sharedPartition, attempt)
				attempt.ids, attempt.redactedField = append(attempt.ids, base+5), fields[1]
				retries, expected = append(retries, attempt), append(expected, attempt.ids...)
			}
			require.NoError(t, c.Catalog.Compact(t.Context()))
			c.loseClaims()
			c.commitRequests(sharedPartition, retries...)
			c.requireIDs(0, expected...)
		})
	}
}

// The three earliest events are part of the content key of every other one.
func TestRegroupedRetryAfterALossOfClaimsIsStoredOnceIfARuleDropsItsEarliestEvent(t *testing.T) {
	t.Parallel()
	c, now := startCluster(t), time.Now().Truncate(time.Second)
	newRequest := func(droppedIDs []int64, ids ...int64) request {
		return request{eventIDField: batch.ContentKeyField, eventTime: now, ids: ids, droppedIDs: droppedIDs}
	}
	c.commitRequests(sharedPartition, newRequest(nil, 1, 2, 3, 4), newRequest([]int64{11}, 11, 12, 13, 14, 14))
	c.loseClaims()
	c.commitRequests(sharedPartition, newRequest([]int64{1}, 1, 2, 3, 4, 5), newRequest(nil, 11, 12, 13, 14, 14, 14))
	c.requireIDs(0, 1, 2, 3, 4, 5, 11, 12, 13, 14, 14, 14)
}

func TestRedactedEventOfARequestThatHasLostOtherRowsIsStillRecognized(t *testing.T) {
	t.Parallel()
	c, now := startCluster(t), time.Now().Truncate(time.Second)
	newRequest := func(ids ...int64) request {
		return request{eventIDField: "email", redactedField: "email", eventTime: now, ids: ids}
	}
	c.commitRequests(sharedPartition, newRequest(1))
	c.commitRequests(sharedPartition, newRequest(1, 2))
	c.loseClaims()
	c.commitRequests(sharedPartition, newRequest(2, 3))
	c.requireIDs(0, 1, 2, 3)
}
