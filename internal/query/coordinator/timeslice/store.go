// Package timeslice answers repeated queries from partial results for slices of event time, so that a refresh scans only the new events.
//
// A window is one plan of one tenant over a range that may slide. Its first query is an ordinary scan, unless it arrives with the other
// panels of a dashboard. Each other query runs an update, which adds the writers' commits since the last to their slices, and scans the times that no slice covers. Windows live in the memory
// of the tenant's coordinator, and in its checkpoints.
//
// Invariant: windows affect only cost. The partial results that a query gets hold exactly the events of one snapshot.
package timeslice

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/spill"
	"github.com/zorvane/zorvane/internal/query/checkpoint"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// windowOverhead approximates the heap bytes of a window without its set.
	windowOverhead = 512
	// One window takes at most 1/windowSizeDivisor of the capacity.
	windowSizeDivisor = 8
	// maxWindowsPerPlan bounds the ranges at which a tenant keeps one plan.
	maxWindowsPerPlan = 8
	// maxRetainedRowCount is the largest LIMIT of a search that is sliced, since each cell renders that many rows.
	maxRetainedRowCount = 2000
	// clockTolerance is how far a window may move backward, as between clients whose clocks differ.
	clockTolerance = int64(time.Minute)
	// bypassDuration is how long the queries of a window that was too large are ordinary scans.
	bypassDuration = 10 * time.Minute
	// maxDivisionCount bounds the divisions of one tenant that run or wait.
	maxDivisionCount = 64
	// A window is idle once it has not been used for idleAge, which exceeds a refresh interval of five minutes.
	idleAge = 330 * time.Second
)

// CodeSnapshotPassed is the code of ErrSnapshotPassed.
const CodeSnapshotPassed = "slices_advanced"

var (
	// ErrUnavailable means that the query needs an ordinary scan.
	ErrUnavailable = errors.New("the query cannot be answered from slices")
	// ErrSnapshotPassed means that the statement must start again, since the slices or the files have moved past its snapshot.
	ErrSnapshotPassed = apierror.New(apierror.Unavailable, CodeSnapshotPassed, "the slices are newer than the statement's snapshot")
)

// Catalog lists files. catalogclient.Client implements it.
type Catalog interface {
	ListAll(ctx context.Context, requests []catalogclient.ListRequest) ([]*catalogclient.Listing, error)
}

