package catalog

import (
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// sectionRef is a live section of a manifest. The time range is repeated here so that pruning follows no pointer.
type sectionRef struct {
	timeRange
	manifest *packmeta.Pack
	item     int
}

// sectionList is the sealed history of one stream. Like a fileList, it is never modified below its length.
type sectionList struct {
	sections  []sectionRef
	fileCount int
}

// selectSections returns a new slice of the sections that overlap [start, end).
func selectSections(sections []sectionRef, start, end int64) (selected []sectionRef) {
	for _, section := range sections {
		if section.overlaps(start, end) {
			selected = append(selected, section)
		}
	}
	return selected
}

// addSectionsLocked does nothing unless entry is a manifest.
func (x *Index) addSectionsLocked(entry packmeta.Entry) {
	if entry.Tier != packmeta.TierManifest {
		return
	}
	for item, segment := range entry.LiveSegments {
		list := x.sealed[segment.Stream()]
		x.sealed[segment.Stream()] = sectionList{
			sections:  append(list.sections, sectionRef{timeRange{segment.MinTime, segment.MaxTime}, entry.Pack, item}),
			fileCount: list.fileCount + entry.CountFiles(item),
		}
	}
}

// removeSectionsLocked is the inverse of addSectionsLocked.
func (x *Index) removeSectionsLocked(entry packmeta.Entry) {
	if entry.Tier != packmeta.TierManifest {
		return
	}
	for item, segment := range entry.LiveSegments {
		list := x.sealed[segment.Stream()]
		list.sections = slices.DeleteFunc(slices.Clone(list.sections), func(section sectionRef) bool { return section.manifest == entry.Pack })
		if list.fileCount -= entry.CountFiles(item); len(list.sections) > 0 {
			x.sealed[segment.Stream()] = list
		} else {
			delete(x.sealed, segment.Stream())
		}
	}
}

// CloneEntries returns the entries at the current snapshot.
func (x *Index) CloneEntries() *packmeta.EntrySet {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	set := &packmeta.EntrySet{Snapshot: x.version.Snapshot}
	for tier, entries := range x.entries {
		set.ByTier[tier] = maps.Clone(entries)
	}
	return set
}
