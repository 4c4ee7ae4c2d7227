package operations

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

var allNodes = slices.Concat(metastoreNodes, objectStoreNodes, clientNodes)

// TestInterfaces shares one cluster between tests that need little of it. The last one stops its metastore.
func TestInterfaces(t *testing.T) {
	t.Parallel()
	provider, err := mockoidc.Run()
	require.NoError(t, err)
	t.Cleanup(func() { _ = provider.Shutdown() })
	provider.QueueUser(&mockoidc.MockUser{Subject: "17", Groups: []string{"zorvane:openapi:admin", "zorvane:_staff:admin"}})
	shared := startDeployment(t, map[string]string{"OIDC_ISSUER": provider.Issuer(), "OIDC_CLIENT_ID": provider.ClientID, "OIDC_CLIENT_SECRET": provider.ClientSecret})
	for _, test := range []struct {
		name string
		run  func(*testing.T, *deployment)
	}{
		{"OpenAPI", testOpenAPI}, {"CommandLine", testCommandLine}, {"GatewayDrain", testGatewayDrain}, {"MetricsToken", testMetricsToken},
		{"AlertRules", testAlertRules}, {"Prometheus", testPrometheus},
	} {
		t.Run(test.name, func(t *testing.T) {
			d := *shared
			d.t = t
			test.run(t, &d)
		})
	}
}

func fetchURL(ctx context.Context, httpClient *http.Client, url, token string) (status int, body string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, "", err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	return response.StatusCode, string(contents), err
}

// newScraper returns what `zorvane credentials` gives to Prometheus.
func (d *deployment) newScraper() (httpClient *http.Client, token string) {
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: rpc.ServerName}
	require.True(d.t, config.RootCAs.AppendCertsFromPEM([]byte(d.runCommand("credentials", "ca"))))
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config}}, strings.TrimSpace(d.runCommand("credentials", "metrics-token"))
}

func (d *deployment) scrapeMetrics(names ...string) (text string) {
	httpClient, token := d.newScraper()
	for _, name := range names {
		status, body, err := fetchURL(d.t.Context(), httpClient, d.getURL(name)+"/metrics", token)
		require.NoError(d.t, err)
		require.Equal(d.t, http.StatusOK, status, name)
		text += body
	}
	return text
}

// sendUntilThrottled leaves a tenant with a low event rate far in debt.
func (d *deployment) sendUntilThrottled(key string) {
	gateway := client.New(client.Config{URLs: d.listGatewayURLs()[:1], Token: key, MaxAttempts: 1})
	waitUntil(d.t, "the tenant is throttled", func(ctx context.Context) error {
		if _, err := gateway.Ingest(ctx, client.IngestRequest{Body: []byte(strings.Repeat("{}", 1000))}); client.GetStatus(err) != http.StatusTooManyRequests {
			return fmt.Errorf("ingest gave %w", err)
		}
		return nil
	})
}

func testMetricsToken(t *testing.T, d *deployment) {
	httpClient, token := d.newScraper()
	for _, test := range []struct {
		listener, path, token string
		expectedStatus        int
	}{
		{"queue-0", "/metrics", token, http.StatusOK},
		{"queue-0", "/readyz", "", http.StatusOK},
		{"queue-0", "/metrics", "", http.StatusUnauthorized},
		{"queue-0", "/debug/pprof/", token, http.StatusUnauthorized},
		{"queue-0", "/stream/data/peer", token, http.StatusUnauthorized},
		{"catalog-0", "/catalog/ListFiles", token, http.StatusUnauthorized},
	} {
		status, _, err := fetchURL(t.Context(), httpClient, d.getURL(test.listener)+test.path, test.token)
		require.NoError(t, err)
		assert.Equal(t, test.expectedStatus, status, "%s%s", test.listener, test.path)
	}
	_, err := d.admin.WithToken(token).ListTenants(t.Context())
	require.Equal(t, http.StatusUnauthorized, client.GetStatus(err))
	for _, listener := range []string{"metastore-0/client", "object-store-0/s3"} {
		_, _, err := fetchURL(t.Context(), httpClient, d.getURL(listener), token)
		require.Error(t, err, "%s must require a client certificate", listener)
	}
}

func readFile(t *testing.T, path string) string {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(contents)
}

