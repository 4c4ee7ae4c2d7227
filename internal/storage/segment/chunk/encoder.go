package chunk

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

const (
	// pageValueCount is the number of values in a data page, the unit that a
	// selective decode skips.
	pageValueCount = 16 << 10
	// identifierPageValueCount replaces it for DELTA_BYTE_ARRAY, whose values are about ten times as large as codes.
	identifierPageValueCount = 4 << 10
	// TextPageSize is the mean size of a page of long values, such as unique messages.
	TextPageSize = 256 << 10
	// dictionaryBlockSize is the same unit for a compressed dictionary of strings.
	dictionaryBlockSize = 64 << 10
	// integerBlockEntryCount and floatBlockEntryCount are that unit for dictionaries of numbers. Sorted integers compress as
	// well in small blocks, but decimal fractions repeat their digits at a distance.
	integerBlockEntryCount = 2048
	floatBlockEntryCount   = 8192
	// minSnappyDictionarySize is the smallest dictionary that a fast chunk compresses.
	minSnappyDictionarySize = 512
	// minRunSearchCount is the number of codes from which a fast chunk searches for runs.
	minRunSearchCount = 1 << 10
	// minZstdValueCount and minZstdDictionarySize each make a compact chunk use zstd.
	minZstdValueCount     = 64
	minZstdDictionarySize = 256
	// minCompressedValueCount and minCompressedDictionarySize do the same for IsCompressed.
	minCompressedValueCount     = 2048
	minCompressedDictionarySize = 4096
)

// Options selects how a column is encoded.
type Options struct {
	// IsCompact spends CPU on size: sorted dictionaries, a choice of encodings,
	// and zstd. Otherwise the chunk is close to a copy of the column.
	IsCompact bool
	// IsCompressed applies zstd to the larger chunks that are not compact, without sorting anything.
	IsCompressed bool
	// RequiresZstd selects that codec at any size. Some Parquet readers need all chunks of a column to have the same one.
	RequiresZstd bool
	// IsText marks the long strings that dominate a row group. Unless many are repeated, they are stored in row order,
	// and with IsFinal they may get a stronger zstd level.
	IsText, IsFinal bool
	// IsTime skips the attempt to build a dictionary of numbers.
	IsTime bool
	// IsRepeated makes the column a leaf of a repeated group: its rows are level
	// positions, and Repetitions lists, ascending, those that do not start a record.
	// Strings then always get a dictionary.
	IsRepeated  bool
	Repetitions []uint32
	// Tokens, if set, receives the token hashes of all strings, and a large column gets block filters. It excludes IsRepeated.
	Tokens *bloom.Builder
}

// Encoder encodes chunks. The zero value is ready for use. It keeps its buffers
// between calls and is not safe for concurrent use.
type Encoder struct {
	pages        pageWriter
	levels       parquet.LevelEncoder
	dictionaries dictionarySorter
	tokens       tokenIndexer

	column  *batch.Column
	options Options
	// The values of the current chunk: codes and codeWidth, or numbers.
	codes     []uint32
	codeWidth uint
	findsRuns bool
	numbers   []int64

	prefixLengths, suffixLengths []int64
}

// AppendChunk appends the chunk of a column in a row group of rowCount rows. The
// column may be empty. Dictionary entries may repeat, which only costs space.
func (e *Encoder) AppendChunk(destination []byte, column *batch.Column, rowCount int, options Options) ([]byte, parquet.ChunkLayout) {
	e.column, e.options = column, options
	e.pages.beginChunk(destination, parquet.ChunkLayout{LevelCount: rowCount, Codec: e.chooseCodec()})
	if e.pages.textLevel = textLevelFast; options.IsText && options.IsFinal {
		e.pages.textLevel = textLevelUndecided
	}
	e.tokens.beginColumn(column, options.Tokens)
	switch {
	case len(column.Rows) == 0:
	case column.Kind.HasDictionary():
		e.prepareStrings()
	default:
		e.prepareNumbers()
	}
	valueCount := pageValueCount
	if e.pages.layout.Encoding == parquet.EncodingDeltaByteArray {
		valueCount = countTextPageValues(column)
	}
	for firstValue, firstRow := 0, 0; firstRow < rowCount; {
		endValue, endRow := len(column.Rows), rowCount
		if !options.IsRepeated && endValue-firstValue > valueCount*5/4 {
			endValue = firstValue + valueCount
			endRow = int(column.Rows[endValue])
		}
		e.writeDataPage(firstValue, endValue, firstRow, endRow)
		firstValue, firstRow = endValue, endRow
	}
	e.column, e.numbers, e.codes = nil, nil, nil
	return e.pages.endChunk(e.tokens.filters)
}

