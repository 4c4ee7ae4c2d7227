package segment

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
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
// It then reads the token filters if it copies a row group, and each row group, possibly many times.
type Input struct {
	Reader           RangeReader
	Size, FooterSize int64
	// ErasedRows has, by row group, the rows that a merge leaves out.
	ErasedRows map[int]batch.RowSet
}

func (i Input) readFooter(ctx context.Context) (*Footer, error) {
	tail, err := readExactRange(ctx, i.Reader, Range{i.Size - i.FooterSize, i.FooterSize})
	if err != nil {
		return nil, err
	}
	return ParseFooter(tail, i.Size)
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
	// ClusterBy, if set, replaces the learned keys by which rows are clustered, from coarse to fine.
	ClusterBy []string
	// Days, if set, limits the merge to the rows of one result of [Merger.SplitDays].
	Days *DayRange
	// Outliers, if set, receives a second segment with the rows whose _time is far
	// from that of most rows. Otherwise they get row groups of their own in the output.
	Outliers io.Writer
	// RequestIDs, if set, loses the IDs that the outputs take. Merge itself does not read those of its inputs, since several merges
	// may share them.
	RequestIDs *RequestIDSet
	// ReserveMemory, if set, is called with the approximate bytes that the decoded rows will take, before any is decoded.
	ReserveMemory func(byteCount int) error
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
	// sample holds the rows from which sort keys are learned.
	sample rowGroupBuilder

	mainFile, outlierFile fileWriter
	main, outliers        mergeTarget
	selection             []uint32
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
	groups, err := m.openRemainingRows(ctx, inputs)
	if err == nil && options.ReserveMemory != nil {
		var byteCount int
		if byteCount, err = estimateMergeMemory(ctx, groups); err == nil {
			err = options.ReserveMemory(byteCount)
		}
	}
	if err == nil && options.Days != nil {
		groups, err = m.selectDays(ctx, groups, *options.Days)
	}
	if err != nil {
		return MergeResult{}, err
	}
	m.beginFiles(output, options)
	defer m.releaseOutputs()
	mainGroups, outlierGroups, err := m.separateOutliers(ctx, groups)
	addRowGroups := m.clusterRowGroups
	if options.IsIntermediate {
		addRowGroups = m.concatenateRowGroups
	}
	if err == nil {
		err = addRowGroups(ctx, &m.main, mainGroups)
	}
	if err == nil {
		err = addRowGroups(ctx, &m.outliers, outlierGroups)
	}
	if err != nil {
		return MergeResult{}, err
	}
	for _, target := range []*mergeTarget{&m.main, &m.outliers} {
		target.file.hasOneRowGroup = target.file.footer.RowCount == 0 && (options.Outliers != nil || m.outliers.builder.rows.RowCount == 0)
		if err := target.builder.flushRows(target.emit); err != nil {
			return MergeResult{}, err
		}
	}
	result := MergeResult{CopiedRowCount: m.copiedRowCount}
	if result.Output, err = m.mainFile.endFile(options.RequestIDs); err == nil && m.outlierFile.footer.RowCount > 0 {
		result.Outliers, err = m.outlierFile.endFile(options.RequestIDs)
	}
	return result, err
}

// openRowGroups reads the footers, and returns the row groups of the inputs, which it sorts by time.
func openRowGroups(ctx context.Context, inputs []Input) ([]inputRowGroup, error) {
	opened, groups := make([]mergeInput, 0, len(inputs)), make([]inputRowGroup, 0, len(inputs))
	for index, input := range inputs {
		footer, err := input.readFooter(ctx)
		if err != nil {
			return nil, &InputError{index, err}
		}
		if footer.RowCount > 0 {
			opened = append(opened, mergeInput{index: index, reader: input.Reader, footer: footer})
		}
	}
	if len(opened) == 0 {
		return nil, ErrNoRows
	}
	slices.SortStableFunc(opened, func(left, right mergeInput) int {
		return cmp.Compare(left.footer.RowGroups[0].typicalTimes.first, right.footer.RowGroups[0].typicalTimes.first)
	})
	for position := range opened {
		input := &opened[position]
		for index := range input.footer.RowGroups {
			groups = append(groups, inputRowGroup{RowGroup: &input.footer.RowGroups[index], input: input, index: index})
		}
	}
	return groups, nil
}

