package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

var historyEnd = time.Date(2027, time.January, 10, 8, 7, 0, 0, time.UTC)

func TestHistoryFillsEachWindowAtItsTenantsRate(t *testing.T) {
	large, small := &Tenant{ID: "large"}, &Tenant{ID: "small"}
	windows, rates := map[*Tenant]time.Duration{large: 7 * day, small: time.Hour}, map[*Tenant]float64{large: 5000, small: 130}
	files := planHistory(windows, rates, historyEnd, 50_000_000)

	for owner, window := range windows {
		periodEnd := historyEnd.UnixNano()
		for _, link := range owner.history[tenant.Logs] {
			require.Equal(t, periodEnd, link.file.start+int64(link.file.length), "the periods of %s have a gap", owner.ID)
			assert.InEpsilon(t, rates[owner], float64(link.count)*link.file.rate, 0.34)
			periodEnd = link.file.start
		}
		assert.LessOrEqual(t, periodEnd, historyEnd.Add(-window).UnixNano())
	}
	generatedCount := 0
	for _, file := range files {
		generatedCount += file.getEventCount()
	}
	assert.Less(t, generatedCount, 4*50_000_000)
}

func TestBoundsOfAHistoryFileDifferByAtMostTwoBatches(t *testing.T) {
	file := &historyFile{historyFileKey: historyFileKey{tenant.Logs, 1024, historyEnd.UnixNano(), time.Minute}}
	_, info, err := file.generate(t.Context(), 1)
	require.NoError(t, err)
	require.EqualValues(t, file.getEventCount(), info.RowCount)
	assert.GreaterOrEqual(t, info.MinTime, file.start)
	assert.Less(t, info.MaxTime, historyEnd.Add(time.Minute).UnixNano())

	middle := historyEnd.Add(30 * time.Second).UnixNano()
	lower, upper := file.getBounds(eventCount, middle, middle)
	assert.Less(t, lower, info.RowCount/2)
	assert.Greater(t, upper, info.RowCount/2)
	assert.LessOrEqual(t, upper-lower, int64(2*eventsPerHistoryBatch))
}
