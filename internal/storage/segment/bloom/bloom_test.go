package bloom

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStripesAnswerAsTheWholeFilter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var builder Builder
	for _, keyCount := range []int{0, 1, 777, 60_000} {
		hashes := []uint64{0, ^uint64(0)}[:min(keyCount, 2)]
		for len(hashes) < keyCount {
			hashes = append(hashes, random.Uint64())
		}
		builder.AddHashes(hashes...)
		builder.AddHashes(hashes...)
		filter := builder.BuildFilter(1 << 20)
		require.LessOrEqual(t, len(filter), BlockSize+keyCount*3/2, "duplicates must not enlarge the filter")
		probe := func(hash uint64) bool {
			stripe := FindStripe(hash, 1<<random.IntN(9))
			start, end := stripe.GetBounds(len(filter))
			result := stripe.MayContain(filter[start:end:end], len(filter), hash)
			require.Equal(t, filter.MayContain(hash), result)
			return result
		}
		for _, hash := range hashes {
			require.True(t, probe(hash))
		}
		falsePositiveCount := 0
		for range 20_000 {
			if probe(random.Uint64()) {
				falsePositiveCount++
			}
		}
		t.Logf("%d keys: %d bytes, %d false positives in 20,000", keyCount, len(filter), falsePositiveCount)
		require.Less(t, falsePositiveCount, 300)
	}
}
