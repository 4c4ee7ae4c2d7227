package promises

import (
	"net/http"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// queryLag returns the lag_seconds of a query.
func (n *tenant) queryLag(t *testing.T) *float64 {
	t.Helper()
	return n.runQueryRequest(t, object{"sql": "SELECT count(*) FROM logs"}).Stats.LagSeconds
}

// queryAfterIngest returns the rows of a query with wait_for_ingest, as JSON.
func (n *tenant) queryAfterIngest(t *testing.T, sql string) string {
	t.Helper()
	return encodeJSON(n.runQueryRequest(t, object{"sql": sql, "wait_for_ingest": true}).Rows)
}

func TestWaitForIngestSeesEveryAcknowledgedEvent(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "waiting", nil)
	for _, expected := range []string{"[[1]]", "[[2]]", "[[3]]"} {
		n.ingestLogs(t, `{"a":1}`)
		require.Equal(t, expected, n.queryAfterIngest(t, "SELECT count(*) FROM logs"))
		require.NotNil(t, n.queryLag(t))
	}
}

func TestLagBoundsTheAgeOfMissingEvents(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "lag", nil, "--writers", "1", "--query-workers", "1")
	stalled, idle := c.createTenant(t, "stalled", nil), c.createTenant(t, "idle", nil)
	binary, err := buildBinary()
	require.NoError(t, err)
	runQueryCommand := func(n *tenant, flags ...string) string {
		output, err := exec.Command(binary, append([]string{"query", "--url", c.selectGateway(), "--key", n.key, "-o", "csv", "SELECT count(*) AS n FROM logs"}, flags...)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	require.Equal(t, "[[0]]", stalled.queryAfterIngest(t, "SELECT count(*) FROM logs"))

	deduplicators := c.listNames("deduplicator")
	c.signalNodes(t, syscall.SIGSTOP, deduplicators...)
	stalled.ingestLogs(t, `{"a":1}`)
	acknowledgedAt := time.Now()
	reply := sendRequest(http.MethodPost, c.selectGateway()+"/v1/query", stalled.key, `{"sql": "SELECT count(*) FROM logs", "wait_for_ingest": true}`)
	code, _ := requireStatus(t, http.StatusServiceUnavailable, reply).getError()
	require.Equal(t, "ingest_not_visible", code)
	time.Sleep(time.Until(acknowledgedAt.Add(30 * time.Second)))
	minLag := time.Since(acknowledgedAt).Seconds()
	if lag := stalled.queryLag(t); lag != nil { // A catalog that had taken no cut before the stall does not know it.
		require.GreaterOrEqual(t, *lag, minLag)
	}
	require.Contains(t, runQueryCommand(stalled), "Warning: ")
	require.Equal(t, "n\n0\n", runQueryCommand(idle, "--wait-for-ingest"), "another tenant's backlog is no lag")
	c.signalNodes(t, syscall.SIGCONT, deduplicators...)
	stalled.waitForRows(t, "logs", 1)
	require.Equal(t, "n\n1\n", runQueryCommand(stalled, "--wait-for-ingest"))

	// The partitions lose their quorum with a record that no writer has read, and that a catalog need not have seen.
	c.signalNodes(t, syscall.SIGSTOP, c.listNames("writer")...)
	stalled.ingestLogs(t, `{"a":2}`)
	acknowledgedAt = time.Now()
	c.signalNodes(t, syscall.SIGSTOP, c.listNames("queue")[:2]...)
	time.Sleep(3 * time.Second)
	require.Equal(t, "n\n0\n", runQueryCommand(idle, "--wait-for-ingest"), "the gateways know that the partitions have no record of this tenant")
	minLag = time.Since(acknowledgedAt).Seconds()
	require.GreaterOrEqual(t, *stalled.queryLag(t), minLag)

	// A gateway that does not answer may have acknowledged a record of any tenant.
	gateways := c.listNames("gateway")
	c.signalNodes(t, syscall.SIGSTOP, gateways[1:]...)
	time.Sleep(3 * time.Second)
	reply = sendRequest(http.MethodPost, c.waitForNode(t, gateways[0]).URL+"/v1/query", idle.key, `{"sql": "SELECT count(*) FROM logs"}`)
	require.Greater(t, *decodeJSON[queryResult](t, requireStatus(t, http.StatusOK, reply).body).Stats.LagSeconds, 2.0)
}
