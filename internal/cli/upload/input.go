package upload

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"context"
	"errors"
	"io"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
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
	// FormatMixed is FormatText, except that a line that is one JSON object is that event.
	FormatMixed Format = "mixed"
	// FormatCSV is a table with a header.
	FormatCSV Format = "csv"
	// FormatOTLP is OTLP/JSON export requests, as the Collector's file exporter writes them.
	FormatOTLP Format = "otlp"
)

const (
	readBufferBytes    = 256 << 10
	lineEndSampleBytes = 64 << 10
	// Text may have maxStrayNULCount NUL bytes within binarySampleBytes, after its first line.
	binarySampleBytes = 512
	maxStrayNULCount  = 4
)

var (
	compressionExtension = regexp.MustCompile(`\.(gz|zst|bz2)$`)

	otlpStart = regexp.MustCompile(`^\s*\{\s*"resource(Logs|_logs|Spans|_spans)"`)
	jsonStart = regexp.MustCompile(`^\x1e?\s*(\{|\[\s*(\{|\]\s*$))`)
	// undecidedStart matches a prefix that more bytes can turn into otlpStart or jsonStart.
	undecidedStart = regexp.MustCompile(`^\x1e?\s*(\[\s*|\{\s*("\w*)?)?$`)
)

// binaryInputError refuses an input that is not text.
type binaryInputError string

func (e binaryInputError) Error() string { return string(e) }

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

// decodeInput returns input as uncompressed UTF-8. A nil charset is UTF-8. release frees the decompressor.
func decodeInput(input io.Reader, charset encoding.Encoding) (text *bufio.Reader, release func(), err error) {
	if input, release, err = decompressInput(input); err != nil {
		return nil, nil, err
	}
	buffered, format, err := detectBinaryFormat(input)
	if format != "" {
		err = binaryInputError("the input is " + format + " data, which is not supported: extract or export its contents as JSON, CSV or text")
	} else if err == nil {
		err = skipLeadingHole(buffered)
	}
	if err != nil {
		release()
		return nil, nil, err
	}
	decoder := unicode.BOMOverride(cmp.Or(charset, encoding.Nop).NewDecoder())
	lines := &lineEndReader{input: bufio.NewReaderSize(transform.NewReader(buffered, decoder), lineEndSampleBytes)}
	return bufio.NewReaderSize(lines, readBufferBytes), release, nil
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
		if start, err = peekUntil(r.input, hasLineEnd); err != nil {
			return 0, err
		}
		if r.lineEnd = '\r'; hasLineEnd(start) {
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
	buffered = bufio.NewReaderSize(input, readBufferBytes)
	start, err := peekUntil(buffered, func(start []byte) bool { return len(start) >= compressionMagicBytes || hasLineEnd(start) })
	return buffered, protocol.DetectBinaryFormat(start), err
}

func decompressInput(input io.Reader) (decompressed io.Reader, release func(), err error) {
	buffered, format, err := detectBinaryFormat(input)
	decompressed, release = buffered, func() {}
	switch format {
	case protocol.FormatGzip:
		decompressed, err = gzip.NewReader(buffered)
	case protocol.FormatBzip2:
		decompressed = bzip2.NewReader(buffered)
	case protocol.FormatZstd:
		var decompressor *zstd.Decoder
		decompressor, err = zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1))
		decompressed, release = decompressor, decompressor.Close
	}
	return decompressed, release, err
}

// detectFormat chooses a format from the file name and the first line, so that a file keeps its format as it grows.
func detectFormat(name string, text *bufio.Reader) (Format, error) {
	start, err := peekUntil(text, func(start []byte) bool {
		return !undecidedStart.Match(start) && (jsonStart.Match(start) || hasLineEnd(start))
	})
	if err != nil {
		return "", err
	}
	firstLine, _, _ := bytes.Cut(start, []byte("\n"))
	extension := filepath.Ext(compressionExtension.ReplaceAllString(strings.ToLower(name), ""))
	switch {
	case bytes.IndexByte(firstLine[:min(len(firstLine), binarySampleBytes)], 0) >= 0,
		bytes.Count(start[:min(len(start), binarySampleBytes)], []byte{0}) > maxStrayNULCount:
		return "", binaryInputError("the input has NUL bytes, so it is binary or UTF-16 without a byte order mark: use --charset utf-16le, or --format text")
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
	return FormatText, nil
}

// pipeReader reads from an input that can block without limit, such as the output of tail -f.
type pipeReader struct {
	ctx   context.Context
	input io.Reader
	// flush is called, on the goroutine that calls Read, when flushTimer fires.
	flush      func() error
	flushTimer *time.Timer
	// buffer is private because an abandoned read may still write to it.
	buffer []byte
}

func (r *pipeReader) Read(output []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	var count int
	done := make(chan error, 1)
	go func() {
		var err error
		count, err = r.input.Read(r.buffer[:min(len(output), len(r.buffer))])
		done <- err
	}()
	for {
		select {
		case err := <-done:
			if errors.Is(err, io.EOF) {
				// Ctrl-C ends the producer too, and its end of input can arrive before this process sees the signal.
				time.Sleep(signalDelay)
			}
			if r.ctx.Err() != nil {
				return 0, context.Cause(r.ctx)
			}
			return copy(output, r.buffer[:count]), err
		case <-r.flushTimer.C:
			if err := r.flush(); err != nil {
				return 0, err
			}
		case <-r.ctx.Done():
			return 0, context.Cause(r.ctx)
		}
	}
}
