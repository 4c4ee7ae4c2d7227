package worker

import (
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// The queries of an incident search the same minutes for one literal after another, and decompression is two thirds of each.
// A block is cached at its second use, since new memory costs about as much as decompressing it (journal/incident-queries.md).
const (
	// textExpansion is the typical ratio of a file's decompressed text to the file's size.
	textExpansion = 4
	// largeQueryCacheDivisor is the fraction of the cache that a query may fill if the text of its files would not fit.
	largeQueryCacheDivisor = 64
)

var _ segment.BlockCache = (*source)(nil)

// blockKey names a decompressed block.
type blockKey struct {
	file   catalogclient.FileID
	offset int64
	// isMarker selects the entry, without a value, which records that the block was used.
	isMarker bool
}

// GetBufferCacheSize returns the bytes in the caches of byte ranges and of decompressed blocks.
func (w *Worker) GetBufferCacheSize() int64 { return w.ranges.Size() + w.blocks.Size() }

// GetBlock implements segment.BlockCache. Dashboards bypass the cache: they keep slices, so they read a block once.
func (s *source) GetBlock(offset int64, size int) (data []byte, isAdmitted bool) {
	query, blocks, owner := s.query, s.query.worker.blocks, &s.query.tenant
	if s.bypassesCaches || query.isSliced.Load() || query.isRefresh.Load() || !blocks.Accepts(int64(size)) {
		return nil, false
	}
	key := blockKey{file: s.file.ID(), offset: offset}
	if data, isCached := blocks.Get(owner.Ref(), key); isCached {
		return data, false
	}
	limit := query.worker.config.BlockCacheBytes
	if s.bytesPerWorker > limit/textExpansion {
		limit /= largeQueryCacheDivisor
	}
	if !admitToCache(&query.cachedBlockBytes, int64(size), limit) {
		return nil, false
	}
	key.isMarker = true
	if _, isAdmitted = blocks.Get(owner.Ref(), key); !isAdmitted {
		blocks.Put(owner.Ref(), owner.Limits.Weight, key, nil, 0)
	}
	return nil, isAdmitted
}

// PutBlock implements segment.BlockCache.
func (s *source) PutBlock(offset int64, data []byte) {
	owner := &s.query.tenant
	s.query.worker.blocks.Put(owner.Ref(), owner.Limits.Weight, blockKey{file: s.file.ID(), offset: offset}, data, int64(cap(data)))
}
