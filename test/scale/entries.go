package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const entriesPerSwap = 1000

// entryLoader acts as the controller, since only the controller may add a file that no queue record covers.
type entryLoader struct {
	store *metastore.Client
	lease *metastore.UploadLease
	// leadership is nil until the first entries are added, so that several loaders can upload at once.
	leadership   *metastore.Leadership
	swapRevision int64
}

func newEntryLoader(ctx context.Context, store *metastore.Client) (*entryLoader, error) {
	lease, err := store.NewUploadLeases(ctx).Acquire(ctx)
	return &entryLoader{store: store, lease: lease}, err
}

// newPack returns a final pack of one file, without locations. Its retention starts now.
func (l *entryLoader) newPack(stream packmeta.Stream, info segment.Info) *packmeta.Pack {
	return &packmeta.Pack{Object: l.lease.NewObjectName(), Size: info.Size, Tier: packmeta.TierFinal, Segments: []packmeta.Segment{{
		Tenant: stream.Tenant, Table: stream.Table, Size: info.Size, FooterSize: info.FooterSize, Checksum: info.Checksum, RowCount: info.RowCount,
		MinTime: info.MinTime, MaxTime: info.MaxTime, OldestRevision: l.lease.ID, NewestRevision: l.lease.ID,
	}}}
}

func (l *entryLoader) addEntries(ctx context.Context, packs []*packmeta.Pack) (err error) {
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
		if l.swapRevision, err = l.leadership.SwapEntries(ctx, &packmeta.Swap{BaseRevision: l.swapRevision, Add: chunk}); err != nil {
			return err
		}
	}
	return nil
}

func (l *entryLoader) resign() {
	if l.leadership != nil {
		l.leadership.Resign()
	}
}
