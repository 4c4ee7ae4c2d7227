package worker

import (
	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/segment"
	"github.com/zorvane/zorvane/internal/segment/bloom"
)

var _ exec.FilterCache = (*source)(nil)

// filterKey names the token filter of a chunk or, with isMiss, the record that a search of it found no row.
type filterKey struct {
	file   catalog.FileID
	offset int64
	isMiss bool
}

// GetFilter implements exec.FilterCache.
func (s *source) GetFilter(chunk segment.Range) bloom.Filter {
	if s.bypassesCaches {
		return nil
	}
	filter, _ := s.query.worker.filters.Get(s.query.tenant.Ref(), filterKey{file: s.file.ID(), offset: chunk.Offset})
	return filter
}

// RecordMiss implements exec.FilterCache. A filter costs about three searches, so a chunk gets one at its second miss.
func (s *source) RecordMiss(chunk segment.Range) bool {
	if s.bypassesCaches || !s.query.worker.filters.Accepts(min(chunk.Size, exec.MaxChunkFilterSize)) {
		return false
	}
	owner, key := &s.query.tenant, filterKey{file: s.file.ID(), offset: chunk.Offset, isMiss: true}
	_, hasMissed := s.query.worker.filters.Get(owner.Ref(), key)
	s.query.worker.filters.Put(owner.Ref(), owner.Limits.Weight, key, nil, 0)
	return hasMissed
}

// PutFilter implements exec.FilterCache.
func (s *source) PutFilter(chunk segment.Range, filter bloom.Filter) {
	owner := &s.query.tenant
	s.query.worker.filters.Put(owner.Ref(), owner.Limits.Weight, filterKey{file: s.file.ID(), offset: chunk.Offset}, filter, int64(len(filter)))
}
