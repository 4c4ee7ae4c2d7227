package function

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func FuzzRegexpEnginesMatchPackageRegexp(f *testing.F) {
	for _, pattern := range []string{
		``, `(?i)time(d ?)?out`, `\bstatus=(5\d{2})\b`, `(?m)^\s+at (\w+\.)+(\w+)$`, `(a|ab)(c|bcd)?(d*)`, `(|a)+`, `(a*?)*b`, `(?s).+?\z`, `\B|é`,
		`(?i)[k-s]\x{212A}σ`, `(?U)(\pL+)[^\x00-\x7f]`, `((a)|(b))+`, `(?P<name>x{0,2}){2,3}`,
	} {
		f.Add(pattern, "Timed out: status=503\n\tat a.b.C\nabcd aab xxx ſkΣ é\ufffd")
	}
	f.Fuzz(func(t *testing.T, pattern, text string) {
		expression, err := new(Kernel).compileRegexp(pattern, "")
		if err != nil || !utf8.ValidString(text) { // Stored text is valid UTF-8.
			return
		}
		isMatch, groupCount := expression.MatchString(text), min(expression.NumSubexp(), maxGroup)+1
		if state := expression.runAutomaton(new(Meter), text); state != stateUndecided {
			require.Equal(t, isMatch, state == stateMatched, "automaton")
		}
		for _, maxCount := range []int{1, len(text) + 1} {
			var expectedBounds []int
			for _, match := range expression.FindAllStringSubmatchIndex(text, maxCount) {
				expectedBounds = append(expectedBounds, match[:2*groupCount]...)
			}
			if bounds, isComplete := expression.runBacktracker(new(Meter), nil, text, groupCount, maxCount); isComplete {
				require.Equal(t, expectedBounds, bounds, "backtracker")
			}
		}
		var literals []string
		if ignoresCase := collectRequiredLiterals(&literals, expression.tree); isMatch && !ignoresCase {
			require.False(t, slices.ContainsFunc(literals, func(literal string) bool { return !strings.Contains(text, literal) }), "literals %q", literals)
		}
	})
}
