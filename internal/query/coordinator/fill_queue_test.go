package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fillRecorder starts steps on a fillQueue, and records those that run.
type fillRecorder struct {
	t       *testing.T
	queue   fillQueue
	started chan startedStep
}

type startedStep struct {
	cost    float64
	release func()
}

func runWithFillQueue(t *testing.T, test func(*fillRecorder)) {
	synctest.Test(t, func(t *testing.T) { test(&fillRecorder{t: t, started: make(chan startedStep, 100)}) })
}

func (r *fillRecorder) submitSteps(ctx context.Context, account *fillAccount, count int, cost float64) {
	for range count {
		go func() {
			if release, err := r.queue.admit(ctx, 1, account, cost); err == nil {
				r.started <- startedStep{cost, release}
			}
		}()
		synctest.Wait()
	}
}

func (r *fillRecorder) takeStartedSteps() (steps []startedStep) {
	for synctest.Wait(); len(r.started) > 0; {
		steps = append(steps, <-r.started)
	}
	return steps
}

func TestFillQueueBoundsRunningStepsAndStartsTheCheapestNext(t *testing.T) {
	runWithFillQueue(t, func(r *fillRecorder) {
		for range 30 {
			r.submitSteps(r.t.Context(), &fillAccount{}, 1, 1e8)
		}
		running := r.takeStartedSteps()
		require.Len(r.t, running, 2*minFillSlots)
		cancelledCtx, cancel := context.WithCancel(r.t.Context())
		r.submitSteps(cancelledCtx, &fillAccount{}, 1, 1)
		r.submitSteps(r.t.Context(), &fillAccount{}, 1, 1e3)
		cancel()
		require.Empty(r.t, r.takeStartedSteps())
		running[0].release()
		next := r.takeStartedSteps()
		require.Len(r.t, next, 1)
		require.InDelta(r.t, 1e3, next[0].cost, 0)
	})
}

func TestFloodOfCheapFillsNeitherBlocksNorStarvesAnotherTenant(t *testing.T) {
	runWithFillQueue(t, func(r *fillRecorder) {
		r.submitSteps(r.t.Context(), &fillAccount{}, 50, 10)
		running := r.takeStartedSteps()
		require.Len(r.t, running, minFillSlots)
		var large fillAccount
		r.submitSteps(r.t.Context(), &large, 2, 100)
		require.Len(r.t, r.takeStartedSteps(), 1, "the first step of a tenant needs no ordinary slot")
		cheapCount := 0
		for ; running[len(running)-1].cost == 10; running = append(running[1:], r.takeStartedSteps()...) {
			running[0].release()
			cheapCount++
		}
		require.InDelta(r.t, 20, cheapCount, 2, "the tenants get equally many rows")
	})
}

func TestStalledFillsDelayOtherTenantsUntilTheirSlotsTimeOut(t *testing.T) {
	runWithFillQueue(t, func(r *fillRecorder) {
		for range 2*minFillSlots + 1 {
			r.submitSteps(r.t.Context(), &fillAccount{}, 1, 1)
		}
		require.Len(r.t, r.takeStartedSteps(), 2*minFillSlots)
		time.Sleep(fillSlotTimeout)
		require.Len(r.t, r.takeStartedSteps(), 1)
	})
}
