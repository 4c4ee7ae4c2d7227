package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testSearchConveniences(t *testing.T, cluster *devclustertest.Cluster) {
	s, start := startSession(t, cluster, "conveniences"), time.Now().Add(-5*time.Minute)
	var events []fields
	for index := range 500 {
		events = append(events, fields{"time": start.Add(time.Duration(index) * time.Millisecond), "message": fmt.Sprint("line ", index, "."), "trace_id": "t", "shard": index % 3})
	}
	s.ingestEvents(tenant.Logs, events...)

	s.runCase("back from a trace", func(*testing.T) {
		s.runSearch("line")
		s.clickText("button.more", "")
		s.clickText(".event summary", "line 150.")
		s.waitForCount(".details", 1)
		evaluateJS[bool](s.page, `document.querySelector('.event[open]').scrollIntoView({block: 'center'}), true`)
		s.ingestEvents(tenant.Logs, fields{"time": start.Add(time.Second), "message": "line that arrives later"})
		s.clickText(".details a", "Open trace")
		s.waitForCount(".trace-logs", 1)
		evaluateJS[bool](s.page, `history.back(), true`)
		s.waitForText(".event[open] summary", "line 150.")
		s.waitUntil(`(top => top > 0 && top < innerHeight)(document.querySelector('.event[open]').getBoundingClientRect().top)`)
		s.typeKeys("r")
		s.waitForText(".total", "501 events")
	})
	s.runCase("repeated filter", func(t *testing.T) {
		s.runSearch("line shard:=1")
		s.clickText(".event summary", "line")
		s.clickText(".detail:has([title=shard]) [title^=Filter]", "")
		s.waitForCount(".results[aria-busy=false]", 1)
		require.Equal(t, "line shard:=1", s.getQuery())
	})
	s.runCase("groups without a time", func(t *testing.T) {
		s.runSearch("SELECT shard, 1 / 3 FROM logs WHERE shard < 2 GROUP BY 1")
		require.Equal(t, []string{"0", "0.333333", "1", "0.333333"}, s.getTexts(".result td"))
		s.waitForText(".status-line", "For a chart")
	})
	s.runCase("relative and clock times", func(*testing.T) {
		for typed, expected := range map[string]string{"now-20m": "Last 20m", "0:00": "00:00:00 → now"} {
			s.runSearch("")
			s.typeKeys("t")
			s.waitForCount("dialog", 1)
			s.typeKeys(typed + "\r")
			s.waitForText(".time-range", expected)
		}
	})
}
