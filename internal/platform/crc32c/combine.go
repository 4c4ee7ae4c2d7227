package crc32c

import "hash/crc32"

// Combine returns the CRC-32C of two concatenated byte strings from their checksums and the size of the second.
func Combine(first, second uint32, secondSize int64) uint32 {
	// Each appended byte multiplies first by x^8.
	for power := uint32(1) << (31 - 8); secondSize > 0; secondSize, power = secondSize>>1, multiplyPolynomials(power, power) {
		if secondSize&1 != 0 {
			first = multiplyPolynomials(first, power)
		}
	}
	return first ^ second
}

// multiplyPolynomials multiplies over GF(2) modulo the Castagnoli polynomial. Bit 31 is the coefficient of x^0.
func multiplyPolynomials(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b * (a >> 31)
		b = b>>1 ^ crc32.Castagnoli*(b&1)
	}
	return product
}
