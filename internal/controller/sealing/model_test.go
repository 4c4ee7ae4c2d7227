package sealing_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/metadata/clocklog"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// defect disables one safeguard, to show that the simulation detects its absence.
type defect string

const (
	noDefect            defect = ""
	noLeaseComparison   defect = "lease comparison"
	noOriginalRevision  defect = "original revision"
	noCompletenessCheck defect = "unreadable manifest stops the deletion of orphans"
	noBackupRecords     defect = "backup records"
)

// storedEntry is an entry as the metastore holds it.
type storedEntry struct {
	value                []byte
	createRevision       int64
	removed, softDeleted packmeta.ItemSet
}

// database is the part of the metastore that a backup copies.
type database struct {
	entries                map[string]storedEntry
	garbage                []metastore.GarbageRecord
	tenants                []tenant.Tenant
	snapshot, swapRevision int64
	// rows has every committed row by its ID, which is the contents of its file.
	rows map[string]row
}

type row struct {
	owner      tenant.Ref
	commitTime time.Time
}

func (d database) clone() database {
	d.entries, d.garbage, d.tenants, d.rows = maps.Clone(d.entries), slices.Clone(d.garbage), slices.Clone(d.tenants), maps.Clone(d.rows)
	return d
}

type modelBackup struct {
	recovery.Backup
	database
	objects map[string]bool
}

// world is a model of the metastore, beside a real object store client on three backends in memory. It runs on the fake clock of a
// synctest bubble. The delay and the fault of a request are a hash of the seed, the request and the time. The tasks also iterate over
// maps, so a violation can take several runs of its seed to recur.
type world struct {
	seed     uint64
	defect   defect
	objects  *objstore.Store
	backends []*objstoretest.Backend
	group    sync.WaitGroup

	mutex sync.Mutex // guards the fields below, and is never held during a delay
	database
	isCalm         bool
	revision, term int64
	leases         map[int64]bool
	backups        []*modelBackup
	clock          clocklog.Log
	// history has the changed entries of each transaction since the last restore.
	history []transaction
	// contents has every object that was ever uploaded, and referenced the objects of the current snapshot.
	contents   map[string][]byte
	referenced map[string]bool
	nameCount  uint64
	violation  error
	coverage   map[string]int
}

type transaction struct {
	revision, swapRevision int64
	restoresRows           bool
	// puts, trims and deletions are applied in that order.
	puts, trims map[string]storedEntry
	deletions   []string
}

// newRandom returns the random numbers of one request.
func (w *world) newRandom(request string) *rand.Rand {
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, request, time.Now().UnixNano())
	return rand.New(rand.NewPCG(w.seed, hash.Sum64()))
}

func (w *world) isFault(random *rand.Rand, inverseProbability int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return random.IntN(inverseProbability) == 0 && !w.isCalm
}

// delay is usually a few milliseconds, and sometimes a pause of up to 30 s.
func (w *world) delay(ctx context.Context, random *rand.Rand) error {
	limit := 20 * time.Millisecond
	if w.isFault(random, 25) {
		limit = 30 * time.Millisecond << random.IntN(11)
	}
	retry.Sleep(ctx, 1+time.Duration(random.Int64N(int64(limit))))
	return ctx.Err()
}

func (w *world) runLocked(operation func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	operation()
}

// request runs operation atomically, at some point between the call and the return.
func (w *world) request(ctx context.Context, name string, operation func()) error {
	random := w.newRandom(name)
	if err := w.delay(ctx, random); err != nil {
		return err
	}
	w.runLocked(operation)
	return w.delay(ctx, random)
}

// transact may time out, before or after the transaction is applied. It can then be applied much later.
func (w *world) transact(ctx context.Context, name string, apply func() error) (err error) {
	random := w.newRandom(name + " outcome")
	if w.isFault(random, 12) {
		w.group.Go(func() {
			time.Sleep(time.Millisecond << random.IntN(15))
			w.runLocked(func() { _ = apply() })
		})
		return metaapi.ErrUnavailable
	}
	if requestErr := w.request(ctx, name, func() { err = apply() }); requestErr != nil || w.isFault(random, 12) {
		return metaapi.ErrUnavailable
	}
	return err
}

