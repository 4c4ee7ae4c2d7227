package fairqueue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureFirstSecond returns what a tenant computes in its first second on a saturated machine, beside a light tenant.
func measureFirstSecond(t *testing.T, creditFactor float64, chargePerSlice time.Duration) (usage time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 8)
		for _, tenant := range []string{"light", "other", "light"} {
			time.Sleep(idleInterval)
			_, err := m.compute(m.scheduler.NewJob(tenant, 1), testSlice)
			require.NoError(t, err)
		}
		job := m.scheduler.NewJob("busy", 1)
		job.SetCreditFactor(creditFactor)
		for end := time.Now().Add(time.Second); time.Now().Before(end); usage += testSlice {
			_, err := m.compute(job, testSlice)
			require.NoError(t, err)
			job.Charge(chargePerSlice)
		}
	})
	return usage
}

func TestCreditFactorAndChargesShortenTheUnpacedStart(t *testing.T) {
	const credit, pacedUsage = 100 * time.Millisecond, minSlotFraction * testSlotCount * float64(time.Second)
	require.InEpsilon(t, float64(credit)+pacedUsage, float64(measureFirstSecond(t, 1, 0)), 0.1)
	require.InEpsilon(t, float64(credit/10)+pacedUsage, float64(measureFirstSecond(t, 16, 0)), 0.1)
	require.InEpsilon(t, (float64(credit)+pacedUsage)/4, float64(measureFirstSecond(t, 1, 3*testSlice)), 0.1)
}
