//go:build unix

package simd

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/guardtest"
)

// buffers have the length of one case, and end at guard pages.
type buffers struct {
	output, input   []uint32
	wideOutput      []uint32 // 8 times the length
	bytes, hexBytes []byte   // the latter has twice the length
}

// runWithEachLength calls test with random inputs of every short length, with and without the kernels.
func runWithEachLength(t *testing.T, test func(*rand.Rand, buffers)) {
	const maxLength = 100
	allocateWords := func() []uint32 {
		memory := guardtest.Allocate(t, 32*maxLength)
		return unsafe.Slice((*uint32)(unsafe.Pointer(&memory[0])), len(memory)/4)
	}
	output, input, source, text := allocateWords(), allocateWords(), guardtest.Allocate(t, maxLength), guardtest.Allocate(t, 2*maxLength)
	random, isSupported := rand.New(rand.NewPCG(1, 2)), usesAVX2
	defer func() { usesAVX2 = isSupported }()
	for _, usesAVX2 = range []bool{isSupported, false} {
		for length := range maxLength {
			for range 10 {
				b := buffers{output[len(output)-length:], input[len(input)-length:], output[len(output)-8*length:], source[len(source)-length:], text[len(text)-2*length:]}
				for index := range length {
					b.input[index], b.bytes[index] = random.Uint32(), byte(random.Uint32())
				}
				test(random, b)
			}
		}
	}
}

func TestElementwiseFunctions(t *testing.T) {
	runWithEachLength(t, func(random *rand.Rand, b buffers) {
		requireOutput := func(getExpected func(index int) uint32) {
			expected := make([]uint32, len(b.output))
			for index := range expected {
				expected[index] = getExpected(index)
			}
			require.Equal(t, expected, b.output)
		}
		value := random.Uint32()
		Fill(b.output, value)
		requireOutput(func(int) uint32 { return value })
		FillSequence(b.output, value)
		requireOutput(func(index int) uint32 { return value + uint32(index) })
		AddOffset(b.output, b.input, value)
		requireOutput(func(index int) uint32 { return b.input[index] + value })
		WidenBytes(b.output, b.bytes)
		requireOutput(func(index int) uint32 { return uint32(b.bytes[index]) })
		require.Equal(t, slices.Max(append([]uint32{0}, b.input...)), FindMaximum(b.input))

		table := make([]uint32, 1+random.IntN(12))
		for index := range table {
			table[index] = random.Uint32()
		}
		for index := range b.input {
			b.input[index] %= uint32(len(table))
		}
		Translate(b.output, b.input, table)
		requireOutput(func(index int) uint32 { return table[b.input[index]] })
	})
}

func TestCountOrderedCodes(t *testing.T) {
	runWithEachLength(t, func(random *rand.Rand, b buffers) {
		next, gapIndex := uint32(0), random.IntN(2*len(b.input)+1)
		for index := range b.input {
			if b.input[index] = min(random.Uint32N(2*next+1), next); index == gapIndex {
				b.input[index] = next + 1
			}
			next = max(next, b.input[index]+1)
		}
		usedCount, isOrdered := CountOrderedCodes(b.input)
		require.Equal(t, gapIndex >= len(b.input), isOrdered)
		require.EqualValues(t, next, usedCount)
	})
}

func TestListSetBits(t *testing.T) {
	runWithEachLength(t, func(random *rand.Rand, b buffers) {
		if random.IntN(4) == 0 {
			copy(b.bytes, bytes.Repeat([]byte{0xff}, len(b.bytes)))
		}
		expected := []uint32{}
		for position := range uint32(8 * len(b.bytes)) {
			if b.bytes[position/8]>>(position%8)&1 != 0 {
				expected = append(expected, 7+position)
			}
		}
		require.Equal(t, expected, b.wideOutput[:ListSetBits(b.wideOutput, b.bytes, 7)])
	})
}

func TestHexRoundTrip(t *testing.T) {
	runWithEachLength(t, func(_ *rand.Rand, b buffers) {
		expected := hex.EncodeToString(b.bytes)
		EncodeHex(b.hexBytes, b.bytes)
		require.Equal(t, expected, string(b.hexBytes))
		clear(b.bytes)
		require.True(t, DecodeLowercaseHex(b.bytes, b.hexBytes))
		require.Equal(t, expected, hex.EncodeToString(b.bytes))
		require.Equal(t, len(b.bytes) == 0, DecodeLowercaseHex(b.bytes, b.hexBytes[min(1, len(b.bytes)):]), "an odd length")
	})
}

func TestDecodeLowercaseHexRefusesEveryOtherCharacter(t *testing.T) {
	for value := range 256 {
		for _, position := range []int{0, 17, 63, 69} {
			text := bytes.Repeat([]byte{'7'}, 70)
			text[position] = byte(value)
			require.Equal(t, bytes.IndexByte([]byte("0123456789abcdef"), byte(value)) >= 0, DecodeLowercaseHex(make([]byte, 35), text), "%q", text)
		}
	}
}
