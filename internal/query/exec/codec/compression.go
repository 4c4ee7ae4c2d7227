package codec

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/zorvane/zorvane/internal/query/queryresult"
)

const (
	// compressedTag replaces partialVersion in a piece that holds a zstd frame of another piece.
	compressedTag = 0x80 | partialVersion
	// Pieces outside these sizes stay as they are. The upper one bounds the time between two chances to yield.
	minCompressedBytes, maxCompressedBytes = 1 << 10, 1 << 20
)

// The constructors fail only for invalid options.
var (
	compressors = sync.Pool{New: func() any {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(128<<10))
		return compressor
	}}
	decompressors = sync.Pool{New: func() any {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxCompressedBytes))
		return decompressor
	}}
)

func isCompressed(piece queryresult.SharedBytes) bool {
	return len(piece) > 0 && piece[0] == compressedTag
}

// IsCompressible reports whether CompressPiece accepts piece.
func IsCompressible(piece queryresult.SharedBytes) bool {
	return len(piece) >= minCompressedBytes && len(piece) <= maxCompressedBytes && !isCompressed(piece)
}

// CompressPiece returns a piece that merges like piece, for one that is kept long and read seldom. REQUIRES: IsCompressible(piece).
func CompressPiece(piece queryresult.SharedBytes) queryresult.SharedBytes {
	compressor := compressors.Get().(*zstd.Encoder)
	defer compressors.Put(compressor)
	return slices.Clone(compressor.EncodeAll(piece, append(make([]byte, 0, len(piece)), compressedTag)))
}

// DecompressPiece is the inverse of CompressPiece. It returns any other piece as it is.
func DecompressPiece(piece queryresult.SharedBytes) (queryresult.SharedBytes, error) {
	if !isCompressed(piece) {
		return piece, nil
	}
	decompressor := decompressors.Get().(*zstd.Decoder)
	defer decompressors.Put(decompressor)
	data, err := decompressor.DecodeAll(piece[1:], nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformedPartial, err)
	}
	return data, nil
}

// HasCompressedPiece reports whether partial has a result of CompressPiece.
func HasCompressedPiece(partial queryresult.Partial) bool {
	return slices.ContainsFunc(partial, isCompressed)
}
