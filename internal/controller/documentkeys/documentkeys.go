// Package documentkeys creates the keys that encrypt tenants' documents, and deletes those of deleted tenants. A key is a pack, so it is
// repaired, scrubbed, kept for backups and collected as any other.
package documentkeys

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// A search for tenants without a key follows the last after minPause, and after idleRatio times its duration.
	minPause  = 50 * time.Millisecond
	idleRatio = 100
	// uploadConcurrency keeps up with about 1,000 new tenants a second, at 60 ms for an upload.
	uploadConcurrency = 64
)

// Entries is the catalog's index.
type Entries interface {
	Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry]
	FindKeyEntry(owner tenant.Ref) (packmeta.Entry, bool)
}

// Manager changes the entries of [packmeta.TierKey] in one term.
type Manager struct {
	Entries Entries
	Views   clusterview.ViewSource
	Objects *objstore.Store
	Swapper *swap.Swapper
	// AcquireName returns the name of a new object, which can be committed until release is called.
	AcquireName func(context.Context) (name string, release func(), err error)
}

// Run gives every tenant a key soon after its creation, until ctx ends. So a tenant's first save needs neither the bucket nor a controller.
func (m *Manager) Run(ctx context.Context) {
	var delay retry.Backoff
	for {
		view, start := m.Views.GetView(), time.Now()
		owners := m.listTenantsWithoutKey(view)
		pause := max(minPause, idleRatio*time.Since(start))
		var err error
		for batch := range slices.Chunk(owners, swap.MaxEntryCount) {
			if err = m.createKeys(ctx, batch); err != nil {
				break
			}
		}
		if err != nil { // The controller's other tasks report an outage of the bucket or of the metastore.
			if !delay.Wait(ctx) {
				return
			}
			continue
		}
		if delay = (retry.Backoff{}); !retry.Sleep(ctx, pause) {
			return
		}
		select {
		case <-view.Changed():
		case <-ctx.Done():
			return
		}
	}
}

func (m *Manager) listTenantsWithoutKey(view *clusterview.View) (owners []tenant.Ref) {
	if view.ClusterVersion < release.ClusterVersion3 {
		return nil
	}
	hasKey := m.listKeyOwners()
	for owner := range view.Tenants() {
		if !hasKey[owner.Ref()] {
			owners = append(owners, owner.Ref())
		}
	}
	return owners
}

func (m *Manager) listKeyOwners() map[tenant.Ref]bool {
	hasKey := map[tenant.Ref]bool{}
	for entry := range m.Entries.Entries(packmeta.TierKey, packmeta.TierKey) {
		hasKey[entry.Segments[0].Tenant] = true
	}
	return hasKey
}

// CreateKey gives owner a key, unless it has one. It serves a save that precedes Run. REQUIRES: cluster version 3.
func (m *Manager) CreateKey(ctx context.Context, owner tenant.Ref) error {
	if _, exists := m.Entries.FindKeyEntry(owner); exists {
		return nil
	}
	return m.createKeys(ctx, []tenant.Ref{owner})
}

// createKeys uploads a key for each of owners, and commits in one swap those whose tenants still have none. The others become orphans.
func (m *Manager) createKeys(ctx context.Context, owners []tenant.Ref) error {
	packs := make([]*packmeta.Pack, len(owners))
	for index := range owners {
		name, releaseName, err := m.AcquireName(ctx)
		if err != nil {
			return err
		}
		defer releaseName()
		packs[index] = &packmeta.Pack{Object: name, Size: packmeta.DocumentKeyBytes, Tier: packmeta.TierKey}
	}
	uploads, uploadCtx := errgroup.WithContext(objstore.MarkAsReclaim(ctx))
	uploads.SetLimit(uploadConcurrency)
	for index, pack := range packs {
		uploads.Go(func() (err error) {
			secret := make([]byte, packmeta.DocumentKeyBytes)
			_, _ = rand.Read(secret) // It never fails.
			pack.Segments = []packmeta.Segment{{Tenant: owners[index], Size: pack.Size, Checksum: crc32c.Checksum(secret)}}
			pack.Locations, err = m.Objects.Put(uploadCtx, pack.Object, secret)
			return err
		})
	}
	if err := uploads.Wait(); err != nil {
		return fmt.Errorf("upload keys: %w", err)
	}
	return m.Swapper.Commit(ctx, func(builder *swap.Builder) error {
		hasKey := m.listKeyOwners()
		for index, pack := range packs {
			if !hasKey[owners[index]] {
				builder.AddPack(pack, nil)
			}
		}
		return nil
	})
}

// DeleteUnusedKeys deletes the entries of deleted tenants. Their objects outlive the backups that have the tenants.
func (m *Manager) DeleteUnusedKeys(ctx context.Context) error {
	view := m.Views.GetView()
	var objects []string
	for entry := range m.Entries.Entries(packmeta.TierKey, packmeta.TierKey) {
		if view.IsTenantDeleted(entry.Segments[0].Tenant) {
			objects = append(objects, entry.Object)
		}
	}
	return swap.CommitEach(ctx, m.Swapper, objects, func(builder *swap.Builder, object string) { builder.RemoveItem(object, 0) })
}
