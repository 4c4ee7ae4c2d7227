package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify/notifytest"
	"github.com/zorvane/zorvane/internal/platform/freeport"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

const errorCountSQL = "SELECT service, count(*) AS n FROM logs WHERE level = 'error' GROUP BY 1 HAVING n > 1"

// alertingTenant is one scenario's tenant and webhook.
type alertingTenant struct {
	*client.Client
	t        *testing.T
	cluster  *devclustertest.Cluster
	id, key  string
	receiver *notifytest.Receiver
}

func (a *alertingTenant) ingestErrors(service string, age time.Duration) {
	a.t.Helper()
	line := fmt.Sprintf(`{"_time": %q, "level": "error", "service": %q, "http.status": 503}`+"\n", time.Now().Add(-age).Format(time.RFC3339Nano), service)
	_, err := a.Ingest(a.t.Context(), client.IngestRequest{Table: tenant.Logs, Body: []byte(line + line)})
	require.NoError(a.t, err)
}

func (a *alertingTenant) newRule(window time.Duration) api.AlertRule {
	return api.AlertRule{
		ID: "errors", Title: "Errors", SQL: errorCountSQL, Range: tenant.Duration(window), Every: tenant.Duration(10 * time.Second),
		AlertDestination: api.AlertDestination{Webhook: a.receiver.URL},
	}
}

func (a *alertingTenant) putRule(rule api.AlertRule) {
	a.t.Helper()
	_, err := a.PutAlert(a.t.Context(), rule)
	require.NoError(a.t, err)
}

func (a *alertingTenant) waitUntil(check func(*assert.CollectT)) {
	a.t.Helper()
	require.EventuallyWithT(a.t, check, devclustertest.Timeout, 100*time.Millisecond)
}

func (a *alertingTenant) waitForState(expected api.AlertState) (alert api.Alert) {
	a.t.Helper()
	a.waitUntil(func(c *assert.CollectT) {
		var err error
		alert, err = a.GetAlert(a.t.Context(), "errors")
		require.NoError(c, err)
		require.Equal(c, expected, alert.State, alert.Reason)
	})
	return alert
}

// waitForNotifications waits until the webhook has got exactly the expected ones, as "service status", in any order.
func (a *alertingTenant) waitForNotifications(expected ...string) {
	a.t.Helper()
	a.waitUntil(func(c *assert.CollectT) {
		var actual []string
		for _, n := range a.receiver.List() {
			actual = append(actual, n.Labels["service"]+" "+n.Status)
		}
		require.ElementsMatch(c, expected, actual)
	})
}

func (a *alertingTenant) createClient(scope tenant.Scope, tables ...tenant.Table) *client.Client {
	a.t.Helper()
	key, err := a.cluster.Admin.CreateKeyWithOptions(a.t.Context(), a.id, api.CreateKeyRequest{Scopes: []tenant.Scope{scope}, KeyOptions: tenant.KeyOptions{Tables: tables}})
	require.NoError(a.t, err)
	return a.WithToken(key.Secret)
}

func (a *alertingTenant) runCommand(input string, arguments ...string) string {
	a.t.Helper()
	command := exec.CommandContext(a.t.Context(), devclustertest.GetBinary(a.t), append([]string{"alert"}, arguments...)...)
	command.Env, command.Stdin = append(os.Environ(), "ZORVANE_KEY="+a.key, "ZORVANE_URL="+a.cluster.GetGatewayURLs()[0]), strings.NewReader(input)
	var notices strings.Builder
	command.Stderr = &notices
	output, err := command.Output()
	require.NoError(a.t, err, notices.String())
	return string(output)
}

func TestAlerts(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--object-faults", "none"}, Environment: []string{"ZORVANE_FLUSH_INTERVAL=200ms"}})
	// The scenarios mostly wait for windows, so they all run at once, whatever -parallel is.
	var scenarios sync.WaitGroup
	defer scenarios.Wait()
	for id, runScenario := range map[string]func(*alertingTenant){
		"webhook": testWebhook, "pending": testPendingAndFailingRule, "alertmanager": testAlertmanager, "tables": testLimitedKeys,
		"commands": testAlertCommands, "deleted-tenant": testDeletedTenant, "deleted-events": testDeletedEvents,
		"alertmanager-pair": testAlertmanagerPair,
	} {
		scenarios.Go(func() {
			t.Run(id, func(t *testing.T) {
				key := cluster.CreateTenant(id, nil)
				runScenario(&alertingTenant{Client: cluster.Admin.WithToken(key), t: t, cluster: cluster, id: id, key: key, receiver: notifytest.Start(t)})
			})
		})
	}
}

