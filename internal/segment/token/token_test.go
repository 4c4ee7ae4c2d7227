package token

import (
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"
)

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
		hashes := AppendHashes(nil, []byte(text))
		require.Len(t, hashes, len(expected))
		for index, word := range expected {
			require.Equal(t, xxh3.Hash(AppendFolded(nil, []byte(word))), hashes[index])
		}
	})
}
