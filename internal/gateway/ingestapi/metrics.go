package ingestapi

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
)

type metrics struct {
	events, bytes    *prometheus.CounterVec
	overflowRequests prometheus.Counter
}

func (a *API) registerMetrics() *metrics {
	factory, describe := promauto.With(a.node.Metrics), httpapi.DescribeMetric
	exportCount := func(name, help string, count func() int64) {
		factory.NewCounterFunc(describe(name, help), func() float64 { return float64(count()) })
	}
	exportCount("append_hedges_total", "Copies sent because an append was late.", a.appender.CountHedges)
	exportCount("append_diversions_total", "Copies that avoided a slow queue leader.", a.appender.CountDiversions)
	for reason, count := range a.appender.ListFailureCounters() {
		options := describe("append_failures_total", "Copies whose append failed, by reason.")
		options.ConstLabels = prometheus.Labels{"reason": reason}
		factory.NewCounterFunc(options, func() float64 { return float64(count()) })
	}
	exportCount("lost_records_total", "Acknowledged records whose queue offsets were issued again.", a.appender.CountLostRecords)
	exportCount("quota_fallbacks_total", "Requests admitted or refused without the tenant's quota owner.", a.Quotas.CountFallbacks)
	exportGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts(describe(name, help)), getValue)
	}
	exportGauge("request_memory_bytes", "Memory held by ingest requests in flight.", func() float64 { return float64(a.Memory.GetUsedBytes()) })
	getState := a.Overload.GetState
	exportGauge("overload_limit_bytes", "Limit of the decoded bytes in flight.", func() float64 { return getState().Limit })
	exportGauge("overload_in_flight_bytes", "Decoded bytes of admitted requests.", func() float64 { return getState().InFlightCost })
	exportGauge("overload_delay_seconds", "Queueing delay of admitted requests.", func() float64 { return getState().Delay.Seconds() })
	exportGauge("overload_waiting_requests", "Requests that wait for admission.", func() float64 { return float64(getState().WaitingCount) })
	exportGauge("overload_fair_share_bytes_per_second", "What a waiting tenant of weight 1 gets; 0 if none waits.", func() float64 { return getState().FairShare })
	return &metrics{
		events:           factory.NewCounterVec(describe("accepted_events_total", "Acknowledged events, retries included."), []string{"protocol"}),
		bytes:            factory.NewCounterVec(describe("accepted_bytes_total", "Decoded bytes of acknowledged requests."), []string{"protocol"}),
		overflowRequests: factory.NewCounter(describe("overflow_requests_total", "Acknowledged requests that were routed to overflow partitions.")),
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
