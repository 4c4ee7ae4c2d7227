package fairqueue

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyATenantWithBurstCreditAndNoWaitersOversubscribesTheSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const credit = 100 * time.Millisecond
		s := NewCPUScheduler(1, credit)
		s.isCostCPUTime = false // The tenants sleep instead of computing.
		acquire := func(tenant string) (Slot, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			return s.NewJob(tenant, 1).AcquireSlice(ctx)
		}
		busy, err := acquire("busy")
		require.NoError(t, err)
		time.Sleep(2 * credit)
		_, err = busy.Yield(t.Context())
		require.NoError(t, err)
		_, err = acquire("busy")
		require.ErrorIs(t, err, context.DeadlineExceeded)

		var burstSlot Slot
		for _, tenant := range []string{"a", "b", "c"} {
			burstSlot, err = acquire(tenant)
			require.NoError(t, err, tenant)
		}
		// A second slice needs a free slot, and while it waits, so does its tenant's other work.
		go func() { _, _ = burstSlot.Yield(t.Context()) }()
		synctest.Wait()
		require.Equal(t, 1, s.CountWaiters())
		_, err = acquire("c")
		require.ErrorIs(t, err, context.DeadlineExceeded)

		// Two slots and one oversubscribed slot are held.
		for index := range maxOversubscription - 1 {
			_, err = acquire(strconv.Itoa(index))
			require.NoError(t, err)
		}
		_, err = acquire("d")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
