package token

import (
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
	"pgregory.net/rapid"
)

func TestEveryCaseHasOneNormalizedForm(t *testing.T) {
	for character := range rune(unicode.MaxRune + 1) {
		if other := unicode.SimpleFold(character); other != character {
			require.Equal(t, AppendNormalized(nil, []byte(string(character))), AppendNormalized(nil, []byte(string(other))), "%U", character)
		}
	}
}

func TestNormalizationMatchesReferenceInEveryForm(t *testing.T) {
	alphabet := rapid.OneOf(rapid.RuneFrom([]rune("aeIZ <=\u0301\u0307\u0323\u0338\u0345éİßｶﾞか\u3099한\u1112\u1161\u11ab\u00ad\ufe0f")), rapid.Rune())
	rapid.Check(t, func(t *rapid.T) {
		text := []byte(rapid.StringOfN(alphabet, 0, 24, -1).Draw(t, "text"))
		for _, form := range [][]byte{text, norm.NFC.Bytes(text), norm.NFD.Bytes(text)} {
			require.Equal(t, string(normalizeSequence(text)), string(AppendNormalized(nil, form)))
		}
	})
}

func TestUnescapedReading(t *testing.T) {
	for text, expected := range map[string]string{
		`a\nb\\tc`: "a\nb\tc", `\ud83d\ude00\u5931`: "😀失", `%E5%A4%B1%20x 100% %41`: "失 x 100% %41", `a#012b #123`: "a\nb #123", `\345\244\261\xc3\xa9`: "失é",
		"\x1b[1;31mred\x1b(B\x1b[m: a\x1b[0mb": "red: a b", `\033[31mred \e[0m`: "red ", "\x1b[": "\x1b[", `\u12`: `\u12`,
	} {
		require.Equal(t, expected, string(AppendUnescaped(nil, []byte(text))))
	}
}
