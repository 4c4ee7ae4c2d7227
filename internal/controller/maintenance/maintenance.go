// Package maintenance keeps the object store consistent with the metastore. Its four tasks share no state: a [GarbageCollector]
// deletes replaced packs, a [PayloadCollector] the objects of the bulk path, a [Reconciler] lists the store to repair lost copies
// and delete orphans, and a [Scrubber] replaces corrupt copies. They only plan: a [JobDispatcher] runs their listings,
// copies and verifications on compactors.
package maintenance

import (
	"context"
	"iter"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/controller/health"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// Store is the metastore as one term sees it: reads, and writes that are fenced by the term.
type Store interface {
	metastore.OrphanSource
	metastore.RecordSwapper
	DeleteGarbage(ctx context.Context, records []metastore.GarbageRecord) error
	AdvancePayloadEpoch(ctx context.Context, from clusterview.PayloadEpochs) error
	ListBackups(ctx context.Context) ([]recovery.Backup, error)
	ListPendingDeletions(ctx context.Context) ([]metastore.DeletionRecord, error)
}

// Entries is the catalog's index.
type Entries interface {
	metastore.EntryIndex
	GetVersion() catalogclient.Version
	GetOldestPinnedSnapshot() int64
	Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry]
}

// Views provides the cluster's configuration. [metastore.Watcher] implements it.
type Views interface {
	clusterview.ViewSource
	Refresh(ctx context.Context) (*clusterview.View, error)
}

// Metrics are those that this package updates.
type Metrics struct {
	// DeletedObjects has the kind of object as its label.
	DeletedObjects                                  *prometheus.CounterVec
	RepairedObjects, CorruptCopies                  prometheus.Counter
	DegradedObjects, LostObjects, UnreachableStores prometheus.Gauge
}

// Dependencies are the components that every task of this package uses.
type Dependencies struct {
	Store   Store
	Entries Entries
	// References, not Entries, decides whether an object is in use.
	References References
	Views      Views
	// Objects passes its jobs to a [JobDispatcher].
	Objects *objstore.Store
	// SyncChangeLog returns once a restore would bring back every change so far. Objects are deleted only after it.
	SyncChangeLog func(context.Context) error
	// SyncAvailableLog is SyncChangeLog, but only for the changes up to loggedRevision if the log cannot be extended.
	SyncAvailableLog func(context.Context) (loggedRevision int64, err error)
	Health           *health.Registry
	Metrics          Metrics
	Logger           *slog.Logger
}
