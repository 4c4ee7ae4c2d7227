package catalog

import "github.com/zorvane/zorvane/internal/metadata/packmeta"

func (x *Index) addSoftDeletedLocked(entry packmeta.Entry) {
	for item := 0; entry.SoftDeleted != nil && item < len(entry.Segments); item++ {
		if stream := entry.Segments[item].Stream(); entry.SoftDeleted.Contains(item) {
			if x.softDeleted[stream] == nil {
				x.softDeleted[stream] = map[string]packmeta.Entry{}
			}
			x.softDeleted[stream][entry.Object] = entry
		}
	}
}

// removeSoftDeletedLocked is the inverse of addSoftDeletedLocked.
func (x *Index) removeSoftDeletedLocked(entry packmeta.Entry) {
	for item := 0; entry.SoftDeleted != nil && item < len(entry.Segments); item++ {
		stream := entry.Segments[item].Stream()
		if delete(x.softDeleted[stream], entry.Object); len(x.softDeleted[stream]) == 0 {
			delete(x.softDeleted, stream)
		}
	}
}

// selectSoftDeletedLocked returns the soft-deleted files and sections of stream that overlap [start, end).
func (x *Index) selectSoftDeletedLocked(stream packmeta.Stream, start, end int64) (refs []fileRef, sections []sectionRef) {
	for _, entry := range x.softDeleted[stream] {
		for item := range entry.Segments {
			switch ref := newFileRef(entry, &entry.Segments[item]); {
			case !entry.SoftDeleted.Contains(item) || !ref.overlaps(start, end) || ref.segment.Stream() != stream:
			case entry.Tier == packmeta.TierManifest:
				sections = append(sections, sectionRef{ref.timeRange, entry.Pack, item})
			default:
				refs = append(refs, ref)
			}
		}
	}
	return refs, sections
}
