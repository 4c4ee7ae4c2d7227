package maintenance

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// defect disables one safeguard, to show that the simulation detects its absence.
type defect string

const (
	noDefect          defect = ""
	noLeaseComparison defect = "lease comparison"
	noSwapComparison  defect = "swap comparison"
	noSync            defect = "index sync"
	noBackups         defect = "backup records"
	noGarbageRecords  defect = "garbage records"
	noGracePeriod     defect = "grace period"
)

const modelQueryTimeout = 10 * time.Second

// world is a model of the metastore and the object store, and a scheduler of processes. Each process is a coroutine
// that yields before and after every request, so a seed determines the whole interleaving.
type world struct {
	random *rand.Rand
	defect defect
	uptime time.Duration
	// processes may be paused at any yield, for any time.
	processes []*process
	running   *process
	isCalm    bool

	revision, term int64
	leases         map[int64]bool
	// index is the metastore's true contents, and history every update of it.
	index   *catalog.Index
	history []*packmeta.EntryUpdate
	garbage []metastore.GarbageRecord
	backups []*modelBackup
	// delayed holds transactions that timed out and have not been applied yet.
	delayed []func()

	// objects maps an object to the row IDs of each of its segments.
	objects       map[string][][]int
	nameCount     int
	committedRows []int
	violation     error
}

type modelBackup struct {
	recovery.Backup
	objects []string
}

type process struct {
	resume      func() (struct{}, bool)
	stop        func()
	yield       func(struct{}) bool
	pausedUntil int
}

type processStopped struct{}

// spawn starts a process that repeats step.
func (w *world) spawn(step func()) {
	p := &process{}
	p.resume, p.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if value := recover(); value != nil && value != (processStopped{}) {
				panic(value)
			}
		}()
		for p.yield = yield; ; w.yield() {
			step()
		}
	})
	w.processes = append(w.processes, p)
}

func (w *world) yield() {
	if !w.running.yield(struct{}{}) {
		panic(processStopped{})
	}
}

// request runs operation atomically, at some point between the call and the return.
func (w *world) request(operation func()) {
	w.yield()
	operation()
	w.yield()
}

func (w *world) isFault(inverseProbability int) bool {
	return !w.isCalm && w.random.IntN(inverseProbability) == 0
}

func (w *world) runSteps(count int) {
	for step := 0; step < count && w.violation == nil; step++ {
		w.uptime += 20 * time.Millisecond
		w.running = w.processes[w.random.IntN(len(w.processes))]
		if w.isFault(40) {
			w.running.pausedUntil = max(w.running.pausedUntil, step+w.random.IntN(1<<w.random.IntN(11)))
		}
		if w.isCalm || step >= w.running.pausedUntil {
			w.running.resume()
		}
	}
}

func (w *world) reportViolation(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf(format, arguments...)
	}
}

func (w *world) listEntries() []packmeta.Entry {
	return slices.Collect(w.index.Entries(packmeta.TierWriter, packmeta.TierFinal))
}

// checkInvariants requires each committed row to be in exactly one live segment, and every backup to be whole.
func (w *world) checkInvariants() {
	var rows []int
	for _, entry := range w.listEntries() {
		if w.objects[entry.Object] == nil {
			w.reportViolation("object %s has an entry but was deleted", entry.Object)
			return
		}
		for item := range entry.LiveSegments {
			rows = append(rows, w.objects[entry.Object][item]...)
		}
	}
	if slices.Sort(rows); !slices.Equal(rows, slices.Sorted(slices.Values(w.committedRows))) {
		w.reportViolation("live rows are %v: expected %v", rows, w.committedRows)
	}
	for _, backup := range w.backups {
		w.checkObjects("backup", backup.objects)
	}
}

func (w *world) checkObjects(reader string, objects []string) {
	for _, object := range objects {
		if w.objects[object] == nil {
			w.reportViolation("object %s of a %s was deleted", object, reader)
		}
	}
}

func (w *world) grantLease() (lease int64) {
	w.request(func() {
		w.revision++
		lease, w.leases[w.revision] = w.revision, true
	})
	return lease
}

func (w *world) revokeLease(lease int64) {
	w.revision++
	delete(w.leases, lease)
}

func (w *world) hasLease(object string) bool {
	lease, _ := packmeta.ParseObjectLease(object)
	return w.leases[lease] || w.defect == noLeaseComparison
}

func (w *world) uploadPack(lease int64, pack *packmeta.Pack, rows [][]int) {
	w.nameCount++
	pack.Object = fmt.Sprintf("%s%016x-%016x", packmeta.PackObjectPrefix, w.nameCount, lease)
	w.request(func() { w.objects[pack.Object] = rows })
}

func (w *world) deleteObjects(objects []string) {
	for _, object := range objects {
		w.request(func() {
			delete(w.objects, object)
			w.checkInvariants()
		})
	}
}

