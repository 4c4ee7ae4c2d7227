package chunk

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/zorvane/zorvane/internal/platform/varint"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

const (
	// minZstdBlockSize is the size below which a frame's tables cost more than they save.
	minZstdBlockSize = 128
	// maxZstdRawBlockSize is the largest raw block of a zstd frame.
	maxZstdRawBlockSize = 128 << 10
	// outputMargin is reserved after a page, so that the next header or trailer rarely reallocates the output.
	outputMargin = 4 << 10
)

// textLevel chooses between the zstd levels "fastest" and "better". The latter takes twice the time, and saves an eighth of
// real text but nothing where random numbers and IDs dominate (journal/clustering.md).
type textLevel uint8

const (
	textLevelFast textLevel = iota
	textLevelStrong
	// textLevelUndecided tries both on the first block.
	textLevelUndecided
)

// pageWriter assembles blocks into pages, and pages into a chunk. To add a
// block, append its bytes to body and call endBlock.
type pageWriter struct {
	output     []byte
	chunkStart int
	layout     parquet.ChunkLayout
	// body holds the uncompressed blocks of the current page, blocks[pageStart:].
	// Until the page ends, their offsets are relative to body.
	body      []byte
	blocks    []block
	pageStart int
	blockEnd  int

	compressed, fragment []byte
	// textLevel is the level for the strings of the current chunk.
	textLevel                  textLevel
	fastEncoder, strongEncoder *zstd.Encoder
}

func (w *pageWriter) beginChunk(destination []byte, layout parquet.ChunkLayout) {
	w.output, w.chunkStart, w.layout = destination, len(destination), layout
	w.body, w.blocks, w.pageStart, w.blockEnd = w.body[:0], w.blocks[:0], 0, 0
}

func (w *pageWriter) endBlock(blockRole role, count int) {
	size := len(w.body) - w.blockEnd
	w.blocks = append(w.blocks, block{role: blockRole, offset: w.blockEnd, size: size, uncompressedSize: size, count: count})
	w.blockEnd = len(w.body)
}

// endPage writes the current page, which has count entries or levels.
func (w *pageWriter) endPage(count int) {
	blocks, stored := w.blocks[w.pageStart:], w.body
	isDictionary := blocks[0].role == roleDictionary
	switch w.layout.Codec {
	case parquet.CodecZstd:
		stored = w.compressWithZstd(blocks)
	case parquet.CodecSnappy:
		stored = w.compressWithSnappy(blocks, isDictionary)
	case parquet.CodecNone:
	}
	headerStart := len(w.output)
	w.output = parquet.AppendPageHeader(w.output, parquet.PageHeader{
		IsDictionary: isDictionary, Encoding: w.layout.Encoding, Count: count, UncompressedSize: len(w.body), CompressedSize: len(stored),
	})
	w.layout.UncompressedSize += len(w.output) - headerStart + len(w.body)
	for index := range blocks {
		blocks[index].offset += len(w.output) - w.chunkStart
	}
	w.output = append(parquet.Reserve(w.output, len(stored)+outputMargin), stored...)
	if isDictionary {
		w.layout.DictionarySize = len(w.output) - w.chunkStart
	}
	w.body, w.pageStart, w.blockEnd = w.body[:0], len(w.blocks), 0
}

// endChunk appends filters as the roleFilters block, unless it is empty, and the trailer.
func (w *pageWriter) endChunk(filters []byte) ([]byte, parquet.ChunkLayout) {
	w.layout.Size = len(w.output) - w.chunkStart
	if len(filters) > 0 {
		w.output, w.blocks = append(w.output, filters...), append(w.blocks, block{role: roleFilters, offset: w.layout.Size, size: len(filters)})
	}
	output := appendTrailer(w.output, &w.layout, w.blocks)
	w.output = nil
	return output, w.layout
}

