package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/segment"
)

func TestRankOrdersTheQueriesOfATenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cpuSlotCount, scanRowCount = 2, 20_000_000
		startQuery := func(rowCount int64, cpuTime time.Duration, isRefresh bool) int64 {
			time.Sleep(time.Millisecond)
			rank := newQueryRank(cpuSlotCount, func() {})
			rank.setDueTime(ComputeDueTime(rowCount), isRefresh)
			rank.addCPUTime(cpuTime)
			return rank.value.Load()
		}
		scanPastItsTurn := startQuery(scanRowCount, cpuSlotCount*turnTime, false)
		earlierScan := startQuery(scanRowCount, time.Second, false)
		laterScan := startQuery(scanRowCount, maxShortCPUTime, false)
		smallScan := startQuery(scanRowCount/10, time.Second, false)
		refresh := startQuery(scanRowCount, cpuCredit/2, true)
		newQuery := startQuery(scanRowCount, 0, false)
		time.Sleep(scanRowCount * dueTimePerRow)
		muchLaterSmallScan := startQuery(scanRowCount/10, time.Second, false)
		require.IsIncreasing(t, []int64{newQuery, refresh, smallScan, earlierScan, laterScan, muchLaterSmallScan, scanPastItsTurn})
	})
}

func TestQueryWithManyRowGroupsIsLongFromItsStart(t *testing.T) {
	footer := &segment.Footer{RowGroups: []segment.RowGroup{{RowCount: 65_536}, {RowCount: 1_000_000}}}
	callCount := 0
	rank, dueTime := newQueryRank(1, func() { callCount++ }), ComputeDueTime(0)
	rank.setDueTime(dueTime, false)
	rank.expectRowGroups(footer, []int{0})
	require.Zero(t, rank.value.Load())
	require.Zero(t, callCount)
	rank.expectRowGroups(footer, []int{1})
	require.Equal(t, dueTime, rank.value.Load())
	rank.addCPUTime(time.Millisecond)
	require.Equal(t, 1, callCount)
}

func TestOnlyALongQueryThatIsNoRefreshUsesUpItsCreditEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestWorker()
		openQuery := func(tenantID string, isRefresh bool, cpuTime time.Duration) *Query {
			query := w.OpenQuery(newTenant(tenantID), "1", ClassClient)
			query.SetPriority(ComputeDueTime(0), isRefresh)
			query.rank.addCPUTime(cpuTime)
			// The pacer becomes active once it has seen several light tenants.
			time.Sleep(time.Second)
			require.NoError(t, query.NewThread().Run(t.Context(), func() error { return nil }))
			return query
		}
		short, refresh, scan := openQuery("short", false, 0), openQuery("refresh", true, cpuCredit), openQuery("scan", false, maxShortCPUTime)
		for _, query := range []*Query{short, refresh, scan} {
			require.NoError(t, query.cpuJob.Charge(t.Context(), 2*maxScanCredit))
			require.Equal(t, query != scan, query.cpuJob.HasCredit(), query.tenant.ID)
			query.Close()
		}
	})
}

func TestPrefetchHasAnAccountOfItsOwnAndIsSteady(t *testing.T) {
	w, owner := newTestWorker(), newTenant("a")
	prefetch, warmup := w.OpenQuery(owner, "1", ClassPrefetch), w.OpenQuery(owner, "2", ClassWarmup)
	defer prefetch.Close()
	defer warmup.Close()
	require.NoError(t, prefetch.chargeRead(t.Context(), 1<<30))
	require.NoError(t, warmup.chargeRead(t.Context(), 1<<30))
	require.False(t, warmup.cpuJob.HasCredit())
	require.True(t, prefetch.cpuJob.HasCredit())
}
