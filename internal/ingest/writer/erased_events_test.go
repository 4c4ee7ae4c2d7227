package writer

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// eraseEvents returns once the files have only the rows in expectedIDs.
func (c *cluster) eraseEvents(condition string, expectedIDs ...int64) {
	predicate, err := deletion.EncodePredicate(plan.Request{SQL: "SELECT count(*) FROM logs WHERE " + condition})
	require.NoError(c.t, err)
	_, err = c.Catalog.CreateDeletion(c.t.Context(), &catalogclient.DeletionRequest{
		Tenant: c.stream.Tenant, Deletion: api.Deletion{ID: "first", Table: c.stream.Table}, Predicate: predicate, MinTime: math.MinInt64, MaxTime: math.MaxInt64,
	})
	require.NoError(c.t, err)
	c.WaitUntil("the files are rewritten", func() bool { return slices.Equal(c.ReadIDs(c.stream), expectedIDs) })
}

func TestRegroupedRetryAfterALossOfClaimsBringsNoErasedEventBack(t *testing.T) {
	t.Parallel()
	now := time.Now().Truncate(time.Second)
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
