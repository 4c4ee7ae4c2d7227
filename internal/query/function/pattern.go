package function

import (
	"bytes"
	"errors"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/segment/token"
)

func registerPatternFunctions() {
	for names, test := range map[string]func(text, literal string) bool{"starts_with,prefix": strings.HasPrefix, "ends_with,suffix": strings.HasSuffix} {
		register(names, Function{
			Signature: "ss",
			evaluate:  func(_ *Meter, a []value.Value) value.Value { return value.NewBool(test(a[0].Text, a[1].Text)) },
			prepare: func(kernel *Kernel, a []value.Value) error {
				kernel.Constraint = newSubstringConstraint([]string{a[1].Text}, false)
				return nil
			},
		})
	}
	register("contains", Function{Signature: "xx", evaluate: evaluateContains, prepare: func(kernel *Kernel, a []value.Value) error {
		if a[1].Kind == value.String {
			kernel.Constraint = newSubstringConstraint([]string{a[1].Text}, false)
			kernel.Constraint.Kinds |= 1 << value.Array
		}
		return nil
	}})
	register("has_token", Function{Signature: "ss", prepare: prepareHasToken})
	register("like", Function{Signature: "ss|s", prepare: func(kernel *Kernel, a []value.Value) error { return prepareLike(kernel, a, false) }})
	register("ilike", Function{Signature: "ss|s", prepare: func(kernel *Kernel, a []value.Value) error { return prepareLike(kernel, a, true) }})
	register("regexp_matches", Function{Signature: "ss|s", prepare: func(kernel *Kernel, a []value.Value) error { return prepareRegexpMatch(kernel, a, false) }})
	register("regexp_full_match", Function{Signature: "ss|s", prepare: func(kernel *Kernel, a []value.Value) error { return prepareRegexpMatch(kernel, a, true) }})
	register("regexp_extract", Function{Signature: "ss|is", prepare: prepareRegexpExtract})
	register("regexp_replace", Function{Signature: "sss|s", CanFail: true, prepare: prepareRegexpReplace})
}

// evaluateContains searches a string for a substring, and an array for an element.
func evaluateContains(meter *Meter, a []value.Value) value.Value {
	if a[0].Kind == value.String && a[1].Kind == value.String {
		return value.NewBool(strings.Contains(a[0].Text, a[1].Text))
	}
	return evaluateListContains(meter, a)
}

// newSubstringConstraint describes the strings that contain each of literals.
// Only a token with a separator on both sides within a literal is certain to be
// a whole token of the string, so only those tokens are given to bloom filters.
func newSubstringConstraint(literals []string, ignoresCase bool) *Constraint {
	constraint := &Constraint{Kinds: 1 << value.String, Finder: newFinder(findLongest(literals), ignoresCase)}
	if !ignoresCase {
		var hashes []uint64
		for _, literal := range literals {
			hashes = append(hashes, hashTokens(strings.TrimFunc(literal, token.IsTokenRune))...)
		}
		constraint.TokenSets = [][]uint64{hashes}
	}
	return constraint
}

// prepareHasToken matches a phrase that does not start or end inside a token, ignoring case.
func prepareHasToken(kernel *Kernel, a []value.Value) error {
	phrase := token.AppendFolded(nil, []byte(a[1].Text))
	kernel.Constraint = &Constraint{Kinds: 1 << value.String, TokenSets: [][]uint64{hashTokens(a[1].Text)}, Finder: newFinder(string(phrase), true)}
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		var buffer [256]byte
		text := foldKeepingTokens(buffer[:0], a[0].Text)
		for from := 0; len(phrase) > 0; {
			index := bytes.Index(text[from:], phrase)
			if index < 0 {
				break
			}
			if from += index; !isInsideToken(text, from) && !isInsideToken(text, from+len(phrase)) {
				return value.NewBool(true)
			}
			meter.Charge(20 + len(phrase))
			from++
		}
		return value.NewBool(false)
	}
	return nil
}

// foldKeepingTokens folds the case of text, except for U+0345: that combining
// mark is the only separator that folds to a letter, which would join two tokens.
func foldKeepingTokens(dst []byte, text string) []byte {
	const mark = "\u0345"
	for {
		before, after, found := strings.Cut(text, mark)
		if dst = token.AppendFolded(dst, value.ViewBytes(before)); !found {
			return dst
		}
		dst, text = append(dst, mark...), after
	}
}

func isInsideToken(text []byte, offset int) bool {
	before, _ := utf8.DecodeLastRune(text[:offset])
	after, _ := utf8.DecodeRune(text[offset:])
	return token.IsTokenRune(before) && token.IsTokenRune(after)
}

// parseLike splits a pattern into the literals around its wildcards, so that len(literals) == len(wildcards)+1.
func parseLike(pattern, escape string) (literals []string, wildcards string, err error) {
	if countRunes(escape) > 1 {
		return nil, "", errors.New("the ESCAPE string has more than one character")
	}
	var literal, found strings.Builder
	isEscaped := false
	for _, character := range pattern {
		switch {
		case !isEscaped && string(character) == escape:
			isEscaped = true
		case !isEscaped && (character == '%' || character == '_'):
			literals = append(literals, literal.String())
			literal.Reset()
			found.WriteRune(character)
		default:
			literal.WriteRune(character)
			isEscaped = false
		}
	}
	if isEscaped {
		return nil, "", errors.New("the pattern ends with the ESCAPE character")
	}
	return append(literals, literal.String()), found.String(), nil
}

func prepareLike(kernel *Kernel, a []value.Value, ignoresCase bool) error {
	literals, wildcards, err := parseLike(a[1].Text, getOptional(a, 2, value.Value{}).Text)
	if err != nil {
		return err
	}
	for index := range literals {
		if ignoresCase {
			literals[index] = strings.ToLower(literals[index])
		}
	}
	match := func(_ *Meter, text string) bool { return matchLiteralsInOrder(text, literals) }
	if strings.Contains(wildcards, "_") {
		source := []string{"^", regexp.QuoteMeta(literals[0])}
		for index, wildcard := range wildcards {
			source = append(source, map[rune]string{'_': ".", '%': ".*"}[wildcard], regexp.QuoteMeta(literals[index+1]))
		}
		expression, err := kernel.compileRegexp(strings.Join(source, "")+"$", "s")
		if err != nil {
			return err
		}
		match = expression.matchString
	}
	kernel.Constraint = newSubstringConstraint(literals, ignoresCase)
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		if ignoresCase {
			return value.NewBool(match(meter, strings.ToLower(a[0].Text)))
		}
		return value.NewBool(match(meter, a[0].Text))
	}
	return nil
}

// matchLiteralsInOrder matches a LIKE pattern whose literals are separated by %.
func matchLiteralsInOrder(text string, literals []string) bool {
	text, found := strings.CutPrefix(text, literals[0])
	if len(literals) == 1 {
		return found && text == ""
	}
	for index := 1; found && index < len(literals)-1; index++ {
		_, text, found = strings.Cut(text, literals[index])
	}
	return found && strings.HasSuffix(text, literals[len(literals)-1])
}
