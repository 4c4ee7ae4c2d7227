package chunk

import (
	"encoding/binary"
	"slices"

	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// decodeDictionary decodes the entries that the vector's codes use.
func (d *Decoder) decodeDictionary(blocks []block, request *Request) (err error) {
	vector := d.vector
	for index := range blocks {
		if entry := &blocks[index]; entry.count > entry.uncompressedSize/4 || !vector.Kind.HasDictionary() && entry.uncompressedSize != 8*entry.count {
			return errMalformedTrailer
		}
	}
	if d.entries = d.entries[:0]; request.Selection != nil && len(vector.Codes) < d.entryCount/sparseDivisor {
		err = d.decodeUsedEntries(blocks)
	} else {
		for index := 0; err == nil && index < len(blocks); index++ {
			err = d.appendEntries(&blocks[index])
		}
	}
	switch {
	case err != nil || vector.Kind.HasDictionary():
	case request.KeepNumberCodes:
		d.numbers, vector.HasCodes = append(d.numbers, d.entries...), true
	default:
		d.numbers = parquet.Resize(d.numbers, len(vector.Codes))
		numbers, entries := d.numbers[:len(vector.Codes)], d.entries
		for index, code := range vector.Codes {
			numbers[index] = entries[code]
		}
		vector.Codes = vector.Codes[:0]
	}
	return err
}

// findEntryEnd returns the offset after the PLAIN string at source[start:], or -1 if it is truncated.
func findEntryEnd(source []byte, start int) int {
	if len(source)-start < 4 {
		return -1
	}
	if end := start + 4 + int(binary.LittleEndian.Uint32(source[start:])); end <= len(source) {
		return end
	}
	return -1
}

// appendEntries appends all entries of a dictionary block.
func (d *Decoder) appendEntries(entry *block) error {
	source, err := d.readBlock(entry)
	if err != nil {
		return err
	}
	if !d.vector.Kind.HasDictionary() {
		d.entries = parquet.Resize(d.entries, len(d.entries)+entry.count)
		decodePlainNumbers(d.entries[len(d.entries)-entry.count:], source)
		return nil
	}
	dictionary := &d.vector.Dictionary
	dictionary.Offsets = parquet.Resize(dictionary.Offsets, len(dictionary.Offsets)+entry.count)
	offsets, data, start := dictionary.Offsets[len(dictionary.Offsets)-entry.count:], parquet.Reserve(dictionary.Data, len(source)), 0
	for index := range offsets {
		end := findEntryEnd(source, start)
		if end < 0 {
			return parquet.ErrMalformed
		}
		data, start = append(data, source[start+4:end]...), end
		offsets[index] = uint32(len(data))
	}
	dictionary.Data = data
	return nil
}

// decodeUsedEntries appends only the entries that the vector's codes use, and renumbers the codes. It decompresses no other block.
func (d *Decoder) decodeUsedEntries(blocks []block) error {
	codes := d.vector.Codes
	// Each element is a code and its position.
	d.sortedCodes = parquet.Resize(d.sortedCodes, len(codes))
	for position, code := range codes {
		d.sortedCodes[position] = uint64(code)<<32 | uint64(position)
	}
	slices.Sort(d.sortedCodes)
	pending, usedCount := d.sortedCodes, uint32(0)
	for firstCode := 0; len(pending) > 0; firstCode, blocks = firstCode+blocks[0].count, blocks[1:] {
		if int(pending[0]>>32)-firstCode >= blocks[0].count {
			continue
		}
		source, err := d.readBlock(&blocks[0])
		if err != nil {
			return err
		}
		// source[start:end] is the string before the one at nextIndex.
		for nextIndex, start, end := 0, 0, 0; len(pending) > 0 && int(pending[0]>>32)-firstCode < blocks[0].count; pending = pending[1:] {
			switch index := int(pending[0]>>32) - firstCode; {
			case index < nextIndex:
				usedCount--
			case !d.vector.Kind.HasDictionary():
				d.entries, nextIndex = append(d.entries, int64(binary.LittleEndian.Uint64(source[8*index:]))), index+1
			default:
				for ; nextIndex <= index; nextIndex++ {
					if start, end = end, findEntryEnd(source, end); end < 0 {
						return parquet.ErrMalformed
					}
				}
				d.vector.appendEntry(source[start+4 : end])
			}
			codes[uint32(pending[0])] = usedCount
			usedCount++
		}
	}
	return nil
}
