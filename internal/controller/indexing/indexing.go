// Package indexing plans the token indexes of large tables, has compactors build and merge them, and deletes them with their events.
//
// The bucket is the only record of the indexes: one exists once its header does. An index names immutable files, so nothing needs a
// fence. Two controllers at once can only build an index twice, or delete one that is then built again.
//
// Invariant: one goroutine alternates between inventories and rounds of tasks, so no part without a header is still needed during an inventory.
package indexing

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
)

const (
	// idleRatio is the least ratio of the time between two inventories, or two plans that find no work, to their duration.
	idleRatio = 20
	// maxPause bounds that time, and the wait of a stream whose tasks fail.
	maxPause = 30 * time.Minute
	// maxQueuedReports bounds the lost indexes that wait for their check.
	maxQueuedReports = 64
)

// Summary describes the live final files of a stream.
type Summary struct {
	FileCount int
	// Version changes with the files.
	Version uint64
}

// Catalog lists the live files of the final tier that have rows.
type Catalog interface {
	// ListStreams does no I/O.
	ListStreams() map[packmeta.Stream]Summary
	// ListFinalFiles returns the files of stream as of the last ListStreams, or later. An error means that they are unknown.
	ListFinalFiles(ctx context.Context, stream packmeta.Stream) ([]catalogclient.File, error)
}

// Compactors runs index jobs. [compactorclient.Client] implements it.
type Compactors interface {
	BuildIndex(ctx context.Context, url string, build *compactorclient.IndexBuild) (*tokenindex.Header, error)
	MergeIndexPart(ctx context.Context, url string, merge *compactorclient.IndexMerge) (*compactorclient.IndexMergeResult, error)
}

// Config holds the settings of a [Manager].
type Config struct {
	// AddsFiles is false if the existing indexes are only merged and expired.
	AddsFiles bool
	// Interval is the least time between two inventories, and between two plans that find no work.
	Interval time.Duration
	// GracePeriod is how long an unused index stays for the queries that have listed it.
	GracePeriod time.Duration
	// RewriteAge is the age from which an index with expired files is written again without them.
	RewriteAge time.Duration
}

// Metrics are those that this package updates.
type Metrics struct {
	tasks                      *prometheus.CounterVec
	coveredFiles, pendingFiles prometheus.Gauge
	bytes                      prometheus.Gauge
}

// NewMetrics registers the metrics of all terms of a process.
func NewMetrics(registerer prometheus.Registerer) Metrics {
	const prefix = "zorvane_controller_index_"
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	return Metrics{
		tasks:        factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "tasks_total", Help: "Builds and merges of token indexes by result: stored or failed."}, []string{"result"}),
		coveredFiles: newGauge("covered_files", "Files that a token index covers."),
		pendingFiles: newGauge("pending_files", "Final files of large tables that no token index covers yet. Up to 15 for each table are normal."),
		bytes:        newGauge("bytes", "Size of one copy of all token indexes."),
	}
}

// Dependencies are the components that a [Manager] uses.
type Dependencies struct {
	Catalog    Catalog
	Views      clusterview.ViewSource
	Objects    *objstore.Store
	Compactors Compactors
	// GetStorageID returns the name of this cluster's marker in the bucket, without its prefix.
	GetStorageID func(context.Context) (string, error)
	Metrics      Metrics
	Logger       *slog.Logger
}

// Manager maintains the indexes during one term.
type Manager struct {
	Config
	Dependencies
	reports      chan catalogclient.LostIndex
	maxBuildSize int64
	// hasInventory is set once the indexes of earlier terms are known.
	hasInventory  bool
	nextInventory time.Time

	// mutex guards streams and their states during a round of tasks.
	mutex   sync.Mutex
	streams map[packmeta.Stream]*streamState
}

type streamState struct {
	indexes map[string]*storedIndex
	// hasUnreadHeader stops the planning, which would build that header's index again.
	hasUnreadHeader bool
	// The last plan, of the files with summary, holds until they change or until expiry.
	summary                            Summary
	expiry                             time.Time
	coveredFileCount, pendingFileCount int
	// No task starts before retryTime, which is retryDelay after the last failure.
	retryTime  time.Time
	retryDelay time.Duration
}

func (s *streamState) expirePlan() { s.expiry = time.Time{} }

// NewManager returns the manager of one term.
func NewManager(config Config, dependencies Dependencies) *Manager {
	return &Manager{
		Config: config, Dependencies: dependencies, reports: make(chan catalogclient.LostIndex, maxQueuedReports), maxBuildSize: defaultMaxBuildSize,
		streams: map[packmeta.Stream]*streamState{},
	}
}

// ReportLost makes m check an index, and build it again if it has no intact copy. It does not block.
func (m *Manager) ReportLost(lost catalogclient.LostIndex) {
	select {
	case m.reports <- lost:
	default:
	}
}

