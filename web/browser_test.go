package web_test

import (
	"context"
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/demo"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// TestBrowser runs every scenario in its own browser and tenant, against one cluster.
func TestBrowser(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	t.Run("healthy", func(t *testing.T) {
		for name, runScenario := range map[string]func(*testing.T, *devclustertest.Cluster){
			"sign-in": testSignIn, "search": testSearch, "errors": testErrors, "follow": testFollow, "hostile text": testHostileText,
			"trace": testTrace, "dashboard editing": testDashboardEditing, "demo and status": testDemoAndStatus,
			"panels": testPanels, "links": testLinks, "drafts": testDrafts, "concurrent edits": testConcurrentEdits, "misread input": testMisreadInput,
			"omitted data": testOmittedData, "span selection": testSpanSelection, "usage": testUsage, "read-only key": testReadOnlyKey,
			"investigation": testInvestigation, "sign-out": testSignOut, "interrupted saves": testInterruptedSaves,
			"variables and comparison": testVariablesAndComparison, "tables and saved searches": testTablesAndSavedSearches,
			"rules": testRules, "usage warnings": testUsageWarnings, "dashboard validation": testDashboardValidation, "alerts": testAlerts,
			"keys and deletions": testKeysAndDeletions, "service map": testServiceMap,
			"key change": testKeyChange, "dashboard range": testDashboardRange, "compared rows": testComparedRows, "variable values": testVariableValues,
			"followed count": testFollowedCount, "sidebar scope": testSidebarScope, "service requests": testServiceRequests,
			"administration": testAdministration, "click during refresh": testClickDuringRefresh, "silence erasure": testSilenceErasure,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				runScenario(t, cluster)
			})
		}
	})
	t.Run("no metastore quorum", func(t *testing.T) { testDashboardWithoutQuorum(t, cluster) })
}

func testSignIn(t *testing.T, cluster *devclustertest.Cluster) {
	p, key := startBrowser(t, cluster), cluster.CreateTenant("first", nil)
	p.loadRoute("search?q=kept")
	p.waitForCount(".sign-in", 1)
	p.typeKeys("wrong\r")
	p.waitForText(".notice", "invalid_key")
	p.typeKeys("\b\b\b\b\b" + key + "\r")
	p.waitForText(".empty", "No logs match")
	require.Equal(t, "kept", p.getQuery())

	// A link cannot replace the key of a signed-in user without a confirmation.
	p.loadRoute("usage?key=" + cluster.CreateTenant("second", nil))
	p.waitForText(".sign-in", "You are signed in to first")
	require.Equal(t, "#/usage", evaluateJS[string](p, "location.hash"))
	p.clickText("button", "Sign in")
	p.waitForText(".top-bar .tenant", "second")

	_, deletionErr := cluster.Admin.DeleteTenant(t.Context(), "second")
	require.NoError(t, deletionErr)
	p.waitForText(".sign-in", "no longer valid")
	require.NotContains(t, evaluateJS[string](p, "JSON.stringify(localStorage)"), tenant.SecretPrefix)
}

func testDemoAndStatus(t *testing.T, cluster *devclustertest.Cluster) {
	p := startBrowser(t, cluster)
	reader, writer := io.Pipe()
	ctx, cancel := context.WithCancel(t.Context())
	demoDone := make(chan struct{})
	go func() {
		defer close(demoDone)
		writer.CloseWithError(demo.Run(ctx, cluster.Admin, strings.TrimSuffix(p.baseURL, "/"), writer))
	}()
	defer func() { cancel(); <-demoDone }()
	output := make([]byte, 4096)
	length, err := reader.Read(output)
	require.NoError(t, err)
	p.loadURL(regexp.MustCompile(`http\S+key=\S+`).FindString(string(output[:length])))
	p.waitForText(".top-bar .tenant", "shop")

	p.typeKeys("3")
	p.clickText("td a", "Shop overview")
	p.waitForCount(".panel .stat-value", 4)
	p.waitForCount(".panel .chart:has(.bars, .line)", 3)
	p.waitForCount(".panel:has(.top-value, .event)", 3)
	require.Empty(t, p.getTexts(".notice"))
	p.saveScreenshot("demo-dashboard")

	followDemoIncident(p)

	p.typeKeys("2")
	p.clickText("td a", "")
	p.waitForText(".waterfall", "POST /checkout")
	p.waitForText(".trace-logs .event", "POST /checkout")

	p.typeKeys("4")
	p.waitForText(".toolbar", "Shard: partitions")
	p.waitForText("td", "ingest_events_per_second")

	p.typeKeys("5")
	p.waitForText(".sign-in", "Admin token")
	p.typeKeys(devclustertest.AdminToken + "\r")
	for _, node := range cluster.ListNodes("writer") {
		p.waitForText(".node.ok", node.Name)
		p.waitForText("td", node.Name)
	}
	p.waitForText("tr:has(.badge.warn[title*=rate_exceeded])", "noisy")
	require.NotContains(t, evaluateJS[string](p, "JSON.stringify(localStorage) + location.href"), devclustertest.AdminToken)
}