func (e *Encoder) chooseCodec() parquet.Codec {
	dictionarySize := len(e.column.Dictionary.Data)
	switch {
	case e.options.RequiresZstd || e.options.IsCompact && (len(e.column.Rows) >= minZstdValueCount || dictionarySize >= minZstdDictionarySize):
		return parquet.CodecZstd
	case e.options.IsCompressed && (len(e.column.Rows) >= minCompressedValueCount || dictionarySize >= minCompressedDictionarySize):
		return parquet.CodecZstd
	case !e.options.IsCompact && dictionarySize >= minSnappyDictionarySize && !isHexadecimal(e.column.Dictionary.Data[:128]):
		return parquet.CodecSnappy
	default:
		return parquet.CodecNone
	}
}

// isHexadecimal reports whether sample is like random IDs, in which Snappy finds no matches.
func isHexadecimal(sample []byte) bool {
	return len(bytes.Trim(sample, "0123456789abcdefABCDEF-")) == 0
}

func (e *Encoder) prepareStrings() {
	dictionary := &e.column.Dictionary
	e.codes = e.column.Codes
	var order []uint32
	if e.pages.layout.Codec == parquet.CodecZstd {
		if !e.options.IsRepeated && (isIdentifierColumn(e.column) || e.options.IsText && hasFewRepeats(e.column)) && !hasLargeSplitRuns(e.column) {
			e.pages.layout.Encoding = parquet.EncodingDeltaByteArray
			return
		}
	}
	if e.pages.layout.Codec == parquet.CodecZstd && e.options.IsCompact {
		order, e.codes = e.dictionaries.sortStrings(dictionary, e.codes)
	}
	pages, blockStart := &e.pages, 0
	pages.body = parquet.Reserve(pages.body, len(dictionary.Data)+4*dictionary.Len())
	for index := range dictionary.Len() {
		code := uint32(index)
		if order != nil {
			code = order[index]
		}
		value := dictionary.Value(code)
		pages.body = append(binary.LittleEndian.AppendUint32(pages.body, uint32(len(value))), value...)
		e.tokens.addString(value)
		if index+1 == dictionary.Len() || pages.layout.Codec != parquet.CodecNone && len(pages.body)-pages.blockEnd >= dictionaryBlockSize {
			pages.endBlock(roleDictionary, index+1-blockStart)
			e.tokens.endBlock(dictionaryBitsPerToken)
			blockStart = index + 1
		}
	}
	e.endDictionary(dictionary.Len())
}

// isIdentifierColumn reports whether a column has many values that each occur
// in about one run of rows, as trace and span IDs do. Codes would only add to
// the size of its dictionary.
func isIdentifierColumn(column *batch.Column) bool {
	distinctCount := column.Dictionary.Len()
	if distinctCount < 32 || distinctCount < len(column.Codes)/24 {
		return false
	}
	runCount, runBytes := measureRuns(column)
	return runCount <= distinctCount+distinctCount/8 && runBytes <= len(column.Dictionary.Data)*5/4
}

// hasFewRepeats reports whether a dictionary would save less than a third of the text. zstd then stores the repeats in fewer bytes than the codes take.
func hasFewRepeats(column *batch.Column) bool {
	_, runBytes := measureRuns(column)
	return runBytes <= len(column.Dictionary.Data)*3/2
}

// countTextPageValues returns the number of values in a DELTA_BYTE_ARRAY page of column.
func countTextPageValues(column *batch.Column) int {
	return min(identifierPageValueCount, 1+TextPageSize*len(column.Rows)/max(len(column.Dictionary.Data), 1))
}

// hasLargeSplitRuns reports whether DELTA_BYTE_ARRAY would add over a quarter to the text, by storing a run's value in each of its pages.
func hasLargeSplitRuns(column *batch.Column) bool {
	valueCount, repeatedSize := countTextPageValues(column), 0
	for index := valueCount; index < len(column.Codes); index += valueCount {
		if code := column.Codes[index]; code == column.Codes[index-1] {
			repeatedSize += len(column.Dictionary.Value(code))
		}
	}
	return repeatedSize > len(column.Dictionary.Data)/4
}

// measureRuns returns the number of runs of equal codes, and the sum of the sizes of their strings.
func measureRuns(column *batch.Column) (runCount, runBytes int) {
	previous := ^uint32(0)
	for _, code := range column.Codes {
		if code != previous {
			runCount, runBytes, previous = runCount+1, runBytes+len(column.Dictionary.Value(code)), code
		}
	}
	return runCount, runBytes
}

func (e *Encoder) prepareNumbers() {
	e.numbers = e.column.Ints
	if e.column.Kind == batch.KindBool {
		return
	}
	blockEntryCount := integerBlockEntryCount
	if e.column.Kind == batch.KindFloat {
		e.numbers, blockEntryCount = ViewFloatBits(e.column.Floats), floatBlockEntryCount
	} else {
		e.pages.layout.Encoding = parquet.EncodingDelta
	}
	if e.pages.layout.Codec != parquet.CodecZstd || !e.options.IsCompact || e.options.IsTime {
		return
	}
	entries, codes := e.dictionaries.buildNumberDictionary(e.numbers, len(e.numbers)*3/4)
	if entries == nil {
		return
	}
	e.codes = codes
	for rest := entries; len(rest) > 0; {
		count := min(len(rest), blockEntryCount)
		e.pages.body = appendPlainNumbers(e.pages.body, rest[:count])
		e.pages.endBlock(roleDictionary, count)
		rest = rest[count:]
	}
	e.endDictionary(len(entries))
}

