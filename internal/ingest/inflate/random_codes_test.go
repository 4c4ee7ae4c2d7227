//go:build unix

package inflate

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/zorvane/zorvane/internal/platform/guardtest"
)

// bitWriter appends bits, least significant first.
type bitWriter struct {
	output   []byte
	bitCount int
}

func (w *bitWriter) writeBits(value, count int) {
	for index := range count {
		if w.bitCount%8 == 0 {
			w.output = append(w.output, 0)
		}
		w.output[w.bitCount/8] |= byte(value >> index & 1 << (w.bitCount % 8))
		w.bitCount++
	}
}

// writeSymbol writes the canonical code of symbol.
func (w *bitWriter) writeSymbol(codeLengths []int, symbol int) {
	code, length := 0, codeLengths[symbol]
	for other, otherLength := range codeLengths {
		if otherLength < length || otherLength == length && other < symbol {
			code += 1 << (length - otherLength)
		}
	}
	w.writeBits(int(bits.Reverse16(uint16(code))>>(16-length)), length)
}

// generateCodeLengths returns a complete code of symbolCount symbols, many of which have the maximum length.
func generateCodeLengths(random *rand.Rand, symbolCount int) []int {
	lengths := []int{1, 1}
	for len(lengths) < symbolCount {
		index := len(lengths) - 1
		if lengths[index] == maxCodeLength || random.IntN(8) == 0 {
			index = random.IntN(len(lengths))
		}
		if lengths[index] < maxCodeLength {
			lengths[index]++
			lengths = append(lengths, lengths[index])
		}
	}
	random.Shuffle(len(lengths), func(i, j int) { lengths[i], lengths[j] = lengths[j], lengths[i] })
	return lengths
}

// generateStream returns valid blocks whose symbols are drawn uniformly. A compressor uses its longest codes least, so its output
// seldom has the consecutive matches of 48 bits that exhaust a refill.
func generateStream(random *rand.Rand) []byte {
	var w bitWriter
	size := 0
	for blockCount := 1 + random.IntN(3); blockCount > 0; blockCount-- {
		literals, distances := generateCodeLengths(random, 286), generateCodeLengths(random, 30)
		w.writeBits(1/blockCount|2<<1|29<<3|29<<8|15<<13, 17)
		for _, symbol := range lengthSymbolOrder {
			w.writeBits(4*int(1-symbol/16), 3)
		}
		for _, length := range append(literals, distances...) {
			w.writeBits(int(bits.Reverse8(uint8(length))>>4), 4)
		}
		literalPercent := random.IntN(100)
		for range random.IntN(1000) {
			distanceSymbol := random.IntN(30)
			distance := distanceSymbols[distanceSymbol]
			distanceExtra := random.IntN(int(distance.extraMask) + 1)
			if random.IntN(100) < literalPercent || int(distance.value)+distanceExtra > size {
				w.writeSymbol(literals, random.IntN(256))
				size++
				continue
			}
			lengthSymbol := 257 + random.IntN(29)
			length := literalSymbols[lengthSymbol]
			lengthExtra := random.IntN(int(length.extraMask) + 1)
			w.writeSymbol(literals, lengthSymbol)
			w.writeBits(lengthExtra, int(length.bitCount))
			w.writeSymbol(distances, distanceSymbol)
			w.writeBits(distanceExtra, int(distance.bitCount))
			size += int(length.value) + lengthExtra
		}
		w.writeSymbol(literals, 256)
	}
	return w.output
}

func TestLongCodesMatchTheStandardDecoder(t *testing.T) {
	runWithEachLoop(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(9, 10))
		inputMemory, outputMemory := guardtest.Allocate(t, testOutputLimit), guardtest.Allocate(t, testOutputLimit)
		for range 150 {
			stream := generateStream(random)
			input := inputMemory[len(inputMemory)-len(stream):]
			copy(input, stream)
			if _, _, err := new(Decoder).AppendDeflate(outputMemory[:0], input); err != nil {
				t.Fatalf("AppendDeflate refused a valid stream: %v", err)
			}
			requireSameAsStandard(t, outputMemory[:0], input)
		}
	})
}
