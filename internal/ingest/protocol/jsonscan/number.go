package jsonscan

import (
	"math"
	"strconv"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// maxExactDigits decimal digits, and their power of ten, are exact as a
// float64, so one division gives the correctly rounded value.
const maxExactDigits = 15

var powersOfTen = [maxExactDigits + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// accumulateDigits appends the digits at offset to mantissa, which may overflow.
func accumulateDigits(data []byte, offset int, mantissa uint64) (uint64, int) {
	for ; uint(offset) < uint(len(data)) && data[offset]-'0' <= 9; offset++ {
		mantissa = mantissa*10 + uint64(data[offset]-'0')
	}
	return mantissa, offset
}

// ScanNumber scans a number. For KindInt, valueBits is the int64, and for
// KindFloat the IEEE 754 bits. KindString means that the number is out of range
// for its type, is not finite or has a leading zero, so that only its text preserves it.
func (s *Scanner) ScanNumber(start int) (kind batch.Kind, valueBits uint64, next int) {
	const maxInt64Digits = 19
	digitsStart, signBit := start, uint64(0)
	if s.Peek(start) == '-' {
		digitsStart, signBit = start+1, 1
	}
	mantissa, next := accumulateDigits(s.Data, digitsStart, 0)
	digitCount := next - digitsStart
	if digitCount == 0 {
		return s.scanNonFinite(start)
	}
	if digitCount > 1 && s.Data[digitsStart] == '0' {
		return batch.KindString, 0, next
	}
	if following := s.Peek(next); following != '.' && following|0x20 != 'e' {
		if digitCount > maxInt64Digits || mantissa > math.MaxInt64+signBit {
			return batch.KindString, 0, next
		}
		return batch.KindInt, (mantissa ^ -signBit) + signBit, next
	}

	if s.Data[next] == '.' {
		fractionStart := next + 1
		if mantissa, next = accumulateDigits(s.Data, fractionStart, mantissa); next == fractionStart {
			return 0, 0, s.FailExpected(next, "a digit after the decimal point")
		}
		if fractionCount := next - fractionStart; digitCount+fractionCount <= maxExactDigits && s.Peek(next)|0x20 != 'e' {
			return batch.KindFloat, math.Float64bits(float64(int64(mantissa))/powersOfTen[fractionCount]) | signBit<<63, next
		}
	}
	return s.scanLongFloat(start, next)
}

// scanLongFloat scans an optional exponent at offset and converts the number that begins at start.
func (s *Scanner) scanLongFloat(start, offset int) (batch.Kind, uint64, int) {
	if s.Peek(offset)|0x20 == 'e' {
		exponentStart := offset + 1
		if sign := s.Peek(exponentStart); sign == '+' || sign == '-' {
			exponentStart++
		}
		if _, offset = accumulateDigits(s.Data, exponentStart, 0); offset == exponentStart {
			return 0, 0, s.FailExpected(offset, "a digit in the exponent")
		}
	}
	value, err := strconv.ParseFloat(string(s.Data[start:offset]), 64)
	if err != nil {
		return batch.KindString, 0, offset
	}
	return batch.KindFloat, math.Float64bits(value), offset
}

// scanNonFinite scans the names that Python, JavaScript, Go and C print for a float that is not finite.
func (s *Scanner) scanNonFinite(start int) (batch.Kind, uint64, int) {
	offset := start
	if sign := s.Peek(start); sign == '+' || sign == '-' {
		offset++
	}
	for _, name := range [...]string{"NaN", "Infinity", "Inf", "nan", "inf"} {
		if s.HasPrefix(offset, name) {
			return batch.KindString, 0, offset + len(name)
		}
	}
	return 0, 0, s.FailExpected(start, "a value")
}