func (e *Encoder) endDictionary(entryCount int) {
	e.pages.layout.Encoding = parquet.EncodingDictionary
	e.pages.endPage(entryCount)
	e.findsRuns = e.options.IsCompact || entryCount == 1 || len(e.codes) >= minRunSearchCount
	e.codeWidth = uint(bits.Len(uint(entryCount-1) | 1))
	if e.codeWidth < 8 && (e.codeWidth > 4 || e.pages.layout.Codec == parquet.CodecZstd) {
		e.codeWidth = parquet.AlignWidth(e.codeWidth)
	}
}

func (e *Encoder) writeDataPage(firstValue, endValue, firstRow, endRow int) {
	pages, rowCount, valueCount := &e.pages, endRow-firstRow, endValue-firstValue
	if e.options.IsRepeated {
		pages.body = e.levels.AppendLevels(pages.body, e.options.Repetitions, 0, rowCount)
		pages.endBlock(roleRepetitions, rowCount)
	}
	pages.body = e.levels.AppendLevels(pages.body, e.column.Rows[firstValue:endValue], uint32(firstRow), rowCount)
	pages.endBlock(rolePresence, rowCount)
	switch encoding := pages.layout.Encoding; {
	case valueCount == 0:
	case encoding == parquet.EncodingDictionary:
		pages.body = parquet.AppendCodes(pages.body, e.codes[firstValue:endValue], e.codeWidth, e.findsRuns)
	case encoding == parquet.EncodingDeltaByteArray:
		e.appendStringRuns(e.codes[firstValue:endValue])
	case encoding == parquet.EncodingDelta:
		pages.body = parquet.AppendDeltas(pages.body, e.numbers[firstValue:endValue], e.hasFewTimeDeltas())
	case e.column.Kind == batch.KindBool:
		pages.body = parquet.AppendPacked(pages.body, e.numbers[firstValue:endValue], 1, parquet.RoundUpToGroup(valueCount))
	default:
		pages.body = appendPlainNumbers(pages.body, e.numbers[firstValue:endValue])
	}
	pages.endBlock(roleValues, valueCount)
	pages.endPage(rowCount)
}

// hasFewTimeDeltas reports whether the chunk starts with times in whole seconds. Their few distinct differences take 30 bits or more,
// and zstd finds the repeated ones only at byte boundaries.
func (e *Encoder) hasFewTimeDeltas() bool {
	return e.options.IsTime && e.pages.layout.Codec == parquet.CodecZstd &&
		!slices.ContainsFunc(e.numbers[:min(len(e.numbers), 8)], func(value int64) bool { return value%int64(time.Second) != 0 })
}

// appendStringRuns writes DELTA_BYTE_ARRAY in which a value either repeats all
// of its predecessor or shares nothing with it.
func (e *Encoder) appendStringRuns(codes []uint32) {
	pages, dictionary := &e.pages, &e.column.Dictionary
	e.prefixLengths, e.suffixLengths = parquet.Resize(e.prefixLengths, len(codes)), parquet.Resize(e.suffixLengths, len(codes))
	for index, code := range codes {
		prefix, suffix := int64(0), int64(dictionary.Offsets[code+1]-dictionary.Offsets[code])
		if index > 0 && code == codes[index-1] {
			prefix, suffix = suffix, 0
		}
		e.prefixLengths[index], e.suffixLengths[index] = prefix, suffix
	}
	pages.body = parquet.AppendDeltas(parquet.AppendDeltas(pages.body, e.prefixLengths, true), e.suffixLengths, true)
	pages.endBlock(roleLengths, len(codes))
	textStart := len(pages.body)
	for index, code := range codes {
		if e.suffixLengths[index] != 0 {
			pages.body = append(pages.body, dictionary.Value(code)...)
			e.tokens.addString(dictionary.Value(code))
		}
	}
	if token.CountCharacters(pages.body[textStart:]) == len(pages.body)-textStart {
		pages.blocks[len(pages.blocks)-1].count = 0
	}
	e.tokens.endBlock(identifierBitsPerToken)
}

func appendPlainNumbers(destination []byte, values []int64) []byte {
	destination = parquet.Resize(destination, len(destination)+8*len(values))
	output := destination[len(destination)-8*len(values):]
	for index, value := range values {
		binary.LittleEndian.PutUint64(output[8*index:8*index+8], uint64(value))
	}
	return destination
}
