package gateway

import (
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/zorvane/zorvane/internal/admission"
	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/fairqueue"
	"github.com/zorvane/zorvane/internal/gateway/placement"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Each gateway limits a tenant's requests for dashboards and usage, which reach the metastore or every other gateway.
const (
	controlRequestsPerSecond = 50
	controlRequestBurst      = 500
)

// A tenant's refusals beyond this rate are answered late, by up to maxRefusalDelay. That slows a client that ignores
// Retry-After, which would otherwise use all the CPU that it can get for being refused.
const (
	refusalsPerSecond = 200
	maxRefusalDelay   = 800 * time.Millisecond
)

// tenantState is what one gateway keeps for one incarnation of a tenant.
type tenantState struct {
	ref            tenant.Ref
	account        *admission.Account
	controlLimiter *rate.Limiter
	refusalLimiter *rate.Limiter
	settings       atomic.Pointer[tenantSettings]
	// memoryBytes is the tenant's part of Server.memory.
	memoryBytes atomic.Int64

	acceptedRequests, acceptedEvents, acceptedBytes  atomic.Int64
	invalidRequests, unavailableRequests, queryCount atomic.Int64

	mutex     sync.Mutex // Guards router and throttles.
	router    *placement.Router
	throttles map[string]int64 // By error code.
}

// tenantSettings holds what is derived from one version of a tenant's limits, so that requests need not allocate it.
type tenantSettings struct {
	owner                                *tenant.Tenant
	decodeJob, largeDecodeJob, appendJob *fairqueue.Job
	eventRateError, byteRateError        *apierror.Error
}

func (s *Server) getTenantSettings(state *tenantState, owner *tenant.Tenant) *tenantSettings {
	if settings := state.settings.Load(); settings != nil && settings.owner == owner {
		return settings
	}
	const quotaFormat = "tenant %q exceeds its limit %s of %d"
	limits := &owner.Limits
	settings := &tenantSettings{
		owner:          owner,
		decodeJob:      s.decodeSlots.all.NewJob(owner.ID, limits.Weight),
		largeDecodeJob: s.decodeSlots.large.NewJob(owner.ID, limits.Weight),
		appendJob:      s.appendSlots.NewJob(owner.ID, limits.Weight),
		eventRateError: apierror.New(apierror.Throttled, "event_rate_exceeded", quotaFormat, owner.ID, "ingest_events_per_second", limits.IngestEventsPerSecond),
		byteRateError:  apierror.New(apierror.Throttled, "byte_rate_exceeded", quotaFormat, owner.ID, "ingest_bytes_per_second", limits.IngestBytesPerSecond),
	}
	state.settings.Store(settings)
	return settings
}

func (t *tenantSettings) newQuotaError(refusal admission.Refusal) error {
	failure := *t.eventRateError
	if refusal.Resource == admission.Bytes {
		failure = *t.byteRateError
	}
	failure.RetryAfter = refusal.Wait
	return &failure
}

// tenantTable holds the state of every tenant that has used this gateway and is not deleted.
type tenantTable struct {
	mutex  sync.RWMutex
	states map[uint64]*tenantState // By incarnation.
}

func (t *tenantTable) find(incarnation uint64) *tenantState {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.states[incarnation]
}

func (t *tenantTable) list() []*tenantState {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Values(t.states))
}

func (t *tenantTable) removeDeleted(view *metastore.View) {
	for _, state := range t.list() {
		if view.IsTenantDeleted(state.ref) {
			t.mutex.Lock()
			delete(t.states, state.ref.Incarnation)
			t.mutex.Unlock()
		}
	}
}

func (s *Server) getTenantState(owner *tenant.Tenant) *tenantState {
	if state := s.tenants.find(owner.Incarnation); state != nil {
		return state
	}
	s.tenants.mutex.Lock()
	defer s.tenants.mutex.Unlock()
	if s.tenants.states == nil {
		s.tenants.states = map[uint64]*tenantState{}
	}
	if s.tenants.states[owner.Incarnation] == nil {
		s.tenants.states[owner.Incarnation] = &tenantState{
			ref:            owner.Ref(),
			account:        s.limiter.NewAccount(owner.Ref()),
			controlLimiter: rate.NewLimiter(controlRequestsPerSecond, controlRequestBurst),
			refusalLimiter: newRefusalLimiter(),
			router:         placement.NewRouter(s.placementConfig, owner.Ref()),
			throttles:      map[string]int64{},
		}
	}
	return s.tenants.states[owner.Incarnation]
}

// countAndDelayThrottle counts a 429, and returns when it may be sent.
func (s *Server) countAndDelayThrottle(state *tenantState, failure *apierror.Error) {
	s.metrics.throttles.WithLabelValues(failure.Code).Inc()
	state.mutex.Lock()
	state.throttles[failure.Code]++
	state.mutex.Unlock()
	if !failpoint.IsSet("disable/refusal-delay") {
		time.Sleep(state.reserveRefusal(time.Now()))
	}
}

func newRefusalLimiter() *rate.Limiter { return rate.NewLimiter(refusalsPerSecond, refusalsPerSecond) }

// reserveRefusal returns how long a refusal at now must be delayed.
func (t *tenantState) reserveRefusal(now time.Time) time.Duration {
	if t.refusalLimiter.TokensAt(now) < 1-refusalsPerSecond*maxRefusalDelay.Seconds() {
		return maxRefusalDelay/2 + rand.N(maxRefusalDelay/2) // With equal delays, the retries would arrive in bursts.
	}
	return min(t.refusalLimiter.ReserveN(now, 1).DelayFrom(now), maxRefusalDelay)
}

func (t *tenantState) getUsage() api.Usage {
	localRate, _ := t.account.GetRates()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return api.Usage{
		EventsPerSecond:     localRate[admission.Events],
		BytesPerSecond:      localRate[admission.Bytes],
		AcceptedRequests:    t.acceptedRequests.Load(),
		AcceptedEvents:      t.acceptedEvents.Load(),
		AcceptedBytes:       t.acceptedBytes.Load(),
		InvalidRequests:     t.invalidRequests.Load(),
		UnavailableRequests: t.unavailableRequests.Load(),
		Queries:             t.queryCount.Load(),
		Throttles:           maps.Clone(t.throttles),
	}
}

func (s *Server) paceControlRequests(serve tenantHandler) tenantHandler {
	return func(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant) error {
		if !s.getTenantState(owner).controlLimiter.Allow() {
			return apierror.New(apierror.Throttled, "request_rate_exceeded",
				"tenant %q exceeds %d requests per second for dashboards and usage", owner.ID, controlRequestsPerSecond)
		}
		return serve(w, r, owner)
	}
}
