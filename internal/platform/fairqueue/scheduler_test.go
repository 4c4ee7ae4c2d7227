package fairqueue

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// simulation drives a one-slot scheduler without goroutines: every job waits again as soon as it has run.
type simulation struct {
	scheduler *Scheduler
	waiters   []*waiter
	costs     map[*Job]float64
	served    map[*Job]float64
}

func newSimulation() *simulation {
	return &simulation{scheduler: NewScheduler(1), costs: map[*Job]float64{}, served: map[*Job]float64{}}
}

func (s *simulation) addJob(tenant string, weight, cost float64) *Job {
	job := s.scheduler.NewJob(tenant, weight)
	s.costs[job] = cost
	s.waiters = append(s.waiters, s.scheduler.enqueueLocked(s.scheduler.queue.OpenFlow(0, tenant, weight), job))
	return job
}

func (s *simulation) runGrants(count int) {
	clear(s.served)
	for range count {
		s.scheduler.dispatchLocked()
		for index, w := range s.waiters {
			if len(w.granted) > 0 {
				slot := <-w.granted
				s.served[w.job] += s.costs[w.job]
				s.scheduler.releaseLocked(slot, s.costs[w.job])
				s.waiters[index] = s.scheduler.enqueueLocked(slot.flow, w.job)
			}
		}
	}
}

func TestSharesFollowWeightsWhateverTheCostsAndJobCounts(t *testing.T) {
	s := newSimulation()
	weightOne, weightThree := s.addJob("weight-1", 1, 10), s.addJob("weight-3", 3, 70)
	var noisy []*Job
	for range 50 {
		noisy = append(noisy, s.addJob("noisy", 1, 200))
	}
	s.runGrants(20000)
	noisyTotal := 0.0
	for _, job := range noisy {
		noisyTotal += s.served[job]
	}
	require.InEpsilon(t, 3, s.served[weightThree]/s.served[weightOne], 0.02)
	require.InEpsilon(t, 1, noisyTotal/s.served[weightOne], 0.02)
}

func TestIdlenessEarnsNoCredit(t *testing.T) {
	s := newSimulation()
	early := s.addJob("early", 1, 10)
	s.runGrants(1000)
	late := s.addJob("late", 1, 10)
	s.runGrants(100)
	require.InDelta(t, s.served[early], s.served[late], 20)
}

func TestLeastServedJobOfATenantRunsFirst(t *testing.T) {
	s := newSimulation()
	scan := s.addJob("tenant", 1, 10)
	s.runGrants(100)
	panel := s.addJob("tenant", 1, 10)
	s.runGrants(50)
	require.Zero(t, s.served[scan])
	require.InDelta(t, 500, s.served[panel], 0)
}

func TestCancelledWaiterLeavesNoSlotHeld(t *testing.T) {
	scheduler := NewScheduler(1)
	slot, err := scheduler.NewJob("a", 1).Acquire(t.Context())
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		_, err := scheduler.NewJob("b", 1).Acquire(ctx)
		result <- err
	}()
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	slot, err = slot.Yield(t.Context())
	require.NoError(t, err)
	slot.Release()
	require.Zero(t, scheduler.CountWaiters())
	require.Equal(t, 1, scheduler.freeCount)
}
