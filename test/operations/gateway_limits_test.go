package operations

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
)

func buildRepeatedEvents(eventCount int) client.IngestRequest {
	return client.IngestRequest{Body: bytes.Repeat([]byte("{\"index\": 1}\n"), eventCount)}
}

// A tenant uses most of its burst through the gateway that holds its quota, which then pauses.
func TestPausedOwnerDoesNotRepeatBurst(t *testing.T) {
	const tenantCount, burstEventCount, requestEventCount = 12, 1000, 900
	d := startSmallDeployment(t, map[string]int{"gateway": 2}, nil)
	var accounts []*account
	for index := range tenantCount {
		accounts = append(accounts, d.createAccountWithLimits(fmt.Sprint("t", index), map[string]any{"ingest_events_per_second": 1, "ingest_burst_events": burstEventCount}))
	}
	d.createAccount("other").sendEvents(1)
	// gateway-1 holds the quotas of about half of the tenants.
	isAccepted := map[*account]bool{}
	for _, a := range accounts {
		isAccepted[a] = d.ingestOnce(a, "gateway-1", buildRepeatedEvents(requestEventCount)) == http.StatusOK
	}
	require.NoError(t, d.processes["gateway-1"].Process.Signal(syscall.SIGSTOP))
	exceededCount := 0
	for _, a := range accounts {
		if d.ingestOnce(a, "gateway-0", buildRepeatedEvents(requestEventCount)) == http.StatusOK && isAccepted[a] {
			exceededCount++
		}
	}
	require.Zero(t, exceededCount, "%d of %d tenants sent %d events with a burst of %d", exceededCount, tenantCount, 2*requestEventCount, burstEventCount)
}

// A tenant is in debt after a request larger than its burst, and the only gateway restarts.
func TestRestartedGatewayKeepsDebt(t *testing.T) {
	d := startSmallDeployment(t, nil, nil)
	a, other := d.createAccountWithLimits("acme", map[string]any{"ingest_events_per_second": 1}), d.createAccount("other")
	other.sendEvents(1)
	require.True(t, pollUntil(time.Minute, func() bool { return d.ingestOnce(a, "gateway-0", buildRepeatedEvents(1000)) == http.StatusOK }),
		"a full bucket must accept a request")
	d.killNodes("gateway-0")
	d.startNodes("gateway-0")
	other.sendEvents(1)
	status := d.ingestOnce(a, "gateway-0", buildRepeatedEvents(1000))
	require.Equal(t, http.StatusTooManyRequests, status, "another 1,000 events with a quota of 1 event/s")
}

// Four small OTLP requests flatten to 28 million values each. The gateway must grow by under twice --request-memory-mib.
func TestDecodingStaysWithinRequestMemory(t *testing.T) {
	const requestMemoryMiB = 256
	d := startSmallDeployment(t, nil, map[string]string{"REQUEST_MEMORY_MIB": fmt.Sprint(requestMemoryMiB)})
	a := d.createAccount("acme")
	readPeakRSSMiB := func() uint64 {
		gateway, err := procfs.NewProc(d.processes["gateway-0"].Process.Pid)
		require.NoError(t, err)
		status, err := gateway.NewStatus()
		require.NoError(t, err)
		return status.VmHWM >> 20
	}
	var attributes []string
	for index := range 1000 {
		attributes = append(attributes, fmt.Sprintf(`{"key": "%d", "value": {"stringValue": "x"}}`, index))
	}
	body := fmt.Appendf(nil, `{"resourceLogs": [{"resource": {"attributes": [%s]}, "scopeLogs": [{"logRecords": [{}%s]}]}]}`,
		strings.Join(attributes, ","), strings.Repeat(",{}", 28_000-1))
	initialMiB, statuses := readPeakRSSMiB(), make([]int, 4)
	var group sync.WaitGroup
	for index := range statuses {
		group.Go(func() {
			statuses[index] = d.ingestOnce(a, "gateway-0", client.IngestRequest{Body: body, ContentType: "application/json", IsOTLP: true})
		})
	}
	group.Wait()
	growthMiB := readPeakRSSMiB() - initialMiB
	t.Logf("bodies of %d bytes got %v, and raised the gateway's peak RSS by %d MiB", len(body), statuses, growthMiB)
	require.Less(t, growthMiB, uint64(2*requestMemoryMiB))
	require.Contains(t, statuses, http.StatusOK)
	require.Subset(t, []int{http.StatusOK, http.StatusTooManyRequests}, statuses)
}
