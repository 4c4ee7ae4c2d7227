package function

import (
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// A Finder may report extra positions, but must report one inside or before every occurrence.
func TestFinderReportsEveryOccurrence(t *testing.T) {
	alphabet := rapid.RuneFrom([]rune("aaAbkK @`\u212aé"))
	rapid.Check(t, func(t *rapid.T) {
		text, literal := rapid.StringOfN(alphabet, 0, 80, -1).Draw(t, "text"), rapid.StringOfN(alphabet, 1, 4, -1).Draw(t, "literal")
		if expected := strings.Index(text, literal); expected >= 0 {
			require.Equal(t, expected, newFinder(literal, false).FindCandidate([]byte(text), 0, len(text)))
		}
		finder := newFinder(strings.ToLower(literal), true)
		for start := range text {
			if finder != nil && strings.HasPrefix(strings.ToLower(text[start:]), strings.ToLower(literal)) {
				position := finder.FindCandidate([]byte(text), start, len(text))
				require.True(t, position >= start && len([]rune(text[start:position])) < len([]rune(literal)), "occurrence at %d, candidate at %d", start, position)
			}
		}
	})
}

func TestFinderReportsEveryCharacterThatFoldsToASCII(t *testing.T) {
	for character := rune(utf8.RuneSelf); character <= unicode.MaxRune; character++ {
		folded := unicode.SimpleFold(character)
		if min(unicode.ToLower(character), unicode.ToUpper(character), folded, unicode.SimpleFold(folded)) < utf8.RuneSelf {
			text := []byte(strings.Repeat("失", 10) + string(character) + strings.Repeat("é", 20))
			require.Equal(t, 30, newFinder("中kis", true).FindCandidate(text, 0, len(text)), "%U", character)
		}
	}
}
