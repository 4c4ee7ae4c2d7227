package segment

import (
	"slices"
	"sort"
	"unsafe"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// RequestQuery asks whether a request ID is stored with an anchor time in an inclusive range, or in the buckets that this range overlaps.
type RequestQuery struct {
	ID                           batch.RequestID
	MinAnchorTime, MaxAnchorTime int64
}

// GetTimeRange returns the inclusive times that a file with the ID overlaps.
func (q *RequestQuery) GetTimeRange() (minTime, maxTime int64) {
	first, last := q.getEntries()
	return getBucketTimes(first.key).first, getBucketTimes(last.key).last
}

// getEntries returns the entries that the ID would have in the first and in the last bucket.
func (q *RequestQuery) getEntries() (first, last requestEntry) {
	return newRequestEntry(q.ID, q.MinAnchorTime), newRequestEntry(q.ID, q.MaxAnchorTime)
}

// AppendRequestBlocks appends the blocks that may have the ID of query, which is usually one for each bucket.
func (f *Footer) AppendRequestBlocks(destination []*RequestBlock, query *RequestQuery) []*RequestBlock {
	first, last := query.getEntries()
	index := sort.Search(len(f.requestBlocks), func(index int) bool { return f.requestBlocks[index].lastKey >= first.key })
	for ; index < len(f.requestBlocks) && f.requestBlocks[index].firstKey <= last.key; index++ {
		block := &f.requestBlocks[index]
		if findNextKey(max(block.firstKey, first.key), first.key) <= block.lastKey {
			destination = append(destination, block)
		}
	}
	return destination
}

// findNextKey returns the first key from start on that has the ID prefix of key. The distance wraps at the end of a bucket.
func findNextKey(start, key int64) int64 { return start + int64(uint32(key)-uint32(start)) }

// RequestIDList is a decoded [RequestBlock]. It is immutable.
type RequestIDList struct {
	entries []requestEntry
}

// Decode verifies and decodes data, the bytes of b.Range.
func (b *RequestBlock) Decode(data []byte) (RequestIDList, error) {
	entries, err := b.appendEntries(nil, data)
	return RequestIDList{entries}, err
}

// Contains reports whether l has the ID of query.
func (l RequestIDList) Contains(query *RequestQuery) bool {
	first, last := query.getEntries()
	for target, entries := first, l.entries; len(entries) > 0; target.key += 1 << requestPrefixBits {
		target.key = findNextKey(max(target.key, entries[0].key), first.key)
		index, isFound := slices.BinarySearchFunc(entries, target, compareRequestEntries)
		if entries = entries[index:]; isFound || target.key >= last.key {
			return isFound && target.key <= last.key
		}
	}
	return false
}

// MemorySize returns the approximate heap size of the list in bytes.
func (l RequestIDList) MemorySize() int { return cap(l.entries) * int(unsafe.Sizeof(requestEntry{})) }
