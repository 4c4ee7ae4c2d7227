package function

import (
	"cmp"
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
	// fieldValue is any term of a field, in a value that is no sentence. It is continued as a dottedName is, and by +, @ or a letter.
	fieldValue
	// dottedName has a dot before a letter, as db.example.com does and 1.5 does not.
	dottedName
	emailAddress
	ipv6Address
)

const (
	// localPartConnectors continue the local part of an address in any text.
	localPartConnectors = ".-+'’&#!$%*^~"
	// localPartDelimiters are valid in a local part too, but in text they precede an address, as in to=ann@example.com.
	localPartDelimiters = "=/?|{}`"
	maxLocalPartBytes   = 64
	// maxCodeNameBytes bounds the text on each side of a match that isInCodeName reads.
	maxCodeNameBytes = 256
)

// packageRoots lists the first labels of the packages of Java and similar languages.
var packageRoots = []string{"com", "org", "net", "io", "java", "javax", "jakarta"}

func isNameCharacter(character rune) bool {
	return token.IsTokenRune(character) || strings.ContainsRune(".-+@'’", character)
}

func isNameSeparator(character rune) bool { return !isNameCharacter(character) }

func startsWithToken(text string) bool {
	character, _ := utf8.DecodeRuneInString(text)
	return token.IsTokenRune(character)
}

func endsWithToken(text string) bool {
	character, _ := utf8.DecodeLastRuneInString(text)
	return token.IsTokenRune(character)
}

func startsWithJoining(text string) bool {
	character, _ := utf8.DecodeRuneInString(text)
	return token.IsJoining(character)
}

func endsWithJoining(text string) bool {
	character, _ := utf8.DecodeLastRuneInString(text)
	return token.IsJoining(character)
}

// isSentence reports whether text has white space between words, or the punctuation of a script that has no spaces.
func isSentence(text string) bool {
	return strings.ContainsFunc(strings.TrimSpace(text), unicode.IsSpace) || strings.ContainsAny(text, "，。、：；！？")
}

// isWholeName reports whether all of text is one address, one name with dots, or one word of a script that has no spaces.
func isWholeName(text string) bool {
	if !startsWithToken(text) || !endsWithToken(text) {
		return false
	} else if localPart, domain, isAddress := strings.Cut(text, "@"); isAddress {
		return !strings.ContainsFunc(domain, isNameSeparator) && !strings.ContainsFunc(localPart, func(character rune) bool {
			return !token.IsTokenRune(character) && !strings.ContainsRune(localPartConnectors+localPartDelimiters, character)
		})
	}
	return !strings.ContainsFunc(text, isNameSeparator) && strings.ContainsFunc(text, func(character rune) bool {
		return character == '.' || token.IsTokenRune(character) && !token.IsJoining(character)
	})
}

// isCamelCase reports whether label is spelled as IOException and parseInt are. So are some surnames, such as McDonald.
func isCamelCase(label string) bool {
	return strings.ContainsFunc(label, unicode.IsLower) && strings.LastIndexFunc(label, unicode.IsUpper) > 0
}

// isInCodeName reports whether the name that has text[start:end] is one of code: it is called, starts with one of packageRoots, or is
// the type of an exception. text is in lower case.
func isInCodeName(text string, start, end int) bool {
	before, after := text[max(start-maxCodeNameBytes, 0):start], text[end:min(end+maxCodeNameBytes, len(text))]
	start -= len(before) - len(strings.TrimRightFunc(before, isNameCharacter))
	end += len(after) - len(strings.TrimLeftFunc(after, isNameCharacter))
	name := strings.Trim(text[start:end], ".'")
	root, _, _ := strings.Cut(name, ".")
	return !strings.ContainsAny(name, "@-") && (strings.HasPrefix(text[end:], "(") || slices.Contains(packageRoots, root) ||
		strings.HasSuffix(name, "exception") || strings.HasSuffix(name, "error"))
}

// findSimpleName returns the last label of a qualified name of code, such as java.io.IOException, or "". Both name the same thing.
func findSimpleName(name string) string {
	label, lowerName := name[strings.LastIndexByte(name, '.')+1:], strings.ToLower(name)
	if isCamelCase(label) && isInCodeName(lowerName, 0, len(lowerName)) {
		return label
	}
	return ""
}

