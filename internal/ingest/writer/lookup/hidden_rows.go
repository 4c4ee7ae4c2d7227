package lookup

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// erasureIndex finds the elements of [Query.Copies] that rows answer. It is immutable.
type erasureIndex struct {
	queries     []batch.CopyQuery
	indexesByID map[batch.RequestID][]int
	// times ascends, and has those of the queries for one time. minRangeTime and maxRangeTime bound the other queries.
	times                      []int64
	minRangeTime, maxRangeTime int64
}

func newErasureIndex(queries []batch.CopyQuery) *erasureIndex {
	x := &erasureIndex{queries: queries, indexesByID: make(map[batch.RequestID][]int, len(queries)), minRangeTime: math.MaxInt64, maxRangeTime: math.MinInt64}
	for index, query := range queries {
		if x.indexesByID[query.ID] = append(x.indexesByID[query.ID], index); query.MinAnchorTime == query.MaxAnchorTime {
			x.times = append(x.times, query.MinAnchorTime)
		} else {
			x.minRangeTime, x.maxRangeTime = min(x.minRangeTime, query.MinAnchorTime), max(x.maxRangeTime, query.MaxAnchorTime)
		}
	}
	slices.Sort(x.times)
	return x
}

// mayMatch reports whether a row with a time in the inclusive range can answer a query.
func (x *erasureIndex) mayMatch(minTime, maxTime int64) bool {
	index, _ := slices.BinarySearch(x.times, minTime)
	return index < len(x.times) && x.times[index] <= maxTime || max(minTime, x.minRangeTime) <= min(maxTime, x.maxRangeTime)
}

// findQueries returns the indexes of the queries that an erasure of rows would answer.
func (x *erasureIndex) findQueries(rows *batch.Batch) (indexes []int) {
	for _, fingerprint := range rows.ListErasedFingerprints() {
		for _, index := range x.indexesByID[fingerprint.ID] {
			if query := x.queries[index]; query.MinAnchorTime <= fingerprint.AnchorTime && fingerprint.AnchorTime <= query.MaxAnchorTime {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// findHiddenRows treats the rows that the deletions of file hide as the fingerprints that will replace them. It evaluates the
// predicates only if a row equals an event of the query.
func (s *search) findHiddenRows(ctx context.Context, file *fileReader, footer *segment.Footer, rowGroup int) error {
	erasures, hasEqualRow := s.getErasureIndex(), false
	err := s.visitRows(ctx, file, footer, rowGroup, erasures.mayMatch, func(rows *batch.Batch, _ []uint32) error {
		hasEqualRow = len(erasures.findQueries(rows)) > 0
		return nil
	})
	if err != nil || !hasEqualRow {
		return err
	}
	// The evaluation yields its slot, which bounds the decoded rows. So those are decoded again after it.
	hidden, err := s.matchDeletions(ctx, file, footer, rowGroup)
	if err != nil || hidden == nil {
		return err
	}
	return s.visitRows(ctx, file, footer, rowGroup, erasures.mayMatch, func(rows *batch.Batch, selection []uint32) error {
		var visible batch.RowSet
		for index, row := range selection {
			if !hidden.Contains(int(row)) {
				visible.Add(index)
			}
		}
		indexes := erasures.findQueries(rows.CopyWithoutRows(visible))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, index := range indexes {
			s.IsCopyFound[index] = true
		}
		return nil
	})
}

// matchDeletions returns the rows of rowGroup that the deletions of file hide, or nil if there is none.
func (s *search) matchDeletions(ctx context.Context, file *fileReader, footer *segment.Footer, rowGroup int) (hidden batch.RowSet, err error) {
	plans, err := s.predicates.LoadPlans(ctx, *file.Deletions)
	if err != nil {
		return nil, fmt.Errorf("load the predicates of the deletions: %w", err)
	}
	slot := s.decodeJob.NewHeldSlot()
	defer slot.Release()
	scan := deletion.MatchScan{TenantID: s.query.Stream.Tenant.ID, Plans: plans, Footer: footer, Source: file}
	err = s.evaluator.VisitMatches(ctx, slot, scan, rowGroup, rowGroup+1, func(_ int, rows batch.RowSet) bool {
		hidden = rows
		return true
	})
	return hidden, err
}

// ReadRanges implements scan.Source. The decoder verifies the checksums.
func (r *fileReader) ReadRanges(ctx context.Context, ranges []segment.Range) (contents [][]byte, err error) {
	contents = make([][]byte, len(ranges))
	for index := 0; err == nil && index < len(ranges); index++ {
		err = r.decodeRange(ctx, ranges[index], func(data []byte) error {
			contents[index] = data
			return nil
		})
	}
	return contents, err
}
