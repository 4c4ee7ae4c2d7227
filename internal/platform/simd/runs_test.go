//go:build unix

package simd

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountLeadingEqual(t *testing.T) {
	runWithEachLength(t, func(random *rand.Rand, b buffers) {
		if len(b.input) == 0 {
			return
		}
		value, runLength := random.Uint32(), 1+random.IntN(len(b.input))
		for index := range b.input {
			if b.input[index] = value; index == runLength {
				b.input[index] ^= 1 << random.IntN(32)
			}
		}
		require.Equal(t, runLength, CountLeadingEqual(b.input))
	})
}

func TestListIndexesBelow(t *testing.T) {
	runWithEachLength(t, func(random *rand.Rand, b buffers) {
		bound, expected := []uint32{4, 1 << 31}[random.IntN(2)], []uint32{}
		limit := random.Uint32N(bound)
		for index := range b.input {
			if b.input[index] %= bound; b.input[index] < limit {
				expected = append(expected, uint32(index))
			}
		}
		require.Equal(t, expected, b.output[:ListIndexesBelow(b.output, b.input, limit)])
	})
}
