package tokenindex

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"sort"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// TargetPartSize is the usual size of a part, and so the output of one step of a merge.
	TargetPartSize = 64 << 20
	// maxPartSize is reached only by tokens that were chosen for their hashes, or by one file with very many.
	maxPartSize = 4 * TargetPartSize
)

// Part describes the object with the keys from FirstKey to before EndKey.
type Part struct {
	_ struct{} `cbor:",toarray"`
	// Name and Locations are those of the object.
	Name             string
	Locations        []string
	FirstKey, EndKey Key
	PageCount        int
	// MaxError is the largest distance between the page of a key and the one that interpolation predicts.
	MaxError int
}

// NewPart returns the part with the given index among count equal ranges of keys. It has no pages yet.
func NewPart(name string, index, count int) Part {
	return Part{Name: name, FirstKey: endKey * Key(index) / Key(count), EndKey: endKey * Key(index+1) / Key(count)}
}

// CountParts returns the number of parts for about byteCount bytes.
func CountParts(byteCount int64) int { return int(byteCount/TargetPartSize) + 1 }

// GetSize returns the size of the part's object. A part without pages has no object.
func (p *Part) GetSize() int64 { return int64(p.PageCount) * pageSize }

func (p *Part) predictPage(key Key) int {
	high, low := bits.Mul64(uint64(key-p.FirstKey), uint64(p.PageCount))
	page, _ := bits.Div64(high, low, uint64(p.EndKey-p.FirstKey))
	return int(page)
}

// findPages returns pages [start, end) that hold all of the part's keys from first to last. The part overlaps that range.
func (p *Part) findPages(first, last Key) (start, end int) {
	return max(p.predictPage(max(first, p.FirstKey))-p.MaxError, 0), min(p.predictPage(min(last, p.EndKey-1))+p.MaxError+1, p.PageCount)
}

// readPages returns the verified pages [start, end), of which there is at least one.
func (p *Part) readPages(ctx context.Context, read ReadFunc, start, end int) ([]byte, error) {
	nameChecksum := crc32c.Checksum([]byte(p.Name))
	return read.readVerified(ctx, objstore.Object{Name: p.Name, Locations: p.Locations}, int64(start)*pageSize, int64(end-start)*pageSize, func(data []byte) error {
		for index := start; index < end; index, data = index+1, data[pageSize:] {
			if actual, expected := computePageChecksum(nameChecksum, index, data), binary.LittleEndian.Uint32(data); actual != expected {
				return fmt.Errorf("%w: page %d has checksum %08x, expected %08x", ErrCorrupt, index, actual, expected)
			}
		}
		return nil
	})
}

// findFiles returns the posting list of key, which is in the part's range.
func (p *Part) findFiles(ctx context.Context, read ReadFunc, key Key, fileCount int) (files []uint16, err error) {
	start, end := p.findPages(key, key)
	if start == end {
		return nil, nil
	}
	data, err := p.readPages(ctx, read, start, end)
	if err != nil {
		return nil, err
	}
	index := max(sort.Search(end-start, func(index int) bool { return getFirstKey(data[index*pageSize:]) > key })-1, 0)
	postings, err := (&pageDecoder{fileCount: fileCount}).appendPostings(make([]posting, 0, pageSize), data[index*pageSize:])
	for _, element := range postings {
		if element.getKey() == key {
			files = append(files, uint16(element.getFile()))
		}
	}
	return files, err
}

// partWriter encodes sorted postings as the pages of a part.
type partWriter struct {
	part      Part
	fileCount int
	data      []byte

	// These describe the open page, if keyCount is positive.
	page              bitWriter
	firstKey, lastKey Key
	keyCount          int
	parameter         uint
}

// newPartWriter returns a writer of about expectedSize bytes.
func newPartWriter(part Part, fileCount int, expectedSize int64) *partWriter {
	return &partWriter{part: part, fileCount: fileCount, data: make([]byte, 0, min(expectedSize, maxPartSize)), page: bitWriter{buffer: new([2 * pageSize]byte)}}
}

// writePostings appends postings, which are sorted, distinct, and have larger keys than the earlier ones.
func (w *partWriter) writePostings(postings []posting) error {
	for len(postings) > 0 {
		key, length := postings[0].getKey(), 1
		for length < len(postings) && postings[length].getKey() == key {
			length++
		}
		if w.keyCount == 0 {
			if len(w.data) == 0 { // Later pages take the parameter from the one before.
				w.parameter = chooseRiceParameter(uint64(postings[len(postings)-1].getKey()-w.part.FirstKey), uint64(len(postings)))
			}
			w.firstKey, w.lastKey, w.page.position, w.page.pending = key, key-1, 8*pageHeaderSize, 0
		}
		previous := w.page
		w.page.writeRice(uint64(key-w.lastKey-1), w.parameter)
		if w.page.writeFiles(postings[:length], w.fileCount); w.page.position <= 8*pageSize {
			w.lastKey, w.keyCount, postings = key, w.keyCount+1, postings[length:]
			continue
		}
		w.page = previous
		if w.closePage(); len(w.data) >= maxPartSize {
			return fmt.Errorf("part %s exceeds the limit of %d bytes", w.part.Name, maxPartSize)
		}
	}
	return nil
}

func (w *partWriter) closePage() {
	page := w.page.buffer[:pageSize]
	clear(w.page.buffer[w.page.position/8:])
	w.page.writeBits(0, 0)
	binary.LittleEndian.PutUint64(page[firstKeyOffset:], uint64(w.firstKey))
	binary.LittleEndian.PutUint16(page[keyCountOffset:], uint16(w.keyCount))
	page[parameterOffset] = byte(w.parameter)
	w.data = append(w.data, page...)
	w.parameter, w.keyCount = chooseRiceParameter(uint64(w.lastKey-w.firstKey)+1-uint64(w.keyCount), uint64(w.keyCount)), 0
}

// finishPart returns the description and the bytes of the part.
func (w *partWriter) finishPart() (Part, []byte) {
	if w.keyCount > 0 {
		w.closePage()
	}
	part, nameChecksum := w.part, crc32c.Checksum([]byte(w.part.Name))
	part.PageCount, part.MaxError = len(w.data)/pageSize, 0
	for index := range part.PageCount {
		page, lastKey := w.data[index*pageSize:], part.EndKey-1
		if index+1 < part.PageCount {
			lastKey = getFirstKey(page[pageSize:]) - 1
		}
		binary.LittleEndian.PutUint32(page, computePageChecksum(nameChecksum, index, page))
		part.MaxError = max(part.MaxError, index-part.predictPage(getFirstKey(page)), part.predictPage(lastKey)-index)
	}
	return part, w.data
}
