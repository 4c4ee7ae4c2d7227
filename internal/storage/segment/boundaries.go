package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// boundarySearchSize is the size of each read of the search for the start of a file.
const boundarySearchSize = 64 << 10

// ListFiles returns the files of an object that is a concatenation of segments, in order and without their checksums. It reads little more
// than their footers, and returns [ErrCorrupt] for any other object.
func ListFiles(object io.ReaderAt, size int64) (files []Info, err error) {
	for end := size; end > 0; end -= files[len(files)-1].Size {
		footer, metadataStart, err := readFooterBefore(object, end)
		if err != nil {
			return nil, err
		}
		// The index does not have the size of the all-null pages, which lie between its data and the metadata.
		start, err := findFileStart(object, metadataStart-footer.getDataEnd())
		if err != nil {
			return nil, err
		}
		files = append(files, footer.buildInfo(end-start, 0))
	}
	slices.Reverse(files)
	return files, nil
}

func readRange(object io.ReaderAt, start, end int64) ([]byte, error) {
	if start < 0 || start > end {
		return nil, newCorruptionError("a footer refers to the bytes from %d to %d", start, end)
	}
	data := make([]byte, end-start)
	_, err := object.ReadAt(data, start)
	return data, err
}

// readFooterBefore parses the footer of the file that ends at end, and returns the offset of its Parquet metadata.
func readFooterBefore(object io.ReaderAt, end int64) (footer *Footer, metadataStart int64, err error) {
	suffix, err := readRange(object, end-int64(indexSuffixSize+parquet.FileEndSize), end)
	if err != nil {
		return nil, 0, err
	} else if string(suffix[8:][:len(indexMagic)]) != indexMagic {
		return nil, 0, newCorruptionError("no segment ends at offset %d", end)
	}
	tail, err := readRange(object, end-int64(len(suffix))-int64(binary.LittleEndian.Uint32(suffix[4:])), end)
	if err == nil {
		footer, err = ParseFooter(tail, end)
	}
	const sizeAndMagicSize = 4 + len(parquet.Magic)
	return footer, end - int64(sizeAndMagicSize) - int64(binary.LittleEndian.Uint32(suffix[len(suffix)-sizeAndMagicSize:])), err
}

// getDataEnd returns the offset after the last range that the index describes.
func (f *Footer) getDataEnd() int64 {
	switch {
	case len(f.requestBlocks) > 0:
		return f.requestBlocks[len(f.requestBlocks)-1].Range.End()
	case len(f.stripes) > 0:
		return f.stripes[len(f.stripes)-1].location.End()
	}
	return f.RowGroups[len(f.RowGroups)-1].Range.End()
}

// findFileStart returns the greatest offset up to maxStart at which another file ends, or else 0.
func findFileStart(object io.ReaderAt, maxStart int64) (int64, error) {
	const magicSize = int64(len(parquet.Magic))
	for end := maxStart + magicSize; end >= 2*magicSize; {
		start := max(0, end-boundarySearchSize)
		data, err := readRange(object, start, end)
		if err != nil {
			return 0, err
		}
		index := int64(bytes.LastIndex(data, []byte(parquet.Magic+parquet.Magic)))
		if end = start + max(index, 0) + 2*magicSize - 1; index >= 0 {
			if _, _, err := readFooterBefore(object, start+index+magicSize); !errors.Is(err, ErrCorrupt) { // An event may have those bytes.
				return start + index + magicSize, err
			}
		}
	}
	return 0, nil
}
