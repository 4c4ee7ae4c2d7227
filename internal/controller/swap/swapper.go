// Package swap commits the changes of the controller's tasks to the entries in the metastore.
package swap

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// maxSwapAttempts bounds the attempts after a conflict or an unknown outcome.
	maxSwapAttempts = 4
	// MaxEntryCount is the number of entries that a background task changes in one swap.
	MaxEntryCount = 512
	// maxSwapItemCount is the number of items in the staged entries at which a background task ends a swap. An updated
	// entry is written whole, so this keeps the transaction within metaapi.MaxRequestBytes.
	maxSwapItemCount = 16 << 10
)

// Store applies swaps, fenced by the term.
type Store interface {
	SwapEntries(ctx context.Context, swap *packmeta.Swap) (int64, error)
}

// Entries is the catalog's index.
type Entries interface {
	metastore.EntryIndex
	WaitForSnapshot(ctx context.Context, snapshot int64) error
	GetVersion() catalogclient.Version
	ListDeletions(owner tenant.Ref) []packmeta.Entry
}

// Swapper commits changes to existing entries, one at a time, each computed from the state that the last one left.
type Swapper struct {
	store   Store
	entries Entries
	// semaphore serializes swaps. Concurrent ones would be safe, but all except one would conflict.
	semaphore chan struct{}
	// views gives the cluster version. Without it, garbage records list no tenants.
	views clusterview.ViewSource
	// countedRevision is at most the stored [packmeta.Usage.CountedRevision].
	countedRevision atomic.Int64
}

// NewSwapper returns the swapper of one term. views may be nil.
func NewSwapper(store Store, entries Entries, views clusterview.ViewSource) *Swapper {
	return &Swapper{store: store, entries: entries, views: views, semaphore: make(chan struct{}, 1)}
}

// SetCountedRevision lets later swaps delete and seal the entries up to revision, a [packmeta.Usage.CountedRevision] that is committed.
func (s *Swapper) SetCountedRevision(revision int64) { s.countedRevision.Store(revision) }

