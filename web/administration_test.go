package web_test

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testAdministration(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "administration")
	signIn := func(t *testing.T, route string, scopes ...tenant.Scope) string {
		key, err := cluster.Admin.CreateKey(t.Context(), "administration", scopes...)
		require.NoError(t, err)
		s.loadRoute(route + "?key=" + key.Secret)
		s.clickText(".sign-in button", "Sign in")
		return key.Secret
	}
	s.runCase("retentions of tables", func(t *testing.T) {
		_, err := cluster.Admin.UpdateTenant(t.Context(), "administration", fields{"tables": fields{"audit": fields{"retention": "48h"}}})
		require.NoError(t, err)
		s.loadRoute("usage")
		s.waitUntil(`/\[object|of audit/.test(document.querySelector('main').textContent)`)
		require.Contains(t, s.getTexts("tr"), "retention of audit48h")
	})
	s.runCase("rules that were saved elsewhere", func(t *testing.T) {
		owner := cluster.Admin.WithToken(signIn(t, "rules", tenant.ScopeQuery, tenant.ScopeAdmin))
		s.waitForText("main p", "No rules")
		otherRule := api.Rule{Action: api.RuleDrop, Search: "level:debug"}
		require.NoError(t, owner.PutRules(t.Context(), otherRule))
		s.clickText(".toolbar button", "New drop rule")
		s.setInput("dialog input[name=search]", "healthz")
		s.clickText("dialog button", "Save")
		s.waitForText("dialog .notice", "rules_changed")
		require.Equal(t, []string{"level:debug"}, s.getTexts("tbody a"))
		s.clickText("dialog button", "Save")
		s.waitForCount("tbody a", 2)

		// An edit of a rule that is gone must not report success.
		s.clickText("tbody tr:last-child button", "Edit")
		require.NoError(t, owner.PutRules(t.Context(), otherRule))
		s.clickText("dialog button", "Save")
		s.waitForText("dialog .notice", "rules_changed")
		s.clickText("dialog button", "Save")
		s.waitForText("dialog .notice", "changed or removed elsewhere")
	})
	s.runCase("scopes that a key can grant", func(t *testing.T) {
		listOfferedScopes := func() []string {
			s.clickText(".toolbar button", "New key")
			s.waitForCount("dialog [type=checkbox]", 4)
			return evaluateJS[[]string](s.page, formatSelection("dialog [type=checkbox]:enabled")+".map(box => box.value)")
		}
		signIn(t, "keys", tenant.ScopeQuery, tenant.ScopeAdmin)
		require.Equal(t, []string{"read", "query", "admin"}, listOfferedScopes())
		s.saveScreenshot("key-editor-without-ingest")
		signIn(t, "keys", tenant.ScopeIngest, tenant.ScopeQuery, tenant.ScopeAdmin)
		require.Equal(t, []string{"ingest", "read", "query", "admin"}, listOfferedScopes())
		s.clickText("dialog label", "ingest")
		s.clickText("dialog button", "Save")
		s.waitForText("dialog", "Key created")
	})
}

func testClickDuringRefresh(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "click-during-refresh")
	require.NoError(t, s.client.CallJSON(t.Context(), http.MethodPut, "/v1/alerts/errors", fields{"title": "Errors", "sql": "SELECT count(*) FROM logs HAVING count(*) > 0"}, new(fields)))
	s.loadRoute("alerts/errors")
	// Each reply changes the values of an instance, and the instance above it.
	s.editReplies("v1/alerts/errors", `alert => {
		window.replyCount = (window.replyCount ?? 0) + 1;
		const digit = String(replyCount % 10); // Its width is constant, so the button does not move.
		alert.warnings = [];
		alert.reason = undefined;
		alert.instances = ['other ' + digit, 'cart'].map(service =>
			({ state: 'firing', labels: { service }, values: { n: digit }, active_at: '2027-01-01T00:00:00Z' }));
	}`)
	s.waitForText("td", "service=cart")
	const button = `[...document.querySelectorAll('td button')].at(-1)`
	box := evaluateJS[map[string]float64](s.page, button+`.getBoundingClientRect().toJSON()`)
	x, y := box["x"]+box["width"]/2, box["y"]+box["height"]/2
	s.runActions(chromedp.MouseEvent(chromedp.MousePressed, x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	pressedValue := s.getTexts("tbody td")[2]
	s.waitUntil(`document.querySelectorAll('tbody td')[2].textContent !== ` + quoteJS(pressedValue))
	require.True(t, evaluateJS[bool](s.page, `document.activeElement === `+button), "the button keeps the focus")
	s.runActions(chromedp.MouseEvent(chromedp.MouseReleased, x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	s.waitForText("dialog", "service=cart")
}
