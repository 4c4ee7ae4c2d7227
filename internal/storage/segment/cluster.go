package segment

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// A merge that is not intermediate redistributes the rows of each window of consecutive row groups among as many new ones, so
// that a query for one source, or for a short time range of unordered events, reads few. It holds one output row group at a time,
// and reads the window once for each. The sizes are measured in journal/clustering.md.
const (
	// sourceWindowRowCount bounds the rows that a query for a short time range reads in addition to its own.
	sourceWindowRowCount = 1 << 20
	// timeWindowRowCount bounds the number of times that a merge reads a window.
	timeWindowRowCount = 4 << 20
	// minUnorderedDuration is the mean duration of row groups from which their overlap in time matters.
	minUnorderedDuration = float64(time.Hour)
)

// inputRowGroup is the rows of one row group that belong to a mergeTarget.
type inputRowGroup struct {
	*RowGroup
	input *mergeInput
	index int
	// selection is nil if it would hold all rows.
	selection []uint32
	// parts holds, for each selected row, its output row group within the window.
	parts []uint32
}

func (g *inputRowGroup) countRows() int { return countSelectedRows(g.selection, g.RowCount) }

// isSortedBySource reports whether g has column filters, which only a large row group in order of source gets.
func isSortedBySource(g inputRowGroup) bool {
	for record := range g.input.footer.iterateRecords(g.RowGroup) {
		if len(record.filter) > 0 {
			return true
		}
	}
	return false
}

func sumRowCounts(groups []inputRowGroup) (rowCount int) {
	for index := range groups {
		rowCount += groups[index].countRows()
	}
	return rowCount
}

// cutRowGroups splits groups after the first one that makes rowCount rows.
func cutRowGroups(groups []inputRowGroup, rowCount int) (first, rest []inputRowGroup) {
	length := 0
	for ; length < len(groups) && rowCount > 0; length++ {
		rowCount -= groups[length].countRows()
	}
	return groups[:length], groups[length:]
}

// clusterRowGroups adds groups to target. It copies the full ones that an earlier merge has clustered.
func (m *Merger) clusterRowGroups(ctx context.Context, target *mergeTarget, groups []inputRowGroup) error {
	isFinished := func(group inputRowGroup) bool { return group.isFull && group.isClustered }
	if err := m.concatenateRowGroups(ctx, target, slices.DeleteFunc(slices.Clone(groups), func(group inputRowGroup) bool { return !isFinished(group) })); err != nil {
		return err
	}
	groups = slices.DeleteFunc(groups, isFinished)
	isByTime, maxRowCount := areTimesUnordered(groups), sourceWindowRowCount
	if isByTime {
		maxRowCount = timeWindowRowCount
	}
	rowCount := sumRowCounts(groups)
	for windowRowCount := 1 + rowCount/max((rowCount+maxRowCount/2)/maxRowCount, 1); len(groups) > 0; {
		var window []inputRowGroup
		window, groups = cutRowGroups(groups, windowRowCount)
		if err := m.clusterWindow(ctx, target, slices.Clone(window), isByTime); err != nil {
			return err
		}
	}
	return nil
}

// areTimesUnordered reports whether a typical row group covers hours, and a quarter of the time range of all, as in a backfill.
func areTimesUnordered(groups []inputRowGroup) bool {
	whole, weightedDuration := timeRange{math.MaxInt64, math.MinInt64}, 0.0
	for _, group := range groups {
		whole = timeRange{min(whole.first, group.typicalTimes.first), max(whole.last, group.typicalTimes.last)}
		weightedDuration += float64(group.typicalTimes.getDuration()) * float64(group.countRows())
	}
	return weightedDuration > float64(sumRowCounts(groups))*max(minUnorderedDuration, float64(whole.getDuration())/4)
}

