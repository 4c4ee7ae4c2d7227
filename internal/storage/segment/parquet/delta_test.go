package parquet

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSumDeltasAtEveryWidthAndPadding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for width := range uint(65) {
		for padding := range 80 {
			deltas, expected := make([]int64, deltaMiniblockSize), make([]int64, deltaMiniblockSize)
			previous, minDelta := int64(random.Uint64()), int64(random.Uint64())
			sum := previous
			for index := range deltas {
				deltas[index] = int64(random.Uint64() >> (64 - width))
				sum += deltas[index] + minDelta
				expected[index] = sum
			}
			source := AppendPacked(nil, deltas, width, deltaMiniblockSize)
			for range padding {
				source = append(source, 0xff)
			}
			for _, decode := range []func([]int64, []byte, uint, int64, int64) int64{sumDeltas, sumDeltasPortably} {
				values := make([]int64, deltaMiniblockSize)
				require.Equal(t, sum, decode(values, source, width, previous, minDelta))
				require.Equal(t, expected, values, "width %d, padding %d", width, padding)
			}
		}
	}
}

func BenchmarkSumDeltas(b *testing.B) {
	values, source := make([]int64, deltaMiniblockSize), make([]byte, 512)
	for _, width := range []uint{8, 36} {
		for name, decode := range map[string]func([]int64, []byte, uint, int64, int64) int64{"default": sumDeltas, "portable": sumDeltasPortably} {
			b.Run(fmt.Sprintf("%s/width=%d", name, width), func(b *testing.B) {
				for b.Loop() {
					decode(values, source, width, 0, 1)
				}
			})
		}
	}
}
