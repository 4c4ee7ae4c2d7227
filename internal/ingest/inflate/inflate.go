// Package inflate decompresses DEFLATE (RFC 1951) and its gzip and zlib containers from one buffer into another.
//
// Streaming decoders read a byte at a time and copy through a 32 KiB window. With the whole input and output in memory, this
// one loads 8 bytes at a time and copies matches in blocks (journal/ingest-speed.md). On amd64 the inner loop is in assembly.
package inflate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	maxMatchLength = 258
	copyBlockSize  = 64
	// OutputSlack is the capacity at the end of an output buffer that is scratch space for whole-block copies.
	OutputSlack = maxMatchLength + 2*copyBlockSize
)

// Errors. A truncated input is io.ErrUnexpectedEOF.
var (
	// ErrEndsAtFirstFlush means that the input ends with the stream's first sync flush, which is an empty stored block, and so
	// has no final block. AppendDeflate and AppendGzip return all of the output with it.
	ErrEndsAtFirstFlush = fmt.Errorf("%w after a flush", io.ErrUnexpectedEOF)
	// ErrOutputFull means that the output is longer than its buffer's capacity minus OutputSlack.
	ErrOutputFull = errors.New("output exceeds its buffer")
	errBlockType  = errors.New("block has the reserved type 3")
	errStoredSize = errors.New("stored block's size does not match its complement")
	errCodes      = errors.New("block header has an invalid Huffman code")
	errSymbol     = errors.New("block has an invalid symbol")
	errDistance   = errors.New("match starts before the stream")
)

// bitReader reads bits, least significant first. Past the end of input it reads zeros, and isOverrun reports that.
//
// Invariant: the low count bits of buffer precede input[position:]. Its higher bits are zero or those that follow.
type bitReader struct {
	input    []byte
	position int
	buffer   uint64
	count    uint
}

// refill makes at least 56 bits available.
func (r *bitReader) refill() {
	r.buffer |= loadWord(r.input, r.position) << (r.count & 63)
	r.position += int(63-r.count) >> 3
	r.count |= 56
}

func loadWord(input []byte, position int) (word uint64) {
	if position+8 <= len(input) {
		return binary.LittleEndian.Uint64(input[position : position+8])
	}
	for index := len(input) - 1; index >= position; index-- {
		word = word<<8 | uint64(input[index])
	}
	return word
}

// readBits requires that count bits are available.
func (r *bitReader) readBits(count uint) int {
	value := r.buffer & (1<<(count&63) - 1)
	r.buffer >>= count & 63
	r.count -= count
	return int(value)
}

func (r *bitReader) isOverrun() bool { return r.position-int(r.count/8) > len(r.input) }

// alignToByte skips to the next byte boundary and returns the input from there. It requires that r is not overrun.
func (r *bitReader) alignToByte() []byte {
	r.position, r.buffer, r.count = r.position-int(r.count/8), 0, 0
	return r.input[r.position:]
}

// Decoder holds the decoding tables. The zero value is ready for use. It is not safe for concurrent use.
type Decoder struct {
	dynamicCodes codes
}

// AppendDeflate appends the raw DEFLATE stream at the start of input to output, which it never reallocates. It returns the
// input that follows the stream.
func (d *Decoder) AppendDeflate(output, input []byte) (extended, rest []byte, err error) {
	reader, window, size := bitReader{input: input}, output[len(output):cap(output)], 0
	for isFinal, wasFlushed := false, false; !isFinal; {
		reader.refill()
		isFinal = reader.readBits(1) == 1
		switch reader.readBits(2) {
		case 0:
			previousSize := size
			if size, err = copyStoredBlock(&reader, window, size); err == nil && size == previousSize && !isFinal {
				if !wasFlushed && reader.position == len(input) {
					return output[:len(output)+size], nil, ErrEndsAtFirstFlush
				}
				wasFlushed = true
			}
		case 1:
			size, err = fixedCodes.decodeBlock(&reader, window, size)
		case 2:
			if err = d.readCodes(&reader); err == nil {
				size, err = d.dynamicCodes.decodeBlock(&reader, window, size)
			}
		default:
			err = errBlockType
		}
		if reader.isOverrun() {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return output, nil, err
		}
	}
	return output[:len(output)+size], reader.alignToByte(), nil
}

