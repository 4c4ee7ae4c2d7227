// Package indexsearch excludes files from a query by the token indexes of their table.
//
// Invariant: a file is excluded only by an index that names it, from bytes whose checksum is verified. So a missing, stale or corrupt
// index changes only the cost of a query.
package indexsearch

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tenant/cache"
)

const (
	// A header takes about 20 bytes per file, so its cache has room for 400 days of the largest table.
	headerCacheBytes, postingCacheBytes, listingCacheBytes = 96 << 20, 16 << 20, 8 << 20
	// listingLifetime is far below the grace period in which the inputs of a merge stay.
	listingLifetime = 10 * time.Second
	// maxParallelIndexes covers a month of the largest table in one round.
	maxParallelIndexes = 128
)

type listingKey struct {
	table  tenant.Table
	period time.Duration
}

type postingKey struct {
	headerName string
	key        tokenindex.Key
}

// Searcher holds the caches of one process. It is safe for concurrent use.
type Searcher struct {
	store      *objstore.Store
	reportLost func(context.Context, catalogclient.LostIndex) error
	// isReporting limits the reports to one at a time.
	isReporting atomic.Bool
	startTime   time.Time

	listings *cache.Cache[listingKey, []tokenindex.ListedHeader]
	headers  *cache.Cache[string, *tokenindex.Header]
	postings *cache.Cache[postingKey, []uint16]

	excludedFiles, failures prometheus.Counter
}

// NewSearcher returns a searcher of the indexes in store. It calls reportLost in the background for one that has no intact copy.
func NewSearcher(store *objstore.Store, reportLost func(context.Context, catalogclient.LostIndex) error, registerer prometheus.Registerer) *Searcher {
	factory := promauto.With(registerer)
	return &Searcher{
		store: store, reportLost: reportLost, startTime: time.Now(),
		listings: cache.New[listingKey, []tokenindex.ListedHeader](listingCacheBytes),
		headers:  cache.New[string, *tokenindex.Header](headerCacheBytes),
		postings: cache.New[postingKey, []uint16](postingCacheBytes),
		excludedFiles: factory.NewCounter(prometheus.CounterOpts{
			Name: "zorvane_query_index_excluded_files_total", Help: "Files that a token index has excluded from a query.",
		}),
		failures: factory.NewCounter(prometheus.CounterOpts{
			Name: "zorvane_query_index_failures_total", Help: "Token indexes, or listings of them, that a query could not read. It probed their files instead.",
		}),
	}
}

// IsWorthwhile reports whether probing the compacted ones of files would take longer than a search of indexes.
func IsWorthwhile(files []catalogclient.File) bool {
	readCount := 0
	for index := 0; index < len(files) && readCount < tokenindex.MinProbeReads; index++ {
		if file := &files[index]; file.NewestRevision < file.Revision {
			readCount += tokenindex.CountProbeReads(file.Size)
		}
	}
	return readCount >= tokenindex.MinProbeReads
}

// Request describes the query for which indexes are searched.
type Request struct {
	Tenant *tenant.Tenant
	Table  tenant.Table
	// Query and Thread are charged for the reads and the computation.
	Query          *worker.Query
	Thread         *worker.Thread
	BypassesCaches bool
}

// Search is the use of a table's indexes by one query.
type Search struct {
	*Searcher
	Request
	// excluded holds, for each index that has excluded files, their numbers.
	excluded             []coveringIndex
	readCount, byteCount atomic.Int64
}

// coveringIndex is an index with some of the query's files.
type coveringIndex struct {
	name   string
	header *tokenindex.Header
	tokenindex.Coverage
}

// NewSearch returns a search that has read nothing yet.
func (s *Searcher) NewSearch(request Request) *Search { return &Search{Searcher: s, Request: request} }

// TakeReadCounts returns the reads and their bytes since the previous call.
func (s *Search) TakeReadCounts() (readCount, byteCount int64) {
	return s.readCount.Swap(0), s.byteCount.Swap(0)
}

// CountExcludedFiles returns the number of files that ExcludeFiles has removed.
func (s *Search) CountExcludedFiles() (fileCount int) {
	for _, index := range s.excluded {
		fileCount += len(index.Numbers)
	}
	return fileCount
}

// ExcludeFiles returns files without those that an index proves not to satisfy condition. It fails only if ctx ends.
func (s *Search) ExcludeFiles(ctx context.Context, files []catalogclient.File, condition tokenindex.Condition) ([]catalogclient.File, error) {
	indexes, err := s.findIndexes(ctx, files)
	if err != nil || len(indexes) == 0 {
		return files, err
	}
	isExcluded := make([]bool, len(files))
	runParallel(len(indexes), func(position int) {
		index := &indexes[position]
		matches, excluded := s.searchIndex(ctx, index, condition), []uint16(nil)
		for element, number := range index.Numbers {
			if len(matches) > 0 && matches[0] == number {
				matches = matches[1:]
			} else {
				excluded, isExcluded[index.Positions[element]] = append(excluded, number), true
			}
		}
		index.Coverage = tokenindex.Coverage{Numbers: excluded}
	})
	s.excluded = append(s.excluded, slices.DeleteFunc(indexes, func(index coveringIndex) bool { return len(index.Numbers) == 0 })...)
	var kept []catalogclient.File
	for position := range files {
		if !isExcluded[position] {
			kept = append(kept, files[position])
		}
	}
	s.excludedFiles.Add(float64(len(files) - len(kept)))
	return kept, ctx.Err()
}

