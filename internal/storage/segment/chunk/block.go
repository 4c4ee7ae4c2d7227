// Package chunk encodes and decodes one column of one row group.
//
// A chunk is a standard Parquet column chunk followed by a trailer that other
// Parquet readers never see. The body of each page is a concatenation of
// blocks, each compressed on its own, and the trailer lists the blocks. So the
// decoder parses no Thrift, and decompresses only the blocks that it needs.
package chunk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/zorvane/zorvane/internal/platform/varint"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

const (
	// MaxLevelCount bounds the rows of a chunk, and the entries of its dictionary.
	MaxLevelCount = 1 << 27
	// MaxSize bounds the stored and the uncompressed bytes of a new chunk, and the blocks and the decoded text of any chunk.
	MaxSize = 1 << 30
	// MaxTextSize replaces it for reading DELTA_BYTE_ARRAY, in which format version 1 may repeat a large value in every page.
	MaxTextSize = 1 << 40
)

var errMalformedTrailer = errors.New("malformed chunk trailer")

// role is the content of a block.
type role uint8

// The roles, in the order in which they occur. A data page is an optional
// roleRepetitions, a rolePresence, an optional roleLengths and a roleValues.
const (
	roleDictionary role = iota
	roleRepetitions
	rolePresence
	roleLengths
	roleValues

	// roleFilters follows the last page (in version 1, it lies in its header), and holds a token filter for each block of text. Only a repeated
	// column has repetition levels, and it has no filters, so the two share a number. Readers may ignore the block.
	roleFilters = roleRepetitions
)

// block is an entry of the trailer.
type block struct {
	role role
	// isCompressed selects the chunk's codec. Otherwise the bytes are used in place.
	isCompressed bool
	// offset and size locate the bytes within the chunk.
	offset, size, uncompressedSize int
	// count is the number of entries, levels or values. That of roleLengths may be 0 if each byte of the page is a character.
	count int
}

// appendTrailer appends the trailer of a chunk.
func appendTrailer(destination []byte, layout *parquet.ChunkLayout, blocks []block) []byte {
	start := len(destination)
	destination = append(destination, byte(layout.Codec), byte(layout.Encoding))
	destination = varint.AppendCount(destination, layout.LevelCount)
	destination = varint.AppendCount(destination, layout.UncompressedSize)
	destination = varint.AppendCount(destination, layout.DictionarySize)
	previousEnd := 0
	for index := range blocks {
		entry := &blocks[index]
		if entry.isCompressed {
			destination = varint.AppendCount(append(destination, byte(entry.role)<<1|1), entry.uncompressedSize)
		} else {
			destination = append(destination, byte(entry.role)<<1)
		}
		destination = varint.AppendCount(destination, entry.offset-previousEnd)
		destination = varint.AppendCount(destination, entry.size)
		destination = varint.AppendCount(destination, entry.count)
		previousEnd = entry.offset + entry.size
	}
	return binary.LittleEndian.AppendUint32(destination, uint32(len(destination)-start))
}

// ParseLayout returns the layout of the Parquet pages in data, a whole chunk.
func ParseLayout(data []byte) (parquet.ChunkLayout, error) {
	layout, blocks, err := parseTrailer(data, nil)
	if last := len(blocks) - 1; last >= 0 && blocks[last].role == roleFilters {
		layout.Size = blocks[last].offset
	}
	return layout, err
}

// GetUncompressedSize returns the size of the pages in data, a whole chunk. It does not validate the trailer.
func GetUncompressedSize(data []byte) int {
	layout, _ := parseTrailerHeader(data)
	return layout.UncompressedSize
}

