package backup

import (
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// maxRecoveredEntryCount fits a transaction in which every entry has soft-deleted items. It is nearly twice the packs of a manifest.
const maxRecoveredEntryCount = metaapi.MaxTransactionOperations/2 - 8

// recoverManifests finds the entries of manifests, which the store restored at revision names, but which have been replaced and
// collected since. Their packs usually still exist, and later manifests name them.
//
// An entry that was committed by revision and sealed in a later manifest was not deleted in between, so the restored store had it.
// If neither that store nor a remaining manifest has it, one of the collected manifests did.
// A manifest with an earlier lease may instead be an orphan from before revision, so its entries must fit into the sections.
func recoverManifests(manifests []packmeta.Entry, s *salvage, revision int64) (recovered []unsealedManifest) {
	if len(manifests) == 0 {
		return nil
	}
	candidates, isCertain := s.listSealedEntries(manifests, revision)
	indexesByStream := map[packmeta.Stream][]int{}
	for index, collected := range manifests {
		recovered = append(recovered, unsealedManifest{manifest: collected})
		for item := range collected.Segments {
			stream := collected.Segments[item].Stream()
			indexesByStream[stream] = append(indexesByStream[stream], index)
		}
	}
	for _, entry := range candidates {
		for _, index := range indexesByStream[entry.Segments[0].Stream()] {
			if matched, isMatch := matchSections(entry, manifests[index]); isMatch && len(recovered[index].entries) < maxRecoveredEntryCount {
				recovered[index].entries = append(recovered[index].entries, matched)
				break
			}
		}
	}
	for index := range recovered {
		if r := &recovered[index]; exceedsSections(r.entries, r.manifest) {
			r.entries = slices.DeleteFunc(r.entries, func(entry packmeta.Entry) bool { return !isCertain[entry.Object] })
		}
	}
	return recovered
}

// matchSections reports whether the sections of collected cover the files of entry, and gives each the state of its section.
func matchSections(entry, collected packmeta.Entry) (matched packmeta.Entry, isMatch bool) {
	for item := range entry.Segments {
		file := &entry.Segments[item]
		index, exists := slices.BinarySearchFunc(collected.Segments, file.Stream(), func(section packmeta.Segment, stream packmeta.Stream) int {
			return section.Stream().Compare(stream)
		})
		if !exists || file.OldestRevision < collected.Segments[index].OldestRevision || file.NewestRevision > collected.Segments[index].NewestRevision {
			return entry, false
		}
		if collected.SoftDeleted.Contains(index) {
			entry.Removed.Add(item)
			entry.SoftDeleted.Add(item)
		}
	}
	return entry, true
}

// exceedsSections reports whether entries have more files or rows in some stream than collected had.
func exceedsSections(entries []packmeta.Entry, collected packmeta.Entry) bool {
	fileCounts, rowCounts := map[packmeta.Stream]int{}, map[packmeta.Stream]int64{}
	for _, entry := range entries {
		for _, file := range entry.Segments {
			fileCounts[file.Stream()]++
			rowCounts[file.Stream()] += file.RowCount
		}
	}
	for item, section := range collected.Segments {
		if fileCounts[section.Stream()] > collected.CountFiles(item) || rowCounts[section.Stream()] > section.RowCount {
			return true
		}
	}
	return false
}

// listSealedEntries returns the entries up to revision that only unreferenced manifests have, and whose objects exist. isCertain has those
// of a manifest whose upload lease was granted after revision.
func (s *salvage) listSealedEntries(collected []packmeta.Entry, revision int64) (entries map[string]packmeta.Entry, isCertain map[string]bool) {
	unread := slices.DeleteFunc(slices.Clone(s.unreadManifests), func(manifest packmeta.Entry) bool {
		return slices.ContainsFunc(collected, func(other packmeta.Entry) bool { return other.Object == manifest.Object })
	})
	entries, isCertain = map[string]packmeta.Entry{}, map[string]bool{}
	for name, sealed := range s.sealedEntries {
		lease, _ := packmeta.ParseObjectLease(name) // A lease's ID is the revision that granted it.
		for _, entry := range sealed {
			mayBeNamed := slices.ContainsFunc(unread, func(manifest packmeta.Entry) bool {
				_, isMatch := matchSections(entry, manifest)
				return isMatch
			})
			if s.copySizes[entry.Object] != nil && entry.Revision <= revision && !mayBeNamed {
				entries[entry.Object], isCertain[entry.Object] = entry, isCertain[entry.Object] || lease > revision
			}
		}
	}
	return entries, isCertain
}
