package writer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	partitions                             prometheus.Gauge
	events, bytes, duplicates, quarantined prometheus.Counter
	readFailures, duplicateEvents, lookups prometheus.Counter
	retries                                *prometheus.CounterVec
	commitSeconds                          prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("zorvane_writer_", registry))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		partitions:      factory.NewGauge(prometheus.GaugeOpts{Name: "partitions", Help: "Partitions that this writer owns."}),
		events:          newCounter("events_total", "Events committed."),
		bytes:           newCounter("pack_bytes_total", "Bytes of committed packs."),
		duplicates:      newCounter("duplicate_requests_total", "Copies of requests that lost their claim."),
		duplicateEvents: newCounter("duplicate_events_total", "Events whose ID was already claimed."),
		lookups:         newCounter("lookups_total", "Requests that were looked up in the stored files, because an earlier claim may be gone."),
		quarantined:     newCounter("quarantined_records_total", "Records that could not be processed and were stored verbatim."),
		readFailures:    newCounter("read_failures_total", "Reads refused because the committed position is not in the partition's history."),
		retries:         factory.NewCounterVec(prometheus.CounterOpts{Name: "retries_total", Help: "Failed attempts, by step."}, []string{"step"}),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "commit_seconds", Help: "Duration of successful commit transactions.", Buckets: prometheus.ExponentialBuckets(0.002, 1.5, 20),
		}),
	}
}
