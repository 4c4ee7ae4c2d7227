package web_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testDashboardEditing(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "editing")
	getDashboard := func() api.Dashboard {
		dashboards, err := s.client.ListDashboards(t.Context())
		require.NoError(t, err)
		require.Len(t, dashboards, 1)
		return dashboards[0]
	}
	s.ingestEvents(tenant.Logs, fields{"level": "error"})
	s.runSearch("level:error")
	s.clickText(".toolbar button", "Save")
	s.waitForCount("dialog .bars", 1)
	s.clickText("dialog button", "Save")
	s.waitForCount(".panels .bars", 1)

	s.clickText("button", "Add panel")
	s.waitForCount("dialog .line", 1)
	s.typeKeys("All logs\r")
	s.waitForCount(".panels .panel", 2)
	s.clickText(`[title="Move earlier"]`, "")
	s.waitForText(".panel:first-child h2", "All logs")
	dashboard := getDashboard()
	require.Equal(t, []string{"All logs", "level:error"}, []string{dashboard.Panels[0].Title, dashboard.Panels[1].Title})

	// An edit that is based on an old version must not overwrite another user's change.
	dashboard.Title = "Renamed elsewhere"
	require.NoError(t, s.client.PutDashboard(t.Context(), dashboard))
	s.clickText(`[title="Move later"]`, "")
	s.waitForText("h1", "Renamed elsewhere")
	slices.Reverse(dashboard.Panels)
	require.Equal(t, dashboard, getDashboard())

	s.runActions(chromedp.Reload())
	evaluateJS[bool](s.page, `Boolean(window.confirm = () => true)`)
	s.clickText(`[title=Delete]`, "")
	s.waitForCount(".panels .panel", 1)
	s.clickText("button", "Settings")
	s.clickText("dialog button", "Delete dashboard")
	s.waitForText(".empty", "No dashboards yet")
	s.clickText("button", "New dashboard")
	s.typeKeys("Überblick\r")
	s.waitForText(".empty", "This dashboard has no panels")
	require.Equal(t, "Überblick", getDashboard().Title)
}

func testDashboardWithoutQuorum(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "outage")
	require.NoError(t, s.client.PutDashboard(t.Context(), api.Dashboard{ID: "main", Title: "Main", RefreshSeconds: 1,
		Panels: []api.Panel{{Title: "Count", Type: "stat", SQL: "SELECT count(*) FROM logs"}}}))
	s.loadRoute("dashboards/main")
	s.waitForText(".stat-value", "0")
	s.ingestEvents(tenant.Logs, fields{"message": "before"})
	s.waitForText(".stat-value", "1")

	members := cluster.ListNodes("metastore")
	resumeMembers := func() {
		for _, member := range members {
			cluster.SignalNode(member.Name, syscall.SIGCONT)
		}
	}
	defer resumeMembers()
	requireStaleDashboard := func(p *page) {
		t.Helper()
		p.waitForText(".notice.warn", "The metadata store is unavailable")
		p.waitForText(".panel:has(.stale) .stat-value", "1")
	}
	cluster.SignalNode(members[0].Name, syscall.SIGSTOP)
	cluster.SignalNode(members[1].Name, syscall.SIGSTOP)
	requireStaleDashboard(s.page)
	_, err := s.client.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: []byte(`{"message": "during"}`)})
	require.NoError(t, err)

	// A browser that has never seen the dashboard signs in, and gets it from the remaining member.
	newcomer := startBrowser(t, cluster)
	newcomer.loadRoute("dashboards/main?key=" + s.key)
	requireStaleDashboard(newcomer)
	newcomer.runSearch("before")
	newcomer.waitForText(".results:has(.stale) .total", "1 event")

	// With no member left, the browser's own copy of the definition is used.
	cluster.SignalNode(members[2].Name, syscall.SIGSTOP)
	s.loadRoute("dashboards/main")
	requireStaleDashboard(s.page)

	resumeMembers()
	s.waitForText("main:not(:has(.stale)) .stat-value", "2")
}

func testConcurrentEdits(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "concurrent")
	// editDuringChange renames the first panel while another user renames the one at changedIndex.
	editDuringChange := func(t *testing.T, changedIndex int) {
		dashboard := s.openDashboard(0, api.Panel{Title: "a", SQL: "SELECT count(*) FROM logs"}, api.Panel{Title: "b", SQL: "SELECT count(*) FROM spans"})
		s.clickText("[title=Edit]", "")
		s.typeKeys("my ")
		dashboard.Panels[changedIndex].Title = "theirs"
		require.NoError(t, s.client.PutDashboard(t.Context(), dashboard))
		s.clickText("dialog button", "Save")
	}
	s.runCase("edits of different panels", func(t *testing.T) {
		editDuringChange(t, 1)
		s.waitForText(".panels h2", "my a")
		require.Equal(t, []string{"my a", "theirs"}, s.getTexts(".panels h2"))
	})
	s.runCase("edits of one panel", func(t *testing.T) {
		editDuringChange(t, 0)
		s.waitForText("dialog .notice", "elsewhere")
		s.clickText("dialog button", "Save")
		s.waitForText(".panels h2", "my a")
		require.Equal(t, []string{"theirs", "b", "my a"}, s.getTexts(".panels h2"))
	})
	s.runCase("deletion of a changed panel", func(t *testing.T) {
		dashboard := s.openDashboard(0, api.Panel{Title: "a", SQL: "SELECT count(*) FROM logs"})
		dashboard.Panels[0].Title = "theirs"
		require.NoError(t, s.client.PutDashboard(t.Context(), dashboard))
		evaluateJS[bool](s.page, `Boolean(window.confirm = () => true)`)
		s.clickText("[title=Delete]", "")
		s.waitForText(".toast", "elsewhere")
		stored, err := s.client.GetDashboard(t.Context(), dashboard.ID)
		require.NoError(t, err)
		require.Equal(t, dashboard.Panels, stored.Panels)
	})
}

func testReadOnlyKey(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "read-only")
	s.openDashboard(0, api.Panel{Type: "stat", SQL: "SELECT count(*) FROM logs"})
	key, err := cluster.Admin.CreateKey(t.Context(), "read-only", "read")
	require.NoError(t, err)
	s.clickText("button", "Sign out")
	s.typeKeys(key.Secret + "\r")
	s.clickText("td a", "Main")
	s.waitForText(".stat-value", "0")
	require.Equal(t, []string{"↗"}, s.getTexts(".panel .hover-actions button"))
	require.Equal(t, []string{"Link"}, s.getTexts(".toolbar > .button-group:last-child button"))
	s.loadRoute("dashboards")
	s.waitForText("td a", "Main")
	require.Empty(t, s.getTexts(".toolbar button"))
	s.runSearch("timeout")
	require.NotContains(t, s.getTexts(".toolbar button"), "Save")

	ingestKey, err := cluster.Admin.CreateKey(t.Context(), "read-only", "ingest")
	require.NoError(t, err)
	s.clickText("button", "Sign out")
	s.typeKeys(ingestKey.Secret + "\r")
	s.waitForText(".sign-in .notice", "can only send events")
	require.NotContains(t, evaluateJS[string](s.page, "JSON.stringify(localStorage)"), ingestKey.Secret)

	s.loadRoute("dashboards?key=" + s.key)
	s.waitForText(".toolbar button", "New dashboard")
}
