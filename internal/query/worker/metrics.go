package worker

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/query/queryresult"
)

type metrics struct {
	cpuSeconds, objectReads, objectBytes, rowsScanned prometheus.Counter
	filesScanned, corruptReads, panics                prometheus.Counter
}

func newMetrics(w *Worker, registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "zorvane_query_" + name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zorvane_query_memory_bytes", Help: "Memory reserved by running queries."},
		func() float64 { return float64(w.GetQueryMemory()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zorvane_query_scan_limit", Help: "Scans that this worker admits at once."},
		func() float64 { return w.scanLimiter.GetState().Limit })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zorvane_query_scans_waiting", Help: "Scans that wait for admission."},
		func() float64 { return float64(w.scanLimiter.GetState().WaitingCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zorvane_query_read_window_bytes", Help: "Bytes that elastic queries may read at once."},
		func() float64 { return w.readWindow.limiter.GetState().Limit })
	for name, getSize := range map[string]func() int64{"block": w.blocks.Size, "footer": w.footers.Size, "filter": w.filters.Size, "range": w.ranges.Size, "time_filter": w.timeFilters.Size} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zorvane_query_cache_bytes", Help: "Size of a cache.", ConstLabels: prometheus.Labels{"cache": name}},
			func() float64 { return float64(getSize()) })
	}
	return &metrics{
		cpuSeconds:   newCounter("cpu_slot_seconds_total", "Time for which queries held CPU slots."),
		objectReads:  newCounter("object_reads_total", "Range reads of completed tasks, without retries and hedges."),
		objectBytes:  newCounter("object_bytes_total", "Bytes requested from the object store, without retries and hedges."),
		rowsScanned:  newCounter("rows_scanned_total", "Rows scanned by completed tasks."),
		filesScanned: newCounter("files_scanned_total", "Files opened by completed tasks."),
		corruptReads: newCounter("corrupt_reads_total", "Scans that read corrupt bytes, including those that then used another copy."),
		panics:       newCounter("panics_total", "Panics that failed a query."),
	}
}

func (m *metrics) recordTask(stats queryresult.Stats) {
	m.objectReads.Add(float64(stats.ObjectReads))
	m.rowsScanned.Add(float64(stats.Scan.RowsScanned))
	m.filesScanned.Add(float64(stats.FilesScanned))
}