func (w *world) reportViolationLocked(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf(format, arguments...)
	}
}

// serveObjectRequest is the hook of the backends. Each object is unreadable in a few periods of 20 s.
func (w *world) serveObjectRequest(location int) objstoretest.Hook {
	return func(ctx context.Context, operation objstoretest.Operation, name string) error {
		if err := w.delay(ctx, w.newRandom(fmt.Sprint(location, operation, name))); err != nil {
			return err
		}
		hash := fnv.New64a()
		_, _ = fmt.Fprint(hash, name, time.Now().Unix()/20)
		if operation == objstoretest.Get && w.isFault(rand.New(rand.NewPCG(w.seed, hash.Sum64())), 8) {
			return errors.New("input/output error")
		}
		w.runLocked(func() {
			if operation != objstoretest.Delete {
				return
			}
			if w.referenced[name] {
				w.reportViolationLocked("object %s is referenced, but a copy was deleted", name)
			}
			if slices.ContainsFunc(w.backups, func(backup *modelBackup) bool { return backup.objects[name] }) {
				w.reportViolationLocked("a backup names object %s, but a copy was deleted", name)
			}
		})
		return nil
	}
}

func (w *world) decodeEntry(object string, stored storedEntry) packmeta.Entry {
	pack, err := packmeta.DecodePack(object, stored.value)
	if err != nil {
		panic(err)
	}
	entry := packmeta.NewEntry(pack, cmp.Or(pack.OriginalRevision, stored.createRevision))
	entry.Removed, entry.SoftDeleted = slices.Clone(stored.removed), slices.Clone(stored.softDeleted)
	return entry
}

// listEntriesLocked returns the entries of the metastore and of its manifests.
func (w *world) listEntriesLocked() (entries []packmeta.Entry) {
	for object, stored := range w.entries {
		entry := w.decodeEntry(object, stored)
		if entries = append(entries, entry); entry.Tier == packmeta.TierManifest {
			sealed, err := manifest.Decode(entry, w.contents[object])
			if err != nil {
				panic(err)
			}
			entries = append(entries, sealed...)
		}
	}
	return entries
}

// checkInvariantsLocked requires every referenced object to exist, and each row to be stored once until its retention allows its removal.
// It returns the IDs of the visible rows.
func (w *world) checkInvariantsLocked() (isVisible map[string]bool) {
	var stored []string
	for _, backend := range w.backends {
		stored = append(stored, backend.ListNames()...)
	}
	slices.Sort(stored)
	w.referenced, isVisible = map[string]bool{}, map[string]bool{}
	for _, entry := range w.listEntriesLocked() {
		if _, exists := slices.BinarySearch(stored, entry.Object); !exists || w.referenced[entry.Object] {
			w.reportViolationLocked("object %s has no copy, or two entries", entry.Object)
		}
		if w.referenced[entry.Object] = true; entry.Tier == packmeta.TierManifest {
			continue
		}
		for item, segment := range entry.StoredSegments {
			id := string(w.contents[entry.Object][segment.Offset:][:segment.Size])
			if _, isDuplicate := isVisible[id]; isDuplicate || w.rows[id].owner != segment.Tenant {
				w.reportViolationLocked("row %s is stored twice, or for tenant %s", id, segment.Tenant)
			}
			isVisible[id] = !entry.Removed.Contains(item)
		}
	}
	for id, committed := range w.rows {
		index := slices.IndexFunc(w.tenants, func(owner tenant.Tenant) bool { return owner.Ref() == committed.owner })
		if index < 0 {
			continue
		}
		owner, age := w.tenants[index], tenant.Duration(time.Since(committed.commitTime))
		if _, isStored := isVisible[id]; !isStored && age < max(owner.Limits.Retention, owner.ReplacedRetention.Retention) {
			w.reportViolationLocked("row %s of tenant %s is lost at age %v", id, owner.ID, age)
		} else if !isVisible[id] && age < owner.Limits.Retention && owner.ReplacedRetention.Retention == 0 {
			w.reportViolationLocked("row %s of tenant %s is hidden at age %v", id, owner.ID, age)
		}
	}
	return isVisible
}

func (w *world) hasLeaseLocked(object string) bool {
	lease, _ := packmeta.ParseObjectLease(object)
	return w.leases[lease] || w.defect == noLeaseComparison
}

