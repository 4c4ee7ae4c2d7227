package promises

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// sendKeyless sends one request without an Idempotency-Key, and returns the reply's body.
func (n *tenant) sendKeyless(t *testing.T, path, contentType, body string) string {
	t.Helper()
	return string(requireStatus(t, http.StatusOK, sendRequest(http.MethodPost, n.cluster.selectGateway()+path, n.key, body, "Content-Type", contentType)).body)
}

func TestKeylessRetriesAreStoredOnceIfTheBodyIdentifiesItself(t *testing.T) {
	const logsPath, jsonType = "/v1/ingest/logs", "application/json"
	formatOTLP := func(observedNanos string) string {
		return `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1767844800000000000","observedTimeUnixNano":"` + observedNanos +
			`","spanId":"00f067aa0ba902b7"}]}]}]}`
	}
	c := getSharedCluster(t)
	tests := []struct {
		path, contentType, body, policy string
		expectedCount                   int
	}{
		{logsPath, jsonType, `{"span_id":"00f067aa0ba902b7","message":"retrying"}`, "", 3},
		{"/v1/ingest/spans", jsonType, `{"span_id":"00f067aa0ba902b7"}`, "", 1},
		{logsPath, jsonType, `{"ts":1767844800}{"ts":1767844801}{"ts":1767844802}`, "", 9},
		{logsPath, jsonType, `{"ts":1767844800}{"ts":1767844801}{"ts":1767844800}{}`, "", 12},
		{"/v1/logs", jsonType, formatOTLP("1767844800123000000"), "", 1},
		{"/v1/logs", jsonType, formatOTLP("1767844801000000000"), "", 3},
		{logsPath, "text/plain", "2026-01-08 04:00:00,123 INFO started\n", "", 1},
		{logsPath, "text/plain", "2026-01-08 04:00:00 INFO started\n", "", 3},
		{logsPath, jsonType, `{"a":1}`, "always", 1},
		{logsPath, jsonType, `{"ts":1767844800.5}`, "never", 3},
	}
	for index, test := range tests {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			var limits object
			if test.policy != "" {
				limits = object{"deduplicate_keyless": test.policy}
			}
			n := c.createTenant(t, "keyless", limits)
			for range 3 {
				n.sendKeyless(t, test.path, test.contentType, test.body)
			}
			c.forceCompaction(t)
			require.Equal(t, test.expectedCount, n.countRows(t, "logs")+n.countRows(t, "spans"), "%s %s", test.path, test.body)
		})
	}
}

func TestEventsWithOneIDAreStoredOnce(t *testing.T) {
	c, limits := getSharedCluster(t), object{"event_id_field": "event.id"}
	n, other := c.createTenant(t, "identified", limits), c.createTenant(t, "identified", limits)
	for _, body := range []string{
		`{"event":{"id":"a"},"n":1} {"event":{"id":7},"n":2} {"event":{"id":"a"},"n":1} {"event":{"id":"a"},"ts":1767844800,"n":3}`,
		`[{"n":2, "event.id":7.0}, {"n":3, "ts":"2026-01-08T04:00:00Z", "event.id":"a"}, {"event.id":"a","ts":1767844801,"n":4}]`,
		`{"event.id":"a","n":1} {"event.id":"7","n":5} {"n":6} {"n":6} {"event.id":"","n":7} {"event.id":"","n":7}`,
		`{"event.id":"a","n":1}`,
	} {
		n.ingestLogs(t, body)
	}
	n.sendKeyless(t, "/v1/ingest/events", "application/json", `{"event.id":"a"}`)
	other.ingestLogs(t, `{"event.id":"a"}`)
	const sql, expected = "SELECT n, count(*) FROM logs GROUP BY n ORDER BY n", "[[1,1],[2,1],[3,1],[4,1],[5,1],[6,2],[7,2]]"
	require.Equal(t, expected, n.queryAfterIngest(t, sql))
	c.forceCompaction(t)
	require.Equal(t, []int{1, 1}, []int{n.countRows(t, "events"), other.countRows(t, "logs")})

	n.ingestLogs(t, `{"event.id":7,"n":2}`)
	require.Equal(t, expected, n.queryAfterIngest(t, sql))
	waitUntil(t, "the suppressed events are counted", func() bool {
		return strings.Contains(string(c.callAdmin(http.MethodGet, "/tenants/"+n.id+"/usage", "").body), `"duplicate_events":6`)
	})
}

