package sealing_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller/compaction"
	"github.com/zorvane/zorvane/internal/controller/health"
	"github.com/zorvane/zorvane/internal/controller/maintenance"
	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/controller/retention"
	"github.com/zorvane/zorvane/internal/controller/sealing"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

var seedCount = flag.Uint64("seeds", 12, "number of seeds of the sealing simulation")

const (
	faultDuration = 4 * time.Minute
	calmTimeout   = 20 * time.Minute
	sweepInterval = 2 * time.Second
	unlimited     = tenant.Duration(1000 * time.Hour)
	// The tenants, in stream order.
	deletedTenant, keptTenant, loweredTenant, shortTenant = "deleted", "kept", "lowered", "short"
	shortRetention                                        = tenant.Duration(time.Minute)
)

var modelLimits = sealing.Limits{PackCount: 8, FileCount: 16, StreamCount: 8}

// modelIndex is a catalog's index, which lags behind the world.
type modelIndex struct {
	*catalog.Index
	world *world
}

func (x modelIndex) Sync(ctx context.Context) error {
	var snapshot int64
	if err := x.world.request(ctx, "snapshot", func() { snapshot = x.world.snapshot }); err != nil {
		return err
	}
	return x.WaitForSnapshot(ctx, snapshot)
}

// Entries is sorted, so that the order of a map does not influence a run.
func (x modelIndex) Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry] {
	return slices.Values(slices.SortedFunc(x.Index.Entries(first, last), func(a, b packmeta.Entry) int { return cmp.Compare(a.Object, b.Object) }))
}

// startIndex scans the world, and follows it until ctx ends. Sometimes one update has several transactions.
func (w *world) startIndex(ctx context.Context, name string) modelIndex {
	index, appliedCount := modelIndex{catalog.NewIndex(), w}, 0
	appendChanges := func(update *packmeta.EntryUpdate, change transaction) {
		for _, object := range slices.Sorted(maps.Keys(change.puts)) {
			entry := w.decodeEntry(object, change.puts[object])
			update.Changes = append(update.Changes, packmeta.EntryChange{Object: object, Pack: entry.Pack, Revision: entry.Revision, RestoresSoftDeletedRows: change.restoresRows})
			if trimmed, exists := change.trims[object]; exists && trimmed.removed != nil {
				update.Changes = append(update.Changes, packmeta.EntryChange{Object: object, Removed: trimmed.removed, SoftDeleted: trimmed.softDeleted})
			}
		}
		for _, object := range slices.Sorted(maps.Keys(change.trims)) {
			if _, isPut := change.puts[object]; !isPut {
				update.Changes = append(update.Changes, packmeta.EntryChange{Object: object, Removed: change.trims[object].removed, SoftDeleted: change.trims[object].softDeleted})
			}
		}
		for _, object := range change.deletions {
			update.Changes = append(update.Changes, packmeta.EntryChange{Object: object, IsDeleted: true})
		}
		update.Snapshot, update.SwapRevision = change.revision, change.swapRevision
	}
	w.runLocked(func() {
		var scan packmeta.EntryUpdate
		appendChanges(&scan, transaction{revision: w.snapshot, swapRevision: w.swapRevision, puts: w.entries, trims: w.entries})
		index.Reset(&scan)
		appliedCount = len(w.history)
	})
	w.repeat(ctx, 100*time.Millisecond, func(ctx context.Context) error {
		return w.request(ctx, name, func() {
			var update packmeta.EntryUpdate
			for ; appliedCount < len(w.history) && ctx.Err() == nil; appliedCount++ {
				appendChanges(&update, w.history[appliedCount])
			}
			if update.Snapshot != 0 {
				index.Apply(&update)
			}
		})
	})
	return index
}

// repeat runs step until ctx ends. Its errors are the injected faults.
func (w *world) repeat(ctx context.Context, interval time.Duration, step func(context.Context) error) {
	w.group.Go(func() {
		for retry.Sleep(ctx, interval) {
			_ = step(ctx)
		}
	})
}

// uploadPack returns a final pack of segments, whose files have contents.
func (w *world) uploadPack(ctx context.Context, segments []packmeta.Segment, contents []string) (pack *packmeta.Pack, release func(), err error) {
	pack = &packmeta.Pack{Tier: packmeta.TierFinal, Segments: segments}
	var data []byte
	for index, file := range contents {
		segments[index].Offset, segments[index].Size, segments[index].Checksum = int64(len(data)), int64(len(file)), crc32c.Checksum([]byte(file))
		data = append(data, file...)
	}
	if pack.Object, release, err = w.acquireName(ctx); err == nil {
		pack.Size = int64(len(data))
		pack.Locations, err = recordingStore{w.objects, w}.Put(ctx, pack.Object, data)
	}
	return pack, release, err
}

