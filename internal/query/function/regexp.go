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
	// maxAutomatonTextSize is the longest input of an automaton or a backtracker, which pass over it without yielding.
	maxAutomatonTextSize = 1 << 20
	// maxCheckedLiterals bounds the literals that are looked for before a match.
	maxCheckedLiterals = 16
	// maxGroup is the highest group that regexp_extract and regexp_replace can refer to.
	maxGroup = 9
)

// meteredRegexp is a regular expression whose matching charges a Meter as it goes.
type meteredRegexp struct {
	*regexp.Regexp
	tree *syntax.Regexp
	size int
	// getAutomaton and getBacktracker return nil if the pattern has none. stepCount, the work done without them, delays their first call.
	getAutomaton   func() *automaton
	getBacktracker func() *backtracker
	stepCount      atomic.Int64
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
	parsingCost := estimateParsingCost(flags + pattern)
	if parsingCost > maxClassCost {
		return nil, errLargeClasses
	}
	tree, err := syntax.Parse(flags+pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	size, classCost := measureRegexp(tree), parsingCost+classBoundCost*countClassBounds(tree)
	if size > maxRegexpSize {
		return nil, fmt.Errorf("the pattern expands to %d instructions; the limit is %d", size, maxRegexpSize)
	} else if classCost > maxClassCost {
		return nil, errLargeClasses
	}
	k.PreparationCost += 10_000 + 200*max(size, len(pattern)) + classCost
	compiled, err := regexp.Compile(flags + pattern)
	return &meteredRegexp{
		Regexp: compiled, tree: tree, size: size,
		getAutomaton:   sync.OnceValue(func() *automaton { return buildAutomaton(tree) }),
		getBacktracker: sync.OnceValue(func() *backtracker { return buildBacktracker(tree) }),
	}, err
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

// shouldUseTables counts the work of a search of text, and reports whether the pattern has had enough to pay for building tables.
func (r *meteredRegexp) shouldUseTables(text string) bool {
	isHot := r.stepCount.Load() >= maxAutomatonSteps || r.stepCount.Add(int64(len(text)*r.size)) >= maxAutomatonSteps
	return isHot && len(text) <= maxAutomatonTextSize
}

// runAutomaton returns stateUndecided if the pattern has none.
func (r *meteredRegexp) runAutomaton(meter *Meter, text string) uint32 {
	if a := r.getAutomaton(); a != nil {
		meter.Charge(2 * len(text))
		return a.matchString(text)
	}
	return stateUndecided
}

// runBacktracker is backtracker.appendMatches within about the steps that an NFA takes. It reports false if the pattern has none.
func (r *meteredRegexp) runBacktracker(meter *Meter, bounds []int, text string, groupCount, maxCount int) (_ []int, isComplete bool) {
	if b := r.getBacktracker(); b != nil {
		return b.appendMatches(meter, bounds, text, groupCount, maxCount, 2*(len(text)+1)*r.size)
	}
	return nil, false
}

func (r *meteredRegexp) matchString(meter *Meter, text string) bool {
	if r.shouldUseTables(text) {
		if state := r.runAutomaton(meter, text); state != stateUndecided {
			return state == stateMatched
		}
		var buffer [2]int
		if bounds, isComplete := r.runBacktracker(meter, buffer[:0], text, 1, 1); isComplete {
			return len(bounds) > 0
		}
	}
	if len(text)*r.size > maxUnmeteredSteps {
		return r.MatchReader(r.newReader(meter, text))
	}
	meter.Charge(5 * len(text) * r.size)
	return r.MatchString(text)
}

// appendMatches appends the bounds of the first groupCount groups of the first match, or of all matches if isGlobal.
// A group that took no part has the bounds -1. The search for all matches cannot yield.
func (r *meteredRegexp) appendMatches(meter *Meter, bounds []int, text string, groupCount int, isGlobal bool) []int {
	steps, maxCount := (len(text)+1)*r.size, 1
	if isGlobal {
		maxCount = len(text) + 1
	}
	if r.shouldUseTables(text) {
		if found, isComplete := r.runBacktracker(meter, bounds, text, groupCount, maxCount); isComplete {
			return found
		} else if r.runAutomaton(meter, text) == stateNoMatch {
			return bounds
		}
	}
	var matches [][]int
	switch {
	case steps > maxUnmeteredSteps && !isGlobal:
		if match := r.FindReaderSubmatchIndex(r.newReader(meter, text)); match != nil {
			matches = append(matches, match)
		}
	default:
		meter.Charge(5 * steps)
		matches = r.FindAllStringSubmatchIndex(text, maxCount)
	}
	for _, match := range matches {
		for len(match) < 2*groupCount {
			match = append(match, -1)
		}
		bounds = append(bounds, match[:2*groupCount]...)
	}
	return bounds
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

// closeQuotation appends \E if the valid pattern ends inside of \Q.
func closeQuotation(pattern string) string {
	for index := 0; index < len(pattern); index++ {
		if strings.HasPrefix(pattern[index:], `\Q`) {
			length := strings.Index(pattern[index:], `\E`)
			if length < 0 {
				return pattern + `\E`
			}
			index += length
		}
		if pattern[index] == '\\' {
			index++
		}
	}
	return pattern
}

func prepareRegexpMatch(kernel *Kernel, a []value.Value, isFullMatch bool) error {
	expression, err := kernel.compileRegexp(a[1].Text, getOptional(a, 2, value.Value{}).Text)
	if err == nil && isFullMatch {
		expression, err = kernel.compileRegexp(`\A(?:`+closeQuotation(expression.String())+`)\z`, "")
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
	if group < 0 || group > maxGroup {
		return fmt.Errorf("the group is %d; it must be from 0 to %d", group, maxGroup)
	}
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		var buffer [2 * (maxGroup + 1)]int
		return value.NewString(getGroup(a[0].Text, expression.appendMatches(meter, buffer[:0], a[0].Text, int(group)+1, false), int(group)))
	}
	return err
}

func prepareRegexpReplace(kernel *Kernel, a []value.Value) error {
	template, options := a[2].Text, getOptional(a, 3, value.Value{}).Text
	expression, err := kernel.compileRegexp(a[1].Text, options)
	groupCount, isGlobal := countTemplateGroups(template), strings.Contains(options, "g")
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		text := a[0].Text
		if isGlobal && len(text)*expression.size > maxGlobalReplaceSteps {
			return value.Errorf("regexp_replace with option g got %d bytes; the limit for this pattern is %d", len(text), maxGlobalReplaceSteps/expression.size)
		}
		var buffer [2 * (maxGroup + 1)]int
		if bounds := expression.appendMatches(meter, buffer[:0], text, groupCount, isGlobal); len(bounds) > 0 {
			return replaceMatches(meter, text, template, bounds, groupCount)
		}
		return a[0]
	}
	return err
}

// replaceMatches replaces each match by template, in which \0 to \9 stand for groups. bounds is the result of appendMatches.
func replaceMatches(meter *Meter, text, template string, bounds []int, groupCount int) value.Value {
	result, end := make([]byte, 0, 256), 0
	for ; len(bounds) > 0; bounds = bounds[2*groupCount:] {
		groups := bounds[:2*groupCount]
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
	return value.NewString(string(result) + text[end:])
}

// countTemplateGroups returns one more than the highest group that a replacement template may refer to.
func countTemplateGroups(template string) int {
	for group := maxGroup; group > 0; group-- {
		if strings.Contains(template, `\`+string(rune('0'+group))) {
			return group + 1
		}
	}
	return 1
}
