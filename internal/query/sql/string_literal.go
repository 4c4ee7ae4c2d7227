package sql

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

var (
	dollarQuotePattern = regexp.MustCompile(`^\$([\pL_][\pL\d_]*)?\$`)
	// escapePattern matches an escape sequence of an E'...' string. Consecutive \u escapes match together, as they may be a surrogate pair.
	escapePattern = regexp.MustCompile(`(?s)''|(\\u[[:xdigit:]]{4})+|\\(U[[:xdigit:]]{8}|x[[:xdigit:]]{1,2}|[0-7]{1,3}|.)`)
)

// readDollarQuoted reads a string such as $tag$text$tag$, which starts with delimiter.
func (l *lexer) readDollarQuoted(delimiter string) string {
	text, _, isClosed := strings.Cut(l.source[l.offset+len(delimiter):], delimiter)
	if !isClosed {
		panic(Errorf(l.offset, "unterminated string"))
	}
	l.offset += len(text) + 2*len(delimiter)
	return text
}

// readEscapedString reads a string of the form E'...', in which a backslash starts an escape sequence.
func (l *lexer) readEscapedString() string {
	start := l.offset
	for l.offset += len("E'"); l.offset < len(l.source); l.offset++ {
		if rest := l.source[l.offset:]; rest[0] == '\\' || strings.HasPrefix(rest, "''") {
			l.offset++
		} else if rest[0] == '\'' {
			l.offset++
			text := escapePattern.ReplaceAllStringFunc(l.source[start+len("E'"):l.offset-1], decodeEscape)
			if !utf8.ValidString(text) {
				panic(Errorf(start, "the escapes of the string are not valid UTF-8"))
			}
			return text
		}
	}
	panic(Errorf(start, "unterminated string"))
}

// decodeEscape returns the text of a match of escapePattern.
func decodeEscape(escape string) string {
	parseNumber := func(digits string, base int) uint64 {
		number, _ := strconv.ParseUint(digits, base, 32) // escapePattern admits only digits.
		return number
	}
	switch letter, digits := escape[1], escape[2:]; {
	case '0' <= letter && letter <= '7':
		return string([]byte{byte(parseNumber(escape[1:], 8))})
	case letter == 'x' && digits != "":
		return string([]byte{byte(parseNumber(digits, 16))})
	case letter == 'U' && digits != "":
		return string(rune(parseNumber(digits, 16)))
	case letter == 'u' && digits != "":
		var units []uint16
		for unit := range strings.SplitSeq(digits, `\u`) {
			units = append(units, uint16(parseNumber(unit, 16)))
		}
		return string(utf16.Decode(units))
	case strings.IndexByte("bfnrtv", letter) >= 0:
		return string("\b\f\n\r\t\v"[strings.IndexByte("bfnrtv", letter)])
	}
	return escape[1:]
}