func testWebhook(a *alertingTenant) {
	t := a.t
	a.putRule(a.newRule(10 * time.Second))
	a.waitForState(api.AlertOK)
	a.ingestErrors("cart", -time.Second) // It is acknowledged before the end of its window.
	a.waitForNotifications("cart firing", "cart resolved")
	firing, resolved := a.receiver.List()[0], a.receiver.List()[1]
	labels, annotations := map[string]string{"alertname": "errors", "zorvane_tenant": a.id, "service": "cart"}, map[string]string{"summary": "Errors", "n": "2"}
	expected := notify.WebhookMessage{
		Version: "4", GroupKey: `{}:{alertname="errors", service="cart", zorvane_tenant="webhook"}`, Status: "firing", Receiver: "zorvane",
		GroupLabels: labels, CommonLabels: labels, CommonAnnotations: annotations, ExternalURL: firing.Message.ExternalURL,
		Alerts: []notify.Alert{{
			Status: "firing", Labels: labels, Annotations: annotations, StartsAt: firing.StartsAt, Fingerprint: firing.Fingerprint,
			GeneratorURL: firing.Message.ExternalURL + "/#/alerts/errors",
		}},
	}
	require.Equal(t, expected, firing.Message)
	require.Contains(t, a.cluster.GetGatewayURLs(), expected.ExternalURL)
	expected.Status, expected.Alerts[0].Status, expected.Alerts[0].EndsAt = "resolved", "resolved", firing.StartsAt.Add(10*time.Second)
	require.Equal(t, expected, resolved.Message)
	require.NotEqual(t, firing.Key, resolved.Key)

	history, err := a.GetAlertHistory(t.Context(), "errors")
	require.NoError(t, err)
	tested, err := a.TestAlert(t.Context(), a.newRule(10*time.Second), api.TimeRange{})
	require.NoError(t, err)
	require.Len(t, history.Instances, 1)
	history.Instances[0].Notification = ""
	require.Equal(t, history.Instances, tested.Instances)
	require.Equal(t, 361, tested.WindowCount)
}

func testPendingAndFailingRule(a *alertingTenant) {
	a.ingestErrors("cart", time.Minute)
	rule := a.newRule(time.Hour)
	rule.For = tenant.Duration(10 * time.Second)
	a.putRule(rule)
	pending := a.waitForState(api.AlertPending).Instances[0]
	require.Empty(a.t, a.receiver.List())
	firing := a.waitForState(api.AlertFiring).Instances[0]
	require.Equal(a.t, pending.ActiveAt, firing.ActiveAt)
	require.GreaterOrEqual(a.t, firing.StartsAt.Sub(firing.ActiveAt), 10*time.Second)

	rule.SQL = "SELECT service, sum(CAST(service AS INTEGER)) AS n FROM logs GROUP BY 1"
	a.putRule(rule)
	failed := a.waitForState(api.AlertError)
	require.Contains(a.t, failed.Reason, "cart")
	require.Equal(a.t, api.AlertFiring, failed.Instances[0].State)
	require.Len(a.t, failed.Instances, 1)
	a.waitForNotifications("cart firing", " firing")
	health := slices.DeleteFunc(a.receiver.List(), func(n notifytest.Notification) bool { return n.Labels["service"] == "cart" })[0]
	require.Equal(a.t, map[string]string{"alertname": "errors", "zorvane_tenant": a.id, "zorvane_health": "degraded"}, health.Labels)
	require.Contains(a.t, health.Annotations, "failed_windows")
	require.NotContains(a.t, fmt.Sprint(health), "cart")
	require.NoError(a.t, a.DeleteAlert(a.t.Context(), "errors"))
	a.waitForNotifications("cart firing", " firing", "cart resolved", " resolved")
}