// hasCamelCase reports whether text has a label in camel case.
func hasCamelCase(text string) bool {
	return slices.ContainsFunc(strings.FieldsFunc(text, func(character rune) bool { return !token.IsTokenRune(character) }), isCamelCase)
}

// classifyName takes a run of name characters.
func classifyName(run string) nameKind {
	if _, domain, _ := strings.Cut(strings.TrimLeft(run, "@"), "@"); startsWithToken(domain) {
		return emailAddress
	}
	for _, label := range strings.Split(strings.TrimLeft(run, "."), ".")[1:] {
		if character, _ := utf8.DecodeRuneInString(label); unicode.IsLetter(character) && token.IsJoining(character) {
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
	// hasCamelCase is set if the phrase has such a label. It may then be a part of a name of code, whose qualifiers are optional.
	hasCamelCase bool
}

// findNameEdges takes the normalized literals of a phrase. An edge that is a token, but no name, gets firstKind or lastKind.
func findNameEdges(literals []string, firstKind, lastKind nameKind) (edges nameEdges) {
	if first := literals[0]; isIPv6Address(first) {
		edges.first = ipv6Address
	} else if startsWithToken(first) {
		// The local part of an address may have characters that end any other name.
		word := strings.FieldsFunc(first, func(character rune) bool {
			return isNameSeparator(character) && !strings.ContainsRune(localPartConnectors, character)
		})[0]
		if edges.first = classifyName(word); edges.first != emailAddress {
			edges.first = cmp.Or(classifyName(strings.FieldsFunc(word, isNameSeparator)[0]), firstKind)
		}
	}
	last := literals[len(literals)-1]
	if isIPv6Address(last) || isIPv6Address(last[strings.IndexAny(last, ":=")+1:]) {
		edges.last = ipv6Address
	} else if name := strings.TrimSuffix(last, "."); endsWithToken(name) {
		runs := strings.FieldsFunc(name, isNameSeparator)
		// A dotted name with a final dot, such as com.example., is meant as a prefix.
		if kind := cmp.Or(classifyName(runs[len(runs)-1]), lastKind); name == last || kind == emailAddress {
			edges.last, edges.endsWithPeriod = kind, name != last
		}
	}
	return edges
}

// estimateCost returns the nanoseconds that allowsStart and allowsEnd may spend in isInCodeName for one match.
func (e nameEdges) estimateCost() int {
	if e.hasCamelCase {
		return 8 * maxCodeNameBytes
	}
	return 0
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
	if e.first == emailAddress {
		// In b'ann@example.com' the apostrophe is a quote, unlike in o'brien@example.com. No address has two dots in a row.
		if strings.HasSuffix(before, "'") && strings.HasPrefix(text[end:], "'") || strings.HasSuffix(before, "..") {
			return true
		}
		if rest := strings.TrimRight(before[max(start-maxLocalPartBytes, 0):], localPartConnectors); !endsWithToken(before) {
			return !endsWithJoining(rest) && (!endsWithToken(rest) || !strings.ContainsAny(before[start-1:], ".-+"))
		}
		// A script without spaces has no boundary between a sentence and a local part in that script.
		return endsWithJoining(before) || startsWithJoining(text[start:])
	}
	isContinued := false
	switch connector := before[start-1]; {
	case connector == '-':
		isContinued = endsWithJoining(strings.TrimRight(before, "-"))
	case connector == '.', e.first == fieldValue && (connector == '+' || connector == '@'):
		isContinued = endsWithJoining(before[:start-1])
	case e.first == fieldValue:
		isContinued = endsWithToken(before)
	}
	return !isContinued || e.hasCamelCase && isInCodeName(text, start, end)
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
	}
	isContinued := false
	switch connector := after[0]; {
	case connector == '-':
		isContinued = startsWithJoining(strings.TrimLeft(after, "-"))
	case connector == '.', e.last == fieldValue && (connector == '+' || connector == '@'):
		isContinued = startsWithJoining(after[1:])
	case e.last == fieldValue:
		isContinued = startsWithToken(after)
	}
	return !isContinued || e.hasCamelCase && isInCodeName(text, end, end)
}
