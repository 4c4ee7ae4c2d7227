package ingestapi

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/text/encoding"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/gateway/metering"
	"github.com/zorvane/zorvane/internal/gateway/rules"
	"github.com/zorvane/zorvane/internal/ingest/claimshare"
	"github.com/zorvane/zorvane/internal/ingest/placement"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/elasticsearch"
	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/overload"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// MaxWireBytes limits a body before decompression. It leaves room for the framing of incompressible data.
	MaxWireBytes = protocol.MaxBodyBytes + 1<<20
	// RequestOverheadBytes is charged to the memory budget for the goroutine and the connection buffers of a request.
	RequestOverheadBytes = 32 << 10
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
	// table is the protocol's default until admitHeaders has selected one. pathTableName is set if the path names it.
	table         tenant.Table
	pathTableName string
	encoding      body.Encoding
	// innerEncoding is a second compression inside encoding.
	innerEncoding body.Encoding
	// isGRPC means that the body is one length-prefixed gRPC message, whose flag says whether encoding applies.
	isGRPC        bool
	isCSV, isText bool
	// charset is that of a body that is not UTF-8, and otherwise nil.
	charset encoding.Encoding
	decode  protocol.DecodeFunc
	// parametersKey identifies the query parameters that decode uses. It is empty for the defaults.
	parametersKey string
	// bulk is set for Elasticsearch's protocol, whose reply has a result for each item.
	bulk *elasticsearch.Bulk
}

// ingestOutcome describes a decoded request.
type ingestOutcome struct {
	// eventCount omits droppedCount, the events that a rule has dropped.
	eventCount, droppedCount int
	decodedBytes             int
	// eventIDCount is the number of events with a value in the tenant's event_id_field.
	eventIDCount int
	// untimedCount counts the events that have the time of receipt, and guessedTimeCount those whose own time is uncertain.
	untimedCount, guessedTimeCount int
	// placementBytes is what the request counts toward the tenant's use of shared partitions.
	placementBytes int
	// deduplication says which retries are recognized. It depends only on the request as it was sent.
	deduplication api.Deduplication
	bulk          *elasticsearch.Bulk
}

// ingestRequest is an authenticated ingest request on its way to the queue.
type ingestRequest struct {
	*tenantSettings
	state *tenantState
	// rules is nil if the tenant has none.
	rules     *rules.Set
	startedAt time.Duration
	keySecret string
	// view is the one that admitted the headers.
	view           *clusterview.View
	clusterVersion int
	idempotencyKey string
	// firstAttemptTime is from parseFirstAttempt.
	firstAttemptTime int64
	format           bodyFormat
	wireBytes        int
	memory           body.Reservation
	permit           overload.Request
	claims           claimshare.Reservation
	// omittedKeyCount is the number of content keys that exceeded the tenant's limits.
	omittedKeyCount int
	// yield is [protocol.Options.Yield]. It is nil for a small body.
	yield func()
	// yieldDecodeSlot lets other tenants use the slot of a large body. It is nil if yield is.
	yieldDecodeSlot func() error
	// admittedAt is the uptime at which permit was granted after admissionWait, and decodeTime is CPU time.
	admittedAt, admissionWait, decodeTime time.Duration
	// uploadWait is the time on the bulk path, before which permit is released.
	uploadWait       time.Duration
	isPermitReleased bool
	// stageEnds are uptimes.
	stageEnds [stageCount]time.Duration
	ingestOutcome
}

// handleIngest adds an ingest route. name is the protocol's label in metrics.
func (a *API) handleIngest(pattern, name string, adapter ingestProtocol) {
	route, accepted := a.mux.NewRouteMetrics(pattern), a.metrics.newIngestMetrics(name)
	a.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		request := ingestRequest{startedAt: clock.GetUptime()}
		err := a.ingest(r, adapter, &request)
		if request.state != nil && len(r.Header[routingHeader]) > 0 {
			request.setRoutingHeader(w, a.config.ExcessClock(), err)
		}
		if err == nil {
			request.state.AcceptedRequests.Add(1)
			request.state.AcceptedEvents.Add(int64(request.eventCount))
			request.state.AcceptedBytes.Add(int64(request.decodedBytes))
			accepted.observe(request.ingestOutcome)
			a.metrics.stages.addRequest(&request)
			httpapi.GetConnection(r).RecordAcceptance(request.owner.ID)
			request.reportDeduplication(w)
			request.reportDroppedEvents(w)
			adapter.writeSuccess(w, r, request.ingestOutcome)
			route.Observe(request.startedAt, nil)
			return
		}
		failure := a.classifyIngestError(r, err)
		if request.state != nil {
			request.countFailure(failure)
		}
		route.Observe(request.startedAt, failure)
		if errors.Is(err, errPaused) {
			w.Header().Set("Connection", "close")
		}
		if request.state != nil && failure.Class == apierror.Throttled {
			a.paceRefusal(w, r, &request, failure)
		} else {
			httpapi.DiscardBody(w, r)
		}
		adapter.writeFailure(w, r, failure)
	})
}

