package promises

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// limitDelay is the time within which a change of limits takes effect.
const limitDelay = 5 * time.Second

// offerLoad sends body to the gateways every interval for duration, without retries. It returns the number of
// acknowledged and of throttled requests, and the time from the first request to the last response.
func offerLoad(t *testing.T, n *tenant, gatewayURLs []string, body string, interval, duration time.Duration) (accepted, throttled int, elapsed time.Duration) {
	var senders sync.WaitGroup
	var acceptedCount, throttledCount atomic.Int64
	start := time.Now()
	for index := range int(duration / interval) {
		time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		senders.Go(func() {
			reply := sendRequest(http.MethodPost, gatewayURLs[index%len(gatewayURLs)]+"/v1/ingest/logs", n.key, body, "Idempotency-Key", rand.Text())
			assert.NoError(t, reply.checkErrorForm())
			if reply.status == http.StatusOK {
				acceptedCount.Add(1)
			} else if assert.Equal(t, http.StatusTooManyRequests, reply.status, "%s", reply) {
				throttledCount.Add(1)
			}
		})
	}
	senders.Wait()
	return int(acceptedCount.Load()), int(throttledCount.Load()), time.Since(start)
}

func TestQuotasHoldForTheWholeCluster(t *testing.T) {
	c := getSharedCluster(t)
	const eventsPerRequest, requestsPerSecond = 50, 20
	body := strings.Repeat(`{"message":"`+strings.Repeat("x", 85)+"\"}\n", eventsPerRequest)
	eventLimits := object{"ingest_events_per_second": eventsPerRequest * requestsPerSecond, "ingest_burst_events": eventsPerRequest * requestsPerSecond * 2}
	var scenarios sync.WaitGroup
	for _, test := range []struct {
		name        string
		limits      object
		gatewayURLs []string
	}{
		{"events-first-gateway", eventLimits, c.gatewayURLs[:1]}, {"events-last-gateway", eventLimits, c.gatewayURLs[len(c.gatewayURLs)-1:]},
		{"events-all-gateways", eventLimits, c.gatewayURLs}, {"bytes-all-gateways", object{"ingest_bytes_per_second": len(body) * requestsPerSecond}, c.gatewayURLs},
	} {
		scenarios.Go(func() {
			t.Run(test.name, func(t *testing.T) {
				n := c.createTenant(t, test.name, nil)
				n.ingestLogs(t, body)
				n.setLimits(t, test.limits)
				time.Sleep(limitDelay)
				const duration = 10 * time.Second
				accepted, throttled, elapsed := offerLoad(t, n, test.gatewayURLs, body, time.Second/(3*requestsPerSecond), duration)
				t.Logf("%d accepted and %d throttled in %s, with a limit of %d per second and a burst of 2 s", accepted, throttled, elapsed, requestsPerSecond)
				assert.LessOrEqual(t, float64(accepted), 1.1*requestsPerSecond*(elapsed.Seconds()+2))
				if *timingFlag {
					assert.GreaterOrEqual(t, float64(accepted), 0.9*requestsPerSecond*(duration.Seconds()+2))
				}
				n.setLimits(t, nil)
				time.Sleep(limitDelay)
				later, throttled, _ := offerLoad(t, n, test.gatewayURLs, body, time.Second/(5*requestsPerSecond), time.Second)
				assert.Zero(t, throttled, "throttles %s after the limit was removed", limitDelay)
				c.forceCompaction(t)
				assert.Equal(t, (1+accepted+later)*eventsPerRequest, n.countRows(t, "logs"))
			})
		})
	}
	scenarios.Wait()
}

// TestQuotaHoldsUnderFaults offers three times the quota while one gateway is paused, and then without metadata quorum.
func TestQuotaHoldsUnderFaults(t *testing.T) {
	if !*timingFlag {
		t.Skip("the test asserts rates, and -promises.timing is not set")
	}
	c := startCluster(t, "quota", nil, "--gateways", "4")
	const requestsPerSecond, duration = 10, 20 * time.Second
	for _, paused := range [][]string{c.listNames("gateway")[3:], c.listNames("metastore")[1:]} {
		var tenants []*tenant
		for index := range 8 { // Each tenant's quota has an owner among the gateways.
			tenants = append(tenants, c.createTenant(t, fmt.Sprint(paused[0], "-", index), object{"ingest_events_per_second": 50 * requestsPerSecond}))
		}
		time.Sleep(limitDelay)
		c.signalNodes(t, syscall.SIGSTOP, paused...)
		var senders sync.WaitGroup
		for _, n := range tenants {
			senders.Go(func() {
				accepted, _, _ := offerLoad(t, n, c.gatewayURLs[:3], strings.Repeat("{}", 50), time.Second/(3*requestsPerSecond), duration)
				assert.InEpsilon(t, requestsPerSecond*(duration.Seconds()+2), accepted, 0.1, "%s accepted %d requests while %v was paused", n.id, accepted, paused)
			})
		}
		senders.Wait()
		c.signalNodes(t, syscall.SIGCONT, paused...)
	}
}

