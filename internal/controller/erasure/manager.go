// Package erasure serves requests to delete events. One swap hides the events: it adds the entry of a [packmeta.Deletion]. A [Manager]
// then has compactors search and rewrite the files, deletes that entry, and follows the replaced bytes through every other location
// until none has them.
//
// Invariant: each stage of an erasure ends on evidence that stays true, never after a delay. The record of a deletion names its stage,
// so a new term repeats only the search of the files.
package erasure

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller/compaction"
	"github.com/zorvane/zorvane/internal/controller/documentkeys"
	"github.com/zorvane/zorvane/internal/controller/sealing"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Store is the metastore as one term sees it: reads, and writes that are fenced by the term.
type Store interface {
	documentkeys.AlertStateStore
	metastore.RecordSwapper
	ReadRevision(ctx context.Context) (int64, error)
	GetDeletion(ctx context.Context, owner tenant.Ref, id string) (metastore.DeletionRecord, error)
	ListPendingDeletions(ctx context.Context) ([]metastore.DeletionRecord, error)
	CountPendingDeletions(ctx context.Context, owner tenant.Ref) (int64, error)
	CreateDeletionRecord(ctx context.Context, record metastore.DeletionRecord, maxCoveredTime int64) error
	UpdateDeletionRecord(ctx context.Context, owner tenant.Ref, id string, update func(*metastore.DeletionRecord)) error
	TrimErasedDeletions(ctx context.Context, owner tenant.Ref) error
	ListGarbage(ctx context.Context) ([]metastore.GarbageRecord, error)
	ListPositions(ctx context.Context) (map[uint32]clusterview.Position, int64, error)
}

// Entries is the catalog's index.
type Entries interface {
	swap.Entries
	Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry]
	CloneEntries() *packmeta.EntrySet
	ListFinalFiles(ctx context.Context, stream packmeta.Stream) ([]catalogclient.File, error)
}

// Compactors searches files. [compactorclient.Client] implements it.
type Compactors interface {
	SearchFiles(ctx context.Context, url string, search *compactorclient.Search) ([]bool, error)
}

// Dependencies are the components that a [Manager] uses.
type Dependencies struct {
	Store      Store
	Entries    Entries
	Views      clusterview.ViewSource
	Objects    *objstore.Store
	Compactors Compactors
	// RPC calls the queue nodes.
	RPC      *rpc.Client
	Swapper  *swap.Swapper
	Rewriter *sealing.Rewriter
	Keys     *documentkeys.Manager
	// Repack is [compaction.Dispatcher.Repack].
	Repack func(context.Context, compaction.RepackRequest) error
	// FindOldestOrphanLease is [maintenance.Reconciler.FindOldestOrphanLease].
	FindOldestOrphanLease func(since time.Time) (lease int64, isKnown bool)
}

// Manager serves deletions during one term. CreateDeletion may run concurrently with all methods.
type Manager struct {
	Dependencies
	// creationMutexes maps a tenant.Ref to the *sync.Mutex that serializes its requests.
	creationMutexes sync.Map
	// searchSlots shares the searches in flight among tenants.
	searchSlots *fairqueue.Scheduler
	passes      sync.WaitGroup

	// Only AdvanceDeletions uses the fields below.
	streams  map[packmeta.Stream]*streamRewrite
	progress map[recordKey]*stageProgress
}

type recordKey struct {
	owner tenant.Ref
	id    string
}

// NewManager returns the manager of one term.
func NewManager(dependencies Dependencies) *Manager {
	return &Manager{Dependencies: dependencies, searchSlots: fairqueue.NewScheduler(maxSearchCount)}
}

// WaitForPasses returns once the work that [Manager.AdvanceDeletions] has started has ended.
func (m *Manager) WaitForPasses() { m.passes.Wait() }

// AdvanceDeletions runs one sweep. It waits for no tenant's search or rewrite, which go on until ctx ends.
func (m *Manager) AdvanceDeletions(ctx context.Context) error {
	view := m.Views.GetView()
	if view.ClusterVersion < release.ClusterVersion3 || view.Restore.Revision != 0 {
		return nil
	}
	records, err := m.Store.ListPendingDeletions(ctx)
	if err == nil && len(records) > 0 {
		err = m.Entries.Sync(ctx) // A record follows its entry, so a missing entry was deleted.
	}
	if err != nil {
		return err
	}
	s := newSweep(ctx, m)
	errs := []error{m.completeCreations(ctx, view, records), s.advanceRewrites()}
	for _, record := range records {
		errs = append(errs, s.advanceRecord(record))
	}
	m.progress = s.progress
	return errors.Join(append(errs, m.Repack(ctx, s.repack))...)
}

// completeCreations writes the records that an interrupted request has left out, and deletes the entries of deleted tenants.
func (m *Manager) completeCreations(ctx context.Context, view *clusterview.View, records []metastore.DeletionRecord) error {
	snapshots := make(map[recordKey]int64, len(records))
	for _, record := range records {
		snapshots[recordKey{record.Tenant, record.ID}] = record.Snapshot
	}
	var errs []error
	for _, entry := range slices.Collect(m.Entries.Entries(packmeta.TierDeletion, packmeta.TierDeletion)) {
		if owner := entry.GetDeletedStream().Tenant; view.IsTenantDeleted(owner) {
			errs = append(errs, m.deleteEntries(ctx, []packmeta.Entry{entry}))
		} else if snapshots[recordKey{owner, entry.Deletion.ID}] < entry.Revision {
			errs = append(errs, m.writeRecord(ctx, entry))
		}
	}
	return errors.Join(errs...)
}

func (m *Manager) deleteEntries(ctx context.Context, deletions []packmeta.Entry) error {
	return swap.CommitEach(ctx, m.Swapper, deletions, func(builder *swap.Builder, entry packmeta.Entry) { builder.RemoveItem(entry.Object, 0) })
}

// findEntry returns an entry of the deletion with id that queries still apply, and that is newer than afterSnapshot.
func (m *Manager) findEntry(owner tenant.Ref, id string, afterSnapshot int64) (packmeta.Entry, bool) {
	for _, entry := range m.Entries.ListDeletions(owner) {
		if entry.Deletion.ID == id && entry.Revision > afterSnapshot {
			return entry, true
		}
	}
	return packmeta.Entry{}, false
}

// stages lists the stages that follow the deletion of the entry, with the check that ends each.
var stages = []struct {
	name    api.ErasureStage
	isEnded func(*sweep, *metastore.DeletionRecord, *stageProgress) (bool, error)
}{
	{api.StageSharedPacks, (*sweep).checkSharedPacks},
	{api.StageQueue, (*sweep).checkQueue},
	{api.StageAlerts, (*sweep).checkAlerts},
	{api.StageReplacedPacks, (*sweep).checkReplacedPacks},
	{api.StageOrphans, (*sweep).checkOrphans},
	{api.StagePayloads, (*sweep).checkPayloads},
	{api.StageCheckpoints, (*sweep).checkCheckpoints},
	{api.StageIndexes, (*sweep).checkIndexes},
}
