package worker

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

func TestRankOrdersTheQueriesOfATenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cpuSlotCount, scanRowCount = 2, 20_000_000
		startQuery := func(rowCount int64, cpuTime time.Duration, isRefresh bool) int64 {
			time.Sleep(time.Millisecond)
			rank := newQueryRank(cpuSlotCount)
			rank.setDueTime(ComputeDueTime(rowCount), isRefresh)
			rank.addCPUTime(cpuTime)
			return rank.value.Load()
		}
		scanPastItsTurn := startQuery(scanRowCount, cpuSlotCount*turnTime, false)
		earlierScan := startQuery(scanRowCount, time.Second, false)
		laterScan := startQuery(scanRowCount, maxShortCPUTime, false)
		smallScan := startQuery(scanRowCount/10, time.Second, false)
		refresh := startQuery(scanRowCount, maxRefreshCPUTime/2, true)
		newQuery := startQuery(scanRowCount, 0, false)
		time.Sleep(scanRowCount * dueTimePerRow)
		muchLaterSmallScan := startQuery(scanRowCount/10, time.Second, false)
		require.IsIncreasing(t, []int64{newQuery, refresh, smallScan, earlierScan, laterScan, muchLaterSmallScan, scanPastItsTurn})
	})
}

func TestQueryWithManyRowGroupsIsLongFromItsStart(t *testing.T) {
	footer := &segment.Footer{RowGroups: []segment.RowGroup{{RowCount: 65_536}, {RowCount: 1_000_000}}}
	rank, dueTime := newQueryRank(1), ComputeDueTime(0)
	rank.setDueTime(dueTime, false)
	rank.expectRowGroups(footer, []int{0})
	require.Zero(t, rank.value.Load())
	rank.expectRowGroups(footer, []int{1})
	require.Equal(t, dueTime, rank.value.Load())
}

func TestLongComputationDoesNotStarveTheTenantsOtherScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestWorker()
		w.cpu = fairqueue.NewScheduler(1) // The simulated clock would use up no burst credit.
		// computeFor returns the time that a query of the tenant takes for one call of Run with the given CPU time.
		computeFor := func(queryID string, cpuTime time.Duration) time.Duration {
			query, start := w.OpenQuery(newTenant("a"), queryID), time.Now()
			defer query.Close()
			query.SetPriority(ComputeDueTime(0), false)
			query.rank.addCPUTime(maxShortCPUTime)
			thread := query.NewThread()
			assert.NoError(t, thread.Run(t.Context(), func() (err error) {
				for ; cpuTime > 0 && err == nil; cpuTime -= timeSlice {
					time.Sleep(timeSlice)
					err = thread.Yield()
				}
				return err
			}))
			return time.Since(start)
		}
		var join sync.WaitGroup
		defer join.Wait()
		join.Go(func() { computeFor("join", 5*turnTime) })
		time.Sleep(turnTime / 2)
		require.Less(t, computeFor("scan", turnTime/10), turnTime)
	})
}
