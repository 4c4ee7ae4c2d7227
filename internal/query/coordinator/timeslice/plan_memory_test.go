package timeslice_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// Queries that wait for a fill hold no slot, so query_concurrency does not bound their plans.
func TestPlansOfWaitingQueriesAreChargedAndBounded(t *testing.T) {
	config := defaultConfig
	config.MemoryBytes = 64 << 20
	runWithTable(t, 1, config, func(x *testTable) {
		const queryCount = 60
		x.commitHistory(10*time.Hour, 4, 20)
		x.delayListings()
		delayPackReads(x, 10*time.Second)
		getSQL := func(index int) string {
			return fmt.Sprintf("SELECT count(*) FROM logs WHERE user IN (%s%d)", strings.Repeat("1, 2, 3, 4, ", 1000), index)
		}
		compiled, err := plan.Compile(plan.Request{SQL: getSQL(0)})
		require.NoError(x.t, err)
		planBytes := compiled.Footprint.ByteCount

		ctx, cancel := context.WithCancel(x.t.Context())
		var group sync.WaitGroup
		var refusedCount atomic.Int64
		for index := range queryCount {
			group.Go(func() {
				_, err := x.cluster.Query(ctx, newRequest(getSQL(index), 12*time.Hour))
				if assert.Error(x.t, err); apierror.HasCode(err, worker.CodeMemoryExhausted) {
					refusedCount.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		admittedCount := queryCount - refusedCount.Load()
		require.Positive(x.t, admittedCount)
		require.LessOrEqual(x.t, admittedCount*planBytes, config.MemoryBytes/4)
		require.GreaterOrEqual(x.t, x.cluster.SumQueryMemory(), admittedCount*planBytes)

		other := newRequest(sumSQL, time.Hour)
		other.Tenant.ID = "other"
		_, err = x.cluster.Query(x.t.Context(), other)
		require.NoError(x.t, err)

		cancel()
		group.Wait()
		time.Sleep(5 * time.Minute)
		require.Zero(x.t, x.cluster.SumQueryMemory())
	})
}
