package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/release"
)

const (
	// maxSwapAttempts bounds the attempts after a conflict or an unknown outcome.
	maxSwapAttempts = 4
	// maxSwapEntryCount is the number of entries that a background task changes in one swap.
	maxSwapEntryCount = 512
	// maxSwapItemCount is the number of items in the staged entries at which a background task ends a swap. An updated
	// entry is written whole, so this keeps the transaction within metastore.MaxRequestBytes.
	maxSwapItemCount = 16 << 10
)

// swapper commits changes to existing entries, one at a time, each computed from the state that the last one left.
type swapper struct {
	store   Store
	entries Entries
	// semaphore serializes swaps. Concurrent ones would be safe, but all except one would conflict.
	semaphore chan struct{}
	// views gives the cluster version. Without it, garbage records list no tenants.
	views metastore.ViewSource
}

func newSwapper(store Store, entries Entries) *swapper {
	return &swapper{store: store, entries: entries, semaphore: make(chan struct{}, 1)}
}

// commit applies what build stages, and returns once the index shows it. build runs again after a conflict. An attempt
// that timed out may have been applied, so build must stage nothing if it finds its own result.
func (s *swapper) commit(ctx context.Context, build func(*swapBuilder) error) error {
	select {
	case s.semaphore <- struct{}{}:
		defer func() { <-s.semaphore }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for attempt := 1; ; attempt++ {
		// The version is read before the entries. If a swap changes them in between, the comparison fails.
		baseRevision := s.entries.GetVersion().SwapRevision
		builder := &swapBuilder{entries: s.entries, staged: map[string]*stagedEntry{}}
		if err := build(builder); err != nil || len(builder.staged) == 0 {
			return err
		}
		swap := builder.buildSwap(baseRevision)
		if s.views != nil && s.views.GetView().ClusterVersion >= release.ClusterVersion3 {
			deleted := make([]metastore.Entry, len(swap.Delete))
			for index, replaced := range swap.Delete {
				deleted[index] = builder.staged[replaced.Object].Entry
			}
			swap.DeletedTenants = metastore.ListGarbageTenants(deleted)
		}
		revision, err := s.store.SwapEntries(ctx, swap)
		if err == nil {
			return s.entries.WaitForSnapshot(ctx, revision)
		}
		if attempt == maxSwapAttempts || !errors.Is(err, metastore.ErrConflict) && !errors.Is(err, metastore.ErrUnavailable) {
			return fmt.Errorf("swap entries: %w", err)
		}
		if err := s.entries.Sync(ctx); err != nil {
			return err
		}
	}
}

// commitEach calls stage for each element, in swaps of bounded size.
func commitEach[Element any](ctx context.Context, s *swapper, elements []Element, stage func(*swapBuilder, Element)) error {
	for len(elements) > 0 {
		var count int
		err := s.commit(ctx, func(builder *swapBuilder) error {
			for count = 0; count < min(len(elements), maxSwapEntryCount) && builder.itemCount < maxSwapItemCount; count++ {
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

// itemKey identifies a segment or a quarantined record.
type itemKey struct {
	object string
	item   int
}

// stagedEntry is an entry as it will be after the swap.
type stagedEntry struct {
	metastore.Entry
	isAdded, isUpdated, isTrimmed bool
}

// swapBuilder stages changes on top of the index. Changes to an entry or item that no longer exists are ignored.
type swapBuilder struct {
	entries Entries
	staged  map[string]*stagedEntry
	// itemCount is the number of items in the existing entries that are staged.
	itemCount int
	// returnsHeldRows is [metastore.Swap.ReturnsHeldRows].
	returnsHeldRows bool
}

func (b *swapBuilder) getEntry(object string) (metastore.Entry, bool) {
	if staged := b.staged[object]; staged != nil {
		return staged.Entry, true
	}
	return b.entries.GetEntry(object)
}

func (b *swapBuilder) stage(entry metastore.Entry) *stagedEntry {
	if b.staged[entry.Object] == nil {
		entry.Removed, entry.Held = slices.Clone(entry.Removed), slices.Clone(entry.Held)
		b.staged[entry.Object] = &stagedEntry{Entry: entry}
		b.itemCount += entry.ItemCount()
	}
	return b.staged[entry.Object]
}

// removeItem reports whether the item was live.
func (b *swapBuilder) removeItem(object string, item int) bool {
	entry, exists := b.getEntry(object)
	if !exists || entry.Removed.Contains(item) {
		return false
	}
	staged := b.stage(entry)
	staged.Removed.Add(item)
	staged.isTrimmed = true
	return true
}

// holdItem removes a live item, but keeps its bytes.
func (b *swapBuilder) holdItem(object string, item int) {
	if b.removeItem(object, item) {
		b.staged[object].Held.Add(item)
	}
}

// releaseItem frees the bytes of a held item. It reports whether the item was held.
func (b *swapBuilder) releaseItem(object string, item int) bool {
	entry, _ := b.getEntry(object)
	if !entry.Held.Contains(item) {
		return false
	}
	staged := b.stage(entry)
	staged.Held.Delete(item)
	staged.isTrimmed = true
	return true
}

// updatePack passes a copy of the pack to update, which may change its tier and locations.
func (b *swapBuilder) updatePack(object string, update func(*metastore.Pack)) {
	entry, exists := b.getEntry(object)
	if !exists {
		return
	}
	pack := *entry.Pack
	if update(&pack); pack.Tier != entry.Tier || !slices.Equal(pack.Locations, entry.Locations) {
		staged := b.stage(entry)
		staged.Pack, staged.isUpdated = &pack, true
	}
}

// replaceInputs stages the result of a job.
//
// A stream is replaced only if all of its inputs are still live. Otherwise its outputs are added as already removed
// and its remaining inputs stay, so a tenant whose data expires during the job does not void the others' merges.
func (b *swapBuilder) replaceInputs(job *compactorclient.Job, result *compactorclient.Result) error {
	isSkipped := map[itemKey]bool{}
	for _, skipped := range result.Skipped {
		isSkipped[itemKey{skipped.Object, skipped.Item}] = true
	}
	isOutdated := b.findOutdatedStreams(job)
	missingRowCounts, isOutputHeld := map[metastore.Stream]int64{}, map[metastore.Stream]bool{}
	for _, merge := range job.Merges {
		isOutputHeld[merge.Stream] = merge.IsOutputHeld // The merges of a job all have the same value.
		consumeInput := b.removeItem
		if merge.IsRestore {
			consumeInput, b.returnsHeldRows = b.releaseItem, !merge.IsOutputHeld
		}
		for _, input := range merge.Inputs {
			key := itemKey{job.Packs[input.Pack].Name, input.Item}
			if isOutdated[merge.Stream] || isSkipped[key] {
				continue
			}
			if !consumeInput(key.object, key.item) {
				return fmt.Errorf("segment %d of object %s was removed concurrently or is an input twice", key.item, key.object)
			}
			missingRowCounts[merge.Stream] += input.RowCount
		}
	}
	for _, pack := range result.Packs {
		added := &stagedEntry{Entry: metastore.Entry{Pack: pack}, isAdded: true}
		for item := range pack.Segments {
			if segment := &pack.Segments[item]; isOutdated[segment.Stream()] {
				added.Removed.Add(item)
				added.isTrimmed = true
			} else {
				missingRowCounts[segment.Stream()] -= segment.RowCount
				if isOutputHeld[segment.Stream()] {
					added.Removed.Add(item)
					added.Held.Add(item)
					added.isTrimmed = true
				}
			}
		}
		if added.Removed.Count() < pack.ItemCount() || added.Held != nil {
			b.staged[pack.Object] = added
		}
	}
	for stream, count := range missingRowCounts {
		if count != 0 {
			return fmt.Errorf("row count of the inputs minus that of the outputs of stream %s is %d: expected 0", stream, count)
		}
	}
	return nil
}

// findOutdatedStreams returns the streams of job with an input that is no longer live, or for a restore no longer held.
func (b *swapBuilder) findOutdatedStreams(job *compactorclient.Job) map[metastore.Stream]bool {
	entries := make([]metastore.Entry, len(job.Packs))
	for index, pack := range job.Packs {
		entries[index], _ = b.getEntry(pack.Name)
	}
	isOutdated := map[metastore.Stream]bool{}
	for _, merge := range job.Merges {
		for _, input := range merge.Inputs {
			entry := entries[input.Pack]
			isLive := entry.Pack != nil && !entry.Removed.Contains(input.Item)
			if merge.IsRestore && !entry.Held.Contains(input.Item) || !merge.IsRestore && !isLive {
				isOutdated[merge.Stream] = true
			}
		}
	}
	return isOutdated
}

func (b *swapBuilder) buildSwap(baseRevision int64) *metastore.Swap {
	swap := &metastore.Swap{BaseRevision: baseRevision, ReturnsHeldRows: b.returnsHeldRows, Trim: map[string]metastore.ItemSet{}, Held: map[string]metastore.ItemSet{}}
	for _, object := range slices.Sorted(maps.Keys(b.staged)) {
		staged := b.staged[object]
		switch {
		case staged.Removed.Count() == staged.ItemCount() && staged.Held.Count() == 0:
			swap.Delete = append(swap.Delete, staged.ConvertToReplaced())
			continue
		case staged.isAdded:
			swap.Add = append(swap.Add, staged.Pack)
		case staged.isUpdated:
			swap.Update = append(swap.Update, staged.Pack)
		}
		if staged.isTrimmed {
			swap.Trim[object], swap.Held[object] = staged.Removed, staged.Held
		}
	}
	return swap
}

// refreshJob returns job with the current locations of its packs, and without the streams that are outdated.
func (b *swapBuilder) refreshJob(job *compactorclient.Job) *compactorclient.Job {
	isOutdated := b.findOutdatedStreams(job)
	fresh := &compactorclient.Job{
		IsReclaim: job.IsReclaim,
		Packs:     slices.Clone(job.Packs),
		Merges:    slices.DeleteFunc(slices.Clone(job.Merges), func(merge compactorclient.Merge) bool { return isOutdated[merge.Stream] }),
	}
	for index, pack := range fresh.Packs {
		if entry, exists := b.getEntry(pack.Name); exists {
			fresh.Packs[index].Locations = entry.Locations
		}
	}
	return fresh
}
