package function

import (
	"math"
	"regexp"
	"regexp/syntax"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// checkPatterns calls the function that prepare returns for random valid patterns, with random texts.
func checkPatterns(t *testing.T, prepare func(t *rapid.T, expected *regexp.Regexp, tree *syntax.Regexp) func(text string)) {
	atoms := strings.Fields(`a b k K é . \d \w \s \W [^a] [a-c] ^ $ \b \B \A \z \n | * + ? {2} {1,3} *? +? (a|bk) (ab)* (?i) (?m) (?s) (|a) \x{212A}
		(\w+) (.*) (a*)* (a|b*)+ ((a)|(b))+ ([^b]+?) (a?) É [é-ÿ] [^é] \p{Greek} σ \x{FFFD} \x{10FFFF}`)
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			pattern := strings.Join(rapid.SliceOfN(rapid.SampledFrom(atoms), 0, 6).Draw(t, "pattern"), "")
			expected, err := regexp.Compile(pattern)
			if err != nil {
				continue
			}
			tree, err := syntax.Parse(pattern, syntax.Perl)
			require.NoError(t, err)
			check := prepare(t, expected, tree)
			for range 20 {
				check(rapid.StringOfN(rapid.RuneFrom([]rune("aabkK1 _\né\u212aÉèÿĀσςΣ\ufffd\U0010ffff")), 0, 8, -1).Draw(t, "text"))
			}
		}
	})
}

func TestAutomatonAgreesWithPackageRegexp(t *testing.T) {
	checkPatterns(t, func(t *rapid.T, expected *regexp.Regexp, tree *syntax.Regexp) func(string) {
		actual := buildAutomaton(tree)
		return func(text string) {
			state := actual.matchString(text)
			require.NotEqual(t, stateUndecided, state)
			require.Equal(t, expected.MatchString(text), state == stateMatched, "%q in %q", expected, text)
		}
	})
}

func TestBacktrackerAgreesWithPackageRegexp(t *testing.T) {
	textCount, comparedCount := 0, 0
	checkPatterns(t, func(t *rapid.T, expected *regexp.Regexp, tree *syntax.Regexp) func(string) {
		actual, groupCount := buildBacktracker(tree), min(expected.NumSubexp(), maxGroup)+1
		return func(text string) {
			maxCount := rapid.SampledFrom([]int{1, 100}).Draw(t, "maxCount")
			var expectedBounds []int
			for _, match := range expected.FindAllStringSubmatchIndex(text, maxCount) {
				expectedBounds = append(expectedBounds, match[:2*groupCount]...)
			}
			textCount++
			if bounds, isComplete := actual.appendMatches(new(Meter), nil, text, groupCount, maxCount, 5000); isComplete {
				comparedCount++
				require.Equal(t, expectedBounds, bounds, "%q in %q", expected, text)
			}
		}
	})
	require.Greater(t, comparedCount, textCount*3/4, "the backtracker gave up too often")
}

func TestBacktrackerGivesUpOnExponentialSearch(t *testing.T) {
	tree, err := syntax.Parse(`(a+)+b`, syntax.Perl)
	require.NoError(t, err)
	_, isComplete := buildBacktracker(tree).appendMatches(new(Meter), nil, strings.Repeat("a", 100), 1, 1, 10_000)
	require.False(t, isComplete)
}

func TestAutomatonWithTooManyStatesIsNotBuilt(t *testing.T) {
	tree, err := syntax.Parse(`a[ab]{20}c`, syntax.Perl)
	require.NoError(t, err)
	require.Nil(t, buildAutomaton(tree))
}

func TestAutomatonOfLargeUnicodeClassesDecidesOnlyASCII(t *testing.T) {
	tree, err := syntax.Parse(`\pL{20}`, syntax.Perl)
	require.NoError(t, err)
	actual := buildAutomaton(tree)
	require.Equal(t, stateMatched, actual.matchString(strings.Repeat("a", 20)))
	require.Equal(t, stateUndecided, actual.matchString("é"))
}

// The patterns need, in order, the automaton or the backtracker, the backtracker alone, and package regexp after both.
func TestLongTextsAgreeWithPackageRegexp(t *testing.T) {
	for _, pattern := range []string{`é=(\d{3}) c`, `a[ab]{20}(c)`, `\pL{20}(\d)`, `(a+)+[ab]{20}c`} {
		actual, err := new(Kernel).compileRegexp(pattern, "")
		require.NoError(t, err)
		for _, suffix := range []string{"", "é=123 c" + strings.Repeat("a", 30) + "c1"} {
			text := strings.Repeat("é=12 "+strings.Repeat("a", 30)+" ", 1000) + suffix
			expected := actual.FindStringSubmatchIndex(text)
			require.Equal(t, suffix != "", actual.matchString(new(Meter), text), pattern)
			require.Equal(t, expected, actual.appendMatches(new(Meter), nil, text, 2, false), pattern)
		}
	}
}

func TestBacktrackerYieldsInALongText(t *testing.T) {
	tree, err := syntax.Parse(`[ac]{5}b`, syntax.Perl)
	require.NoError(t, err)
	checkpointCount := 0
	meter := &Meter{Checkpoint: func() { checkpointCount++ }}
	_, isComplete := buildBacktracker(tree).appendMatches(meter, nil, strings.Repeat("a", 100_000), 1, 1, math.MaxInt)
	require.True(t, isComplete)
	require.Greater(t, checkpointCount, 20)
}