// commitPack adds a final pack of one row for each of one or several streams.
func (w *world) commitPack(ctx context.Context) error {
	random, now := w.newRandom("writer"), time.Now().UnixNano()
	var segments []packmeta.Segment
	var contents []string
	isShared, owner := random.IntN(3) == 0, random.IntN(4)
	for index, id := range []string{deletedTenant, keptTenant, loweredTenant, shortTenant} {
		if index == owner || isShared && random.IntN(4) > 0 {
			segments = append(segments, packmeta.Segment{Tenant: tenant.Ref{ID: id, Incarnation: 1}, RowCount: 1, MinTime: now, MaxTime: now})
			contents = append(contents, fmt.Sprint(id, "-", now))
		}
	}
	pack, release, err := w.uploadPack(ctx, segments, contents)
	defer release()
	if err != nil {
		return err
	}
	return w.transact(ctx, "commit", func() error {
		if lease, _ := packmeta.ParseObjectLease(pack.Object); w.leases[lease] {
			for index, id := range contents {
				w.rows[id] = row{owner: segments[index].Tenant, commitTime: time.Now()}
			}
			w.applySwapLocked(&packmeta.Swap{Add: []*packmeta.Pack{pack}}, true)
		}
		return nil
	})
}

// RunJob implements compaction.Compactors for the copies that retention requests.
func (w *world) RunJob(ctx context.Context, _ string, job *compactorclient.Job) (*compactorclient.Result, error) {
	var segments []packmeta.Segment
	var contents []string
	for _, merge := range slices.SortedStableFunc(slices.Values(job.Merges), func(a, b compactorclient.Merge) int { return a.Stream.Compare(b.Stream) }) {
		input := merge.Inputs[0]
		data, err := w.objects.ReadRange(ctx, job.Packs[input.Pack], input.Offset, input.Size)
		if err != nil {
			return nil, err
		}
		segments, contents = append(segments, compactorclient.DescribeOutput(merge.Stream, merge.Inputs, true)), append(contents, string(data))
	}
	pack, release, err := w.uploadPack(ctx, segments, contents)
	time.AfterFunc(10*time.Second, release)
	return &compactorclient.Result{Packs: []*packmeta.Pack{pack}}, err
}

// uncheckedReferences has the defect noCompletenessCheck.
type uncheckedReferences struct{ maintenance.References }

type uncheckedSet struct{ maintenance.ReferenceSet }

func (r uncheckedReferences) LoadReferences(ctx context.Context) (maintenance.ReferenceSet, error) {
	set, err := r.References.LoadReferences(ctx)
	return uncheckedSet{set}, err
}

func (uncheckedSet) CheckComplete() error { return nil }

// startController runs the real tasks of a new term until ctx ends, also after the next term has begun.
func (w *world) startController(ctx context.Context) modelIndex {
	store := termStore{world: w}
	w.runLocked(func() {
		w.term++
		store.ownTerm = w.term
	})
	index, logger := w.startIndex(ctx, fmt.Sprint("watch ", store.ownTerm)), slog.New(slog.DiscardHandler)
	counters, gauge := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "count"}, []string{"kind"}), prometheus.NewGauge(prometheus.GaugeOpts{Name: "value"})
	problems, swapper := health.NewRegistry(logger, counters), swap.NewSwapper(store, index, w)
	rewriter := &sealing.Rewriter{
		Objects: recordingStore{w.objects, w}, Swapper: swapper, AcquireName: w.acquireName, GetClusterVersion: func() int { return release.ClusterVersion4 },
	}
	sealer := &sealing.Sealer{
		Delay: 4 * time.Second, Limits: modelLimits, Entries: index, Views: w, Rewriter: rewriter, GetTime: w.getTime,
	}
	dispatcher := compaction.NewDispatcher(planner.Schedule{WriterWindow: time.Hour, MinuteTierWindow: time.Hour, HourTierWindow: time.Hour}, compaction.Dependencies{
		Entries: index, Views: w, Compactors: w, Swapper: swapper, GetTime: w.getTime, Health: problems, Logger: logger,
		Metrics: compaction.Metrics{Jobs: counters, QueuedJobs: gauge, SkippedInputs: gauge},
	})
	enforcer := &retention.Enforcer{
		GracePeriod: unlimited.Duration(), Entries: index, Views: w, Swapper: swapper, Rewriter: rewriter, GetTime: w.getTime,
		RequestRepack: dispatcher.RequestRepack, Health: problems, Logger: logger,
	}
	storage := maintenance.Dependencies{
		Store: store, Entries: index, Views: w, Objects: w.objects, SyncChangeLog: func(ctx context.Context) error { return ctx.Err() }, Health: problems, Logger: logger,
		SyncAvailableLog: func(ctx context.Context) (int64, error) { return math.MaxInt64, ctx.Err() },
		References:       sealing.References{Loader: manifest.NewObjectLoader(index, w.objects), Rewriter: rewriter},
		Metrics: maintenance.Metrics{
			DeletedObjects: counters, RepairedObjects: counters.WithLabelValues("repaired"), DegradedObjects: gauge, LostObjects: gauge, UnreachableStores: gauge,
		},
	}
	if w.defect == noCompletenessCheck {
		storage.References = uncheckedReferences{storage.References}
	}
	w.group.Go(func() { dispatcher.Run(ctx) })
	w.repeat(ctx, sweepInterval, sealer.SealEntries)
	w.repeat(ctx, sweepInterval, enforcer.ApplyRetention)
	w.repeat(ctx, sweepInterval, maintenance.NewGarbageCollector(storage, 0, w.getTime).CollectGarbage)
	w.repeat(ctx, 2*sweepInterval, maintenance.NewReconciler(ctx, storage, time.Minute, func(time.Duration) time.Duration { return 0 }).RunInventory)
	return index
}

