package web_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testSilenceErasure(t *testing.T, cluster *devclustertest.Cluster) {
	const deletedAddress = "ann@example.com"
	s := startSession(t, cluster, "silence-erasure")
	s.ingestEvents(tenant.Logs, fields{"_time": time.Now().Add(-2 * time.Minute), "email": deletedAddress})
	rule := fields{"title": "Users", "sql": "SELECT email, count(*) AS n FROM logs GROUP BY 1", "range": "30m", "every": "10s"}
	require.NoError(t, s.client.CallJSON(t.Context(), http.MethodPut, "/v1/alerts/users", rule, new(fields)))
	s.loadRoute("alerts/users")
	s.clickText("td button", "Silence")
	s.clickText("dialog button", "Save")
	s.waitForText("td", "alertname=users, email="+deletedAddress)

	key, err := cluster.Admin.CreateKey(t.Context(), "silence-erasure", tenant.ScopeQuery, tenant.ScopeAdmin)
	require.NoError(t, err)
	_, err = cluster.Admin.WithToken(key.Secret).DeleteEvents(t.Context(),
		api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Where: "email = '" + deletedAddress + "'"}})
	require.NoError(t, err)
	s.waitForText("td", "alertname=users, email=[erased]")
	s.waitUntil(`!` + pageStateExpression + `.includes(` + quoteJS(deletedAddress) + `)`)
}
