package eventtime

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// peekByte returns rest[index], or 0 past the end.
func (s *timestampScanner) peekByte(index int) byte {
	if index < len(s.rest) {
		return s.rest[index]
	}
	return 0
}

func (s *timestampScanner) scanByte(expected byte) bool {
	if s.peekByte(0) != expected {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

// scanWord scans a literal that no letter or digit follows.
func (s *timestampScanner) scanWord(word string) bool {
	if next := s.peekByte(len(word)); len(s.rest) < len(word) || string(s.rest[:len(word)]) != word || isLetter(next) || isDigit(next) {
		return false
	}
	s.rest = s.rest[len(word):]
	return true
}

func (s *timestampScanner) scanLetters() (letters []byte) {
	length := 0
	for isLetter(s.peekByte(length)) {
		length++
	}
	letters, s.rest = s.rest[:length], s.rest[length:]
	return letters
}

func (s *timestampScanner) scanNumber(number *int, minDigitCount, maxDigitCount int) bool {
	value, length := 0, 0
	for ; length < maxDigitCount && isDigit(s.peekByte(length)); length++ {
		value = value*10 + int(s.rest[length]-'0')
	}
	*number, s.rest = value, s.rest[length:]
	return length >= minDigitCount
}

// scanUnixTime scans seconds, which need at least three decimals to differ from an ID or an amount, or milliseconds.
func (s *timestampScanner) scanUnixTime(isSeconds bool) (ok bool) {
	digits, rest := cutDigits(s.rest)
	if isSeconds {
		if len(digits) != len("1000000000") || !bytes.HasPrefix(rest, []byte(".")) {
			return false
		}
		if digits, rest = cutDigits(rest[1:]); len(digits) < 3 {
			return false
		}
	}
	s.unixNanos, ok = parseUnixTime(s.rest[:len(s.rest)-len(rest)])
	s.rest, s.hasSeconds = rest, true
	return ok
}

// scanTAI64N scans the label of daemontools, runit and s6. The first two write Unix time plus 10 seconds, without leap seconds.
func (s *timestampScanner) scanTAI64N() bool {
	var label [8]byte
	if !s.scanLiteral("@40000000") || len(s.rest) < 2*len(label) {
		return false
	}
	_, err := hex.Decode(label[:], s.rest[:2*len(label)])
	seconds, nanos := int64(binary.BigEndian.Uint32(label[:])), int64(binary.BigEndian.Uint32(label[4:]))
	s.unixNanos, s.hasSeconds, s.rest = (seconds-10)*nanosPerSecond+nanos, true, s.rest[2*len(label):]
	return err == nil && nanos < nanosPerSecond
}

func (s *timestampScanner) scanLiteral(literal string) (isFound bool) {
	s.rest, isFound = bytes.CutPrefix(s.rest, []byte(literal))
	return isFound
}

func (s *timestampScanner) scanAnyLiteral(literals ...string) bool {
	return slices.ContainsFunc(literals, s.scanLiteral)
}
