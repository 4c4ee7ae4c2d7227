package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The format is specified in docs/formats/queue-record.md.
const (
	recordVersion = 2
	// mixedKeysVersion is the version of a record that has [Header.HasContentKeys].
	mixedKeysVersion = 3
	// membersVersion is the version of a record that has [Header.Members].
	membersVersion = 4
	// eventIDCost is the time and memory to claim one event, in bytes of a typical body.
	eventIDCost   = 256
	checksumBytes = 4
	// maxBodyBytes bounds the uncompressed body of a batch within MaxBytes.
	maxBodyBytes   = 2 * MaxBytes
	maxColumnCount = KindCount * MaxBytes / NameOverheadBytes
	// maxExpandedBytes is above the expanded size of any batch, and keeps sums of them from overflowing.
	maxExpandedBytes = 1 << 40
)

// ErrCorruptRecord is wrapped by every error from decoding a record.
var ErrCorruptRecord = errors.New("corrupt queue record")

var recordBodies = sync.Pool{New: func() any { return new(recordBody) }}

// RequestID identifies an ingest request for deduplication.
type RequestID = [16]byte

// Header is the part of a [Record] that decodes without decompression.
type Header struct {
	Tenant    tenant.Ref
	Table     tenant.Table
	RequestID RequestID
	// ReceiptTime is when the gateway received the request, in Unix nanoseconds. It is 0 in version 1.
	ReceiptTime int64
	// Members holds the optional members. It must be empty below cluster version 3.
	Members Members
	// EventIDField names the field by which single events are deduplicated. It is empty if no event has an ID.
	EventIDField string
	// UntimedRows holds the rows without a time of their own, and with [ContentKeyField] any others that must have no key. It is
	// stored only with an EventIDField.
	UntimedRows RowSet
	// KeyTimes ascends by row. It is stored only with an EventIDField.
	KeyTimes []KeyTime
	// HasContentKeys means that the rows without an ID in EventIDField have the keys of a record with [ContentKeyField], whose
	// UntimedRows is ContentKeyExcludedRows. Both are stored only with an EventIDField.
	HasContentKeys         bool
	ContentKeyExcludedRows RowSet
	// RowCount is the number of events. AppendRecord takes it from the batch.
	RowCount int
	// BodyBytes is the uncompressed size of the batch. AppendRecord computes it.
	BodyBytes int
	// ColumnCount is the number of columns. AppendRecord takes it from the batch. DecodeHeader returns 0 for version 1.
	ColumnCount int
	// ExpandedBytes is [Batch.MeasureExpandedSize]. AppendRecord computes it. DecodeHeader returns 0 for version 1.
	ExpandedBytes int
}

// EstimateCost returns the time to merge the record into a segment, in bytes of a typical body. A new name takes a few bytes
// of the body, and as long as hundreds of them. A value that all rows share takes none.
func (h *Header) EstimateCost() int {
	cost := max(h.BodyBytes+NameOverheadBytes*h.ColumnCount, h.ExpandedBytes/ExpandedBytesPerCost)
	if h.EventIDField != "" {
		cost += eventIDCost * h.RowCount
	}
	return cost
}

// Record is a decoded queue record: one ingest request. The zero value is
// ready for Decode.
type Record struct {
	Header
	Batch Batch
	// RedactionKey is nil below cluster version 4. It is not encoded, and Decode keeps it. A file can be written without it.
	RedactionKey *RedactionKey

	// body is the uncompressed main section, and hexText the text of the packed dictionaries. The dictionaries of Batch alias them.
	body, hexText []byte
	// names is the name section of body. The column names are substrings of it.
	names string
	// columnBytes is the capacity of the buffers of Batch.Columns, including the elements after its length.
	columnBytes int
}

// AppendRecord appends the queue record of a batch to dst.
func AppendRecord(dst []byte, header Header, events *Batch) []byte {
	body := recordBodies.Get().(*recordBody)
	body.encode(events)
	header.RowCount, header.ColumnCount, header.ExpandedBytes = events.RowCount, len(events.Columns), events.MeasureExpandedSize()
	dst = appendEnvelope(dst, header, body)
	if cap(body.main)+cap(body.packed) <= maxRetainedBytes {
		recordBodies.Put(body)
	}
	return dst
}

// selectVersion returns the lowest version that can hold h.
func (h *Header) selectVersion() byte {
	switch {
	case len(h.Members) > 0:
		return membersVersion
	case h.EventIDField != "" && h.HasContentKeys:
		return mixedKeysVersion
	default:
		return recordVersion
	}
}

