package web_test

import (
	"encoding/json"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// storeUncheckedDashboard writes to the metastore directly, as a gateway without validation did.
func (s *session) storeUncheckedDashboard(cluster *devclustertest.Cluster, dashboard api.Dashboard) {
	s.t.Helper()
	endpoints, err := devcluster.LoadEndpoints(cluster.Directory)
	require.NoError(s.t, err)
	credentials, err := rpc.NewCredentials(endpoints.Secret)
	require.NoError(s.t, err)
	store, err := metastore.NewClient(endpoints.Metastore, credentials.ClientTLSConfig(), slog.New(slog.DiscardHandler))
	require.NoError(s.t, err)
	defer store.Close()
	identity, err := s.client.GetIdentity(s.t.Context())
	require.NoError(s.t, err)
	owner, err := store.GetTenant(s.t.Context(), identity.ID)
	require.NoError(s.t, err)
	definition, err := json.Marshal(dashboard)
	require.NoError(s.t, err)
	require.NoError(s.t, store.PutDocument(s.t.Context(), metastore.DashboardKind, owner.Ref(), metastore.Document{ID: dashboard.ID, Definition: definition}, ""))
}

func testDashboardValidation(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "validation")
	requireRefusal := func(t *testing.T, expectedText string) {
		s.clickText("dialog button", "Save")
		s.waitUntil(`document.querySelector('dialog .primary:enabled') || !document.querySelector('dialog')`)
		notices := s.getTexts("dialog form > div > .notice")
		require.Len(t, notices, 1)
		require.Contains(t, notices[0], expectedText)
	}
	s.runCase("blank titles", func(t *testing.T) {
		s.loadRoute("dashboards")
		s.clickText("button", "New dashboard")
		s.typeKeys("  ")
		requireRefusal(t, "title is blank")
		s.openDashboard(0)
		s.clickText("button", "Add panel")
		s.typeKeys("  ")
		requireRefusal(t, "title is blank")
	})
	s.runCase("invalid SQL", func(t *testing.T) {
		s.openDashboard(0)
		s.clickText("button", "Add panel")
		s.typeKeys("a")
		for sql, expectedText := range map[string]string{"SELEKT 1": "SELEKT", "SELECT kount(a) FROM logs": "kount", "SELECT a FROM loggs": "loggs"} {
			evaluateJS[string](s.page, `document.querySelector('dialog textarea').value = `+quoteJS(sql))
			requireRefusal(t, expectedText)
		}
	})
	s.runCase("stored invalid values", func(*testing.T) {
		panels := []api.Panel{{Title: "a", SQL: "SELEKT 1"}, {Title: "b", Type: "piechart", SQL: "SELECT 42"}}
		s.storeUncheckedDashboard(cluster, api.Dashboard{ID: "old", Title: " ", Panels: panels})
		s.loadRoute("dashboards/old")
		s.waitForText(".panel td", "42")
		s.clickText("[title=Edit]", "")
		s.typeKeys("my ")
		s.clickText("dialog button", "Save")
		s.waitForText(".panels h2", "my a")
	})
}
