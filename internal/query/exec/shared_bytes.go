package exec

import "errors"

var errNotByteString = errors.New("the CBOR item is not a byte string of definite length")

// SharedBytes is an immutable byte string that may be large. Decoded from CBOR, it refers to the message, which must not be reused.
type SharedBytes []byte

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

// UnmarshalCBOR decodes p as SharedBytes.
func (p *Partial) UnmarshalCBOR(item []byte) error { return (*SharedBytes)(p).UnmarshalCBOR(item) }
