package fairqueue

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newPacedMachine returns a saturated machine on which light tenants are active.
func newPacedMachine(t *testing.T) *machine {
	m := newMachine(t, 8, 8)
	for _, tenant := range []string{"light", "other", "light"} {
		time.Sleep(idleInterval)
		_, err := m.compute(m.scheduler.NewJob(tenant, 1), testSlice)
		require.NoError(t, err)
	}
	return m
}

// measureFirstSecond returns what a tenant computes in its first second on a paced machine.
func measureFirstSecond(t *testing.T, creditFactor float64, chargePerSlice time.Duration) (usage time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		m := newPacedMachine(t)
		job := m.scheduler.NewJob("busy", 1)
		job.SetCreditFactor(creditFactor)
		for end := time.Now().Add(time.Second); time.Now().Before(end); usage += testSlice {
			_, err := m.compute(job, testSlice)
			require.NoError(t, err)
			require.NoError(t, job.Charge(t.Context(), chargePerSlice))
		}
	})
	return usage
}

func TestCreditFactorAndChargesShortenTheUnpacedStart(t *testing.T) {
	const credit, pacedUsage = 100 * time.Millisecond, minSlotFraction * testSlotCount * float64(time.Second)
	// The half of the credit for which the tenant is light raises the minimum rate.
	require.InEpsilon(t, float64(credit)*(1+minUsageRatio/2)+pacedUsage, float64(measureFirstSecond(t, 1, 0)), 0.1)
	require.InEpsilon(t, float64(credit/10)+pacedUsage, float64(measureFirstSecond(t, 16, 0)), 0.1)
	require.InEpsilon(t, (float64(credit)+pacedUsage)/4, float64(measureFirstSecond(t, 1, 3*testSlice)), 0.1)
}

func TestConcurrentChargesArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chargeCount, credit = 200, 100 * time.Millisecond
		job, start := newPacedMachine(t).scheduler.NewJob("busy", 1), time.Now()
		var group sync.WaitGroup
		for range chargeCount {
			group.Go(func() { assert.NoError(t, job.Charge(t.Context(), testSlice)) })
		}
		group.Wait()
		require.InEpsilon(t, float64(chargeCount*testSlice-credit)/(minSlotFraction*testSlotCount), float64(time.Since(start)), 0.2)
	})
}

func TestTenantHasCreditUntilItIsCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newPacedMachine(t)
		job := m.scheduler.NewJob("busy", 1)
		require.True(t, job.HasCredit())
		require.NoError(t, job.Charge(t.Context(), time.Second))
		require.False(t, job.HasCredit())
		require.True(t, m.scheduler.NewJob("light", 1).HasCredit())
	})
}

func TestOccasionalJobsEarnNoUsualShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 8)
		steady, occasional := m.scheduler.NewJob("steady", 1), m.scheduler.NewJob("occasional", 1)
		occasional.SetOccasional(true)
		for range 20 {
			for _, job := range []*Job{steady, occasional} {
				_, err := m.compute(job, testSlice)
				require.NoError(t, err)
			}
		}
		require.Positive(t, m.scheduler.flows["steady"].history.usage.value)
		require.Zero(t, m.scheduler.flows["occasional"].history.usage.value)
	})
}
