package e2e

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// ruleSession is one tenant, whose events go through another gateway than its changes of rules.
type ruleSession struct {
	*client.Client
	t              *testing.T
	key, ingestURL string
}

func startRuleSession(t *testing.T, cluster *devclustertest.Cluster, id string, limits map[string]any) *ruleSession {
	_, err := cluster.Admin.PutTenant(t.Context(), id, limits)
	require.NoError(t, err)
	key, err := cluster.Admin.CreateKey(t.Context(), id, tenant.ScopeIngest, tenant.ScopeQuery, tenant.ScopeAdmin)
	require.NoError(t, err)
	urls := cluster.GetGatewayURLs()
	return &ruleSession{Client: client.New(client.Config{URLs: urls[:1], Token: key.Secret}), t: t, key: key.Secret, ingestURL: urls[1]}
}

// postEvents returns status 0 if the gateway does not answer.
func (s *ruleSession) postEvents(path, contentType, body string) (status int, dropped, reply string) {
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.ingestURL+path, strings.NewReader(body))
	require.NoError(s.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + s.key}, "Content-Type": {contentType}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, "", err.Error()
	}
	defer response.Body.Close()
	contents, _ := io.ReadAll(response.Body)
	return response.StatusCode, response.Header.Get(api.DroppedEventsHeader), string(contents)
}

func (s *ruleSession) requireStored(path, contentType, body, expectedDropped string) (reply string) {
	s.t.Helper()
	status, dropped, reply := s.postEvents(path, contentType, body)
	require.Contains(s.t, []int{http.StatusOK, http.StatusNoContent}, status, reply)
	require.Equal(s.t, expectedDropped, dropped, path)
	return reply
}

// putRules returns once the other gateway applies rules. It finds that out with events of the table "events".
func (s *ruleSession) putRules(rules ...api.Rule) {
	marker := fmt.Sprint("marker", time.Now().UnixNano())
	require.NoError(s.t, s.PutRules(s.t.Context(), append(rules, api.Rule{Action: api.RuleDrop, Table: "events", Search: marker})...))
	s.waitUntilDropped(marker)
}

func (s *ruleSession) waitUntilDropped(message string) {
	require.Eventually(s.t, func() bool {
		_, dropped, _ := s.postEvents("/v1/ingest/events", "text/plain", message)
		return dropped == "1"
	}, devclustertest.Timeout, 20*time.Millisecond)
}

func (s *ruleSession) queryRows(sql string) string {
	response, err := s.Query(s.t.Context(), api.QueryRequest{SQL: sql, ReadOptions: api.ReadOptions{WaitForIngest: true}})
	require.NoError(s.t, err)
	return fmt.Sprintf("%s", response.Rows)
}

var (
	dropDebugRule   = api.Rule{Action: api.RuleDrop, Search: "level:debug"}
	redactEmailRule = api.Rule{Action: api.RuleRedact, Pattern: `[a-z]+@example\.com`, Replacement: new("[email]")}
)

func TestRules(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Environment: []string{"ZORVANE_FLUSH_INTERVAL=200ms"}})
	t.Run("healthy", func(t *testing.T) {
		for name, runScenario := range map[string]func(*testing.T, *devclustertest.Cluster){
			"every protocol": testRulesOnEveryProtocol, "retries": testRetriesAcrossRuleChanges, "searches": testDropMatchesWhatASearchFinds, "limits": testRuleLimits,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				runScenario(t, cluster)
			})
		}
	})
	t.Run("no metastore", func(t *testing.T) { testRulesWithoutTheMetastore(t, cluster) })
}

