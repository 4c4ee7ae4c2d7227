package web_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto"
	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 25 * time.Millisecond
)

var screenshotDirectory = flag.String("screenshot-directory", "", "existing directory that receives a screenshot of each case")

type fields = map[string]any

func TestMain(m *testing.M) { devclustertest.Main(m) }

func findChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("chromium is not on PATH")
	return ""
}

func startCluster(t *testing.T, arguments ...string) *devclustertest.Cluster {
	findChromium(t)
	return devclustertest.Start(t, devclustertest.Options{Arguments: append(arguments, "--object-faults", "none")})
}

// page is a browser with an empty profile. An uncaught exception or a policy violation in it fails the test.
type page struct {
	t                 *testing.T
	ctx               context.Context
	baseURL           string
	downloadDirectory string
}

func startBrowser(t *testing.T, cluster *devclustertest.Cluster) *page {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findChromium(t)), chromedp.DisableGPU,
		chromedp.WindowSize(1440, 900), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium's sandbox refuses to run as root.
	}
	p := &page{t: t, baseURL: cluster.GetGatewayURLs()[0] + "/", downloadDirectory: t.TempDir()}
	allocatorCtx, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, cancel := chromedp.NewContext(allocatorCtx)
	p.ctx = ctx
	messages, consoleDone := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(consoleDone)
		for message, err := range messages {
			// A violation without a URL comes from the test's own script.
			if err == nil && (message.Type == chromedp.ConsoleException || message.Source == "security" && message.URL != "") {
				t.Errorf("browser console: %s (%s:%d)", message.Text, message.URL, message.Line+1)
			}
		}
	}()
	t.Cleanup(func() {
		if t.Failed() {
			text, _ := chromedp.Run(ctx, chromedp.Evaluate[string](`location.hash + '\n' + document.body.innerText.replace(/\s+/g, ' ').slice(0, 2000)`))
			t.Log(text)
		}
		cancel()
		cancelAllocator()
		<-consoleDone
	})
	_, err := chromedp.CallBrowser(ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: p.downloadDirectory})
	require.NoError(t, err)
	return p
}

func (p *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, waitTimeout)
	defer cancel()
	require.NoError(p.t, chromedp.Do(ctx, actions...))
}

func quoteJS(text string) string {
	encoded, _ := json.Marshal(text)
	return string(encoded)
}

func evaluateJS[T any](p *page, expression string) T {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[T](expression))
	require.NoError(p.t, err, expression)
	return value
}

// loadURL loads address as a new document.
func (p *page) loadURL(address string) {
	p.t.Helper()
	p.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(address))
}

func (p *page) loadRoute(route string) {
	p.t.Helper()
	p.loadURL(p.baseURL + "#/" + route)
}

// runSearch loads a search and waits for its result.
func (p *page) runSearch(query string) {
	p.t.Helper()
	p.loadRoute("search?q=" + url.QueryEscape(query))
	p.waitForCount(".results[aria-busy=false]", 1)
}

// waitUntil polls condition. The browser aborts an evaluation with a protocol error if a navigation replaces the document, and the
// next evaluation reads the new one. An exception of condition fails the test.
func (p *page) waitUntil(condition string) {
	p.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		isTrue, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("Boolean("+condition+")"))
		if _, isAborted := errors.AsType[*cdproto.Error](err); !isAborted {
			require.NoError(p.t, err, condition)
		}
		if isTrue {
			return
		}
		require.True(p.t, time.Now().Before(deadline), "timeout while waiting for %s; last error: %v", condition, err)
	}
}

func formatSelection(selector string) string {
	return fmt.Sprintf("[...document.querySelectorAll(%s)]", quoteJS(selector))
}

func (p *page) waitForCount(selector string, expectedCount int) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("%s.length === %d", formatSelection(selector), expectedCount))
}

// waitForText waits until an element that matches selector contains text.
func (p *page) waitForText(selector, text string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("%s.some(e => e.textContent.includes(%s))", formatSelection(selector), quoteJS(text)))
}

func (p *page) getTexts(selector string) []string {
	p.t.Helper()
	return evaluateJS[[]string](p, formatSelection(selector)+".map(e => e.textContent)")
}

func (p *page) getQuery() string {
	p.t.Helper()
	return evaluateJS[string](p, `document.querySelector('.query-box textarea').value`)
}

// clickText waits for an element that matches selector and contains text, and clicks it.
func (p *page) clickText(selector, text string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("%s.filter(e => e.textContent.includes(%s)).slice(0, 1).map(e => e.click()).length", formatSelection(selector), quoteJS(text)))
}

