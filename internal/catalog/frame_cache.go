package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/retry"
)

const (
	// The frames of a stream with minPreparedChunkCount sealed chunks are encoded before a listing needs them. Encoding
	// fewer takes a listing about 3 ms.
	minPreparedChunkCount = 16
	prepareInterval       = 10 * time.Second
)

// cacheFrame returns the frame of a sealed chunk, and keeps it in the chunk.
func (e *listEncoder) cacheFrame(chunk fileChunk) []byte {
	frame := slices.Clone(e.encodeFiles(chunk.files))
	chunk.frame.Store(&frame)
	return frame
}

// keepFramesPrepared calls prepareFrames until ctx ends.
func (x *Index) keepFramesPrepared(ctx context.Context) {
	for delay := time.Duration(0); retry.Sleep(ctx, delay); delay = prepareInterval {
		x.prepareFrames()
	}
}

// prepareFrames encodes the sealed chunks of the large streams that have no frame yet.
func (x *Index) prepareFrames() {
	var lists []fileList
	x.mutex.RLock()
	for _, files := range x.streams {
		if len(files.sealed) >= minPreparedChunkCount {
			lists = append(lists, files)
		}
	}
	x.mutex.RUnlock()
	slices.SortFunc(lists, func(a, b fileList) int { return b.count - a.count })
	encoder := newListEncoder(nil)
	defer encoder.release()
	for _, files := range lists {
		for _, chunk := range files.sealed {
			if chunk.frame.Load() == nil {
				encoder.cacheFrame(chunk)
			}
		}
	}
}
