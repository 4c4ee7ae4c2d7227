package function

import (
	"regexp"
	"regexp/syntax"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAutomatonAgreesWithPackageRegexp(t *testing.T) {
	atoms := strings.Fields(`a b k K é . \d \w \s \W [^a] [a-c] ^ $ \b \B \A \z \n | * + ? {2} {1,3} *? (a|bk) (ab)* (?i) (?m) (?s) (|a) \x{212A}`)
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			pattern := strings.Join(rapid.SliceOfN(rapid.SampledFrom(atoms), 0, 6).Draw(t, "pattern"), "")
			expected, err := regexp.Compile(pattern)
			if err != nil {
				continue
			}
			tree, err := syntax.Parse(pattern, syntax.Perl)
			require.NoError(t, err)
			actual := buildAutomaton(tree)
			for range 20 {
				text := rapid.StringOfN(rapid.RuneFrom([]rune("abkK1 _\né")), 0, 6, -1).Draw(t, "text")
				if state := actual.matchString(text); state != stateUndecided || !strings.Contains(text, "é") {
					require.NotEqual(t, stateUndecided, state)
					require.Equal(t, expected.MatchString(text), state == stateMatched, "%q in %q", pattern, text)
				}
			}
		}
	})
}

func TestAutomatonWithTooManyStatesIsNotBuilt(t *testing.T) {
	tree, err := syntax.Parse(`a[ab]{20}c`, syntax.Perl)
	require.NoError(t, err)
	require.Nil(t, buildAutomaton(tree))
}
