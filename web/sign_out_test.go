package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// pageStateExpression is everything that the address bar and the page show, and that the browser stores.
const pageStateExpression = `[location.href, document.title, document.body.innerHTML, JSON.stringify(localStorage), JSON.stringify(sessionStorage),
	...[...document.querySelectorAll('textarea, input')].map(e => e.value)].join('\n')`

// openTab opens a route in a second tab of the browser, which the page's scripts reach as window.tab.
func (p *page) openTab(route string) {
	p.t.Helper()
	evaluateJS[bool](p, `Boolean(window.tab = open(`+quoteJS(p.baseURL+"#/"+route)+`))`)
}

func testSignOut(t *testing.T, cluster *devclustertest.Cluster) {
	s, nextKey := startSession(t, cluster, "previous"), cluster.CreateTenant("next", nil)
	require.NoError(t, s.client.PutDashboard(t.Context(), api.Dashboard{
		ID: "confidential-id", Title: "confidential title", Panels: []api.Panel{{Title: "Count", SQL: "SELECT count(*) AS confidential FROM logs"}},
	}))
	s.runSearch("confidential_query")
	evaluateJS[bool](s.page, `Boolean(document.querySelector('.query-box textarea').value += ' confidential_draft')`)
	for _, fragment := range []string{"#/traces?q=confidential_span", "#/dashboards/confidential-id"} {
		evaluateJS[bool](s.page, `Boolean(location.hash = `+quoteJS(fragment)+`)`)
		s.waitUntil(`document.querySelector('nav [aria-current]').hash.startsWith(` + quoteJS(fragment[:8]) + `)`)
	}
	s.clickText(`[title="Open in search"]`, "")
	s.waitUntil(`document.querySelector('.query-box textarea')?.value.includes('confidential')`)

	s.runCase("next tenant", func(t *testing.T) {
		s.clickText("button", "Sign out")
		s.waitForCount(".sign-in", 1)
		require.NotContains(t, evaluateJS[string](s.page, pageStateExpression), "confidential")
		s.typeKeys(nextKey + "\r")
		s.waitForText(".empty", "No logs match")
		require.NotContains(t, evaluateJS[string](s.page, pageStateExpression), "confidential")
	})
	s.runCase("history of the previous tenant", func(t *testing.T) {
		for _, pageName := range []string{"dashboards", "traces", "search"} {
			evaluateJS[bool](s.page, `!history.back()`)
			s.waitUntil(`location.hash === '#/` + pageName + `' && document.querySelector('nav [aria-current]').hash === location.hash`)
			require.NotContains(t, evaluateJS[string](s.page, pageStateExpression), "confidential", pageName)
		}
	})
	s.runCase("reply that arrives after the next sign-in", func(t *testing.T) {
		s.clickText("button", "Sign out")
		s.typeKeys(s.key + "\r")
		s.waitForText(".top-bar .tenant", "previous")
		s.runSearch("confidential_query")
		evaluateJS[bool](s.page, `{
			const original = fetch;
			window.fetch = async (path, options) => {
				const response = await original(path, options);
				if (path === 'v1/dashboards') await new Promise(resolve => window.deliverReply = resolve);
				return response;
			};
			true
		}`)
		s.clickText(".toolbar button", "Save")
		s.waitUntil(`window.deliverReply`)
		s.clickText("button", "Sign out")
		s.typeKeys(nextKey + "\r")
		s.waitForText(".empty", "No logs match")
		evaluateJS[bool](s.page, `!deliverReply()`)
		s.waitUntil(`document.querySelector('dialog, .toast')`)
		require.NotContains(t, evaluateJS[string](s.page, pageStateExpression), "confidential")
	})
	s.runCase("admin token of another tab", func(t *testing.T) {
		s.loadRoute("cluster")
		s.waitForText(".sign-in", "Admin token")
		s.typeKeys(devclustertest.AdminToken + "\r")
		s.waitForText(".node.ok", "gateway-0")
		s.openTab("search")
		s.waitUntil(`[...tab.document.querySelectorAll('button')].filter(e => e.textContent === 'Sign out').map(e => e.click()).length`)
		s.waitForText(".sign-in", "Admin token")
		require.NotContains(t, evaluateJS[string](s.page, pageStateExpression), devclustertest.AdminToken)
	})
}