// Run maintains the indexes until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	defer m.updateGauges(nil)
	for pause := m.Interval; retry.Sleep(ctx, pause); {
		pause = m.runSweep(ctx)
	}
}

// runSweep takes an inventory if one is due, and runs one round of tasks. It returns the pause before the next call.
func (m *Manager) runSweep(ctx context.Context) (pause time.Duration) {
	// After a restore, the files that are about to be recovered look expired.
	view := m.Views.GetView()
	if view.ClusterVersion < release.ClusterVersion3 || view.IsGarbageCollectionSuspended {
		return m.Interval
	}
	if start := time.Now(); !start.Before(m.nextInventory) {
		err := m.takeInventory(ctx, view)
		if pause = m.computePause(start); err != nil && ctx.Err() == nil {
			m.Logger.Warn("the inventory of token indexes failed", "error", err)
			pause = min(pause, idleRatio*m.Interval) // Its duration is mostly timeouts.
		}
		m.nextInventory = time.Now().Add(pause)
	}
	if !m.hasInventory {
		return m.Interval
	}
	m.checkReports(ctx)
	start := time.Now()
	tasks, unused := m.planStreams(ctx, view)
	pause = m.computePause(start)
	m.updateGauges(m.streams)
	if m.deleteIndexes(ctx, unused); m.runRound(ctx, view, tasks) {
		return 0
	}
	return pause
}

func (m *Manager) computePause(start time.Time) time.Duration {
	return max(m.Interval, min(idleRatio*time.Since(start), maxPause))
}

func (m *Manager) getStream(stream packmeta.Stream) *streamState {
	if m.streams[stream] == nil {
		m.streams[stream] = &streamState{indexes: map[string]*storedIndex{}}
	}
	return m.streams[stream]
}

// planStreams returns the tasks of each stream that has some, and the indexes that are to be deleted.
func (m *Manager) planStreams(ctx context.Context, view *clusterview.View) (tasks map[packmeta.Stream][]task, unused []*storedIndex) {
	summaries, now := m.Catalog.ListStreams(), time.Now()
	for stream, summary := range summaries {
		if summary.FileCount*tokenindex.ReadsPerProbe >= tokenindex.MinProbeReads {
			m.getStream(stream)
		}
	}
	tasks = map[packmeta.Stream][]task{}
	for stream, state := range m.streams {
		summary := summaries[stream]
		if summary.FileCount == 0 && len(state.indexes) == 0 {
			delete(m.streams, stream)
			continue
		} else if state.hasUnreadHeader || summary == state.summary && now.Before(state.expiry) {
			continue
		}
		files, err := m.Catalog.ListFinalFiles(ctx, stream)
		if err != nil {
			m.Logger.Warn("the files of a table cannot be listed for its token indexes", "stream", stream, "error", err)
			continue
		}
		indexes := slices.SortedFunc(maps.Values(state.indexes), func(a, b *storedIndex) int { return strings.Compare(a.Name, b.Name) })
		isOld := func(index *storedIndex) bool { return now.Sub(index.CreationTime).Abs() >= m.RewriteAge }
		plan := planStream(files, indexes, isOld, m.AddsFiles && !view.IsTenantDeleted(stream.Tenant), m.maxBuildSize)
		state.summary, state.coveredFileCount, state.pendingFileCount = summary, plan.coveredFileCount, plan.pendingFileCount
		switch {
		case len(plan.unused) > 0 || len(plan.tasks) > 0:
			state.expiry = now
		case plan.hasDeadFiles:
			state.expiry = now.Add(m.RewriteAge / fanIn)
		default:
			state.expiry = now.Add(m.RewriteAge)
		}
		if len(plan.tasks) > 0 && !now.Before(state.retryTime) {
			tasks[stream] = plan.tasks
		}
		for _, index := range indexes {
			switch {
			case !slices.Contains(plan.unused, index):
				index.unusedSince = time.Time{}
			case index.unusedSince.IsZero():
				index.unusedSince = now
			case now.Sub(index.unusedSince) >= m.GracePeriod:
				unused = append(unused, index)
			}
		}
	}
	return tasks, unused
}

func (m *Manager) updateGauges(streams map[packmeta.Stream]*streamState) {
	var coveredFileCount, pendingFileCount, byteCount int64
	for _, state := range streams {
		coveredFileCount, pendingFileCount = coveredFileCount+int64(state.coveredFileCount), pendingFileCount+int64(state.pendingFileCount)
		for _, index := range state.indexes {
			byteCount += index.Size + index.header.GetSize()
		}
	}
	m.Metrics.coveredFiles.Set(float64(coveredFileCount))
	m.Metrics.pendingFiles.Set(float64(pendingFileCount))
	m.Metrics.bytes.Set(float64(byteCount))
}