// testAlertRules checks that every metric in the rules is exported, and that every alert is in the runbook.
func testAlertRules(t *testing.T, d *deployment) {
	// Some counters have no series before their first event.
	d.runCommand("tenant", "create", "alerts", "ingest_events_per_second=1")
	key := strings.TrimSpace(d.runCommand("key", "create", "alerts"))
	d.sendUntilThrottled(key)
	d.runCommand("query", "--key", key, "SELECT count(*) FROM logs")

	exported, rules, runbook := d.scrapeMetrics(allNodes...), readFile(t, "../../deploy/prometheus/alerts.yaml"), readFile(t, "../../docs/runbook.md")
	for _, name := range regexp.MustCompile(`\b(zorvane|process)_\w+`).FindAllString(rules, -1) {
		assert.True(t, strings.Contains(exported, "\n"+name+"{") || strings.Contains(exported, "\n"+name+" "), "no node exports %s", name)
	}
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
		assert.True(t, strings.Contains(runbook, "`"+match[1]+"`"), "the runbook lacks %s", match[1])
	}
}

func TestAlertsFireOnTheirSeries(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on PATH: install the Debian package prometheus")
	}
	output, err := exec.Command("promtool", "test", "rules", "../../deploy/prometheus/alerts_test.yaml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// testPrometheus runs the example configuration, with this cluster's nodes as its targets.
func testPrometheus(t *testing.T, d *deployment) {
	skipWithoutProgram(t, "prometheus", "prometheus")
	directory := filepath.Join(d.directory, "prometheus")
	require.NoError(t, os.CopyFS(directory, os.DirFS("../../deploy/prometheus")))
	var targets []map[string]any
	for _, name := range allNodes {
		targets = append(targets, map[string]any{"targets": []string{d.getAddress(name)}, "labels": map[string]string{"role": getRole(name)}})
	}
	encodedTargets, err := json.Marshal(targets)
	require.NoError(t, err)
	for name, contents := range map[string]string{
		"targets.yaml": string(encodedTargets), "zorvane-ca.pem": d.runCommand("credentials", "ca"), "zorvane-token": d.runCommand("credentials", "metrics-token"),
		"prometheus.yaml": strings.ReplaceAll(readFile(t, filepath.Join(directory, "prometheus.yaml")), "interval: 15s", "interval: 1s"),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o600))
	}
	address := d.getAddress("prometheus")
	d.startProcess("prometheus", exec.Command("prometheus", "--config.file", filepath.Join(directory, "prometheus.yaml"),
		"--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", address))

	waitForReply := func(path string, isExpected func(body string) bool) {
		t.Helper()
		waitUntil(t, path+" has the expected reply", func(ctx context.Context) error {
			if _, body, err := fetchURL(ctx, http.DefaultClient, "http://"+address+"/api/v1/"+path, ""); err != nil || !isExpected(body) {
				return fmt.Errorf("body %.2000s, error %w", body, err)
			}
			return nil
		})
	}
	waitForAlert := func(name string) {
		t.Helper()
		waitForReply("alerts", func(body string) bool { return strings.Contains(body, `"`+name+`"`) })
	}
	waitForReply("query?query=sum(up)", func(body string) bool { return strings.Contains(body, fmt.Sprintf(`"%d"]`, len(allNodes))) })
	ruleCount := strings.Count(readFile(t, filepath.Join(directory, "alerts.yaml")), "- alert:")
	waitForReply("rules", func(body string) bool { return strings.Count(body, `"health":"ok"`) == ruleCount })
	for _, name := range []string{"ZorvaneNodeDown", "ZorvaneMetastoreNoLeader", "ZorvaneNoController"} {
		waitForReply("alerts", func(body string) bool { return !strings.Contains(body, name) })
	}

	d.stopNode("metastore-0")
	d.stopNode("metastore-1")
	waitForAlert("ZorvaneNodeDown")
	waitForAlert("ZorvaneMetastoreNoLeader")
	_, stderr, err := runWithTimeout(t, d.newCommand("status"))
	require.Error(t, err)
	require.Contains(t, stderr, "the metastore has no quorum")
	d.stopNode("catalog-0")
	d.stopNode("catalog-1")
	waitForAlert("ZorvaneNoController")
}