// Commit applies what build stages, and returns once the index shows it. build runs again after a conflict. An attempt
// that timed out may have been applied, so build must stage nothing if it finds its own result.
func (s *Swapper) Commit(ctx context.Context, build func(*Builder) error) error {
	select {
	case s.semaphore <- struct{}{}:
		defer func() { <-s.semaphore }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for attempt := 1; ; attempt++ {
		// The version is read before the entries. If a swap changes them in between, the comparison fails.
		baseRevision := s.entries.GetVersion().SwapRevision
		builder := &Builder{entries: s.entries, staged: map[string]*stagedEntry{}, countedRevision: s.countedRevision.Load()}
		if err := build(builder); err != nil || len(builder.staged) == 0 {
			return err
		}
		swap := builder.buildSwap(baseRevision)
		if s.views != nil && s.views.GetView().ClusterVersion >= release.ClusterVersion3 {
			deleted := make([]packmeta.Entry, len(swap.Delete))
			for index, replaced := range swap.Delete {
				deleted[index] = builder.staged[replaced.Object].Entry
			}
			swap.DeletedTenants = packmeta.ListGarbageTenants(deleted)
		}
		revision, err := s.store.SwapEntries(ctx, swap)
		if err == nil {
			return s.entries.WaitForSnapshot(ctx, revision)
		}
		if attempt == maxSwapAttempts || !errors.Is(err, metaapi.ErrConflict) && !errors.Is(err, metaapi.ErrUnavailable) {
			return fmt.Errorf("swap entries: %w", err)
		}
		if err := s.entries.Sync(ctx); err != nil {
			return err
		}
	}
}

// CommitEach calls stage for each element, in swaps of bounded size.
func CommitEach[Element any](ctx context.Context, s *Swapper, elements []Element, stage func(*Builder, Element)) error {
	for len(elements) > 0 {
		var count int
		err := s.Commit(ctx, func(builder *Builder) error {
			for count = 0; count < min(len(elements), MaxEntryCount) && builder.itemCount < maxSwapItemCount; count++ {
				stage(builder, elements[count])
			}
			return nil
		})
		if err != nil {
			return err
		}
		elements = elements[count:]
	}
	return nil
}

// ItemKey identifies a segment or a quarantined record.
type ItemKey struct {
	Object string
	Item   int
}

// stagedEntry is an entry as it will be after the swap.
type stagedEntry struct {
	packmeta.Entry
	isAdded, isUpdated, isTrimmed bool
	// isSealed deletes the entry without a garbage record, and isUnsealed deletes a manifest's with one.
	isSealed, isUnsealed bool
}

// Builder stages changes on top of the index. Changes to an entry or item that no longer exists are ignored.
type Builder struct {
	entries Entries
	staged  map[string]*stagedEntry
	// itemCount is the number of items in the existing entries that are staged.
	itemCount int
	// restoresRows is [packmeta.Swap.RestoresSoftDeletedRows], and erasesRows is [packmeta.Swap.ErasesRows].
	restoresRows, erasesRows bool
	// countedRevision is the argument of [packmeta.Entry.HasUncountedUsage].
	countedRevision int64
}

// GetEntry returns the entry of object with the changes that are staged.
func (b *Builder) GetEntry(object string) (packmeta.Entry, bool) {
	if staged := b.staged[object]; staged != nil {
		return staged.Entry, true
	}
	return b.entries.GetEntry(object)
}

func (b *Builder) stage(entry packmeta.Entry) *stagedEntry {
	if b.staged[entry.Object] == nil {
		entry.Removed, entry.SoftDeleted = slices.Clone(entry.Removed), slices.Clone(entry.SoftDeleted)
		b.staged[entry.Object] = &stagedEntry{Entry: entry}
		b.itemCount += entry.ItemCount()
	}
	return b.staged[entry.Object]
}

// AddPack stages a new entry for pack, without the items in removed.
func (b *Builder) AddPack(pack *packmeta.Pack, removed packmeta.ItemSet) {
	b.staged[pack.Object] = &stagedEntry{Entry: packmeta.Entry{Pack: pack, Removed: removed}, isAdded: true, isTrimmed: removed.Count() > 0}
}

// RemoveItem reports whether the item was live.
func (b *Builder) RemoveItem(object string, item int) bool {
	entry, exists := b.GetEntry(object)
	if !exists || entry.Removed.Contains(item) {
		return false
	}
	staged := b.stage(entry)
	staged.Removed.Add(item)
	staged.isTrimmed = true
	return true
}

// SoftDeleteItem removes a live item, but keeps its bytes.
func (b *Builder) SoftDeleteItem(object string, item int) {
	if b.RemoveItem(object, item) {
		b.staged[object].SoftDeleted.Add(item)
	}
}

// PurgeItem frees the bytes of a soft-deleted item. It reports whether the item was soft-deleted.
func (b *Builder) PurgeItem(object string, item int) bool {
	entry, _ := b.GetEntry(object)
	if !entry.SoftDeleted.Contains(item) {
		return false
	}
	staged := b.stage(entry)
	staged.SoftDeleted.Delete(item)
	staged.isTrimmed = true
	return true
}

// DeleteEmptyEntry deletes an entry that was kept only until its usage was counted.
func (b *Builder) DeleteEmptyEntry(object string) {
	if entry, exists := b.GetEntry(object); exists && entry.IsEmpty() && !entry.HasUncountedUsage(b.countedRevision) {
		b.stage(entry)
	}
}

// UpdatePack passes a copy of the pack to update, which may change its tier and locations.
func (b *Builder) UpdatePack(object string, update func(*packmeta.Pack)) {
	entry, exists := b.GetEntry(object)
	if !exists {
		return
	}
	pack := *entry.Pack
	if update(&pack); pack.Tier != entry.Tier || !slices.Equal(pack.Locations, entry.Locations) {
		staged := b.stage(entry)
		staged.Pack, staged.isUpdated = &pack, true
	}
}

func (b *Builder) buildSwap(baseRevision int64) *packmeta.Swap {
	swap := &packmeta.Swap{
		BaseRevision: baseRevision, RestoresSoftDeletedRows: b.restoresRows, ErasesRows: b.erasesRows,
		Trim: map[string]packmeta.ItemSet{}, SoftDeleted: map[string]packmeta.ItemSet{},
	}
	for _, object := range slices.Sorted(maps.Keys(b.staged)) {
		staged := b.staged[object]
		switch {
		case staged.isSealed:
			swap.Seal = append(swap.Seal, object)
			continue
		case staged.isUnsealed, staged.IsEmpty() && !staged.HasUncountedUsage(b.countedRevision):
			swap.Delete = append(swap.Delete, staged.ConvertToReplaced())
			continue
		case staged.isAdded:
			swap.Add = append(swap.Add, staged.Pack)
		case staged.isUpdated:
			swap.Update = append(swap.Update, staged.Pack)
		}
		if staged.isTrimmed {
			swap.Trim[object], swap.SoftDeleted[object] = staged.Removed, staged.SoftDeleted
		}
	}
	return swap
}
