package worker

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const (
	// maxGapBytes is the largest gap between two ranges that one read covers. Transferring it costs about
	// as much CPU as another request. maxQueuedGapBytes replaces it while reads queue.
	maxGapBytes, maxQueuedGapBytes = 256 << 10, readOverheadBytes
	// maxCoalescedBytes ends a read that covers several ranges, since parallel reads transfer faster than one.
	maxCoalescedBytes = 4 << 20
	// A token filter of up to maxWholeFilterBytes is read whole, so that a lookup of another token needs no read.
	maxWholeFilterBytes = 2 * maxGapBytes
	// A larger one is read whole by the second query of its file, since a first lookup should not wait for the transfer. These
	// are the fractions of the caches that one query may read ahead, and that the filters of all its files must fit in.
	readAheadCacheDivisor, filterCacheDivisor = 16, 4
)

// source is the scan.Source of one scanner. It answers from the caches if it can, and otherwise gives
// up the thread's CPU slot while it reads.
//
// Invariant: it returns and caches only bytes whose checksum it has verified.
type source struct {
	*fileReader
	thread *Thread
	// contents holds a small file once it has been read.
	contents []byte

	bufferMutex sync.Mutex // guards buffers
	// buffers holds what only this source has read since releaseBuffers.
	buffers [][]byte
}

// readIntoBuffer is readShared. The result is valid until releaseBuffers.
func (s *source) readIntoBuffer(ctx context.Context, location segment.Range) ([]byte, error) {
	data, isExclusive, err := s.readShared(ctx, location)
	if err == nil && isExclusive {
		s.bufferMutex.Lock()
		defer s.bufferMutex.Unlock()
		s.buffers = append(s.buffers, data)
	}
	return data, err
}

// releaseBuffers invalidates all bytes that s has returned. REQUIRES: no call is in progress.
func (s *source) releaseBuffers() {
	for _, buffer := range s.buffers {
		releaseReadBuffer(buffer)
	}
	s.buffers, s.contents = nil, nil
}