// Dependencies are the collaborators of a Store.
type Dependencies struct {
	// Worker provides the CPU slots and the memory for merges.
	Worker  *worker.Worker
	Catalog Catalog
	Objects *objstore.Store
	// UsesCheckpoints reports whether the cluster's version has checkpoints. If it is nil, the caller does not call Run.
	UsesCheckpoints func() bool
	// EngineVersion differs between releases whose plans or partial results do.
	EngineVersion string
	// SpillDirectory gets a file of up to SpillBytes for kept rows. With 0 bytes, none are kept.
	SpillDirectory string
	SpillBytes     int64
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Store holds the windows of all tenants that a worker coordinates. It is safe for concurrent use.
//
// Invariants:
//  1. size is the sum of the windows' sizes, and at most capacity.
//  2. Eviction takes an idle window of any tenant, and otherwise one of the tenant with the most bytes per unit of weight.
//     Tenants with isFallback go before the others. From the pressure threshold on, Run drops unused windows.
type Store struct {
	Dependencies
	capacity  int64
	metrics   *metrics
	spillFile *spill.File
	// readBytes holds the size of each checkpoint that is being read. decodedBytes and encodedBytes hold the uncompressed size
	// of each that is being decoded or written, since its kept rows are in memory meanwhile.
	readBytes, decodedBytes, encodedBytes *semaphore.Weighted
	// isDirectoryListed is closed once the first listing of the checkpoints has ended.
	isDirectoryListed chan struct{}

	mutex sync.Mutex // guards the fields below, and those of all tenantWindows and windows
	// keptBytes sums that of keepingWindows, which are those that keep rows or have reserved space for them.
	size, keptBytes int64
	keepingWindows  map[*window]struct{}
	tenants         map[tenant.Ref]*tenantWindows
	// directory has each tenant's checkpoints, newest first, as of the last listing.
	directory map[tenant.Ref][]checkpoint.Object
}

// tenantWindows holds the windows of one tenant incarnation.
type tenantWindows struct {
	tenant tenant.Tenant
	size   int64
	plans  map[plan.CacheKey][]*window
	// byUse has each *window, least recently used first. waiters has each *waiter, oldest first.
	byUse, waiters list.List
	// abandonedCount is the number of running updates whose client has left.
	abandonedCount int
	divisionCount  int
	// keepingStart is when the divisions that wait for keepingDelay start.
	keepingStart time.Time
	horizon      tenantHorizon
	// isFallback is OpenOptions.IsFallback of the last query. The windows are then copies, which get no checkpoint.
	isFallback bool
	checkpointState
}

// window is one plan over one range, which may slide.
type window struct {
	owner *tenantWindows
	key   plan.CacheKey
	// bounds is the range of the last query, which arrived at usedAt.
	bounds plan.TimeRange
	usedAt time.Time
	// isRepeated is set by the second query, or with isPanel if the first ran beside another of the same range.
	isRepeated, isPanel bool
	// firstQueryDone is closed when the first query ends. It is nil once there was another.
	firstQueryDone <-chan struct{}
	// mayBePanel is set if the first query could be a fill.
	mayBePanel  bool
	bypassUntil time.Time
	set         *sliceSet
	size        int64
	// element is in owner.byUse, or nil after eviction.
	element *list.Element
	updateState
	keptAccount
}

// NewStore returns a store of capacity bytes. With a capacity of zero, it opens no window.
func NewStore(capacity int64, dependencies Dependencies) *Store {
	s := &Store{
		Dependencies: dependencies, capacity: capacity, tenants: map[tenant.Ref]*tenantWindows{}, keepingWindows: map[*window]struct{}{},
		isDirectoryListed: make(chan struct{}), spillFile: spill.NewFile(dependencies.SpillDirectory, dependencies.SpillBytes),
	}
	s.metrics, s.readBytes = newMetrics(s, dependencies.Metrics), semaphore.NewWeighted(maxCheckpointBytes)
	s.decodedBytes, s.encodedBytes = semaphore.NewWeighted(maxCheckpointBytes), semaphore.NewWeighted(maxCheckpointBytes)
	return s
}

// GetSize returns the bytes of all windows.
func (s *Store) GetSize() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.size
}

// getPressureThreshold returns the size from which the store is under memory pressure.
func (s *Store) getPressureThreshold() int64 { return s.capacity / 4 * 3 }

// Window is one query's use of a window.
type Window struct {
	// IsRepeated is false for the first query of the window, and IsBypassed is true while it is too large. Either needs an ordinary scan.
	IsRepeated, IsBypassed bool
	store                  *Store
	window                 *window
	// startMove is the distance from the start of the previous query.
	startMove int64
}

// isSliceable excludes the plans that page through events or stop early at the oldest ones.
func isSliceable(p *plan.Plan) bool {
	if p.Input != nil || p.Explain || p.Cursor != nil || p.FindsSortBound || p.TimeRange.Min > p.TimeRange.Max || p.TimeOrder == plan.OldestFirst {
		return false
	}
	return p.Shape != plan.Events || p.Limit == plan.NoLimit || p.Limit > 0 && p.GetRetainedRowCount() <= maxRetainedRowCount
}

// OpenOptions describes a query to Open.
type OpenOptions struct {
	// MayBePanel allows the first query of a window to be a fill.
	MayBePanel bool
	// IsFallback reports that the tenant has another coordinator, which gateways prefer.
	IsFallback bool
}

// Open returns the window of p, or nil if p cannot have one. It first loads a checkpoint that another worker wrote for owner.
// ctx ends with the query.
func (s *Store) Open(ctx context.Context, owner tenant.Tenant, p *plan.Plan, options OpenOptions) *Window {
	if s.capacity == 0 || !isSliceable(p) {
		return nil
	}
	s.waitForCheckpoint(ctx, owner)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t, key, now := s.getTenantLocked(owner), p.GetCacheKey(), time.Now()
	t.isFallback = options.IsFallback
	w := findWindow(t.plans[key], p.TimeRange, now)
	if w == nil {
		set := borrowSlices(t.plans[key], p, now)
		w = s.addWindowLocked(t, key, p.TimeRange, now)
		w.isRepeated, w.firstQueryDone = len(set.spans) > 0, ctx.Done()
		if w.mayBePanel = options.MayBePanel && p.Shape == plan.Groups && isLikelyToSlide(p.TimeRange, now); w.mayBePanel {
			t.findPanelsLocked(w)
		}
		s.publishLocked(w, set)
	} else {
		if w.isRepeated = true; w.firstQueryDone != ctx.Done() {
			w.firstQueryDone = nil
		}
		t.byUse.MoveToBack(w.element)
	}
	opened := &Window{IsRepeated: w.isRepeated, IsBypassed: now.Before(w.bypassUntil), store: s, window: w, startMove: subtractSaturating(p.TimeRange.Min, w.bounds.Min)}
	w.bounds, w.usedAt = p.TimeRange, now
	return opened
}

