package fault

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
)

const (
	shortWindow = 12 * time.Second
	// claimLifetime is the short window plus the margin for requests in flight, which equals it.
	claimLifetime = 2 * shortWindow
)

var shortWindowOptions = options{environment: []string{"ZORVANE_DEDUPLICATION_WINDOW=" + shortWindow.String(), "ZORVANE_MAX_CLIENT_SILENCE=5s"}}

// countRecords returns the number of untrimmed records in each partition of the claims, or of the data, that has any.
func (h *harness) countRecords(ctx context.Context, isClaims bool) (counts []uint64, err error) {
	status, err := h.readStatus(ctx)
	for _, partition := range status.Partitions {
		if (partition.Kind == "claims") == isClaims && partition.LagRecords > 0 {
			counts = append(counts, partition.LagRecords)
		}
	}
	return counts, err
}

func (h *harness) waitUntilClaimsExpire() {
	h.t.Helper()
	h.waitUntil("every claim has expired", func(ctx context.Context) error {
		counts, err := h.countRecords(ctx, true)
		if len(counts) > 0 {
			return fmt.Errorf("the claim logs hold %v records", counts)
		}
		return err
	})
	time.Sleep(6 * time.Second) // An idle deduplicator detects a trim within 5 s.
}

// sendCopiesToSeveralPartitions queues copies of one request, and crashes the deduplicators before, between and after their claims.
func sendCopiesToSeveralPartitions(h *harness) {
	request := h.prepareRequest()
	restartWriters := h.killNodes(h.listNames("writer")...)
	// A late reply makes the gateway hedge to another partition.
	heal := h.setFailpoint("queue/before-reply", "sleep:400ms", h.listNames("queue")...)
	h.waitUntil("several partitions hold a copy", func(ctx context.Context) error {
		var group sync.WaitGroup
		for _, url := range h.GetGatewayURLs() {
			group.Go(func() { _ = request.Send(ctx, url) })
		}
		group.Wait()
		counts, err := h.countRecords(ctx, false)
		if err == nil && len(counts) < 2 {
			return fmt.Errorf("the partitions hold %v records", counts)
		}
		return err
	})
	heal()
	h.armFailpoint("deduplicator/after-append", "exit", h.listNames("deduplicator")...)
	restartWriters()
	h.waitUntilCommitted()
	restartDeduplicators := h.killNodes(h.listNames("deduplicator")...)
	h.sendUntilAcknowledged(request, "gateway-1")
	restartDeduplicators()
	h.waitUntilCommitted()
}

func TestCopiesInSeveralPartitionsWithDeduplicatorRestarts(t *testing.T) {
	h := startHarness(t, options{})
	sendCopiesToSeveralPartitions(h)
	h.checkPromises()
}

// newUntimedRequest returns a function that sends a request which does not show its age, so that only its claim recognizes a retry.
// The other function counts its rows.
func (h *harness) newUntimedRequest() (send func(gateway string), countRows func() string) {
	key := h.CreateTenant("untimed", nil)
	connect := func(gateway string) *client.Client {
		return client.New(client.Config{URLs: []string{h.GetNode(gateway).URL}, Token: key, MaxAttempts: 1})
	}
	send = func(gateway string) {
		h.waitUntil("the untimed request is acknowledged", func(ctx context.Context) error {
			_, err := connect(gateway).Ingest(ctx, client.IngestRequest{Body: []byte(`{"message": "text"}`), IdempotencyKey: "key"})
			return err
		})
	}
	return send, func() (count string) {
		h.waitUntil("the rows are counted", func(ctx context.Context) error {
			response, err := connect("gateway-0").Query(ctx, api.QueryRequest{SQL: "SELECT count(*) FROM logs", ReadOptions: api.ReadOptions{WaitForIngest: true}})
			if err == nil {
				count = string(response.Rows[0][0])
			}
			return err
		})
		return count
	}
}

func TestRetryJustInsideTheWindow(t *testing.T) {
	h := startHarness(t, shortWindowOptions)
	sendUntimed, countUntimedRows := h.newUntimedRequest()
	request, start := h.prepareRequest(), time.Now()
	h.sendUntilAcknowledged(request, "gateway-0")
	sendUntimed("gateway-0")
	// The copy then waits in the queue for longer than a claim normally lasts.
	h.waitUntilCommitted()
	resumeWriters := h.pauseNodes(h.listNames("writer")...)
	time.Sleep(time.Until(start.Add(shortWindow - 500*time.Millisecond)))
	h.sendUntilAcknowledged(request, "gateway-1")
	sendUntimed("gateway-1")
	time.Sleep(claimLifetime)
	resumeWriters()
	require.Equal(t, "1", countUntimedRows())

	// After the window, a retry that does not show its age is a new request. So the test above did depend on the claim.
	h.waitUntilClaimsExpire()
	h.sendUntilAcknowledged(request, "gateway-0")
	sendUntimed("gateway-0")
	require.Equal(t, "2", countUntimedRows())
	h.checkPromises()
}

func TestRetryAfterAnOutageLongerThanTheWindow(t *testing.T) {
	t.Parallel()
	outages := map[string]func(*harness) func(){
		"all nodes down":     func(h *harness) func() { return h.killNodes(h.listNames("")...) },
		"gateways down":      func(h *harness) func() { return h.killNodes(h.listNames("gateway")...) },
		"no queue quorum":    func(h *harness) func() { return h.pauseNodes("queue-0", "queue-1") },
		"controllers paused": func(h *harness) func() { return h.pauseNodes(h.listNames("catalog")...) },
	}
	for name, startOutage := range outages {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, shortWindowOptions)
			request := h.prepareRequest()
			sendUntimed, countUntimedRows := h.newUntimedRequest()
			h.sendUntilAcknowledged(request, "gateway-0")
			sendUntimed("gateway-0")
			h.waitUntilCommitted()
			heal := startOutage(h)
			time.Sleep(claimLifetime + 3*time.Second)
			heal()
			h.waitUntilRejoined("gateway-1")
			time.Sleep(time.Second) // Several ticks pass.
			h.sendUntilAcknowledged(request, "gateway-1")
			sendUntimed("gateway-1")
			h.checkPromises()
			require.Equal(t, "1", countUntimedRows())
		})
	}
}

// A first attempt waits in a paused process until the claim of its retry has expired.
func TestCopyHeldByAPausedNodeForLongerThanTheWindow(t *testing.T) {
	t.Parallel()
	pauses := map[string]func(*harness) func(){
		"in the gateway's socket": func(h *harness) func() { return h.pauseNodes("gateway-0") },
		"before the gateway's append": func(h *harness) func() {
			return h.armFailpoint("gateway/before-append", "stop", "gateway-0").disarm
		},
		"in the network": func(h *harness) func() {
			return h.partitionNetwork([]string{"gateway-0"}, h.listNames("queue"), outboundRequests)
		},
	}
	for name, pause := range pauses {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, shortWindowOptions)
			h.sendUntilAcknowledged(h.prepareRequest(), "gateway-0") // This opens the connections to the queue.
			resume := pause(h)
			request, url := h.prepareRequest(), h.GetNode("gateway-0").URL
			var firstAttempt sync.WaitGroup
			firstAttempt.Go(func() { _ = request.Send(t.Context(), url) })
			time.Sleep(time.Second)
			h.sendUntilAcknowledged(request, "gateway-1")
			h.waitUntilCommitted()
			h.waitUntilClaimsExpire()
			resume()
			firstAttempt.Wait()
			time.Sleep(2 * time.Second)
			h.checkPromises()
		})
	}
}