// startAlertmanager returns the URL of an Alertmanager that sends every alert to webhookURL at once. arguments replace the flag that disables clustering.
func startAlertmanager(t *testing.T, webhookURL string, arguments ...string) string {
	program, err := exec.LookPath("prometheus-alertmanager")
	if err != nil {
		t.Skip("prometheus-alertmanager is not on PATH")
	}
	directory := t.TempDir()
	configuration := fmt.Sprintf(`{route: {receiver: hook, group_by: ["..."], group_wait: 0s, group_interval: 1s}, receivers: [{name: hook, webhook_configs: [{url: %q}]}]}`, webhookURL)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config.yml"), []byte(configuration), 0o600))
	address, err := freeport.Probe("127.0.0.1:0")
	require.NoError(t, err)
	if arguments == nil {
		arguments = []string{"--cluster.listen-address="}
	}
	command := exec.CommandContext(t.Context(), program, append(arguments, "--config.file=config.yml", "--storage.path=data", "--web.listen-address="+address.String())...)
	command.Dir = directory
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return "http://" + address.String()
}

func testAlertmanager(a *alertingTenant) {
	rule := a.newRule(time.Hour)
	rule.SQL = `SELECT service, http.status, count(*) FROM logs GROUP BY ALL`
	rule.AlertDestination = api.AlertDestination{Alertmanager: startAlertmanager(a.t, a.receiver.URL)}
	a.ingestErrors("cart", time.Minute)
	a.ingestErrors("auth", time.Minute)
	a.putRule(rule)
	a.waitForNotifications("cart firing", "auth firing")
	require.Equal(a.t, "503", a.receiver.List()[0].Labels["http_status"])
	rule.SQL += " HAVING service = 'auth'"
	a.putRule(rule)
	a.waitForNotifications("cart firing", "auth firing", "cart resolved")
}

func testLimitedKeys(a *alertingTenant) {
	t, ctx, rule := a.t, a.t.Context(), a.newRule(time.Hour)
	a.ingestErrors("secret", time.Minute)
	a.putRule(rule)
	a.waitForNotifications("secret firing")
	_, err := a.PutSilence(ctx, api.Silence{ID: "wide", Matchers: map[string]string{"host": "secret"}, Duration: tenant.Duration(time.Hour)})
	require.NoError(t, err)

	reader := a.createClient(tenant.ScopeRead)
	alert, err := reader.GetAlert(ctx, "errors")
	require.NoError(t, err)
	require.Equal(t, strings.TrimSuffix(rule.Webhook, "secret")+"...", alert.Webhook)
	require.Equal(t, http.StatusForbidden, client.GetStatus(reader.DeleteAlert(ctx, "errors")))

	limited, spansRule := a.createClient(tenant.ScopeQuery, tenant.Spans), rule
	spansRule.SQL = strings.Replace(rule.SQL, "logs", "spans", 1)
	for requestLine, body := range map[string]any{
		"GET /v1/alerts/errors": nil, "GET /v1/alerts/errors/history": nil, "DELETE /v1/alerts/errors": nil, "PUT /v1/alerts/errors": spansRule,
		"PUT /v1/alerts/other": map[string]string{"title": "Other", "sql": rule.SQL}, "POST /v1/alerts/test": rule, "DELETE /v1/silences/wide": nil,
	} {
		method, path, _ := strings.Cut(requestLine, " ")
		require.Equal(t, http.StatusForbidden, client.GetStatus(limited.CallJSON(ctx, method, path, body, nil)), requestLine)
	}
	requireNoSecret := func(paths ...string) {
		for _, path := range paths {
			var reply json.RawMessage
			require.NoError(t, limited.CallJSON(ctx, http.MethodGet, path, nil, &reply))
			require.NotContains(t, string(reply), `"secret"`, path)
			require.NotContains(t, string(reply), "FROM logs", path)
		}
	}
	unusedItemRule := api.AlertRule{ID: "unused", Title: "Unused item", SQL: "WITH unused AS (SELECT 1 FROM logs) SELECT name FROM spans"}
	_, err = limited.PutAlert(ctx, unusedItemRule)
	require.Equal(t, http.StatusForbidden, client.GetStatus(err))
	a.putRule(unusedItemRule)
	_, err = limited.GetAlert(ctx, "unused")
	require.Equal(t, http.StatusForbidden, client.GetStatus(err))
	requireNoSecret("/v1/alerts", "/v1/silences", "/v1/queries")
	a.putRule(spansRule)
	a.waitForNotifications("secret firing", "secret resolved")
	requireNoSecret("/v1/alerts/errors", "/v1/alerts/errors/history")
}

