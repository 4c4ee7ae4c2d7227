package function

import (
	"net/netip"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// nameKind is the kind of a name of several tokens. A text that continues such a name identifies something else.
type nameKind uint8

const (
	noName nameKind = iota
	// dottedName has a dot before a letter, as db.example.com does and 1.5 does not.
	dottedName
	emailAddress
	ipv6Address
)

func isNameCharacter(character rune) bool {
	return token.IsJoining(character) || strings.ContainsRune(".-+@'", character)
}

func startsWithJoining(text string) bool {
	character, _ := utf8.DecodeRuneInString(text)
	return token.IsJoining(character)
}

func endsWithJoining(text string) bool {
	character, _ := utf8.DecodeLastRuneInString(text)
	return token.IsJoining(character)
}

// isWholeName reports whether all of text is one address or one name with dots.
func isWholeName(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return !isNameCharacter(character) }) &&
		strings.ContainsAny(text, ".@") && startsWithJoining(text) && endsWithJoining(text)
}

// isCamelCase reports whether label is spelled as only identifiers of code are, as in IOException and parseInt.
func isCamelCase(label string) bool {
	return strings.ContainsFunc(label, unicode.IsLower) && strings.LastIndexFunc(label, unicode.IsUpper) > 0
}

// findSimpleName returns the last label of a qualified name of code, such as java.io.IOException, or "". Both name the same thing.
func findSimpleName(name string) string {
	if label := name[strings.LastIndexByte(name, '.')+1:]; isCamelCase(label) && !strings.ContainsAny(name, "@-") {
		return label
	}
	return ""
}

// hasCodeName reports whether text has a label in camel case. The qualifiers of such a name are optional.
func hasCodeName(text string) bool {
	return slices.ContainsFunc(strings.FieldsFunc(text, func(character rune) bool { return !isNameCharacter(character) }), func(run string) bool {
		return strings.Contains(run, ".") && slices.ContainsFunc(strings.Split(run, "."), isCamelCase)
	})
}

// classifyName takes a run of name characters.
func classifyName(run string, isCode bool) nameKind {
	if _, domain, _ := strings.Cut(strings.TrimLeft(run, "@"), "@"); startsWithJoining(domain) {
		return emailAddress
	}
	for _, label := range strings.Split(strings.TrimLeft(run, "."), ".")[1:] {
		if character, _ := utf8.DecodeRuneInString(label); unicode.IsLetter(character) && !isCode {
			return dottedName
		}
	}
	return noName
}

func isIPv6Address(text string) bool {
	address, err := netip.ParseAddr(text)
	return err == nil && address.Is6() && strings.ContainsAny(text, "0123456789")
}

// nameEdges has the kinds of the names with which a phrase starts and ends. The zero value allows every match.
type nameEdges struct {
	first, last nameKind
	// endsWithPeriod is set if the period of a sentence follows the last name.
	endsWithPeriod bool
}

// findNameEdges takes the normalized literals of a phrase. With isCode, its dotted names may be parts of longer ones.
func findNameEdges(literals []string, isCode bool) (edges nameEdges) {
	isSeparator := func(character rune) bool { return !isNameCharacter(character) }
	if first := literals[0]; isIPv6Address(first) {
		edges.first = ipv6Address
	} else if startsWithJoining(first) {
		edges.first = classifyName(strings.FieldsFunc(first, isSeparator)[0], isCode)
	}
	last := literals[len(literals)-1]
	if isIPv6Address(last) || isIPv6Address(last[strings.IndexAny(last, ":=")+1:]) {
		edges.last = ipv6Address
	} else if name := strings.TrimSuffix(last, "."); endsWithJoining(name) {
		runs := strings.FieldsFunc(name, isSeparator)
		// A dotted name with a final dot, such as com.example., is meant as a prefix.
		if kind := classifyName(runs[len(runs)-1], isCode); name == last || kind == emailAddress {
			edges.last, edges.endsWithPeriod = kind, name != last
		}
	}
	return edges
}

// allowsStart reports whether text[start:end], a match of the first literal, is not the end of a longer name.
func (e nameEdges) allowsStart(text string, start, end int) bool {
	before := text[:start]
	switch {
	case e.first == noName || before == "":
		return true
	case e.first == ipv6Address:
		previous, hasColon := strings.CutSuffix(before, ":")
		if !hasColon {
			return !endsWithJoining(before)
		}
		rest := strings.TrimRight(previous, "0123456789abcdef")
		groupSize := len(previous) - len(rest)
		return !strings.HasSuffix(previous, ":") && (groupSize == 0 || groupSize > 4 || endsWithJoining(rest))
	}
	switch connector := before[start-1]; {
	case connector == '-':
		return !endsWithJoining(strings.TrimRight(before, "-"))
	// In b'ann@example.com' the apostrophe is a quote, unlike in o'brien@example.com.
	case connector == '.', e.first == emailAddress && (connector == '+' || connector == '\'' && !strings.HasPrefix(text[end:], "'")):
		return !endsWithJoining(before[:start-1])
	}
	return true
}

// allowsEnd reports whether a match of the last literal that ends at end is not the start of a longer name.
func (e nameEdges) allowsEnd(text string, end int) bool {
	if e.endsWithPeriod {
		end--
	}
	after := text[end:]
	switch {
	case e.last == noName || after == "":
		return true
	case e.last == ipv6Address:
		return !startsWithJoining(after) && (after[0] != ':' || len(after) == 1 || !strings.ContainsAny(after[1:2], "0123456789abcdef:"))
	case after[0] == '-':
		return !startsWithJoining(strings.TrimLeft(after, "-"))
	}
	return after[0] != '.' || !startsWithJoining(after[1:])
}
