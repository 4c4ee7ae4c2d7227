package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testKeysAndDeletions(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "settings")
	s.ingestEvents(tenant.Logs, fields{"message": "first", "email": "ann"}, fields{"message": "second", "email": "bob"})
	s.loadRoute("keys")
	s.waitForText(".notice", "missing_scope")
	key, err := cluster.Admin.CreateKey(t.Context(), "settings", tenant.ScopeQuery, tenant.ScopeAdmin)
	require.NoError(t, err)
	s.loadRoute("keys?key=" + key.Secret)
	s.clickText("button", "Sign in")

	s.clickText(".toolbar button", "New key")
	s.clickText("dialog label", "read: run queries")
	s.setInput("dialog input", "reader")
	s.saveScreenshot("key-editor")
	s.clickText("dialog button", "Save")
	s.waitUntil(`document.querySelector('dialog input[readonly]')?.value.startsWith('` + tenant.SecretPrefix + `')`)
	s.loadRoute("keys")
	s.waitForText("tbody", "reader")
	evaluateJS[bool](s.page, `[...document.querySelectorAll('tr')].find(row => row.textContent.includes('reader')).querySelector('button').click(); true`)
	s.clickText("dialog button", "Revoke")
	s.waitForCount("tbody tr", 2)

	s.loadRoute("deletions")
	s.waitForCount(`input[aria-label="SQL condition"]`, 1)
	s.setInput(`input[aria-label="SQL condition"]`, "email = 'ann'")
	s.clickText("button", "Count matching events")
	s.waitForText("dialog", "1 event")
	s.setInput("dialog input", "yes")
	s.clickText("dialog button", "Delete")
	s.waitForText("dialog .notice", "nothing was deleted")
	s.setInput("dialog input", "settings")
	s.clickText("dialog button", "Delete")
	s.waitForText("tbody", "hidden, waiting for")
	s.saveScreenshot("deletions")
	require.NotContains(t, evaluateJS[string](s.page, "location.href + JSON.stringify([localStorage, sessionStorage])"), "'ann'")
	s.runSearch("")
	s.waitForText(".event", "second")
	s.waitForCount(".event", 1)
}
