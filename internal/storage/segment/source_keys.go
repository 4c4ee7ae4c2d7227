package segment

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/chunk"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// The choices are measured in journal/clustering.md.
const (
	// maxSampleRowCount and maxSampleColumnCount bound the work of learning.
	maxSampleRowCount    = 1024
	maxSampleColumnCount = 64
	// minRowsPerKeyValue excludes a key that would scatter rows without forming runs.
	minRowsPerKeyValue = 8
	// minDeterminedAgreement is the agreement from which one column determines another. It allows for a few relabelled sources.
	minDeterminedAgreement = 0.95
	// minKeyScore is the least sum of agreements for which a sort pays for the larger differences between times.
	minKeyScore = minDeterminedAgreement
	// minSourceCollision is the share of a window's rows below which a source fills less than a page, so a further key saves no read.
	minSourceCollision = 1.0 / 1024
	// maxIndependentKeyCollision excludes columns such as a level, of which one value selects much of the rows.
	maxIndependentKeyCollision = 1.0 / 4
	// minCoarseKeyCollision is the least probability that two rows have the same value of a key that identifies no source.
	minCoarseKeyCollision = 1.0 / 16
)

// sortKeys names the string columns by which rows are grouped.
type sortKeys struct {
	// names goes from coarse to fine, as in namespace, application, pod.
	names []string
	// identifiesSource is set if clustering rows by these keys, across row groups, saves more than it costs.
	identifiesSource bool
}

// sampledColumn is a string column in a sample of rows.
type sampledColumn struct {
	name string
	// bit stands for this column in determined.
	bit uint64
	// values numbers the distinct values from 1, and has 0 for a row without one.
	values        []uint16
	distinctCount int
	// collision is the probability that two of its values are equal.
	collision float64
	// changeRate is the probability that two adjacent rows have different values.
	changeRate float64
	canBeKey   bool
	// score is the sum of the agreements of the other columns, and determined has a bit for each one that this column
	// determines. Both are zero unless canBeKey is set.
	score      float64
	determined uint64
}

// keyLearner finds sort keys from how columns depend on each other, whatever their names.
type keyLearner struct {
	columns []sampledColumn
	rows    []uint32
	// numbers holds sampledColumn.values by code.
	numbers []uint16
	counts  []int
	pairs   [][2]uint16
}

// learnKeys returns the keys of a source if clustering by them pays. Otherwise it returns at most one key with few values.
// rows consists of runs of adjacent rows, out of totalRowCount. isSortedBySource skips the estimate, which needs the order of arrival.
func (l *keyLearner) learnKeys(rows *batch.Batch, totalRowCount int, isSortedBySource bool) (keys sortKeys) {
	l.sampleColumns(rows, min(totalRowCount/minRowsPerKeyValue, rows.RowCount/2))
	for index := range l.columns {
		l.scoreColumn(&l.columns[index])
	}
	hierarchy, coarseKey := l.findHierarchy()
	text := findLargestColumn(rows, 0)
	columns, collision := l.appendIndependentKeys(hierarchy, text)
	if text != nil { // A query reads at least a page.
		collision = min(collision+chunk.TextPageSize*float64(rows.RowCount)/float64(len(text.Dictionary.Data)*totalRowCount), 1)
	}
	if len(columns) > 0 && (isSortedBySource || estimateClusteringGain(rows, text, collision, l.estimateSavedBytes(columns, coarseKey)) > 0) {
		if len(hierarchy) > 0 && text != nil {
			columns = l.prependTextKeys(columns, hierarchy[len(hierarchy)-1], text)
		}
		for _, column := range columns {
			keys.names, keys.identifiesSource = append(keys.names, column.name), true
		}
	} else if coarseKey != nil {
		keys.names = []string{coarseKey.name}
	}
	return keys
}

// findHierarchy returns the column that predicts the others best, after the coarser ones that it determines. coarseKey is the
// finest of them that has few values, or nil.
func (l *keyLearner) findHierarchy() (keys []*sampledColumn, coarseKey *sampledColumn) {
	key := l.findBestKey(^uint64(0), len(l.rows))
	if key == nil || key.score < minKeyScore {
		return nil, nil
	}
	for ; key != nil; key = l.findBestKey(key.determined, key.distinctCount*3/4) {
		if keys = slices.Insert(keys, 0, key); coarseKey == nil && key.collision >= minCoarseKeyCollision {
			coarseKey = key
		}
	}
	return keys, coarseKey
}

