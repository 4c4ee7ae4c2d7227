package token

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCollectorMatchesAppendHashes(t *testing.T) {
	pieces := []string{"é", "Ǆ", "失敗", "—", "\xff", "\xe5\xa4", "timeout", "Timeout", "sixteen_letters_", strings.Repeat("x", 70)}
	for value := range byte(128) {
		pieces = append(pieces, string(value))
	}
	random := rand.New(rand.NewPCG(1, 2))
	var collector Collector
	for range 300 {
		collector.ClearCache()
		expected, actual := map[uint64]bool{}, map[uint64]bool{}
		for range 2 {
			for range random.IntN(1 << random.IntN(10)) {
				var text []byte
				for range random.IntN(1 << random.IntN(6)) {
					text = append(text, pieces[random.IntN(len(pieces))]...)
					if random.IntN(8) == 0 {
						text = strconv.AppendInt(text, random.Int64N(1000), 10)
					}
				}
				collector.AddString(text)
				addHashes(expected)(AppendHashes(AppendHashes(nil, text), AppendUnescaped(nil, text))...)
			}
			collector.EmitHashes(addHashes(actual))
		}
		require.Equal(t, expected, actual)
	}
}

func TestCollectorAcceptsABoundInEveryByte(t *testing.T) {
	var collector Collector
	for index := range 4 * batchRunCount {
		collector.AddString([]byte{byte('a' + index%26)})
	}
	hashes := map[uint64]bool{}
	collector.EmitHashes(addHashes(hashes))
	require.Len(t, hashes, 26)
}

func addHashes(set map[uint64]bool) func(...uint64) {
	return func(hashes ...uint64) {
		for _, hash := range hashes {
			set[hash] = true
		}
	}
}
