package message

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestParseQuotedNanosMatchesStrconv(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.Int64Range(1e18, 2e18-1).Draw(t, "value")
		input := []byte(strconv.Quote(strconv.FormatInt(expected, 10)))
		actual, ok := parseQuotedNanos(input)
		require.True(t, ok)
		require.Equal(t, expected, actual)

		index := rapid.IntRange(1, len(input)-2).Draw(t, "index")
		for character := range 256 {
			input[index] = byte(character)
			_, ok = parseQuotedNanos(input)
			require.Equal(t, character == '1' || index > 1 && character >= '0' && character <= '9', ok)
		}
	})
}