func appendFlag(dst []byte, isSet bool) []byte {
	if isSet {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// appendEnvelope appends the header, the sections of body and the checksum.
func appendEnvelope(dst []byte, header Header, body *recordBody) []byte {
	start, version := len(dst), header.selectVersion()
	dst = append(dst, version, header.Table.Code())
	dst = header.Table.AppendName(append(dst, header.RequestID[:]...))
	dst = binary.AppendUvarint(dst, header.Tenant.Incarnation)
	dst = append(appendCount(dst, len(header.Tenant.ID)), header.Tenant.ID...)
	dst = appendCount(dst, header.RowCount)
	dst = binary.AppendUvarint(dst, uint64(header.ReceiptTime))
	if version == membersVersion {
		dst = append(appendCount(dst, len(header.Members)), header.Members...)
	}
	if dst = append(appendCount(dst, len(header.EventIDField)), header.EventIDField...); header.EventIDField != "" {
		dst = append(appendCount(dst, len(header.UntimedRows)), header.UntimedRows...)
		dst = appendCount(dst, len(header.KeyTimes))
		for _, keyTime := range header.KeyTimes {
			dst = binary.AppendUvarint(appendCount(dst, keyTime.Row), uint64(keyTime.UnixNanos))
		}
		if version == membersVersion {
			dst = appendFlag(dst, header.HasContentKeys)
		}
		if header.HasContentKeys {
			dst = append(appendCount(dst, len(header.ContentKeyExcludedRows)), header.ContentKeyExcludedRows...)
		}
	}
	dst = appendCount(appendCount(appendCount(dst, header.ColumnCount), header.ExpandedBytes), len(body.packed))
	dst = append(slices.Grow(dst, len(body.packed)+s2.MaxEncodedLen(len(body.main))+checksumBytes), body.packed...)
	dst = dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], body.main))]
	return binary.LittleEndian.AppendUint32(dst, crc32c.Checksum(dst[start:]))
}

// DecodeHeader verifies the checksum of a record and decodes its header.
func DecodeHeader(record []byte) (Header, error) {
	header, _, err := decodeEnvelope(record)
	return header, err
}

// GetRequestID returns the request ID of a record that is known to be intact.
func GetRequestID(record []byte) RequestID { return RequestID(record[2:]) }

// fixedBytes is the size of the version, the table code and the request ID.
const fixedBytes = 2 + len(RequestID{})

// ReadUnverifiedTenant returns the tenant that a record names even if DecodeHeader fails. It may be any value if the record is damaged.
func ReadUnverifiedTenant(record []byte) tenant.Ref {
	if len(record) < fixedBytes {
		return tenant.Ref{}
	}
	input := reader{data: record, offset: fixedBytes}
	_, owner, _ := input.readStream()
	return owner
}

// readStream reads the fields after the request ID. REQUIRES: r.data starts with the record.
func (r *reader) readStream() (table tenant.Table, owner tenant.Ref, err error) {
	table, err = tenant.DecodeTable(r.data[1], func() string { return string(r.readBytes(r.readCount(tenant.MaxTableNameLength))) })
	owner.Incarnation = r.readUvarint()
	owner.ID = string(r.readBytes(r.readCount(math.MaxUint8)))
	return table, owner, err
}

// decodeEnvelope returns the sections as they are stored, so the main one is compressed.
func decodeEnvelope(record []byte) (header Header, stored recordBody, err error) {
	if len(record) < fixedBytes+checksumBytes {
		return Header{}, stored, fmt.Errorf("%w: length %d is too short", ErrCorruptRecord, len(record))
	}
	if record[0] == 0 || record[0] > membersVersion {
		return Header{}, stored, fmt.Errorf("%w: version is %d, expected 1 to %d", ErrCorruptRecord, record[0], membersVersion)
	}
	content, trailer := record[:len(record)-checksumBytes], record[len(record)-checksumBytes:]
	if actual, expected := crc32c.Checksum(content), binary.LittleEndian.Uint32(trailer); actual != expected {
		return Header{}, stored, fmt.Errorf("%w: checksum is %08x, expected %08x", ErrCorruptRecord, actual, expected)
	}
	header.RequestID = GetRequestID(content)
	input := reader{data: content, offset: fixedBytes}
	header.Table, header.Tenant, err = input.readStream()
	header.RowCount = input.readCount(maxBodyBytes)
	if record[0] >= 2 {
		header.ReceiptTime = int64(input.readUvarint())
		if record[0] == membersVersion {
			header.Members = input.readMembers()
		}
		if header.EventIDField = string(input.readBytes(input.readCount(MaxNameBytes))); header.EventIDField != "" {
			header.UntimedRows = slices.Clone(input.readBytes(input.readCount(input.remaining())))
			for range input.readCount(min(header.RowCount, input.remaining()/2)) {
				header.KeyTimes = append(header.KeyTimes, KeyTime{Row: input.readCount(header.RowCount), UnixNanos: int64(input.readUvarint())})
			}
			header.HasContentKeys = record[0] == mixedKeysVersion || record[0] == membersVersion && input.readCount(1) == 1
			if header.HasContentKeys {
				header.ContentKeyExcludedRows = slices.Clone(input.readBytes(input.readCount(input.remaining())))
			}
		}
		header.ColumnCount, header.ExpandedBytes = input.readCount(maxColumnCount), input.readCount(maxExpandedBytes)
		stored.packed = input.readBytes(input.readCount(input.remaining()))
	}
	stored.main = content[input.offset:]
	header.BodyBytes = len(stored.packed) + input.readCount(maxBodyBytes) // An s2 block starts with its decoded length.
	if input.hasFailed || err != nil {
		return Header{}, stored, fmt.Errorf("%w: invalid header", ErrCorruptRecord)
	}
	return header, stored, nil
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
	header, stored, err := decodeEnvelope(record)
	if err != nil {
		return err
	}
	r.Header = header
	if cap(r.body) > maxRetainedBytes && header.BodyBytes < cap(r.body)/4 || r.columnBytes > MaxTypicalBytes {
		*r = Record{Header: header, RedactionKey: r.RedactionKey} // Release the buffers of unusually large records.
	}
	if r.body, err = s2.Decode(resize(r.body, header.BodyBytes), stored.main); err != nil {
		return fmt.Errorf("%w: decompress body: %w", ErrCorruptRecord, err)
	}
	return r.decodeBody(record[0], stored.packed)
}
