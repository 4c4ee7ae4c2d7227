package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testLinks(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "links")
	s.ingestEvents(tenant.Logs, fields{"message": "shown"})
	requireSameResult := func(t *testing.T, selector string) {
		expected := s.getTexts(selector)
		s.ingestEvents(tenant.Logs, fields{"message": "after " + t.Name()})
		s.loadURL(s.copyLink())
		s.waitForCount(selector, 1)
		require.Equal(t, expected, s.getTexts(selector))
	}
	s.runCase("link to a search", func(t *testing.T) {
		s.runSearch("")
		requireSameResult(t, ".results[aria-busy=false] .total")
	})
	s.runCase("link to a dashboard", func(t *testing.T) {
		s.openDashboard(0, api.Panel{Type: "stat", SQL: "SELECT count(*) FROM logs"})
		requireSameResult(t, ".stat-value")
	})
}

func testDrafts(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "drafts")
	s.ingestEvents(tenant.Logs, fields{"message": "typed", "level": "error"})
	for _, route := range []string{"search", "traces"} {
		s.runCase("change of the range in "+route, func(t *testing.T) {
			s.loadRoute(route)
			s.waitForCount(".query-box", 1)
			s.typeKeys("/typed")
			s.clickText(".time-range", "")
			s.clickText(".presets button", "3h")
			s.waitForText(".time-range", "Last 3h")
			require.Equal(t, "typed", s.getQuery())
		})
	}
	s.runCase("click on a value", func(t *testing.T) {
		s.runSearch("")
		s.typeKeys("/typed")
		s.clickText(".top-value button", "error")
		require.Equal(t, "typed level:=error", s.getQuery())
	})
	for name, returnToSearch := range map[string]func(){
		"return by the navigation bar": func() { s.clickText("nav a", "Search") },
		"return by the back button":    func() { evaluateJS[bool](s.page, `history.back(), true`) },
	} {
		s.runCase(name, func(t *testing.T) {
			s.loadRoute("search?q=typed&from=3h")
			s.waitForText(".total", "1 event")
			s.typeKeys("/" + kb.End + " draft")
			s.clickText("nav a", "Traces")
			require.Equal(t, []string{"Last 3h"}, s.getTexts(".time-range"))
			returnToSearch()
			s.waitForText(".total", "1 event")
			require.Equal(t, "typed draft", s.getQuery())
			require.Equal(t, []string{"Last 3h"}, s.getTexts(".time-range"))
		})
	}
}

func testMisreadInput(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "misread")
	s.ingestEvents(tenant.Logs, fields{"level": "error"})
	s.runCase("misspelled FROM", func(t *testing.T) {
		s.runSearch("select level, service form logs")
		require.Equal(t, []string{"invalid_sql"}, s.getTexts(".notice.error .badge"))
	})
	s.runCase("misspelled SELECT", func(*testing.T) {
		s.runSearch("selct level from logs")
		s.waitForText(".notice", "ran as a text search")
	})
	s.runCase("compound statements", func(t *testing.T) {
		for _, sql := range []string{
			"with a as (select level from logs) select level from a",
			"(select level from logs) union all (select level from spans)",
		} {
			s.runSearch(sql)
			require.Equal(t, []string{"SQL"}, s.getTexts(".query-box .mode"))
			require.Equal(t, []string{"error"}, s.getTexts(".result td"))
			s.clickText(".top-value [title^=Exclude]", "")
			s.waitForText(".empty", "No rows")
		}
	})
	s.runCase("time condition under the picker", func(*testing.T) {
		s.runSearch("SELECT count(*) FROM logs WHERE _time > now() - INTERVAL 1 HOUR")
		s.waitForText(".notice.warn", "The time picker limits this result")
	})
	s.runCase("nonexistent date", func(*testing.T) {
		s.runSearch("")
		s.typeKeys("t2027-02-30\t2027-04-01\r")
		s.waitForText("dialog .notice", `time "2027-02-30" is invalid`)
	})
}

func testOmittedData(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "omitted")
	s.ingestEvents(tenant.Logs, fields{"message": "first", "a": 1, "b": 2})
	s.runCase("export of equal column names", func(t *testing.T) {
		s.runSearch("SELECT a AS n, b AS n, 3 AS n_1 FROM logs")
		require.JSONEq(t, `{"n":1,"n_2":2,"n_1":3}`, s.exportFile("NDJSON"))
	})
	s.runCase("burst while a row is open", func(*testing.T) {
		s.loadRoute("search?follow=1")
		s.clickText(".event summary", "first")
		s.waitForText(".status-line .badge", "paused")
		events := make([]fields, 1500)
		for index := range events {
			events[index] = fields{"message": fmt.Sprint("event ", index)}
		}
		s.ingestEvents(tenant.Logs, events...)
		s.waitForText(".notice", "has dropped 500 ")
		s.clickText(".event summary", "first")
		s.waitForCount(".event", 1000)
		s.waitForText(".notice", "has dropped 501 ")
	})
}
