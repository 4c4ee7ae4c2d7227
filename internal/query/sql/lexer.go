package sql

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	tokenWord
	tokenQuotedName
	tokenNumber
	tokenString
	tokenSymbol
)

// token is the text between the byte offsets start and end. Its keyword is the
// lowercase text of a word or the text of a symbol, and otherwise is empty.
type token struct {
	kind          tokenKind
	text, keyword string
	start, end    int
}

// symbols is ordered so that no symbol follows one of its prefixes.
var symbols = strings.Fields("->> -> <= >= <> << >> != == || :: // ** !~~* !~~ !~* !~ ~~* ~~ ~* ( ) [ ] , ; . * + - / % < > = ^ ~ & |")

// lexer produces tokens on demand, so that memory does not grow with the statement.
type lexer struct {
	source string
	offset int
	// afterDot makes the next token a word even if it starts with a digit, as in items.0.name.
	afterDot bool
	previous token
}

func (l *lexer) readToken() token {
	l.skipSpace()
	start, rest := l.offset, l.source[l.offset:]
	first, _ := utf8.DecodeRuneInString(rest)
	followsName := l.previous.end == start && (l.previous.kind == tokenWord || l.previous.kind == tokenQuotedName)
	result := token{start: start}
	switch {
	case rest == "":
	case first == '\'':
		result.kind, result.text = tokenString, l.readQuoted("string")
	case first|0x20 == 'e' && strings.HasPrefix(rest[1:], "'") && !l.afterDot:
		result.kind, result.text = tokenString, l.readEscapedString()
	case first == '$' && !l.afterDot && dollarQuotePattern.MatchString(rest):
		result.kind, result.text = tokenString, l.readDollarQuoted(dollarQuotePattern.FindString(rest))
	case first == '"':
		result.kind, result.text = tokenQuotedName, l.readQuoted("quoted name")
	case !l.afterDot && (isDigit(rest, 0) || first == '.' && isDigit(rest, 1) && !followsName):
		result.kind, result.text = tokenNumber, l.readNumber()
	case isNameRune(first):
		length := strings.IndexFunc(rest, func(r rune) bool { return !isNameRune(r) })
		if length < 0 {
			length = len(rest)
		}
		l.offset += length
		result.kind, result.text, result.keyword = tokenWord, rest[:length], strings.ToLower(rest[:length])
	default:
		result.kind, result.text = tokenSymbol, l.readSymbol(first)
		result.keyword = result.text
	}
	result.end = l.offset
	l.previous, l.afterDot = result, result.keyword == "."
	return result
}

func isNameRune(r rune) bool {
	return r == '_' || r == '@' || r == '$' || unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r)
}

func isDigit(text string, index int) bool {
	return index < len(text) && '0' <= text[index] && text[index] <= '9'
}

func (l *lexer) skipSpace() {
	for {
		rest := strings.TrimLeftFunc(l.source[l.offset:], unicode.IsSpace)
		l.offset = len(l.source) - len(rest)
		switch {
		case strings.HasPrefix(rest, "--"):
			comment, _, _ := strings.Cut(rest, "\n")
			l.offset += len(comment)
		case strings.HasPrefix(rest, "/*"):
			length := strings.Index(rest[2:], "*/")
			if length < 0 {
				panic(Errorf(l.offset, "unterminated comment"))
			}
			l.offset += length + 4
		default:
			return
		}
	}
}

// readQuoted reads up to the closing quote. A doubled quote stands for one.
func (l *lexer) readQuoted(description string) string {
	start, quote := l.offset, l.source[l.offset:l.offset+1]
	for l.offset < len(l.source) && l.source[l.offset] == quote[0] {
		length := strings.Index(l.source[l.offset+1:], quote)
		if length < 0 {
			panic(Errorf(start, "unterminated %s", description))
		}
		l.offset += length + 2
	}
	return strings.ReplaceAll(l.source[start+1:l.offset-1], quote+quote, quote)
}

func (l *lexer) readNumber() string {
	start := l.offset
	l.skipDigits()
	if strings.HasPrefix(l.source[l.offset:], ".") {
		l.offset++
		l.skipDigits()
	}
	if rest := l.source[l.offset:]; len(rest) > 1 && rest[0]|0x20 == 'e' {
		if isDigit(rest, 1) || (rest[1] == '+' || rest[1] == '-') && isDigit(rest, 2) {
			l.offset += 2
			l.skipDigits()
		}
	}
	if next, _ := utf8.DecodeRuneInString(l.source[l.offset:]); isNameRune(next) {
		panic(Errorf(l.offset, "unexpected %q after the number %s", next, l.source[start:l.offset]))
	}
	return strings.ReplaceAll(l.source[start:l.offset], "_", "")
}

// skipDigits also skips an underscore between digits.
func (l *lexer) skipDigits() {
	for isDigit(l.source, l.offset) || isDigit(l.source, l.offset+1) && l.source[l.offset] == '_' {
		l.offset++
	}
}

func (l *lexer) readSymbol(first rune) string {
	for _, symbol := range symbols {
		if strings.HasPrefix(l.source[l.offset:], symbol) {
			l.offset += len(symbol)
			return symbol
		}
	}
	panic(Errorf(l.offset, "unexpected character %q", first))
}