func (m *Merger) beginFiles(output io.Writer, options MergeOptions) {
	m.encoder.isCompressed = options.IsCompressed && options.IsIntermediate
	m.encoder.keys = sortKeys{options.ClusterBy, len(options.ClusterBy) > 0}
	m.mainFile.beginFile(m.mainFile.buffer[:0], output)
	m.outlierFile.beginFile(m.outlierFile.buffer[:0], options.Outliers)
	m.main.file, m.outliers.file, m.copiedRowCount = &m.mainFile, &m.mainFile, 0
	if options.Outliers != nil {
		m.outliers.file = &m.outlierFile
	}
	for _, target := range []*mergeTarget{&m.main, &m.outliers} {
		target.emit = func(rows *batch.Batch) error {
			return cmp.Or(m.encoder.writeRowGroup(target.file, rows, options.IsIntermediate), target.file.checkMetadataSize())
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

// separateOutliers returns the rows of groups within findMainTimes, and the others.
func (m *Merger) separateOutliers(ctx context.Context, groups []inputRowGroup) (main, outliers []inputRowGroup, err error) {
	mainTimes := findMainTimes(slices.Clone(groups))
	for _, group := range groups {
		switch {
		case mainTimes.containsTime(group.MinTime) && mainTimes.containsTime(group.MaxTime):
			main = append(main, group)
		case group.MaxTime < mainTimes.first || group.MinTime > mainTimes.last:
			outliers = append(outliers, group)
		default:
			times, err := m.decodeTimes(ctx, &group)
			if err != nil {
				return nil, nil, err
			}
			main = appendSelection(main, group, times, mainTimes.containsTime)
			outliers = appendSelection(outliers, group, times, func(value int64) bool { return !mainTimes.containsTime(value) })
		}
	}
	return main, outliers, nil
}

// appendSelection appends those of the selected rows of group, which have times, whose time isSelected accepts.
func appendSelection(groups []inputRowGroup, group inputRowGroup, times []int64, isSelected func(int64) bool) []inputRowGroup {
	var positions []uint32
	for position, value := range times {
		if isSelected(value) {
			positions = append(positions, uint32(position))
		}
	}
	return appendPositions(groups, group, times, positions)
}

// appendPositions appends the rows at positions among the selected rows of group, which have times.
func appendPositions(groups []inputRowGroup, group inputRowGroup, times []int64, positions []uint32) []inputRowGroup {
	if positions == nil {
		return groups
	}
	if times = gatherValues(nil, times, positions); group.selection != nil {
		positions = gatherValues(positions, group.selection, positions)
	}
	group.RowGroup, group.selection = new(*group.RowGroup), positions
	group.MinTime, group.MaxTime = findBounds(times)
	group.typicalTimes, group.isFull = estimateTypicalTimes(times, timeRange{group.MinTime, group.MaxTime}), false
	return append(groups, group)
}

// concatenateRowGroups adds groups to target in order. It copies the full ones, unless their token filters are of version 1.
func (m *Merger) concatenateRowGroups(ctx context.Context, target *mergeTarget, groups []inputRowGroup) (err error) {
	for index := 0; err == nil && index < len(groups); index++ {
		group := &groups[index]
		if footer := group.input.footer; group.isFull && !footer.IsVersion1 && target.file.schema.admitRowGroup(footer, group.RowGroup) {
			err = m.copyRowGroup(ctx, target, group)
		} else {
			err = m.appendRows(ctx, target, group, group.selection)
		}
	}
	return err
}

func (m *Merger) copyRowGroup(ctx context.Context, target *mergeTarget, group *inputRowGroup) (err error) {
	input := group.input
	if input.filters == nil {
		if input.filters, err = input.footer.readFilters(ctx, input.reader); err != nil {
			return &InputError{input.index, err}
		}
	}
	data, err := group.readBytes(ctx)
	if err != nil {
		return err
	}
	if err := target.file.copyRowGroup(input.footer, group.index, data); err != nil {
		return &InputError{input.index, err}
	}
	m.copiedRowCount += int64(group.RowCount)
	return cmp.Or(target.file.endRowGroup(*group.RowGroup, input.filters[group.index]), target.file.checkMetadataSize())
}

func (g *inputRowGroup) readBytes(ctx context.Context) ([]byte, error) {
	data, err := readExactRange(ctx, g.input.reader, g.Range)
	return data, g.wrapError(err)
}

// wrapError returns nil if err is nil.
func (g *inputRowGroup) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return &InputError{g.input.index, err}
}

// decodeTimes returns a new slice with the times of the selected rows of group.
func (m *Merger) decodeTimes(ctx context.Context, group *inputRowGroup) ([]int64, error) {
	data, err := group.readBytes(ctx)
	if err != nil {
		return nil, err
	}
	times, err := m.decoder.decodeTimes(nil, group.RowGroup, data, group.selection)
	return times, group.wrapError(err)
}

// decodeRows sets m.rows.
func (m *Merger) decodeRows(ctx context.Context, group *inputRowGroup, selection []uint32) error {
	data, err := group.readBytes(ctx)
	if err != nil {
		return err
	}
	return group.wrapError(m.decoder.DecodeRows(&m.rows, group.input.footer, group.index, data, selection))
}

func (m *Merger) appendRows(ctx context.Context, target *mergeTarget, group *inputRowGroup, selection []uint32) error {
	parts, err := m.splitSelection(ctx, group, selection)
	for ; err == nil && len(parts) > 0; parts = parts[1:] {
		if err = m.decodeRows(ctx, group, parts[0]); err == nil {
			err = target.builder.appendBatch(&m.rows, target.emit)
		}
		if hasExcessCapacity(&m.rows) {
			m.rows, m.decoder = batch.Batch{}, Decoder{}
		}
	}
	return err
}