func (w *world) setRetentionLocked(id string, retention tenant.Duration) {
	w.revision++
	owner := &w.tenants[slices.IndexFunc(w.tenants, func(owner tenant.Tenant) bool { return owner.ID == id })]
	owner.Limits.Retention, owner.ReplacedRetention = retention, tenant.EarlierRetention{Retention: unlimited, UntilSnapshot: max(w.snapshot, 1)}
}

// clearBackendLocked empties a backend, unless that loses the last copy of an object.
func (w *world) clearBackendLocked(index int) {
	others := slices.Concat(w.backends[(index+1)%3].ListNames(), w.backends[(index+2)%3].ListNames())
	if !slices.ContainsFunc(w.backends[index].ListNames(), func(name string) bool { return !slices.Contains(others, name) }) {
		w.backends[index].Clear()
	}
}

// injectFaults changes the world every second. It returns the index of the last controller.
func (w *world) injectFaults(ctx context.Context) (index modelIndex) {
	random := rand.New(rand.NewPCG(w.seed, 0))
	var stopAll, stopController context.CancelFunc
	var processes context.Context
	startController := func() {
		var term context.Context
		term, stopController = context.WithCancel(processes)
		index = w.startController(term)
	}
	startAll := func() {
		processes, stopAll = context.WithCancel(ctx)
		startController()
		for writer := range 2 {
			w.repeat(processes, time.Second+time.Duration(writer), func(ctx context.Context) error {
				if !w.isFault(w.newRandom("load"), 1) {
					return nil
				}
				return w.commitPack(ctx)
			})
		}
	}
	startAll()
	for second := range int(faultDuration / time.Second) {
		time.Sleep(time.Second)
		switch choice := random.IntN(100); {
		case choice < 5: // The deposed controller crashes, or continues for a while.
			time.AfterFunc(time.Duration(random.IntN(2)*random.IntN(40))*time.Second, stopController)
			startController()
		case choice < 6 && len(w.backups) > 0: // A restore without the change log. It ends the term, so it fences late transactions.
			stopAll()
			w.runLocked(func() {
				backup := w.backups[random.IntN(len(w.backups))]
				w.database, w.backups, w.history = backup.clone(), []*modelBackup{backup}, nil
				w.coverage["restore"]++
				clear(w.leases)
				w.term++
				w.checkInvariantsLocked()
			})
			startAll()
		default:
			w.runLocked(func() { w.changeStateLocked(random, choice, second) })
		}
	}
	return index
}

func (w *world) changeStateLocked(random *rand.Rand, choice, second int) {
	switch {
	case choice < 11:
		w.revision++
		backup := &modelBackup{Backup: recovery.Backup{StartRevision: w.revision, EndRevision: w.revision, IsComplete: true}, database: w.clone(), objects: w.referenced}
		w.backups = append(w.backups[max(len(w.backups)-1, 0):], backup)
	case choice < 26:
		clear(w.leases)
	case choice < 29:
		w.clearBackendLocked(random.IntN(len(w.backends)))
	case choice < 33:
		w.setRetentionLocked(loweredTenant, []tenant.Duration{tenant.Duration(15 * time.Second), unlimited}[random.IntN(2)])
	case choice < 35 && second > 120:
		w.deleteTenantLocked()
	}
}

func (w *world) deleteTenantLocked() {
	w.revision++
	w.tenants = slices.DeleteFunc(w.tenants, func(owner tenant.Tenant) bool { return owner.ID == deletedTenant })
}