// ingest stores one request.
//
// Invariant: every error other than a 503 is returned before the first append, so it means that this attempt stored nothing.
func (a *API) ingest(r *http.Request, adapter ingestProtocol, request *ingestRequest) (err error) {
	a.inflightRequests.AddRequest(request.startedAt)
	defer a.inflightRequests.RemoveRequest(request.startedAt)
	if err := a.admitHeaders(r, adapter, request); err != nil {
		return err
	}
	request.memory = a.Memory.NewReservation(&request.state.memoryBytes)
	defer request.memory.Release()
	if err := request.memory.Grow(RequestOverheadBytes); err != nil {
		return a.classifyBodyError(request, err)
	}
	// No permit is held while the body arrives, so a slow sender delays no other request.
	wire, err := body.Read(r.Body, r.ContentLength, MaxWireBytes, &request.memory)
	if err != nil {
		return a.classifyBodyError(request, err)
	}
	request.wireBytes = len(wire.Bytes)
	request.endStage(stageBody)
	if err = a.refreshRules(request); err == nil {
		err = a.admitBody(r.Context(), request, wire.Bytes)
	}
	if err != nil {
		wire.Release()
		return err
	}
	request.endStage(stageAdmission)
	defer func() { a.finishAdmitted(request, err == nil) }()
	request.claims = a.claims.NewReservation(request.owner, &request.state.claims)
	defer request.claims.Release()
	record, err := a.buildRecord(r.Context(), request, wire.Bytes)
	request.endStage(stageDecode)
	request.memory.Shrink(cap(wire.Bytes))
	wire.Release()
	if err != nil {
		return err
	}
	defer record.Release()
	if err := request.memory.Grow(cap(record.Bytes)); err != nil {
		return a.classifyBodyError(request, err)
	}
	if err := a.checkBacklog(request, request.placementBytes); err != nil {
		return err
	}
	if err := request.reserveClaims(); err != nil {
		return err
	}
	cost := quota.NewCost(request.eventCount+request.droppedCount, request.decodedBytes)
	cost[quota.EventIDs], cost[quota.PlacementBytes] = float64(request.eventIDCount), float64(request.placementBytes)
	if refusal := request.state.account.Charge(cost); refusal.IsRefused() {
		return request.newQuotaError(refusal)
	}
	request.endStage(stageQuota)
	if request.eventCount == 0 {
		return nil
	}
	return a.appendRecord(r.Context(), request, record.Bytes)
}

// admitHeaders makes every decision that needs no body.
func (a *API) admitHeaders(r *http.Request, adapter ingestProtocol, request *ingestRequest) error {
	request.keySecret = auth.GetToken(r)
	key, owner, view, err := a.Authenticator.AuthenticateKey(r.Context(), request.keySecret, tenant.ScopeIngest)
	if err != nil {
		return err
	}
	// A gateway without a saved view serves before its registration is refused.
	version := view.GetClusterVersion()
	if err := release.CheckClusterVersion(version); err != nil && version != 0 {
		return apierror.New(apierror.Unavailable, "metastore_unavailable", "this gateway has not joined the cluster: %v", err)
	}
	request.view, request.clusterVersion, request.state = view, version, a.tenants.GetOrCreate(owner)
	request.tenantSettings = a.getTenantSettings(request.state, owner)
	if request.format, err = adapter.parseHeaders(r); err != nil {
		return err
	}
	if request.format.table, err = a.selectTable(r, owner, key, &request.format); err != nil {
		return err
	}
	request.idempotencyKey = httpapi.GetHeader(r, api.IdempotencyKeyHeader)
	if request.idempotencyKey == "" && owner.Limits.RequireIdempotencyKey {
		return errIdempotencyKeyRequired
	}
	if request.firstAttemptTime, err = parseFirstAttempt(r); err != nil {
		return err
	}
	if r.ContentLength > MaxWireBytes {
		return errBodyTooLarge
	}
	// The client will send the request to another gateway, so this one must neither decode it nor charge it to the quota.
	if err := a.appender.CheckReachable(func() placement.Route {
		return placement.NewRoute(a.topology.Load().GetSharedShard(owner.Ref())...)
	}); err != nil {
		return newAppendError(err)
	}
	if err := a.Overload.CheckTenant(owner.ID); err != nil {
		return request.classifyOverload(err)
	}
	if refusal := request.state.account.Check(&owner.Limits, view.Revision); refusal.IsRefused() {
		return request.newQuotaError(refusal)
	}
	if request.rules, err = a.Rules.GetRules(owner, version); err != nil {
		return err
	}
	return a.checkBacklog(request, 0)
}