func (m *Merger) clusterWindow(ctx context.Context, target *mergeTarget, window []inputRowGroup, isByTime bool) error {
	keys := m.encoder.keys
	defer func(namedKeys sortKeys) { m.encoder.keys, m.encoder.isClustering = namedKeys, false }(keys)
	partCount, err := countParts(ctx, window)
	if err == nil && partCount > 1 && !isByTime && !keys.identifiesSource {
		keys, err = m.learnKeys(ctx, window)
	}
	switch {
	case err != nil:
	case partCount == 1 || !isByTime && !keys.identifiesSource:
		return m.concatenateRowGroups(ctx, target, window)
	case isByTime:
		err = m.assignByTime(ctx, window, partCount)
	default:
		err = m.assignBySource(ctx, window, keys.names, partCount)
	}
	if err == nil {
		err = target.builder.flushRows(target.emit)
	}
	m.encoder.keys, m.encoder.isClustering = keys, true
	for part := 0; err == nil && part < partCount; part++ {
		err = m.writePart(ctx, target, window, uint32(part))
	}
	return err
}

// countParts returns the number of row groups that the rows of window need. It leaves a margin for the error of its estimate.
func countParts(ctx context.Context, window []inputRowGroup) (int, error) {
	size := 0
	for _, group := range window {
		groupSize, err := group.measureColumns(ctx)
		if err != nil {
			return 0, err
		}
		size += groupSize * group.countRows() / group.RowCount
	}
	return 1 + max(size/(maxRowGroupSize*7/8), (sumRowCounts(window)-1)/MaxRowGroupRows), nil
}

// learnKeys returns the keys of the first rows of window.
func (m *Merger) learnKeys(ctx context.Context, window []inputRowGroup) (sortKeys, error) {
	// Runs of adjacent rows show how often values change, and repeat values as a row group does.
	const sampleRowCount, runLength = 16 * maxSampleRowCount, 16
	defer m.sample.reset()
	groups, _ := cutRowGroups(window, fullRowCount)
	stride, random := max(sumRowCounts(groups)/sampleRowCount, 1), rand.NewPCG(0, 0)
	for index := 0; index < len(groups) && m.sample.size < fullSize; index++ {
		group := &groups[index]
		m.selection = m.selection[:0]
		for row := 0; row < group.RowCount; row += runLength {
			if random.Uint64()%uint64(stride) == 0 { // Evenly spaced runs of sorted rows would have each source once.
				m.selection = parquet.AppendSequence(m.selection, uint32(row), min(runLength, group.RowCount-row))
			}
		}
		if len(m.selection) == 0 {
			continue
		}
		parts, err := m.splitSelection(ctx, group, m.selection)
		for ; err == nil && len(parts) > 0 && m.sample.size < fullSize; parts = parts[1:] {
			if err = m.decodeRows(ctx, group, parts[0]); err == nil {
				m.sample.appendRows(&m.rows, 0, m.rows.RowCount)
			}
		}
		if err != nil {
			return sortKeys{}, err
		}
	}
	return m.encoder.learner.learnKeys(&m.sample.rows, sumRowCounts(window), slices.ContainsFunc(groups, isSortedBySource)), nil
}

// assignByTime sets the parts of window to equal numbers of rows in order of time.
func (m *Merger) assignByTime(ctx context.Context, window []inputRowGroup, partCount int) (err error) {
	// The rows between two adjacent bounds have one rank.
	const rowsPerBound = 256
	var bounds []int64
	times := make([][]int64, len(window))
	for index := range window {
		if times[index], err = m.decodeTimes(ctx, &window[index]); err != nil {
			return err
		}
		for row := 0; row < len(times[index]); row += rowsPerBound {
			bounds = append(bounds, times[index][row])
		}
	}
	slices.Sort(bounds)
	for index := range window {
		window[index].parts = make([]uint32, len(times[index]))
		for row, value := range times[index] {
			rank, _ := slices.BinarySearch(bounds, value)
			window[index].parts[row] = uint32(rank)
		}
	}
	convertToParts(window, parquet.AppendSequence(nil, 0, len(bounds)+1), partCount)
	return nil
}

