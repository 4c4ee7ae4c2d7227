// Package lookup searches a tenant's stored files for requests and events whose claims have expired or are lost, and for deleted events.
package lookup

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant/cache"
)

const (
	cacheBytes = 128 << 20
	// deletionMemoryBytes bounds the memory in which the conditions of deletions run.
	deletionMemoryBytes = 512 << 20
	// One lookup reads up to blockConcurrency blocks in each of fileConcurrency files at once.
	fileConcurrency, blockConcurrency = 32, 8
)

// Catalog is the part of [catalogclient.Client] that a lookup uses.
type Catalog interface {
	ListLookupFiles(ctx context.Context, request catalogclient.LookupRequest) ([]catalogclient.File, error)
}

// Query is the requests and events of one stream to look for.
type Query struct {
	Stream packmeta.Stream
	// MaxRevision follows the commits of everything to find, and MaxCopyRevision those of Copies.
	MaxRevision, MaxCopyRevision int64
	Requests                     []segment.RequestQuery
	Events                       batch.EventMatcher
	// Copies has fingerprints of deleted events, and of stored ones with IDs.
	Copies []batch.CopyQuery
}

// Result is what the files of one snapshot hold. An event of a soft-deleted file does not count as stored, since that file may be
// destroyed. But its deleted events stay deleted, since it may be restored.
type Result struct {
	// IsRequestStored and IsRequestSoftDeleted are parallel to [Query.Requests].
	IsRequestStored, IsRequestSoftDeleted []bool
	EventMatches                          batch.MatchCounts
	// IsCopyFound is parallel to [Query.Copies]. A row that a deletion hides counts as erased.
	IsCopyFound []bool
}

// Finder runs lookups. It is safe for concurrent use.
type Finder struct {
	catalog Catalog
	objects *objstore.Store
	logger  *slog.Logger
	// cache has footers, blocks of request IDs and the times of row groups.
	cache *cache.Cache[cacheKey, any]
	// decodeSlots bounds the decoded row groups, and shares them among tenants.
	decodeSlots *fairqueue.Scheduler
	evaluator   *deletion.Evaluator
}

// NewFinder returns a finder with an empty cache.
func NewFinder(catalog Catalog, objects *objstore.Store, logger *slog.Logger) *Finder {
	return &Finder{
		catalog: catalog, objects: objects, logger: logger, evaluator: deletion.NewEvaluator(deletionMemoryBytes),
		cache: cache.New[cacheKey, any](cacheBytes), decodeSlots: fairqueue.NewScheduler(max(2, runtime.GOMAXPROCS(0)/2)),
	}
}

// search is one pass of a query over the files of one listing.
type search struct {
	*Finder
	query           *Query
	decodeJob       *fairqueue.Job
	predicates      *deletion.PredicateSet
	getErasureIndex func() *erasureIndex
	// ids has query.Requests, query.Copies, and then a fingerprint for each of patternIndexes.
	ids            []segment.RequestQuery
	patternIndexes []int

	mutex sync.Mutex // guards Result and damaged
	Result
	damaged []catalogclient.FileID
}

// Find searches files that include every commit before the call. What only a file without an intact copy holds counts as not
// stored: those events are lost unless the client's copy is kept.
func (f *Finder) Find(ctx context.Context, query *Query) (Result, error) {
	request := catalogclient.LookupRequest{Stream: query.Stream, MaxRevision: query.MaxRevision, IncludesSoftDeleted: true}
	request.MinTime, request.MaxTime = query.Events.GetTimeRange()
	ids := slices.Grow(slices.Clip(query.Requests), len(query.Copies))
	for index := range query.Copies {
		ids = append(ids, segment.RequestQuery(query.Copies[index].FingerprintQuery))
	}
	var patternIndexes []int
	for patternIndex, fingerprint := range query.Events.IterateFingerprints() {
		ids, patternIndexes = append(ids, segment.RequestQuery(fingerprint)), append(patternIndexes, patternIndex)
	}
	for index := range ids {
		minTime, maxTime := ids[index].GetTimeRange()
		request.MinTime, request.MaxTime = min(request.MinTime, minTime), max(request.MaxTime, maxTime)
	}
	var previous *search
	for {
		files, err := f.catalog.ListLookupFiles(ctx, request)
		if err != nil {
			return Result{}, err
		}
		// A file that is no longer listed may be missing only because compaction has replaced it.
		if previous != nil && previous.countDamaged(files) == len(previous.damaged) {
			f.logger.Warn("a lookup has skipped files without an intact copy", "stream", query.Stream, "files", previous.damaged)
			return previous.Result, nil
		}
		previous = &search{
			Finder: f, query: query, ids: ids, patternIndexes: patternIndexes, decodeJob: f.decodeSlots.NewJob(query.Stream.Tenant.ID, 1),
			predicates: deletion.NewPredicateSet(f.objects), getErasureIndex: sync.OnceValue(func() *erasureIndex { return newErasureIndex(query.Copies) }),
			Result: Result{
				IsRequestStored: make([]bool, len(query.Requests)), IsRequestSoftDeleted: make([]bool, len(query.Requests)),
				IsCopyFound: make([]bool, len(query.Copies)), EventMatches: batch.MatchCounts{},
			},
		}
		if err := previous.searchFiles(ctx, files); err != nil || len(previous.damaged) == 0 {
			return previous.Result, err
		}
	}
}

