package segment

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/varint"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// The format is specified in docs/formats/segment.md.
const (
	// requestBucketBits is the logarithm of the nanoseconds in a bucket, about 9 minutes.
	requestBucketBits = 39
	// An entry keeps 80 bits of an ID. Only the IDs of one tenant, table and bucket can collide.
	requestPrefixBits, requestSuffixSize = 32, 6
	maxBlockRequestCount                 = 2048
	memoryPerRequestID                   = 32
	maxRequestBlockSize                  = maxBlockRequestCount * (binary.MaxVarintLen64 + requestSuffixSize)
)

// The fingerprints of an erased row can be larger than that row was.
const (
	// MaxSizePerErasedRow bounds their size in a file.
	MaxSizePerErasedRow = 3 * (binary.MaxVarintLen64 + requestSuffixSize)
	// MemoryPerErasedRow is about their size in a [RequestIDSet] while it grows.
	MemoryPerErasedRow = 2 * memoryPerRequestID
)

// requestEntry is one stored request ID. The high bits of key are the bucket of the request's anchor time, and the low bits start the ID.
type requestEntry struct {
	key    int64
	suffix [requestSuffixSize]byte
}

func newRequestEntry(id batch.RequestID, anchorTime int64) requestEntry {
	return requestEntry{
		key:    anchorTime>>requestBucketBits<<requestPrefixBits | int64(binary.BigEndian.Uint32(id[:])),
		suffix: [requestSuffixSize]byte(id[requestPrefixBits/8:]),
	}
}

func compareRequestEntries(left, right requestEntry) int {
	if left.key != right.key {
		return cmp.Compare(left.key, right.key)
	}
	return bytes.Compare(left.suffix[:], right.suffix[:])
}

// getBucketTimes returns the bounds of the bucket in key.
func getBucketTimes(key int64) timeRange {
	first := key >> requestPrefixBits << requestBucketBits
	return timeRange{first, GetBucketEnd(first)}
}

// GetBucketEnd returns the latest anchor time of a request ID or fingerprint in a file whose rows end at maxTime.
func GetBucketEnd(maxTime int64) int64 { return maxTime | (1<<requestBucketBits - 1) }

// RequestIDSet holds the request IDs and the fingerprints of events that are not in a file yet. The zero value is empty.
//
// Invariant: a file takes an ID only if its time range overlaps the ID's bucket. So a lookup needs only the files that overlap
// [RequestQuery.GetTimeRange], whether or not the rows of the request still exist.
type RequestIDSet struct {
	entries []requestEntry
}

// AddRequest inserts the ID of a record, unless no retry can have it.
func (s *RequestIDSet) AddRequest(header *batch.Header) {
	if times, isIDStored := header.GetRequestTimes(); isIDStored {
		s.entries = append(s.entries, newRequestEntry(header.GetStoredRequestID(), times.AnchorTime))
	}
}

// AddRecord inserts the IDs that the file of record must have, and returns the rows for that file.
func (s *RequestIDSet) AddRecord(record *batch.Record) *batch.Batch {
	rows := record.AddKeyColumns()
	s.AddRequest(&record.Header)
	s.addFingerprints(rows.ListIDFingerprints())
	s.addFingerprints(rows.ListKeyTimeFingerprints())
	s.addFingerprints(record.ListKeyFingerprints())
	return rows
}

// AddErasedRows inserts the fingerprints of rows, so that no lookup misses their events. rows has all columns.
func (s *RequestIDSet) AddErasedRows(rows *batch.Batch) {
	s.addFingerprints(rows.ListErasedFingerprints())
}

func (s *RequestIDSet) addFingerprints(fingerprints []batch.Fingerprint) {
	for _, fingerprint := range fingerprints {
		s.entries = append(s.entries, newRequestEntry(fingerprint.ID, fingerprint.AnchorTime))
	}
}

// AddInput inserts the request IDs of a segment.
func (s *RequestIDSet) AddInput(ctx context.Context, input Input) error {
	footer, err := input.readFooter(ctx)
	if err != nil {
		return err
	}
	return s.addBlocks(ctx, footer, input.Reader)
}

// EstimateRequestIDMemory returns about the size that the request IDs of f add to a [RequestIDSet] while it grows.
func (f *Footer) EstimateRequestIDMemory() (size int64) {
	for _, block := range f.requestBlocks {
		size += block.Range.Size / (1 + requestSuffixSize) * memoryPerRequestID
	}
	return size
}