// MayHaveExcluded reports whether a file that ExcludeFiles has removed may satisfy condition.
func (s *Search) MayHaveExcluded(ctx context.Context, condition tokenindex.Condition) bool {
	var hasMatch atomic.Bool
	runParallel(len(s.excluded), func(position int) {
		if len(s.searchIndex(ctx, &s.excluded[position], condition)) > 0 {
			hasMatch.Store(true)
		}
	})
	return hasMatch.Load()
}

func runParallel(count int, run func(position int)) {
	var group errgroup.Group
	group.SetLimit(maxParallelIndexes)
	for position := range count {
		group.Go(func() error {
			run(position)
			return nil
		})
	}
	_ = group.Wait()
}

// findIndexes returns the readable indexes that cover some of files, with no file in two of them.
func (s *Search) findIndexes(ctx context.Context, files []catalogclient.File) (indexes []coveringIndex, err error) {
	minTime, maxTime := int64(catalogclient.MaxTime), int64(catalogclient.MinTime)
	for position := range files {
		// An index that has a file spans all its times, so outliers in a file need not widen this range.
		minTime, maxTime = min(minTime, files[position].MaxTime), max(maxTime, files[position].MinTime)
	}
	listed := slices.DeleteFunc(slices.Clone(s.listHeaders(ctx)), func(object tokenindex.ListedHeader) bool { return object.MaxTime < minTime || object.MinTime > maxTime })
	if len(listed) == 0 {
		return nil, ctx.Err()
	}
	var mutex sync.Mutex // guards indexes and headers
	var headers []*tokenindex.Header
	runParallel(len(listed), func(position int) {
		if header := s.readHeader(ctx, listed[position]); header != nil {
			mutex.Lock()
			defer mutex.Unlock()
			indexes, headers = append(indexes, coveringIndex{name: listed[position].Name, header: header}), append(headers, header)
		}
	})
	err = s.Thread.Run(ctx, func() error {
		keys := make([]tokenindex.FileKey, len(files))
		for position := range files {
			keys[position] = tokenindex.NewFileKey(files[position].Object, files[position].Offset)
		}
		for position, coverage := range tokenindex.AssignFiles(headers, keys) {
			indexes[position].Coverage = coverage
		}
		return nil
	})
	return slices.DeleteFunc(indexes, func(index coveringIndex) bool { return len(index.Numbers) == 0 }), err
}

func (s *Search) listHeaders(ctx context.Context) []tokenindex.ListedHeader {
	owner, key := s.Tenant.Ref(), listingKey{s.Table, time.Since(s.startTime) / listingLifetime}
	if listed, isCached := s.listings.Get(owner, key); isCached && !s.BypassesCaches {
		return listed
	}
	s.readCount.Add(int64(len(s.store.Locations())))
	listed, err := tokenindex.ListHeaders(ctx, s.store, owner, s.Table)
	if err != nil || ctx.Err() != nil {
		s.recordFailure(ctx, err, catalogclient.LostIndex{})
		return nil
	}
	size := int64(0)
	for _, object := range listed {
		size += int64(unsafe.Sizeof(object)) + 2*int64(len(object.Name))
	}
	s.listings.RemoveMatching(owner, func(other listingKey) bool { return other.table == s.Table })
	s.listings.Put(owner, s.Tenant.Limits.Weight, key, listed, size)
	return listed
}

// readHeader returns nil if it fails.
func (s *Search) readHeader(ctx context.Context, object tokenindex.ListedHeader) *tokenindex.Header {
	if header, isCached := s.headers.Get(s.Tenant.Ref(), object.Name); isCached && !s.BypassesCaches {
		return header
	}
	header, err := tokenindex.ReadHeader(ctx, s.readObject, object)
	if err != nil {
		s.recordFailure(ctx, err, catalogclient.LostIndex{HeaderName: object.Name})
		return nil
	}
	s.headers.Put(s.Tenant.Ref(), s.Tenant.Limits.Weight, strings.Clone(object.Name), header, object.Size+int64(len(header.Parts))*int64(unsafe.Sizeof(tokenindex.Part{})))
	return header
}

// searchIndex returns those of index.Numbers that may satisfy condition, which are all if it fails.
func (s *Search) searchIndex(ctx context.Context, index *coveringIndex, condition tokenindex.Condition) []uint16 {
	matches, err := index.header.Search(ctx, condition, slices.Clone(index.Numbers), func(ctx context.Context, key tokenindex.Key) (files []uint16, err error) {
		defer s.Query.RecoverPanic(&err)
		cacheKey := postingKey{index.name, key}
		if files, isCached := s.postings.Get(s.Tenant.Ref(), cacheKey); isCached && !s.BypassesCaches {
			return files, nil
		}
		if files, err = index.header.FindFiles(ctx, s.readObject, key); err != nil {
			s.recordFailure(ctx, err, catalogclient.LostIndex{HeaderName: index.name, Key: key})
			return nil, err
		}
		s.postings.Put(s.Tenant.Ref(), s.Tenant.Limits.Weight, cacheKey, files, int64(2*cap(files)+len(index.name)))
		return files, nil
	})
	if err != nil {
		return index.Numbers
	}
	return matches
}

func (s *Search) readObject(ctx context.Context, object objstore.Object, location string, offset, size int64) ([]byte, error) {
	s.readCount.Add(1)
	s.byteCount.Add(size)
	return s.Query.ReadObject(ctx, object, location, offset, size)
}

func (s *Search) recordFailure(ctx context.Context, err error, lost catalogclient.LostIndex) {
	if ctx.Err() != nil {
		return
	}
	if s.failures.Inc(); lost.HeaderName != "" && tokenindex.IsLost(err) && s.isReporting.CompareAndSwap(false, true) {
		go func() {
			defer s.isReporting.Store(false)
			_ = s.reportLost(context.WithoutCancel(ctx), lost) // The next query reports it again.
		}()
	}
}
