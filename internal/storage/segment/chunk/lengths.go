package chunk

import (
	"slices"

	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// AppendLengths appends the number of characters of each selected row of data, a whole chunk with a string in each of rowCount rows.
// It copies no text and, without a dictionary, decompresses only that of pages with multibyte characters.
func (d *Decoder) AppendLengths(lengths []int64, data []byte, rowCount int, selection []uint32) ([]int64, error) {
	defer func() { d.data, d.vector = nil, nil }()
	if err := d.openRows(data, rowCount); err != nil {
		return lengths, err
	} else if d.layout.Encoding == parquet.EncodingDictionary {
		return d.appendEntryLengths(lengths, selection)
	}
	err := d.visitPages(func(current *page) (err error) {
		if end, _ := slices.BinarySearch(selection, current.getEndRow()); end > 0 {
			lengths, err = d.appendPageLengths(lengths, current, selection[:end])
			selection = selection[end:]
		}
		return err
	})
	return lengths, err
}

func (d *Decoder) appendEntryLengths(lengths []int64, selection []uint32) ([]int64, error) {
	d.entries = d.entries[:0]
	for _, entry := range d.findDictionaryBlocks() {
		source, err := d.readBlock(&entry)
		if err != nil {
			return lengths, err
		}
		for index, start := 0, 0; index < entry.count; index++ {
			end := findEntryEnd(source, start)
			if end < 0 {
				return lengths, parquet.ErrMalformed
			}
			d.entries, start = append(d.entries, int64(token.CountCharacters(source[start+4:end]))), end
		}
	}
	codes, err := d.decodeSelectedCodes(selection)
	for _, code := range codes {
		lengths = append(lengths, d.entries[code])
	}
	return lengths, err
}

func (d *Decoder) appendPageLengths(lengths []int64, current *page, selection []uint32) ([]int64, error) {
	if current.values.count != current.presence.count {
		return lengths, errMalformedTrailer
	}
	var text []byte
	err := d.decodeLengths(current, int(selection[len(selection)-1]-current.firstRow)+1)
	if err == nil && current.lengths.count > 0 {
		text, err = d.readBlock(current.values)
	}
	if err != nil {
		return lengths, err
	}
	// A value either repeats its predecessor or has no prefix.
	counts := d.prefixLengths
	if text == nil {
		for _, row := range selection {
			lengths = append(lengths, counts[row-current.firstRow]+d.suffixLengths[row-current.firstRow])
		}
		return lengths, nil
	}
	var count int64
	for index, suffix := range d.suffixLengths {
		if uint64(suffix) > uint64(len(text)) {
			return lengths, parquet.ErrMalformed
		} else if counts[index] == 0 {
			count = int64(token.CountCharacters(text[:suffix]))
		}
		counts[index], text = count, text[suffix:]
	}
	for _, row := range selection {
		lengths = append(lengths, counts[row-current.firstRow])
	}
	return lengths, nil
}
