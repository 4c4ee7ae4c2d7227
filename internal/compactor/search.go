package compactor

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const (
	// searchConcurrency is the number of files of one search in progress. Each holds at most the columns of one row group.
	searchConcurrency = 16
	// maxWholeReadSize is the size up to which one request reads a whole file.
	maxWholeReadSize = 1 << 20
)

// SearchFiles serves [compactorclient.SearchProcedure]. It reads only the footers, the token filters and the columns that the
// predicates need, and ends the scan of a file at its first match.
func (e *Executor) SearchFiles(ctx context.Context, search *compactorclient.Search) (*[]bool, error) {
	needsRewrite, predicates := make([]bool, len(search.Files)), deletion.NewPredicateSet(e.objects)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(searchConcurrency)
	for index := range search.Files {
		group.Go(func() (err error) {
			defer recoverAsError(&err)
			slot, closeSlot := e.mergeSlots.openSlot(search.Stream.Tenant.ID, search.Weight)
			defer closeSlot()
			searched := &fileSearch{Executor: e, search: search, file: &search.Files[index], slot: slot}
			if needsRewrite[index], err = searched.findMatch(ctx, predicates); isAbsent(err) || errors.Is(err, segment.ErrCorrupt) {
				needsRewrite[index], err = true, nil
			}
			return err
		})
	}
	return &needsRewrite, group.Wait()
}

// fileSearch is the scan.Source of one file. It holds one of the tenant's merge slots, except while it reads.
type fileSearch struct {
	*Executor
	search *compactorclient.Search
	file   *catalogclient.File
	slot   *fairqueue.HeldSlot
	// contents is nil unless the file was read whole.
	contents []byte
}

func (s *fileSearch) findMatch(ctx context.Context, predicates *deletion.PredicateSet) (hasMatch bool, err error) {
	plans, err := predicates.LoadPlans(ctx, *s.file.Deletions)
	if err != nil {
		return false, fmt.Errorf("load the predicates: %v", err) //nolint:errorlint // A missing predicate must not count as a missing file.
	}
	tailRange := segment.Range{Offset: s.file.Size - s.file.FooterSize, Size: s.file.FooterSize}
	if s.file.Size <= maxWholeReadSize {
		tailRange = segment.Range{Size: s.file.Size}
	}
	tail, err := s.ReadRanges(ctx, []segment.Range{tailRange})
	if err != nil {
		return false, err
	} else if tailRange.Offset == 0 {
		s.contents = tail[0]
	}
	footer, err := segment.ParseFooter(tail[0], s.file.Size)
	if err != nil {
		return false, err
	}
	scan := deletion.MatchScan{TenantID: s.search.Stream.Tenant.ID, Plans: plans, Footer: footer, Source: s}
	err = s.evaluator.VisitMatches(ctx, s.slot, scan, 0, len(footer.RowGroups), func(int, batch.RowSet) bool {
		hasMatch = true
		return false
	})
	return hasMatch, err
}

// ReadRanges implements scan.Source. The decoder verifies the checksums.
func (s *fileSearch) ReadRanges(ctx context.Context, ranges []segment.Range) ([][]byte, error) {
	if s.contents != nil {
		return memorySource(s.contents).ReadRanges(ctx, ranges)
	}
	contents := make([][]byte, len(ranges))
	return contents, s.slot.WaitWithoutSlot(ctx, func() error {
		reads, ctx := errgroup.WithContext(ctx)
		reads.SetLimit(readConcurrency / searchConcurrency)
		for index, location := range ranges {
			reads.Go(func() error {
				store, err := s.objects.WaitForReadShare(ctx, objstore.MaintenanceFlow)
				if err != nil {
					return err
				}
				contents[index] = make([]byte, location.Size)
				s.metrics.readBytes.Add(float64(location.Size))
				return store.ReadInto(ctx, objstore.Object{Name: s.file.Object, Locations: s.file.Locations}, s.file.Offset+location.Offset, contents[index])
			})
		}
		return reads.Wait()
	})
}
