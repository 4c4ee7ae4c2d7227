// Package retention removes expired segments and those of deleted tenants from the entries. The segments that a lowered
// retention expires are first soft-deleted ([packmeta.Entry.SoftDeleted]), so that raising it restores them. The package changes only
// metadata: compaction rewrites the packs, and maintenance deletes the objects.
package retention

import (
	"context"
	"iter"
	"log/slog"
	"time"

	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/controller/compaction"
	"github.com/zorvane/zorvane/internal/controller/health"
	"github.com/zorvane/zorvane/internal/controller/sealing"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Entries is the catalog's index.
type Entries interface {
	Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry]
	GetEntry(object string) (packmeta.Entry, bool)
}

// Views provides the tenants. [metastore.Watcher] implements it.
type Views interface {
	clusterview.ViewSource
	Refresh(ctx context.Context) (*clusterview.View, error)
}

// Enforcer applies the tenants' retention during one term. Its sweeps must not overlap.
type Enforcer struct {
	// GracePeriod is how long the segments that a lowered retention expires stay soft-deleted.
	GracePeriod time.Duration

	Entries Entries
	Views   Views
	Swapper *swap.Swapper
	// Rewriter unseals the entries that must change.
	Rewriter *sealing.Rewriter
	GetTime  func() clustertime.Reading
	// RequestRepack must not block. It may drop a request, which the next sweep repeats.
	RequestRepack func(compaction.RepackRequest)
	// RecoverTenant recreates a tenant that a restore has lost.
	RecoverTenant func(context.Context, tenant.Ref) error
	Health        *health.Registry
	Logger        *slog.Logger

	// unchangedManifests is from the last sweep. It only saves reads.
	unchangedManifests map[string]unchangedManifest
}
