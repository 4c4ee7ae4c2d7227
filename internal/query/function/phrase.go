package function

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// phrase is text to find in a reading of a string (see package token), where it does not start or end inside a token.
type phrase struct {
	// readings holds each normalized reading of the text, split at its wildcards.
	readings  [][]string
	tokenSets [][]uint64
	// commonPrefix, unless empty, starts all readings. One search for it then excludes most strings.
	commonPrefix string
	// finder, if set, reports a candidate in every string that matches.
	finder *Finder
	// otherFinders do so too, for other parts of the text. They avoid normalizing most other strings.
	otherFinders []*Finder
	// plainFinder is Constraint.PlainFinder.
	plainFinder *Finder
	// unpadded, unless nil, holds the result of removePadding for each reading.
	unpadded []string
	// edges, unless nil, holds the result of findNameEdges for each reading.
	edges []nameEdges
}

// maxPhraseFinders bounds the work per string of a long phrase.
const maxPhraseFinders = 4

// newPhrase makes each * in text stand for any characters if hasWildcards is set.
func newPhrase(text string, hasWildcards bool) *phrase {
	p, readings := &phrase{}, slices.Compact([]string{text, string(token.AppendUnescaped(nil, []byte(text)))})
	for _, reading := range readings {
		literals, hashes := []string{string(token.AppendNormalized(nil, []byte(reading)))}, hashTokens(reading)
		if hasWildcards && strings.Contains(reading, "*") {
			literals, hashes = strings.Split(literals[0], "*"), nil
			for _, literal := range literals {
				hashes = token.AppendSubstringHashes(hashes, literal)
			}
		}
		p.readings, p.tokenSets = append(p.readings, literals), append(p.tokenSets, hashes)
	}
	if runs := listTokenRuns(readings[len(readings)-1]); len(runs) > 0 {
		p.finder = newFinder(runs[0], true)
		for _, run := range runs[1:min(len(runs), maxPhraseFinders)] {
			p.otherFinders = append(p.otherFinders, newFinder(run, true))
		}
	}
	if literal := findLongest(p.readings[0]); len(p.otherFinders) > 0 && len(readings) == 1 && token.IsASCII(literal) {
		p.plainFinder = newFinder(literal, true)
	}
	return p
}

// allowPadding makes white space match any run of it, because loggers pad their columns: "ERROR:  duplicate key".
// REQUIRES: p has no wildcards.
func (p *phrase) allowPadding() {
	words := strings.Fields(p.readings[0][0])
	if len(words) < 2 {
		return
	}
	for _, literals := range p.readings {
		p.unpadded = append(p.unpadded, removePadding(literals[0]))
	}
	if p.plainFinder != nil {
		p.plainFinder = newFinder(findLongest(words), true)
	}
}

// requireWholeNames returns a copy of p that rejects a match that starts or ends inside an address or a dotted name, if p starts or
// ends with one. text is that of p, and the kinds are those of findNameEdges.
func (p *phrase) requireWholeNames(text string, firstKind, lastKind nameKind) *phrase {
	restricted := *p
	restricted.edges = nil
	for _, literals := range p.readings {
		edges := findNameEdges(literals, firstKind, lastKind)
		edges.hasCamelCase = hasCamelCase(text)
		restricted.edges = append(restricted.edges, edges)
	}
	return &restricted
}

func (p *phrase) getConstraint() Constraint {
	return Constraint{Kinds: 1 << value.String, TokenSets: p.tokenSets, Finder: p.finder, PlainFinder: p.plainFinder}
}

func (p *phrase) getEdges(readingIndex int) nameEdges {
	if p.edges == nil {
		return nameEdges{}
	}
	return p.edges[readingIndex]
}

func removePadding(text string) string { return strings.Join(strings.Fields(text), " ") }

// listTokenRuns returns the runs of ASCII token characters in text, in lower case, with the one that is probably the rarest first.
// A longer literal could be interrupted by an escape sequence.
func listTokenRuns(text string) []string {
	runs := strings.FieldsFunc(norm.NFC.String(text), func(character rune) bool { return character >= utf8.RuneSelf || !token.IsTokenRune(character) })
	for index := range runs {
		runs[index] = strings.ToLower(runs[index])
	}
	scoreRarity := func(run string) int {
		if strings.ContainsAny(run, "0123456789") {
			return 3 * len(run)
		}
		return len(run)
	}
	slices.SortStableFunc(runs, func(a, b string) int { return scoreRarity(b) - scoreRarity(a) })
	return runs
}

