package queryapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestRepliesWithEventsWaitForASlot(t *testing.T) {
	f := newQueryFixture(t)
	f.commit(tenant.Logs, 10, 0, 5)
	f.queries.mergeSlots = fairqueue.NewScheduler(1)
	for path, body := range map[string]any{
		"/v1/tail":          api.TailRequest{AfterSnapshot: 1},
		"/v1/traces/it's-1": nil,
		"/v1/query":         api.QueryRequest{SQL: "SELECT * FROM logs", Annotate: true},
	} {
		slot, err := f.queries.mergeSlots.NewJob("other", 1).Acquire(t.Context())
		require.NoError(t, err)
		statuses := make(chan int, 1)
		go func() {
			status, _, _ := f.send(path, body)
			statuses <- status
		}()
		require.Eventually(t, func() bool { return len(statuses) > 0 || f.queries.mergeSlots.CountWaiters() > 0 }, time.Minute, time.Millisecond)
		require.Empty(t, statuses, path)
		slot.Release()
		require.Equal(t, http.StatusOK, <-statuses, path)
	}
}
