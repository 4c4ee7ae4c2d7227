package worker

import (
	"unsafe"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
)

var _ scan.TimeFilterCache = (*source)(nil)

type rowGroupKey struct {
	file  catalogclient.FileID
	index int
}

// GetTimeFilter implements scan.TimeFilterCache. A writer's file gets none, since it is replaced within minutes.
func (s *source) GetTimeFilter(rowGroupIndex int) (filter *scan.TimeFilter, isAdmitted bool) {
	if s.bypassesCaches || s.file.NewestRevision == s.file.Revision {
		return nil, false
	}
	filters := s.query.worker.timeFilters
	filter, isCached := filters.Get(s.query.tenant.Ref(), rowGroupKey{s.file.ID(), rowGroupIndex})
	return filter, !isCached && filters.Accepts(int64(unsafe.Sizeof(*filter)))
}

// PutTimeFilter implements scan.TimeFilterCache.
func (s *source) PutTimeFilter(rowGroupIndex int, filter *scan.TimeFilter) {
	owner := &s.query.tenant
	s.query.worker.timeFilters.Put(owner.Ref(), owner.Limits.Weight, rowGroupKey{s.file.ID(), rowGroupIndex}, filter, int64(unsafe.Sizeof(*filter)))
}
