package segment

import (
	"context"
	"errors"
	"io"

	"github.com/zorvane/zorvane/internal/batch"
)

// Writer builds segments from ingest batches. The zero value is ready for use.
// It keeps its buffers between calls and is not safe for concurrent use: keep
// one per goroutine, not one per tenant.
type Writer struct{}

// AppendSegment appends one complete segment with the rows of batches to
// destination. The batches hold at least one row in total and are not modified
// or retained.
func (w *Writer) AppendSegment(destination []byte, batches ...*batch.Batch) ([]byte, Info, error) {
	return destination, Info{}, errors.ErrUnsupported
}

// Footer is the parsed index of a segment. It is immutable and safe to share.
type Footer struct {
	RowCount  int64
	RowGroups []RowGroup
	// Columns lists the fields that have a Parquet column. _time and folded fields are not listed.
	Columns []Column
}

// Column is a (name, kind) pair.
type Column struct {
	Name string
	Kind batch.Kind
}

// RowGroup describes a horizontal partition of a segment.
type RowGroup struct {
	RowCount int
	// MinTime and MaxTime are the inclusive bounds of _time.
	MinTime, MaxTime int64
	// Range covers all chunks of the row group.
	Range Range
	// HasFilter reports whether the row group has a token filter.
	HasFilter bool
}

// Chunk locates the values of one column in one row group.
type Chunk struct {
	Column
	// Range is what [Decoder.DecodeChunk] needs. The folded chunks of a row group share one range.
	Range Range
	// RowCount is the number of rows of the row group.
	RowCount int
	// IsFolded marks a column that may have values in the overflow column. Its
	// value count and bounds are unknown, and it may decode to no values.
	IsFolded bool
	// ValueCount is the number of rows that have a value, unless IsFolded.
	ValueCount int
	// HasBounds reports whether the inclusive bounds for Kind are set: MinInt
	// and MaxInt for integers and booleans, MinFloat and MaxFloat for floats.
	HasBounds          bool
	MinInt, MaxInt     int64
	MinFloat, MaxFloat float64
}

// ParseFooter parses the index in tail, which is the last [Info.FooterSize] or
// more bytes of a segment of fileSize bytes. It does not retain tail.
func ParseFooter(tail []byte, fileSize int64) (*Footer, error) { return nil, errors.ErrUnsupported }

// MemorySize returns the approximate heap size of the footer in bytes.
func (f *Footer) MemorySize() int { return 0 }

// AppendChunks appends the chunks of the field name in a row group, at most one
// per kind. It appends none if no row has the field. The name [batch.TimeName]
// gives one [batch.KindInt] chunk of Unix nanoseconds.
func (f *Footer) AppendChunks(destination []Chunk, rowGroup int, name string) []Chunk { return nil }

// AppendAllChunks appends the chunks of a row group other than _time and the overflow column.
func (f *Footer) AppendAllChunks(destination []Chunk, rowGroup int) []Chunk { return nil }

// GetOverflowChunk returns the chunk of all folded fields of a row group, for
// [Decoder.DecodeOverflow], or false if it has none.
func (f *Footer) GetOverflowChunk(rowGroup int) (Chunk, bool) { return Chunk{}, false }

// GetFilterRange returns the one range that answers, for all row groups,
// whether a token with tokenHash (see token.AppendHashes) may occur in any
// string or array value. It returns false if no row group has a filter.
func (f *Footer) GetFilterRange(tokenHash uint64) (Range, bool) { return Range{}, false }

// ProbeFilter sets candidates[i] to false for each row group i that does not
// contain the token. data holds the bytes of GetFilterRange(tokenHash), and
// candidates has one element per row group.
func (f *Footer) ProbeFilter(tokenHash uint64, data []byte, candidates []bool) error {
	return errors.ErrUnsupported
}

