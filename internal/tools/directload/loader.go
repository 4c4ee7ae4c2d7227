package directload

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const entriesPerSwap = 1000

// Loader acts as the controller, since only the controller may add a file that no queue record covers.
type Loader struct {
	store *metastore.Client
	lease *metastore.UploadLease
	// leadership is nil until the first entries are added, so that several loaders can upload at once.
	leadership   *metastore.Leadership
	swapRevision int64
}

// NewLoader acquires the upload lease of the objects.
func NewLoader(ctx context.Context, store *metastore.Client) (*Loader, error) {
	lease, err := store.NewUploadLeases(ctx).Acquire(ctx)
	return &Loader{store: store, lease: lease}, err
}

// NewObjectName returns a name under the loader's lease.
func (l *Loader) NewObjectName() string { return l.lease.NewObjectName() }

// NewPack returns a final pack of one file, without locations. Its retention starts now.
func (l *Loader) NewPack(stream packmeta.Stream, info segment.Info) *packmeta.Pack {
	return &packmeta.Pack{Object: l.lease.NewObjectName(), Size: info.Size, Tier: packmeta.TierFinal, Segments: []packmeta.Segment{{
		Tenant: stream.Tenant, Table: stream.Table, Size: info.Size, FooterSize: info.FooterSize, Checksum: info.Checksum, RowCount: info.RowCount,
		MinTime: info.MinTime, MaxTime: info.MaxTime, OldestRevision: l.lease.ID, NewestRevision: l.lease.ID,
	}}}
}

// AddEntries waits until it is elected, and commits packs.
func (l *Loader) AddEntries(ctx context.Context, packs []*packmeta.Pack) (err error) {
	if l.leadership == nil {
		if l.leadership, err = l.store.Campaign(ctx, fmt.Sprint("loader-", l.lease.ID)); err != nil {
			return err
		}
		entries, err := l.store.ScanEntries(ctx)
		if err != nil {
			return err
		}
		l.swapRevision = entries.SwapRevision
	}
	for chunk := range slices.Chunk(packs, entriesPerSwap) {
		if err := l.swapPacks(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

// swapPacks adds packs in one swap. The client repeats a slow attempt, and the repetition then conflicts with it.
func (l *Loader) swapPacks(ctx context.Context, packs []*packmeta.Pack) (err error) {
	l.swapRevision, err = l.leadership.SwapEntries(ctx, &packmeta.Swap{BaseRevision: l.swapRevision, Add: packs})
	if !errors.Is(err, metaapi.ErrConflict) {
		return err
	}
	entries, scanErr := l.store.ScanEntries(ctx)
	if scanErr != nil {
		return scanErr
	}
	for entry := range entries.ScannedEntries {
		if entry.Object == packs[0].Object {
			l.swapRevision = entries.SwapRevision
			return nil
		}
	}
	return err
}

// Resign lets a catalog become the controller.
func (l *Loader) Resign() {
	if l.leadership != nil {
		l.leadership.Resign()
	}
}