func (s *Store) getTenantLocked(owner tenant.Tenant) *tenantWindows {
	t := s.tenants[owner.Ref()]
	if t == nil {
		t = &tenantWindows{plans: map[plan.CacheKey][]*window{}}
		s.tenants[owner.Ref()] = t
	}
	t.tenant = owner
	return t
}

// subtractSaturating returns a - b, within the range of int64.
func subtractSaturating(a, b int64) int64 {
	if difference := a - b; (difference < a) == (b > 0) {
		return difference
	} else if b > 0 {
		return math.MinInt64
	}
	return math.MaxInt64
}

// clipToPast returns the duration of the part of bounds before now.
func clipToPast(bounds plan.TimeRange, now time.Time) int64 {
	if end := now.UnixNano(); end > bounds.Min {
		bounds.Max = min(bounds.Max, end)
	}
	return subtractSaturating(bounds.Max, bounds.Min)
}

// isContinuedBy reports whether bounds is where w may have slid by now. A range that is aligned to buckets moves by a bucket at once.
func (w *window) isContinuedBy(bounds plan.TimeRange, now time.Time) bool {
	maxMove := addSaturating(clipToPast(bounds, now)/8+clockTolerance, int64(max(now.Sub(w.usedAt), 0)))
	startMove, endMove := subtractSaturating(bounds.Min, w.bounds.Min), subtractSaturating(bounds.Max, w.bounds.Max)
	return min(startMove, endMove) >= -clockTolerance && max(startMove, endMove) <= maxMove
}

// findWindow returns the element of windows that bounds continues most closely, or nil.
func findWindow(windows []*window, bounds plan.TimeRange, now time.Time) (closest *window) {
	getDistance := func(w *window) time.Duration {
		return time.Duration(bounds.Min-w.bounds.Min).Abs() + time.Duration(bounds.Max-w.bounds.Max).Abs()
	}
	for _, w := range windows {
		if w.isContinuedBy(bounds, now) && (closest == nil || getDistance(w) < getDistance(closest)) {
			closest = w
		}
	}
	return closest
}

// borrowSlices returns the slices of the element of windows that covers most of the range of p, as before a zoom. If that is
// less than a quarter, an ordinary scan is about as fast, and the result is empty.
func borrowSlices(windows []*window, p *plan.Plan, now time.Time) *sliceSet {
	best, bestDuration := &sliceSet{}, clipToPast(p.TimeRange, now)/4
	for _, w := range windows {
		set, duration := w.set.clone(), int64(0)
		if set.alignment = 0; p.TimeOrder == plan.Unordered {
			set.restrictRange(plan.TimeRange{Min: set.findRetainedStart(p.TimeRange.Min, 0), Max: p.TimeRange.Max})
		}
		for _, covered := range set.spans {
			if covered.Overlaps(p.TimeRange) && covered.Min < now.UnixNano() {
				duration = addSaturating(duration, clipToPast(covered.Intersect(p.TimeRange), now))
			}
		}
		if duration > bestDuration {
			best, bestDuration = set, duration
		}
	}
	return best
}

func (s *Store) addWindowLocked(t *tenantWindows, key plan.CacheKey, bounds plan.TimeRange, usedAt time.Time) *window {
	w := &window{owner: t, key: key, bounds: bounds, usedAt: usedAt, set: &sliceSet{}, updateState: newUpdateState(), keptAccount: keptAccount{createdAt: time.Now()}}
	w.element, t.plans[key] = t.byUse.PushBack(w), append(t.plans[key], w)
	if windows := t.plans[key]; len(windows) > maxWindowsPerPlan {
		s.removeWindowLocked(slices.MinFunc(windows[:maxWindowsPerPlan], func(a, b *window) int { return a.usedAt.Compare(b.usedAt) }))
	}
	return w
}

