package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// interceptNextSave replaces the page's next PUT by the JavaScript function handler, which gets a function that sends it.
func (p *page) interceptNextSave(handler string) {
	p.t.Helper()
	evaluateJS[bool](p, `{
		const original = fetch;
		window.fetch = (path, options) => {
			if (options.method !== 'PUT') return original(path, options);
			window.fetch = original;
			return (`+handler+`)(() => original(path, options));
		};
		true
	}`)
}

// saveTwice saves the open dialog, loses the reply, and saves again.
func (p *page) saveTwice() {
	p.t.Helper()
	p.interceptNextSave(`async send => { await send(); throw new TypeError('lost reply'); }`)
	p.clickText("dialog button", "Save")
	p.waitForText("dialog .notice", "gateway_unreachable")
	p.clickText("dialog button", "Save")
	p.waitForCount("dialog", 0)
}

func testInterruptedSaves(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "interrupted")
	createPanels := func(titles ...string) (panels []api.Panel) {
		for _, title := range titles {
			panels = append(panels, api.Panel{Title: title, SQL: countPanel.SQL})
		}
		return panels
	}
	requireStoredTitles := func(t *testing.T, expected ...string) {
		stored, err := s.client.GetDashboard(t.Context(), "main")
		require.NoError(t, err)
		var titles []string
		for _, panel := range stored.Panels {
			titles = append(titles, panel.Title)
		}
		require.Equal(t, expected, titles)
	}
	requireNewDashboardCount := func(t *testing.T, expectedCount int) {
		dashboards, err := s.client.ListDashboards(t.Context())
		require.NoError(t, err)
		require.Len(t, dashboards, 1+expectedCount)
	}
	s.runCase("deletions during a slow save", func(t *testing.T) {
		s.openDashboard(0, createPanels("a", "b", "c")...)
		evaluateJS[bool](s.page, `Boolean(window.confirm = () => true)`)
		s.interceptNextSave(`send => new Promise(resolve => { window.resumeSave = () => send().then(resolve); })`)
		s.clickText(".panel:nth-child(1) [title=Delete]", "")
		s.waitUntil("window.resumeSave")
		s.clickText(".panel:nth-child(2) [title=Delete]", "")
		s.waitForCount(".panels .panel", 2)
		evaluateJS[bool](s.page, `Boolean(resumeSave())`)
		s.waitUntil(formatSelection(".panels h2") + `.map(e => e.textContent).join() !== 'a,c'`)
		requireStoredTitles(t, "c")
	})
	s.runCase("new panel after a lost reply", func(t *testing.T) {
		s.openDashboard(0, createPanels("a")...)
		// An equal panel that the user adds on purpose is a second one.
		for _, expectedTitles := range [][]string{{"a", "new"}, {"a", "new", "new"}} {
			s.clickText("button", "Add panel")
			s.typeKeys("new")
			s.saveTwice()
			requireStoredTitles(t, expectedTitles...)
			s.waitForCount(".panels .panel", len(expectedTitles))
		}
	})
	s.runCase("edited panel after a lost reply", func(t *testing.T) {
		s.openDashboard(0, createPanels("a", "b")...)
		s.clickText("[title=Edit]", "")
		s.typeKeys("my ")
		s.saveTwice()
		requireStoredTitles(t, "my a", "b")
	})
	s.runCase("saved search after a lost reply", func(t *testing.T) {
		s.openDashboard(0, createPanels("a")...)
		s.runSearch("timeout")
		s.clickText(".toolbar button", "Save")
		s.waitForCount("dialog", 1)
		s.saveTwice()
		requireStoredTitles(t, "a", "timeout")

		s.runSearch("timeout")
		s.clickText(".toolbar button", "Save")
		s.waitUntil(`document.querySelector('dialog select') && !(document.querySelector('dialog select').value = '')`)
		s.saveTwice()
		requireNewDashboardCount(t, 1)
	})
	s.runCase("new dashboard after a lost reply", func(t *testing.T) {
		s.loadRoute("dashboards")
		s.clickText("button", "New dashboard")
		s.typeKeys("once")
		s.saveTwice()
		requireNewDashboardCount(t, 2)
	})
}
