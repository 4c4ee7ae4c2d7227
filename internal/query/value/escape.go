package value

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// MayHaveOptionalEscapes reports whether AppendCanonicalEscapes may change the JSON text.
func MayHaveOptionalEscapes(text string) bool {
	return strings.Contains(text, `\u`) || strings.Contains(text, `\/`)
}

// AppendCanonicalEscapes appends the valid JSON text with its strings spelled as by AppendJSONString, so that arrays can be
// compared by their text. It appends at most len(text) bytes. An unpaired surrogate keeps its escape.
func AppendCanonicalEscapes(dst []byte, text string) []byte {
	for {
		index := strings.IndexByte(text, '\\')
		if index < 0 || index == len(text)-1 {
			return append(dst, text...)
		}
		dst, text = append(dst, text[:index]...), text[index:]
		if character, size := decodeOptionalEscape(text); size > 0 {
			dst, text = appendEscapedText(dst, string(character)), text[size:]
		} else {
			dst, text = append(dst, text[:2]...), text[2:]
		}
	}
}

// decodeOptionalEscape decodes \/, \uXXXX or a surrogate pair at the start of text. Otherwise size is 0.
func decodeOptionalEscape(text string) (character rune, size int) {
	if strings.HasPrefix(text, `\/`) {
		return '/', len(`\/`)
	}
	if character, size = decodeCodeUnit(text); !utf16.IsSurrogate(character) {
		return character, size
	}
	low, lowSize := decodeCodeUnit(text[size:])
	if character = utf16.DecodeRune(character, low); character == utf8.RuneError {
		return 0, 0
	}
	return character, size + lowSize
}

// decodeCodeUnit decodes \uXXXX at the start of text. Otherwise size is 0.
func decodeCodeUnit(text string) (unit rune, size int) {
	if digits, ok := strings.CutPrefix(text, `\u`); ok && len(digits) >= 4 {
		if number, err := strconv.ParseUint(digits[:4], 16, 16); err == nil {
			return rune(number), len(`\uXXXX`)
		}
	}
	return 0, 0
}
