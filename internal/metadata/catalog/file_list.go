package catalog

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// chunkCapacity is the number of files that are pruned by one comparison, and copied when one of them is removed.
const chunkCapacity = 512

// fileRef is a live segment. The time range is repeated here so that pruning follows no pointer.
type fileRef struct {
	timeRange
	revision int64
	pack     *packmeta.Pack
	segment  *packmeta.Segment
}

func newFileRef(entry packmeta.Entry, segment *packmeta.Segment) fileRef {
	return fileRef{timeRange{segment.MinTime, segment.MaxTime}, entry.Revision, entry.Pack, segment}
}

func (r *fileRef) isRowless() bool { return r.segment.RowCount == 0 }

func (r *fileRef) toFile() catalogclient.File {
	s := r.segment
	return catalogclient.File{
		Object: r.pack.Object, Locations: r.pack.Locations, Offset: s.Offset, Size: s.Size, FooterSize: s.FooterSize,
		RowCount: s.RowCount, MinTime: s.MinTime, MaxTime: s.MaxTime, Checksum: s.Checksum,
		Revision: r.revision, OldestRevision: s.OldestRevision, NewestRevision: s.NewestRevision,
	}
}

// timeRange has inclusive bounds.
type timeRange struct{ minTime, maxTime int64 }

// overlaps reports whether r intersects [start, end). An end of MaxTime is no bound.
func (r timeRange) overlaps(start, end int64) bool {
	return r.maxTime >= start && (r.minTime < end || end == catalogclient.MaxTime)
}

// fileChunk is a run of files and the union of their time ranges.
type fileChunk struct {
	timeRange
	files []fileRef
	// mayHaveRowless is false if every file has rows. A segment without rows holds only request IDs, and no listing has it.
	mayHaveRowless bool
	// frame caches the encoding of all files of a closed chunk. It is nil in any other, and appendFile drops it.
	frame *atomic.Pointer[[]byte]
}

func (c fileChunk) close() fileChunk {
	if c.frame == nil {
		c.frame = new(atomic.Pointer[[]byte])
	}
	return c
}

func (c fileChunk) appendFile(ref fileRef) fileChunk {
	times := ref.timeRange
	if len(c.files) > 0 {
		times = timeRange{min(c.minTime, ref.minTime), max(c.maxTime, ref.maxTime)}
	}
	return fileChunk{timeRange: times, files: append(c.files, ref), mayHaveRowless: c.mayHaveRowless || ref.isRowless()}
}

// fileList is a persistent list of one stream's files in revision order: a copy of the value is unaffected by later
// changes, provided that each value is changed only once.
type fileList struct {
	// closed has no empty chunk.
	closed []fileChunk
	tail   fileChunk
	count  int
}

// appendFile adds a file whose revision is at least that of every file in the list.
func (l fileList) appendFile(ref fileRef) fileList {
	if len(l.tail.files) >= chunkCapacity {
		l.closed, l.tail = append(l.closed, l.tail.close()), fileChunk{}
	}
	l.tail = l.tail.appendFile(ref)
	l.count++
	return l
}

// newFileList requires refs in revision order.
func newFileList(refs []fileRef) (files fileList) {
	for _, ref := range refs {
		files = files.appendFile(ref)
	}
	return files
}

// insertFiles adds files of any revision. It copies the whole list.
func (l fileList) insertFiles(refs []fileRef) fileList {
	slices.SortFunc(refs, func(a, b fileRef) int { return cmp.Compare(a.revision, b.revision) })
	var merged fileList
	for chunk := range l.selectChunks(catalogclient.MinTime, catalogclient.MaxTime, true) {
		for _, ref := range chunk.files {
			for ; len(refs) > 0 && refs[0].revision < ref.revision; refs = refs[1:] {
				merged = merged.appendFile(refs[0])
			}
			merged = merged.appendFile(ref)
		}
	}
	for _, ref := range refs {
		merged = merged.appendFile(ref)
	}
	return merged
}

// fileEdit removes a file, or, if pack is set, points it to that pack.
type fileEdit struct {
	revision      int64
	segment       *packmeta.Segment
	oldPack, pack *packmeta.Pack
	// isErasure marks the input of a merge that drops hidden rows, which changes no answer.
	isErasure bool
}

// applyEdits applies edits in order. It copies only the chunks that they touch.
func (l fileList) applyEdits(edits []fileEdit) fileList {
	slices.SortStableFunc(edits, func(a, b fileEdit) int { return cmp.Compare(a.revision, b.revision) })
	result := fileList{closed: make([]fileChunk, 0, len(l.closed))}
	for _, chunk := range l.closed {
		chunk = chunk.applyEdits(edits)
		result.count += len(chunk.files)
		// Compaction leaves a few survivors per chunk. Joining small neighbors keeps the chunk count proportional to the file count.
		if last := len(result.closed) - 1; last >= 0 && len(result.closed[last].files)+len(chunk.files) <= chunkCapacity/2 {
			joined := result.closed[last]
			joined.files = slices.Clip(joined.files)
			for _, ref := range chunk.files {
				joined = joined.appendFile(ref)
			}
			result.closed[last] = joined.close()
		} else if len(chunk.files) > 0 {
			result.closed = append(result.closed, chunk.close())
		}
	}
	result.tail = l.tail.applyEdits(edits)
	result.count += len(result.tail.files)
	return result
}

// applyEdits requires edits in revision order.
func (c fileChunk) applyEdits(edits []fileEdit) fileChunk {
	if len(c.files) == 0 {
		return c
	}
	first, _ := slices.BinarySearchFunc(edits, c.files[0].revision, func(edit fileEdit, revision int64) int {
		return cmp.Compare(edit.revision, revision)
	})
	edits = edits[first:]
	if len(edits) == 0 || edits[0].revision > c.files[len(c.files)-1].revision {
		return c
	}
	result := fileChunk{files: make([]fileRef, 0, len(c.files))}
	for _, ref := range c.files {
		for len(edits) > 0 && edits[0].revision < ref.revision {
			edits = edits[1:]
		}
		for _, edit := range edits {
			if edit.revision > ref.revision {
				break
			}
			if edit.segment == ref.segment {
				ref.pack = edit.pack
			}
		}
		if ref.pack != nil {
			result = result.appendFile(ref)
		}
	}
	return result
}

// selectChunks iterates over runs of the files that overlap [start, end). A run is valid until the next, and has a frame
// if it is a whole closed chunk.
func (l fileList) selectChunks(start, end int64, includesRowless bool) iter.Seq[fileChunk] {
	return func(yield func(fileChunk) bool) {
		var selected []fileRef
		for chunkIndex := range len(l.closed) + 1 {
			chunk := l.tail
			if chunkIndex < len(l.closed) {
				chunk = l.closed[chunkIndex]
			}
			if !chunk.overlaps(start, end) {
				continue
			}
			if chunk.minTime < start || chunk.maxTime >= end || chunk.mayHaveRowless {
				selected = selected[:0]
				for _, ref := range chunk.files {
					if ref.overlaps(start, end) && (includesRowless || !ref.isRowless()) {
						selected = append(selected, ref)
					}
				}
				chunk = fileChunk{files: selected}
			}
			if len(chunk.files) > 0 && !yield(chunk) {
				return
			}
		}
	}
}
