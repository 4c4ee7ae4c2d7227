package segment

import (
	"unicode"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

const (
	// minTemplatedTextSize is the mean number of bytes per row from which the distinct strings of a column decide the row order.
	minTemplatedTextSize = 48
	// templatePrefixSize is the number of leading bytes that identify the template of a line.
	templatePrefixSize = 96
	templateBits       = 16
	// minRowsPerTemplate excludes text such as access logs, in which neighbouring lines have more in common than equal hashes.
	minRowsPerTemplate = 8
)

// findTextColumn returns the column with the most bytes of distinct strings, or nil if they are too few to order rows by.
func findTextColumn(rows *batch.Batch) *batch.Column {
	return findLargestColumn(rows, minTemplatedTextSize*rows.RowCount)
}

// findLargestColumn returns the column with the most bytes of distinct strings, or nil if none has more than size.
func findLargestColumn(rows *batch.Batch, size int) (largest *batch.Column) {
	for index := range rows.Columns {
		if column := &rows.Columns[index]; column.Kind == batch.KindString && len(column.Dictionary.Data) > size {
			largest, size = column, len(column.Dictionary.Data)
		}
	}
	return largest
}

// templateWeights is random for the letters that occur in no decimal or hexadecimal number, and zero for other bytes.
var templateWeights = func() (weights [256]uint32) {
	for letter := 'g'; letter <= 'z'; letter++ {
		weights[letter] = uint32(xxh3.HashString(string(letter)))
		weights[unicode.ToUpper(letter)] = weights[letter]
	}
	return weights
}()

// hashTemplate returns a number of templateBits bits that is the same for lines that differ only in numbers and IDs.
func hashTemplate(line []byte) (hash uint32) {
	for _, value := range line[:min(len(line), templatePrefixSize)] {
		hash += templateWeights[value]
	}
	return hash >> (32 - templateBits)
}

// hashWords returns a set with one bit for each word at the start of line. It ignores numbers and IDs.
func hashWords(line []byte) (words uint64) {
	var hash uint32
	for _, value := range line[:min(len(line), templatePrefixSize)] {
		if hash += templateWeights[value]; value < 'A' && hash != 0 {
			words, hash = words|1<<(hash>>26), 0
		}
	}
	return words
}
