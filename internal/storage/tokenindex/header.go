package tokenindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

const (
	// headerMagic ends with the format version. The rules of package token are part of it.
	headerMagic = "ZIX\x01"
	// maxHeaderSize rejects a listed size before it is allocated.
	maxHeaderSize = 16 << 20
	checksumSize  = 4
)

// FileKey identifies a file: a byte range of an immutable object.
type FileKey [16]byte

// NewFileKey returns the key of the file at offset of object.
func NewFileKey(object string, offset int64) FileKey {
	return xxh3.HashString128Seed(object, uint64(offset)).Bytes()
}

// Header describes an index. It is immutable once it is stored.
type Header struct {
	_ struct{} `cbor:",toarray"`
	// Files lists the covered files. A file's number is its position.
	Files []FileKey
	// UnreadFiles is sorted, and numbers the files that were corrupt or had too many tokens. They match every condition.
	UnreadFiles []uint16
	// Parts divide all keys, in order.
	Parts []Part
}

// Encode returns the contents of the header's object.
func (h *Header) Encode() ([]byte, error) {
	body, err := cbor.Marshal(h)
	data := append([]byte(headerMagic), body...)
	return binary.LittleEndian.AppendUint32(data, crc32c.Checksum(data)), err
}

// ReadHeader returns the header in object.
func ReadHeader(ctx context.Context, read ReadFunc, object ListedHeader) (header *Header, err error) {
	if object.Size < int64(len(headerMagic)+checksumSize) || object.Size > maxHeaderSize {
		return nil, fmt.Errorf("%w: header %s has %d bytes", ErrCorrupt, object.Name, object.Size)
	}
	_, err = read.readVerified(ctx, object.Object, 0, object.Size, func(data []byte) (err error) {
		header, err = decodeHeader(data)
		return err
	})
	return header, err
}

func decodeHeader(data []byte) (*Header, error) {
	data, checksum := data[:len(data)-checksumSize], binary.LittleEndian.Uint32(data[len(data)-checksumSize:])
	body, hasMagic := bytes.CutPrefix(data, []byte(headerMagic))
	if actual := crc32c.Checksum(data); actual != checksum || !hasMagic {
		return nil, fmt.Errorf("%w: the header has magic %q and checksum %08x, expected %q and %08x", ErrCorrupt, data[:len(headerMagic)], actual, headerMagic, checksum)
	}
	header := new(Header)
	if err := cbor.Unmarshal(body, header); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	nextKey, isValid := Key(0), len(header.Files) > 0 && len(header.Files) <= MaxFileCount
	for _, part := range header.Parts {
		isValid = isValid && part.FirstKey == nextKey && part.EndKey > nextKey && uint(part.PageCount) <= maxPartSize/pageSize && uint(part.MaxError) <= uint(part.PageCount)
		nextKey = part.EndKey
	}
	if !isValid || nextKey != endKey || slices.ContainsFunc(header.UnreadFiles, func(file uint16) bool { return int(file) >= len(header.Files) }) {
		return nil, fmt.Errorf("%w: the header's %d files and %d parts are inconsistent", ErrCorrupt, len(header.Files), len(header.Parts))
	}
	return header, nil
}

// GetSize returns the bytes of the index's parts.
func (h *Header) GetSize() (size int64) {
	for index := range h.Parts {
		size += h.Parts[index].GetSize()
	}
	return size
}

// ListOverlappingParts returns the parts that have keys of other.
func (h *Header) ListOverlappingParts(other *Part) []Part {
	return h.Parts[h.findPart(other.FirstKey) : h.findPart(other.EndKey-1)+1]
}

func (h *Header) findPart(key Key) int {
	return sort.Search(len(h.Parts), func(index int) bool { return h.Parts[index].EndKey > key })
}

// FindFiles returns the sorted numbers of the files that may have key, apart from UnreadFiles. It makes at most one read, unless a copy is corrupt.
func (h *Header) FindFiles(ctx context.Context, read ReadFunc, key Key) ([]uint16, error) {
	return h.Parts[h.findPart(key)].findFiles(ctx, read, key, len(h.Files))
}
