package gateway

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/admission"
	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/gateway/placement"
	"github.com/zorvane/zorvane/internal/protocol"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// maxWireBytes limits a body before decompression. It leaves room for the framing of incompressible data.
	maxWireBytes = protocol.MaxBodyBytes + 1<<20
	// requestOverheadBytes is charged to the memory budget for the goroutine and the connection buffers of a request.
	requestOverheadBytes = 32 << 10
	// A request within maxUnwatchedWireBytes is finished even if its client disconnects, unless the requests in flight hold more
	// than maxUnwatchedMemoryBytes. That bounds the work for clients that have left.
	maxUnwatchedWireBytes   = 128 << 10
	maxUnwatchedMemoryBytes = 16 << 20
)

var (
	errPaused = apierror.New(apierror.Unavailable, "gateway_paused",
		"the gateway was paused while it held the request, and did not store this attempt")
	errIdempotencyKeyRequired = apierror.New(apierror.Invalid, "idempotency_key_required",
		"the request has no %s header, and the limit require_idempotency_key is true", api.IdempotencyKeyHeader)
	errBodyTooLarge = apierror.New(apierror.TooLarge, "body_too_large",
		"the decoded request body exceeds the limit of %d bytes (32 MiB)", protocol.MaxBodyBytes)
)

// ingestProtocol adapts one wire protocol to the ingest path.
type ingestProtocol interface {
	// parseHeaders returns the format of the request's body.
	parseHeaders(r *http.Request) (bodyFormat, error)
	writeSuccess(w http.ResponseWriter, r *http.Request, outcome ingestOutcome)
	writeFailure(w http.ResponseWriter, r *http.Request, failure *apierror.Error)
}

// bodyFormat says how to turn a body into events.
type bodyFormat struct {
	table    tenant.Table
	encoding body.Encoding
	// innerEncoding is a second compression inside encoding.
	innerEncoding body.Encoding
	// isGRPC means that the body is one length-prefixed gRPC message, whose flag says whether encoding applies.
	isGRPC bool
	decode protocol.DecodeFunc
}

// ingestOutcome describes a decoded request.
type ingestOutcome struct {
	eventCount   int
	decodedBytes int
	// placementBytes is what the request counts toward the tenant's use of shared partitions.
	placementBytes int
	// isIdempotent reports that a retry would get the same request ID.
	isIdempotent bool
}

// ingestRequest is an authenticated ingest request on its way to the queue.
type ingestRequest struct {
	*tenantSettings
	state          *tenantState
	startedAt      time.Duration
	idempotencyKey string
	format         bodyFormat
	memory         body.Reservation
	isUrgent       bool
	ingestOutcome
}

// handleIngest adds an ingest route. name is the protocol's label in metrics.
func (s *Server) handleIngest(pattern, name string, adapter ingestProtocol) {
	route, accepted := s.metrics.newRouteMetrics(pattern), s.metrics.newIngestMetrics(name)
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		request := ingestRequest{startedAt: getUptime()}
		err := s.ingest(r, adapter, &request)
		if err == nil {
			request.state.acceptedRequests.Add(1)
			request.state.acceptedEvents.Add(int64(request.eventCount))
			request.state.acceptedBytes.Add(int64(request.decodedBytes))
			accepted.observe(request.ingestOutcome)
			adapter.writeSuccess(w, r, request.ingestOutcome)
			route.observe(request.startedAt, nil)
			return
		}
		failure := s.classifyIngestError(r, err)
		if request.state != nil {
			s.countIngestFailure(request.state, failure)
		}
		route.observe(request.startedAt, failure)
		if errors.Is(err, errPaused) {
			w.Header().Set("Connection", "close")
		}
		discardBody(w, r)
		adapter.writeFailure(w, r, failure)
	})
}

// ingest stores one request.
//
// Invariant: every error other than a 503 is returned before the first append, so it means that this attempt stored nothing.
func (s *Server) ingest(r *http.Request, adapter ingestProtocol, request *ingestRequest) error {
	if err := s.admitHeaders(r, adapter, request); err != nil {
		return err
	}
	request.memory = s.memory.NewReservation(&request.state.memoryBytes)
	defer request.memory.Release()
	if err := request.memory.Grow(requestOverheadBytes); err != nil {
		return s.classifyBodyError(request, err)
	}
	if r.ContentLength > 0 && r.ContentLength <= maxUnwatchedWireBytes && s.memory.GetUsedBytes() <= maxUnwatchedMemoryBytes {
		ignoreDisconnect(r)
	}
	// No slot is held while the body arrives, so a slow sender delays nobody.
	wire, err := body.Read(r.Body, r.ContentLength, maxWireBytes, &request.memory)
	if err != nil {
		return s.classifyBodyError(request, err)
	}
	record, err := s.buildRecord(r.Context(), request, wire.Bytes)
	request.memory.Shrink(cap(wire.Bytes))
	wire.Release()
	if err != nil {
		return err
	}
	defer record.Release()
	if err := request.memory.Grow(cap(record.Bytes)); err != nil {
		return s.classifyBodyError(request, err)
	}
	if err := s.checkBacklog(request, request.placementBytes); err != nil {
		return err
	}
	if refusal := request.state.account.Charge(admission.NewCost(request.eventCount, request.decodedBytes)); refusal.IsRefused() {
		return request.newQuotaError(refusal)
	}
	if request.eventCount == 0 {
		return nil
	}
	return s.appendRecord(r.Context(), request, record.Bytes)
}