func copyStoredBlock(r *bitReader, window []byte, size int) (int, error) {
	if r.isOverrun() || len(r.alignToByte()) < 4 {
		return 0, io.ErrUnexpectedEOF
	}
	block := r.alignToByte()
	length := int(binary.LittleEndian.Uint16(block))
	switch {
	case uint16(length) != ^binary.LittleEndian.Uint16(block[2:]):
		return 0, errStoredSize
	case len(block) < 4+length:
		return 0, io.ErrUnexpectedEOF
	case size+length > len(window)-OutputSlack:
		return 0, ErrOutputFull
	}
	r.position += 4 + length
	return size + copy(window[size:], block[4:4+length]), nil
}

// lengthSymbolOrder is the order in which a block header lists the code that compresses its code lengths.
var lengthSymbolOrder = [lengthSymbolCount]uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// readCodes reads the header of a block with dynamic codes.
func (d *Decoder) readCodes(r *bitReader) error {
	literalCount := r.readBits(5) + 257
	distanceCount := r.readBits(5) + 1
	var headerLengths [lengthSymbolCount]uint8
	for _, symbol := range lengthSymbolOrder[:r.readBits(4)+4] {
		r.refill()
		headerLengths[symbol] = uint8(r.readBits(3))
	}
	header := &d.dynamicCodes.distances // unused until the header is read
	if literalCount > 286 || distanceCount > 30 || !header.build(headerLengths[:], lengthSymbols[:], lengthIndexBits) {
		return errCodes
	}
	var storage [literalSymbolCount + distanceSymbolCount]uint8
	codeLengths := storage[:literalCount+distanceCount]
	for index := 0; index < len(codeLengths); {
		if r.count < 14 {
			r.refill()
		}
		next := &header[r.buffer%(1<<lengthIndexBits)]
		r.readBits(uint(next.bitCount))
		switch symbol := uint8(next.value); {
		case next.kind == kindInvalid:
			return errCodes
		case symbol < 16:
			codeLengths[index] = symbol
			index++
		case symbol == 16:
			end := index + 3 + r.readBits(2)
			if index == 0 || end > len(codeLengths) {
				return errCodes
			}
			for ; index < end; index++ {
				codeLengths[index] = codeLengths[index-1]
			}
		case symbol == 17:
			index += 3 + r.readBits(3)
		default:
			index += 11 + r.readBits(7)
		}
		if index > len(codeLengths) {
			return errCodes
		}
	}
	if !d.dynamicCodes.build(codeLengths, literalCount) {
		return errCodes
	}
	return nil
}

// decodeBlock decodes symbols into window[size:] until the end of the block, and returns the new size.
func (c *codes) decodeBlock(r *bitReader, window []byte, size int) (int, error) {
	size, err := c.decodeSymbols(r, window, c.decodeInnerSymbols(r, window, size))
	if err != io.ErrUnexpectedEOF || r.isOverrun() { //nolint:errorlint // It is not wrapped.
		return size, err
	}
	// Less than a word of input is left, so the block continues in a copy that is padded with zeros.
	var padded [32]byte
	copy(padded[:], r.input[min(r.position, len(r.input)):])
	tail := bitReader{input: padded[:], buffer: r.buffer, count: r.count}
	size, err = c.decodeSymbols(&tail, window, size)
	r.position, r.buffer, r.count = r.position+tail.position, tail.buffer, tail.count
	return size, err
}

