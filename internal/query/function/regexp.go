package function

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// maxRegexpSize bounds the instructions of a pattern, and with them the work per input character.
	maxRegexpSize = 10_000
	// maxUnmeteredSteps is the largest product of input length and pattern size that is matched without yielding.
	maxUnmeteredSteps = 200_000
	// maxGlobalReplaceSteps is that limit for a global replacement, for which package regexp cannot yield.
	maxGlobalReplaceSteps = 4_000_000
	// maxAutomatonTextSize is the longest input of an automaton, which cannot yield.
	maxAutomatonTextSize = 1 << 20
	// maxCheckedLiterals bounds the literals that are looked for before a match.
	maxCheckedLiterals = 16
)

// meteredRegexp is a regular expression whose matching charges a Meter as it goes.
type meteredRegexp struct {
	*regexp.Regexp
	tree *syntax.Regexp
	size int
	// getAutomaton returns nil if the pattern has none. stepCount, the work done without it, delays its first call.
	getAutomaton func() *automaton
	stepCount    atomic.Int64
}

// compileRegexp takes DuckDB's option letters.
func (k *Kernel) compileRegexp(pattern, options string) (*meteredRegexp, error) {
	flags := ""
	for _, option := range options {
		switch option {
		case 'i', 's':
			flags += "(?" + string(option) + ")"
		case 'c':
			flags += "(?-i)"
		case 'm', 'n', 'p':
			flags += "(?-s)"
		case 'l':
			pattern = regexp.QuoteMeta(pattern)
		case 'g':
		default:
			return nil, fmt.Errorf("unknown regular expression option %q", option)
		}
	}
	if len(flags)+len(pattern) > maxRegexpSize {
		return nil, fmt.Errorf("the pattern is longer than the limit of %d bytes", maxRegexpSize)
	}
	tree, err := syntax.Parse(flags+pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	size := measureRegexp(tree)
	if size > maxRegexpSize {
		return nil, fmt.Errorf("the pattern expands to %d instructions; the limit is %d", size, maxRegexpSize)
	}
	k.PreparationCost += 10_000 + 200*size
	compiled, err := regexp.Compile(flags + pattern)
	return &meteredRegexp{Regexp: compiled, tree: tree, size: size, getAutomaton: sync.OnceValue(func() *automaton { return buildAutomaton(tree) })}, err
}

// measureRegexp estimates the instruction count of tree without expanding its repetitions.
func measureRegexp(tree *syntax.Regexp) int {
	size := 1
	if tree.Op == syntax.OpLiteral {
		size = len(tree.Rune)
	}
	for _, operand := range tree.Sub {
		size += measureRegexp(operand)
	}
	if tree.Op == syntax.OpRepeat {
		size *= max(tree.Min, tree.Max, 1)
	}
	return size
}

type meteredReader struct {
	*strings.Reader
	meter       *Meter
	costPerRune int
}

func (r meteredReader) ReadRune() (rune, int, error) {
	r.meter.Charge(r.costPerRune)
	return r.Reader.ReadRune()
}

func (r *meteredRegexp) newReader(meter *Meter, text string) meteredReader {
	return meteredReader{strings.NewReader(text), meter, 5 * r.size}
}

// runAutomaton returns stateUndecided until the pattern has been used enough to pay for building an automaton.
func (r *meteredRegexp) runAutomaton(meter *Meter, text string) uint32 {
	if r.stepCount.Load() < maxAutomatonSteps {
		r.stepCount.Add(int64(len(text) * r.size))
	} else if a := r.getAutomaton(); a != nil && len(text) <= maxAutomatonTextSize {
		meter.Charge(2 * len(text))
		return a.matchString(text)
	}
	return stateUndecided
}

func (r *meteredRegexp) matchString(meter *Meter, text string) bool {
	if state := r.runAutomaton(meter, text); state != stateUndecided {
		return state == stateMatched
	}
	if len(text)*r.size > maxUnmeteredSteps {
		return r.MatchReader(r.newReader(meter, text))
	}
	meter.Charge(5 * len(text) * r.size)
	return r.MatchString(text)
}

func (r *meteredRegexp) findGroups(meter *Meter, text string) []int {
	if r.runAutomaton(meter, text) == stateNoMatch {
		return nil
	}
	if len(text)*r.size > maxUnmeteredSteps {
		return r.FindReaderSubmatchIndex(r.newReader(meter, text))
	}
	meter.Charge(5 * len(text) * r.size)
	return r.FindStringSubmatchIndex(text)
}

// collectRequiredLiterals appends literals that every match of tree contains, and reports whether any of them ignores case.
func collectRequiredLiterals(literals *[]string, tree *syntax.Regexp) (ignoresCase bool) {
	switch {
	case tree.Op == syntax.OpLiteral:
		*literals = append(*literals, string(tree.Rune))
		return tree.Flags&syntax.FoldCase != 0
	case tree.Op == syntax.OpConcat || tree.Op == syntax.OpCapture || tree.Op == syntax.OpPlus || tree.Op == syntax.OpRepeat && tree.Min > 0:
		for _, operand := range tree.Sub {
			ignoresCase = collectRequiredLiterals(literals, operand) || ignoresCase
		}
	}
	return ignoresCase
}

func prepareRegexpMatch(kernel *Kernel, a []value.Value, isFullMatch bool) error {
	expression, err := kernel.compileRegexp(a[1].Text, getOptional(a, 2, value.Value{}).Text)
	if err == nil && isFullMatch {
		expression, err = kernel.compileRegexp(`\A(?:`+expression.tree.String()+`)\z`, "")
	}
	if err != nil {
		return err
	}
	var literals []string
	ignoresCase := collectRequiredLiterals(&literals, expression.tree)
	kernel.Constraint = newSubstringConstraint(literals, ignoresCase)
	if ignoresCase || len(literals) > maxCheckedLiterals {
		literals = nil
	}
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		// Looking for a literal costs much less than a match.
		lacksLiteral := slices.ContainsFunc(literals, func(literal string) bool { return !strings.Contains(a[0].Text, literal) })
		return value.NewBool(!lacksLiteral && expression.matchString(meter, a[0].Text))
	}
	return nil
}

