package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
)

func TestDashboardValidationSparesStoredValues(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	store := metastoretest.Connect(t, c.metastore)
	owner, err := store.GetTenant(t.Context(), "acme")
	require.NoError(t, err)
	const storedPanel = `{"title":"a","sql":"SELEKT 1","type":"piechart"}`
	require.NoError(t, store.PutDocument(t.Context(), metastore.DashboardKind, owner.Ref(), metastore.Document{ID: "old", Definition: []byte(`{"id":"old","title":" ","panels":[` + storedPanel + `]}`)}, ""))

	const validPanel = `{"sql":"SELECT time_bucket($interval, _time), count(*) FROM logs WHERE _time > now() - $interval GROUP BY 1;"}`
	for _, test := range []struct{ id, body, expectedError string }{
		{"new", `{"title":" \t\u00a0"}`, "title is blank"},
		{"new", `{"title":"a","panels":[{"sql":"SELECT 1","type":"piechart"}]}`, "panels[0].type"},
		{"new", `{"title":"a","panels":[` + validPanel + `,{"sql":"SELEKT 1"}]}`, "panels[1].sql"},
		{"new", `{"title":"a","panels":[{"sql":" "}]}`, "panels[0].sql"},
		{"new", `{"title":"a","panels":[` + validPanel + `]}`, ""},
		{"old", `{"title":" ","panels":[` + storedPanel + `,{"sql":"SELEKT 2"}]}`, "panels[1].sql"},
		{"old", `{"title":" ","panels":[{"sql":"SELEKT 1","type":"donut"}]}`, "panels[0].type"},
		{"old", `{"title":" ","panels":[` + validPanel + `,` + storedPanel + `]}`, ""},
	} {
		response := c.gateways[0].send(t, http.MethodPut, "/v1/dashboards/"+test.id, key, []byte(test.body))
		if test.expectedError == "" {
			assert.Equal(t, http.StatusOK, response.status, response.body)
		} else {
			assert.Equal(t, http.StatusBadRequest, response.status, test.body)
			assert.Contains(t, response.body, test.expectedError)
		}
	}
}