func (w *world) applyUpdate(update *packmeta.EntryUpdate) {
	update.Snapshot = w.revision
	w.index.Apply(update)
	w.history = append(w.history, update)
	w.checkInvariants()
}

// transact may time out, before or after the transaction is applied. It can then be applied at any later time.
func (w *world) transact(transaction func() error) (err error) {
	w.request(func() {
		switch {
		case w.isFault(8):
			w.delayed = append(w.delayed, func() { _ = transaction() })
			err = metaapi.ErrUnavailable
		case w.isFault(7):
			_ = transaction()
			err = metaapi.ErrUnavailable
		default:
			err = transaction()
		}
	})
	return err
}

// modelCatalog is one catalog process's access to the world: a lagging index, and the requests of one term.
type modelCatalog struct {
	Store // The methods that the simulated code does not call are nil.
	*catalog.Index
	*world
	appliedCount int
	ownTerm      int64
}

func (c *modelCatalog) Sync(ctx context.Context) error {
	var snapshot int64
	c.request(func() { snapshot = c.index.GetVersion().Snapshot })
	if c.defect == noSync {
		return nil
	}
	return c.WaitForSnapshot(ctx, snapshot)
}

func (c *modelCatalog) WaitForSnapshot(_ context.Context, snapshot int64) error {
	for c.GetVersion().Snapshot < snapshot {
		c.yield()
	}
	return nil
}

func (c *modelCatalog) GetView() *clusterview.View {
	limits := tenant.Limits{QueryTimeout: tenant.Duration(modelQueryTimeout)}
	if c.defect == noGracePeriod {
		limits.QueryTimeout = 0
	}
	return clusterview.NewView(clusterview.ViewContents{Revision: c.revision, Tenants: []tenant.Tenant{{ID: "acme", Limits: limits}}})
}

func (c *modelCatalog) Refresh(context.Context) (view *clusterview.View, _ error) {
	c.request(func() { view = c.GetView() })
	return view, nil
}

func (c *modelCatalog) ListUploadLeases(context.Context) (set metastore.UploadLeaseSet, _ error) {
	c.request(func() {
		set = metastore.UploadLeaseSet{Revision: c.revision, LiveIDs: slices.Sorted(maps.Keys(c.leases))}
	})
	return set, nil
}

func (c *modelCatalog) ListGarbage(context.Context) (records []metastore.GarbageRecord, _ error) {
	c.request(func() { records = slices.Clone(c.garbage) })
	return records, nil
}

func (c *modelCatalog) ListPendingDeletions(context.Context) ([]metastore.DeletionRecord, error) {
	return nil, nil
}

func (c *modelCatalog) ListBackups(context.Context) (backups []recovery.Backup, _ error) {
	c.request(func() {
		for _, backup := range c.backups {
			if c.defect != noBackups {
				backups = append(backups, backup.Backup)
			}
		}
	})
	return backups, nil
}

func (c *modelCatalog) transactFenced(transaction func() error) error {
	term := c.ownTerm
	return c.transact(func() error {
		if term != c.term {
			return metaapi.ErrFenced
		}
		return transaction()
	})
}

func (c *modelCatalog) DeleteGarbage(_ context.Context, records []metastore.GarbageRecord) error {
	return c.transactFenced(func() error {
		c.garbage = slices.DeleteFunc(c.garbage, func(stored metastore.GarbageRecord) bool {
			return slices.ContainsFunc(records, func(record metastore.GarbageRecord) bool { return record.BaseRevision == stored.BaseRevision })
		})
		return nil
	})
}

func (c *modelCatalog) SwapEntries(_ context.Context, swap *packmeta.Swap) (revision int64, err error) {
	err = c.transactFenced(func() error {
		if swap.BaseRevision != c.index.GetVersion().SwapRevision && c.defect != noSwapComparison {
			return metaapi.ErrConflict
		}
		if slices.ContainsFunc(swap.Add, func(pack *packmeta.Pack) bool { return !c.hasLease(pack.Object) }) {
			return metaapi.ErrLeaseExpired
		}
		c.revision++
		revision = c.revision
		update := &packmeta.EntryUpdate{SwapRevision: revision}
		for _, pack := range swap.Add {
			update.Changes = append(update.Changes, packmeta.EntryChange{Object: pack.Object, Pack: pack, Revision: revision})
		}
		for object, removed := range swap.Trim {
			update.Changes = append(update.Changes, packmeta.EntryChange{Object: object, Removed: removed})
		}
		for _, replaced := range swap.Delete {
			update.Changes = append(update.Changes, packmeta.EntryChange{Object: replaced.Object, IsDeleted: true})
		}
		if len(swap.Delete) > 0 && c.defect != noGarbageRecords {
			c.garbage = append(c.garbage, metastore.GarbageRecord{BaseRevision: swap.BaseRevision, Revision: revision, Objects: swap.Delete})
		}
		c.applyUpdate(update)
		return nil
	})
	return revision, err
}
