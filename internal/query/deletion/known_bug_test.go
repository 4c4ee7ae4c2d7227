package deletion

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// A rewrite repeats this scan with the same limit, so its deletion stays hidden.
func TestKnownBugConditionAboveTheMemoryLimitIsNeverEvaluated(t *testing.T) {
	e := NewEvaluator(32 << 20)
	e.large.grantBytes = 4 << 20
	condition := "repeat(message, 100000) LIKE '%7'" // 10 MB for each event.
	if knownbugs.IsControl() {
		condition = "repeat(message, 10) LIKE '%7'"
	}
	count, err := countMatches(t.Context(), e, fairqueue.NewScheduler(1).NewJob("a", 1).NewHeldSlot(), newTestScan(t, "a", nil, condition))
	hasBug := errors.Is(err, errMemoryExceeded)
	if !hasBug {
		require.NoError(t, err)
		require.Equal(t, testRowCount/10, count)
	}
	knownbugs.ReportResult(t, hasBug, "the scan found %d of %d events, with the error %v", count, testRowCount/10, err)
}
