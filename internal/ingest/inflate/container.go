package inflate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/adler32"
	"hash/crc32"
	"io"
)

// Flags of a gzip header.
const (
	hasHeaderChecksum = 1 << (1 + iota)
	hasExtraField
	hasName
	hasComment
)

const (
	gzipMagic       = "\x1f\x8b\x08"
	gzipHeaderSize  = 10
	gzipTrailerSize = 8
)

var (
	errHeader   = errors.New("invalid header")
	errChecksum = errors.New("invalid checksum")
)

// AppendGzip appends every member of a gzip file (RFC 1952) to output, which it never reallocates.
func (d *Decoder) AppendGzip(output, input []byte) (extended []byte, err error) {
	for isFirstMember := true; ; isFirstMember = false {
		if input, err = skipGzipHeader(input); err != nil {
			return output, err
		}
		start := len(output)
		if output, input, err = d.AppendDeflate(output, input); errors.Is(err, ErrEndsAtFirstFlush) && !isFirstMember {
			return output, io.ErrUnexpectedEOF // Its sender closes members, so this one was truncated.
		} else if err != nil {
			return output, err
		}
		if len(input) < gzipTrailerSize {
			return output, io.ErrUnexpectedEOF
		}
		member := output[start:]
		if binary.LittleEndian.Uint64(input) != uint64(len(member))<<32|uint64(crc32.ChecksumIEEE(member)) {
			return output, errChecksum
		}
		if input = input[gzipTrailerSize:]; len(input) == 0 {
			return output, nil
		}
	}
}

func skipGzipHeader(input []byte) ([]byte, error) {
	if len(input) < gzipHeaderSize || string(input[:len(gzipMagic)]) != gzipMagic {
		return nil, errHeader
	}
	flags, rest := input[3], input[gzipHeaderSize:]
	if flags&hasExtraField != 0 {
		if len(rest) < 2 || len(rest)-2 < int(binary.LittleEndian.Uint16(rest)) {
			return nil, errHeader
		}
		rest = rest[2+int(binary.LittleEndian.Uint16(rest)):]
	}
	for _, flag := range [...]byte{hasName, hasComment} {
		if flags&flag != 0 {
			_, rest, _ = bytes.Cut(rest, []byte{0}) // Without a terminator nothing is left, which is a truncated stream.
		}
	}
	if flags&hasHeaderChecksum != 0 {
		if len(rest) < 2 || binary.LittleEndian.Uint16(rest) != uint16(crc32.ChecksumIEEE(input[:len(input)-len(rest)])) {
			return nil, errHeader
		}
		rest = rest[2:]
	}
	return rest, nil
}

// HasZlibHeader reports whether input starts like a zlib stream without a preset dictionary.
func HasZlibHeader(input []byte) bool {
	return len(input) >= 2 && input[0]&0x8f == 8 && input[1]&0x20 == 0 && binary.BigEndian.Uint16(input)%31 == 0
}

// AppendZlib appends a zlib stream (RFC 1950) to output, which it never reallocates. It returns the input that follows the stream.
func (d *Decoder) AppendZlib(output, input []byte) (extended, rest []byte, err error) {
	if !HasZlibHeader(input) {
		return output, nil, errHeader
	}
	extended, rest, err = d.AppendDeflate(output, input[2:])
	switch {
	case err != nil:
		return output, nil, err
	case len(rest) < adler32.Size:
		return output, nil, io.ErrUnexpectedEOF
	case binary.BigEndian.Uint32(rest) != adler32.Checksum(extended[len(output):]):
		return output, nil, errChecksum
	}
	return extended, rest[adler32.Size:], nil
}
