package sealing

import (
	"cmp"
	"iter"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// Limits bounds one manifest.
type Limits struct {
	// PackCount bounds the operations of a swap that seals or unseals all of its packs.
	PackCount int
	// FileCount bounds the size of its object, at about 125 bytes a file.
	FileCount int
	// StreamCount bounds the size of its entry, at about 60 bytes a stream. New entries fill only half of it, so that the manifests
	// of several days can merge although their packs cover different ranges of tenants.
	StreamCount int
}

// DefaultLimits returns the limits that journal/sealed-history.md evaluates.
func DefaultLimits() Limits { return Limits{PackCount: 1024, FileCount: 128 << 10, StreamCount: 8192} }

// Batch is the inputs of one new manifest.
type Batch struct {
	Entries, Manifests []packmeta.Entry

	packCount, fileCount int
	streams              map[packmeta.Stream]struct{}
}

// addInput counts input, unless the result would exceed limits.
func (b *Batch) addInput(input packmeta.Entry, limits Limits) (isAdded bool) {
	packCount, fileCount, streamCount := b.packCount+1, b.fileCount, len(b.streams)+countStreams(input)-b.countCommonStreams(input)
	if input.Manifest != nil {
		packCount = b.packCount + input.Manifest.PackCount
	}
	for item := range input.Segments {
		fileCount += input.CountFiles(item)
	}
	if packCount > limits.PackCount || fileCount > limits.FileCount || streamCount > limits.StreamCount {
		return false
	}
	b.packCount, b.fileCount = packCount, fileCount
	for stream := range listStreams(input) {
		b.streams[stream] = struct{}{}
	}
	return true
}

func (b *Batch) countCommonStreams(input packmeta.Entry) (count int) {
	for stream := range listStreams(input) {
		if _, isCommon := b.streams[stream]; isCommon {
			count++
		}
	}
	return count
}

// listStreams yields each stream once. REQUIRES: the segments of entry are in stream order.
func listStreams(entry packmeta.Entry) iter.Seq[packmeta.Stream] {
	return func(yield func(packmeta.Stream) bool) {
		for item := range entry.Segments {
			if stream := entry.Segments[item].Stream(); (item == 0 || stream != entry.Segments[item-1].Stream()) && !yield(stream) {
				return
			}
		}
	}
}

func countStreams(entry packmeta.Entry) (count int) {
	for range listStreams(entry) {
		count++
	}
	return count
}

// getOwner returns the only stream of entry, or the zero stream if it has several.
func getOwner(entry packmeta.Entry) packmeta.Stream {
	if first := entry.Segments[0].Stream(); first == entry.Segments[len(entry.Segments)-1].Stream() {
		return first
	}
	return packmeta.Stream{}
}

// PlanBatches groups the final entries up to dueRevision by their stream, and those of several streams by their range of
// streams. A batch that is not full waits until it has an entry up to overdueRevision. It does no I/O.
//
// A batch absorbs the newest manifests of its streams while they have at most twice its packs. So a stream has logarithmically many
// manifests that are not full, its recent files are in small ones, and an entry is rewritten a logarithmic number of times.
func PlanBatches(finals, manifests iter.Seq[packmeta.Entry], dueRevision, overdueRevision int64, limits Limits) (batches []*Batch) {
	groups := map[packmeta.Stream][]packmeta.Entry{}
	for entry := range finals {
		if entry.Revision <= dueRevision && entry.Removed.Count() == 0 && manifest.CanSeal(entry) {
			groups[getOwner(entry)] = append(groups[getOwner(entry)], entry)
		}
	}
	for _, entries := range groups {
		batches = append(batches, cutBatches(entries, overdueRevision, limits)...)
	}
	if len(batches) == 0 {
		return nil
	}
	slices.SortFunc(batches, func(a, b *Batch) int { // The oldest manifest of a stream is committed first.
		return cmp.Or(cmp.Compare(a.Entries[0].Revision, b.Entries[0].Revision), cmp.Compare(a.Entries[0].Object, b.Entries[0].Object))
	})
	candidates := map[packmeta.Stream][]packmeta.Entry{}
	for candidate := range manifests {
		if candidate.Removed.Count() == 0 {
			candidates[getOwner(candidate)] = append(candidates[getOwner(candidate)], candidate)
		}
	}
	for _, batch := range batches {
		if owner := getOwner(batch.Entries[0]); batch.packCount < limits.PackCount {
			candidates[owner] = batch.absorbManifests(candidates[owner], limits)
		} else {
			delete(candidates, owner) // They are older than this batch, and so not adjacent to the next.
		}
	}
	return batches
}

// cutBatches divides the entries of one owner.
func cutBatches(entries []packmeta.Entry, overdueRevision int64, limits Limits) (batches []*Batch) {
	slices.SortFunc(entries, func(a, b packmeta.Entry) int {
		return cmp.Or(a.Segments[0].Stream().Compare(b.Segments[0].Stream()), cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Object, b.Object))
	})
	newEntryLimits := limits
	newEntryLimits.StreamCount /= 2
	batch := &Batch{streams: map[packmeta.Stream]struct{}{}}
	for _, entry := range entries {
		if len(batch.Entries) > 0 && batch.addInput(entry, newEntryLimits) {
			batch.Entries = append(batch.Entries, entry)
		} else if next := (&Batch{Entries: []packmeta.Entry{entry}, streams: map[packmeta.Stream]struct{}{}}); next.addInput(entry, limits) {
			if len(batch.Entries) > 0 {
				batches = append(batches, batch)
			}
			batch = next
		}
	}
	if slices.ContainsFunc(batch.Entries, func(entry packmeta.Entry) bool { return entry.Revision <= overdueRevision }) {
		batches = append(batches, batch)
	}
	return batches
}

// absorbManifests returns the candidates that it has not added.
func (b *Batch) absorbManifests(candidates []packmeta.Entry, limits Limits) []packmeta.Entry {
	slices.SortFunc(candidates, func(a, b packmeta.Entry) int {
		return cmp.Or(cmp.Compare(b.Segments[0].NewestRevision, a.Segments[0].NewestRevision), cmp.Compare(a.Object, b.Object))
	})
	isOpen := true
	return slices.DeleteFunc(candidates, func(candidate packmeta.Entry) bool {
		if !isOpen || 2*b.countCommonStreams(candidate) < min(len(b.streams), len(candidate.Segments)) {
			return false
		}
		if isOpen = candidate.Manifest.PackCount <= 2*b.packCount && b.addInput(candidate, limits); isOpen {
			b.Manifests = append(b.Manifests, candidate)
		}
		return isOpen
	})
}
