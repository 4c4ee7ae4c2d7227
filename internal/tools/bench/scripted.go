package bench

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// ScriptedRequest is a request in the ledger whose attempts a test makes one by one. It is safe for concurrent use.
type ScriptedRequest struct {
	driver      *Driver
	tenant      *Tenant
	ledgerIndex int
	body        []byte

	mutex   sync.Mutex
	request Request
	// undecidedCount counts the attempts that are in flight or have ended without a 4xx.
	undecidedCount int
}

// PrepareRequest returns a request of count events that has not been sent. suffix follows the events in the body.
func (d *Driver) PrepareRequest(t *Tenant, table tenant.Table, count int, suffix string) *ScriptedRequest {
	start := time.Now().Truncate(time.Microsecond)
	request := Request{
		Number: d.newRequestNumber(), Table: table, Outcome: Refused,
		scheduled: getOffset(start), minTime: start.UnixNano(), maxTime: start.Add(time.Duration(count+3) * defaultEventInterval).UnixNano(),
	}
	body := workload.NewGenerator(workload.Config{
		Seed: d.newRandom().Uint64(), Start: start, EventsPerSecond: 1 / defaultEventInterval.Seconds(),
		AppendFields: func(dst []byte) []byte {
			return strconv.AppendInt(append(dst, `,"`+RequestField+`":`...), request.Number, 10)
		},
	}).AppendEvents(nil, table, count)
	request.measures, request.lacksIdentity = measureBody(body, count), !isSelfIdentifying(request.Table, body)
	return &ScriptedRequest{driver: d, tenant: t, ledgerIndex: t.addRequest(request), body: append(body, suffix...), request: request}
}

// Send makes one attempt through one gateway, limited only by ctx, and records its outcome.
func (s *ScriptedRequest) Send(ctx context.Context, gatewayURL string) error {
	s.recordOutcome(1, false)
	gateway := client.New(client.Config{URLs: []string{gatewayURL}, MaxAttempts: 1, IngestTimeout: time.Hour})
	defer gateway.CloseIdleConnections()
	err := s.driver.sendAttempt(ctx, gateway, s.tenant, s.ledgerIndex, client.IngestRequest{Table: s.getRequest().Table, Body: s.body, OmitIdempotencyKey: true})
	switch status := client.GetStatus(err); {
	case status/100 == 4:
		s.recordOutcome(-1, false)
	case status != 0 && status != http.StatusServiceUnavailable:
		s.driver.addViolation("tenant %s: request %d failed: %v", s.tenant.ID, s.getRequest().Number, err)
	default:
		s.recordOutcome(0, err == nil)
	}
	return err
}

func (s *ScriptedRequest) getRequest() Request {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.request
}

func (s *ScriptedRequest) recordOutcome(undecidedChange int, isAcknowledged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.undecidedCount += undecidedChange
	switch {
	case s.request.Outcome == Acknowledged:
		return
	case isAcknowledged:
		s.request.Outcome = Acknowledged
	case s.undecidedCount > 0:
		s.request.Outcome = Unknown
	default:
		s.request.Outcome = Refused
	}
	s.request.finished = getOffset(time.Now())
	s.tenant.updateRequest(s.ledgerIndex, s.request)
}

// CountStoredCopies returns how many times a strict query finds the request's events.
func (s *ScriptedRequest) CountStoredCopies(ctx context.Context) (float64, error) {
	request := s.getRequest()
	stored, err := s.driver.queryStored(ctx, s.tenant, request.Table, page{numbers: s.driver.getOwnNumbers()})
	return float64(stored[request.Number].EventCount) / float64(request.GetEventCount()), err
}
