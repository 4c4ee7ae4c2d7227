// Package worker scans files for queries, and shares one process's CPU, memory, object reads and
// caches fairly among tenants.
//
// A coordinator divides a query's files into [Task] values. A task is a pure function of its files and
// plan, so it may run again, or on two workers at once.
package worker

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/overload"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tenant/cache"
)

// Config holds the resources of a worker.
type Config struct {
	// CPUSlots is the number of goroutines that compute at once. It is positive. Up to half as many more are reserved for tenants with burst credit.
	CPUSlots int
	// MemoryBytes limits the memory of all running queries. It is positive.
	MemoryBytes int64
	// CacheBytes is the total size of the footer, byte range and filter caches and of the slices. Zero disables them.
	CacheBytes int64
	// BlockCacheBytes is the size of the cache of decompressed blocks. Zero disables it.
	BlockCacheBytes int64
	// SpillDirectory gets a temporary file of up to SpillBytes, for the rows that slices keep. Zero keeps none.
	SpillDirectory string
	SpillBytes     int64
}

const (
	// readSlots is the number of concurrent object reads of a worker, and maxTenantReads that of one
	// tenant, so that one tenant's stalled reads leave slots for the others.
	readSlots      = 512
	maxTenantReads = 192
	// scansPerCPUSlot is the number of row groups that one tenant has in progress per CPU slot. In a scan of
	// two columns, a row group spends about 60 times as long waiting for the object store as computing.
	scansPerCPUSlot = 64
	maxTenantScans  = maxTenantReads
	// maxTenantFiles is the number of files that one tenant has in progress, besides one for each task. It keeps all its reads busy.
	// A file in progress holds a stack and a footer, which no memory limit counts, and which slow every tenant's garbage collection.
	maxTenantFiles = maxTenantReads + maxTenantReads/3
	// fillScansPerCPUSlot bounds the row groups that the fills of all tenants have in progress. More would only hold buffers.
	fillScansPerCPUSlot = scansPerCPUSlot
	// scanMemoryBytes is the memory assumed for the largest file that is read whole, and waitingScanBytes for a row group, most of which wait for reads.
	// They keep the parallelism of a query from using up its memory limit.
	scanMemoryBytes, waitingScanBytes = 32 << 20, vector.MaxWorkspaceSize
)

func (c Config) countTenantScans() int {
	return min(scansPerCPUSlot*c.CPUSlots, maxTenantScans)
}

// Worker runs tasks. It is safe for concurrent use.
type Worker struct {
	config  Config
	store   *objstore.Store
	logger  *slog.Logger
	metrics *metrics

	cpu, reads, fillScans *fairqueue.Scheduler
	scanLimiter           *overload.Limiter
	readWindow            *readWindow
	memory                *memoryPool
	footers               *cache.Cache[catalogclient.FileID, *segment.Footer]
	ranges                *cache.Cache[rangeKey, []byte]
	blocks                *cache.Cache[blockKey, []byte]
	timeFilters           *cache.Cache[rowGroupKey, *scan.TimeFilter]
	deletions             *cache.Cache[string, *plan.Plan]
	filters               *cache.Cache[filterKey, bloom.Filter]

	held heldOutputs

	mutex   sync.Mutex // guards tenants, their queries and each query's reference count
	tenants map[tenant.Ref]*tenantState
}

type rangeKey struct {
	file     catalogclient.FileID
	location segment.Range
}

// tenantState exists while a tenant has a query on this worker.
type tenantState struct {
	queries                  map[string]*Query
	reads                    tenantReadSlots
	memory                   tenantMemory
	refreshes, fills, others *scanResources
	scanPermitCount          atomic.Int64
}

// scanResources holds what a query keeps while it waits for a CPU slot. A tenant's refreshes and fills have their own, so that
// no other query waits for a fill, which holds them while it waits for its turn among all tenants, and no refresh waits for a scan.
type scanResources struct {
	files, scans *fairqueue.Scheduler
	activeReads  *activeReads
}

func newScanResources(scanSlotCount int) *scanResources {
	return &scanResources{
		files: fairqueue.NewScheduler(maxTenantFiles), scans: fairqueue.NewScheduler(scanSlotCount), activeReads: &activeReads{reads: map[rangeKey]*activeRead{}},
	}
}

// New returns a worker that reads from store.
func New(config Config, store *objstore.Store, logger *slog.Logger, registerer prometheus.Registerer) *Worker {
	w := &Worker{
		config:      config,
		store:       store,
		logger:      logger,
		cpu:         fairqueue.NewCPUScheduler(config.CPUSlots, cpuCredit),
		reads:       fairqueue.NewScheduler(readSlots),
		fillScans:   fairqueue.NewScheduler(fillScansPerCPUSlot * config.CPUSlots),
		readWindow:  newReadWindow(config.CPUSlots),
		scanLimiter: newScanLimiter(),
		memory:      &memoryPool{capacity: config.MemoryBytes, tenants: map[*tenantMemory]struct{}{}},
		footers:     cache.New[catalogclient.FileID, *segment.Footer](config.CacheBytes / 8),
		ranges:      cache.New[rangeKey, []byte](config.CacheBytes / 32 * 17),
		timeFilters: cache.New[rowGroupKey, *scan.TimeFilter](config.CacheBytes / 32),
		blocks:      cache.New[blockKey, []byte](config.BlockCacheBytes),
		filters:     cache.New[filterKey, bloom.Filter](config.CacheBytes / 16),
		deletions:   cache.New[string, *plan.Plan](deletionCacheBytes),
		held:        heldOutputs{exchanges: map[ExchangeKey]*heldExchange{}},
		tenants:     map[tenant.Ref]*tenantState{},
	}
	w.metrics = newMetrics(w, registerer)
	return w
}

// GetSliceCapacity returns the part of Config.CacheBytes that is left for the slices of the worker's coordinator.
func (w *Worker) GetSliceCapacity() int64 { return w.config.CacheBytes / 4 }

// GetSpillConfig returns Config.SpillDirectory and Config.SpillBytes.
func (w *Worker) GetSpillConfig() (directory string, byteCount int64) {
	return w.config.SpillDirectory, w.config.SpillBytes
}

// GetCPUSlotCount returns Config.CPUSlots.
func (w *Worker) GetCPUSlotCount() int { return w.config.CPUSlots }

// GetLogger returns the worker's logger.
func (w *Worker) GetLogger() *slog.Logger { return w.logger }

// GetQueryMemory returns the bytes that running queries have reserved.
func (w *Worker) GetQueryMemory() int64 {
	w.memory.mutex.Lock()
	defer w.memory.mutex.Unlock()
	return w.memory.usedBytes
}

// IsIdle reports whether no query is open.
func (w *Worker) IsIdle() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.tenants) == 0
}
