package chunk

import (
	"bytes"
	"slices"

	"github.com/zorvane/zorvane/internal/platform/varint"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// Search is a predicate on strings, with optional conditions that avoid most of its calls.
type Search struct {
	// Match decides one string. It must not retain it.
	Match func(value []byte) bool
	// TokenSets, if set, lists alternatives: a matching string has every token hash of at least one.
	TokenSets [][]uint64
	// FindCandidate, if set, returns the first candidate position in [from, to), or -1. The text holds strings and other bytes.
	// Every matching string contains a candidate, so it is not empty. The first call for each text has from 0.
	FindCandidate func(text []byte, from, to int) int
	// MatchSize, if positive, says that a string matches if it contains that many bytes from a candidate on.
	MatchSize int
	// Selection holds the strictly ascending rows that can match, or is nil for all rows.
	Selection []uint32
	// Values, if set, receives the strings of the matching rows, as a decode of those rows would give them.
	Values *Vector
}

// keepMatch adds a matching string to the dictionary of Values, if that is set, and returns its code.
func (s *Search) keepMatch(value []byte) uint32 {
	if s.Values == nil {
		return 0
	}
	if !s.Values.continuesRun(value) {
		s.Values.appendEntry(value)
	}
	return uint32(s.Values.Dictionary.Len() - 1)
}

// matchString decides text[start:end]. candidate is the first one that may be in it.
func (s *Search) matchString(text []byte, start, end, candidate int) bool {
	return s.MatchSize > 0 && start <= candidate && candidate+s.MatchSize <= end || s.Match(text[start:end])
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
	cursor    varint.Cursor
	tokenSets [][]uint64
}

func (d *Decoder) openFilters(search *Search) blockFilters {
	index := slices.IndexFunc(d.blocks, func(entry block) bool { return entry.role == roleFilters })
	if index < 0 {
		return blockFilters{}
	}
	return blockFilters{varint.Cursor{Rest: d.data[d.blocks[index].offset:][:d.blocks[index].size]}, search.TokenSets}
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

// FindRows appends the rows whose value matches in data, a whole chunk of rowCount rows of strings. It searches one block
// at a time, and skips those without a selected row. It reads the codes and levels of all rows only if a string matches.
func (d *Decoder) FindRows(rows []uint32, data []byte, rowCount int, search *Search) ([]uint32, error) {
	defer func() { d.data, d.vector = nil, nil }()
	if err := d.openRows(data, rowCount); err != nil {
		return rows, err
	}
	if search.Values != nil {
		search.Values.Reset(batch.KindString, 0)
	}
	filters, remaining := d.openFilters(search), search.Selection
	hasDictionary := d.layout.Encoding != parquet.EncodingDeltaByteArray
	if hasDictionary {
		if hasMatch, err := d.searchDictionary(search, &filters); err != nil || !hasMatch {
			return rows, err
		}
		d.codeFinder.SetMatches(d.matchesByCode)
	}
	err := d.visitPages(func(current *page) (err error) {
		end, _ := slices.BinarySearch(remaining, current.getEndRow())
		selection := remaining[:end]
		d.selectedValues, d.matchCodes, remaining = d.selectedValues[:0], d.matchCodes[:0], remaining[end:]
		switch {
		case current.values.count == 0 || !hasDictionary && !filters.testNextBlock() || selection != nil && end == 0:
		case hasDictionary:
			err = d.findMatchingCodes(current, search)
		default:
			err = d.findStringRuns(current, search, selection)
		}
		if err == nil && len(d.selectedValues) > 0 {
			rows, err = d.appendMatchingRows(rows, current, search, selection)
		}
		return err
	})
	return rows, err
}

// HasMatchingEntry reports whether an entry of the dictionary of data, a whole chunk of strings, matches. It reads no codes.
func (d *Decoder) HasMatchingEntry(data []byte, search *Search) (bool, error) {
	defer func() { d.data = nil }()
	if err := d.openChunk(data); err != nil {
		return false, err
	}
	return d.searchDictionary(&Search{Match: search.Match, FindCandidate: search.FindCandidate, MatchSize: search.MatchSize}, &blockFilters{})
}

// EstimateSearchMemory returns about the bytes that FindRows needs for data, a whole chunk, apart from the matching rows.
func (d *Decoder) EstimateSearchMemory(data []byte) (size int, err error) {
	defer func() { d.data = nil }()
	if err := d.openChunk(data); err != nil {
		return 0, err
	}
	err = d.visitPages(func(current *page) error {
		if current.values.count < current.presence.count {
			size = max(size, 8*current.values.count) // d.presentRows grows by doubling.
		}
		return nil
	})
	return size + d.layout.UncompressedSize, err
}

// appendMatchingRows appends the row of each of d.selectedValues that is in selection, the page's part of search.Selection.
func (d *Decoder) appendMatchingRows(rows []uint32, current *page, search *Search, selection []uint32) (_ []uint32, err error) {
	found := d.selectedValues
	if current.values.count == current.presence.count {
		for index := range found {
			found[index] += current.firstRow
		}
	} else {
		if d.presentRows, err = d.appendPageRows(d.presentRows[:0], current); err != nil {
			return rows, err
		}
		for index, value := range found {
			found[index] = d.presentRows[value]
		}
	}
	if selection != nil && len(selection) < current.presence.count {
		d.matchCodes = parquet.Resize(d.matchCodes, len(found))
		count, codes := 0, d.matchCodes
		for index, position := 0, 0; index < len(found) && position < len(selection); {
			row, selected := found[index], selection[position]
			found[count], codes[count] = row, codes[index]
			count, index, position = count+convertToBit(row == selected), index+convertToBit(row <= selected), position+convertToBit(row >= selected)
		}
		found = found[:count]
	}
	if values := search.Values; values != nil {
		values.Codes = append(values.Codes, d.matchCodes[:len(found)]...)
		values.RowCount, values.ValueCount = len(values.Codes), len(values.Codes)
	}
	return append(rows, found...), nil
}

// decodeSelectedCodes returns the codes of the selected rows that have a string, valid until the next call.
func (d *Decoder) decodeSelectedCodes(selection []uint32) ([]uint32, error) {
	d.vector = &d.selectedCodes
	d.vector.Reset(batch.KindString, len(selection))
	if err := d.decodePages(selection); err != nil {
		return nil, err
	}
	return d.vector.Codes, nil
}

// markUsedCodes sets d.isCodeUsed[c] to 1 if a selected row has the code c. It leaves the slice empty if that is not worth finding.
func (d *Decoder) markUsedCodes(selection []uint32, blockCount int) error {
	if d.isCodeUsed = d.isCodeUsed[:0]; selection == nil || blockCount < 2 || len(selection) > d.layout.LevelCount/2 {
		return nil
	}
	codes, err := d.decodeSelectedCodes(selection)
	if err != nil {
		return err
	}
	d.isCodeUsed = parquet.Resize(d.isCodeUsed, d.entryCount)
	clear(d.isCodeUsed)
	for _, code := range codes {
		d.isCodeUsed[code] = 1
	}
	return nil
}

// searchDictionary sets d.matchesByCode to 1 for each entry that matches and 0 for the others, and d.keptCodes for the former.
func (d *Decoder) searchDictionary(search *Search, filters *blockFilters) (hasMatch bool, err error) {
	blocks := d.findDictionaryBlocks()
	if d.entryCount > d.layout.UncompressedSize/4 {
		return false, errMalformedTrailer
	} else if err := d.markUsedCodes(search.Selection, len(blocks)); err != nil {
		return false, err
	}
	d.matchesByCode, d.keptCodes = parquet.Resize(d.matchesByCode, d.entryCount), parquet.Resize(d.keptCodes, d.entryCount)
	clear(d.matchesByCode)
	for firstCode := 0; len(blocks) > 0; firstCode, blocks = firstCode+blocks[0].count, blocks[1:] {
		endCode := firstCode + blocks[0].count
		if !filters.testNextBlock() || len(d.isCodeUsed) > 0 && bytes.IndexByte(d.isCodeUsed[firstCode:endCode], 1) < 0 {
			continue
		}
		source, err := d.readBlock(&blocks[0])
		if err != nil {
			return false, err
		}
		// An entry includes its length, so even an empty string can hold a candidate.
		for code, start, candidate := firstCode, 0, search.findCandidate(source, 0); candidate < len(source); code++ {
			end := findEntryEnd(source, start)
			if end < 0 || code == endCode {
				return false, parquet.ErrMalformed
			}
			if candidate < end {
				if value := source[start+4 : end]; search.matchString(source, start+4, end, candidate) {
					d.matchesByCode[code], d.keptCodes[code], hasMatch = 1, search.keepMatch(value), true
				}
				candidate = search.findCandidate(source, end)
			}
			start = end
		}
	}
	return hasMatch, nil
}

// findMatchingCodes sets d.selectedValues to the indexes of a page's codes that are set in d.matchesByCode and, for
// search.Values, d.matchCodes to their codes in it.
func (d *Decoder) findMatchingCodes(current *page, search *Search) error {
	source, err := d.readBlock(current.values)
	if err != nil {
		return err
	}
	if d.selectedValues, err = d.codeFinder.AppendMatches(d.selectedValues, source, current.values.count); err != nil || search.Values == nil {
		return err
	}
	d.matchCodes = parquet.Resize(d.matchCodes, len(d.selectedValues))
	if err := parquet.SelectCodes(d.matchCodes, d.selectedValues, source, current.values.count, d.entryCount); err != nil {
		return err
	}
	for index, code := range d.matchCodes {
		d.matchCodes[index] = d.keptCodes[code]
	}
	return nil
}

// findStringRuns is findMatchingCodes for a DELTA_BYTE_ARRAY page. It may omit the values before and after the rows of selection.
func (d *Decoder) findStringRuns(current *page, search *Search, selection []uint32) error {
	text, err := d.readBlockInto(&d.text, current.values)
	if err != nil {
		return err
	}
	first, end := 0, current.values.count
	if selection != nil && end == current.presence.count {
		first, end = int(selection[0]-current.firstRow), int(selection[len(selection)-1]-current.firstRow)+1
	}
	candidate := search.findCandidate(text, 0)
	if candidate == len(text) && search.FindCandidate != nil {
		return nil
	}
	if err := d.decodeLengths(current, end); err != nil {
		return err
	}
	for d.prefixLengths[first] != 0 {
		first-- // Only the first value of a run has the text.
	}
	start, isMatch, code := 0, false, uint32(0)
	for index, suffix := range d.suffixLengths {
		if uint64(suffix) > uint64(len(text)-start) {
			return parquet.ErrMalformed
		}
		end := start + int(suffix)
		// The first condition is rarely true, which keeps the unpredictable one out of most iterations.
		if (candidate <= end || isMatch) && d.prefixLengths[index] == 0 {
			if isMatch = candidate <= end && index >= first && search.matchString(text, start, end, candidate); isMatch {
				code = search.keepMatch(text[start:end])
			}
			if candidate < end {
				candidate = search.findCandidate(text, end)
			}
		}
		if start = end; isMatch {
			d.selectedValues, d.matchCodes = append(d.selectedValues, uint32(index)), append(d.matchCodes, code)
		}
	}
	return nil
}
