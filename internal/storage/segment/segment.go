// Package segment writes, reads and merges segments: the Parquet files that
// each hold events of one tenant and table.
//
// [Writer] turns ingest batches into a segment and [Merger] turns segments into
// a larger one. The read path does no I/O: [ParseFooter] gives the byte ranges
// of column chunks and token filters, the caller fetches them, and a [Decoder]
// decodes them. Every range is checksummed. docs/formats/segment.md specifies
// the format.
package segment

import (
	"errors"
	"fmt"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// MaxRowGroupRows is the largest number of rows in a row group.
const MaxRowGroupRows = batch.MaxRowGroupRows

// ErrCorrupt is wrapped by every error that is caused by the bytes of a segment.
var ErrCorrupt = errors.New("corrupt segment")

// Info describes a complete segment.
type Info struct {
	// Size is the length of the file in bytes.
	Size     int64
	RowCount int64
	// MinTime and MaxTime are the inclusive bounds of _time in Unix nanoseconds.
	MinTime, MaxTime int64
	// FooterSize is the number of trailing bytes that [ParseFooter] needs.
	FooterSize int64
	// Checksum is the CRC-32C of the whole file.
	Checksum uint32
}

// Range is a byte range relative to the start of a segment.
type Range struct {
	Offset, Size int64
}

// End returns the offset of the first byte after the range.
func (r Range) End() int64 { return r.Offset + r.Size }

// Slice returns the bytes of the range within file, a whole segment.
func (r Range) Slice(file []byte) []byte { return file[r.Offset:r.End()] }

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, arguments...))
}

// verifyRange checks that data has the size of location and the expected checksum.
func verifyRange(data []byte, location Range, expected uint32) error {
	if int64(len(data)) != location.Size {
		return newCorruptionError("range at offset %d has %d bytes, expected %d", location.Offset, len(data), location.Size)
	}
	if actual := crc32c.Checksum(data); actual != expected {
		return newCorruptionError("range at offset %d has checksum %08x, expected %08x", location.Offset, actual, expected)
	}
	return nil
}
