package web_test

import (
	"encoding/csv"
	"fmt"
	"math"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testSearch(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "search")
	start := time.Date(2020, 5, 1, 12, 0, 0, 0, time.UTC)
	events := make([]fields, 450)
	for index := range events {
		// Groups of three share a timestamp, so that pages end inside a group.
		events[index] = fields{"_time": start.Add(time.Duration(index/3) * time.Second), "message": fmt.Sprintf("request %d done", index),
			"level": []string{"info", "info", "ERROR"}[index%3], "service": []string{"cart", "auth api"}[index%2]}
	}
	s.ingestEvents(tenant.Logs, events...)

	s.runSearch("")
	s.clickText(".empty button", "Search all time")
	s.waitForText(".total", "450 events")
	s.waitForText(".legend", "error")
	s.waitForCount(".event", 200)
	// The list is scrolled to its end before each new page is painted, so its footer never leaves the view.
	evaluateJS[bool](s.page, `{
		const body = document.querySelector('.result-body'), scrollToEnd = () => (body.scrollTop = 1e9) > 0;
		new MutationObserver(scrollToEnd).observe(body.querySelector('.event').parentElement, { childList: true });
		scrollToEnd();
	}`)
	s.waitForText(".list-footer", "End of results")
	summaries := map[string]bool{}
	for _, text := range s.getTexts(".event .summary") {
		summaries[text] = true
	}
	require.Len(t, summaries, 450)
	s.waitForCount(".event", 450)

	// Completion of a field and then of a value.
	s.typeKeys("/serv")
	s.waitForText(".suggestions", "service")
	s.typeKeys("\tau")
	s.waitForText(".suggestions", "auth api")
	s.typeKeys("\t\r" + kb.Escape)
	s.waitForText(".total", "225 events")
	s.waitForText(".field:has(.top-value) .faint", "225")
	s.clickText(".top-value button", "ERROR")
	s.waitForText(".total", "75 events")
	require.Equal(t, `service:"auth api" level:=ERROR`, s.getQuery())

	s.waitForCount(".event", 75)
	s.typeKeys("jj\r")
	s.waitForText(".event[open] .detail", "request 443 done")

	s.dragAcross(".results .chart", 0.3, 0.6)
	s.waitUntil(`document.querySelector('.results[aria-busy=false] .total')?.textContent.match(/^2\d events/)`)
	zoomedTotal := s.getTexts(".total")[0]

	link := s.copyLink()
	require.NotContains(t, link, s.key)
	evaluateJS[bool](s.page, `history.back(), true`)
	s.waitForText(".total", "75 events")
	s.loadURL(link)
	s.waitForText(".total", zoomedTotal)

	s.typeKeys("t")
	s.waitForCount("dialog", 1)
	s.typeKeys("2020-05-01 12:00\t2020-05-01 12:00:10\r")
	s.waitUntil(`document.querySelector('.total').textContent === '5 events'`)

	s.loadRoute("search?from=2020-05-01&q=" + url.QueryEscape("SELECT level, count(*) FROM logs GROUP BY 1 ORDER BY 2"))
	s.waitForText("tbody", "ERROR150info300")
	s.waitForText(".top-value", "cart")
	s.runActions(chromedp.Focus(`.top-value:has([title^="cart"]) [title^=Exclude]`))
	s.typeKeys("\r")
	s.waitForText("tbody", "ERROR75info150")
	require.Equal(t, "\ufeff\"level\",\"count_star()\"\r\n\"ERROR\",75\r\n\"info\",150\r\n", s.exportFile("CSV"))
}

func testErrors(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "errors")
	// A caret precedes the position at which the cursor is expected.
	for _, text := range []string{
		"SELECT '😀é', count(*)\nFROM logs WHERE level = ^= 3",
		"SELECT time_bucket($interval, _time), ^no_such_function(1) FROM logs",
		`it's 😀 ^"unterminated`,
		`level:(error^`,
	} {
		before, after, _ := strings.Cut(text, "^")
		s.runSearch(before + after)
		require.Equal(t, before, evaluateJS[string](s.page, `document.activeElement.value.slice(0, document.activeElement.selectionStart)`))
		require.Equal(t, before[strings.LastIndex(before, "\n")+1:], evaluateJS[string](s.page, `document.querySelector('.notice mark').previousSibling.data`))
	}
	for _, route := range []string{"search", "traces"} {
		s.loadRoute(route + "?from=yesterday&columns=7")
		s.waitForText(".notice", `time "yesterday" is invalid`)
	}
	s.loadRoute("dashboards/%E0%A4%A")
	s.waitForText(".notice", "does not exist")
}

