package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/queue/replica"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

type metrics struct {
	syncSeconds                    prometheus.Histogram
	writtenBytes, relocatedBytes   prometheus.Counter
	refusedFull, refusedOverloaded prometheus.Counter
}

func newMetrics(e *engine) *metrics {
	registerer := prometheus.WrapRegistererWith(prometheus.Labels{"class": e.class.String()}, e.node.Metrics)
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("zorvane_queue_", registerer))
	bindStatistic := func(getValue func(replica.Statistics) int64) func() float64 {
		return func() float64 {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			return float64(getValue(e.replicas.GetStatistics()))
		}
	}
	addGauge := func(name, help string, getValue func(replica.Statistics) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, bindStatistic(getValue))
	}
	addGauge("partitions", "Replicas on this node.", func(s replica.Statistics) int64 { return int64(s.PartitionCount) })
	addGauge("leader_partitions", "Partitions that this node leads.", func(s replica.Statistics) int64 { return int64(s.LeaderCount) })
	addGauge("rejoining_partitions", "Replicas that do not vote yet.", func(s replica.Statistics) int64 { return int64(s.RejoiningCount) })
	addGauge("halted_partitions", "Replicas that wait for an operator, because continuing could lose acknowledged records.", func(s replica.Statistics) int64 { return int64(s.HaltedCount) })
	addGauge("damaged_entries", "Corrupt entries that await repair.", func(s replica.Statistics) int64 { return int64(s.DamagedEntryCount) })
	addGauge("backlog_bytes", "Untrimmed records of all replicas.", func(s replica.Statistics) int64 { return s.BacklogBytes })
	addGauge("inflight_bytes", "Proposed and uncommitted appends.", func(s replica.Statistics) int64 { return s.InflightBytes })
	addGauge("wal_bytes", "WAL files, as counted against the disk budget.", func(replica.Statistics) int64 { return e.log.GetUsage().LogFileBytes })
	addGauge("cache_bytes", "Memory of the cache of recent records.", func(replica.Statistics) int64 { return e.log.GetCacheBytes() })
	addGauge("wal_full", "1 while the WAL is at its budget or the disk is full.", func(replica.Statistics) int64 { return int64(wire.EncodeBool(e.replicas.IsWALFull())) })
	addGauge("wal_unsynced_seconds", "Age of the group commit in progress, including its retries.", func(replica.Statistics) int64 { return int64(e.getFlushAgeLocked().Seconds()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "repaired_entries_total", Help: "Corrupt entries that were replaced from another member."},
		bindStatistic(func(s replica.Statistics) int64 { return s.RepairedEntryCount }))

	refused := factory.NewCounterVec(prometheus.CounterOpts{Name: "refused_appends_total", Help: "Appends refused for lack of capacity."}, []string{"reason"})
	return &metrics{
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "wal_sync_seconds", Help: "Duration of a group commit.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
		writtenBytes:      factory.NewCounter(prometheus.CounterOpts{Name: "wal_written_bytes_total", Help: "Bytes written to the WAL."}),
		relocatedBytes:    factory.NewCounter(prometheus.CounterOpts{Name: "wal_relocated_bytes_total", Help: "Payloads copied out of old log files."}),
		refusedFull:       refused.WithLabelValues("full"),
		refusedOverloaded: refused.WithLabelValues("overloaded"),
	}
}
