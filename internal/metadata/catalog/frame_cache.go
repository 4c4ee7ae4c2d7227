package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// The frames of a stream with minPreparedChunkCount closed chunks are encoded before a listing needs them. Encoding
	// fewer takes a listing about 3 ms.
	minPreparedChunkCount = 16
	prepareInterval       = 10 * time.Second
)

// cacheFrame returns the frame of a closed chunk, and keeps it in the chunk.
func cacheFrame(e *catalogclient.ListEncoder, chunk fileChunk) []byte {
	frame := slices.Clone(encodeRefs(e, chunk.files))
	chunk.frame.Store(&frame)
	return frame
}

// keepFramesPrepared calls prepareFrames until ctx ends.
func (x *Index) keepFramesPrepared(ctx context.Context) {
	for delay := time.Duration(0); retry.Sleep(ctx, delay); delay = prepareInterval {
		x.prepareFrames()
	}
}

// prepareFrames encodes the closed chunks of the large streams that have no frame yet.
func (x *Index) prepareFrames() {
	var lists []fileList
	x.mutex.RLock()
	for _, files := range x.streams {
		if len(files.closed) >= minPreparedChunkCount {
			lists = append(lists, files)
		}
	}
	x.mutex.RUnlock()
	slices.SortFunc(lists, func(a, b fileList) int { return b.count - a.count })
	encoder := catalogclient.NewListEncoder(nil)
	defer encoder.Release()
	for _, files := range lists {
		for _, chunk := range files.closed {
			if chunk.frame.Load() == nil {
				cacheFrame(encoder, chunk)
			}
		}
	}
}

// encodeRefs returns the frame of refs, which is valid until e encodes another. Each file is three cache misses. This loop and
// the first of EncodeFiles are short enough for the processor to overlap them, which the encoding loop is not.
func encodeRefs(e *catalogclient.ListEncoder, refs []fileRef) []byte {
	files := e.ReserveFiles(len(refs))
	for index := range refs {
		files[index] = refs[index].toFile()
	}
	return e.EncodeFiles()
}
