package body

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/zorvane/zorvane/internal/ingest/inflate"
)

// Encoding is a compression format.
type Encoding uint8

// The supported encodings. Snappy is the block format, or the framing format if the input starts with its identifier.
const (
	Identity Encoding = iota
	Gzip
	Zstd
	Deflate
	Snappy
	// GzipLines is Gzip, but the stream may also end with its only flush, after a line feed. Logstash sends the parts of a large batch
	// so. A stream that is cut anywhere else is invalid. No header names this encoding.
	GzipLines
)

var encodingNames = [...]string{Identity: "identity", Gzip: "gzip", Zstd: "zstd", Deflate: "deflate", Snappy: "snappy", GzipLines: "gzip"}

// encodingAliases are the other names in use: the first from RFC 9110, the others from the OpenTelemetry Collector.
var encodingAliases = map[string]Encoding{"x-gzip": Gzip, "zlib": Deflate, "x-snappy-framed": Snappy}

// String returns the encoding's name in a Content-Encoding header.
func (e Encoding) String() string {
	return encodingNames[e]
}

// ParseEncoding returns the encoding that a Content-Encoding header names.
func ParseEncoding(header string) (encoding Encoding, isSupported bool) {
	for index, name := range encodingNames {
		if strings.EqualFold(header, name) {
			return Encoding(index), true
		}
	}
	if header == "" {
		return Identity, true
	}
	encoding, isSupported = encodingAliases[strings.ToLower(header)]
	return encoding, isSupported
}

// EstimateSize returns the decompressed size that source declares, or its length if that is larger. The sender controls the
// declared size, so it is only a hint.
func (e Encoding) EstimateSize(source []byte) int {
	var size uint64
	switch e {
	case Gzip, GzipLines:
		if len(source) >= 4 {
			size = uint64(binary.LittleEndian.Uint32(source[len(source)-4:]))
		}
	case Zstd:
		var header zstd.Header
		if header.Decode(source) == nil {
			size = header.FrameContentSize
		}
	case Snappy:
		if !isFramedSnappy(source) {
			size, _ = binary.Uvarint(source)
		}
	case Identity, Deflate:
	}
	return max(int(min(size, 1<<30)), len(source))
}

// Decompress returns source, decompressed, or ErrTooLarge if that exceeds maxBytes. Whatever source expands to, it uses
// little more than maxBytes of memory and the time to fill them.
func (e Encoding) Decompress(source []byte, maxBytes int) (*Buffer, error) {
	buffer := GetBuffer(maxBytes + zstdBlockBytes)
	var err error
	switch {
	case e == Identity || len(source) == 0:
		buffer.Bytes = append(buffer.Bytes, source...)
	case e == Zstd:
		err = decompressZstd(buffer, source)
	case e == Snappy && isFramedSnappy(source):
		err = decompressFramedSnappy(buffer, source, maxBytes)
	case e == Snappy:
		err = decompressSnappy(buffer, source, maxBytes)
	default:
		err = e.inflate(buffer, source)
	}
	if len(buffer.Bytes) > maxBytes || errors.Is(err, ErrTooLarge) {
		err = ErrTooLarge
	} else if err != nil {
		err = fmt.Errorf("body is not valid %s: %w", e, err)
	}
	if err != nil {
		buffer.Release()
		return nil, err
	}
	return buffer, nil
}

// maxZstdWindowBytes is the largest window that the zstd command uses without --long. The output buffer serves as the
// window, so a large one costs no memory.
const maxZstdWindowBytes = 128 << 20

// zstdBlockBytes is the capacity that an output buffer has beyond the limit. The zstd decoder reports a block that does not
// fit as corrupt, so a whole block must fit for the output to pass the limit first. It also covers inflate.OutputSlack.
const zstdBlockBytes = 128 << 10

var zstdDecoders = sync.Pool{New: func() any {
	decoder, err := zstd.NewReader(nil,
		zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
	if err != nil {
		panic("BUG: invalid zstd decoder options: " + err.Error())
	}
	return decoder
}}

func decompressZstd(buffer *Buffer, source []byte) error {
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	decoded, err := decoder.DecodeAll(source, buffer.Bytes)
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return ErrTooLarge
	}
	if decoded != nil {
		buffer.Bytes = decoded
	}
	return err
}

func decompressSnappy(buffer *Buffer, source []byte, maxBytes int) error {
	size, err := s2.DecodedLen(source)
	if err != nil {
		return err
	}
	if size > maxBytes {
		return ErrTooLarge
	}
	buffer.Bytes = buffer.Bytes[:size]
	_, err = s2.Decode(buffer.Bytes, source)
	return err
}

// isFramedSnappy reports whether source starts with the stream identifier. No block does: its first element would be a copy.
// The Collector's gRPC exporter sends this format under the name "snappy".
func isFramedSnappy(source []byte) bool {
	return bytes.HasPrefix(source, []byte("\xff\x06\x00\x00sNaPpY"))
}

// maxSnappyChunkBytes is the framing format's limit on the decoded size of a chunk.
const maxSnappyChunkBytes = 64 << 10

func decompressFramedSnappy(buffer *Buffer, source []byte, maxBytes int) error {
	reader := s2.NewReader(bytes.NewReader(source), s2.ReaderMaxBlockSize(maxSnappyChunkBytes))
	_, err := fillBuffer(buffer, io.LimitReader(reader, int64(maxBytes)+1))
	return err
}

var inflaters = sync.Pool{New: func() any { return new(inflate.Decoder) }}

func (e Encoding) inflate(buffer *Buffer, source []byte) (err error) {
	decoder := inflaters.Get().(*inflate.Decoder)
	defer inflaters.Put(decoder)
	if e == Gzip || e == GzipLines {
		buffer.Bytes, err = decoder.AppendGzip(buffer.Bytes, source)
		if e == GzipLines && errors.Is(err, inflate.ErrEndsAtFirstFlush) && bytes.HasSuffix(buffer.Bytes, []byte("\n")) {
			return nil
		}
	} else {
		// HTTP defines deflate as the zlib format, but Loki's clients send it without the zlib header.
		appendStream := decoder.AppendDeflate
		if inflate.HasZlibHeader(source) {
			appendStream = decoder.AppendZlib
		}
		for len(source) > 0 && err == nil {
			buffer.Bytes, source, err = appendStream(buffer.Bytes, source)
		}
	}
	if errors.Is(err, inflate.ErrOutputFull) {
		return ErrTooLarge
	}
	return err
}