func testFollow(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "follow")
	s.ingestEvents(tenant.Logs, fields{"message": "job first"})
	s.runSearch("job")
	s.typeKeys("f")
	s.waitForText(".status-line .badge", "live")
	s.ingestEvents(tenant.Logs, fields{"message": "unrelated"}, fields{"message": "job late", "_time": "2020-01-01T00:00:00Z"})
	s.waitForCount(".event", 2)

	s.clickText(".event summary", "job late")
	s.waitForText(".status-line .badge", "paused")
	s.ingestEvents(tenant.Logs, fields{"message": "job held"})
	s.clickText(".event summary", "job late")
	s.waitForCount(".event", 3)
	require.Equal(t, []string{"job held  ", "job late  ", "job first  "}, s.getTexts(".event .summary"))
}

func testHostileText(t *testing.T, cluster *devclustertest.Cluster) {
	const (
		markup  = `<img src=x onerror="window.injected=1"><script>window.injected=1</script>`
		formula = `=HYPERLINK("a","b'c"),\*`
		traceID = `javascript:window.injected=1//"><b>?#%`
	)
	s := startSession(t, cluster, "hostile")
	requireNoMarkup := func() {
		t.Helper()
		require.False(t, evaluateJS[bool](s.page, `'injected' in window || !!document.querySelector('main :is(img, script, a:not([href^="#/"]))')`))
	}
	unprintable := []any{fields{"toString": 1, "valueOf": 1}}
	s.ingestEvents(tenant.Logs,
		fields{"message": markup, "service": markup, "level": markup, markup: formula, formula: -5, "trace_id": traceID, "span_id": "a",
			"id": int64(math.MaxInt64), "ids": []int64{math.MinInt64, 1<<53 + 1}, "__proto__": "p", "constructor": "c", "bidi": "a\u202eb\x1b"},
		fields{"message": strings.Repeat("long ", 100_000), "id": int64(math.MaxInt64 - 1), "level": unprintable})
	s.ingestEvents(tenant.Spans, fields{"name": markup, "service": markup, "trace_id": traceID, "span_id": "a", "duration_ms": unprintable})

	s.runSearch("")
	s.waitForCount(".event", 2)
	s.clickText(".event summary", markup)
	s.waitForText(".top-value", markup)
	s.waitForCount(".event[open] .details", 1)
	require.Subset(t, s.getTexts(".detail .value"),
		[]string{markup, formula, "9223372036854775807", "[-9223372036854775808,9007199254740993]", "p", "c", `a\u202eb\u001b`})
	requireNoMarkup()
	require.Equal(t, "TypeError", evaluateJS[string](s.page, `try { document.body.innerHTML = '<b>'; 'assigned' } catch (error) { error.name }`))

	// Each filter must select exactly the event that it came from.
	for _, name := range []string{"id", "message", markup, formula, "bidi"} {
		s.runSearch("")
		s.clickText(".event summary", markup)
		s.waitUntil(fmt.Sprintf(`%s.filter(e => e.firstChild.textContent === %s).map(e => e.querySelector('button').click()).length`,
			formatSelection(".detail"), quoteJS(name)))
		s.waitUntil(`document.querySelector('.results[aria-busy=false] .total')?.textContent === '1 event'`)
		s.waitForText(".event", markup)
	}

	records, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(s.exportFile("CSV"), "\ufeff"))).ReadAll()
	require.NoError(t, err)
	require.Len(t, records, 2)
	cells := map[string]string{}
	for index, name := range records[0] {
		cells[name] = records[1][index]
	}
	require.Subset(t, cells, map[string]string{"message": markup, markup: "'" + formula, "'" + formula: "-5", "id": "9223372036854775807", "__proto__": "p"})
	require.Contains(t, s.exportFile("NDJSON"), `"ids":[-9223372036854775808,9007199254740993]`)

	s.clickText(".event summary", markup)
	s.clickText(".details a", "Open trace")
	s.waitForText(".span-label", markup)
	s.waitForText(".span-log", markup)
	requireNoMarkup()
	s.loadRoute("traces")
	s.waitForText("td", markup)
	requireNoMarkup()

	s.storeUncheckedDashboard(cluster, api.Dashboard{ID: "hostile", Title: markup, Panels: []api.Panel{
		{Title: markup, Type: "line", Unit: markup, SQL: "SELECT time_bucket($interval, _time), service, count(*) FROM logs GROUP BY 1, 2"},
		{Title: markup, Type: "top", SQL: "SELECT level, count(*) FROM logs GROUP BY 1"},
		{Title: markup, Type: markup, Width: 99, SQL: "SELECT id, service FROM logs"},
		{Title: markup, SQL: markup},
	}})
	s.loadRoute("dashboards/hostile")
	s.waitForText(".legend", markup[:30])
	s.waitForText(".top-value", markup)
	s.waitForText("td", "9223372036854775806")
	s.waitForText(".panel .notice pre", markup)
	requireNoMarkup()
}
