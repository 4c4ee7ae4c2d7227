// Package inflate decompresses DEFLATE (RFC 1951) and its gzip and zlib containers from one buffer into another.
//
// Streaming decoders read a byte at a time and copy through a 32 KiB window. With the whole input and output in memory, this
// one loads 8 bytes at a time and copies matches in blocks (journal/ingest-speed.md). All accesses are bounds-checked.
package inflate

import (
	"encoding/binary"
	"errors"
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
	for isFinal := false; !isFinal; {
		reader.refill()
		isFinal = reader.readBits(1) == 1
		switch reader.readBits(2) {
		case 0:
			size, err = copyStoredBlock(&reader, window, size)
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
	if literalCount > 286 || distanceCount > 30 || !header.build(headerLengths[:], lengthSymbols[:], distanceIndexBits) {
		return errCodes
	}
	var storage [literalSymbolCount + distanceSymbolCount]uint8
	codeLengths := storage[:literalCount+distanceCount]
	for index := 0; index < len(codeLengths); {
		if r.count < 14 {
			r.refill()
		}
		entry := header.entries[r.buffer&header.mask%tableSize]
		r.readBits(uint(entry & 63))
		switch symbol := uint8(entry >> 16); {
		case entry&flagInvalid != 0:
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
//
// It keeps the reader's state in local variables, which stay in registers. One refill covers three literals of the primary
// table (30 bits), or one match (48 bits).
func (c *codes) decodeBlock(r *bitReader, window []byte, size int) (int, error) {
	buffer, count, err := r.buffer, r.count, ErrOutputFull
	for size <= len(window)-OutputSlack {
		if r.position > len(r.input)+8 {
			return 0, io.ErrUnexpectedEOF
		}
		buffer |= loadWord(r.input, r.position) << (count & 63)
		r.position += int(63-count) >> 3
		count |= 56

		entry := c.literals.entries[buffer&c.literals.mask%tableSize]
		if entry&flagLiteral != 0 {
			literals := window[size : size+3]
			buffer, count, literals[0], size = buffer>>(entry&63), count-uint(entry&63), byte(entry>>16), size+1
			if entry = c.literals.entries[buffer&c.literals.mask%tableSize]; entry&flagLiteral != 0 {
				buffer, count, literals[1], size = buffer>>(entry&63), count-uint(entry&63), byte(entry>>16), size+1
				if entry = c.literals.entries[buffer&c.literals.mask%tableSize]; entry&flagLiteral != 0 {
					buffer, count, literals[2], size = buffer>>(entry&63), count-uint(entry&63), byte(entry>>16), size+1
					continue
				}
			}
			buffer |= loadWord(r.input, r.position) << (count & 63)
			r.position += int(63-count) >> 3
			count |= 56
		}
		if entry&(flagSubtable|flagEndOfBlock|flagInvalid) != 0 {
			if entry&flagSubtable != 0 {
				buffer, count = buffer>>(entry&63), count-uint(entry&63)
				entry = c.literals.findInSubtable(entry, buffer)
			}
			if entry&flagLiteral != 0 {
				buffer, count, window[size], size = buffer>>(entry&63), count-uint(entry&63), byte(entry>>16), size+1
				continue
			}
			if entry&flagInvalid != 0 {
				err = errSymbol
				break
			}
			if entry&flagEndOfBlock != 0 {
				if buffer, count = buffer>>(entry&63), count-uint(entry&63); size <= len(window)-OutputSlack {
					err = nil
				}
				break
			}
		}
		end := size + decodeValue(entry, buffer)
		buffer, count = buffer>>(entry&63), count-uint(entry&63)

		entry = c.distances.entries[buffer&c.distances.mask%tableSize]
		if entry&(flagSubtable|flagInvalid) != 0 {
			if entry&flagSubtable != 0 {
				buffer, count = buffer>>(entry&63), count-uint(entry&63)
				entry = c.distances.findInSubtable(entry, buffer)
			}
			if entry&flagInvalid != 0 {
				err = errSymbol
				break
			}
		}
		distance := decodeValue(entry, buffer)
		buffer, count = buffer>>(entry&63), count-uint(entry&63)
		if distance > size {
			err = errDistance
			break
		}
		// A short pattern is doubled until copies of 16 bytes do not overlap their source.
		for ; distance < 16 && size < end; distance *= 2 {
			*(*[16]byte)(window[size : size+16]) = [16]byte(window[size-distance : size-distance+16])
			size += distance
		}
		for ; size < end; size += copyBlockSize {
			copyBlock((*[copyBlockSize]byte)(window[size:size+copyBlockSize]), (*[copyBlockSize]byte)(window[size-distance:size-distance+copyBlockSize]))
		}
		size = end
	}
	r.buffer, r.count = buffer, count
	return size, err
}

// copyBlock copies 16 bytes at a time in ascending order, so source may start as little as 16 bytes before destination.
func copyBlock(destination, source *[copyBlockSize]byte) {
	*(*[16]byte)(destination[0:]) = [16]byte(source[0:])
	*(*[16]byte)(destination[16:]) = [16]byte(source[16:])
	*(*[16]byte)(destination[32:]) = [16]byte(source[32:])
	*(*[16]byte)(destination[48:]) = [16]byte(source[48:])
}
