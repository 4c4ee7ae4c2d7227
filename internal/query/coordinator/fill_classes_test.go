package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSmallStepDoesNotWaitForLargeOnesOfItsTenant(t *testing.T) {
	runWithFillQueue(t, func(r *fillRecorder) {
		const largeRowCount, smallRowCount = 1e9, 1e6
		var accounts fillAccounts
		r.submitSteps(r.t.Context(), accounts.selectAccount(largeRowCount), 2*minFillSlots, largeRowCount)
		time.Sleep(time.Minute)
		require.Len(r.t, r.takeStartedSteps(), minFillSlots)
		r.submitSteps(r.t.Context(), accounts.selectAccount(smallRowCount), 1, smallRowCount)
		require.Len(r.t, r.takeStartedSteps(), 1)
	})
}
