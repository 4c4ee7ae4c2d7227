// Package metering counts and paces each tenant's requests on one gateway.
package metering

import (
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Each gateway limits a tenant's requests for dashboards, alerts and usage, which reach the metastore or every other gateway.
const (
	controlRequestsPerSecond = 50
	controlRequestBurst      = 500
	codeRequestRateExceeded  = "request_rate_exceeded"
)

// Each gateway limits the changes that a tenant makes with the scope admin, each of which reaches every node.
const (
	changesPerSecond = 2
	changeBurst      = 100
)

// A tenant's refused queries beyond this rate are answered late, by up to maxRefusalDelay. That slows a client that ignores
// Retry-After, whose requests would otherwise load the query workers that refuse them.
const (
	refusalsPerSecond = 200
	maxRefusalDelay   = 800 * time.Millisecond
)

// FairShareCode is the error code of a request beyond its tenant's share of a gateway.
const FairShareCode = "in_flight_limit_exceeded"

// Meter counts the requests of one incarnation of a tenant on one gateway. It is safe for concurrent use.
type Meter struct {
	AcceptedRequests, AcceptedEvents, AcceptedBytes  atomic.Int64
	InvalidRequests, UnavailableRequests, QueryCount atomic.Int64
	DroppedEvents                                    atomic.Int64
	// ReplyBytes and ExportBytes are the tenant's parts of --reply-memory-mib and --export-memory-mib.
	ReplyBytes, ExportBytes atomic.Int64

	tenantID                       string
	controlLimiter, refusalLimiter *rate.Limiter
	listingLimiter, changeLimiter  *rate.Limiter
	listingSemaphore               *semaphore.Weighted
	throttleMetric                 *prometheus.CounterVec

	mutex                sync.Mutex       // Guards the fields below.
	throttles            map[string]int64 // By error code.
	getIngestLoad        func() api.Usage
	deduplication        api.DeduplicationCounts
	omittedEventKeyCount int64
}

// NewMeters returns a gateway's table of meters, and exports it to registry.
func NewMeters(registry prometheus.Registerer) *Table[Meter] {
	throttleMetric := promauto.With(registry).NewCounterVec(httpapi.DescribeMetric("throttles_total", "Replies with status 429, by error code."), []string{"reason"})
	meters := NewTable(func(owner *tenant.Tenant) *Meter {
		return &Meter{
			tenantID:         owner.ID,
			controlLimiter:   rate.NewLimiter(controlRequestsPerSecond, controlRequestBurst),
			changeLimiter:    rate.NewLimiter(changesPerSecond, changeBurst),
			refusalLimiter:   rate.NewLimiter(refusalsPerSecond, refusalsPerSecond),
			listingLimiter:   rate.NewLimiter(listingBytesPerSecond, listingBurstBytes),
			listingSemaphore: semaphore.NewWeighted(1),
			throttleMetric:   throttleMetric,
			throttles:        map[string]int64{},
		}
	})
	registry.MustRegister(tenantCollector{meters})
	return meters
}

// AdmitControlRequest returns a throttle if the tenant sends too many requests for dashboards, alerts and usage.
func (m *Meter) AdmitControlRequest() error {
	if m.controlLimiter.Allow() {
		return nil
	}
	return apierror.New(apierror.Throttled, codeRequestRateExceeded,
		"tenant %q exceeds %d requests per second for dashboards, alerts and usage", m.tenantID, controlRequestsPerSecond)
}

// AdmitChange returns a throttle if the tenant makes too many changes with the scope admin.
func (m *Meter) AdmitChange() error {
	if m.changeLimiter.Allow() {
		return nil
	}
	return apierror.New(apierror.Throttled, codeRequestRateExceeded, "tenant %q exceeds %d administrative changes per second", m.tenantID, changesPerSecond)
}

// CountThrottle counts a 429.
func (m *Meter) CountThrottle(failure *apierror.Error) {
	m.throttleMetric.WithLabelValues(failure.Code).Inc()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.throttles[failure.Code]++
}

// CountAndDelayThrottle counts a 429 other than one for ingest, and returns when it may be sent.
func (m *Meter) CountAndDelayThrottle(failure *apierror.Error) {
	m.CountThrottle(failure)
	if !failpoint.IsSet("disable/refusal-delay") {
		time.Sleep(m.reserveRefusal(time.Now()))
	}
}

// reserveRefusal returns how long a refusal at now must be delayed.
func (m *Meter) reserveRefusal(now time.Time) time.Duration {
	if m.refusalLimiter.TokensAt(now) < 1-refusalsPerSecond*maxRefusalDelay.Seconds() {
		return maxRefusalDelay/2 + rand.N(maxRefusalDelay/2) // With equal delays, the retries would arrive in bursts.
	}
	return min(m.refusalLimiter.ReserveN(now, 1).DelayFrom(now), maxRefusalDelay)
}

// CountDeduplication counts an accepted request.
func (m *Meter) CountDeduplication(level api.Deduplication, omittedKeyCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.deduplication.CountRequest(level)
	m.omittedEventKeyCount += int64(omittedKeyCount)
}

// SetIngestLoadSource sets the function that returns the tenant's current ingest rates and backlog for GetUsage.
func (m *Meter) SetIngestLoadSource(getIngestLoad func() api.Usage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getIngestLoad = getIngestLoad
}

// GetUsage returns the counters and the current ingest load.
func (m *Meter) GetUsage() (usage api.Usage) {
	m.mutex.Lock()
	getIngestLoad, throttles := m.getIngestLoad, maps.Clone(m.throttles)
	deduplication, omittedEventKeyCount := m.deduplication, m.omittedEventKeyCount
	m.mutex.Unlock()
	if getIngestLoad != nil {
		usage = getIngestLoad()
	}
	usage.AcceptedRequests, usage.AcceptedEvents, usage.AcceptedBytes = m.AcceptedRequests.Load(), m.AcceptedEvents.Load(), m.AcceptedBytes.Load()
	usage.InvalidRequests, usage.UnavailableRequests = m.InvalidRequests.Load(), m.UnavailableRequests.Load()
	usage.Queries, usage.Throttles = m.QueryCount.Load(), throttles
	usage.Deduplication, usage.OmittedEventKeys, usage.DroppedEvents = deduplication, omittedEventKeyCount, m.DroppedEvents.Load()
	return usage
}
