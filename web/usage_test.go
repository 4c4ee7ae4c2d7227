package web_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// editReplies passes each later JSON reply for path to the JavaScript function edit, which modifies it.
func (p *page) editReplies(path, edit string) {
	p.t.Helper()
	evaluateJS[bool](p, `{
		const original = fetch;
		window.fetch = async (path, options) => {
			const response = await original(path, options);
			if (path !== `+quoteJS(path)+` || !response.ok) return response;
			const reply = await response.json();
			(`+edit+`)(reply);
			return Response.json(reply);
		};
		true
	}`)
}

func testUsageWarnings(t *testing.T, cluster *devclustertest.Cluster) {
	s := startOperatorSession(t, cluster)
	s.runCase("order of tenants", func(t *testing.T) {
		s.editReplies("admin/v1/status", `reply => {
			window.throttleCount = (window.throttleCount ?? 0) + 1;
			const createTenant = (id, events_per_second, accepted_events, throttles) =>
				({ ...reply.tenants[0], id, usage: { ...reply.tenants[0].usage, events_per_second, accepted_events, throttles } });
			reply.tenants = [createTenant('idle', 0, 1e9), createTenant('refused', 0, 5, { event_rate_exceeded: throttleCount }), createTenant('busiest', 9000, 1e6)];
		}`)
		// The name distinguishes an edited reply from an earlier one with a throttled tenant of another scenario.
		s.waitForText(".tile", "1 throttled now: refused")
		require.Equal(t, []string{"busiest", "refused", "idle"}, s.getTexts(".card:has([aria-label='Filter tenants']) td:first-child"))
	})
	s.runCase("sender between its bursts", func(t *testing.T) {
		key := cluster.CreateTenant("bursty", fields{"ingest_events_per_second": 1, "ingest_burst_events": 1})
		sender := client.New(client.Config{URLs: cluster.GetGatewayURLs()[:1], Token: key, MaxAttempts: 1})
		require.Eventually(t, func() bool {
			_, err := sender.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: []byte(strings.Repeat(`{"a":1}`, 100))})
			return client.GetStatus(err) == http.StatusTooManyRequests
		}, waitTimeout, pollInterval)
		s.clickText("button", "Sign out")
		s.loadRoute("usage?key=" + key)
		s.waitForText(".tile", "has refused")
		require.Regexp(t, `the limit of 1/s has refused [\d.]+% of requests`, s.getTexts(".tile")[0])
	})
	s.runCase("retries that are stored twice", func(t *testing.T) {
		s.editReplies("v1/usage", `({ usage }) => Object.assign(usage, window.changes)`)
		evaluateJS[bool](s.page, `Boolean(window.changes = { deduplication: { none: 3, request: 4, events: 5 }, omitted_event_keys: 1200 })`)
		s.waitForText(".notice.warn", "Requests accepted without an identity: 3")
		s.waitForText(".notice.warn", "Events stored without their content keys: 1,200")
		require.Contains(t, s.getTexts("tr"), "Accepted with a key on every event5")
		evaluateJS[bool](s.page, `Boolean(window.changes = { deduplication: { none: 0, request: 4, events: 0 }, omitted_event_keys: 0 })`)
		s.waitForCount(".notice.warn", 0)
	})
}