func TestRequestLargerThanBurst(t *testing.T) {
	c := getSharedCluster(t)
	for index, gatewayURL := range c.gatewayURLs {
		n := c.createTenant(t, fmt.Sprint("burst-", index), object{"ingest_events_per_second": 10, "ingest_burst_events": 100})
		requireStatus(t, http.StatusOK, sendRequest(http.MethodPost, gatewayURL+"/v1/ingest/logs", n.key, strings.Repeat("{}", 10000)))
		time.Sleep(time.Second)
		for _, url := range c.gatewayURLs {
			_, message := requireStatus(t, http.StatusTooManyRequests, sendRequest(http.MethodPost, url+"/v1/ingest/logs", n.key, strings.Repeat("{}", 50))).getError()
			require.Contains(t, message, "ingest_events_per_second of 10")
		}
		n.waitForRows(t, "logs", 10000)
	}
}

func TestRetentionCountsFromReceipt(t *testing.T) {
	c := getSharedCluster(t)
	const retention = 20 * time.Second
	expiring, kept := c.createTenant(t, "retention", object{"retention": retention.String()}), c.createTenant(t, "retention", nil)
	const body = `{"_time":"2001-01-01T00:00:00Z"} {"_time":"2100-01-01T00:00:00Z"} {}`
	start := time.Now()
	expiring.ingestLogs(t, body)
	kept.ingestLogs(t, body)
	c.forceCompaction(t)
	waitUntil(t, "the events expire", func() bool { return expiring.countRows(t, "logs") < 3 })
	require.GreaterOrEqual(t, time.Since(start), retention)
	waitUntil(t, "the files are removed", func() bool { return len(expiring.listFiles(t, "logs").Files) == 0 })
	require.Zero(t, expiring.countRows(t, "logs"))
	require.Equal(t, 3, kept.countRows(t, "logs"))
}

func generateUniqueEvents(eventCount int) string {
	var body strings.Builder
	for index := range eventCount {
		fmt.Fprintf(&body, `{"id":%d,"message":"request %s failed after %d attempts"}`+"\n", index, rand.Text(), index%7)
	}
	return body.String()
}

func TestQueryLimits(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "query-limits", nil)
	n.ingestLogs(t, generateUniqueEvents(100001))
	n.waitForRows(t, "logs", 100001)
	require.Len(t, n.runQueryRequest(t, object{"sql": "SELECT id FROM logs WHERE id > 0"}).Rows, 100000)
	require.Len(t, n.runQueryRequest(t, object{"sql": "SELECT id FROM logs GROUP BY id LIMIT 200000 OFFSET 1"}).Rows, 100000)
	require.Equal(t, "[[100000]]", n.queryRows(t, "SELECT id FROM logs ORDER BY id LIMIT 5 OFFSET 100000"))
	requireQueryError := func(sql, expectedCode string) {
		code, _ := requireStatus(t, http.StatusBadRequest, n.postJSON("/v1/query", object{"sql": sql, "no_cache": true})).getError()
		require.Equal(t, expectedCode, code, "%.100s", sql)
	}
	for _, sql := range []string{"* FROM logs", "id FROM logs LIMIT 100001", "DISTINCT id FROM logs", "id FROM logs GROUP BY id", "id FROM logs ORDER BY _time"} {
		requireQueryError("SELECT "+sql, "result_too_large")
	}
	requireQueryError("SELECT "+strings.Repeat("(", 100000)+"1"+strings.Repeat(")", 100000)+" FROM logs", "invalid_sql")
	requireQueryError("SELECT count(*) FROM logs WHERE search('"+strings.Repeat("(", 100000)+"a')", "invalid_sql")
	requireQueryError("SELECT repeat(message, 1000000000) FROM logs LIMIT 1", "query_evaluation_failed")
	exported := requireStatus(t, http.StatusOK, n.postJSON("/v1/export", object{}))
	require.Equal(t, 100001, strings.Count(string(exported.body), "\n"))

	n.setLimits(t, object{"query_memory_bytes": 32 << 20})
	time.Sleep(limitDelay)
	requireQueryError("SELECT count(DISTINCT repeat(message, 100)) FROM logs", "query_memory_limit")
	requireQueryError("SELECT repeat(message, 100) FROM logs LIMIT 90000", "query_memory_limit")

	slowSQL := "SELECT count(*) FROM logs WHERE id < 0"
	for index := range 20 { // 200 million hashes in all.
		slowSQL += fmt.Sprintf(" OR %smessage || '%d'%s = ''", strings.Repeat("md5(", 100), index, strings.Repeat(")", 100))
	}
	n.setLimits(t, object{"query_concurrency": 1, "query_timeout": "2s"})
	time.Sleep(limitDelay)
	requireQueryError(slowSQL, "query_timeout")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	replies := make(chan response, 40) // One query runs, and 16 may wait.
	for range cap(replies) {
		go func() {
			replies <- sendRequestContext(ctx, http.MethodPost, n.cluster.selectGateway()+"/v1/query", n.key, encodeJSON(object{"sql": slowSQL}))
		}()
	}
	throttleCount := 0
	for range cap(replies) / 2 {
		reply := <-replies
		require.NoError(t, reply.checkErrorForm())
		if code, _ := reply.getError(); reply.status == http.StatusTooManyRequests && code == "query_concurrency_limit" {
			throttleCount++
		}
	}
	require.Positive(t, throttleCount)
}

