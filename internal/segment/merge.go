package segment

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/segment/bloom"
)

// RangeReader reads byte ranges of one segment.
type RangeReader interface {
	// ReadRange returns the bytes of location. They must stay valid until the
	// next call on any reader of the same merge, and are not modified.
	ReadRange(ctx context.Context, location Range) ([]byte, error)
}

// Bytes is a [RangeReader] for a segment in memory.
type Bytes []byte

// ReadRange implements [RangeReader].
func (b Bytes) ReadRange(_ context.Context, location Range) ([]byte, error) {
	if location.Offset < 0 || location.Size < 0 || location.End() > int64(len(b)) {
		return nil, newCorruptionError("range [%d, %d) is outside the %d bytes of the file", location.Offset, location.End(), len(b))
	}
	return location.Slice(b), nil
}

func readExactRange(ctx context.Context, reader RangeReader, location Range) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	data, err := reader.ReadRange(ctx, location)
	if err == nil && int64(len(data)) != location.Size {
		err = newCorruptionError("range at offset %d has %d bytes, expected %d", location.Offset, len(data), location.Size)
	}
	return data, err
}

// Input is a segment to merge. Merge first reads the footer of every input.
// Then, input by input, it reads the token filters if it copies a row group,
// and each row group in ascending order. Each of these reads is one call.
type Input struct {
	Reader           RangeReader
	Size, FooterSize int64
}

// InputError is an error that one input of a merge caused.
type InputError struct {
	// Index is the position of the input in the arguments of [Merger.Merge].
	Index int
	Err   error
}

// Error implements error.
func (e *InputError) Error() string { return fmt.Sprintf("merge input %d: %v", e.Index, e.Err) }

// Unwrap returns the cause.
func (e *InputError) Unwrap() error { return e.Err }

