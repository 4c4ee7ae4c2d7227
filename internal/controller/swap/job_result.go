package swap

import (
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// ReplaceInputs stages the result of a job.
//
// A stream is replaced only if all of its inputs are still live. Otherwise its outputs are added as already removed
// and its remaining inputs stay, so a tenant whose data expires during the job does not void the others' merges.
// The same holds for a stream with a deletion that its merges have not applied.
func (b *Builder) ReplaceInputs(job *compactorclient.Job, result *compactorclient.Result) error {
	isSkipped := map[ItemKey]bool{}
	for _, skipped := range result.Skipped {
		isSkipped[ItemKey{skipped.Object, skipped.Item}] = true
	}
	entries := b.getInputEntries(job)
	isOutdated := findOutdatedStreams(job, entries)
	for index := range job.Merges {
		if merge := &job.Merges[index]; b.hasMissedDeletion(merge, entries) {
			isOutdated[merge.Stream] = true
		}
	}
	missingRowCounts, isOutputSoftDeleted := map[packmeta.Stream]int64{}, map[packmeta.Stream]bool{}
	for index, merge := range job.Merges {
		if erasedCount := result.ErasedRowCounts[index]; erasedCount > 0 && !isOutdated[merge.Stream] {
			missingRowCounts[merge.Stream], b.erasesRows = missingRowCounts[merge.Stream]-erasedCount, true
		}
		isOutputSoftDeleted[merge.Stream] = merge.IsOutputSoftDeleted // The merges of a job all have the same value.
		consumeInput := b.RemoveItem
		if merge.IsRestore {
			consumeInput, b.restoresRows = b.PurgeItem, !merge.IsOutputSoftDeleted
		}
		for _, input := range merge.Inputs {
			key := ItemKey{job.Packs[input.Pack].Name, input.Item}
			if isOutdated[merge.Stream] || isSkipped[key] {
				continue
			}
			if !consumeInput(key.Object, key.Item) {
				return fmt.Errorf("segment %d of object %s was removed concurrently or is an input twice", key.Item, key.Object)
			}
			missingRowCounts[merge.Stream] += input.RowCount
		}
	}
	for _, pack := range result.Packs {
		added := &stagedEntry{Entry: packmeta.Entry{Pack: pack}, isAdded: true}
		for item := range pack.Segments {
			if segment := &pack.Segments[item]; isOutdated[segment.Stream()] {
				added.Removed.Add(item)
				added.isTrimmed = true
			} else {
				missingRowCounts[segment.Stream()] -= segment.RowCount
				if isOutputSoftDeleted[segment.Stream()] {
					added.Removed.Add(item)
					added.SoftDeleted.Add(item)
					added.isTrimmed = true
				}
			}
		}
		if added.Removed.Count() < pack.ItemCount() || added.SoftDeleted != nil {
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

// listDeletions returns the deletions of stream.
func (b *Builder) listDeletions(stream packmeta.Stream) catalogclient.Deletions {
	return catalogclient.NewDeletions(slices.DeleteFunc(slices.Clone(b.entries.ListDeletions(stream.Tenant)), func(deletion packmeta.Entry) bool {
		return deletion.GetDeletedStream() != stream
	}))
}

// hasMissedDeletion reports whether a deletion that merge has not applied covers one of its inputs.
func (b *Builder) hasMissedDeletion(merge *compactorclient.Merge, entries []packmeta.Entry) bool {
	deletions := b.listDeletions(merge.Stream)
	return len(deletions) > 0 && slices.ContainsFunc(merge.Inputs, func(input compactorclient.Input) bool {
		return !merge.Deletions.ContainsAll(deletions.SelectCovering(entries[input.Pack].Revision, input.MinTime, input.MaxTime))
	})
}

// getInputEntries returns the entry of each pack of job, or the zero one.
func (b *Builder) getInputEntries(job *compactorclient.Job) []packmeta.Entry {
	entries := make([]packmeta.Entry, len(job.Packs))
	for index, pack := range job.Packs {
		entries[index], _ = b.GetEntry(pack.Name)
	}
	return entries
}

// findOutdatedStreams returns the streams of job with an input that is no longer live, or for a restore no longer soft-deleted.
func findOutdatedStreams(job *compactorclient.Job, entries []packmeta.Entry) map[packmeta.Stream]bool {
	isOutdated := map[packmeta.Stream]bool{}
	for _, merge := range job.Merges {
		for _, input := range merge.Inputs {
			entry := entries[input.Pack]
			isLive := entry.Pack != nil && !entry.Removed.Contains(input.Item)
			if merge.IsRestore && !entry.SoftDeleted.Contains(input.Item) || !merge.IsRestore && !isLive {
				isOutdated[merge.Stream] = true
			}
		}
	}
	return isOutdated
}

// RefreshJob returns job with the current locations of its packs and the current deletions, and without the streams that are outdated.
func RefreshJob(entries Entries, job *compactorclient.Job) *compactorclient.Job {
	b := &Builder{entries: entries}
	inputEntries := b.getInputEntries(job)
	isOutdated := findOutdatedStreams(job, inputEntries)
	fresh := &compactorclient.Job{
		IsReclaim: job.IsReclaim,
		Packs:     slices.Clone(job.Packs),
		Merges:    slices.DeleteFunc(slices.Clone(job.Merges), func(merge compactorclient.Merge) bool { return isOutdated[merge.Stream] }),
	}
	revisions := make([]int64, len(fresh.Packs))
	for index, entry := range inputEntries {
		if entry.Pack != nil {
			fresh.Packs[index].Locations, revisions[index] = entry.Locations, entry.Revision
		}
	}
	for index := range fresh.Merges {
		if merge := &fresh.Merges[index]; len(entries.ListDeletions(merge.Stream.Tenant)) > 0 {
			merge.Deletions, fresh.PackRevisions = b.listDeletions(merge.Stream), revisions
		}
	}
	return fresh
}