// applySwapLocked does what the metastore does with swap, once its comparisons have held.
func (w *world) applySwapLocked(swap *packmeta.Swap, isCommit bool) {
	w.revision++
	if w.snapshot = w.revision; !isCommit {
		w.swapRevision = w.revision
	}
	change := transaction{
		revision: w.revision, swapRevision: w.swapRevision, restoresRows: swap.RestoresSoftDeletedRows,
		puts: map[string]storedEntry{}, trims: map[string]storedEntry{}, deletions: slices.Clone(swap.Seal),
	}
	for _, pack := range slices.Concat(swap.Add, swap.Update) {
		if err := pack.Validate(); err != nil {
			panic(err)
		}
		copied, stored := *pack, w.entries[pack.Object]
		if w.defect == noOriginalRevision {
			copied.OriginalRevision = 0
		}
		stored.value, stored.createRevision = packmeta.EncodePack(&copied), cmp.Or(stored.createRevision, w.revision)
		w.entries[pack.Object], change.puts[pack.Object] = stored, stored
	}
	for object, removed := range swap.Trim {
		if stored, exists := w.entries[object]; exists {
			stored.removed, stored.softDeleted, _ = packmeta.DecodeRemovedItems(packmeta.EncodeRemovedItems(removed, swap.SoftDeleted[object]))
			w.entries[object], change.trims[object] = stored, stored
		}
	}
	for _, replaced := range swap.Delete {
		change.deletions = append(change.deletions, replaced.Object)
	}
	for _, object := range change.deletions {
		delete(w.entries, object)
	}
	if len(swap.Delete) > 0 {
		w.garbage = append(w.garbage, metastore.GarbageRecord{BaseRevision: swap.BaseRevision, Revision: w.revision, Objects: swap.Delete, Tenants: swap.DeletedTenants})
	}
	now := time.Now().Round(0)
	w.clock = w.clock.AppendTick(clocklog.Tick{Snapshot: w.revision, Instant: clocklog.Instant{ClusterTime: now, WallTime: now}})
	w.history = append(w.history, change)
	w.checkInvariantsLocked()
}

func (w *world) getTime() (reading clustertime.Reading) {
	now := time.Now().Round(0)
	w.runLocked(func() {
		reading = clustertime.Reading{Log: w.clock, Now: clocklog.Instant{ClusterTime: now, WallTime: now}}
	})
	return reading
}

// GetView implements clusterview.ViewSource.
func (w *world) GetView() (view *clusterview.View) {
	w.runLocked(func() {
		view = clusterview.NewView(clusterview.ViewContents{
			Revision: w.revision, ClusterVersion: release.ClusterVersion3, Tenants: slices.Clone(w.tenants),
			Nodes: []clusterview.Node{{Name: "compactor-0", Role: compactorclient.Role, IsLive: true}},
		})
	})
	return view
}

func (w *world) Refresh(ctx context.Context) (*clusterview.View, error) {
	err := w.request(ctx, "view", func() {})
	return w.GetView(), err
}

// acquireName grants a lease, which ends at release or at any earlier time.
func (w *world) acquireName(ctx context.Context) (name string, release func(), err error) {
	var lease int64
	err = w.request(ctx, "lease", func() {
		w.revision++
		w.nameCount++
		lease, w.leases[w.revision] = w.revision, true
		name = fmt.Sprintf("%s%016x-%016x", packmeta.PackObjectPrefix, rand.NewPCG(w.seed, w.nameCount).Uint64(), lease)
	})
	return name, func() { w.runLocked(func() { delete(w.leases, lease) }) }, err
}

// recordingStore keeps the contents of uploads for the invariants.
type recordingStore struct {
	*objstore.Store
	world *world
}

func (s recordingStore) Put(ctx context.Context, name string, data []byte) ([]string, error) {
	s.world.runLocked(func() { s.world.contents[name] = data })
	locations, err := s.Store.Put(ctx, name, data)
	if random := s.world.newRandom(name); s.world.isFault(random, 6) { // The uploader is paused before its swap.
		retry.Sleep(ctx, time.Duration(random.Int64N(int64(20*time.Second))))
	}
	return locations, err
}

