package worker

import (
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
)

var _ scan.FilterCache = (*source)(nil)

// filterKey names the token filter of a chunk or, with isMiss, the record that a search of it found no row.
type filterKey struct {
	file   catalogclient.FileID
	offset int64
	isMiss bool
}

// GetFilter implements scan.FilterCache.
func (s *source) GetFilter(chunk segment.Range) bloom.Filter {
	if s.bypassesCaches {
		return nil
	}
	filter, _ := s.query.worker.filters.Get(s.query.tenant.Ref(), filterKey{file: s.file.ID(), offset: chunk.Offset})
	return filter
}

// RecordMiss implements scan.FilterCache. It does nothing if the cache would not accept the chunk's filter.
func (s *source) RecordMiss(chunk segment.Range) {
	if owner := &s.query.tenant; !s.bypassesCaches && s.query.worker.filters.Accepts(min(chunk.Size, scan.MaxChunkFilterSize)) {
		s.query.worker.filters.Put(owner.Ref(), owner.Limits.Weight, filterKey{file: s.file.ID(), offset: chunk.Offset, isMiss: true}, nil, 0)
	}
}

// HasMissed implements scan.FilterCache.
func (s *source) HasMissed(chunk segment.Range) bool {
	_, hasMissed := s.query.worker.filters.Get(s.query.tenant.Ref(), filterKey{file: s.file.ID(), offset: chunk.Offset, isMiss: true})
	return hasMissed && !s.bypassesCaches
}

// PutFilter implements scan.FilterCache.
func (s *source) PutFilter(chunk segment.Range, filter bloom.Filter) {
	owner := &s.query.tenant
	s.query.worker.filters.Put(owner.Ref(), owner.Limits.Weight, filterKey{file: s.file.ID(), offset: chunk.Offset}, filter, int64(len(filter)))
}