// Vector holds the decoded values of a chunk, without gaps for absent values.
// A decode reuses its slices, which never alias the encoded bytes.
type Vector struct {
	Kind batch.Kind
	// RowCount is the number of rows decoded: those of the row group, or len(selection).
	RowCount int
	// ValueCount is the number of those rows that have a value.
	ValueCount int
	// Rows is empty if ValueCount == RowCount. Otherwise value i belongs to row
	// Rows[i], ascending; with a selection, to row selection[Rows[i]].
	Rows []uint32
	// HasCodes reports whether value i is entry Codes[i] of Dictionary, Ints or
	// Floats. Otherwise it is Ints[i] or Floats[i]. It is always set for strings
	// and arrays. Entries may repeat, and may be unused.
	HasCodes bool
	Codes    []uint32
	// Ints holds integers, and booleans as 0 or 1.
	Ints       []int64
	Floats     []float64
	Dictionary batch.Dictionary
}

// Decoder decodes chunks. The zero value is ready for use. It keeps its buffers
// between calls and is not safe for concurrent use.
//
// Each method takes a selection: strictly ascending row numbers within the row
// group, or nil for all rows. Blocks that hold no selected row are not decompressed.
type Decoder struct {
	// KeepNumberCodes leaves dictionary-encoded numbers as codes; see [Vector.HasCodes].
	KeepNumberCodes bool
}

// DecodeChunk decodes data, the bytes of chunk.Range, into vector.
func (d *Decoder) DecodeChunk(vector *Vector, chunk *Chunk, data []byte, selection []uint32) error {
	return errors.ErrUnsupported
}

// DecodeOverflow appends all folded columns in data, the bytes of chunk.Range,
// to destination. Their Rows are indexes into selection, if there is one.
func (d *Decoder) DecodeOverflow(destination []batch.Column, chunk *Chunk, data []byte, selection []uint32) ([]batch.Column, error) {
	return nil, errors.ErrUnsupported
}

// DecodeRows decodes all fields of the selected rows into rows, reusing its
// slices. data holds the bytes of the row group's Range. Dictionary entries may
// repeat, and may be unused.
func (d *Decoder) DecodeRows(rows *batch.Batch, footer *Footer, rowGroup int, data []byte, selection []uint32) error {
	return errors.ErrUnsupported
}

// ReadEvents returns all events of file, a whole segment. It is for tests and tools.
func ReadEvents(file []byte) ([]batch.Event, error) { return nil, errors.ErrUnsupported }

// Verify checks every checksum of file, a whole segment, decodes every chunk
// and returns the description that the file was written with.
func Verify(file []byte) (Info, error) { return Info{}, errors.ErrUnsupported }

// RangeReader reads byte ranges of one segment.
type RangeReader interface {
	// ReadRange returns the bytes of location. They must stay valid until the
	// next call on this reader, and are not modified.
	ReadRange(ctx context.Context, location Range) ([]byte, error)
}

// Bytes is a [RangeReader] for a segment in memory.
type Bytes []byte

// ReadRange implements [RangeReader].
func (b Bytes) ReadRange(_ context.Context, location Range) ([]byte, error) {
	return location.Slice(b), nil
}

// Input is a segment to merge. Merge reads its footer, its token filters if it
// copies a row group, and each row group, with one call each.
type Input struct {
	Reader           RangeReader
	Size, FooterSize int64
}

// MergeOptions configures a merge.
type MergeOptions struct {
	// IsIntermediate marks an output that will soon be merged again. Its small
	// row groups get the cheap encoding of fresh segments.
	IsIntermediate bool
	// Outliers, if set, receives a second segment with the rows whose _time is far
	// from that of most rows. Otherwise they get row groups of their own in the output.
	Outliers io.Writer
}

// MergeResult describes the outputs of a merge.
type MergeResult struct {
	Output Info
	// Outliers has a RowCount of zero if nothing was written to MergeOptions.Outliers.
	Outliers Info
	// CopiedRowCount is the number of rows in row groups that were not re-encoded.
	CopiedRowCount int64
}

// Merger merges segments. The zero value is ready for use. It keeps its buffers
// between calls and is not safe for concurrent use.
type Merger struct{}

// Merge writes one segment with the rows of inputs to output, one row group at a time.
func (m *Merger) Merge(ctx context.Context, output io.Writer, inputs []Input, options MergeOptions) (MergeResult, error) {
	return MergeResult{}, errors.ErrUnsupported
}
