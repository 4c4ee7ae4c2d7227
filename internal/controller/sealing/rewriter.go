// Package sealing moves old final entries from the metastore to manifests in the bucket, and back when a task must change them.
// Every move is one [Rewriter.Rewrite].
package sealing

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// maxUnsealedItemCount keeps the transaction of a rewrite within metaapi.MaxRequestBytes.
const maxUnsealedItemCount = 16 << 10

// Objects stores manifests. [objstore.Store] implements it.
type Objects interface {
	manifest.Store
	Put(ctx context.Context, name string, data []byte) (locations []string, err error)
	Locations() []string
	ReadCopyInto(ctx context.Context, location, name string, offset int64, buffer []byte) error
}

// Rewriter replaces entries and manifests by others that describe the same files.
//
// Invariant: a rewrite adds, removes and changes no file, and only its input manifests become garbage. Like a compaction, it
// uploads under a lease, and commits by a swap that requires unchanged inputs. So it can be interrupted at any step.
type Rewriter struct {
	Objects Objects
	Swapper *swap.Swapper
	// GetClusterVersion decides the format of a new manifest's entry.
	GetClusterVersion func() int
	// AcquireName returns a new object name. Its upload lease is renewed until release is called.
	AcquireName func(context.Context) (name string, release func(), err error)
}

// Placement is where a rewrite puts an entry.
type Placement struct {
	// IsUnsealed moves the entry to the metastore, if the transaction has room. The next rewrite can move the others.
	IsUnsealed bool
	// Locations, if not nil, replaces those of the pack.
	Locations []string
}

// Rewrite moves inputs, which are final entries and manifests, to one new manifest. choosePlacement is called for each entry, and
// may be nil. It returns the names of the packs that it has unsealed. It does nothing if the only input is a manifest that
// would not change. It returns [swap.ErrInputChanged] if another swap came first.
func (r *Rewriter) Rewrite(ctx context.Context, inputs []packmeta.Entry, choosePlacement func(packmeta.Entry) Placement) (unsealedNames []string, err error) {
	entries, err := r.readEntries(ctx, inputs)
	if err != nil {
		return nil, err
	}
	var sealed, outputs []packmeta.Entry
	isChanged, unsealedItemCount := len(inputs) > 1 || inputs[0].Tier != packmeta.TierManifest, 0
	for _, entry := range entries {
		var placement Placement
		if choosePlacement != nil {
			placement = choosePlacement(entry)
		}
		if placement.Locations != nil && !slices.Equal(placement.Locations, entry.Locations) {
			pack := *entry.Pack
			pack.Locations = placement.Locations
			entry.Pack, isChanged = &pack, true
		}
		if placement.IsUnsealed && unsealedItemCount < maxUnsealedItemCount {
			outputs, unsealedItemCount, isChanged = append(outputs, entry), unsealedItemCount+entry.ItemCount(), true
			unsealedNames = append(unsealedNames, entry.Object)
		} else {
			sealed = append(sealed, entry)
		}
	}
	if !isChanged {
		return nil, nil
	}
	if len(sealed) > 0 {
		name, release, err := r.AcquireName(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
		switch output, err := r.uploadManifest(ctx, name, sealed, len(outputs) > 0); {
		case err == nil:
			outputs = append(outputs, output)
		case len(outputs) > 0 && countItems(entries) <= maxUnsealedItemCount: // Retention must be able to free a store that is full.
			outputs = append(outputs, sealed...)
		default:
			return nil, err
		}
	}
	if err := r.Swapper.Commit(ctx, func(builder *swap.Builder) error { return builder.MoveEntries(inputs, outputs) }); err != nil {
		return nil, err
	}
	return unsealedNames, nil
}

func countItems(entries []packmeta.Entry) (count int) {
	for _, entry := range entries {
		count += entry.ItemCount()
	}
	return count
}

// readEntries returns inputs, with each manifest replaced by its entries.
func (r *Rewriter) readEntries(ctx context.Context, inputs []packmeta.Entry) (entries []packmeta.Entry, err error) {
	for _, input := range inputs {
		if input.Tier != packmeta.TierManifest {
			entries = append(entries, input)
			continue
		}
		sealed, err := manifest.Read(ctx, r.Objects, input)
		if err != nil {
			return nil, err
		}
		entries = append(entries, sealed...)
	}
	return entries, nil
}

// uploadManifest may use the reserve of a full store if isReclaim is set.
func (r *Rewriter) uploadManifest(ctx context.Context, name string, entries []packmeta.Entry, isReclaim bool) (packmeta.Entry, error) {
	output, data, err := manifest.Encode(name, entries)
	if err != nil {
		return output, err
	}
	if r.GetClusterVersion() >= release.ClusterVersion4 {
		output.Manifest.PackDigest = packmeta.HashPackNames(entries)
	}
	if isReclaim {
		ctx = objstore.MarkAsReclaim(ctx)
	}
	if output.Locations, err = r.Objects.Put(ctx, name, data); err != nil {
		return output, fmt.Errorf("upload manifest %s: %w", name, err)
	}
	return output, failpoint.Hit("controller/after-manifest-upload")
}

// IsLost reports whether every location has answered, and none has an intact copy of the manifest input.
func (r *Rewriter) IsLost(ctx context.Context, input packmeta.Entry) bool {
	data := make([]byte, input.Size)
	return !slices.ContainsFunc(r.Objects.Locations(), func(location string) bool {
		err := r.Objects.ReadCopyInto(ctx, location, input.Object, 0, data)
		if err == nil {
			return crc32c.Checksum(data) == input.ConvertToReplaced().Checksum
		}
		return !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, objstore.ErrInvalidRange)
	})
}
