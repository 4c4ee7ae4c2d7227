package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeferralEndsOnASaturatedMachine(t *testing.T) {
	var policy deferralPolicy
	for index, step := range []struct {
		spareFraction float64
		isDeferred    bool
	}{
		{0.5, false}, {0.5, true},
		{0, true}, {0.12, true}, {0, true}, // Single saturated intervals change nothing.
		{0, false},
		{0.12, false}, {0.12, false}, {0.5, false}, {0, false},
		{0.2, false}, {0.2, true},
	} {
		require.Equal(t, step.isDeferred, policy.observeSpare(step.spareFraction), "step %d", index)
	}
}