// readFooter returns the file's parsed footer.
func (s *source) readFooter(ctx context.Context) (*segment.Footer, error) {
	query, file := s.query, s.file
	if footer, isCached := query.worker.footers.Get(query.tenant.Ref(), file.ID()); isCached && !s.bypassesCaches {
		s.isReopened.Store(true)
		return footer, nil
	}
	var tail []byte
	var err error
	if s.isSmall() {
		tail, err = s.readContents(ctx)
	} else {
		err = s.thread.block(func() (err error) {
			tail, err = s.readIntoBuffer(ctx, segment.Range{Offset: file.Size - file.FooterSize, Size: file.FooterSize})
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	footer, err := segment.ParseFooter(tail, file.Size)
	if err != nil {
		return nil, err
	}
	if footer.RowCount != file.RowCount {
		return nil, fmt.Errorf("%w: the footer has %d rows, expected %d", segment.ErrCorrupt, footer.RowCount, file.RowCount)
	}
	query.worker.footers.Put(query.tenant.Ref(), query.tenant.Limits.Weight, file.ID(), footer, int64(footer.MemorySize()))
	return footer, nil
}

// readContents returns the whole of a small file.
func (s *source) readContents(ctx context.Context) ([]byte, error) {
	if s.contents != nil {
		return s.contents, nil
	}
	whole := segment.Range{Size: s.file.Size}
	contents, isCached := s.getCachedRange(whole)
	if !isCached {
		err := s.thread.block(func() (err error) {
			contents, err = s.readIntoBuffer(ctx, whole)
			return err
		})
		if err != nil {
			return nil, err
		}
		if actual := crc32c.Checksum(contents); actual != s.file.Checksum {
			return nil, fmt.Errorf("%w: the file has checksum %08x, expected %08x", segment.ErrCorrupt, actual, s.file.Checksum)
		}
		s.cacheRange(whole, contents)
	}
	s.contents = contents
	return contents, nil
}

// ReadRanges implements scan.Source.
func (s *source) ReadRanges(ctx context.Context, ranges []segment.Range) ([][]byte, error) {
	for _, group := range s.decodingGroups {
		group.fillCPUSlots()
	}
	results := make([][]byte, len(ranges))
	var missingIndexes []int
	for i, location := range ranges {
		if location.Offset < 0 || location.Size < 0 || location.End() > s.file.Size {
			return nil, fmt.Errorf("%w: %d bytes at offset %d are outside the file of %d bytes", segment.ErrCorrupt, location.Size, location.Offset, s.file.Size)
		}
		if s.isSmall() {
			contents, err := s.readContents(ctx)
			if err != nil {
				return nil, err
			}
			results[i] = location.Slice(contents)
		} else if data, isCached := s.findCachedBytes(location); isCached {
			results[i] = data
		} else {
			missingIndexes = append(missingIndexes, i)
		}
	}
	if len(missingIndexes) == 0 {
		return results, nil
	}
	for _, group := range s.decodingGroups {
		group.startGoroutines()
	}
	requestedCount := len(ranges)
	ranges = slices.Concat(ranges, s.listReadAheadRanges(ranges[missingIndexes[0]]))
	for index := requestedCount; index < len(ranges); index++ {
		missingIndexes, results = append(missingIndexes, index), append(results, nil)
	}
	reads := coalesceRanges(ranges, missingIndexes, s.query.chooseMaxGap())
	err := s.thread.block(func() error {
		group := s.query.newLazyGroup(len(reads), len(reads))
		return group.runItems(ctx, func(ctx context.Context, index int) error {
			group.startGoroutines()
			read := reads[index]
			data, err := s.readIntoBuffer(ctx, read.location)
			if err != nil {
				return err
			}
			for _, i := range read.indexes {
				results[i] = data[ranges[i].Offset-read.location.Offset:][:ranges[i].Size]
				if err := s.footer.VerifyRange(ranges[i], results[i]); err != nil {
					return err
				}
				s.cacheRange(ranges[i], results[i])
			}
			return nil
		})
	})
	return results[:requestedCount], err
}

// listReadAheadRanges returns all stripes of the token filter, if missing is one of them and they are worth reading.
func (s *source) listReadAheadRanges(missing segment.Range) []segment.Range {
	filter, query := s.footer.GetWholeFilterRange(), s.query
	if filter.Size == 0 || missing.Offset < filter.Offset {
		return nil
	}
	cacheBytes := query.worker.config.CacheBytes
	fitsInCache := s.bytesPerWorker/s.file.Size*filter.Size <= cacheBytes/filterCacheDivisor
	if filter.Size <= maxWholeFilterBytes ||
		fitsInCache && s.isReopened.Swap(false) && admitToCache(&query.readAheadBytes, filter.Size, cacheBytes/readAheadCacheDivisor) {
		return s.footer.ListFilterRanges()
	}
	return nil
}

// findCachedBytes also finds a chunk within its cached row group.
func (s *source) findCachedBytes(location segment.Range) ([]byte, bool) {
	if data, isCached := s.getCachedRange(location); isCached {
		return data, true
	}
	if whole := s.footer.RowGroups[s.footer.FindRowGroup(location.Offset)].Range; location != whole && location.Offset >= whole.Offset && location.End() <= whole.End() {
		if data, isCached := s.getCachedRange(whole); isCached {
			return data[location.Offset-whole.Offset:][:location.Size], true
		}
	}
	return nil, false
}

// chooseMaxGap returns the largest gap that a read of the query should cover now. Requests are billed and bytes are not, so it is
// smaller only while the reads of a long query queue for another reason than the store's request rate (journal/scan-speed.md).
func (q *Query) chooseMaxGap() int64 {
	flow := q.getJobs().storeFlow
	if flow.IsBulk && (q.worker.readWindow.limiter.GetState().WaitingCount > 0 || q.state.reads.long.CountWaiters() > 0) && !q.worker.store.IsFlowThrottled(flow) {
		return maxQueuedGapBytes
	}
	return maxGapBytes
}

// coalescedRead is one read that covers the ranges with the given indexes.
type coalescedRead struct {
	location segment.Range
	indexes  []int
}

// coalesceRanges groups ranges[i] for each i in indexes into reads, across gaps of up to maxGap bytes. It sorts indexes.
func coalesceRanges(ranges []segment.Range, indexes []int, maxGap int64) []coalescedRead {
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(ranges[a].Offset, ranges[b].Offset) })
	var reads []coalescedRead
	for _, i := range indexes {
		next := ranges[i]
		if len(reads) > 0 {
			last := &reads[len(reads)-1]
			size := max(last.location.End(), next.End()) - last.location.Offset
			if next.Offset <= last.location.End()+maxGap && size <= max(maxCoalescedBytes, last.location.Size) {
				last.location.Size, last.indexes = size, append(last.indexes, i)
				continue
			}
		}
		reads = append(reads, coalescedRead{location: next, indexes: []int{i}})
	}
	return reads
}

func (s *source) getCachedRange(location segment.Range) ([]byte, bool) {
	if s.bypassesCaches {
		return nil, false
	}
	return s.query.worker.ranges.Get(s.query.tenant.Ref(), rangeKey{s.file.ID(), location})
}

// cacheRange adds a copy of data to the byte range cache. A fill adds nothing, since its slices replace the file.
func (s *source) cacheRange(location segment.Range, data []byte) {
	query, ranges := s.query, s.query.worker.ranges
	if s.isFill() || !ranges.Accepts(location.Size) || !admitToCache(&query.cachedRangeBytes, location.Size, query.worker.config.CacheBytes/4) {
		return
	}
	ranges.Put(query.tenant.Ref(), query.tenant.Limits.Weight, rangeKey{s.file.ID(), location}, bytes.Clone(data), location.Size)
}
