package promises

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestRefreshedPanelMatchesEvents repeats one statement over moving time ranges, between requests with late events and
// across a compaction, so that cached results of files inside, outside and on the bounds of a range are reused.
func TestRefreshedPanelMatchesEvents(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "refresh", nil)
	const sql = "SELECT epoch_ms(time_bucket(INTERVAL '1 minute', _time)), count(*), sum(value) FROM logs GROUP BY 1 ORDER BY 1"
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	origin := time.Date(2026, 1, 8, 0, 0, 0, 0, time.UTC)
	// Times are multiples of 5 s, so that events fall on the bounds of ranges and buckets.
	selectTime := func(latest time.Time) time.Time { return latest.Add(-time.Duration(random.IntN(60)) * 5 * time.Second) }
	var eventTimes []time.Time // The index is the event's value.
	for round := range 4 {
		latest := origin.Add(time.Duration(round) * 3 * time.Minute)
		var body strings.Builder
		for range 500 {
			eventTime := selectTime(latest)
			fmt.Fprintf(&body, `{"_time":%d,"value":%d}`, eventTime.Unix(), len(eventTimes))
			eventTimes = append(eventTimes, eventTime)
		}
		n.ingestLogs(t, body.String())
		if round == 1 {
			n.cluster.forceCompaction(t)
		}
		n.waitForRows(t, "logs", len(eventTimes))
		for range 30 {
			end := selectTime(latest.Add(2 * time.Minute))
			start := end.Add(-time.Duration(1+random.IntN(12)) * time.Minute)
			counts, sums := map[int64]int64{}, map[int64]int64{}
			for value, eventTime := range eventTimes {
				if bucket := eventTime.Truncate(time.Minute).UnixMilli(); !eventTime.Before(start) && eventTime.Before(end) {
					counts[bucket]++
					sums[bucket] += int64(value)
				}
			}
			expected := [][3]int64{}
			for _, bucket := range slices.Sorted(maps.Keys(counts)) {
				expected = append(expected, [3]int64{bucket, counts[bucket], sums[bucket]})
			}
			actual := n.runQueryRequest(t, object{"sql": sql, "start": start, "end": end}).Rows
			require.Equal(t, encodeJSON(expected), encodeJSON(actual), "round %d, from %s to %s", round, start, end)
		}
	}
}
