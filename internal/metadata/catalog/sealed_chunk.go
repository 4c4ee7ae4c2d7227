package catalog

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
)

// sealedChunkCapacity is the number of files that a listing decodes at each end of its time range.
const sealedChunkCapacity = 256

// sealedChunk is a run of sealed files, held only as the frame that a listing sends: about 80 bytes a file.
type sealedChunk struct {
	timeRange
	frame      []byte
	fileCount  int
	hasRowless bool
}

// encodeSealedChunks returns the chunks of a section's packs.
func encodeSealedChunks(packs []*packmeta.Pack) (chunks []sealedChunk) {
	var refs []fileRef
	var locationLists [][]string // A frame has each list once, if its files share it.
	for _, pack := range packs {
		if index := slices.IndexFunc(locationLists, func(list []string) bool { return slices.Equal(list, pack.Locations) }); index >= 0 {
			pack.Locations = locationLists[index]
		} else {
			locationLists = append(locationLists, pack.Locations)
		}
		for index := range pack.Segments {
			refs = append(refs, newFileRef(packmeta.Entry{Pack: pack, Revision: pack.OriginalRevision}, &pack.Segments[index]))
		}
	}
	encoder := catalogclient.NewListEncoder(nil)
	defer encoder.Release()
	for run := range slices.Chunk(refs, sealedChunkCapacity) {
		chunk := sealedChunk{timeRange: run[0].timeRange, frame: slices.Clone(encodeRefs(encoder, run)), fileCount: len(run)}
		for _, ref := range run {
			chunk.timeRange, chunk.hasRowless = timeRange{min(chunk.minTime, ref.minTime), max(chunk.maxTime, ref.maxTime)}, chunk.hasRowless || ref.isRowless()
		}
		chunks = append(chunks, chunk)
	}
	return chunks
}

// appendFiles appends the files that overlap [start, end).
func (c sealedChunk) appendFiles(files []catalogclient.File, start, end int64, includesRowless bool) []catalogclient.File {
	if !c.overlaps(start, end) {
		return files
	}
	first := len(files)
	files, err := catalogclient.AppendFrameFiles(files, c.frame)
	if err != nil {
		panic("decode a frame that this process has encoded: " + err.Error())
	}
	selected := slices.DeleteFunc(files[first:], func(file catalogclient.File) bool {
		return !timeRange{file.MinTime, file.MaxTime}.overlaps(start, end) || file.RowCount == 0 && !includesRowless
	})
	return files[:first+len(selected)]
}

// trimSealedChunks returns chunks with exactly the files that have rows and overlap [start, end). It reuses the slice.
func trimSealedChunks(ctx context.Context, encoder *catalogclient.ListEncoder, chunks []sealedChunk, start, end int64, job *fairqueue.Job) ([]sealedChunk, error) {
	trimmed := chunks[:0]
	for _, chunk := range chunks {
		if !chunk.overlaps(start, end) {
			continue
		}
		if chunk.minTime < start || chunk.maxTime >= end || chunk.hasRowless {
			slot, err := job.Acquire(ctx)
			if err != nil {
				return nil, err
			}
			files := chunk.appendFiles(encoder.ReserveFiles(chunk.fileCount)[:0], start, end, false)
			copy(encoder.ReserveFiles(len(files)), files)
			chunk.frame, chunk.fileCount = slices.Clone(encoder.EncodeFiles()), len(files)
			slot.Release()
		}
		if chunk.fileCount > 0 {
			trimmed = append(trimmed, chunk)
		}
	}
	return trimmed, nil
}