func testRulesOnEveryProtocol(t *testing.T, cluster *devclustertest.Cluster) {
	const jsonType, secret = "application/json", "qzxvkjwy"
	s := startRuleSession(t, cluster, "protocols", nil)
	s.putRules(dropDebugRule, redactEmailRule)
	reply := ""
	for _, request := range [][3]string{
		{"/v1/ingest/logs", "text/csv", "level,message\ndebug,SECRET\ninfo,by SECRET@example.com\n"},
		{"/v1/ingest/logs", "text/plain", "level=debug msg=SECRET\nby SECRET@example.com\n"},
		{"/v1/logs", jsonType, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"severityNumber":5,"body":{"stringValue":"SECRET"}},{"body":{"stringValue":"by SECRET@example.com"}}]}]}]}`},
		{"/loki/api/v1/push", jsonType, `{"streams":[{"stream":{"level":"debug"},"values":[["1799380800000000001","SECRET"]]},{"stream":{"a":"b"},"values":[["1799380800000000002","by SECRET@example.com"]]}]}`},
		{"/elasticsearch/_bulk", "application/x-ndjson", "{\"index\":{}}\n{\"level\":\"DEBUG\",\"message\":\"SECRET\"}\n{\"index\":{}}\n{\"message\":\"by SECRET@example.com\"}\n"},
		{"/v1/ingest/logs", jsonType, `{"level":"debug","message":"SECRET"}{"_time":"2027-01-08T00:00:00.5Z","message":"by SECRET@example.com"}`},
	} {
		reply = s.requireStored(request[0], request[1], strings.ReplaceAll(request[2], "SECRET", secret), "1")
	}
	require.JSONEq(t, `{"accepted": 1, "dropped": 1}`, reply)
	require.Equal(t, `[["by [email]" 6]]`, s.queryRows("SELECT message, count(*) FROM logs GROUP BY 1"))
	status, err := s.GetUsage(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 7, status.Usage.DroppedEvents, "one of each request, and the marker")

	hasEvent := false
	require.NoError(t, filepath.WalkDir(cluster.Directory, func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.Type().IsRegular() && (strings.Contains(path, "queue-") || strings.Contains(path, "object-store-")) {
			contents, _ := os.ReadFile(path) // The file may be gone.
			require.False(t, bytes.Contains(contents, []byte(secret)), path)
			hasEvent = hasEvent || bytes.Contains(contents, []byte("by [email]"))
		}
		return nil
	}))
	require.True(t, hasEvent, "the search of the disks must be able to find a message")
}

func testRetriesAcrossRuleChanges(t *testing.T, cluster *devclustertest.Cluster) {
	s := startRuleSession(t, cluster, "retries", map[string]any{"event_id_field": "id"})
	formatPush := func(users ...string) string {
		var records []string
		for index, user := range users {
			records = append(records, fmt.Sprintf(`["%d","%s@example.com"]`, 1799380800000000001+index, user))
		}
		return `{"streams":[{"stream":{"app":"a"},"values":[` + strings.Join(records, ",") + `]}]}`
	}
	const oldRequest = `{"_time":"2026-01-08T00:00:00.5Z","user":"ann@example.com"}{"_time":"2026-02-08T00:00:00.5Z","user":"bob@example.com"}`
	firstAttempt, regrouped := formatPush("ann", "bob", "cat"), formatPush("ann", "bob", "cat", "dan")
	s.requireStored("/loki/api/v1/push", "application/json", firstAttempt, "")
	s.requireStored("/v1/ingest/spans", "application/json", oldRequest+`{"id":"ann@example.com"}`, "")
	require.Equal(t, "[[3]]", s.queryRows("SELECT count(*) FROM logs"))

	s.putRules(api.Rule{Action: api.RuleDrop, Table: "logs", Search: "ann"}, redactEmailRule)
	s.requireStored("/loki/api/v1/push", "application/json", firstAttempt, "1")
	s.requireStored("/loki/api/v1/push", "application/json", regrouped, "1")
	s.requireStored("/loki/api/v1/push", "application/json", formatPush("ann", "eve", "fay", "gus"), "1") // Another sender's events differ only before redaction.
	s.requireStored("/v1/ingest/spans", "application/json", oldRequest+`{"id":"ann@example.com"}`, "")
	s.requireStored("/v1/ingest/spans", "application/json", `{"id":"ann@example.com"}{"id":"bob@example.com"}{"id":"cat@example.com"}`, "")
	require.Equal(t, "[[7]]", s.queryRows("SELECT count(*) FROM logs"))

	s.putRules()
	s.requireStored("/loki/api/v1/push", "application/json", regrouped, "")
	s.requireStored("/v1/ingest/spans", "application/json", `{"id":"cat@example.com"}`, "")
	require.Equal(t, `[["[email]" 4] ["ann@example.com" 1] ["bob@example.com" 1] ["cat@example.com" 1]]`, s.queryRows("SELECT message, count(*) FROM logs GROUP BY 1 ORDER BY 1"))
	require.Equal(t, `[["[email]" 2] ["ann@example.com" 1] [null 2]]`, s.queryRows("SELECT id, count(*) FROM spans GROUP BY 1 ORDER BY 1"))
}

func testDropMatchesWhatASearchFinds(t *testing.T, cluster *devclustertest.Cluster) {
	s := startRuleSession(t, cluster, "searches", nil)
	var body strings.Builder
	for index := range 600 {
		fmt.Fprintf(&body, `{"_time":"2027-01-0%dT00:00:00Z",%s,%s,%s}`, 1+index%7,
			[]string{`"level":"DEBUG"`, `"level":20`, `"severity":"warn"`, `"level":"error"`, `"n":null`}[index%5],
			[]string{`"status":500`, `"status":"404"`, `"status":200.5`, `"status":true`, `"tags":["a",{"k":"\u0076"}]`, `"http":{"ip":"10.1.2.3"}`}[index/5%6],
			[]string{`"message":"level=debug took=250ms"`, `"message":"{\"app\":\"cart\"}"`, `"app":"cart-api","message":"user 7 logged in"`, `"message":"i/o timeout"`}[index/30%4])
	}
	s.requireStored("/v1/ingest/spans", "application/json", body.String(), "")
	for _, search := range []string{
		"level:debug", "level:>=warn", "-level:debug", "timeout OR 404", `"i/o timeout" -status:500`, "status:>=400", "status:true", "status:*", "app:cart", "app:cart*",
		"took:>200ms", "http.ip:10.0.0.0/8", "tags.k:v", `tags:a`, `message=~"^user \d"`, "user <*> logged in", "_time:<2027-01-03 NOT (level:error OR *imeou*)", "*",
	} {
		s.putRules(api.Rule{Action: api.RuleDrop, Table: "logs", Search: search})
		_, dropped, _ := s.postEvents("/v1/ingest/logs", "application/json", body.String())
		require.Equal(t, s.queryRows("SELECT count(*) FROM spans WHERE search('"+search+"')"), "[["+dropped+"]]", search) // Each search matches some.
	}
}

func testRuleLimits(t *testing.T, cluster *devclustertest.Cluster) {
	s := startRuleSession(t, cluster, "limits", nil)
	s.putRules(api.Rule{Action: api.RuleRedact, Field: "m", Pattern: "a.*b|a"})
	_, _, reply := s.postEvents("/v1/ingest/logs", "application/json", `{"m":"`+strings.Repeat("a", 1<<20)+`"}`)
	require.Contains(t, reply, "rule_time_exceeded")
	s.requireStored("/v1/ingest/logs", "application/json", `{"m":"`+strings.Repeat("a", 2000)+`"}`, "") // It takes longer than a small request may.

	require.ErrorContains(t, s.WithToken(cluster.CreateTenant("limits", nil)).PutRules(t.Context()), "missing_scope")
	limited, err := cluster.Admin.CreateKeyWithOptions(t.Context(), "limits", api.CreateKeyRequest{
		Scopes: []tenant.Scope{tenant.ScopeAdmin}, KeyOptions: tenant.KeyOptions{Tables: tenant.TableSet{tenant.Spans}},
	})
	require.NoError(t, err)
	require.Equal(t, http.StatusForbidden, client.GetStatus(s.WithToken(limited.Secret).PutRules(t.Context())))
	require.ErrorContains(t, s.CallJSON(t.Context(), http.MethodPut, "/v1/rules", struct{}{}, nil), "invalid_rules")
	require.ErrorContains(t, s.PutRules(t.Context(), api.Rule{Action: api.RuleDrop, Table: "missing", Search: "a"}), "invalid_rules")
	_, _, reply = s.postEvents("/v1/ingest/logs", "application/json", `{"m":"`+strings.Repeat("a", 1<<20)+`"}`)
	require.Contains(t, reply, "rule_time_exceeded", "neither the refused changes nor that of the tenant's limits may remove the rules")
}

func testRulesWithoutTheMetastore(t *testing.T, cluster *devclustertest.Cluster) {
	s := startRuleSession(t, cluster, "outage", nil)
	command := exec.CommandContext(t.Context(), devclustertest.GetBinary(t), "rules", "put", "-")
	command.Env, command.Stdin = []string{"ZORVANE_URL=" + s.ingestURL, "ZORVANE_KEY=" + s.key}, strings.NewReader(`[{"action": "drop", "search": "outage"}]`)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	gateway := cluster.ListNodes("gateway")[1]
	require.Eventually(t, func() bool {
		contents, _ := os.ReadFile(filepath.Join(gateway.DataDir, "rules"))
		return bytes.Contains(contents, []byte("outage"))
	}, devclustertest.Timeout, 20*time.Millisecond)
	for _, member := range cluster.ListNodes("metastore") {
		cluster.SignalNode(member.Name, syscall.SIGSTOP)
		defer cluster.SignalNode(member.Name, syscall.SIGCONT)
	}
	restartAndPost := func() (reply string) {
		cluster.SignalNode(gateway.Name, syscall.SIGKILL)
		require.Eventually(t, func() bool {
			if cluster.GetNode(gateway.Name).PID == gateway.PID {
				return false
			}
			var status int
			status, _, reply = s.postEvents("/v1/ingest/logs", "text/plain", "outage")
			return status == http.StatusOK || strings.Contains(reply, "rules_unavailable")
		}, devclustertest.Timeout, 20*time.Millisecond)
		gateway = cluster.GetNode(gateway.Name)
		return reply
	}
	require.Contains(t, restartAndPost(), `"dropped":1`)
	cluster.SignalNode(gateway.Name, syscall.SIGSTOP)
	require.NoError(t, os.Remove(filepath.Join(gateway.DataDir, "rules")))
	require.Contains(t, restartAndPost(), "rules_unavailable")
}