func (s *search) countDamaged(files []catalogclient.File) (count int) {
	for index := range files {
		if slices.Contains(s.damaged, files[index].ID()) {
			count++
		}
	}
	return count
}

func (s *search) searchFiles(ctx context.Context, files []catalogclient.File) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fileConcurrency)
	for _, file := range files {
		group.Go(func() error {
			err := s.searchFile(ctx, &fileReader{Finder: s.Finder, File: file, owner: s.query.Stream.Tenant})
			if !errors.Is(err, errNoIntactCopy) {
				return err
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.damaged = append(s.damaged, file.ID())
			return nil
		})
	}
	return group.Wait()
}

func (s *search) searchFile(ctx context.Context, file *fileReader) error {
	var requestIndexes []int
	for index := 0; index < len(s.ids); index++ {
		if index == len(s.query.Requests) && file.OldestRevision > s.query.MaxCopyRevision {
			if index += len(s.query.Copies); index == len(s.ids) {
				break
			}
		}
		if minTime, maxTime := s.ids[index].GetTimeRange(); minTime <= file.MaxTime && file.MinTime <= maxTime {
			requestIndexes = append(requestIndexes, index)
		}
	}
	if len(requestIndexes) == 0 && !s.query.Events.MayMatch(file.MinTime, file.MaxTime) {
		return nil
	}
	footer, err := file.readFooter(ctx)
	if err == nil {
		err = s.findRequests(ctx, file, footer, requestIndexes)
	}
	for rowGroup := 0; err == nil && rowGroup < len(footer.RowGroups); rowGroup++ {
		if err = s.findEvents(ctx, file, footer, rowGroup); err == nil && file.Deletions != nil && len(s.query.Copies) > 0 {
			err = s.findHiddenRows(ctx, file, footer, rowGroup)
		}
	}
	return err
}

// findRequests reads each block once, however many requests it may have.
func (s *search) findRequests(ctx context.Context, file *fileReader, footer *segment.Footer, requestIndexes []int) error {
	indexesByBlock := map[*segment.RequestBlock][]int{}
	var blocks []*segment.RequestBlock
	for _, index := range requestIndexes {
		blocks = footer.AppendRequestBlocks(blocks[:0], &s.ids[index])
		for _, block := range blocks {
			indexesByBlock[block] = append(indexesByBlock[block], index)
		}
	}
	var group errgroup.Group
	group.SetLimit(blockConcurrency)
	for block, indexes := range indexesByBlock {
		group.Go(func() error {
			indexes, err := file.findRequestIDs(ctx, block, s.ids, indexes)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			for _, index := range indexes {
				s.recordIDLocked(file, index)
			}
			return err
		})
	}
	return group.Wait()
}

// recordIDLocked adds to the result that file has s.ids[index].
func (s *search) recordIDLocked(file *fileReader, index int) {
	switch copyIndex := index - len(s.query.Requests); {
	case copyIndex < 0 && file.IsSoftDeleted:
		s.IsRequestSoftDeleted[index] = true
	case copyIndex < 0:
		s.IsRequestStored[index] = true
	case copyIndex < len(s.query.Copies):
		s.IsCopyFound[copyIndex] = s.IsCopyFound[copyIndex] || !file.IsSoftDeleted || s.query.Copies[copyIndex].ProvesErasure
	case !file.IsSoftDeleted:
		s.EventMatches.AddFingerprint(s.patternIndexes[copyIndex-len(s.query.Copies)])
	}
}

func (s *search) findEvents(ctx context.Context, file *fileReader, footer *segment.Footer, rowGroup int) error {
	if file.IsSoftDeleted {
		return nil
	}
	return s.visitRows(ctx, file, footer, rowGroup, s.query.Events.MayMatch, func(rows *batch.Batch, _ []uint32) error {
		matches := s.query.Events.CountMatches(rows)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for index, count := range matches {
			s.EventMatches[index] += count
		}
		return nil
	})
}

// visitRows decodes only the rows whose times mayMatch accepts. If there are any, it calls visit with them and their indexes in rowGroup.
func (s *search) visitRows(ctx context.Context, file *fileReader, footer *segment.Footer, rowGroup int, mayMatch func(minTime, maxTime int64) bool, visit func(*batch.Batch, []uint32) error) error {
	if !mayMatch(footer.RowGroups[rowGroup].MinTime, footer.RowGroups[rowGroup].MaxTime) {
		return nil
	}
	times, err := file.readTimes(ctx, footer, rowGroup)
	var selection []uint32
	for row, unixNanos := range times {
		if mayMatch(unixNanos, unixNanos) {
			selection = append(selection, uint32(row))
		}
	}
	if len(selection) == 0 {
		return err
	}
	slot, err := s.decodeJob.Acquire(ctx)
	if err != nil {
		return err
	}
	defer slot.Release()
	rows, err := file.readRows(ctx, footer, rowGroup, selection)
	if err != nil {
		return err
	}
	return visit(rows, selection)
}