func getGroup(text string, groups []int, index int) string {
	if 2*index >= len(groups) || groups[2*index] < 0 {
		return ""
	}
	return text[groups[2*index]:groups[2*index+1]]
}

func prepareRegexpExtract(kernel *Kernel, a []value.Value) error {
	expression, err := kernel.compileRegexp(a[1].Text, getOptional(a, 3, value.Value{}).Text)
	group := getOptional(a, 2, value.Value{}).Bits
	if group < 0 || group > 9 {
		return fmt.Errorf("the group is %d; it must be from 0 to 9", group)
	}
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		return value.NewString(getGroup(a[0].Text, expression.findGroups(meter, a[0].Text), int(group)))
	}
	return err
}

func prepareRegexpReplace(kernel *Kernel, a []value.Value) error {
	template, options := a[2].Text, getOptional(a, 3, value.Value{}).Text
	expression, err := kernel.compileRegexp(a[1].Text, options)
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		text := a[0].Text
		if !strings.Contains(options, "g") {
			if groups := expression.findGroups(meter, text); groups != nil {
				return replaceMatches(meter, text, template, [][]int{groups})
			}
			return a[0]
		}
		if len(text)*expression.size > maxGlobalReplaceSteps {
			return value.Errorf("regexp_replace with option g got %d bytes; the limit for this pattern is %d", len(text), maxGlobalReplaceSteps/expression.size)
		}
		if expression.runAutomaton(meter, text) == stateNoMatch {
			return a[0]
		}
		meter.Charge(5 * len(text) * expression.size)
		return replaceMatches(meter, text, template, expression.FindAllStringSubmatchIndex(text, -1))
	}
	return err
}

// replaceMatches replaces each match by template, in which \0 to \9 stand for groups.
func replaceMatches(meter *Meter, text, template string, matches [][]int) value.Value {
	var result []byte
	end := 0
	for _, groups := range matches {
		meter.Charge(10 + len(template))
		result, end = append(result, text[end:groups[0]]...), groups[1]
		for index := 0; index < len(template); index++ {
			if template[index] == '\\' && index+1 < len(template) {
				if index++; '0' <= template[index] && template[index] <= '9' {
					if result = append(result, getGroup(text, groups, int(template[index]-'0'))...); len(result) > maxStringSize {
						return newSizeError()
					}
					continue
				}
			}
			result = append(result, template[index])
		}
		if len(result) > maxStringSize {
			return newSizeError()
		}
	}
	return value.NewString(value.ViewString(append(result, text[end:]...)))
}
