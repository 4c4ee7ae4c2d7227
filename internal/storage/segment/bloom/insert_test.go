package bloom

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddHashesEqualsThePortableLoop(t *testing.T) {
	random, hashes := rand.New(rand.NewPCG(1, 2)), []uint64{0, math.MaxUint64}
	for blockCount := 1; blockCount < 100; blockCount++ {
		hashes = append(hashes, random.Uint64())
		expected, actual := make(Filter, blockCount*BlockSize), make(Filter, blockCount*BlockSize)
		expected.addHashesPortably(hashes)
		actual.addHashes(hashes)
		require.Equal(t, expected, actual)
	}
}
