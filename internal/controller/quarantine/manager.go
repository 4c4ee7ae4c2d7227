// Package quarantine handles the records that a writer has stored without encoding them: it replays them, drops those that are
// duplicates, applies an operator's decision on withheld ones, and moves them out of shared packs.
package quarantine

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller/health"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Store is the metastore.
type Store interface {
	ListPositions(ctx context.Context) (map[uint32]clusterview.Position, int64, error)
	NewUploadLeases(ctx context.Context) *metastore.UploadLeases
	RecordErasedReplay(ctx context.Context, owner tenant.Ref, maxTime int64) error
}

// Entries is the catalog's index.
type Entries interface {
	swap.Entries
	Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry]
}

// Compactors encodes records. [compactorclient.Client] implements it.
type Compactors interface {
	ReplayRecord(ctx context.Context, url string, replay *compactorclient.Replay) (*compactorclient.ReplayResult, error)
	ReplayBatch(ctx context.Context, url string, replay *compactorclient.ReplayBatch) (*compactorclient.ReplayResult, error)
}

// Dependencies are the components that a [Manager] uses.
type Dependencies struct {
	Metastore  Store
	Entries    Entries
	Views      clusterview.ViewSource
	Objects    *objstore.Store
	Compactors Compactors
	// RPC calls the writers.
	RPC     *rpc.Client
	Swapper *swap.Swapper
	Health  *health.Registry
	// WinnerFinder looks up claims, and logs none.
	WinnerFinder dedupclient.Claimer
	// SyncChangeLog returns once a restore would bring back every change so far.
	SyncChangeLog func(context.Context) error
}

// Manager handles the quarantined records during one term. It is safe for concurrent use.
type Manager struct {
	Dependencies
	lifetime context.Context
	// repackMutex keeps quarantined records in their packs while an operator's decision is applied to them.
	repackMutex sync.Mutex
	// checkedObjects has the packs whose withheld records held no claim at a sweep of this term. repackMutex guards it.
	checkedObjects map[string]bool
	// releasingKey is the key whose records an operator's call is replaying, or nil.
	releasingKey atomic.Pointer[tenant.KeyRef]
	// replayMutexes maps a tenant.Ref to the *sync.Mutex that an exclusive replay holds from its lookup until its swap.
	replayMutexes sync.Map
	// replaySlots bounds the batches that are being replayed, and shares that bound among tenants.
	replaySlots    *fairqueue.Scheduler
	deferredPasses replayPasses
}

// NewManager returns the manager of the term that ends with lifetime.
func NewManager(lifetime context.Context, dependencies Dependencies) *Manager {
	return &Manager{Dependencies: dependencies, lifetime: lifetime, replaySlots: fairqueue.NewScheduler(replayConcurrency * replayConcurrency)}
}

// WaitForPasses returns once the passes that [Manager.ReplayDeferredClaims] has started have ended.
func (m *Manager) WaitForPasses() { m.deferredPasses.group.Wait() }