func (s *Store) removeWindowLocked(w *window) {
	t := w.owner
	t.byUse.Remove(w.element)
	if t.plans[w.key] = slices.DeleteFunc(t.plans[w.key], func(other *window) bool { return other == w }); len(t.plans[w.key]) == 0 {
		delete(t.plans, w.key)
	}
	s.resizeWindowLocked(w, 0)
	w.element = nil
	s.setKeptBytesLocked(w, 0, 0)
}

func (s *Store) resizeWindowLocked(w *window, size int64) {
	s.size, w.owner.size, w.size = s.size+size-w.size, w.owner.size+size-w.size, size
}

// publishLocked makes set the content of w, and evicts windows if necessary. It reports false if w is too large or was evicted.
func (s *Store) publishLocked(w *window, set *sliceSet) bool {
	size := set.computeSize()
	if size > s.capacity/windowSizeDivisor && set.measureKeptRows().leafCount > 0 {
		// The next update fills those times with fewer leaves.
		set, w.horizonLimit, w.horizonLimitEnd = set.withoutKeptSpans(), 0, time.Now().Add(bypassDuration)
		size = set.computeSize()
	}
	fits := size <= s.capacity/windowSizeDivisor
	if !fits {
		set, size, w.bypassUntil = &sliceSet{}, 0, time.Now().Add(bypassDuration)
		s.metrics.bypasses.Inc()
	}
	if w.set = set; w.element == nil {
		return false
	}
	s.resizeWindowLocked(w, size+windowOverhead)
	s.accountRowsLocked(w)
	s.trimKeptRowsLocked()
	for s.size > s.capacity {
		s.removeWindowLocked(s.selectVictimLocked())
		s.metrics.evictions.Inc()
	}
	return fits && w.element != nil
}

// selectVictimLocked prefers windows that had one query, so that a tenant's searches do not displace its dashboards.
func (s *Store) selectVictimLocked() *window {
	// maxSearchCount bounds the time under the mutex.
	const maxSearchCount = 1024
	var largest *tenantWindows
	var oldest *window
	for _, t := range s.tenants {
		if t.byUse.Len() == 0 {
			continue
		}
		if first := t.byUse.Front().Value.(*window); oldest == nil || first.usedAt.Before(oldest.usedAt) {
			oldest = first
		}
		if largest == nil || t.isFallback && !largest.isFallback || t.isFallback == largest.isFallback && t.getUsage() > largest.getUsage() {
			largest = t
		}
	}
	if time.Since(oldest.usedAt) > idleAge {
		return oldest
	}
	for element, count := largest.byUse.Front(), 0; element != nil && count < maxSearchCount; element, count = element.Next(), count+1 {
		if w := element.Value.(*window); !w.isRepeated && element != largest.byUse.Back() {
			return w
		}
	}
	return largest.byUse.Front().Value.(*window)
}

func (t *tenantWindows) getUsage() float64 { return float64(t.size) / t.getWeight() }

func (t *tenantWindows) getWeight() float64 { return cmp.Or(t.tenant.Limits.Weight, 1) }

// getMaxLeafBytesLocked returns the size below which the leaves of w should stay. They can reach twice that before they are merged,
// and the rollups come on top. In a store that is half full, a tenant over its share gets wider leaves before any is evicted.
func (s *Store) getMaxLeafBytesLocked(w *window) int64 {
	maxBytes := s.capacity / windowSizeDivisor / 4
	if s.size < s.capacity/2 {
		return maxBytes
	}
	var totalWeight float64
	for _, t := range s.tenants {
		if t.size > 0 {
			totalWeight += t.getWeight()
		}
	}
	var repeatedBytes, repeatedCount int64
	for element := w.owner.byUse.Front(); element != nil; element = element.Next() {
		if other := element.Value.(*window); other.isRepeated && time.Since(other.usedAt) < idleAge {
			repeatedBytes, repeatedCount = repeatedBytes+other.size, repeatedCount+1
		}
	}
	// The rest of the capacity is for leaves that are not merged yet, new windows and the leaves of kept rows.
	if share := int64(float64(s.capacity/2) * w.owner.getWeight() / max(totalWeight, w.owner.getWeight())); repeatedBytes > share {
		return min(maxBytes, share/repeatedCount)
	}
	return maxBytes
}