// assignBySource sets the parts of window to equal numbers of rows in order of the values of keyNames, and then of arrival.
func (m *Merger) assignBySource(ctx context.Context, window []inputRowGroup, keyNames []string, partCount int) error {
	// These bound the memory of a window in which every row has another source. Further sources join the first.
	const maxKeySize, maxSourceCount = 64, 1 << 17
	var sources []string
	var source []byte
	sourceIndexes, keys := map[string]uint32{}, make([]Vector, len(keyNames))
	for index := range window {
		group := &window[index]
		for position, name := range keyNames {
			if err := m.decodeKey(ctx, &keys[position], group, name); err != nil {
				return err
			}
		}
		group.parts = make([]uint32, group.countRows())
		for row := range group.parts {
			isRepeated := row > 0
			for position := 0; isRepeated && position < len(keys); position++ {
				isRepeated = keys[position].Codes[row] == keys[position].Codes[row-1]
			}
			if isRepeated {
				group.parts[row] = group.parts[row-1]
				continue
			}
			source = source[:0]
			for position := range keys {
				value := keys[position].Dictionary.Value(keys[position].Codes[row])
				source = append(append(source, value[:min(len(value), maxKeySize)]...), 0)
			}
			sourceIndex, exists := sourceIndexes[string(source)]
			if !exists && len(sources) < maxSourceCount {
				sourceIndex, sources = uint32(len(sources)), append(sources, string(source))
				sourceIndexes[sources[sourceIndex]] = sourceIndex
			}
			group.parts[row] = sourceIndex
		}
	}
	order := parquet.AppendSequence(nil, 0, len(sources))
	slices.SortFunc(order, func(left, right uint32) int { return strings.Compare(sources[left], sources[right]) })
	convertToParts(window, order, partCount)
	return nil
}

// decodeKey decodes the strings of the field name into key, with a code for each selected row. An absent string is empty.
func (m *Merger) decodeKey(ctx context.Context, key *Vector, group *inputRowGroup, name string) error {
	data, err := group.readBytes(ctx)
	if err != nil {
		return err
	}
	key.Reset(batch.KindString, group.countRows())
	for _, source := range group.input.footer.AppendChunks(nil, group.index, name) {
		if source.Kind == batch.KindString {
			if err := m.decoder.DecodeChunk(key, &source, group.sliceChunk(data, source.Range), group.selection); err != nil {
				return &InputError{group.input.index, err}
			}
		}
	}
	if key.ValueCount < key.RowCount {
		codes := slices.Repeat([]uint32{appendEntry(&key.Dictionary, "")}, key.RowCount)
		for index, row := range key.Rows {
			codes[row] = key.Codes[index]
		}
		key.Codes = codes
	}
	return nil
}

// convertToParts replaces the elements of parts, which are elements of order, by cutting the rows in that order into equal parts.
func convertToParts(window []inputRowGroup, order []uint32, partCount int) {
	positions, rowCount := make([]int, len(order)), 0
	for _, group := range window {
		for _, key := range group.parts {
			positions[key]++
		}
	}
	for _, key := range order {
		positions[key], rowCount = rowCount, rowCount+positions[key]
	}
	for _, group := range window {
		for row, key := range group.parts {
			group.parts[row] = uint32(positions[key] * partCount / rowCount)
			positions[key]++
		}
	}
}

func (m *Merger) writePart(ctx context.Context, target *mergeTarget, window []inputRowGroup, part uint32) error {
	for index := range window {
		group := &window[index]
		m.selection = m.selection[:0]
		for position, rowPart := range group.parts {
			if rowPart == part {
				m.selection = append(m.selection, uint32(position))
			}
		}
		if group.selection != nil {
			m.selection = gatherValues(m.selection, group.selection, m.selection)
		}
		if len(m.selection) > 0 {
			if err := m.appendRows(ctx, target, group, m.selection); err != nil {
				return err
			}
		}
	}
	return target.builder.flushRows(target.emit)
}
