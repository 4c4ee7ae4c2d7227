package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testRules(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "rules")
	key, err := cluster.Admin.CreateKey(t.Context(), "rules", tenant.ScopeQuery, tenant.ScopeAdmin)
	require.NoError(t, err)
	owner := cluster.Admin.WithToken(key.Secret)
	s.loadRoute("rules?key=" + key.Secret)
	s.clickText("button", "Sign in")
	s.waitForText("main p", "No rules")

	s.clickText(".toolbar button", "New redact rule")
	s.setInput("dialog input[name=pattern]", "(<b>")
	s.clickText("dialog button", "Save")
	s.waitForText("dialog .notice", "missing closing")
	s.setInput("dialog input[name=pattern]", "<b>")
	s.saveScreenshot("rule-editor")
	s.clickText("dialog button", "Save")
	s.waitForText("tbody", "<b>")
	stored, err := owner.GetRules(t.Context())
	require.NoError(t, err)
	require.Equal(t, []api.Rule{{Action: api.RuleRedact, Pattern: "<b>", Replacement: new("[redacted]")}}, stored.Rules)

	// A save must not undo the change of another user.
	require.NoError(t, owner.PutRules(t.Context(), api.Rule{Action: api.RuleDrop, Search: "level:debug"}))
	s.clickText("tbody button", "Remove")
	s.clickText("dialog button", "Remove")
	s.waitForText("dialog .notice", "rules_changed")
	s.loadRoute("rules")
	s.waitForText("tbody", "level:debug")
	s.saveScreenshot("rules")
	s.clickText("tbody button", "Remove")
	s.clickText("dialog button", "Remove")
	s.waitForText("main p", "No rules")
}