func testAlertCommands(a *alertingTenant) {
	t := a.t
	a.ingestErrors("cart", 2*time.Minute)
	require.Regexp(t, `firing .* service="cart" +n="2"`, a.runCommand("", "test", "--sql", errorCountSQL, "--start", "10m"))
	silenceID := strings.TrimSpace(a.runCommand("", "silence", "--label", "service=cart", "--duration", "2d", "--comment", "planned work"))
	require.Regexp(t, silenceID+`.*service="cart" +planned work`, a.runCommand("", "silences"))
	a.runCommand("", "put", "errors", "--sql", errorCountSQL, "--range", "1h", "--every", "10s")
	a.runCommand("", "put", "errors", "--webhook", a.receiver.URL)
	a.waitForState(api.AlertFiring)
	require.Regexp(t, `errors +firing +1 +10s +1h`, a.runCommand("", "list"))
	require.Regexp(t, `firing .* silenced +service="cart"`, a.runCommand("", "get", "errors"))
	require.Empty(t, a.receiver.List())
	a.runCommand("", "unsilence", silenceID)
	a.waitForNotifications("cart firing")
	a.runCommand(strings.Replace(a.runCommand("", "get", "errors", "--json"), "'error'", "'fatal'", 1), "put", "errors", "--file", "-")
	a.waitForNotifications("cart firing", "cart resolved")
	require.Regexp(t, `resolved .* service="cart"`, a.runCommand("", "history", "errors"))
	a.runCommand("", "delete", "errors")
	require.NotContains(t, a.runCommand("", "list"), "errors")
}

func testDeletedEvents(a *alertingTenant) {
	a.ingestErrors("secret", time.Minute)
	a.ingestErrors("kept", time.Minute)
	rule := a.newRule(time.Hour)
	rule.Every = tenant.Duration(30 * time.Second)
	a.putRule(rule)
	a.waitForNotifications("secret firing", "kept firing")
	_, err := a.createClient(tenant.ScopeAdmin).DeleteEvents(a.t.Context(), api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Where: "service = 'secret'"}})
	require.NoError(a.t, err)
	history, err := a.GetAlertHistory(a.t.Context(), "errors")
	require.NoError(a.t, err)
	require.NotContains(a.t, fmt.Sprint(history), "secret")

	a.waitForNotifications("secret firing", "kept firing", "secret resolved")
	history, err = a.GetAlertHistory(a.t.Context(), "errors")
	require.NoError(a.t, err)
	require.Len(a.t, history.Instances, 2)
	for _, instance := range history.Instances {
		require.Equal(a.t, instance.State == api.AlertResolved, instance.IsErased)
	}
}

func testDeletedTenant(a *alertingTenant) {
	a.ingestErrors("old", time.Minute)
	a.receiver.IsDead.Store(true)
	a.putRule(a.newRule(time.Hour))
	require.Equal(a.t, "waiting", a.waitForState(api.AlertFiring).Instances[0].Notification)
	_, err := a.cluster.Admin.DeleteTenant(a.t.Context(), a.id)
	require.NoError(a.t, err)

	a.Client = a.WithToken(a.cluster.CreateTenant(a.id, nil))
	list, err := a.ListAlerts(a.t.Context())
	require.NoError(a.t, err)
	require.Empty(a.t, list.Alerts)
	a.putRule(a.newRule(time.Hour))
	a.waitForState(api.AlertOK)
	a.receiver.IsDead.Store(false)
	a.ingestErrors("new", 0)
	a.waitForNotifications("new firing")
}