// admitHeaders makes every decision that needs no body.
func (s *Server) admitHeaders(r *http.Request, adapter ingestProtocol, request *ingestRequest) error {
	owner, view, err := s.authenticateTenant(r, tenant.ScopeIngest)
	if err != nil {
		return err
	}
	request.state = s.getTenantState(owner)
	request.tenantSettings = s.getTenantSettings(request.state, owner)
	if request.format, err = adapter.parseHeaders(r); err != nil {
		return err
	}
	request.idempotencyKey = getHeader(r, api.IdempotencyKeyHeader)
	if request.idempotencyKey == "" && owner.Limits.RequireIdempotencyKey {
		return errIdempotencyKeyRequired
	}
	if r.ContentLength > maxWireBytes {
		return errBodyTooLarge
	}
	// The client will send the request to another gateway, so this one must neither decode it nor charge it to the quota.
	if err := s.appender.CheckReachable(func() placement.Route {
		return placement.NewRoute(s.topology.Load().GetSharedShard(owner.Ref())...)
	}); err != nil {
		return newAppendError(err)
	}
	if refusal := request.state.account.Check(&owner.Limits, view.Revision); refusal.IsRefused() {
		return request.newQuotaError(refusal)
	}
	return s.checkBacklog(request, 0)
}

// checkBacklog refuses a request that would add to an overflow backlog above the tenant's fair share. placementBytes is 0 if
// the size is not known yet.
func (s *Server) checkBacklog(request *ingestRequest, placementBytes int) error {
	state := request.state
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if !state.router.HasBacklog() {
		return nil
	}
	backlogBytes, partitionCount := state.router.GetBacklog(getUptime(), state.getDemand(), placementBytes)
	limitBytes := s.topology.Load().getBacklogLimit(request.owner, s.config.OverflowBacklogMiB<<20, partitionCount)
	if backlogBytes <= limitBytes {
		return nil
	}
	return apierror.New(apierror.Throttled, "backlog_limit_exceeded",
		"tenant %q has %d bytes waiting in the queue, and its fair share is %d bytes", request.owner.ID, backlogBytes, limitBytes)
}

func (t *tenantState) getDemand() placement.Demand {
	localRate, clusterRate := t.account.GetRates()
	return placement.Demand{Local: localRate[admission.Bytes], Cluster: clusterRate[admission.Bytes]}
}

func (s *Server) appendRecord(ctx context.Context, request *ingestRequest, record []byte) error {
	slot, err := request.appendJob.Acquire(ctx)
	if err != nil {
		return err
	}
	defer slot.ReleaseCost(float64(len(record) + admission.MinimumByteCharge))

	state, now := request.state, getUptime()
	if s.pauses.isStale(now, request.startedAt) {
		return errPaused
	}
	state.mutex.Lock()
	route := state.router.ChooseRoute(now, s.topology.Load().Topology, state.getDemand(), request.placementBytes)
	state.mutex.Unlock()

	if err := failpoint.Hit("gateway/before-append"); err != nil {
		return err
	}
	if !route.IsOverflow && len(record) <= maxSampledRecordBytes {
		s.congestion.startAppend(now)
		defer func() { s.congestion.finishAppend(now, getUptime(), request.isUrgent) }()
	}
	if request.isUrgent {
		ctx = queue.WithUrgency(ctx)
	}
	result, err := s.appender.Append(ctx, processStart.Add(now), route, request.owner.ID, record)
	if err != nil {
		return newAppendError(err)
	}
	if route.IsOverflow {
		s.metrics.overflowRequests.Inc()
		state.mutex.Lock()
		state.router.RecordBacklog(getUptime(), result.Partition, result.BacklogBytes, result.NodeBytes > s.config.OverflowBacklogMiB<<20)
		state.mutex.Unlock()
	}
	return failpoint.Hit("gateway/after-append")
}

func newAppendError(err error) error {
	code := "queue_unavailable"
	if errors.Is(err, queue.ErrFull) {
		code = "queue_full"
	}
	return apierror.New(apierror.Unavailable, code, "the request may or may not be stored; send it again: %v", err)
}

func (s *Server) classifyBodyError(request *ingestRequest, err error) error {
	switch {
	case errors.Is(err, body.ErrTooLarge):
		return errBodyTooLarge
	case errors.Is(err, body.ErrOverBudget):
		return apierror.New(apierror.Throttled, "in_flight_limit_exceeded",
			"tenant %q has %d bytes of requests in flight, which is its fair share of this gateway's %d MiB",
			request.owner.ID, request.state.memoryBytes.Load(), s.config.RequestMemoryMiB)
	}
	return newReadError(err)
}

// classifyIngestError is classifyError without status 500, on which agents drop their data.
func (s *Server) classifyIngestError(r *http.Request, err error) *apierror.Error {
	failure := s.classifyError(r, err)
	if failure.Class.HTTPStatus() == http.StatusInternalServerError {
		return apierror.New(apierror.Unavailable, failure.Code, "%s", failure.Message)
	}
	return failure
}

func (s *Server) countIngestFailure(state *tenantState, failure *apierror.Error) {
	switch failure.Class.HTTPStatus() {
	case http.StatusTooManyRequests:
		s.countAndDelayThrottle(state, failure)
	case http.StatusServiceUnavailable:
		state.unavailableRequests.Add(1)
	default:
		state.invalidRequests.Add(1)
	}
}
