package web_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// openFragment navigates within the current document.
func (p *page) openFragment(fragment string) {
	p.t.Helper()
	evaluateJS[bool](p, `Boolean(location.hash = `+quoteJS(fragment)+`)`)
}

func createSpansKey(t *testing.T, cluster *devclustertest.Cluster, tenantID string) string {
	key, err := cluster.Admin.CreateKeyWithOptions(t.Context(), tenantID,
		api.CreateKeyRequest{Scopes: []tenant.Scope{tenant.ScopeRead}, KeyOptions: tenant.KeyOptions{Tables: tenant.TableSet{tenant.Spans}}})
	require.NoError(t, err)
	return key.Secret
}

func testKeyChange(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "key-change")
	nextKey := createSpansKey(t, cluster, "key-change")
	s.runCase("live counts of another table", func(t *testing.T) {
		s.ingestEvents(tenant.Logs, slices.Repeat([]fields{{"message": "other table"}}, 731)...)
		s.loadRoute("usage")
		s.waitForText(".tile", "731")
		status, err := cluster.Admin.WithToken(nextKey).GetUsage(t.Context())
		require.NoError(t, err)
		require.Zero(t, status.Usage.AcceptedEvents+status.Usage.AcceptedBytes+status.Usage.AcceptedRequests+status.Usage.Queries)
		s.loadRoute("usage?key=" + nextKey)
		s.clickText(".sign-in button", "Sign in")
		s.waitForText(".notice", "Live counts cover all tables")
		require.NotContains(t, evaluateJS[string](s.page, `document.querySelector('main').innerText`), "Accepted events")
	})
	for name, replaceKey := range map[string]func(t *testing.T, previousKeyID string){
		"sign-out": func(*testing.T, string) {
			s.clickText("button", "Sign out")
			s.typeKeys(nextKey + "\r")
		},
		"link with a key": func(*testing.T, string) {
			s.openFragment("#/usage?key=" + nextKey)
			s.clickText(".sign-in button", "Sign in")
		},
		"revoked key": func(t *testing.T, previousKeyID string) {
			_, err := cluster.Admin.RevokeKey(t.Context(), "key-change", previousKeyID)
			require.NoError(t, err)
			s.waitForText(".sign-in", "no longer valid")
			s.typeKeys(nextKey + "\r")
		},
	} {
		s.runCase(name, func(t *testing.T) {
			previousKey, err := cluster.Admin.CreateKey(t.Context(), "key-change", tenant.ScopeQuery)
			require.NoError(t, err)
			s.clickText("button", "Sign out")
			s.loadRoute("search?q=confidential_query&key=" + previousKey.Secret)
			s.waitForText(".empty", "No logs match")
			evaluateJS[bool](s.page, `Boolean(document.querySelector('.query-box textarea').value += ' confidential_draft')`)
			searchEntryKey := evaluateJS[string](s.page, `navigation.currentEntry.key`)
			s.openFragment("#/usage")
			s.waitForText("h1", "Usage")

			replaceKey(t, previousKey.ID)
			s.waitUntil(`localStorage['zorvane.key'] === ` + quoteJS(nextKey) + ` && document.querySelector('h1').textContent === 'Usage'`)
			require.NotContains(t, evaluateJS[string](s.page, pageStateExpression), "confidential")
			evaluateJS[bool](s.page, `Boolean(navigation.traverseTo(`+quoteJS(searchEntryKey)+`))`)
			s.waitUntil(`location.hash.startsWith('#/search') && document.querySelector('.query-box')`)
			require.NotContains(t, evaluateJS[string](s.page, pageStateExpression), "confidential")
		})
	}
}
