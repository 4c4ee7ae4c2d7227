// Package eventreader finds the events in a file or a stream as people and programs save them: compressed, in any encoding, as
// JSON, tables or log entries. Each event has its offsets in the text, and is marked if more input could change it.
package eventreader

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"errors"
	"io"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/csv"
)

// Format is the syntax of an input.
type Format string

// The formats.
const (
	FormatAuto Format = "auto"
	// FormatJSON is objects: one per line, concatenated, pretty-printed, in arrays or in an envelope. Any other line is a message.
	FormatJSON Format = "json"
	// FormatText makes each line the message of one event.
	FormatText Format = "text"
	// FormatMixed makes each log entry the message of one event, and each JSON object that event.
	FormatMixed Format = "mixed"
	// FormatCSV is a table with a header.
	FormatCSV Format = "csv"
	// FormatOTLP is OTLP/JSON export requests, as the Collector's file exporter writes them.
	FormatOTLP Format = "otlp"
)

// IsText reports whether the input is a log of lines, as opposed to JSON or a table.
func (f Format) IsText() bool { return f == FormatText || f == FormatMixed }

const (
	// ReadBufferBytes is the size of the buffer that DetectFormat and NewSplitter need.
	ReadBufferBytes    = 256 << 10
	lineEndSampleBytes = 64 << 10
	// Text may have maxStrayNULCount NUL bytes within binarySampleBytes, after its first line.
	binarySampleBytes = 512
	maxStrayNULCount  = 4
	// maxZstdWindowBytes is that of zstd --long=31.
	maxZstdWindowBytes = 1 << 31
)

var (
	// storageSuffix matches what rotation and compression append to a file name.
	storageSuffix = regexp.MustCompile(`([.-]\d[\d_-]*)?(\.(gz|zst|bz2))?$`)

	otlpStart = regexp.MustCompile(`^\s*\{\s*"resource(Logs|_logs|Spans|_spans|Metrics|_metrics)"`)
	jsonStart = regexp.MustCompile(`^\x1e?\s*(\{|\[\s*(\{|\]\s*$))`)
	// undecidedStart matches a prefix that more bytes can turn into otlpStart or jsonStart.
	undecidedStart = regexp.MustCompile(`^\x1e?\s*(\[\s*|\{\s*("\w*)?)?$`)
)

// BinaryInputError refuses an input that is not text.
type BinaryInputError string

func (e BinaryInputError) Error() string { return string(e) }

// peekUntil returns the start of input once isEnough holds for it, or the input or the buffer ends. It waits for no more of a pipe than that.
func peekUntil(input *bufio.Reader, isEnough func(start []byte) bool) (start []byte, err error) {
	for err == nil && !isEnough(start) {
		if _, err = input.Peek(len(start) + 1); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
			return nil, err
		}
		start, _ = input.Peek(input.Buffered())
	}
	return start, nil
}

func hasLineEnd(start []byte) bool { return bytes.IndexByte(start, '\n') >= 0 }

// DecodeInput returns input as uncompressed UTF-8. A nil charset is UTF-8. release frees the decompressor.
func DecodeInput(input io.Reader, charset encoding.Encoding) (text io.Reader, release func(), err error) {
	if input, release, err = DecompressInput(input); err != nil {
		return nil, nil, err
	}
	buffered, format, err := detectBinaryFormat(input)
	if format != "" {
		err = BinaryInputError("the input is " + format + " data, which is not supported: extract or export its contents as JSON, CSV or text")
	} else if err == nil {
		err = skipLeadingHole(buffered)
	}
	if err != nil {
		release()
		return nil, nil, err
	}
	decoder := unicode.BOMOverride(cmp.Or(charset, encoding.Nop).NewDecoder())
	return &lineEndReader{input: bufio.NewReaderSize(transform.NewReader(buffered, decoder), lineEndSampleBytes)}, release, nil
}

// lineEndReader replaces CR with LF, unless an LF precedes the first CR or is within lineEndSampleBytes of it. Among LF line ends,
// a CR redraws a progress bar.
type lineEndReader struct {
	input *bufio.Reader
	// lineEnd is 0 until the first CR or LF.
	lineEnd byte
}

func (r *lineEndReader) Read(output []byte) (int, error) {
	if r.lineEnd == 0 {
		start, err := r.input.Peek(max(r.input.Buffered(), 1))
		if err != nil {
			return 0, err
		}
		if index := bytes.IndexAny(start, "\r\n"); index < 0 {
			return r.input.Read(output[:min(len(output), len(start))])
		} else if index > 0 {
			return r.input.Read(output[:min(len(output), index)])
		}
		_, _ = peekUntil(r.input, hasLineEnd) // An error recurs after the buffered lines.
		start, _ = r.input.Peek(r.input.Buffered())
		if r.lineEnd = '\r'; hasLineEnd(start) || len(start) == 1 { // A last CR may be half of a CRLF.
			r.lineEnd = '\n'
		}
	}
	count, err := r.input.Read(output)
	if r.lineEnd == '\r' {
		for index, character := range output[:count] {
			if character == '\r' {
				output[index] = '\n'
			}
		}
	}
	return count, err
}

