package timeslice

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/query/routing"
)

type metrics struct {
	updates, checkpoints, scannedRows  *prometheus.CounterVec
	bypasses, evictions, invalidations prometheus.Counter
}

func newMetrics(s *Store, registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "zorvane_query_slice_" + name + "_total", Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zorvane_query_slice_bytes", Help: "Memory of the slices of repeated queries."}, func() float64 { return float64(s.GetSize()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zorvane_query_slice_spill_bytes", Help: "Disk space of the rows that are kept ahead of the starts of repeated queries."},
		func() float64 { return float64(s.spillFile.GetUsedBytes()) })
	return &metrics{
		updates: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zorvane_query_slice_updates_total", Help: "Updates of slices, by kind (refresh, fill or division) and result (ok, cancelled or failed).",
		}, []string{"kind", "result"}),
		checkpoints: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zorvane_query_slice_checkpoints_total", Help: "Checkpoints of slices, by operation (read or write) and result (ok or failed).",
		}, []string{"operation", "result"}),
		scannedRows: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zorvane_query_slice_rows_scanned_total",
			Help: "Rows that updates of slices have scanned, by cause (commit, gap, fill, division or compaction) and coordinator (first or fallback). A shared scan counts for each of its queries.",
		}, []string{"cause", "coordinator"}),
		bypasses:      newCounter("bypasses", "Repeated queries that were set to scan their whole range, because their slices are too large."),
		evictions:     newCounter("evictions", "Queries whose slices were evicted from memory."),
		invalidations: newCounter("invalidations", "Updates that dropped slices after an expiry, a changed retention or a restore."),
	}
}

func getResultLabel(err error) string {
	if errors.Is(err, ErrSnapshotPassed) || errors.Is(err, routing.ErrRedirected) || errors.Is(err, context.Canceled) {
		return "cancelled"
	} else if err != nil {
		return "failed"
	}
	return "ok"
}

func (m *metrics) recordUpdate(kind string, err error) {
	m.updates.WithLabelValues(kind, getResultLabel(err)).Inc()
}

// scanCause says why an update scans a job. It is empty for a job that covers gaps.
type scanCause string

const causeCommit, causeCompaction scanCause = "commit", "compaction"

func (m *metrics) recordScan(u *update, cause scanCause, rowCount int64) {
	switch {
	case u.isDivision:
		cause = "division"
	case cause == "" && u.isFill:
		cause = "fill"
	case cause == "":
		cause = "gap"
	}
	coordinator := "first"
	if u.isFallback {
		coordinator = "fallback"
	}
	m.scannedRows.WithLabelValues(string(cause), coordinator).Add(float64(rowCount))
}
