// Package token is the one tokenizer behind has_token, search and the token
// filters of segments. A token is a maximal run of Unicode letters, digits and
// '_'. Two tokens are equal when they are equal under simple case folding, as
// in [strings.EqualFold].
package token

import (
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
)

// Classes of bytes in byteClasses.
const (
	classLower     = 1 << iota // an ASCII token character that folds to itself
	classUpper                 // an ASCII upper-case letter
	classMultibyte             // part of a multibyte character
)

var byteClasses = buildByteClasses()

func buildByteClasses() (classes [256]uint8) {
	for value := range classes {
		switch {
		case value >= utf8.RuneSelf:
			classes[value] = classMultibyte
		case unicode.IsUpper(rune(value)):
			classes[value] = classUpper
		case IsTokenRune(rune(value)):
			classes[value] = classLower
		}
	}
	return classes
}

// IsTokenRune reports whether character can be part of a token.
func IsTokenRune(character rune) bool {
	return character == '_' || unicode.IsLetter(character) || unicode.IsDigit(character)
}

// FoldRune returns the representative of the case-folding class of character.
// For ASCII it is the lower-case letter.
func FoldRune(character rune) rune {
	// The Turkish dotted and dotless I have case mappings but no simple folding.
	if character == '\u0130' || character == '\u0131' {
		return character
	}
	return unicode.ToLower(unicode.ToUpper(character))
}

// AppendFolded appends text with [FoldRune] applied to each character.
func AppendFolded(destination, text []byte) []byte {
	for index := 0; index < len(text); {
		value, size := text[index], 1
		switch byteClasses[value] {
		case classUpper:
			destination = append(destination, value+'a'-'A')
		case classMultibyte:
			var character rune
			character, size = utf8.DecodeRune(text[index:])
			destination = utf8.AppendRune(destination, FoldRune(character))
		default:
			destination = append(destination, value)
		}
		index += size
	}
	return destination
}

// scanToken returns the bounds of the first token of text[from:], and the union of its byte classes.
// Both bounds are len(text) if there is none.
func scanToken(text []byte, from int) (start, end int, classes uint8) {
	for start = from; start < len(text); {
		class, size := byteClasses[text[start]], 1
		if class == classMultibyte {
			var isToken bool
			if isToken, size = classifyMultibyte(text[start:]); isToken {
				break
			}
		} else if class != 0 {
			break
		}
		start += size
	}
	for end = start; end < len(text); {
		class, size := byteClasses[text[end]], 1
		if class == classLower {
			end++
			continue
		}
		isToken := class != 0
		if class == classMultibyte {
			isToken, size = classifyMultibyte(text[end:])
		}
		if !isToken {
			break
		}
		classes |= class
		end += size
	}
	return start, end, classes
}

func classifyMultibyte(text []byte) (isToken bool, size int) {
	character, size := utf8.DecodeRune(text)
	return IsTokenRune(character), size
}

// AppendHashes appends the filter hash of each token of text. The hash is part
// of the segment format.
func AppendHashes(destination []uint64, text []byte) []uint64 {
	for start, end, classes := scanToken(text, 0); start < end; start, end, classes = scanToken(text, end) {
		if classes == 0 {
			destination = append(destination, xxh3.Hash(text[start:end]))
		} else {
			destination = append(destination, hashFolded(text[start:end]))
		}
	}
	return destination
}

func hashFolded(text []byte) uint64 {
	var buffer [64]byte
	return xxh3.Hash(AppendFolded(buffer[:0], text))
}
