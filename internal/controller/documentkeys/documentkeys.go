// Package documentkeys creates the keys that encrypt tenants' documents, and deletes those of deleted tenants. A key is a pack, so it is
// repaired, scrubbed, kept for backups and collected as any other.
package documentkeys

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"

	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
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

// CreateKey gives owner a key, unless it has one. REQUIRES: cluster version 3.
func (m *Manager) CreateKey(ctx context.Context, owner tenant.Ref) error {
	if _, exists := m.Entries.FindKeyEntry(owner); exists {
		return nil
	}
	name, release, err := m.AcquireName(ctx)
	if err != nil {
		return err
	}
	defer release()
	secret := make([]byte, packmeta.DocumentKeyBytes)
	_, _ = rand.Read(secret) // It never fails.
	pack := &packmeta.Pack{
		Object: name, Size: packmeta.DocumentKeyBytes, Tier: packmeta.TierKey,
		Segments: []packmeta.Segment{{Tenant: owner, Size: packmeta.DocumentKeyBytes, Checksum: crc32c.Checksum(secret)}},
	}
	if pack.Locations, err = m.Objects.Put(objstore.MarkAsReclaim(ctx), name, secret); err != nil {
		return fmt.Errorf("upload %s: %w", name, err)
	}
	return m.Swapper.Commit(ctx, func(builder *swap.Builder) error {
		if _, exists := m.Entries.FindKeyEntry(owner); !exists { // Otherwise the object becomes an orphan.
			builder.AddPack(pack, nil)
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
