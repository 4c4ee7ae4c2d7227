package upload

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Format is the syntax of an input.
type Format string

// The formats.
const (
	FormatAuto Format = "auto"
	// FormatJSON is objects: one per line, concatenated, pretty-printed, or in arrays.
	FormatJSON Format = "json"
	// FormatText makes each line the message of one event.
	FormatText Format = "text"
	// FormatMixed is FormatText, except that a line that is one JSON object is that event.
	FormatMixed Format = "mixed"
	// FormatOTLP is OTLP/JSON export requests, as the Collector's file exporter writes them.
	FormatOTLP Format = "otlp"
)

const readBufferBytes = 256 << 10

var (
	gzipMagic = []byte{0x1f, 0x8b}
	zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

	otlpStart = regexp.MustCompile(`^\s*\{\s*"resource(Logs|_logs|Spans|_spans)"`)
	jsonStart = regexp.MustCompile(`^\s*(\{|\[\s*(\{|\]\s*$))`)
	// undecidedStart matches a prefix that more bytes can turn into otlpStart or jsonStart.
	undecidedStart = regexp.MustCompile(`^\s*(\[\s*|\{\s*("\w*)?)?$`)
)

// decodeInput returns input as uncompressed UTF-8. release frees the decompressor.
func decodeInput(input io.Reader) (text *bufio.Reader, release func(), err error) {
	buffered := bufio.NewReaderSize(input, readBufferBytes)
	magic, err := buffered.Peek(len(zstdMagic))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, err
	}
	input, release = buffered, func() {}
	switch {
	case bytes.HasPrefix(magic, gzipMagic):
		if input, err = gzip.NewReader(buffered); err != nil {
			return nil, nil, err
		}
	case bytes.HasPrefix(magic, zstdMagic):
		decompressor, err := zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return nil, nil, err
		}
		input, release = decompressor, decompressor.Close
	}
	return bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), readBufferBytes), release, nil
}

// detectFormat chooses a format from the file name and the first bytes. It waits for no more of a pipe than it needs.
func detectFormat(name string, text *bufio.Reader) (Format, error) {
	var start []byte
	for err := error(nil); err == nil && undecidedStart.Match(start); {
		if _, err = text.Peek(len(start) + 1); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
			return "", err
		}
		start, _ = text.Peek(text.Buffered())
	}
	extension := filepath.Ext(strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(name), ".gz"), ".zst"))
	switch {
	case bytes.IndexByte(start[:min(len(start), 512)], 0) >= 0:
		return "", errors.New("the input has NUL bytes, so it is binary or UTF-16 without a byte order mark: convert it to UTF-8, or use --format text")
	case otlpStart.Match(start):
		return FormatOTLP, nil
	case jsonStart.Match(start), extension == ".json", extension == ".ndjson", extension == ".jsonl":
		return FormatJSON, nil
	case extension == ".csv", extension == ".tsv":
		return "", errors.New("CSV is not supported: convert it to JSON, or use --format text to store each line as a message")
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

// location is a position in the decoded input. Both numbers start at 1, and column counts characters.
type location struct{ line, column int }

func (l location) newError(format string, arguments ...any) error {
	return fmt.Errorf("line %d, column %d: %s", l.line, l.column, fmt.Sprintf(format, arguments...))
}
