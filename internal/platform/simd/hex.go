package simd

import (
	"bytes"
	"encoding/hex"
)

// EncodeHex stores two lowercase digits in destination for each byte of source.
func EncodeHex(destination, source []byte) {
	destination = destination[:2*len(source)]
	count := encodeHexVectors(destination, source)
	hex.Encode(destination[2*count:], source[count:])
}

// DecodeLowercaseHex stores a byte in destination for each two digits of text. It reports false for any other text.
func DecodeLowercaseHex(destination, text []byte) bool {
	destination = destination[:len(text)/2]
	count := decodeHexVectors(destination, text)
	_, err := hex.Decode(destination[count/2:], text[count:])
	return err == nil && !bytes.ContainsAny(text[count:], "ABCDEF")
}
