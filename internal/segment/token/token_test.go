package token

import (
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestContains(t *testing.T) {
	contains := func(text, word string) bool { return Contains([]byte(text), AppendFolded(nil, []byte(word))) }
	require.True(t, contains("i/o TIMEOUT.", "Timeout"))
	require.True(t, contains("Größe—ΟΔΟΣ", "οδος"))
	require.True(t, contains("key=user_42", "user_42"))
	require.False(t, contains("key=user_42", "user"))
	require.False(t, contains("timeouts", "timeout"))
	require.False(t, contains("a b", "a b"))
	require.False(t, contains("a  b", ""))
}

func TestFoldRuneMatchesSimpleFolding(t *testing.T) {
	for character := range rune(unicode.MaxRune + 1) {
		folded := FoldRune(character)
		if folded != FoldRune(unicode.SimpleFold(character)) || !strings.EqualFold(string(character), string(folded)) {
			t.Errorf("FoldRune(%U) = %U is not the representative of its folding class", character, folded)
		}
	}
}

func TestTokensAndHashesMatchReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.String().Draw(t, "text")
		expected := strings.FieldsFunc(text, func(character rune) bool { return !IsTokenRune(character) })
		var actual []string
		for start, end := FindNext([]byte(text), 0); start < end; start, end = FindNext([]byte(text), end) {
			actual = append(actual, text[start:end])
		}
		require.True(t, slices.Equal(expected, actual), "%q", actual)
		hashes := AppendHashes(nil, []byte(text))
		require.Len(t, hashes, len(expected))
		for index, word := range expected {
			folded := AppendFolded(nil, []byte(word))
			require.True(t, Contains([]byte(text), folded))
			require.Equal(t, hashes[index:index+1], AppendHashes(nil, folded))
		}
	})
}