// newTokenFinder returns a finder for the first of listTokenRuns, or nil.
func newTokenFinder(text string) *Finder { return newFinder(append(listTokenRuns(text), "")[0], true) }

// mayMatch is a cheap test, which also holds for a text that has the matching string as a part.
func (f *Finder) mayMatch(text string) bool {
	return f == nil || f.FindCandidate(value.ViewBytes(text), 0, len(text)) >= 0
}

// matchString reports whether text has the phrase or, if isWhole is set, equals it.
func (p *phrase) matchString(meter *Meter, text string, isWhole bool) bool {
	if !p.finder.mayMatch(text) || slices.ContainsFunc(p.otherFinders, func(finder *Finder) bool { return !finder.mayMatch(text) }) {
		return false
	}
	if p.matchReading(meter, value.ViewBytes(text), isWhole) {
		return true
	} else if !token.MayHaveEscapes(value.ViewBytes(text)) {
		return false
	}
	var buffer [512]byte
	meter.Charge(3 * len(text))
	unescaped := token.AppendUnescaped(buffer[:0], value.ViewBytes(text))
	if len(unescaped) == len(text) {
		return false
	} else if p.matchReading(meter, unescaped, isWhole) {
		return true
	}
	joined := token.AppendJoined(unescaped[:0], value.ViewBytes(text))
	return len(joined) > 0 && p.matchReading(meter, joined, isWhole)
}

func (p *phrase) matchReading(meter *Meter, reading []byte, isWhole bool) bool {
	var buffer [512]byte
	text := value.ViewString(token.AppendNormalized(buffer[:0], reading))
	if p.commonPrefix != "" && !containsLiterals(meter, text, []string{p.commonPrefix, ""}, nameEdges{}) {
		return false
	}
	for index, literals := range p.readings {
		if isWhole && matchLiteralsInOrder(text, literals) || !isWhole && containsLiterals(meter, text, literals, p.getEdges(index)) {
			return true
		}
	}
	if p.unpadded == nil || isWhole {
		return false
	}
	meter.Charge(100 + 5*len(text))
	unpaddedText := removePadding(strings.Clone(text)) // The copy keeps buffer on the stack.
	for index, literal := range p.unpadded {
		if containsLiterals(meter, unpaddedText, []string{literal}, p.getEdges(index)) {
			return true
		}
	}
	return false
}

// containsLiterals reports whether the normalized text has literals in order, from one token boundary to another, where edges allows.
func containsLiterals(meter *Meter, text string, literals []string, edges nameEdges) bool {
	from, last := 0, len(literals)-1
	for index := 0; index <= last; {
		offset := strings.Index(text[from:], literals[index])
		if offset < 0 {
			return false
		}
		start, end := from+offset, from+offset+len(literals[index])
		if start == end || (index > 0 || token.IsBoundary(value.ViewBytes(text), start) && edges.allowsStart(text, start, end)) &&
			(index < last || token.IsBoundary(value.ViewBytes(text), end) && edges.allowsEnd(text, end)) {
			from, index = end, index+1
		} else {
			meter.Charge(20 + end - start + edges.estimateCost())
			from = start + 1
		}
	}
	return last > 0 || literals[0] != ""
}

func prepareHasToken(kernel *Kernel, a []value.Value) error {
	if len(a[1].Text) > maxHashedTextSize {
		return fmt.Errorf("the phrase has %d bytes, above the limit of %d", len(a[1].Text), maxHashedTextSize)
	}
	kernel.PreparationCost += 100 * len(a[1].Text)
	p := newPhrase(a[1].Text, false)
	kernel.Constraint = &Constraint{Kinds: 1 << value.String, TokenSets: p.tokenSets, Finder: p.finder, PlainFinder: p.plainFinder}
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		return value.NewBool(p.matchString(meter, a[0].Text, false))
	}
	return nil
}
