package documentkeys

import (
	"context"
	"errors"
	"fmt"

	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

var errKeyReplaced = errors.New("the entry of the key was replaced during its rotation")

// AlertStateStore is the part of [metastore.DocumentStore] that a rotation uses.
type AlertStateStore interface {
	ReencryptAlertStates(ctx context.Context, owner tenant.Ref, key packmeta.DocumentKey) (oldestSnapshot int64, err error)
}

// Rotation is a prepared replacement of the AES key of one tenant's alert states.
type Rotation struct {
	// OldestSnapshot is the oldest from which one of those states has labels or values.
	OldestSnapshot int64

	manager *Manager
	owner   tenant.Ref
	key     packmeta.DocumentKey
}

// PrepareRotation makes owner's previous AES key of alert states unused.
func (m *Manager) PrepareRotation(ctx context.Context, states AlertStateStore, owner tenant.Ref) (*Rotation, error) {
	entry, exists := m.Entries.FindKeyEntry(owner)
	if !exists {
		return nil, fmt.Errorf("tenant %s has no document key yet", owner.ID)
	}
	secret, err := manifest.ReadVerifiedRange(ctx, m.Objects, objstore.MaintenanceFlow, entry.Pack, 0, entry.Size, entry.Segments[0].Checksum)
	if err != nil {
		return nil, fmt.Errorf("read the document key: %w", err)
	}
	rotation := &Rotation{manager: m, owner: owner, key: packmeta.DocumentKey{Object: entry.Object, Secret: secret}}
	rotation.OldestSnapshot, err = states.ReencryptAlertStates(ctx, owner, rotation.key)
	return rotation, err
}

// Commit replaces the tenant's key by one without the previous AES key. The replaced object is collected like any pack.
func (r *Rotation) Commit(ctx context.Context) error {
	name, releaseName, err := r.manager.AcquireName(ctx)
	if err != nil {
		return err
	}
	defer releaseName()
	secret := r.key.NewRotatedSecret()
	pack := &packmeta.Pack{Object: name, Size: packmeta.DocumentKeyBytes, Tier: packmeta.TierKey}
	pack.Segments = []packmeta.Segment{{Tenant: r.owner, Size: pack.Size, Checksum: crc32c.Checksum(secret)}}
	if pack.Locations, err = r.manager.Objects.Put(objstore.MarkAsReclaim(ctx), name, secret); err != nil {
		return fmt.Errorf("upload the rotated key: %w", err)
	}
	return r.manager.Swapper.Commit(ctx, func(builder *swap.Builder) error {
		if _, isCommitted := builder.GetEntry(name); isCommitted {
			return nil
		} else if !builder.RemoveItem(r.key.Object, 0) {
			return errKeyReplaced
		}
		builder.AddPack(pack, nil)
		return nil
	})
}
