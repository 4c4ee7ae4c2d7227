package web_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/gateway/alerting/notify/notifytest"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func (p *page) setInput(selector, value string) {
	p.t.Helper()
	evaluateJS[string](p, `document.querySelector(`+quoteJS(selector)+`).value = `+quoteJS(value))
}

func testAlerts(t *testing.T, cluster *devclustertest.Cluster) {
	const hostileService = `<img src=x onerror=alert(1)> "it's"`
	s, receiver, eventTime := startSession(t, cluster, "alerts"), notifytest.Start(t), time.Now().Add(-2*time.Minute)
	s.ingestEvents(tenant.Logs,
		fields{"_time": eventTime, "level": "error", "service": hostileService, "message": "first"},
		fields{"_time": eventTime, "level": "error", "service": "cart", "message": "second"},
		fields{"_time": eventTime, "level": "info", "service": "cart", "message": "third"})
	s.loadRoute("alerts")
	s.waitForText(".empty:not([hidden])", "No alerts yet")

	s.runSearch("level:error")
	s.clickText(".toolbar button", "Alert")
	s.clickText("dialog button", "Test")
	s.waitForText("dialog .test-result", "It would have fired 1 time,")
	s.waitForText("dialog td", "events=2")
	s.saveScreenshot("alert-editor")
	s.setInput("dialog input[name=every]", "5s")
	s.clickText("dialog button", "Save")
	s.waitForText("dialog .notice", "every is 5s")
	s.setInput("dialog input[name=every]", "10s")
	s.setInput("dialog input[name=url]", receiver.URL)
	s.setInput("dialog input[name=labels]", "severity=page")
	s.clickText("dialog button", "Save")
	s.waitForText("h1 .badge", "firing")
	s.waitForText("td", "delivered")
	require.Equal(t, "page", receiver.List()[0].Labels["severity"])
	link := receiver.List()[0].GeneratorURL

	s.clickText(".toolbar button", "Silence")
	s.setInput("dialog input[name=comment]", "planned work")
	s.clickText("dialog button", "Save")
	s.waitForText("td", "planned work")
	s.clickText(".toolbar button", "Edit")
	s.waitForCount("dialog textarea", 1)
	s.setInput("dialog textarea", "SELECT service, count(*) AS n FROM logs WHERE level = 'error' GROUP BY 1")
	s.clickText("dialog button", "Save")
	s.waitForText("tr:has(.badge.ok)", "events=2")
	s.waitForText("tr:has(.badge.error)", hostileService)
	s.waitForText("tr:has(.badge.error)", "silenced")
	s.waitForCount("main img", 0)
	s.saveScreenshot("alert")
	s.clickText("td button", "End")
	s.waitUntil(`[...document.querySelectorAll('td')].filter(cell => cell.textContent === 'delivered').length === 3`)

	evaluateJS[bool](s.page, `[...document.querySelectorAll('tr')].find(row => row.textContent.includes('service=cart')).querySelector('a').click(); true`)
	s.waitForText(".event", "second")
	s.waitForCount(".event", 1)

	s.loadURL(link)
	s.waitForText("h1", "level:error")
	evaluateJS[bool](s.page, `Boolean(window.confirm = () => true)`)
	s.clickText(".toolbar button", "Delete")
	s.waitForText(".empty:not([hidden])", "No alerts yet")
	require.Eventually(t, func() bool { return len(receiver.List()) == 6 }, devclustertest.Timeout, 100*time.Millisecond, "three firings and their resolutions")
}

// followDemoIncident goes from the demo's alert to the deploy that caused it.
func followDemoIncident(p *page) {
	p.t.Helper()
	p.typeKeys("6")
	p.clickText("tr:has(.badge.error) a", "A service is failing")
	p.waitForText("tr:has(.badge.error)", "service=payments")
	p.saveScreenshot("demo-alert")
	evaluateJS[bool](p, `[...document.querySelectorAll('tr')].find(row => row.textContent.includes('service=payments')).querySelector('a').click(); true`)
	p.waitForText(".event", "payments")
	p.clickText(".toolbar button", "Differences")
	p.waitForText("dialog tbody tr:first-child", "version = 2.14.0")
	p.waitForText("dialog td", "region = us-east-1")
	p.saveScreenshot("demo-cause")
	p.clickText("dialog td a", "version = 2.14.0")
	p.waitForCount("dialog", 0)
	require.Equal(p.t, "level:error service:=payments version:=2.14.0", p.getQuery())
	p.loadRoute("search?table=events&q=name:deploy")
	p.waitForText(".event", "connection pool")
}
