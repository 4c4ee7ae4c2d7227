package chunk

import (
	"slices"

	"github.com/zorvane/zorvane/internal/segment/bloom"
	"github.com/zorvane/zorvane/internal/segment/parquet"
)

// Search is a predicate on strings, with optional conditions that spare most of its calls.
type Search struct {
	// Match decides one string. It must not retain it.
	Match func(value []byte) bool
	// TokenSets, if set, lists alternatives: a matching string has every token hash of at least one.
	TokenSets [][]uint64
	// FindCandidate, if set, returns the first candidate position in [from, to), or -1. The text holds strings and other bytes.
	// Every matching string contains a candidate, so it is not empty.
	FindCandidate func(text []byte, from, to int) int
}

// findCandidate returns len(text) if there is none.
func (s *Search) findCandidate(text []byte, from int) int {
	if s.FindCandidate == nil {
		return from
	}
	if position := s.FindCandidate(text, from, len(text)); position >= 0 {
		return position
	}
	return len(text)
}

// blockFilters reads the filters of a chunk's blocks of text, in order.
type blockFilters struct {
	cursor    parquet.Cursor
	tokenSets [][]uint64
}

func (d *Decoder) openFilters(search *Search) blockFilters {
	index := slices.IndexFunc(d.blocks, func(entry block) bool { return entry.role == roleFilters })
	if index < 0 {
		return blockFilters{}
	}
	return blockFilters{parquet.Cursor{Rest: d.data[d.blocks[index].offset:][:d.blocks[index].size]}, search.TokenSets}
}

// testNextBlock reports whether the next block may hold a matching string.
func (f *blockFilters) testNextBlock() bool {
	if f.tokenSets == nil {
		return true
	}
	filter := bloom.CoarseFilter(f.cursor.ReadBytes())
	isAbsent := func(hash uint64) bool { return !filter.MayContain(hash) }
	return f.cursor.Failed || slices.ContainsFunc(f.tokenSets, func(set []uint64) bool { return !slices.ContainsFunc(set, isAbsent) })
}

// EstimateSearchedShare returns the fraction of the blocks of text that FindRows would decompress in data, a whole chunk of strings.
func (d *Decoder) EstimateSearchedShare(data []byte, search *Search) float64 {
	defer func() { d.data = nil }()
	if d.openChunk(data) != nil {
		return 1
	}
	searchedCount, blockCount := 0, 0
	for filters := d.openFilters(search); filters.tokenSets != nil && len(filters.cursor.Rest) > 0; blockCount++ {
		searchedCount += convertToBit(filters.testNextBlock())
	}
	if blockCount == 0 {
		return 1
	}
	return float64(searchedCount) / float64(blockCount)
}

// FindRows appends the rows whose value matches in data, a whole chunk of rowCount rows of strings. It searches one block
// at a time and copies no string. It reads the codes and levels only if a string matches.
func (d *Decoder) FindRows(rows []uint32, data []byte, rowCount int, search *Search) ([]uint32, error) {
	defer func() { d.data = nil }()
	if err := d.openRows(data, rowCount); err != nil {
		return rows, err
	}
	filters := d.openFilters(search)
	findValues := func(current *page) error { return d.findStringRuns(current, search, &filters) }
	if d.layout.Encoding != parquet.EncodingDeltaByteArray {
		if hasMatch, err := d.searchDictionary(search, &filters); err != nil || !hasMatch {
			return rows, err
		}
		d.codeFinder.SetMatches(d.matchesByCode)
		findValues = d.findMatchingCodes
	}
	err := d.visitPages(func(current *page) (err error) {
		if d.selectedValues = d.selectedValues[:0]; current.values.count == 0 {
			return nil
		}
		if err := findValues(current); err != nil || len(d.selectedValues) == 0 {
			return err
		}
		rows, err = d.appendSelectedRows(rows, current)
		return err
	})
	return rows, err
}

// appendSelectedRows appends the row of each of d.selectedValues.
func (d *Decoder) appendSelectedRows(rows []uint32, current *page) (_ []uint32, err error) {
	start := len(rows)
	rows = append(rows, d.selectedValues...)
	output := rows[start:]
	if current.values.count == current.presence.count {
		for index := range output {
			output[index] += current.firstRow
		}
		return rows, nil
	}
	if d.presentRows, err = d.appendPageRows(d.presentRows[:0], current); err != nil {
		return rows, err
	}
	for index, value := range output {
		output[index] = d.presentRows[value]
	}
	return rows, nil
}

// searchDictionary sets d.matchesByCode to 1 for each entry that matches and 0 for the others.
func (d *Decoder) searchDictionary(search *Search, filters *blockFilters) (hasMatch bool, err error) {
	blocks := d.findDictionaryBlocks()
	if d.entryCount > d.layout.UncompressedSize/4 {
		return false, errMalformedTrailer
	}
	d.matchesByCode = parquet.Resize(d.matchesByCode, d.entryCount)
	clear(d.matchesByCode)
	for remaining := d.matchesByCode; len(blocks) > 0; remaining, blocks = remaining[blocks[0].count:], blocks[1:] {
		if !filters.testNextBlock() {
			continue
		}
		source, err := d.readBlock(&blocks[0])
		if err != nil {
			return false, err
		}
		// An entry includes its length, so even an empty string can hold a candidate.
		for index, start, candidate := 0, 0, search.findCandidate(source, 0); candidate < len(source); index++ {
			end := findEntryEnd(source, start)
			if end < 0 || index == blocks[0].count {
				return false, parquet.ErrMalformed
			}
			if candidate < end {
				if search.Match(source[start+4 : end]) {
					remaining[index], hasMatch = 1, true
				}
				candidate = search.findCandidate(source, end)
			}
			start = end
		}
	}
	return hasMatch, nil
}

// findMatchingCodes sets d.selectedValues to the indexes of a page's codes that are set in d.matchesByCode.
func (d *Decoder) findMatchingCodes(current *page) error {
	source, err := d.readBlock(current.values)
	if err != nil {
		return err
	}
	d.selectedValues, err = d.codeFinder.AppendMatches(d.selectedValues, source, current.values.count)
	return err
}

// findStringRuns appends the indexes of the matching values of a DELTA_BYTE_ARRAY page to d.selectedValues.
func (d *Decoder) findStringRuns(current *page, search *Search, filters *blockFilters) (err error) {
	if !filters.testNextBlock() {
		return nil
	}
	if d.text, err = d.appendBlock(d.text[:0], current.values); err != nil {
		return err
	}
	text, candidate := d.text, search.findCandidate(d.text, 0)
	if candidate == len(text) && search.FindCandidate != nil {
		return nil
	}
	if err := d.decodeLengths(current, current.values.count); err != nil {
		return err
	}
	start, isMatch := 0, false
	for index, suffix := range d.suffixLengths {
		if uint64(suffix) > uint64(len(text)-start) {
			return parquet.ErrMalformed
		}
		end := start + int(suffix)
		// The first condition is rarely true, which keeps the unpredictable one out of most iterations.
		if (candidate <= end || isMatch) && d.prefixLengths[index] == 0 {
			if isMatch = candidate <= end && search.Match(text[start:end]); candidate < end {
				candidate = search.findCandidate(text, end)
			}
		}
		if start = end; isMatch {
			d.selectedValues = append(d.selectedValues, uint32(index))
		}
	}
	return nil
}