// formatIdentifiedEvents returns count events with consecutive IDs.
func formatIdentifiedEvents(firstID, count int) string {
	var body strings.Builder
	for id := firstID; id < firstID+count; id++ {
		fmt.Fprintf(&body, `{"id":%d}`, id)
	}
	return body.String()
}

func TestEventIDsHaveTheirOwnQuota(t *testing.T) {
	c := getSharedCluster(t)
	n := c.createTenant(t, "id-quota", object{"event_id_field": "id", "ingest_event_ids_per_second": 1})
	n.ingestLogs(t, formatIdentifiedEvents(0, 1000))
	n.sendKeyless(t, "/v1/ingest/logs", "application/json", strings.Repeat(`{"a":1}`, 1000))
	reply := sendRequest(http.MethodPost, c.selectGateway()+"/v1/ingest/logs", n.key, formatIdentifiedEvents(1000, 10))
	code, _ := requireStatus(t, http.StatusTooManyRequests, reply).getError()
	require.Equal(t, "event_id_rate_exceeded", code)
	require.Equal(t, "[[2000]]", n.queryAfterIngest(t, "SELECT count(*) FROM logs"))
}

func TestEventIDsCannotFillTheClaimsWAL(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "claim-space", []string{"ZORVANE_MAX_CLAIMS_BYTES=33554432", "ZORVANE_FLUSH_INTERVAL=200ms"}, "--query-workers", "1")
	heavy, quiet := c.createTenant(t, "heavy", object{"event_id_field": "id"}), c.createTenant(t, "quiet", object{"event_id_field": "id"})
	const requestEventCount = 4000
	sentCount := 0
	waitUntil(t, "event IDs are refused", func() bool {
		reply := sendRequest(http.MethodPost, c.selectGateway()+"/v1/ingest/logs", heavy.key, formatIdentifiedEvents(sentCount, requestEventCount))
		if reply.status == http.StatusOK {
			sentCount += requestEventCount
		}
		code, _ := reply.getError()
		return code == "event_id_capacity_exceeded"
	})
	quiet.ingestLogs(t, `{"id":1}`)
	require.Equal(t, "[[1]]", quiet.queryAfterIngest(t, "SELECT count(*) FROM logs"))
	require.Equal(t, fmt.Sprintf("[[%d]]", sentCount), heavy.queryAfterIngest(t, "SELECT count(*) FROM logs"))
}

// TestRegroupedEventsAreVisibleOnceWhileNodesCrash gives every event to two requests, and checks each acknowledgement with wait_for_ingest.
func TestRegroupedEventsAreVisibleOnceWhileNodesCrash(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "regrouped", []string{"ZORVANE_FLUSH_INTERVAL=300ms"}, "--query-workers", "1")
	ctx, stopSenders := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stopSenders()
	for index := range 8 {
		n := c.createTenant(t, fmt.Sprint("regrouped-", index), object{"event_id_field": "id"})
		senders.Go(func() {
			for firstID := 0; ctx.Err() == nil && !t.Failed(); firstID += 10 {
				var requests sync.WaitGroup
				for _, skippedCount := range []int{0, 0, 5} { // An equal and a regrouped copy compete with each request.
					requests.Go(func() {
						assert.Equal(t, http.StatusOK, n.sendLogs(formatIdentifiedEvents(firstID+skippedCount, 20-skippedCount)).status)
					})
				}
				requests.Wait()
				if firstID%30 == 0 {
					reply := n.postJSON("/v1/query", object{"sql": "SELECT count(*), count(DISTINCT id) FROM logs", "wait_for_ingest": true})
					assert.Contains(t, string(reply.body), fmt.Sprintf(`"rows":[[%d,%[1]d]]`, firstID+20))
				}
			}
		})
	}
	for _, name := range []string{"writer-0", "deduplicator-0", "queue-0", "catalog-0", "writer-1", "deduplicator-1", "queue-1", "catalog-1"} {
		time.Sleep(2 * time.Second)
		c.signalNodes(t, syscall.SIGKILL, name)
	}
}