// appendIndependentKeys appends, from coarse to fine, the most selective columns that hierarchy does not determine, such as the
// program and the host of syslog. It also returns the probability that two rows agree in all keys.
func (l *keyLearner) appendIndependentKeys(hierarchy []*sampledColumn, text *batch.Column) (keys []*sampledColumn, collision float64) {
	keys, collision = hierarchy, 1
	var determined uint64
	for _, key := range hierarchy {
		collision, determined = key.collision, determined|key.determined
	}
	for collision > minSourceCollision {
		var best *sampledColumn
		for index := range l.columns {
			column := &l.columns[index]
			isCandidate := column.canBeKey && determined&column.bit == 0 && !slices.Contains(keys, column) && (text == nil || column.name != text.Name) &&
				column.collision <= maxIndependentKeyCollision && !slices.Contains(column.values, 0)
			if isCandidate && (best == nil || column.collision < best.collision) {
				best = column
			}
		}
		if best == nil {
			break
		}
		keys, collision, determined = slices.Insert(keys, len(hierarchy), best), collision*best.collision, determined|best.determined
	}
	return keys, collision
}

// prependTextKeys makes sources with similar text adjacent, such as those of one program on all hosts, so that text compresses
// better and a word is in few pages. It starts keys with the best column that source determines, after the coarser ones of that.
func (l *keyLearner) prependTextKeys(keys []*sampledColumn, source *sampledColumn, text *batch.Column) []*sampledColumn {
	const textBytesPerColumn = 4 // They take as much storage as the codes of one column.
	wordSets := make([]uint64, len(l.rows))
	for position, row := range l.rows {
		if index, exists := slices.BinarySearch(text.Rows, row); exists {
			wordSets[position] = hashWords(text.Dictionary.Value(text.Codes[index]))
		}
	}
	for index := range l.columns {
		if column := &l.columns[index]; column.canBeKey && source.determined&column.bit != 0 {
			l.findPairs(column)
			weight := float64(len(text.Dictionary.Data)) / float64(textBytesPerColumn*len(text.Rows)*len(l.pairs))
			for _, pair := range l.pairs {
				left, right := wordSets[pair[0]], wordSets[pair[1]]
				column.score += weight * float64(bits.OnesCount64(left&right)) / float64(max(bits.OnesCount64(left|right), 1))
			}
		}
	}
	for key := source; ; {
		if key = l.findBestKey(key.determined, key.distinctCount*3/4); key == nil {
			return keys
		}
		keys = slices.Insert(slices.DeleteFunc(keys, func(other *sampledColumn) bool {
			return other == key || key.determined&other.bit != 0 && other.determined&key.bit != 0
		}), 0, key)
	}
}

// estimateSavedBytes returns the stored bytes per row that a sort by keys saves over one by coarseKey, which may be nil. A determined
// column no longer pays its entropy at each change. A key's own entropy is not saved: it moves to the differences between times.
func (l *keyLearner) estimateSavedBytes(keys []*sampledColumn, coarseKey *sampledColumn) (byteCount float64) {
	var determined uint64
	for _, key := range keys {
		determined |= key.determined
	}
	if coarseKey != nil {
		determined &^= coarseKey.determined
	}
	for index := range l.columns {
		if column := &l.columns[index]; determined&column.bit != 0 && column != coarseKey && column.collision > 0 {
			byteCount -= column.changeRate * math.Log2(column.collision) / 8
		}
	}
	return byteCount
}

// estimateClusteringGain returns the nanoseconds of CPU per row that clustering saves over 30 days, less those of encoding the row
// again. A query for one source decompresses the share collision of text, which may be nil, in place of all of it.
func estimateClusteringGain(rows *batch.Batch, text *batch.Column, collision, savedBytes float64) float64 {
	const (
		storedByteCost, decompressedByteCost = 2000, 0.6
		encodedValueCost, encodedByteCost    = 55, 8
		// sourceQueryCount is the assumed number of queries for one source that cover a row, less the queries for a short time range
		// that cover its window, each of which loses as much as the former gain.
		sourceQueryCount = 40
	)
	gain := -encodedValueCost * float64(rows.RowCount)
	for index := range rows.Columns {
		gain -= float64(encodedValueCost*len(rows.Columns[index].Rows) + encodedByteCost*len(rows.Columns[index].Dictionary.Data))
	}
	if text != nil {
		gain += sourceQueryCount * decompressedByteCost * (1 - collision) * float64(len(text.Dictionary.Data))
	}
	return gain/float64(rows.RowCount) + storedByteCost*savedBytes
}

// findBestKey returns the column with the highest score among those with a bit in candidates, or nil.
func (l *keyLearner) findBestKey(candidates uint64, maxDistinctCount int) (best *sampledColumn) {
	for index := range l.columns {
		column := &l.columns[index]
		if candidates&column.bit != 0 && column.distinctCount <= maxDistinctCount && (best == nil || column.score > best.score) {
			best = column
		}
	}
	return best
}

