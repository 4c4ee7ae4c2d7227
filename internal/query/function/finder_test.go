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
		text, literal := rapid.StringOfN(alphabet, 0, 200, -1).Draw(t, "text"), rapid.StringOfN(alphabet, 1, 4, -1).Draw(t, "literal")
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

func TestFinderStepsAgreeWithEachPosition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pieces := rapid.SampledFrom([]string{"a", "B", "ab", "é", "\u212a", strings.Repeat("-", 23)})
		data := []byte(strings.Join(rapid.SliceOfN(pieces, 0, 40).Draw(t, "text"), ""))
		finder := newFinder(rapid.StringMatching("[ab-]{1,5}").Draw(t, "literal"), rapid.Bool().Draw(t, "ignoresCase"))
		from := rapid.IntRange(0, len(data)).Draw(t, "from")
		to, limit := rapid.IntRange(from, len(data)).Draw(t, "to"), len(data)-len(finder.literal)+1-finderStepSize
		expected := from
		for expected < to && !strings.HasPrefix(string(data[expected:]), finder.literal) && (!finder.ignoresCase || !startsWithFoldToASCII(data[expected:])) {
			expected++
		}
		actual := finder.FindCandidate(data, from, to)
		if require.True(t, actual < 0 && expected == to || from <= actual && actual <= min(expected, to-1) && finder.isCandidate(data, actual)); expected < to && expected <= limit {
			step := max(expected-rapid.IntRange(0, finderStepSize-1).Draw(t, "offset"), 0)
			next, hits := finder.skipToHitsPortably(data, step, limit)
			require.Equal(t, step, next)
			require.NotZero(t, hits>>(expected-step)&1)
		}
	})
}

func BenchmarkFinder(b *testing.B) {
	data, finder := []byte(strings.Repeat("order created by the cart worker ", 8000)), newFinder("timeout", true)
	for name, skip := range map[string]func([]byte, int, int) (int, uint32){"native": finder.skipToHits, "portable": finder.skipToHitsPortably} {
		b.Run(name, func(b *testing.B) {
			for b.SetBytes(int64(len(data))); b.Loop(); {
				skip(data, 0, len(data)-2*finderStepSize)
			}
		})
	}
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