// termStore is the metastore as one term sees it.
type termStore struct {
	*world
	ownTerm int64
}

func (termStore) ListPendingDeletions(context.Context) ([]metastore.DeletionRecord, error) {
	return nil, nil
}

func (s termStore) transactFenced(ctx context.Context, name string, apply func() error) error {
	return s.transact(ctx, fmt.Sprint(name, s.ownTerm), func() error {
		if s.ownTerm != s.term {
			return metaapi.ErrFenced
		}
		return apply()
	})
}

func (s termStore) SwapEntries(ctx context.Context, swap *packmeta.Swap) (int64, error) {
	var revision int64
	err := s.transactFenced(ctx, "swap", func() error {
		if swap.BaseRevision != s.swapRevision {
			return metaapi.ErrConflict
		}
		if slices.ContainsFunc(swap.Add, func(pack *packmeta.Pack) bool { return pack.OriginalRevision == 0 && !s.hasLeaseLocked(pack.Object) }) {
			return metaapi.ErrLeaseExpired
		}
		s.countCoverageLocked(swap)
		s.applySwapLocked(swap, false)
		revision = s.revision
		return nil
	})
	if err != nil {
		return 0, err
	}
	return revision, nil
}

// countCoverageLocked classifies swap, so that the test can require every kind.
func (w *world) countCoverageLocked(swap *packmeta.Swap) {
	isManifest := func(object string) bool {
		stored, exists := w.entries[object]
		return exists && w.decodeEntry(object, stored).Tier == packmeta.TierManifest
	}
	replacesManifest := slices.ContainsFunc(swap.Delete, func(replaced packmeta.ReplacedObject) bool { return isManifest(replaced.Object) })
	switch {
	case len(swap.Seal) > 0 && replacesManifest:
		w.coverage["merge"]++
	case len(swap.Seal) > 0:
		w.coverage["seal"]++
	case slices.ContainsFunc(swap.Add, func(pack *packmeta.Pack) bool { return pack.OriginalRevision != 0 }):
		w.coverage["unseal"]++
	case replacesManifest:
		w.coverage["relocation"]++
	case slices.ContainsFunc(slices.Collect(maps.Keys(swap.Trim)), isManifest):
		w.coverage["soft deletion of a section"]++
	case swap.RestoresSoftDeletedRows:
		w.coverage["raised retention"]++
	}
}

func (s termStore) ListUploadLeases(ctx context.Context) (set metastore.UploadLeaseSet, err error) {
	err = s.request(ctx, "leases", func() {
		set = metastore.UploadLeaseSet{Revision: s.revision, LiveIDs: slices.Sorted(maps.Keys(s.leases))}
	})
	return set, err
}

func (s termStore) ListGarbage(ctx context.Context) (records []metastore.GarbageRecord, err error) {
	err = s.request(ctx, "garbage", func() { records = slices.Clone(s.garbage) })
	return records, err
}

func (s termStore) ListBackups(ctx context.Context) (backups []recovery.Backup, err error) {
	err = s.request(ctx, "backups", func() {
		for _, backup := range s.backups {
			if s.defect != noBackupRecords {
				backups = append(backups, backup.Backup)
			}
		}
	})
	return backups, err
}

func (s termStore) DeleteGarbage(ctx context.Context, records []metastore.GarbageRecord) error {
	return s.transactFenced(ctx, "garbage deletion", func() error {
		s.garbage = slices.DeleteFunc(s.garbage, func(stored metastore.GarbageRecord) bool {
			return slices.ContainsFunc(records, func(record metastore.GarbageRecord) bool { return record.BaseRevision == stored.BaseRevision })
		})
		return nil
	})
}

func (s termStore) GetRecord(_ context.Context, name string) (metastore.StateRecord, error) {
	return metastore.StateRecord{Name: name, Value: []byte("storage"), Revision: 1}, nil
}

func (s termStore) SwapRecord(context.Context, metastore.StateRecord) (metastore.StateRecord, error) {
	return metastore.StateRecord{}, errors.ErrUnsupported
}

func (s termStore) AdvancePayloadEpoch(context.Context, clusterview.PayloadEpochs) error {
	return errors.ErrUnsupported
}
