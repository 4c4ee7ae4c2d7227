package clients

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/elastic/go-elasticsearch/v8"
	"github.com/elastic/go-elasticsearch/v8/esutil"
	"github.com/stretchr/testify/require"
)

// TestElasticsearchShippers takes each client through a lost reply and a throttle.
func TestElasticsearchShippers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--object-faults", "none")
	for name, send := range map[string]func(t *testing.T, url, key string){
		"official": sendWithOfficialClient, "rsyslog": sendWithRsyslog, "rsyslog-restarted": sendWithRestartedRsyslog,
		"rsyslog-memory-queue": sendWithRsyslogMemoryQueue,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			limits := object{"ingest_events_per_second": 200, "ingest_burst_events": 200}
			if strings.HasPrefix(name, "rsyslog") {
				_, limits["event_id_field"], _ = strings.Cut(regexp.MustCompile(`event_id_field=\w+`).FindString(readAgentsPage(t)), "=")
			}
			key := c.createTenant(t, name, limits)
			proxy := startFaultProxy(t, c.getNode(t, "gateway-0"), clusterNode{}, false, lostReply)
			send(t, proxy.URL+"/elasticsearch", key)
			const sql, expected = "SELECT count(*), count(DISTINCT message), _index FROM logs GROUP BY 3", `[[1000,1000,"app"]]`
			c.waitForResult(t, key, "SELECT count(DISTINCT message) FROM logs", "[[1000]]")
			c.callAPI(t, adminToken, http.MethodPost, "/admin/v1/compact", object{}, nil)
			require.Equal(t, expected, c.queryRows(t, key, sql))
			require.Positive(t, c.countThrottles(t, key))
		})
	}
}

func sendWithOfficialClient(t *testing.T, url, key string) {
	client, err := elasticsearch.NewClient(elasticsearch.Config{
		Addresses: []string{url}, Username: "any", Password: key, CompressRequestBody: true,
		RetryOnStatus: []int{http.StatusTooManyRequests, http.StatusServiceUnavailable}, MaxRetries: 1000,
		RetryBackoff: func(int) time.Duration { return 200 * time.Millisecond },
	})
	require.NoError(t, err)
	info, err := client.Info()
	require.NoError(t, err)
	require.Contains(t, info.String(), `"number":"8.`)
	indexer, err := esutil.NewBulkIndexer(esutil.BulkIndexerConfig{Client: client, Index: "app", NumWorkers: 1, FlushBytes: 20_000})
	require.NoError(t, err)
	for index := range 1000 {
		document := fmt.Sprintf(`{"@timestamp":%q,"message":"line %d"}`, time.Now().Format(time.RFC3339Nano), index)
		require.NoError(t, indexer.Add(t.Context(), esutil.BulkIndexerItem{Action: "create", Body: strings.NewReader(document)}))
	}
	require.NoError(t, indexer.Add(t.Context(), esutil.BulkIndexerItem{Action: "delete", DocumentID: "1"}))
	require.NoError(t, indexer.Close(t.Context()))
	require.Equal(t, []uint64{1000, 1}, []uint64{indexer.Stats().NumCreated, indexer.Stats().NumFailed})
}

func sendWithRsyslog(t *testing.T, url, key string) {
	startRsyslog(t, createRsyslogDirectory(t), url, key)
}

func sendWithRsyslogMemoryQueue(t *testing.T, url, key string) {
	startRsyslog(t, createRsyslogDirectory(t), url, key, `queue.type="disk"`, `queue.type="linkedlist"`, `queue.timeoutShutdown="86400000"`, "")
}

// sendWithRestartedRsyslog stops rsyslog as a service manager does, while it retries a batch.
func sendWithRestartedRsyslog(t *testing.T, url, key string) {
	var requestCount atomic.Int64
	unavailable := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		panic(http.ErrAbortHandler)
	}))
	defer unavailable.Close()
	directory := createRsyslogDirectory(t)
	daemon := startRsyslog(t, directory, unavailable.URL+"/elasticsearch", key)
	require.Eventually(t, func() bool {
		queued, _ := os.ReadFile(filepath.Join(directory, "queued.log"))
		return strings.Count(string(queued), "\n") == 1000 && requestCount.Load() > 1
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, daemon.Process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(3*time.Second, func() { _ = daemon.Process.Kill() }).Stop()
	_ = daemon.Wait()
	require.NoError(t, os.Remove(filepath.Join(directory, "input.log")))
	startRsyslog(t, directory, url, key)
}

func createRsyslogDirectory(t *testing.T) string {
	if _, err := exec.LookPath("rsyslogd"); err != nil {
		t.Skip("the rsyslogd program is not on PATH")
	}
	directory := t.TempDir()
	var lines []byte
	for index := range 1000 {
		lines = fmt.Appendln(lines, "line", index)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "input.log"), lines, 0o600))
	return directory
}

// startRsyslog runs the example of docs/agents.md, edited by the old and new strings in replacements.
// It copies each line to queued.log after adding it to that action's queue.
func startRsyslog(t *testing.T, directory, url, key string, replacements ...string) *exec.Cmd {
	example := regexp.MustCompile(`(?m)^    (template\(.*)\n((?:    .*\n)+)`).FindStringSubmatch(readAgentsPage(t))
	require.NotNil(t, example)
	rules := strings.NewReplacer(append(replacements,
		"http://127.0.0.1:8420/elasticsearch", url,
		`pwd="KEY"`, `pwd="`+key+`" searchIndex="app" action.resumeInterval="1" queue.dequeueBatchSize="250"`)...).Replace(example[2])
	require.Contains(t, rules, url)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "rsyslog.conf"), fmt.Appendf(nil, `
		global(workDirectory="%[1]s")
		module(load="imfile")
		module(load="omelasticsearch")
		input(type="imfile" file="%[1]s/input.log" tag="test" ruleset="ship")
		%[2]s
		ruleset(name="ship") {
			%[3]s
			action(type="omfile" file="%[1]s/queued.log")
		}`, directory, example[1], rules), 0o600))
	daemon := exec.CommandContext(t.Context(), "rsyslogd", "-n", "-iNONE", "-f", filepath.Join(directory, "rsyslog.conf"))
	daemon.Stderr = t.Output()
	require.NoError(t, daemon.Start())
	t.Cleanup(func() { _ = daemon.Wait() })
	return daemon
}
