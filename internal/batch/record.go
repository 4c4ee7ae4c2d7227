package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/zorvane/zorvane/internal/crc32c"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The format is specified in docs/formats/queue-record.md.
const (
	recordVersion = 1
	checksumBytes = 4
	// maxBodyBytes bounds the uncompressed body of a batch within MaxBytes.
	maxBodyBytes = 2 * MaxBytes
)

// ErrCorruptRecord is wrapped by every error from decoding a record.
var ErrCorruptRecord = errors.New("corrupt queue record")

var (
	bodyBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// RequestID identifies an ingest request for deduplication.
type RequestID = [16]byte

// Header is the part of a [Record] that decodes without decompression.
type Header struct {
	Tenant    tenant.Ref
	Table     tenant.Table
	RequestID RequestID
	// RowCount is the number of events. AppendRecord takes it from the batch.
	RowCount int
	// BodyBytes is the uncompressed size of the batch. AppendRecord computes it.
	BodyBytes int
	// ColumnCount is the number of columns. AppendRecord takes it from the batch.
	ColumnCount int
}

// EstimateCost returns the time to merge the record into a segment, in bytes of a typical body. A new name takes a few bytes
// of the body, and as long as hundreds of them.
func (h *Header) EstimateCost() int { return h.BodyBytes + NameOverheadBytes*h.ColumnCount }

// Record is a decoded queue record: one ingest request. The zero value is
// ready for Decode.
type Record struct {
	Header
	Batch Batch

	// body is the uncompressed body. The dictionaries of Batch alias it.
	body []byte
	// names is the name section of body. The column names are substrings of it.
	names string
}

// AppendRecord appends the queue record of a batch to dst.
func AppendRecord(dst []byte, header Header, events *Batch) []byte {
	buffer := bodyBuffers.Get().(*[]byte)
	body := appendBody((*buffer)[:0], events)
	dst = appendEnvelope(dst, header, events.RowCount, body)
	if cap(body) <= maxRetainedBytes {
		*buffer = body
		bodyBuffers.Put(buffer)
	}
	return dst
}

// appendEnvelope appends the header, the compressed body and the checksum.
func appendEnvelope(dst []byte, header Header, rowCount int, body []byte) []byte {
	start := len(dst)
	dst = append(dst, recordVersion, byte(header.Table))
	dst = append(dst, header.RequestID[:]...)
	dst = binary.AppendUvarint(dst, header.Tenant.Incarnation)
	dst = append(appendCount(dst, len(header.Tenant.ID)), header.Tenant.ID...)
	dst = appendCount(dst, rowCount)
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(body))+checksumBytes)
	dst = dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], body))]
	return binary.LittleEndian.AppendUint32(dst, crc32c.Checksum(dst[start:]))
}

// DecodeHeader verifies the checksum of a record and decodes its header.
func DecodeHeader(record []byte) (Header, error) {
	header, _, err := decodeEnvelope(record)
	return header, err
}

func decodeEnvelope(record []byte) (header Header, compressedBody []byte, err error) {
	const fixedBytes = 2 + len(RequestID{})
	if len(record) < fixedBytes+checksumBytes {
		return Header{}, nil, fmt.Errorf("%w: length %d is too short", ErrCorruptRecord, len(record))
	}
	if record[0] != recordVersion {
		return Header{}, nil, fmt.Errorf("%w: version is %d, expected %d", ErrCorruptRecord, record[0], recordVersion)
	}
	content, trailer := record[:len(record)-checksumBytes], record[len(record)-checksumBytes:]
	if actual, expected := crc32c.Checksum(content), binary.LittleEndian.Uint32(trailer); actual != expected {
		return Header{}, nil, fmt.Errorf("%w: checksum is %08x, expected %08x", ErrCorruptRecord, actual, expected)
	}
	header.Table, header.RequestID = tenant.Table(content[1]), RequestID(content[2:])
	input := reader{data: content, offset: fixedBytes}
	header.Tenant.Incarnation = input.readUvarint()
	header.Tenant.ID = string(input.readBytes(input.readCount(math.MaxUint8)))
	header.RowCount = input.readCount(maxBodyBytes)
	compressedBody = content[input.offset:]
	header.BodyBytes = input.readCount(maxBodyBytes) // An s2 block starts with its decoded length.
	if input.hasFailed || header.Table >= tenant.TableCount {
		return Header{}, nil, fmt.Errorf("%w: invalid header", ErrCorruptRecord)
	}
	header.ColumnCount = peekColumnCount(content[input.offset:])
	return header, compressedBody, nil
}

// peekColumnCount returns the varint that starts a body, given the elements of its S2 block. The first element is a literal, and
// holds the whole varint: a copy has at least four bytes, and the last byte of a varint differs from all that precede it.
func peekColumnCount(elements []byte) int {
	const maxInlineLength = 59 // A larger value in the tag says how many bytes of length follow it.
	input := reader{data: elements}
	if tag := input.readBytes(1); tag != nil {
		input.readBytes(max(int(tag[0]>>2)-maxInlineLength, 0))
	}
	return input.readCount(MaxBytes / NameOverheadBytes * KindCount)
}

// Decode replaces r with the contents of record, reusing r's buffers. It keeps
// no reference to record. After an error, r.Batch is empty.
func (r *Record) Decode(record []byte) error {
	err := r.decode(record)
	if err != nil {
		r.Batch = Batch{}
	}
	return err
}

func (r *Record) decode(record []byte) error {
	header, compressedBody, err := decodeEnvelope(record)
	if err != nil {
		return err
	}
	r.Header = header
	if cap(r.body) > maxRetainedBytes && header.BodyBytes < cap(r.body)/4 {
		r.body, r.Batch = nil, Batch{} // Release the buffers of an unusually large record.
	}
	if r.body, err = s2.Decode(resize(r.body, header.BodyBytes), compressedBody); err != nil {
		return fmt.Errorf("%w: decompress body: %w", ErrCorruptRecord, err)
	}
	return r.decodeBody()
}
