package ingestapi

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/clock"
)

type metrics struct {
	events, bytes                     *prometheus.CounterVec
	overflowRequests, delayedRefusals prometheus.Counter
	stages                            stageTimes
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
	m := &metrics{
		events:           factory.NewCounterVec(describe("accepted_events_total", "Acknowledged events, retries included."), []string{"protocol"}),
		bytes:            factory.NewCounterVec(describe("accepted_bytes_total", "Decoded bytes of acknowledged requests."), []string{"protocol"}),
		delayedRefusals:  factory.NewCounter(describe("delayed_refusals_total", "Ingest replies with status 429 that waited, because refusals took their share of the CPU.")),
		overflowRequests: factory.NewCounter(describe("overflow_requests_total", "Acknowledged requests that were routed to overflow partitions.")),
	}
	for stage, name := range stageNames {
		options := describe("ingest_stage_seconds_total", "Time that acknowledged ingest requests spent in each stage.")
		options.ConstLabels = prometheus.Labels{"stage": name}
		factory.NewCounterFunc(options, func() float64 { return time.Duration(m.stages[stage].Load()).Seconds() })
	}
	return m
}

// The stages of an ingest request, in order. Decode includes the wait for a large decode slot, and append the upload of the bulk path.
const (
	stageBody = iota
	stageAdmission
	stageDecode
	stageQuota
	stageAppend
	stageCount
)

var stageNames = [stageCount]string{"body", "admission", "decode", "quota", "append"}

// stageTimes holds nanoseconds by stage.
type stageTimes [stageCount]atomic.Int64

func (t *stageTimes) addRequest(request *ingestRequest) {
	start := request.startedAt
	request.endStage(stageAppend)
	for stage, end := range request.stageEnds {
		t[stage].Add(int64(end - start))
		start = end
	}
}

func (r *ingestRequest) endStage(stage int) { r.stageEnds[stage] = clock.GetUptime() }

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
