package gateway

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/apierror"
)

const (
	metricPrefix = "zorvane_gateway_"
	// exportedTenantCount is the number of tenants with series of their own, by rate and again by throttles.
	exportedTenantCount = 20
)

// metrics has labels of bounded cardinality: routes, statuses, protocols, error codes and the top tenants.
type metrics struct {
	failures, throttles, events, bytes *prometheus.CounterVec
	durations                          *prometheus.HistogramVec
	overflowRequests, pauses           prometheus.Counter
}

func newMetrics(s *Server) *metrics {
	factory := promauto.With(s.node.Metrics)
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	exportCount := func(name, help string, count func() int64) {
		factory.NewCounterFunc(describe(name, help), func() float64 { return float64(count()) })
	}
	exportCount("append_hedges_total", "Copies sent because an append was late.", s.appender.CountHedges)
	exportCount("append_failures_total", "Copies whose append failed.", s.appender.CountFailures)
	exportCount("lost_records_total", "Acknowledged records whose queue offsets were issued again.", s.appender.CountLostRecords)
	exportCount("quota_fallbacks_total", "Requests admitted or refused without the tenant's quota owner.", s.limiter.CountFallbacks)
	factory.NewGaugeFunc(prometheus.GaugeOpts(describe("request_memory_bytes", "Memory held by ingest requests in flight.")),
		func() float64 { return float64(s.memory.GetUsedBytes()) })
	s.node.Metrics.MustRegister(tenantCollector{&s.tenants})
	return &metrics{
		failures:         factory.NewCounterVec(describe("request_failures_total", "Requests that got an error."), []string{"route", "status"}),
		throttles:        factory.NewCounterVec(describe("throttles_total", "Replies with status 429, by error code."), []string{"reason"}),
		events:           factory.NewCounterVec(describe("accepted_events_total", "Acknowledged events, retries included."), []string{"protocol"}),
		bytes:            factory.NewCounterVec(describe("accepted_bytes_total", "Decoded bytes of acknowledged requests."), []string{"protocol"}),
		overflowRequests: factory.NewCounter(describe("overflow_requests_total", "Acknowledged requests that were routed to overflow partitions.")),
		pauses:           factory.NewCounter(describe("pauses_total", "Long pauses of the process.")),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    metricPrefix + "request_duration_seconds",
			Help:    "Duration of successful requests.",
			Buckets: []float64{0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.3, 1, 3, 10, 60},
		}, []string{"route"}),
	}
}

type routeMetrics struct {
	failures *prometheus.CounterVec
	duration prometheus.Observer
}

func (m *metrics) newRouteMetrics(pattern string) routeMetrics {
	return routeMetrics{failures: m.failures.MustCurryWith(prometheus.Labels{"route": pattern}), duration: m.durations.WithLabelValues(pattern)}
}

// observe records a request that began at uptime startedAt. failure is nil if it succeeded.
func (m routeMetrics) observe(startedAt time.Duration, failure *apierror.Error) {
	if failure != nil {
		m.failures.WithLabelValues(strconv.Itoa(failure.Class.HTTPStatus())).Inc()
	} else {
		m.duration.Observe((getUptime() - startedAt).Seconds())
	}
}

type ingestMetrics struct {
	events, bytes prometheus.Counter
}

func (m *metrics) newIngestMetrics(protocolName string) ingestMetrics {
	return ingestMetrics{events: m.events.WithLabelValues(protocolName), bytes: m.bytes.WithLabelValues(protocolName)}
}

func (m ingestMetrics) observe(outcome ingestOutcome) {
	m.events.Add(float64(outcome.eventCount))
	m.bytes.Add(float64(outcome.decodedBytes))
}

var (
	tenantRateDescription = prometheus.NewDesc(metricPrefix+"tenant_events_per_second",
		"Admitted events per second of the tenants with the highest rate on this gateway.", []string{"tenant"}, nil)
	tenantThrottlesDescription = prometheus.NewDesc(metricPrefix+"tenant_throttles_total",
		"Replies with status 429 to the tenants with the most on this gateway.", []string{"tenant", "reason"}, nil)
)

// tenantCollector exports series for the top tenants only. The status endpoint has all of them.
type tenantCollector struct {
	tenants *tenantTable
}

// Describe implements prometheus.Collector.
func (tenantCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- tenantRateDescription
	descriptions <- tenantThrottlesDescription
}

// Collect implements prometheus.Collector.
func (c tenantCollector) Collect(output chan<- prometheus.Metric) {
	type tenantUsage struct {
		api.Usage
		id            string
		throttleCount int64
	}
	var usages []tenantUsage
	isListed := map[string]bool{} // A deleted incarnation can outlast its tenant by a second.
	for _, state := range c.tenants.list() {
		usage := tenantUsage{Usage: state.getUsage(), id: state.ref.ID}
		for _, count := range usage.Throttles {
			usage.throttleCount += count
		}
		if !isListed[usage.id] {
			usages, isListed[usage.id] = append(usages, usage), true
		}
	}
	topCount := min(len(usages), exportedTenantCount)
	slices.SortFunc(usages, func(a, b tenantUsage) int { return cmp.Compare(b.EventsPerSecond, a.EventsPerSecond) })
	for _, usage := range usages[:topCount] {
		output <- prometheus.MustNewConstMetric(tenantRateDescription, prometheus.GaugeValue, usage.EventsPerSecond, usage.id)
	}
	slices.SortFunc(usages, func(a, b tenantUsage) int { return cmp.Compare(b.throttleCount, a.throttleCount) })
	for _, usage := range usages[:topCount] {
		for reason, count := range usage.Throttles {
			output <- prometheus.MustNewConstMetric(tenantThrottlesDescription, prometheus.CounterValue, float64(count), usage.id, reason)
		}
	}
}
