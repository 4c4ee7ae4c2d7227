package upload

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"strings"
)

var errChanged = errors.New("the input does not start with the text that an earlier run sent from this source, so nothing was sent. " +
	"If it is a new source, such as a rotated log, use --new, or --if-changed=new in a scheduled job")

var errShortInput = errors.New("the pipe starts with the lines that an earlier run sent from this source, but ends before their end, so nothing was sent. " +
	"Check that its producer has not failed. If it is a new source, use --new")

// Each of the first denseDigestLines lines has a digest in prefix.LineDigests, and so has each later one whose number is a power of two.
// The first line can be the whole text, so it also has one each time that it has grown by 1/firstLineDigestDivisor.
const denseDigestLines, firstLineDigestDivisor, lineDigestBytes = 64, 8, 6

// prefix describes the start of a source's text, after decompression and conversion to UTF-8.
type prefix struct {
	Length int64  `json:"length"`
	SHA256 string `json:"sha256"`
	// LineDigests concatenates the start of the SHA-256 of the text up to some offsets of the first line, and to the ends of some lines.
	LineDigests string `json:"line_digests,omitempty"`
}

// prefixReader fails with errChanged unless its input starts with sent, and returns no later byte before that is known. It keeps
// the later bytes until hashTo, because its caller reads ahead.
type prefixReader struct {
	input io.Reader
	sent  prefix
	hash  hash.Hash
	// convertedHash is that of the first line with LF for each CR. A run that saw it without its LF took the CRs for line ends.
	convertedHash hash.Hash
	hashedBytes   int64
	lineCount     int64
	lineDigests   string
	// digestOffset is the offset of the last digest within the first line.
	digestOffset int64
	unhashed     bytes.Buffer
	err          error
	// isPipe selects errShortInput for an input that may be a part of sent. A short file, in contrast, has been rotated.
	isPipe bool
}

func newPrefixReader(input io.Reader, sent prefix) *prefixReader {
	return &prefixReader{input: input, sent: sent, hash: sha256.New(), convertedHash: sha256.New()}
}

func (r *prefixReader) isVerified() bool { return r.hashedBytes >= r.sent.Length && r.err == nil }

func (r *prefixReader) Read(output []byte) (count int, err error) {
	if r.err != nil {
		return 0, r.err
	} else if r.isVerified() {
		count, err = r.input.Read(output)
		r.unhashed.Write(output[:count])
		return count, err
	}
	count, err = r.input.Read(output[:min(int64(len(output)), r.sent.Length-r.hashedBytes)])
	r.hashText(output[:count])
	if r.lineCount == 0 {
		r.convertedHash.Write(bytes.ReplaceAll(output[:count], []byte("\r"), []byte("\n")))
	}
	switch isShort := r.hashedBytes < r.sent.Length && errors.Is(err, io.EOF); {
	case isShort && r.isPipe && strings.HasPrefix(r.sent.LineDigests, r.lineDigests):
		r.err = fmt.Errorf("%w (%d bytes were sent, and it has %d)", errShortInput, r.sent.Length, r.hashedBytes)
		return 0, r.err
	case isShort, r.hashedBytes == r.sent.Length && r.hashTo(r.hashedBytes).SHA256 != r.sent.SHA256 &&
		(r.lineCount > 0 || hex.EncodeToString(r.convertedHash.Sum(nil)) != r.sent.SHA256):
		r.err = fmt.Errorf("%w (%d bytes were sent)", errChanged, r.sent.Length)
		return 0, r.err
	case r.hashedBytes < r.sent.Length:
		r.err = err
	}
	return count, err
}

// verifyPrefix reads what remains of sent.
func (r *prefixReader) verifyPrefix() error {
	_, _ = io.CopyN(io.Discard, r, max(r.sent.Length-r.hashedBytes, 0)) // Read keeps the error.
	return r.err
}

// getUnhashed returns the text from the last hashed offset to end.
func (r *prefixReader) getUnhashed(end int64) []byte { return r.unhashed.Bytes()[:end-r.hashedBytes] }

// hashTo describes the text before end. REQUIRES: that text has been read, and end never decreases.
func (r *prefixReader) hashTo(end int64) prefix {
	r.hashText(r.unhashed.Next(int(end - r.hashedBytes)))
	return prefix{Length: end, SHA256: hex.EncodeToString(r.hash.Sum(nil)), LineDigests: r.lineDigests}
}

func (r *prefixReader) addDigest() {
	r.lineDigests += hex.EncodeToString(r.hash.Sum(nil)[:lineDigestBytes])
}

func (r *prefixReader) hashText(text []byte) {
	for r.lineCount == 0 {
		nextOffset := r.digestOffset + 1 + r.digestOffset/firstLineDigestDivisor
		length := nextOffset - r.hashedBytes
		if length > int64(len(text)) || bytes.IndexByte(text[:length], '\n') >= 0 {
			break
		}
		r.hash.Write(text[:length])
		r.addDigest()
		text, r.hashedBytes, r.digestOffset = text[length:], nextOffset, nextOffset
	}
	r.hashedBytes += int64(len(text))
	start, end := 0, 0
	for line := range bytes.Lines(text) {
		if end += len(line); line[len(line)-1] != '\n' {
			break
		}
		if r.lineCount++; r.lineCount <= denseDigestLines || r.lineCount&(r.lineCount-1) == 0 {
			r.hash.Write(text[start:end])
			r.addDigest()
			start = end
		}
	}
	r.hash.Write(text[start:])
}

// spoolingReader fills run.spool.
type spoolingReader struct {
	input io.Reader
	run   *run
}

func (r spoolingReader) Read(output []byte) (int, error) {
	count, err := r.input.Read(output)
	if r.run.spool != nil && !r.run.isContinuation() {
		if _, err := r.run.spool.Write(output[:count]); err != nil {
			return 0, err
		}
		r.run.spooledBytes += int64(count)
	}
	return count, err
}

// overlapBytes is how much of the previous read truncationDetector reads again.
const overlapBytes = 4 << 10

// truncationDetector reads a file, and fails if it was truncated meanwhile, even if it has grown again. Otherwise a join of two
// lines would become an event.
type truncationDetector struct {
	file   io.ReaderAt
	offset int64
	// overlap holds the bytes before offset.
	overlap []byte
}

func (d *truncationDetector) Read(output []byte) (int, error) {
	count, err := d.file.ReadAt(output, d.offset)
	current := make([]byte, len(d.overlap))
	currentCount, overlapErr := d.file.ReadAt(current, d.offset-int64(len(current)))
	if overlapErr != nil && !errors.Is(overlapErr, io.EOF) {
		return 0, overlapErr
	}
	if !bytes.Equal(current[:currentCount], d.overlap) {
		return 0, fmt.Errorf("the file was truncated or overwritten during the upload, so its contents after byte %d were not read", d.offset)
	}
	if count > 0 {
		d.offset, d.overlap = d.offset+int64(count), append(d.overlap[:0], output[max(count-overlapBytes, 0):count]...)
		return count, nil
	}
	return 0, err
}