// skipLeadingHole discards the NUL bytes at the start of a log that was truncated while its writer had it open, as by logrotate's copytruncate.
func skipLeadingHole(input *bufio.Reader) error {
	const minHole = "\x00\x00\x00\x00" // No text starts with this, in any encoding.
	start, err := input.Peek(input.Buffered())
	if !bytes.HasPrefix(start, []byte(minHole)) {
		return err
	}
	for err == nil && len(start) > 0 && start[0] == 0 {
		if _, err = input.Discard(len(start) - len(bytes.TrimLeft(start, "\x00"))); err == nil {
			start, err = peekUntil(input, func(start []byte) bool { return len(start) > 0 })
		}
	}
	return err
}

// detectBinaryFormat returns a reader of all of input, and the result of protocol.DetectBinaryFormat for its first read.
func detectBinaryFormat(input io.Reader) (buffered *bufio.Reader, format string, err error) {
	const compressionMagicBytes = 10
	buffered = bufio.NewReaderSize(input, ReadBufferBytes)
	start, err := peekUntil(buffered, func(start []byte) bool { return len(start) >= compressionMagicBytes || hasLineEnd(start) })
	return buffered, protocol.DetectBinaryFormat(start), err
}

// DecompressInput returns input itself, unless that is gzip, bzip2 or zstd. release frees the decompressor.
func DecompressInput(input io.Reader) (decompressed io.Reader, release func(), err error) {
	buffered, format, err := detectBinaryFormat(input)
	decompressed, release = buffered, func() {}
	if start, _ := buffered.Peek(min(buffered.Buffered(), 4)); len(start) == 4 && start[0]>>4 == 5 && string(start[1:]) == "\x2a\x4d\x18" {
		format = protocol.FormatZstd // A skippable frame, which pzstd writes first.
	}
	switch format {
	case protocol.FormatGzip:
		decompressed = &gzipReader{input: buffered}
	case protocol.FormatBzip2:
		decompressed = bzip2.NewReader(buffered)
	case protocol.FormatZstd:
		var decompressor *zstd.Decoder
		decompressor, err = zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
		decompressed, release = decompressor, decompressor.Close
	}
	return decompressed, release, err
}

// DetectFormat chooses a format from the file name and the first line, so that a file keeps its format as it grows.
func DetectFormat(name string, text *bufio.Reader) (Format, error) {
	start, err := peekUntil(text, func(start []byte) bool {
		return !undecidedStart.Match(start) && (jsonStart.Match(start) || hasLineEnd(start))
	})
	if err != nil {
		return "", err
	}
	firstLine, _, _ := bytes.Cut(start, []byte("\n"))
	extension := filepath.Ext(storageSuffix.ReplaceAllString(strings.ToLower(name), ""))
	switch {
	case bytes.IndexByte(firstLine[:min(len(firstLine), binarySampleBytes)], 0) >= 0,
		bytes.Count(start[:min(len(start), binarySampleBytes)], []byte{0}) > maxStrayNULCount:
		return "", BinaryInputError("the input has NUL bytes, so it is binary or UTF-16 without a byte order mark: use --charset utf-16le, or --format text")
	case otlpStart.Match(start):
		return FormatOTLP, nil
	case jsonStart.Match(start), extension == ".json", extension == ".ndjson", extension == ".jsonl":
		return FormatJSON, nil
	case extension == ".csv", extension == ".tsv", csv.IsEventHeader(firstLine):
		return FormatCSV, nil
	}
	if isTable, err := csv.IsLogTable(text); isTable || err != nil {
		return FormatCSV, err
	}
	return FormatMixed, nil
}

// FindOTLPKey returns the key that makes object an export request, or "" if it is a plain event, in which OTLP would find no record.
func FindOTLPKey(object []byte) string {
	for key := range gjson.ParseBytes(object).ForEach {
		if otlpStart.MatchString("{" + key.Raw) {
			return key.Str
		}
	}
	return ""
}

// gzipReader returns the end of each member without waiting for the next, and ignores the zero padding that tapes and tar add.
type gzipReader struct {
	input      *bufio.Reader
	member     gzip.Reader
	isInMember bool
}

func (r *gzipReader) Read(output []byte) (count int, err error) {
	for count == 0 && err == nil && len(output) > 0 {
		if !r.isInMember {
			if err := r.openMember(); err != nil {
				return 0, err
			}
		}
		count, err = r.member.Read(output)
		if r.isInMember = !errors.Is(err, io.EOF); !r.isInMember {
			err = nil
		}
	}
	return count, err
}

func (r *gzipReader) openMember() (err error) {
	for next := byte(0); next == 0; {
		if next, err = r.input.ReadByte(); err != nil {
			return err
		}
	}
	_ = r.input.UnreadByte() // It follows a successful ReadByte.
	if err = r.member.Reset(r.input); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	r.member.Multistream(false)
	return err
}
