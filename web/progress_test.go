package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// holdStreams makes the reply to each streamed query start with an update, in two chunks, whose result is the first row of the
// real one. endStreams(line) then sends line, or else the real result.
const holdStreams = `(() => {
	const send = window.fetch, end = new Promise((resolve) => { window.endStreams = resolve; });
	window.fetch = async (path, options) => {
		const response = await send(path, options);
		if (!options.body?.includes('partial_results')) return response;
		const last = await response.text(), { columns, rows } = JSON.parse(last);
		const update = JSON.stringify({ partial: true, state: 'running', elapsed_ms: 900, throttled_ms: 0,
			progress: { rows_done: 1, rows_total: 4 }, result: { columns, rows: rows.slice(0, 1) } }) + '\n';
		const stream = new ReadableStream({ async start(controller) {
			for (const part of [update.slice(0, 9), update.slice(9)]) controller.enqueue(part);
			controller.enqueue((await end) ?? last);
			controller.close();
		} });
		return new Response(stream.pipeThrough(new TextEncoderStream()), { headers: response.headers });
	};
	return true;
})()`

func testProgress(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "progress")
	s.ingestEvents(tenant.Logs, fields{"message": "first"}, fields{"message": "second"}, fields{"message": "third"})
	s.openDashboard(0, api.Panel{Type: "top", SQL: "SELECT message, count(*) FROM logs GROUP BY 1"})
	openHeld := func(route string) {
		s.loadRoute("usage")
		evaluateJS[bool](s.page, holdStreams)
		evaluateJS[string](s.page, "location.hash = "+quoteJS("#/"+route))
	}
	for route, rowSelector := range map[string]string{"dashboards/main": ".panel .top-value", "search": ".result-body .event"} {
		s.runCase("result of "+route, func(t *testing.T) {
			openHeld(route)
			s.waitForText(".badge.progress", "partial · 25%")
			s.waitForCount(rowSelector, 1)
			evaluateJS[bool](s.page, "!endStreams()")
			s.waitForCount(rowSelector, 3)
			require.Empty(t, s.getTexts(".badge.progress"))
		})
		s.runCase("failure of "+route, func(t *testing.T) {
			openHeld(route)
			s.waitForCount(rowSelector, 1)
			evaluateJS[bool](s.page, `!endStreams('{"error":{"code":"query_timeout","message":"it ran too long"},"status":400}\n')`)
			s.waitForText(".notice", "ran too long")
			require.Empty(t, s.getTexts(rowSelector+", .badge.progress"))
		})
	}
}
