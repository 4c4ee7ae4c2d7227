package queryresult

import (
	"encoding/binary"
	"errors"
)

var errNotByteString = errors.New("the CBOR item is not a byte string of definite length")

// Partial is the serialized state of an Executor: immutable, and valid for every plan with the same cache key. It is a list of
// pieces that each stand alone, so large states pass between executors without a copy.
// An empty Partial matches no rows, and the concatenation of two is their merge.
type Partial []SharedBytes

// ComputeSize returns the bytes of all pieces.
func (p Partial) ComputeSize() (byteCount int64) {
	for _, piece := range p {
		byteCount += int64(len(piece))
	}
	return byteCount
}

// SharedBytes is an immutable byte string that may be large. Decoded from CBOR, it refers to the message, which must not be reused.
type SharedBytes []byte

// AppendCBOR appends slices whose concatenation is the CBOR of b. One of them is b.
func (b SharedBytes) AppendCBOR(parts [][]byte) [][]byte {
	const byteStringType = 0x40
	return append(parts, encodeHead(byteStringType, len(b)), b)
}

// AppendCBOR is SharedBytes.AppendCBOR for a list of partial results.
func AppendCBOR(parts [][]byte, partials []Partial) [][]byte {
	const arrayType = 0x80
	parts = append(parts, encodeHead(arrayType, len(partials)))
	for _, partial := range partials {
		parts = append(parts, encodeHead(arrayType, len(partial)))
		for _, piece := range partial {
			parts = piece.AppendCBOR(parts)
		}
	}
	return parts
}

// encodeHead returns the start of a CBOR item whose length takes 8 bytes.
func encodeHead(majorType byte, length int) []byte {
	const hasLongLength = 27
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), majorType|hasLongLength), uint64(length))
}

// UnmarshalCBOR implements cbor.Unmarshaler. item is well formed.
func (b *SharedBytes) UnmarshalCBOR(item []byte) error {
	// The first byte of a byte string holds a length below 24, or says that 1, 2, 4 or 8 bytes of length follow.
	const firstShortString, firstLongString, lastLongString, null = 0x40, 0x58, 0x5b, 0xf6
	switch first := item[0]; {
	case first == null:
		*b = nil
	case first < firstShortString || first > lastLongString:
		return errNotByteString
	case first < firstLongString:
		*b = item[1:len(item):len(item)]
	default:
		*b = item[1+1<<(first-firstLongString) : len(item) : len(item)]
	}
	return nil
}