// checkConvergedLocked returns nil once only the unexpired rows remain, all visible and sealed, in objects with exactly the recorded copies.
func (w *world) checkConvergedLocked(index modelIndex) error {
	isVisible, expectedCounts := w.checkInvariantsLocked(), map[tenant.Ref]int{}
	for id, committed := range w.rows {
		_, isStored := isVisible[id]
		if isExpected := committed.owner.ID == keptTenant || committed.owner.ID == loweredTenant; isVisible[id] != isExpected || isStored != isExpected {
			return fmt.Errorf("row %s: visible is %t and stored is %t: expected %t", id, isVisible[id], isStored, isExpected)
		} else if isExpected {
			expectedCounts[committed.owner]++
		}
	}
	for owner, expected := range expectedCounts {
		if actual := index.ListFiles(newListRequest(packmeta.Stream{Tenant: owner})).TotalFileCount; actual != expected {
			return fmt.Errorf("the index has %d files of tenant %s: expected %d", actual, owner, expected)
		}
	}
	for _, entry := range w.listEntriesLocked() {
		if _, isUnsealed := w.entries[entry.Object]; isUnsealed && entry.Tier != packmeta.TierManifest && entry.Removed == nil && entry.ItemCount() <= modelLimits.FileCount {
			return fmt.Errorf("pack %s is not sealed", entry.Object)
		}
		for _, location := range entry.Locations {
			if len(entry.Locations) < 2 || !slices.Contains(w.backends[slices.Index(w.objects.Locations(), location)].ListNames(), entry.Object) {
				return fmt.Errorf("object %s lacks a copy: its locations are %q", entry.Object, entry.Locations)
			}
		}
	}
	for _, backend := range w.backends {
		for _, name := range backend.ListNames() {
			if _, err := packmeta.ParseObjectLease(name); err == nil && !w.referenced[name] {
				return fmt.Errorf("object %s is leaked", name)
			}
		}
	}
	return nil
}

// simulate returns the first violation of a run with faults, or of the calm period after it, and adds to coverage.
func simulate(t *testing.T, seed uint64, defect defect, coverage map[string]int) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{
			seed: seed, defect: defect, revision: 1, leases: map[int64]bool{}, contents: map[string][]byte{}, coverage: coverage,
			database: database{entries: map[string]storedEntry{}, rows: map[string]row{}},
		}
		for id, retention := range map[string]tenant.Duration{deletedTenant: unlimited, keptTenant: unlimited, loweredTenant: unlimited, shortTenant: shortRetention} {
			w.tenants = append(w.tenants, tenant.Tenant{ID: id, Incarnation: 1, Limits: tenant.Limits{Retention: retention, Weight: 1}})
		}
		w.objects, w.backends = objstoretest.NewStore(3)
		for index, backend := range w.backends {
			backend.SetHook(w.serveObjectRequest(index))
		}
		ctx, cancel := context.WithCancel(t.Context())
		index := w.injectFaults(ctx)
		w.runLocked(func() {
			w.isCalm, w.backups = true, nil
			w.setRetentionLocked(loweredTenant, unlimited)
			w.deleteTenantLocked()
		})
		for deadline, isDone := time.Now().Add(calmTimeout), false; !isDone; {
			time.Sleep(40 * time.Second)
			w.runLocked(func() {
				clear(w.leases)
				violation = cmp.Or(w.violation, w.checkConvergedLocked(index))
				isDone = violation == nil || w.violation != nil || time.Now().After(deadline)
			})
		}
		cancel()
		w.group.Wait()
		time.Sleep(objstore.SlowPutDuration + time.Minute) // Timers and abandoned requests end.
	})
	return violation
}

func TestSealingSurvivesCrashesCompetingControllersAndRestores(t *testing.T) {
	useOneProcessor(t)
	coverage := map[string]int{}
	for seed := range *seedCount {
		require.NoError(t, simulate(t, seed, noDefect, coverage), "seed %d", seed)
	}
	t.Log(coverage)
	require.ElementsMatch(t, []string{"seal", "merge", "unseal", "relocation", "soft deletion of a section", "raised retention", "restore"}, slices.Collect(maps.Keys(coverage)))
}

func TestSimulationDetectsEachMissingSafeguard(t *testing.T) {
	useOneProcessor(t)
	for _, defect := range []defect{noLeaseComparison, noOriginalRevision, noCompletenessCheck, noBackupRecords} {
		t.Run(string(defect), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(100) {
				if err := simulate(t, seed, defect, map[string]int{}); err != nil {
					t.Logf("seed %d: %.120v", seed, err)
					return
				}
			}
			t.Fatal("no seed found a violation")
		})
	}
}

// useOneProcessor sets GOMAXPROCS to 1 for t, which must not be parallel. Go 1.26 gives all timers of a synctest bubble one context
// of the race detector, which can crash if two threads run them at once.
func useOneProcessor(t *testing.T) {
	previous := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(previous) })
}
