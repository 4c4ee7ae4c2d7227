package bench

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/client"
)

// attemptRecord is one HTTP request that carried an ingest request. Times are relative to processStart.
type attemptRecord struct {
	started, finished time.Duration
	// status is 0 while the attempt is in flight, and if it got no reply.
	status int
}

// sendAttempt makes and records one attempt of the request at ledgerIndex, and checks a successful reply. gateway must not retry.
func (d *Driver) sendAttempt(ctx context.Context, gateway *client.Client, t *Tenant, ledgerIndex int, body client.IngestRequest) error {
	t.mutex.Lock()
	request, attemptIndex := t.requests[ledgerIndex], len(t.attempts[ledgerIndex])
	t.attempts[ledgerIndex] = append(t.attempts[ledgerIndex], attemptRecord{started: getOffset(time.Now())})
	t.mutex.Unlock()

	response, err := gateway.WithToken(t.Key).Ingest(ctx, body)
	status := client.GetStatus(err)
	if err == nil {
		status = http.StatusOK
		if int64(response.Accepted) != request.GetEventCount() {
			d.addViolation("tenant %s: request %d of %d events was answered with %d", t.ID, request.Number, request.GetEventCount(), response.Accepted)
		}
		// The driver of a peer has no gateways, and a peer does not report idempotency.
		if response.IsIdempotent() == request.lacksIdentity && len(d.gatewayURLs) > 0 {
			d.addViolation("tenant %s: request %d was answered with idempotent=%t", t.ID, request.Number, response.IsIdempotent())
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := &t.attempts[ledgerIndex][attemptIndex]
	record.finished, record.status = getOffset(time.Now()), status
	return err
}

// getCopyBoundsLocked returns how many copies of the request at index the cluster must and may store.
func (t *Tenant) getCopyBoundsLocked(index int) (lower, upper int64) {
	switch request := &t.requests[index]; {
	case request.lacksIdentity:
	case request.Outcome == Acknowledged:
		return 1, 1
	case request.Outcome == Refused:
		return 0, 0
	default:
		return 0, 1
	}
	for _, record := range t.attempts[index] {
		if record.status == http.StatusOK {
			lower++
		}
		if record.status/100 != 4 {
			upper++
		}
	}
	return lower, upper
}

// describeAttemptsLocked returns the client's side of the evidence about the request at index.
func (t *Tenant) describeAttemptsLocked(index int) string {
	request := &t.requests[index]
	parts := []string{fmt.Sprintf("table %s, has identity %t, %d attempts", request.Table, !request.lacksIdentity, len(t.attempts[index]))}
	for _, record := range t.attempts[index] {
		parts = append(parts, fmt.Sprintf("status %d from %s for %v",
			record.status, processStart.Add(record.started).UTC().Format(time.RFC3339Nano), max(record.finished-record.started, 0)))
	}
	return strings.Join(parts, "; ")
}