// checkBacklog refuses a request that would add to an overflow backlog above the tenant's fair share. placementBytes is 0 if
// the size is not known yet.
func (a *API) checkBacklog(request *ingestRequest, placementBytes int) error {
	state := request.state
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if !state.router.HasBacklog() {
		return nil
	}
	backlogBytes, partitionCount := state.router.GetBacklog(clock.GetUptime(), state.getDemand(), placementBytes)
	limitBytes := a.topology.Load().getBacklogLimit(request.owner, a.config.OverflowBacklogMiB<<20, partitionCount)
	if backlogBytes <= limitBytes {
		return nil
	}
	return apierror.New(apierror.Throttled, "backlog_limit_exceeded",
		"tenant %q has %d bytes waiting in the queue, and its fair share is %d bytes", request.owner.ID, backlogBytes, limitBytes)
}

func (t *tenantState) getDemand() placement.Demand {
	localRate, clusterRate := t.account.GetRates()
	return placement.Demand{Local: localRate[quota.PlacementBytes], Cluster: clusterRate[quota.PlacementBytes]}
}

func (a *API) appendRecord(ctx context.Context, request *ingestRequest, record []byte) error {
	state, now := request.state, clock.GetUptime()
	state.mutex.Lock()
	route := state.router.ChooseRoute(now, a.topology.Load().Topology, state.getDemand(), request.placementBytes)
	state.mutex.Unlock()

	pointer := a.uploadRecord(ctx, request, route, record)
	checkedAt := time.Now()
	// The sender decides how long the body takes, so the key may have been revoked or have expired since admitHeaders.
	if _, _, _, err := a.Authenticator.AuthenticateKey(ctx, request.keySecret, tenant.ScopeIngest); err != nil {
		return err
	}
	if a.IsStale(clock.GetUptime(), request.startedAt) {
		return errPaused
	}
	if err := failpoint.Hit("gateway/before-append"); err != nil {
		return err
	}
	result, err := a.appendPointerOrRecord(ctx, checkedAt, route, request.owner.ID, pointer, record)
	if err != nil {
		return newAppendError(err)
	}
	request.claims.Charge()
	if route.IsOverflow {
		a.metrics.overflowRequests.Inc()
		state.mutex.Lock()
		state.router.RecordBacklog(clock.GetUptime(), result.Partition, result.BacklogBytes, result.NodeBytes > a.config.OverflowBacklogMiB<<20)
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

func (a *API) classifyBodyError(request *ingestRequest, err error) error {
	switch {
	case errors.Is(err, body.ErrTooLarge):
		return errBodyTooLarge
	case errors.Is(err, body.ErrOverBudget):
		return apierror.New(apierror.Throttled, metering.FairShareCode,
			"tenant %q has %d bytes of requests in flight, which is its fair share of this gateway's %d MiB",
			request.owner.ID, request.state.memoryBytes.Load(), a.config.RequestMemoryMiB)
	}
	return httpapi.NewReadError(err)
}

// classifyIngestError is [httpapi.Mux.ClassifyError] without status 500, on which agents drop their data.
func (a *API) classifyIngestError(r *http.Request, err error) *apierror.Error {
	failure := a.mux.ClassifyError(r, err)
	if failure.Class.HTTPStatus() == http.StatusInternalServerError {
		return apierror.New(apierror.Unavailable, failure.Code, "%s", failure.Message)
	}
	return failure
}

func (r *ingestRequest) countFailure(failure *apierror.Error) {
	switch state := r.state; failure.Class.HTTPStatus() {
	case http.StatusTooManyRequests:
		state.CountThrottle(failure)
	case http.StatusServiceUnavailable:
		state.UnavailableRequests.Add(1)
	default:
		state.InvalidRequests.Add(1)
	}
}
