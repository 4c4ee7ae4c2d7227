// Package worker scans files for queries, and shares one process's CPU, memory, object reads and
// caches fairly among tenants.
//
// A coordinator divides a query's files into [Task] values. A task is a pure function of its files and
// plan, so it may run again, or on two workers at once.
package worker

import (
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/fairqueue"
	"github.com/zorvane/zorvane/internal/objstore"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker/cache"
	"github.com/zorvane/zorvane/internal/segment"
	"github.com/zorvane/zorvane/internal/segment/bloom"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Config holds the resources of a worker.
type Config struct {
	// CPUSlots is the number of goroutines that compute at once. It is positive. Up to half as many more are reserved for light tenants.
	CPUSlots int
	// MemoryBytes limits the memory of all running queries. It is positive.
	MemoryBytes int64
	// CacheBytes is the total size of the footer, byte range and result caches. Zero disables them.
	CacheBytes int64
}

const (
	// readSlots is the number of concurrent object reads of a worker, and maxTenantReads that of one
	// tenant, so that one tenant's stalled reads leave slots for the others.
	readSlots      = 512
	maxTenantReads = 192
	// scansPerCPUSlot is the number of row groups that one tenant has in progress per CPU slot. A row
	// group spends about ten times as long waiting for the object store as computing.
	scansPerCPUSlot = 12
	minTenantScans  = 32
	maxTenantScans  = 128
	// scanMemoryBytes is the memory assumed for one row group in progress, to keep the parallelism of
	// a query from using up its memory limit.
	scanMemoryBytes = exec.MaxWorkspaceSize
	// cpuCredit lets the panels of a large dashboard go ahead of another tenant's scans.
	cpuCredit = 500 * time.Millisecond
	// That credit lasts a long query that is not a refresh only for scanCreditPerSlot times the CPU slots, and at most maxScanCredit.
	scanCreditPerSlot, maxScanCredit = 8 * time.Millisecond, cpuCredit / 16
	// An object read takes about readCPUTime plus readCPUTimePerMiB outside of any slot, here and in the object store. Most of
	// the latter is page faults, while a new scan makes the heap grow.
	readCPUTime       = 500 * time.Microsecond
	readCPUTimePerMiB = 5 * time.Millisecond
	// A query takes about queryCPUTime plus listingCPUTimePerFile in the gateway, the catalog, the metastore and the calls between them.
	queryCPUTime          = 750 * time.Microsecond
	listingCPUTimePerFile = time.Microsecond
)

// Worker runs tasks. It is safe for concurrent use.
type Worker struct {
	config  Config
	store   *objstore.Store
	logger  *slog.Logger
	metrics *metrics

	cpu, reads *fairqueue.Scheduler
	memory     *memoryPool
	footers    *cache.Cache[catalog.FileID, *segment.Footer]
	ranges     *cache.Cache[rangeKey, []byte]
	filters    *cache.Cache[filterKey, bloom.Filter]
	partials   *cache.Cache[partialKey, exec.Partial]

	mutex   sync.Mutex // guards tenants, their queries and each query's reference count
	tenants map[tenant.Ref]*tenantState
}

type rangeKey struct {
	file     catalog.FileID
	location segment.Range
}

type partialKey struct {
	file catalog.FileID
	// rowGroupNumber is 0 for the whole file, and otherwise the index of a row group plus 1.
	rowGroupNumber int
	plan           plan.CacheKey
}

// tenantState exists while a tenant has a query on this worker.
type tenantState struct {
	queries           map[string]*Query
	reads             *fairqueue.Scheduler
	memory            tenantMemory
	refreshes, others *scanResources
}

// scanResources holds what a query keeps while it waits for the pacer. A tenant's refreshes have their own, so that they
// never wait for its background scans, which are paced beside any busy tenant.
type scanResources struct {
	scans       *fairqueue.Scheduler
	activeReads activeReads
}

func newScanResources(scanSlotCount int) *scanResources {
	return &scanResources{scans: fairqueue.NewScheduler(scanSlotCount), activeReads: activeReads{reads: map[rangeKey]*activeRead{}}}
}

// New returns a worker that reads from store.
func New(config Config, store *objstore.Store, logger *slog.Logger, registerer prometheus.Registerer) *Worker {
	w := &Worker{
		config:   config,
		store:    store,
		logger:   logger,
		cpu:      fairqueue.NewCPUScheduler(config.CPUSlots, cpuCredit, newCPUHeadroom(config.CPUSlots), newFaultHeadroom(config.CPUSlots)),
		reads:    fairqueue.NewScheduler(readSlots),
		memory:   &memoryPool{capacity: config.MemoryBytes},
		footers:  cache.New[catalog.FileID, *segment.Footer](config.CacheBytes / 8),
		partials: cache.New[partialKey, exec.Partial](config.CacheBytes / 4),
		ranges:   cache.New[rangeKey, []byte](config.CacheBytes / 16 * 9),
		filters:  cache.New[filterKey, bloom.Filter](config.CacheBytes / 16),
		tenants:  map[tenant.Ref]*tenantState{},
	}
	w.metrics = newMetrics(w, registerer)
	return w
}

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
