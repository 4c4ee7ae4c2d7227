package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testPanels(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "panels")
	logs := make([]fields, 500)
	for index := range logs {
		logs[index] = fields{"user": fmt.Sprint("u", index), "status": 200}
		if index < 12 {
			logs[index]["status"] = 500
		}
	}
	s.ingestEvents(tenant.Logs, logs...)
	s.ingestEvents(tenant.Events, fields{"_time": time.Now().Add(-2 * time.Hour)}, fields{"_time": time.Now().Add(-time.Hour)})

	const errorsByStatus = "SELECT time_bucket($interval, _time), status, count(*) FROM logs WHERE status >= 500 GROUP BY 1, 2"
	requireErrorChart := func(t *testing.T) {
		s.waitForCount(".chart :is(.bars, .line):last-child", 1)
		require.Equal(t, []string{"500"}, s.getTexts(".legend > span"))
		require.Equal(t, []string{"0", "5", "10", "15"}, s.getTexts(".chart text[text-anchor=end]"))
	}
	s.runCase("numeric group key in a panel", func(t *testing.T) {
		s.openDashboard(0, api.Panel{Type: "bar", SQL: errorsByStatus})
		requireErrorChart(t)
	})
	s.runCase("numeric group key in a search", func(t *testing.T) {
		s.runSearch("SELECT time_bucket($interval, _time), status, count(*) FROM logs GROUP BY 1, 2")
		require.Equal(t, []string{"200", "500"}, s.getTexts(".legend > span"))
	})
	s.runCase("group key in the last column", func(t *testing.T) {
		const sql = "SELECT count(*), status FROM logs GROUP BY status ORDER BY 1"
		s.openDashboard(0, api.Panel{Type: "top", SQL: sql}, api.Panel{Type: "stat", SQL: sql})
		require.Equal(t, []string{"500", "12", "200", "488"}, s.getTexts(".top-value > span"))
		require.Equal(t, []string{"12", "First 1 of 2 rows"}, s.getTexts(".stat .panel-body > div"))
	})
	s.runCase("sparse buckets", func(t *testing.T) {
		for _, bucket := range []string{"date_trunc('minute', _time)", "time_bucket(INTERVAL '1 minute', _time)"} {
			s.openDashboard(0, api.Panel{Type: "bar", Width: 4, SQL: "SELECT " + bucket + ", count(*) FROM events GROUP BY 1"})
			s.waitForCount(".bars", 1)
			barWidth := evaluateJS[float64](s.page, `Number(document.querySelector('.bars').getAttribute('d').match(/h([\d.]+)/)[1])`)
			axisWidth := evaluateJS[float64](s.page, `document.querySelector('.grid').getBBox().width`)
			require.InDelta(t, axisWidth/180, barWidth, 1.5, "pixels of one minute in three hours")
		}
	})
	s.runCase("percentage below 100", func(t *testing.T) {
		s.openDashboard(0, api.Panel{Type: "stat", Unit: "%", SQL: "SELECT max(99.958) FROM logs"})
		require.Equal(t, []string{"99.96%"}, s.getTexts(".stat-value"))
	})
	s.runCase("long lists", func(t *testing.T) {
		s.openDashboard(0, api.Panel{Type: "top", SQL: `SELECT "user", count(*) FROM logs GROUP BY 1`}, api.Panel{SQL: "SELECT * FROM logs"})
		require.Equal(t, []string{"First 200 of 500 rows", "First 200 of 500 rows"}, s.getTexts(".truncation"))
	})
	s.runCase("part of a token", func(*testing.T) {
		s.runSearch("pod_default")
		s.waitForText(".notice.warn", "*pod_default*")
	})
	s.runCase("warnings of the server", func(*testing.T) {
		const sql = "SELECT count(*) FROM logs WHERE stauts = 500"
		s.runSearch(sql)
		s.waitForText(".notice.warn", "stauts")
		s.openDashboard(0, api.Panel{Type: "stat", SQL: sql})
		s.waitForText(".panel .notice.warn", "stauts")
	})
}
