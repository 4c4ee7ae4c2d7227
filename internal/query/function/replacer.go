package function

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/query/value"
)

// groupReferencePattern matches what a [Replacer]'s replacement does not copy.
var groupReferencePattern = regexp.MustCompile(`\$\$|[$\\]\d|\$\{\w+\}|\\`)

// Replacer replaces every match of a regular expression. Unlike regexp_replace, it charges its meter between and within matches, so it
// needs no limit on the length of a text. It is safe for concurrent use.
type Replacer struct {
	// first finds the first match. next finds the first one after the first character of its input, as group 1: that character
	// is the context of ^ and \b.
	first, next *meteredRegexp
	// literals are in every match.
	literals []string
	// template is that of replaceMatches.
	template   string
	groupCount int
	// PreparationCost is that of a [Kernel].
	PreparationCost int
}

// NewReplacer refuses a pattern that matches the empty string. In replacement, $1, ${1}, \1 and ${name} stand for a group, and $$ for $.
func NewReplacer(pattern, replacement string) (r *Replacer, err error) {
	var kernel Kernel
	r = &Replacer{}
	if r.first, err = kernel.compileRegexp(pattern, ""); err != nil {
		return nil, err
	}
	if canMatchEmpty(r.first.tree) {
		return nil, errors.New("the pattern matches an empty text: use + instead of *")
	}
	if r.next, err = kernel.compileRegexp(`\A(?s:..*?)(`+closeQuotation(pattern)+`)`, ""); err != nil {
		return nil, err
	}
	if ignoresCase := collectRequiredLiterals(&r.literals, r.first.tree); ignoresCase || len(r.literals) > maxCheckedLiterals {
		r.literals = nil
	}
	r.template = groupReferencePattern.ReplaceAllStringFunc(replacement, func(reference string) string {
		switch reference {
		case "$$":
			return "$"
		case `\`:
			return `\\`
		}
		name := strings.Trim(reference, `$\{}`)
		group := r.first.SubexpIndex(name)
		if len(name) == 1 && '0' <= name[0] && name[0] <= '9' {
			group = int(name[0] - '0')
		}
		if group < 0 || group > min(r.first.NumSubexp(), maxGroup) {
			err = fmt.Errorf("the replacement has %s, which is none of the first %d groups of the pattern: write $$ for a dollar sign", reference, maxGroup)
		}
		return fmt.Sprintf(`\%d`, group)
	})
	r.groupCount, r.PreparationCost = countTemplateGroups(r.template), kernel.PreparationCost
	return r, err
}

func canMatchEmpty(tree *syntax.Regexp) bool {
	switch tree.Op {
	case syntax.OpNoMatch, syntax.OpLiteral, syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return false
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		return !slices.ContainsFunc(tree.Sub, func(operand *syntax.Regexp) bool { return !canMatchEmpty(operand) })
	case syntax.OpAlternate:
		return slices.ContainsFunc(tree.Sub, canMatchEmpty)
	case syntax.OpRepeat:
		return tree.Min == 0 || canMatchEmpty(tree.Sub[0])
	}
	return true
}

// MayMatchWithin reports false if no substring of text matches, whatever its context.
func (r *Replacer) MayMatchWithin(text string) bool {
	return !slices.ContainsFunc(r.literals, func(literal string) bool { return !strings.Contains(text, literal) })
}

// MayMatchCharacters reports false if no text that has only the given characters matches.
func (r *Replacer) MayMatchCharacters(characters string) bool {
	return !slices.ContainsFunc(r.literals, func(literal string) bool { return strings.Trim(literal, characters) != "" })
}

// ReplaceMatches returns text itself if nothing matches. isValid is false if the result exceeds the limit of a string.
func (r *Replacer) ReplaceMatches(meter *Meter, text string) (result string, isValid bool) {
	if meter.Charge(10 + len(text)/16); !r.MayMatchWithin(text) || !r.first.matchString(meter, text) {
		return text, true
	}
	var buffer, nextBuffer [2 * (maxGroup + 2)]int
	bounds := r.first.appendMatches(meter, buffer[:0], text, r.groupCount, false)
	for end := bounds[1]; end < len(text) && r.MayMatchWithin(text[end:]); end = bounds[len(bounds)-2*r.groupCount+1] {
		_, contextSize := utf8.DecodeLastRuneInString(text[:end])
		start := end - contextSize
		found := r.next.appendMatches(meter, nextBuffer[:0], text[start:], r.groupCount+1, false)
		if len(found) == 0 {
			break
		}
		for _, bound := range found[2:] {
			if bound >= 0 {
				bound += start
			}
			bounds = append(bounds, bound)
		}
	}
	replaced := replaceMatches(meter, text, r.template, bounds, r.groupCount)
	return replaced.Text, replaced.Kind != value.Error
}
