package timeslice

import "testing"

// SetFirstStepRowCount lets small tables need fills of several steps. REQUIRES: t is not parallel.
func SetFirstStepRowCount(t *testing.T, rowCount int64) {
	previous := firstStepRowCount
	firstStepRowCount = rowCount
	t.Cleanup(func() { firstStepRowCount = previous })
}
