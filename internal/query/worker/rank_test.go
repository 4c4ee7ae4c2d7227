package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