// appendSampleRows appends count ascending rows below rowCount. The offset within each stride varies, so that periodic input is
// not sampled in phase.
func appendSampleRows(rows []uint32, count, rowCount int) []uint32 {
	for index := range count {
		start, end := index*rowCount/count, (index+1)*rowCount/count
		rows = append(rows, uint32(start)+uint32(index)*0x9e3779b9>>16%uint32(end-start))
	}
	return rows
}

// sampleColumns sets l.columns to the string columns that vary, have up to maxDistinctCount values, and are in a quarter of the rows.
func (l *keyLearner) sampleColumns(rows *batch.Batch, maxDistinctCount int) {
	l.rows, l.columns = appendSampleRows(l.rows[:0], min(maxSampleRowCount, rows.RowCount/16), rows.RowCount), l.columns[:0]
	// In order, a row would be paired with a near one, and a column by which the rows are sorted would appear to determine the next.
	rand.New(rand.NewPCG(0, 0)).Shuffle(len(l.rows), func(i, j int) { l.rows[i], l.rows[j] = l.rows[j], l.rows[i] }) //nolint:gosec // Output must be reproducible.
	for index := 0; index < len(rows.Columns) && len(l.columns) < maxSampleColumnCount && len(l.rows) >= minRowsPerKeyValue; index++ {
		source := &rows.Columns[index]
		if source.Kind != batch.KindString || len(source.Rows) < rows.RowCount/4 || source.Dictionary.Len() > maxDistinctCount {
			continue
		}
		l.columns = parquet.Resize(l.columns, len(l.columns)+1)
		if column := &l.columns[len(l.columns)-1]; !l.sampleColumn(column, source) {
			l.columns = l.columns[:len(l.columns)-1]
		} else {
			column.bit = 1 << (len(l.columns) - 1)
		}
	}
}

// sampleColumn fills column, and reports whether it varies.
func (l *keyLearner) sampleColumn(column *sampledColumn, source *batch.Column) bool {
	*column = sampledColumn{name: source.Name, values: column.values[:0]}
	l.counts, l.numbers = parquet.Resize(l.counts, len(l.rows)+1), parquet.Resize(l.numbers, source.Dictionary.Len())
	clear(l.counts)
	clear(l.numbers)
	pairCount, changeCount := 0, 0
	for _, row := range l.rows {
		var number uint16
		index, exists := int(row), int(row) < len(source.Rows) && source.Rows[row] == row
		if !exists {
			index, exists = slices.BinarySearch(source.Rows, row)
		}
		if exists {
			if number = l.numbers[source.Codes[index]]; number == 0 {
				column.distinctCount++
				number = uint16(column.distinctCount)
				l.numbers[source.Codes[index]] = number
			}
			adjacent := index + 1 - 2*int(row&1)
			changeCount += convertToBit(adjacent < 0 || adjacent == len(source.Codes) || source.Codes[adjacent] != source.Codes[index])
		}
		column.values, pairCount = append(column.values, number), pairCount+l.counts[number]*convertToBit(number > 0)
		l.counts[number]++
	}
	valueCount := len(l.rows) - l.counts[0]
	column.collision = float64(2*pairCount) / float64(valueCount*(valueCount-1))
	column.changeRate = float64(changeCount) / float64(len(l.rows))
	return valueCount > 1 && column.collision < minDeterminedAgreement
}

// findPairs sets l.pairs to each sampled row with the previous one that has the same value of key.
func (l *keyLearner) findPairs(key *sampledColumn) {
	lastRows := l.counts
	clear(lastRows)
	l.pairs = l.pairs[:0]
	for row, number := range key.values {
		if number > 0 && lastRows[number] > 0 {
			l.pairs = append(l.pairs, [2]uint16{uint16(lastRows[number] - 1), uint16(row)})
		}
		lastRows[number] = row + 1
	}
}

// scoreColumn computes the agreement of each other column: how much more often than by chance it is equal in two rows with the
// same value of key, from 0 to 1.
func (l *keyLearner) scoreColumn(key *sampledColumn) {
	l.findPairs(key)
	if key.canBeKey = len(l.pairs) >= len(key.values)/8; !key.canBeKey {
		return
	}
	for index := range l.columns {
		other, equalCount := &l.columns[index], 0
		for _, pair := range l.pairs {
			equalCount += convertToBit(other.values[pair[0]] == other.values[pair[1]]) & convertToBit(other.values[pair[0]] > 0)
		}
		if agreement := (float64(equalCount)/float64(len(l.pairs)) - other.collision) / (1 - other.collision); other != key {
			key.score += max(agreement, 0)
			key.determined |= uint64(convertToBit(agreement >= minDeterminedAgreement)) << index
		}
	}
}