func (s *RequestIDSet) addBlocks(ctx context.Context, footer *Footer, reader RangeReader) error {
	for _, block := range footer.requestBlocks {
		data, err := readExactRange(ctx, reader, block.Range)
		if err == nil {
			s.entries, err = block.appendEntries(s.entries, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// takeEntries removes the entries whose buckets overlap times, and returns them in order. s may be nil.
func (s *RequestIDSet) takeEntries(times timeRange) []requestEntry {
	if s == nil {
		return nil
	}
	slices.SortFunc(s.entries, compareRequestEntries)
	s.entries = slices.Compact(s.entries)
	start := sort.Search(len(s.entries), func(index int) bool { return getBucketTimes(s.entries[index].key).last >= times.first })
	end := sort.Search(len(s.entries), func(index int) bool { return getBucketTimes(s.entries[index].key).first > times.last })
	taken := s.entries[start:end]
	s.entries = slices.Concat(s.entries[:start], s.entries[end:])
	return taken
}

// AppendRowlessSegment moves the remaining IDs to a segment without rows, which it appends to destination. If there are none, it
// returns destination and an Info of size 0.
func (s *RequestIDSet) AppendRowlessSegment(destination []byte) ([]byte, Info, error) {
	if s == nil || len(s.entries) == 0 {
		return destination, Info{}, nil
	}
	var file fileWriter
	file.beginFile(destination, nil)
	info, err := file.endFile(s)
	return file.buffer, info, err
}

// RequestBlock locates a run of stored request IDs.
type RequestBlock struct {
	Range             Range
	firstKey, lastKey int64
	checksum          uint32
}

// writeRequestIDs writes entries, which are in order, as blocks.
func (w *fileWriter) writeRequestIDs(entries []requestEntry) error {
	for run := range slices.Chunk(entries, maxBlockRequestCount) {
		offset, bufferStart, previousKey := w.getOffset(), len(w.buffer), run[0].key
		for _, entry := range run {
			w.buffer, previousKey = append(binary.AppendUvarint(w.buffer, uint64(entry.key-previousKey)), entry.suffix[:]...), entry.key
		}
		data := w.buffer[bufferStart:]
		w.footer.requestBlocks = append(w.footer.requestBlocks, RequestBlock{Range{offset, int64(len(data))}, run[0].key, previousKey, crc32c.Checksum(data)})
		if err := w.flushIfFull(); err != nil {
			return err
		}
	}
	return nil
}

func (f *Footer) appendRequestBlocks(destination []byte) []byte {
	destination = varint.AppendCount(destination, len(f.requestBlocks))
	for _, block := range f.requestBlocks {
		destination = binary.AppendVarint(binary.AppendVarint(destination, block.firstKey), block.lastKey-block.firstKey)
		destination = binary.LittleEndian.AppendUint32(varint.AppendCount(destination, int(block.Range.Size)), block.checksum)
	}
	return destination
}

// readRequestBlocks returns the offset after the blocks, which start at offset.
func (f *Footer) readRequestBlocks(cursor *varint.Cursor, offset int64) int64 {
	f.requestBlocks = make([]RequestBlock, cursor.ReadCount(len(cursor.Rest)/7))
	for index := range f.requestBlocks {
		block := &f.requestBlocks[index]
		block.firstKey = cursor.ReadInt64()
		block.lastKey = block.firstKey + cursor.ReadInt64()
		block.Range, block.checksum = Range{offset, int64(cursor.ReadCount(maxRequestBlockSize))}, cursor.ReadUint32()
		offset = block.Range.End()
	}
	return offset
}

func (b *RequestBlock) appendEntries(entries []requestEntry, data []byte) ([]requestEntry, error) {
	if err := verifyRange(data, b.Range, b.checksum); err != nil {
		return nil, err
	}
	for key := b.firstKey; len(data) > 0; {
		difference, size := binary.Uvarint(data)
		if size <= 0 || len(data) < size+requestSuffixSize {
			return nil, newCorruptionError("the request IDs at offset %d are malformed", b.Range.Offset)
		}
		key += int64(difference)
		entries, data = append(entries, requestEntry{key, [requestSuffixSize]byte(data[size:])}), data[size+requestSuffixSize:]
	}
	return entries, nil
}
