package compactor

import (
	"io"
	"sort"
)

// partsReader reads the concatenation of parts, so that an upload needs no copy of its segments.
type partsReader struct {
	parts [][]byte
	// ends holds the offset after each part.
	ends []int64
}

func newPartsReader(parts [][]byte) *partsReader {
	reader, end := &partsReader{parts: parts, ends: make([]int64, len(parts))}, int64(0)
	for index, part := range parts {
		end += int64(len(part))
		reader.ends[index] = end
	}
	return reader
}

// ReadAt implements io.ReaderAt.
func (r *partsReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for index := sort.Search(len(r.ends), func(index int) bool { return r.ends[index] > offset }); count < len(buffer); index++ {
		if index == len(r.parts) {
			return count, io.EOF
		}
		part := r.parts[index]
		count += copy(buffer[count:], part[int64(len(part))-(r.ends[index]-offset-int64(count)):])
	}
	return count, nil
}