// TestQueryReadRateIsLimited asserts only a least duration, which a slow machine cannot violate.
func TestQueryReadRateIsLimited(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "read-rate", nil)
	n.ingestLogs(t, generateUniqueEvents(20000))
	n.cluster.forceCompaction(t)
	request := object{"sql": "SELECT max(md5(message)) FROM logs", "no_cache": true}
	first := n.runQueryRequest(t, request)
	require.Positive(t, first.Stats.BytesRead)
	n.setLimits(t, object{"query_read_bytes_per_second": 2 * first.Stats.BytesRead})
	time.Sleep(limitDelay)
	start := time.Now()
	for range 10 {
		require.Equal(t, first.Rows, n.runQueryRequest(t, request).Rows)
	}
	// The queries read 5 s of the limit, of which the burst covers 1 s. The last one may be charged after it ends.
	require.Greater(t, time.Since(start), 3*time.Second)
}

// TestIsolation checks ingest latency and freshness of small tenants beside one tenant that is far over its quota,
// one that sends as much as it can, and one that runs heavy queries.
func TestIsolation(t *testing.T) {
	if !*timingFlag {
		t.Skip("the test asserts latencies, and -promises.timing is not set")
	}
	c := &cluster{gatewayURLs: strings.Split(*urlsFlag, ",")}
	if *urlsFlag == "" {
		c = startCluster(t, "isolation", nil)
	}
	body := generateUniqueEvents(20000)
	throttled, scanner := c.createTenant(t, "throttled", object{"ingest_events_per_second": 10000}), c.createTenant(t, "scanner", nil)
	spiking := c.createTenant(t, "spiking", object{"ingest_events_per_second": 500000})
	for range 100 {
		scanner.ingestLogs(t, body)
	}
	scanner.waitForRows(t, "logs", 100*20000)
	var victims []*tenant
	for index := range 8 {
		victims = append(victims, c.createTenant(t, fmt.Sprint("small-", index), nil))
	}

	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	var clients sync.WaitGroup
	repeatStep := func(step func()) {
		clients.Go(func() {
			for ctx.Err() == nil {
				step()
			}
		})
	}
	compressed := compressGzip(body)
	for range 16 {
		for _, sender := range []*tenant{throttled, spiking} {
			repeatStep(func() {
				reply := sendRequestContext(ctx, http.MethodPost, c.selectGateway()+"/v1/ingest/logs", sender.key, compressed, "Content-Encoding", "gzip")
				assert.NoError(t, reply.checkErrorForm())
				time.Sleep(50 * time.Millisecond)
			})
		}
		repeatStep(func() {
			sendRequestContext(ctx, http.MethodPost, c.selectGateway()+"/v1/query", scanner.key,
				`{"no_cache":true,"sql":"SELECT count(*) FROM logs WHERE regexp_matches(md5(message || id), '(a|b).*c.*0$')"}`)
		})
	}
	var mutex sync.Mutex
	latencies := map[string][]time.Duration{}
	recordLatency := func(name string, start time.Time) {
		mutex.Lock()
		defer mutex.Unlock()
		latencies[name] = append(latencies[name], time.Since(start))
	}
	for _, victim := range victims {
		repeatStep(func() { // Open loop: a slow response does not delay the next request.
			start := time.Now()
			clients.Go(func() {
				assert.Equal(t, http.StatusOK, victim.sendLogs(strings.Repeat(`{"message":"steady"}`, 50)).status)
				recordLatency("ingest", start)
			})
			time.Sleep(100 * time.Millisecond)
		})
		repeatStep(func() {
			marker := rand.Text()
			assert.Equal(t, http.StatusOK, victim.sendLogs(encodeJSON(object{"marker": marker})).status)
			defer recordLatency("freshness", time.Now())
			for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
				start := time.Now()
				reply := victim.postJSON("/v1/query", object{"sql": "SELECT marker FROM logs WHERE marker = '" + marker + "'"})
				recordLatency("query", start)
				if strings.Contains(string(reply.body), marker) {
					return
				}
			}
		})
	}
	clients.Wait()
	getP99 := func(name string) time.Duration { return latencies[name][len(latencies[name])*99/100] }
	for name, samples := range latencies {
		slices.Sort(samples)
		t.Logf("%s: %d samples, p50 %s, p99 %s, maximum %s", name, len(samples), samples[len(samples)/2], getP99(name), slices.Max(samples))
	}
	assert.Less(t, getP99("ingest"), 300*time.Millisecond)
	assert.Less(t, slices.Max(latencies["freshness"]), 30*time.Second)
}