// compressWithZstd makes each block a frame. A concatenation of frames is a valid zstd stream.
func (w *pageWriter) compressWithZstd(blocks []block) []byte {
	output := w.compressed[:0]
	for index := range blocks {
		entry := &blocks[index]
		source, start := w.body[entry.offset:entry.offset+entry.size], len(output)
		if len(source) >= minZstdBlockSize && (entry.role == roleDictionary || !isSmallAndRandom(source)) {
			output = w.appendFrame(output, source, entry.role)
			// A block that shrinks by under 3% is not worth its decompression time.
			entry.isCompressed = len(output)-start < len(source)-len(source)/32 || len(source) > maxZstdRawBlockSize
		}
		if entry.isCompressed {
			entry.offset, entry.size = start, len(output)-start
			continue
		}
		// Magic number, no flags, a window of 128 KiB, and the header of a last raw block.
		header := uint32(len(source))<<3 | 1
		output = append(output[:start], 0x28, 0xb5, 0x2f, 0xfd, 0, 7<<3, byte(header), byte(header>>8), byte(header>>16))
		entry.offset = len(output)
		output = append(output, source...)
	}
	w.compressed = output
	return output
}

// isSmallAndRandom reports whether entropy coding would save a small block little more than the size of its table, which takes
// 10 µs to build. The collision entropy is a lower bound of the entropy, so the saving is overestimated.
func isSmallAndRandom(source []byte) bool {
	const maxSize, minSaving = 4 << 10, 96
	if len(source) > maxSize {
		return false
	}
	var counts [256]uint16
	pairCount, size := 1, float64(len(source))
	for _, value := range source {
		pairCount += int(counts[value])
		counts[value]++
	}
	entropyBits := math.Log2(size * (size - 1) / 2 / float64(pairCount))
	return size*(1-entropyBits/8) < minSaving+size/32
}

func (w *pageWriter) appendFrame(output, source []byte, blockRole role) []byte {
	if w.fastEncoder == nil {
		w.fastEncoder = newZstdEncoder(zstd.SpeedFastest)
	}
	isText := blockRole == roleDictionary || blockRole == roleValues && w.layout.Encoding == parquet.EncodingDeltaByteArray
	if !isText || w.textLevel == textLevelFast {
		return w.fastEncoder.EncodeAll(source, output)
	}
	if w.strongEncoder == nil {
		w.strongEncoder = newZstdEncoder(zstd.SpeedBetterCompression)
	}
	start := len(output)
	if output = w.strongEncoder.EncodeAll(source, output); w.textLevel == textLevelUndecided {
		const minSavingDivisor = 20
		fastSize := len(w.fastEncoder.EncodeAll(source, output)) - len(output)
		if w.textLevel = textLevelFast; len(output)-start < fastSize-fastSize/minSavingDivisor {
			w.textLevel = textLevelStrong
		}
	}
	return output
}

func newZstdEncoder(level zstd.EncoderLevel) *zstd.Encoder {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<20))
	if err != nil {
		panic(fmt.Sprintf("invalid zstd encoder options: %v", err))
	}
	return encoder
}

// compressWithSnappy makes each block of a dictionary page a fragment: Snappy elements that refer to no other block. The length
// of the page precedes them, and belongs to the block if there is only one. A data page is bit-packed, so it becomes one literal.
func (w *pageWriter) compressWithSnappy(blocks []block, isDictionary bool) []byte {
	output := varint.AppendCount(w.compressed[:0], len(w.body))
	if isDictionary {
		for index := range blocks {
			entry := &blocks[index]
			w.fragment = s2.EncodeSnappy(parquet.Resize(w.fragment, s2.MaxEncodedLen(entry.size)), w.body[entry.offset:][:entry.size])
			_, lengthSize := binary.Uvarint(w.fragment)
			entry.isCompressed, entry.offset, entry.size = true, len(output), len(w.fragment)-lengthSize
			output = append(output, w.fragment[lengthSize:]...)
		}
		if w.compressed = output; len(blocks) == 1 {
			blocks[0].offset, blocks[0].size = 0, len(output)
		}
		return output
	}
	length := uint32(len(w.body) - 1)
	lengthSize := (bits.Len32(length|1) + 7) / 8
	output = binary.LittleEndian.AppendUint32(append(output, byte(59+lengthSize)<<2), length)
	output = output[:len(output)-4+lengthSize]
	for index := range blocks {
		blocks[index].offset += len(output)
	}
	output = append(output, w.body...)
	w.compressed = output
	return output
}
