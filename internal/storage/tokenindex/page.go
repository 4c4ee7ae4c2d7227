package tokenindex

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

const (
	pageSize = 4096
	// A page starts with a u32 checksum, a u64 first key, a u16 count of keys and the u8 Rice parameter of their differences.
	firstKeyOffset, keyCountOffset, parameterOffset, pageHeaderSize = 4, 12, 14, 15
	// escapeQuotient zero bits replace a larger quotient of a Rice code, and are followed by the whole value in keyBits bits.
	escapeQuotient = 20
)

// computePageChecksum covers the object's name and the page's position, so that a misplaced page counts as corrupt.
func computePageChecksum(nameChecksum uint32, pageIndex int, page []byte) uint32 {
	return crc32c.Update(nameChecksum+uint32(pageIndex), page[firstKeyOffset:pageSize])
}

func getFirstKey(page []byte) Key { return Key(binary.LittleEndian.Uint64(page[firstKeyOffset:])) }

// chooseRiceParameter returns the parameter for count values with the given sum.
func chooseRiceParameter(sum, count uint64) uint { return uint(bits.Len64(sum/count|1) - 1) }

// bitWriter appends bits, the least significant first. Its buffer has room for a posting list beyond the page.
type bitWriter struct {
	buffer *[2 * pageSize]byte
	// pending holds the bits of the incomplete byte at position.
	position, pending uint64
}

// writeBits appends the count low bits of value, which has no others. count is at most 56.
func (w *bitWriter) writeBits(value uint64, count uint) {
	word := w.pending | value<<(w.position%8)
	binary.LittleEndian.PutUint64(w.buffer[w.position/8:], word)
	w.pending = word >> ((w.position%8 + uint64(count)) & 56)
	w.position += uint64(count)
}

func (w *bitWriter) writeRice(value uint64, parameter uint) {
	if quotient := uint(value >> (parameter % 64)); quotient < escapeQuotient {
		w.writeBits((value&(1<<(parameter%64)-1)<<1|1)<<quotient, quotient+1+parameter)
	} else {
		w.writeBits(value<<escapeQuotient, escapeQuotient+keyBits)
	}
}

// writeFiles appends the files of list, which is sorted and has one key.
func (w *bitWriter) writeFiles(list []posting, fileCount int) {
	if len(list) == 1 {
		// The gamma code of 1, and the file in truncated binary.
		file, size := uint64(list[0].getFile()), uint(bits.Len(uint(fileCount))-1)
		if shortCount := uint64(2<<size - fileCount); file >= shortCount {
			excess := file - shortCount
			file, size = shortCount+excess/2|excess%2<<size, size+1
		}
		w.writeBits(file<<1|1, size+1)
		return
	}
	size := uint(bits.Len(uint(len(list))) - 1)
	w.writeBits((uint64(len(list))&^(1<<size)<<1|1)<<size, 2*size+1)
	parameter, next := chooseRiceParameter(uint64(fileCount-len(list)), uint64(len(list)+1)), 0
	for _, element := range list {
		w.writeRice(uint64(element.getFile()-next), parameter)
		next = element.getFile() + 1
	}
}

// bitReader reads what bitWriter wrote. Past the end of the page it reads zeros, and then wraps around.
type bitReader struct {
	buffer   *[2*pageSize + 8]byte
	position uint64
}

// peekBits returns at least the next 57 bits.
func (r *bitReader) peekBits() uint64 {
	return binary.LittleEndian.Uint64(r.buffer[r.position/8%(2*pageSize):]) >> (r.position % 8)
}

func (r *bitReader) readRice(parameter uint) uint64 {
	word := r.peekBits()
	if quotient := uint64(bits.TrailingZeros64(word)); quotient < escapeQuotient {
		r.position += quotient + 1 + uint64(parameter)
		return quotient<<(parameter%64) | word>>(quotient+1)&(1<<(parameter%64)-1)
	}
	r.position += escapeQuotient + keyBits
	return word >> escapeQuotient & uint64(endKey-1)
}

// pageDecoder decodes the pages of an index with fileCount files.
type pageDecoder struct {
	fileCount int
	buffer    [2*pageSize + 8]byte
}

// appendPostings appends the postings of page, whose checksum is verified.
func (d *pageDecoder) appendPostings(postings []posting, page []byte) ([]posting, error) {
	copy(d.buffer[:], page[:pageSize])
	reader, fileCount := bitReader{buffer: &d.buffer, position: 8 * pageHeaderSize}, uint64(d.fileCount)
	key, parameter, shortSize := getFirstKey(page)-1, uint(page[parameterOffset]), uint64(bits.Len64(fileCount)-1)
	shortCount, isValid := 2<<shortSize-fileCount, parameter <= keyBits && key+1 < endKey
	for remaining := binary.LittleEndian.Uint16(page[keyCountOffset:]); remaining > 0 && isValid; remaining-- {
		key += Key(reader.readRice(parameter)) + 1
		if word := reader.peekBits(); word&1 != 0 {
			file := word >> 1 & (1<<shortSize - 1)
			if reader.position += 1 + shortSize; file >= shortCount {
				file, reader.position = 2*file-shortCount+word>>(1+shortSize)&1, reader.position+1
			}
			postings = append(postings, newPosting(key, int(file)))
		} else {
			postings, isValid = reader.appendList(postings, key, fileCount)
		}
		isValid = isValid && key < endKey && reader.position <= 8*pageSize
	}
	if !isValid {
		return nil, fmt.Errorf("%w: the page with first key %d is malformed at bit %d", ErrCorrupt, getFirstKey(page), reader.position)
	}
	return postings, nil
}

// appendList reads a list of several files.
func (r *bitReader) appendList(postings []posting, key Key, fileCount uint64) (_ []posting, isValid bool) {
	word := r.peekBits()
	size := uint64(bits.TrailingZeros64(word | 1<<fileBits))
	length := 1<<size | word>>(size+1)&(1<<size-1)
	if r.position += 2*size + 1; length > fileCount {
		return postings, false
	}
	parameter, next := chooseRiceParameter(fileCount-length, length+1), uint64(0)
	for range length {
		next += r.readRice(parameter) + 1
		postings = append(postings, newPosting(key, int(next-1)))
	}
	return postings, next <= fileCount
}
