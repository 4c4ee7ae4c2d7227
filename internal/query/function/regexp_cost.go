package function

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A character class is one instruction, but package regexp builds it range by range, and folds its case code point by code point.
// The costs are in estimated nanoseconds.
const (
	maxClassCost        = 20_000_000
	unicodeClassCost    = 50_000
	foldedCodePointCost = 40
	classBoundCost      = 10
)

var (
	errLargeClasses = errors.New("the pattern's character classes are too large to compile")

	ignoreCaseFlagPattern = regexp.MustCompile(`\(\?[msU]*i`)
	// wideRangeEndPattern has a group for a hexadecimal code point, and one for a character other than ASCII.
	wideRangeEndPattern = regexp.MustCompile(`-(?:\\x\{([[:xdigit:]]+)\}|([^[:ascii:]]))`)
)

// estimateParsingCost overestimates the work on the classes of pattern. It must precede syntax.Parse, which cannot be interrupted.
func estimateParsingCost(pattern string) int {
	cost := unicodeClassCost * (strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`))
	if !ignoreCaseFlagPattern.MatchString(pattern) {
		return cost
	}
	lastFolded := int(unicode.CaseRanges[len(unicode.CaseRanges)-1].Hi)
	for _, match := range wideRangeEndPattern.FindAllStringSubmatch(pattern, -1) {
		end, _ := utf8.DecodeRuneInString(match[2])
		if number, err := strconv.ParseInt(match[1], 16, 32); err == nil {
			end = rune(number)
		}
		cost += foldedCodePointCost * min(int(end), lastFolded)
	}
	return cost
}

// countClassBounds returns the number of range bounds in the classes of tree, once its repetitions are expanded.
func countClassBounds(tree *syntax.Regexp) (count int) {
	if tree.Op == syntax.OpCharClass {
		return len(tree.Rune)
	}
	for _, operand := range tree.Sub {
		count += countClassBounds(operand)
	}
	return count * max(tree.Min, tree.Max, 1)
}