// decodeSymbols is decodeBlock, but stops with io.ErrUnexpectedEOF when less than a word of input is left.
//
// After a refill all 64 bits of buffer are valid. That covers four literals (15 + 3*10 bits) or one match (48 bits), and the index of
// the next symbol, whose entry is loaded early so that a mispredicted branch does not delay it.
func (c *codes) decodeSymbols(r *bitReader, window []byte, size int) (int, error) {
	r.refill()
	buffer, count, position, input := r.buffer, r.count, r.position, r.input[:len(r.input):len(r.input)]
	window = window[:len(window):len(window)]
	next := &c.literals[buffer%(1<<literalIndexBits)]
	for size <= len(window)-OutputSlack {
		if position > len(input)-8 {
			r.buffer, r.count, r.position = buffer, count, position
			return size, io.ErrUnexpectedEOF
		}
		buffer |= binary.LittleEndian.Uint64(input[position:position+8]) << (count & 63)
		position += int((^count & 63) >> 3)
		count |= 56

		if next.kind == kindLiteral {
			literals := (*[4]byte)(window[size : size+4])
			buffer, count, literals[0], size = buffer>>(next.bitCount&63), count-uint(next.bitCount), byte(next.value), size+1
			if next = &c.literals[buffer%(1<<literalIndexBits)]; next.kind != kindLiteral {
				continue
			}
			buffer, count, literals[1], size = buffer>>(next.bitCount&63), count-uint(next.bitCount), byte(next.value), size+1
			if next = &c.literals[buffer%(1<<literalIndexBits)]; next.kind != kindLiteral {
				continue
			}
			buffer, count, literals[2], size = buffer>>(next.bitCount&63), count-uint(next.bitCount), byte(next.value), size+1
			if next = &c.literals[buffer%(1<<literalIndexBits)]; next.kind != kindLiteral {
				continue
			}
			buffer, count, literals[3], size = buffer>>(next.bitCount&63), count-uint(next.bitCount), byte(next.value), size+1
			next = &c.literals[buffer%(1<<literalIndexBits)]
			continue
		}
		if next.kind != kindMatch {
			switch next.kind {
			case kindSubtable:
				next = &c.literals[uint(next.decodeValue(buffer))%tableSize]
				continue
			case kindEndOfBlock:
				r.buffer, r.count, r.position = buffer>>(next.bitCount&63), count-uint(next.bitCount), position
				return size, nil
			default:
				r.buffer, r.count, r.position = buffer, count, position
				return size, errSymbol
			}
		}
		end := size + next.decodeValue(buffer)
		buffer, count = buffer>>(next.bitCount&63), count-uint(next.bitCount)

		if next = &c.distances[buffer%(1<<distanceIndexBits)]; next.kind != kindMatch {
			if next.kind == kindSubtable {
				next = &c.distances[uint(next.decodeValue(buffer))%tableSize]
			}
			if next.kind != kindMatch {
				r.buffer, r.count, r.position = buffer, count, position
				return size, errSymbol
			}
		}
		source := size - next.decodeValue(buffer)
		buffer, count = buffer>>(next.bitCount&63), count-uint(next.bitCount)
		next = &c.literals[buffer%(1<<literalIndexBits)]
		if source < 0 {
			r.buffer, r.count, r.position = buffer, count, position
			return size, errDistance
		}
		// A short pattern is doubled until copies of 16 bytes do not overlap their source.
		for size-source < 16 && size < end {
			*(*[16]byte)(window[size : size+16]) = [16]byte(window[source : source+16])
			size += size - source
		}
		for {
			copyBlock((*[copyBlockSize]byte)(window[size:size+copyBlockSize]), (*[copyBlockSize]byte)(window[source:source+copyBlockSize]))
			if size, source = size+copyBlockSize, source+copyBlockSize; size >= end {
				break
			}
		}
		size = end
	}
	r.buffer, r.count, r.position = buffer, count, position
	return size, ErrOutputFull
}

// copyBlock copies 16 bytes at a time in ascending order, so source may start as little as 16 bytes before destination.
func copyBlock(destination, source *[copyBlockSize]byte) {
	*(*[16]byte)(destination[0:]) = [16]byte(source[0:])
	*(*[16]byte)(destination[16:]) = [16]byte(source[16:])
	*(*[16]byte)(destination[32:]) = [16]byte(source[32:])
	*(*[16]byte)(destination[48:]) = [16]byte(source[48:])
}
