package fairqueue

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJobOfTheLowestRankRunsFirst(t *testing.T) {
	s := newSimulation()
	first, second := s.addJob("tenant", 1, 10), s.addJob("tenant", 1, 10)
	first.rank, second.rank = new(atomic.Int64), new(atomic.Int64)
	second.rank.Store(1)
	s.runGrants(50)
	require.Equal(t, map[*Job]float64{first: 500}, s.served)
	first.rank.Store(2)
	s.runGrants(100)
	require.Equal(t, map[*Job]float64{second: 1000}, s.served)
}

func TestYieldedWorkPrecedesLongJobsButNotShortOnes(t *testing.T) {
	newWaiter := func(rank int64, hasYielded bool) *waiter {
		w := &waiter{job: NewScheduler(1).NewRankedJob("tenant", 1, new(atomic.Int64)), hasYielded: hasYielded}
		w.job.rank.Store(rank)
		return w
	}
	yielded := newWaiter(maxYieldedRank+2, true)
	require.True(t, yielded.precedesLocked(newWaiter(maxYieldedRank+1, false)))
	require.True(t, newWaiter(1, false).precedesLocked(yielded))
}
