package function

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

func registerPatternFunctions() {
	for names, test := range map[string]func(text, literal string) bool{"starts_with,prefix": strings.HasPrefix, "ends_with,suffix": strings.HasSuffix} {
		register(names, Function{
			Signature: "ss", Result: Boolean,
			evaluate: func(_ *Meter, a []value.Value) value.Value { return value.NewBool(test(a[0].Text, a[1].Text)) },
			prepare: func(kernel *Kernel, a []value.Value) error {
				kernel.Constraint = newSubstringConstraint([]string{a[1].Text}, false)
				return nil
			},
		})
	}
	register("contains", Function{Signature: "xx", Result: Boolean, evaluate: evaluateContains, prepare: func(kernel *Kernel, a []value.Value) error {
		if a[1].Kind == value.String {
			kernel.Constraint = newSubstringConstraint([]string{a[1].Text}, false)
			kernel.Constraint.Kinds |= 1 << value.Array
		}
		return nil
	}})
	register("has_token", Function{Signature: "ss", Result: Boolean, prepare: prepareHasToken})
	register("like", Function{Signature: "ss|s", Result: Boolean, prepare: func(kernel *Kernel, a []value.Value) error { return prepareLike(kernel, a, false) }})
	register("ilike", Function{Signature: "ss|s", Result: Boolean, prepare: func(kernel *Kernel, a []value.Value) error { return prepareLike(kernel, a, true) }})
	register("regexp_matches", Function{Signature: "ss|s", Result: Boolean, prepare: func(kernel *Kernel, a []value.Value) error { return prepareRegexpMatch(kernel, a, false) }})
	register("regexp_full_match", Function{Signature: "ss|s", Result: Boolean, prepare: func(kernel *Kernel, a []value.Value) error { return prepareRegexpMatch(kernel, a, true) }})
	register("similar to regexp", Function{Signature: "s|s", evaluate: convertSimilarPattern})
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
func newSubstringConstraint(literals []string, ignoresCase bool) *Constraint {
	constraint := &Constraint{Kinds: 1 << value.String, Finder: newFinder(findLongest(literals), ignoresCase)}
	if joined := strings.Join(literals, " "); len(joined) <= maxHashedTextSize && (!ignoresCase || token.IsASCII(joined)) {
		var hashes []uint64
		for _, literal := range literals {
			hashes = token.AppendSubstringHashes(hashes, literal)
		}
		hasUUID := token.AppendUUIDHashes(nil, []byte(joined)) != nil
		constraint.TokenSets, constraint.HasVersion1Tokens = [][]uint64{hashes}, !ignoresCase && !hasUUID && hasVersion1Tokens(joined)
	}
	return constraint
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
			if len(literals) == maxRegexpSize {
				return nil, "", fmt.Errorf("the pattern has more than the limit of %d wildcards", maxRegexpSize)
			}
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
	if finder := kernel.Constraint.Finder; !ignoresCase && finder != nil && wildcards == "%%" && slices.Equal(literals, []string{"", finder.literal, ""}) {
		match = func(_ *Meter, text string) bool { return finder.mayMatch(text) }
		kernel.Constraint.MatchSize = len(finder.literal)
	}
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