// typeKeys sends each character as part of its keydown event, as a keyboard does. chromedp.KeyEvent sends it separately,
// so that it is inserted even after preventDefault.
func (p *page) typeKeys(keys string) {
	p.t.Helper()
	for _, key := range keys {
		events := kb.Encode(key)
		if len(events) == 3 {
			events[0].Text = events[1].Text
			events = slices.Delete(events, 1, 2)
		}
		for _, event := range events {
			_, err := chromedp.Call(p.ctx, input.DispatchKeyEvent, *event)
			require.NoError(p.t, err)
		}
	}
}

// dragAcross drags the mouse between two fractions of an element's width.
func (p *page) dragAcross(selector string, from, to float64) {
	p.t.Helper()
	box := evaluateJS[map[string]float64](p, formatSelection(selector)+"[0].getBoundingClientRect().toJSON()")
	y := box["y"] + box["height"]/2
	sendMouseEvent := func(kind input.DispatchMouseEventType, fraction float64) chromedp.Action[chromedp.Void] {
		return chromedp.MouseEvent(kind, box["x"]+fraction*box["width"], y, chromedp.ButtonLeft, chromedp.ClickCount(1))
	}
	p.runActions(sendMouseEvent(chromedp.MousePressed, from), sendMouseEvent(chromedp.MouseMoved, to), sendMouseEvent(chromedp.MouseReleased, to))
}

// exportFile exports the current result, and returns the downloaded file.
func (p *page) exportFile(format string) string {
	p.t.Helper()
	p.clickText(".toolbar button", "Export")
	p.clickText("dialog button", format)
	var paths []string
	require.Eventually(p.t, func() bool {
		paths, _ = filepath.Glob(filepath.Join(p.downloadDirectory, "*."+strings.ToLower(format)))
		if len(paths) == 0 {
			return false
		}
		info, err := os.Stat(paths[0]) // Chromium reserves the name with an empty file.
		return err == nil && info.Size() > 0
	}, waitTimeout, pollInterval)
	contents, err := os.ReadFile(paths[0])
	require.NoError(p.t, err)
	require.NoError(p.t, os.Remove(paths[0]))
	return string(contents)
}

// copyLink removes the clipboard, as on plain HTTP, so that the link is shown in a dialog.
func (p *page) copyLink() string {
	p.t.Helper()
	evaluateJS[bool](p, `delete Navigator.prototype.clipboard`)
	p.typeKeys("s")
	p.waitForCount("dialog textarea", 1)
	defer p.typeKeys(kb.Escape)
	return p.getTexts("dialog textarea")[0]
}

// saveScreenshot does nothing without -screenshot-directory.
func (p *page) saveScreenshot(name string) {
	p.t.Helper()
	if *screenshotDirectory == "" {
		return
	}
	image, err := chromedp.Run(p.ctx, chromedp.CaptureScreenshot())
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600))
}

// session is a new tenant and a browser that is signed in to it.
type session struct {
	*page
	client *client.Client
	key    string
}

func startSession(t *testing.T, cluster *devclustertest.Cluster, tenantID string) *session {
	s := &session{page: startBrowser(t, cluster), key: cluster.CreateTenant(tenantID, nil)}
	s.client = cluster.Admin.WithToken(s.key)
	s.loadRoute("search?key=" + s.key)
	s.waitForText(".top-bar .tenant", tenantID)
	return s
}

// ingestEvents returns when the events are visible.
func (s *session) ingestEvents(table tenant.Table, events ...fields) {
	s.t.Helper()
	body, err := json.Marshal(events)
	require.NoError(s.t, err)
	_, err = s.client.Ingest(s.t.Context(), client.IngestRequest{Table: table, Body: body})
	require.NoError(s.t, err)
	_, err = s.client.Query(s.t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM " + table.String(), ReadOptions: api.ReadOptions{WaitForIngest: true}})
	require.NoError(s.t, err)
}

// runCase runs a subtest in the session's browser and tenant.
func (s *session) runCase(name string, runSteps func(t *testing.T)) {
	parent := s.t
	defer func() { s.t = parent }()
	parent.Run(name, func(t *testing.T) {
		s.t = t
		defer s.saveScreenshot(strings.ReplaceAll(name, " ", "-"))
		runSteps(t)
	})
}

// openDashboard stores and shows a dashboard, and waits for its panels.
func (s *session) openDashboard(refreshSeconds int, panels ...api.Panel) api.Dashboard {
	s.t.Helper()
	dashboard := api.Dashboard{ID: "main", Title: "Main", Range: "3h", RefreshSeconds: refreshSeconds, Panels: panels}
	require.NoError(s.t, s.client.PutDashboard(s.t.Context(), dashboard))
	s.loadRoute("dashboards/main")
	s.waitForCount(".panel:not([aria-busy])", len(panels))
	return dashboard
}