func parseTrailerHeader(data []byte) (layout parquet.ChunkLayout, cursor varint.Cursor) {
	end := len(data) - 4
	if end < 0 || int(binary.LittleEndian.Uint32(data[end:])) > end {
		return layout, varint.Cursor{Failed: true}
	}
	layout.Size = end - int(binary.LittleEndian.Uint32(data[end:]))
	cursor.Rest = data[layout.Size:end]
	layout.Codec = parquet.Codec(cursor.ReadCount(int(parquet.CodecZstd)))
	layout.Encoding = parquet.Encoding(cursor.ReadCount(int(parquet.EncodingDictionary)))
	layout.LevelCount = cursor.ReadCount(MaxLevelCount)
	layout.UncompressedSize = cursor.ReadCount(MaxTextSize)
	cursor.Require(layout.UncompressedSize <= MaxSize || layout.Encoding == parquet.EncodingDeltaByteArray)
	layout.DictionarySize = cursor.ReadCount(layout.Size)
	return layout, cursor
}

// parseTrailer appends the blocks of data, a whole chunk, to blocks.
func parseTrailer(data []byte, blocks []block) (parquet.ChunkLayout, []block, error) {
	layout, cursor := parseTrailerHeader(data)
	for previousEnd, remainingSize := 0, layout.UncompressedSize; len(cursor.Rest) > 0; {
		tag := cursor.ReadCount(int(roleValues)<<1 | 1)
		entry := block{role: role(tag >> 1), isCompressed: tag&1 != 0}
		if entry.isCompressed {
			entry.uncompressedSize = cursor.ReadCount(min(remainingSize, MaxSize))
		}
		entry.offset = previousEnd + cursor.ReadCount(layout.Size-previousEnd)
		entry.size = cursor.ReadCount(layout.Size - entry.offset)
		entry.count = cursor.ReadCount(MaxLevelCount)
		if !entry.isCompressed {
			entry.uncompressedSize = entry.size
		}
		previousEnd, remainingSize = entry.offset+entry.size, remainingSize-entry.uncompressedSize
		blocks = append(blocks, entry)
	}
	if cursor.Failed {
		return layout, blocks, errMalformedTrailer
	}
	return layout, blocks, nil
}

// zstdDecoders is a pool because a zstd.Decoder holds several hundred KiB, and
// a shared one limits its concurrency with a channel.
var zstdDecoders = sync.Pool{New: func() any {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(false), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		panic(fmt.Sprintf("invalid zstd decoder options: %v", err))
	}
	return decoder
}}

// decompressionPadding is spare output capacity that enables the zstd decoder's wide copies.
const decompressionPadding = 64

// appendDecompressed appends the uncompressedSize bytes that source holds.
func appendDecompressed(destination, source []byte, codec parquet.Codec, uncompressedSize int) ([]byte, error) {
	start, end := len(destination), len(destination)+uncompressedSize
	destination = parquet.Resize(destination, end+decompressionPadding)
	var output []byte
	var err error
	if codec == parquet.CodecZstd {
		decoder, _ := zstdDecoders.Get().(*zstd.Decoder)
		output, err = decoder.DecodeAll(source, destination[start:start:len(destination)])
		zstdDecoders.Put(decoder)
	} else if size, _ := s2.DecodedLen(source); size == uncompressedSize {
		output, err = s2.Decode(destination[start:end], source)
	}
	if err != nil {
		return destination[:start], fmt.Errorf("decompress block: %w", err)
	}
	if len(output) != uncompressedSize {
		return destination[:start], fmt.Errorf("block decompresses to %d bytes, expected %d", len(output), uncompressedSize)
	}
	// The zstd decoder writes in place unless it needs more capacity.
	if uncompressedSize > 0 && &output[0] != &destination[start] {
		copy(destination[start:], output)
	}
	return destination[:end], nil
}

// ViewFloatBits returns the IEEE 754 bit patterns of values without a copy, so
// that one implementation handles both 64-bit types and preserves NaN and -0.
func ViewFloatBits(values []float64) []int64 {
	return unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(values))), cap(values))[:len(values)] //nolint:gosec // Both types are 8 bytes without pointers.
}

// viewAsFloats is the inverse of ViewFloatBits.
func viewAsFloats(values []int64) []float64 {
	return unsafe.Slice((*float64)(unsafe.Pointer(unsafe.SliceData(values))), cap(values))[:len(values)] //nolint:gosec // Both types are 8 bytes without pointers.
}
