package promises

import (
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

func TestRequestIdentity(t *testing.T) {
	c := getSharedCluster(t)
	n, other := c.createTenant(t, "retries", nil), c.createTenant(t, "retries", nil)
	secondKey := n.createKey(t, "ingest")
	tests := []struct {
		members, key string
		isIdempotent bool
	}{
		{`"a":1`, "key", true}, {`"a":1`, "other key", true}, {`"a":2`, "key", true}, {`"a":3`, strings.Repeat("k", 500), true},
		{`"span_id":"00f067aa0ba902b7"`, "", false}, {`"ts":"2026-01-08T04:00:00.001Z"`, "", true}, {`"ts":1767844800001`, "", true}, {`"ts":1767844800.5`, "", true},
		{`"a":4`, "", false}, {`"ts":"2026-01-08T04:00:00.000Z"`, "", false}, {`"ts":1767844800000`, "", false},
		{`"span_id":""`, "", false}, {`"span_id":null`, "", false}, {`"span_id":"0000000000000000"`, "", false}, {`"time":0.25`, "", false},
	}
	expected := map[string]int{}
	var senders sync.WaitGroup
	for round := range 2 { // The second round follows the commit and the compaction of the first.
		for _, test := range tests {
			label := fmt.Sprintf("%x", test.members)
			event := fmt.Sprintf(`{"label":%q,%s}`, label, test.members)
			body, expectedReply := event+event, `{"accepted":2`
			if !strings.HasPrefix(test.members, `"ts"`) {
				expectedReply += `,"untimed":2`
			}
			if !test.isIdempotent {
				expectedReply += `,"idempotent":false`
				expected[label] += 2 * 3
			} else if round == 0 {
				expected[label] += 2
			}
			expectedReply += "}"
			for encoding, encoded := range map[string]string{"": body, "gzip": compressGzip(body), "zstd": encodeZstd(body, 0)} {
				headers := []string{"Content-Encoding", encoding}
				if test.key != "" {
					headers = append(headers, "Idempotency-Key", test.key)
				}
				senders.Go(func() {
					key := []string{n.key, secondKey.key}[round]
					reply := sendRequest(http.MethodPost, c.selectGateway()+"/v1/ingest/logs", key, encoded, headers...)
					assert.JSONEq(t, expectedReply, string(reply.body), body)
				})
			}
		}
		senders.Wait()
		c.forceCompaction(t)
	}
	for label, rowCount := range expected {
		assert.Equal(t, rowCount, n.countRows(t, "logs WHERE label = '"+label+"'"), label)
	}

	for _, sender := range []*tenant{n, other} {
		for _, table := range []string{"spans", "events"} {
			requireStatus(t, http.StatusOK, c.sendWithRetries(http.MethodPost, "/v1/ingest/"+table, sender.key, `{"a":1}`, "Idempotency-Key", "key"))
		}
	}
	c.forceCompaction(t)
	require.Equal(t, []int{1, 1, 1, 1}, []int{n.countRows(t, "spans"), n.countRows(t, "events"), other.countRows(t, "spans"), other.countRows(t, "events")})
}

func TestSuppressedCopiesAreCounted(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "suppressed", nil)
	for range 3 {
		n.ingestLogs(t, `{"a":1}`, "Idempotency-Key", "key")
	}
	n.cluster.forceCompaction(t)
	require.Regexp(t, `"(suppressed|duplicate)\w*":[1-9]`, string(n.cluster.callAdmin(http.MethodGet, "/tenants/"+n.id+"/usage", "").body))
}

func TestRequireIdempotencyKey(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "required", object{"require_idempotency_key": true})
	requireStatus(t, http.StatusBadRequest, n.postJSON("/v1/ingest/logs", object{"span_id": "00f067aa0ba902b7"}))
	requireStatus(t, http.StatusBadRequest, n.sendLogs(`{"a":1}`, "Idempotency-Key", ""))
	n.ingestLogs(t, `{"a":1}`)
	n.cluster.forceCompaction(t)
	require.Equal(t, 1, n.countRows(t, "logs"))
}

// TestDeduplicationWindowCountsUptime stops the cluster for longer than the window and its margin.
func TestDeduplicationWindowCountsUptime(t *testing.T) {
	t.Parallel()
	if !*timingFlag {
		t.Skip("the test needs attempts within a short window, and -promises.timing is not set")
	}
	const window = 20 * time.Second
	c := startCluster(t, "window", []string{"ZORVANE_DEDUPLICATION_WINDOW=" + window.String()})
	n := c.createTenant(t, "window", nil)
	start := time.Now()
	n.ingestLogs(t, `{"a":1}`, "Idempotency-Key", "key")
	c.forceCompaction(t)
	c.stopSupervisor()
	time.Sleep(3 * window)
	c.startSupervisor(t)
	time.Sleep(time.Until(start.Add(3*window + window*3/4)))
	// The copy arrives within the window, and stays in the queue until long after it.
	writers := c.listNames("writer")
	c.signalNodes(t, syscall.SIGSTOP, writers...)
	n.ingestLogs(t, `{"a":1}`, "Idempotency-Key", "key")
	time.Sleep(3 * window)
	c.signalNodes(t, syscall.SIGCONT, writers...)
	c.forceCompaction(t)
	require.Equal(t, 1, n.countRows(t, "logs"))
}
