package promises

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// smallClaimsEnvironment gives the claims WALs space for 1.2 million claims.
var smallClaimsEnvironment = []string{"ZORVANE_MAX_CLAIMS_BYTES=33554432", "ZORVANE_FLUSH_INTERVAL=200ms"}

// formatNumberedSpans returns an OTLP request of count spans with consecutive IDs.
func formatNumberedSpans(firstNumber, count int) string {
	spans := make([]string, count)
	for index := range spans {
		spans[index] = fmt.Sprintf(`{"traceId":"%032x","spanId":"%016[1]x","startTimeUnixNano":"1790000000000000001"}`, 1+firstNumber+index)
	}
	return `{"resourceSpans":[{"scopeSpans":[{"spans":[` + strings.Join(spans, ",") + `]}]}]}`
}

func (n *tenant) sendSpans(t *testing.T, firstNumber, count int) response {
	t.Helper()
	body := formatNumberedSpans(firstNumber, count)
	return requireStatus(t, http.StatusOK, n.cluster.sendWithRetries(http.MethodPost, "/v1/traces", n.key, body, "Content-Type", "application/json"))
}

// fillEventIDShare sends new event IDs until gatewayURL refuses them, and returns the next ID.
func (n *tenant) fillEventIDShare(t *testing.T, gatewayURL string, nextID int) int {
	const requestEventCount = 10_000
	waitUntil(t, "event IDs are refused", func() bool {
		reply := sendRequest(http.MethodPost, gatewayURL+"/v1/ingest/logs", n.key, formatIdentifiedEvents(nextID, requestEventCount))
		if reply.status == http.StatusOK {
			nextID += requestEventCount
		}
		code, _ := reply.getError()
		return code == "event_id_capacity_exceeded"
	})
	return nextID
}

func TestOnlyTenantsAboveTheirSharesLoseEventKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "claim-shares", smallClaimsEnvironment, "--query-workers", "1")
	const unlimitedRate = 100_000_000
	idTenant := c.createTenant(t, "ids", object{"event_id_field": "id", "ingest_event_ids_per_second": unlimitedRate})
	spanTenant := c.createTenant(t, "spans", object{"ingest_event_ids_per_second": unlimitedRate})
	quiet := c.createTenant(t, "quiet", object{"event_id_field": "id"})
	idCount := idTenant.fillEventIDShare(t, c.gatewayURLs[0], 0)
	require.Equal(t, fmt.Sprintf("[[%d]]", idCount), idTenant.queryAfterIngest(t, "SELECT count(*) FROM logs"))

	const requestSpanCount = 10_000
	spanCount := 0
	waitUntil(t, "spans are accepted without their keys", func() bool {
		reply := sendRequest(http.MethodPost, c.gatewayURLs[0]+"/v1/traces", spanTenant.key, formatNumberedSpans(spanCount, requestSpanCount), "Content-Type", "application/json")
		spanCount += requestSpanCount
		return requireStatus(t, http.StatusOK, reply).header.Get("Zorvane-Omitted-Event-Keys") == fmt.Sprint(requestSpanCount)
	})
	require.Equal(t, fmt.Sprintf("[[%d]]", spanCount), spanTenant.queryAfterIngest(t, "SELECT count(*) FROM spans"))

	for first := range 10 {
		require.Equal(t, "events", quiet.sendSpans(t, first, 2).header.Get("Zorvane-Deduplication"))
		quiet.ingestLogs(t, formatIdentifiedEvents(first, 2))
		quiet.sendKeyless(t, "/elasticsearch/_bulk", "application/x-ndjson", fmt.Sprintf("{\"create\":{\"_id\":%d}}\n{}\n{\"create\":{\"_id\":%d}}\n{}\n", first, first+1))
	}
	require.Equal(t, "[[11]]", quiet.queryAfterIngest(t, "SELECT count(*) FROM spans"))
	require.Equal(t, "[[11,11]]", quiet.queryAfterIngest(t, "SELECT count(id), count(_id) FROM logs"))
}

func TestUnclaimedEventIDsCountAfterGatewaysLoseTheirDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "claim-backlog", smallClaimsEnvironment, "--query-workers", "1")
	heavy := c.createTenant(t, "heavy", object{"event_id_field": "id", "ingest_event_ids_per_second": 100_000_000})
	quiet := c.createTenant(t, "quiet", nil)
	c.signalNodes(t, syscall.SIGSTOP, c.listNames("writer")...)
	idCount := 0
	for range 3 {
		idCount = heavy.fillEventIDShare(t, c.gatewayURLs[0], idCount)
		// Once the other gateway refuses too, the first one's IDs are charged.
		waitUntil(t, "every gateway refuses event IDs", func() bool {
			previousCount := idCount
			idCount = heavy.fillEventIDShare(t, c.gatewayURLs[1], idCount)
			return idCount == previousCount
		})
		c.signalNodes(t, syscall.SIGKILL, c.listNames("gateway")...)
		for _, gateway := range c.listNodes("gateway") {
			require.NoError(t, os.RemoveAll(gateway.DataDirectory))
		}
		for _, url := range c.gatewayURLs {
			waitUntil(t, "the gateway is ready", func() bool { return sendRequest(http.MethodGet, url+"/readyz", "", "").status == http.StatusOK })
		}
	}
	require.Less(t, idCount*28, 32<<20, "the claims of the acknowledged IDs must fit in the WAL")
	c.signalNodes(t, syscall.SIGCONT, c.listNames("writer")...)
	waitUntil(t, "the backlog is committed", func() bool { return heavy.countRows(t, "logs") == idCount })
	quiet.ingestLogs(t, `{"message":"after the outage"}`)
	require.Equal(t, "[[1]]", quiet.queryAfterIngest(t, "SELECT count(*) FROM logs"))
}
