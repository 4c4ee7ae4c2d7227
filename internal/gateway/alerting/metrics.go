package alerting

import (
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/api"
)

type metrics struct {
	evaluations, notifications *prometheus.CounterVec
	evaluationDelay            prometheus.Histogram
	stateWrites, skips         prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, e *Evaluator) *metrics {
	factory := promauto.With(registry)
	newCounters := func(name, help string, results ...string) *prometheus.CounterVec {
		counters := factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"result"})
		for _, result := range results {
			counters.WithLabelValues(result)
		}
		return counters
	}
	registry.MustRegister(ruleCollector{e})
	return &metrics{
		evaluations:   newCounters("zorvane_alert_evaluations_total", "Attempts to evaluate a window of a rule.", "ok", "no_data", "error"),
		notifications: newCounters("zorvane_alert_notifications_total", "Attempts to deliver a notification, and those that were not sent.", "delivered", "failed", "silenced", "dropped"),
		evaluationDelay: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "zorvane_alert_evaluation_delay_seconds", Help: "Time from when a window was due until its result was stored.", Buckets: []float64{1, 2, 3, 4, 5, 7.5, 10, 30, 60, 300},
		}),
		stateWrites: factory.NewCounter(prometheus.CounterOpts{Name: "zorvane_alert_state_writes_total", Help: "States of rules that were written to the metastore."}),
		skips:       factory.NewCounter(prometheus.CounterOpts{Name: "zorvane_alert_skips_total", Help: "Times that a rule was too far behind, and skipped windows."}),
	}
}

var ruleCountDescription = prometheus.NewDesc("zorvane_alert_rules", "Rules that this gateway evaluates.", []string{"state"}, nil)

// ruleCollector counts an evaluator's rules by state.
type ruleCollector struct{ evaluator *Evaluator }

func (ruleCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- ruleCountDescription
}

func (c ruleCollector) Collect(samples chan<- prometheus.Metric) {
	c.evaluator.mutex.Lock()
	tenants := slices.Collect(maps.Values(c.evaluator.tenants))
	c.evaluator.mutex.Unlock()
	counts := map[api.AlertState]float64{api.AlertOK: 0, api.AlertPending: 0, api.AlertFiring: 0, api.AlertNoData: 0, api.AlertError: 0}
	for _, t := range tenants {
		t.mutex.Lock()
		for _, runner := range t.rules {
			if runner.rule != nil {
				counts[runner.getStatusLocked(runner.tenant.GetTime()).State]++
			}
		}
		t.mutex.Unlock()
	}
	for state, count := range counts {
		samples <- prometheus.MustNewConstMetric(ruleCountDescription, prometheus.GaugeValue, count, string(state))
	}
}
