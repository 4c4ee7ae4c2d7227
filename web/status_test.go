package web_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

var countPanel = api.Panel{Title: "Count", Type: "stat", SQL: "SELECT count(*) FROM logs"}

// pauseNodes returns a function that resumes the nodes. It also runs when the test ends.
func pauseNodes(t *testing.T, cluster *devclustertest.Cluster, names ...string) (resumeNodes func()) {
	signalNodes := func(signal syscall.Signal) {
		for _, name := range names {
			cluster.SignalNode(name, signal)
		}
	}
	signalNodes(syscall.SIGSTOP)
	resumeNodes = func() { signalNodes(syscall.SIGCONT) }
	t.Cleanup(resumeNodes)
	return resumeNodes
}

// startOperatorSession is startSession, but also signs in to the cluster page.
func startOperatorSession(t *testing.T, cluster *devclustertest.Cluster) *session {
	s := startSession(t, cluster, "operator")
	s.typeKeys("5" + devclustertest.AdminToken + "\r")
	s.waitForText(".node.ok", "gateway-0")
	return s
}

// requireNoticeOnResultPages visits every page that shows the result of a query.
func (s *session) requireNoticeOnResultPages(text string) {
	s.t.Helper()
	s.openDashboard(1, countPanel)
	s.waitForText(".notice.warn", text)
	s.waitForCount(".panel .badge.lag", 1)
	for _, route := range []string{"search", "search?q=" + url.QueryEscape(countPanel.SQL), "traces", "traces/absent", "search?follow=1"} {
		s.loadRoute(route)
		s.waitForText(".notice.warn", text)
	}
	s.waitForText(".status-line .badge", "delayed")
}

func testUsage(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "usage")
	s.runCase("idle tenant", func(*testing.T) {
		s.ingestEvents(tenant.Logs, fields{"message": "only"})
		s.loadRoute("usage")
		s.waitUntil(formatSelection(".tile .stat-value") + `.map(e => e.textContent).join() === '0/s,0 B/s,1,0'`)
	})
	s.runCase("billable usage", func(t *testing.T) {
		require.NoError(t, cluster.Admin.Compact(t.Context()))
		s.clickText("button", "Load usage")
		s.waitForText(".usage-history td", "logs")
		require.Equal(t, []string{"logs", "1"}, s.getTexts(".usage-history td")[:2])
		s.saveScreenshot("usage")
	})
	s.runCase("raised quota", func(t *testing.T) {
		setQuota := func(eventCount int) {
			_, err := cluster.Admin.PutTenant(t.Context(), "usage", fields{"ingest_events_per_second": eventCount, "ingest_burst_events": eventCount})
			require.NoError(t, err)
		}
		setQuota(1)
		sender := client.New(client.Config{URLs: cluster.GetGatewayURLs(), Token: s.key, MaxAttempts: 1})
		require.Eventually(t, func() bool {
			_, err := sender.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: []byte(strings.Repeat(`{"a":1}`, 100))})
			return client.GetStatus(err) == http.StatusTooManyRequests
		}, waitTimeout, pollInterval)
		s.waitForCount(".tile.warn", 1)
		throttledText := s.getTexts(".tile.warn")[0]
		setQuota(100_000)
		s.waitForCount(".tile.warn", 0)
		require.Regexp(t, `throttled now: \w+_rate_exceeded`, throttledText)
	})
}

func TestGatewayOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	s := startOperatorSession(t, cluster)
	s.runCase("cluster page of a paused gateway", func(t *testing.T) {
		resumeNodes := pauseNodes(t, cluster, "gateway-0")
		s.waitForText(".outdated .notice.error", "the gateway did not answer within 8 s. The current state is unknown")
		require.Equal(t, "grayscale(1)", evaluateJS[string](s.page, `getComputedStyle(document.querySelector('.tiles')).filter`))
		s.saveScreenshot("paused-gateway")
		resumeNodes()
		s.waitForCount(".outdated", 0)
	})
	s.runCase("dashboard of a paused gateway", func(t *testing.T) {
		s.openDashboard(1, countPanel)
		resumeNodes := pauseNodes(t, cluster, "gateway-0")
		s.waitForText(".notice", "the gateway has not answered")
		resumeNodes()
		s.waitForCount(".stale", 0)
	})
	s.runCase("dashboard of an unreachable gateway", func(t *testing.T) {
		s.openDashboard(1, countPanel)
		cluster.Stop(syscall.SIGKILL)
		s.waitForCount(`.panel .stale[title^="the gateway did not answer"]`, 1)
		refreshedAt := s.getTexts(".toolbar .grow")
		// A refresh makes three attempts, so at least one more has failed after four.
		evaluateJS[bool](s.page, `{ const original = fetch; window.fetchCount = 0; window.fetch = (...values) => (fetchCount++, original(...values)); true }`)
		s.waitUntil("fetchCount >= 4")
		require.Equal(t, refreshedAt, s.getTexts(".toolbar .grow"))
		s.waitForText(".notice", "earlier result: the gateway did not answer")
		s.saveScreenshot("unreachable-gateway")

		s.typeKeys("r")
		s.waitForText(".panel .notice", "gateway_unreachable")
		s.waitForText(".notice.warn", "may miss recent changes: the gateway did not answer")
		require.NotRegexp(t, "metadata|Refreshed", s.getTexts("main")[0])
	})
}

func TestQueueOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	s := startOperatorSession(t, cluster)
	var writers []string
	for _, writer := range cluster.ListNodes("writer") {
		writers = append(writers, writer.Name)
	}
	resumeWriters := pauseNodes(t, cluster, writers...) // Only a tenant with a record in the queue lags.
	_, err := s.client.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: []byte(`{"message": "uncommitted"}`)})
	require.NoError(t, err)
	resumeNodes := pauseNodes(t, cluster, "queue-0", "queue-1")
	resumeWriters()
	s.runCase("cluster page without a queue majority", func(*testing.T) {
		s.waitForText(".tile.error", "Lagunknown")
		s.waitForText(".problems .badge.error", "partition_unavailable")
	})
	s.runCase("live node that is not ready", func(*testing.T) {
		s.waitForText(".node.error", "gateway-0 not ready")
		s.waitForText(".problems li", "node_unready")
		s.waitForText(".tile.error", "Ready nodes")
	})
	s.runCase("results without a queue majority", func(*testing.T) {
		s.requireNoticeOnResultPages("may be missing")
		s.saveScreenshot("lagging-results")
		resumeNodes()
		s.waitForText(".results:not(:has(.notice)) .badge.ok", "live")
	})
	s.runCase("healthy cluster page", func(*testing.T) {
		s.typeKeys("5")
		s.waitForText(".tile.ok", "Problems0")
	})
}

func TestObjectStoreOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	s := startOperatorSession(t, cluster)
	// A new tenant's document key reaches the catalogs' memory within seconds. A save waits for that, so the outage cannot precede it.
	require.NoError(t, s.client.PutDashboard(t.Context(), api.Dashboard{ID: "earlier", Title: "Earlier", Range: "3h", Panels: []api.Panel{countPanel}}))
	pauseNodes(t, cluster, "object-store-0")
	_, err := s.client.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: []byte(`{"message": "uncommitted"}`)})
	require.NoError(t, err)
	s.runCase("cluster page without the object store", func(*testing.T) {
		s.waitForText(".problems li", "object")
		s.waitForText(".tile.error", "Problems")
	})
	s.runCase("cluster page with growing lag", func(*testing.T) {
		s.waitUntil(formatSelection(".tile.warn") + `.some(e => /^Lag[\d.]+ (s|min)/.test(e.textContent))`)
		s.waitUntil(formatSelection("td .badge.warn") + `.some(e => /^[\d.]+ (s|min)$/.test(e.textContent))`)
	})
	s.runCase("results with growing lag", func(*testing.T) { s.requireNoticeOnResultPages("Ingest is behind") })
}

func TestDemoRestartAddsNoHistory(t *testing.T) {
	t.Parallel()
	route := fmt.Sprintf("search?from=%s&to=%s", time.Now().Add(-time.Hour).UTC().Format(time.RFC3339), time.Now().Add(-time.Minute).UTC().Format(time.RFC3339))
	cluster := startCluster(t, "--demo")
	// countHistory waits for live traffic, which follows the history, and returns the count that each tenant's page shows.
	countHistory := func() (totals []string) {
		startedAt := time.Now()
		for _, tenantID := range []string{"shop", "analytics"} {
			s := startSession(t, cluster, tenantID)
			require.Eventually(t, func() bool {
				result, err := s.client.Query(t.Context(), api.QueryRequest{SQL: "SELECT 1 FROM logs LIMIT 1", TimeRange: api.TimeRange{Start: &startedAt}})
				return err == nil && len(result.Rows) > 0
			}, waitTimeout, 4*pollInterval)
			_, err := s.client.Query(t.Context(), api.QueryRequest{SQL: countPanel.SQL, ReadOptions: api.ReadOptions{WaitForIngest: true}})
			require.NoError(t, err)
			s.loadRoute(route)
			s.waitUntil(`/^[1-9](?!.*so far)/.test(document.querySelector('.total')?.textContent)`)
			totals = append(totals, s.getTexts(".total")...)
		}
		return totals
	}
	expected := countHistory()
	cluster.Stop(syscall.SIGTERM)
	cluster.Restart()
	require.Equal(t, expected, countHistory())
}