// MergeOptions configures a merge.
type MergeOptions struct {
	// IsIntermediate marks an output that will soon be merged again. Its small
	// row groups get the cheap encoding of fresh segments.
	IsIntermediate bool
	// IsCompressed is [Writer.IsCompressed] for an intermediate output.
	IsCompressed bool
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
//
// It holds up to three decoded row groups, the footers of the inputs, and the
// metadata and token filters of the output, which are about 5% of its size.
type Merger struct {
	decoder Decoder
	encoder rowGroupEncoder
	rows    batch.Batch

	mainFile, outlierFile fileWriter
	main, outliers        mergeTarget
	mainTimes             timeRange
	mainRows, outlierRows []uint32
	copiedRowCount        int64
}

// mergeTarget is the destination of either the main rows or the outliers.
type mergeTarget struct {
	builder rowGroupBuilder
	file    *fileWriter
	emit    func(*batch.Batch) error
}

// mergeInput is an opened Input.
type mergeInput struct {
	index  int
	reader RangeReader
	footer *Footer
	// filters is read when the first row group is copied.
	filters []bloom.Filter
}

// Merge writes one segment with the rows of inputs to output, one row group at
// a time. It takes the inputs in order of time. An error that an input caused
// is an [*InputError]. After an error the outputs are incomplete.
func (m *Merger) Merge(ctx context.Context, output io.Writer, inputs []Input, options MergeOptions) (MergeResult, error) {
	opened, err := m.openInputs(ctx, inputs)
	if err != nil {
		return MergeResult{}, err
	}
	m.beginFiles(output, options)
	defer m.releaseOutputs()
	for _, input := range opened {
		for rowGroup := range input.footer.RowGroups {
			if err := m.mergeRowGroup(ctx, &input, rowGroup); err != nil {
				return MergeResult{}, err
			}
		}
	}
	for _, target := range []*mergeTarget{&m.main, &m.outliers} {
		if err := target.builder.flushRows(target.emit); err != nil {
			return MergeResult{}, err
		}
	}
	result := MergeResult{CopiedRowCount: m.copiedRowCount}
	if result.Output, err = m.mainFile.endFile(); err == nil && m.outlierFile.footer.RowCount > 0 {
		result.Outliers, err = m.outlierFile.endFile()
	}
	return result, err
}

// openInputs reads the footers, sorts the inputs by time and sets m.mainTimes.
func (m *Merger) openInputs(ctx context.Context, inputs []Input) ([]mergeInput, error) {
	if len(inputs) == 0 {
		return nil, ErrNoRows
	}
	opened, groups := make([]mergeInput, len(inputs)), make([]*RowGroup, 0, len(inputs))
	for index, input := range inputs {
		tail, err := readExactRange(ctx, input.Reader, Range{input.Size - input.FooterSize, input.FooterSize})
		if err != nil {
			return nil, &InputError{index, err}
		}
		footer, err := ParseFooter(tail, input.Size)
		if err != nil {
			return nil, &InputError{index, err}
		}
		opened[index] = mergeInput{index: index, reader: input.Reader, footer: footer}
		for rowGroup := range footer.RowGroups {
			groups = append(groups, &footer.RowGroups[rowGroup])
		}
	}
	slices.SortStableFunc(opened, func(left, right mergeInput) int {
		return cmp.Compare(left.footer.RowGroups[0].typicalTimes.first, right.footer.RowGroups[0].typicalTimes.first)
	})
	m.mainTimes = findMainTimes(groups)
	return opened, nil
}

func (m *Merger) beginFiles(output io.Writer, options MergeOptions) {
	m.encoder.isCompressed = options.IsCompressed && options.IsIntermediate
	m.mainFile.beginFile(m.mainFile.buffer[:0], output)
	m.outlierFile.beginFile(m.outlierFile.buffer[:0], options.Outliers)
	m.main.file, m.outliers.file, m.copiedRowCount = &m.mainFile, &m.mainFile, 0
	if options.Outliers != nil {
		m.outliers.file = &m.outlierFile
	}
	for _, target := range []*mergeTarget{&m.main, &m.outliers} {
		target.emit = func(rows *batch.Batch) error {
			return m.encoder.writeRowGroup(target.file, rows, options.IsIntermediate)
		}
	}
}

// releaseOutputs drops the pending rows of a failed merge, and what the next merge should not keep alive.
func (m *Merger) releaseOutputs() {
	m.main.builder.reset()
	m.outliers.builder.reset()
	for _, file := range []*fileWriter{&m.mainFile, &m.outlierFile} {
		file.output = nil
		clear(file.filters)
	}
}

func (m *Merger) mergeRowGroup(ctx context.Context, input *mergeInput, rowGroup int) (err error) {
	group := &input.footer.RowGroups[rowGroup]
	// target stays nil if the row group straddles a bound of m.mainTimes.
	var target *mergeTarget
	if m.mainTimes.containsTime(group.MinTime) && m.mainTimes.containsTime(group.MaxTime) {
		target = &m.main
	} else if group.MaxTime < m.mainTimes.first || group.MinTime > m.mainTimes.last {
		target = &m.outliers
	}
	isCopied := target != nil && group.isFull && target.file.schema.admitRowGroup(input.footer, group)
	if isCopied && input.filters == nil {
		if input.filters, err = input.footer.readFilters(ctx, input.reader); err != nil {
			return &InputError{input.index, err}
		}
	}
	data, err := readExactRange(ctx, input.reader, group.Range)
	switch {
	case err != nil:
		return &InputError{input.index, err}
	case isCopied:
		if err := target.file.copyRowGroup(input.footer, rowGroup, data); err != nil {
			return &InputError{input.index, err}
		}
		m.copiedRowCount += int64(group.RowCount)
		return target.file.endRowGroup(*group, input.filters[rowGroup])
	case target != nil:
		return m.appendRows(target, input, rowGroup, data, nil)
	default:
		return m.splitRowGroup(input, rowGroup, data)
	}
}

// splitRowGroup sends each row of a row group to the target that its time selects.
func (m *Merger) splitRowGroup(input *mergeInput, rowGroup int, data []byte) (err error) {
	if m.rows.Times, err = m.decoder.decodeTimes(m.rows.Times, &input.footer.RowGroups[rowGroup], data, nil); err != nil {
		return &InputError{input.index, err}
	}
	m.mainRows, m.outlierRows = m.mainRows[:0], m.outlierRows[:0]
	for row, value := range m.rows.Times {
		if m.mainTimes.containsTime(value) {
			m.mainRows = append(m.mainRows, uint32(row))
		} else {
			m.outlierRows = append(m.outlierRows, uint32(row))
		}
	}
	if len(m.mainRows) > 0 {
		err = m.appendRows(&m.main, input, rowGroup, data, m.mainRows)
	}
	if len(m.outlierRows) > 0 && err == nil {
		err = m.appendRows(&m.outliers, input, rowGroup, data, m.outlierRows)
	}
	return err
}

func (m *Merger) appendRows(target *mergeTarget, input *mergeInput, rowGroup int, data []byte, selection []uint32) error {
	if err := m.decoder.DecodeRows(&m.rows, input.footer, rowGroup, data, selection); err != nil {
		return &InputError{input.index, err}
	}
	err := target.builder.appendBatch(&m.rows, target.emit)
	if hasExcessCapacity(&m.rows) {
		m.rows, m.decoder = batch.Batch{}, Decoder{}
	}
	return err
}
